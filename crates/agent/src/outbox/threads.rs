//! Which alert a correction names on each phone. `None` makes it a plain alert there.

use std::collections::BTreeMap;

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

type Thread = Option<AlertId>;

/// They are numbered in this order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Threads {
    /// For all who are in no other.
    usual: Thread,
    others: Vec<(Thread, RoaringBitmap)>,
}

impl Threads {
    /// No person may be named twice.
    pub fn new(named: Vec<(Thread, RoaringBitmap)>) -> Self {
        let mut all = BTreeMap::<Thread, RoaringBitmap>::new();
        for (thread, people) in named.into_iter().filter(|it| !it.1.is_empty()) {
            *all.entry(thread).or_default() |= people;
        }
        let usual = all.iter().max_by_key(|it| it.1.len()).and_then(|it| *it.0);
        all.remove(&usual);
        let others = all.into_iter().collect();
        Self { usual, others }
    }

    pub fn usual(&self) -> Thread {
        self.usual
    }

    pub fn get(&self, number: usize) -> Thread {
        (number.checked_sub(1)).map_or(self.usual, |it| self.others[it].0)
    }

    pub fn number_of(&self, person: u32) -> usize {
        let other = self.others.iter().position(|it| it.1.contains(person));
        other.map_or(0, |it| it + 1)
    }

    /// Each, with those of `people` who get it.
    pub fn split(&self, people: &RoaringBitmap) -> impl Iterator<Item = (Thread, RoaringBitmap)> {
        let rest = (self.others.iter()).fold(people.clone(), |rest, it| rest - &it.1);
        let others = self.others.iter().map(move |it| (it.0, &it.1 & people));
        [(self.usual, rest)].into_iter().chain(others)
    }
}
