//! What a correction says of earlier versions on each phone. By default that is the alert which it
//! names, and `None` makes it a plain alert there.

use std::collections::BTreeMap;

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// They are numbered in this order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Threads<T = Option<AlertId>> {
    /// For all who are in no other.
    usual: T,
    others: Vec<(T, RoaringBitmap)>,
}

impl<T: Clone + Default + Ord> Threads<T> {
    /// No person may be named twice.
    pub fn new(named: Vec<(T, RoaringBitmap)>) -> Self {
        let mut all = BTreeMap::<T, RoaringBitmap>::new();
        for (thread, people) in named.into_iter().filter(|it| !it.1.is_empty()) {
            *all.entry(thread).or_default() |= people;
        }
        let usual = all.iter().max_by_key(|it| it.1.len());
        let usual = usual.map(|it| it.0.clone()).unwrap_or_default();
        all.remove(&usual);
        let others = all.into_iter().collect();
        Self { usual, others }
    }

    pub fn usual(&self) -> T {
        self.usual.clone()
    }

    pub fn count(&self) -> usize {
        1 + self.others.len()
    }

    pub fn get(&self, number: usize) -> T {
        (number.checked_sub(1))
            .map_or(&self.usual, |it| &self.others[it].0)
            .clone()
    }

    pub fn number_of(&self, person: u32) -> usize {
        let other = self.others.iter().position(|it| it.1.contains(person));
        other.map_or(0, |it| it + 1)
    }

    /// Each, with those of `people` who get it.
    pub fn split(&self, people: &RoaringBitmap) -> impl Iterator<Item = (T, RoaringBitmap)> {
        let rest = (self.others.iter()).fold(people.clone(), |rest, it| rest - &it.1);
        let others = self
            .others
            .iter()
            .map(move |it| (it.0.clone(), &it.1 & people));
        [(self.usual(), rest)].into_iter().chain(others)
    }
}
