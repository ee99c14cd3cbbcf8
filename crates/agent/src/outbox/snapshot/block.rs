//! A few hundred people's values, in one row of the store.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::store::row;

/// Enough to make a row's own cost small, and few enough to read or rewrite one for one person.
const PEOPLE: u64 = 256;

/// The values stand one after another in `text`, person by person.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Block {
    pub mark: u64,
    people: RoaringBitmap,
    lengths: Vec<u16>,
    text: String,
}

row!(Block, SnapshotBlocks);

impl Block {
    pub fn first(&self) -> Option<u32> {
        self.people.min()
    }

    pub fn is_full(&self) -> bool {
        self.people.len() >= PEOPLE
    }

    /// People come in rising order, each with as many values.
    pub fn push(&mut self, person: u32, values: impl Iterator<Item = impl AsRef<str>>) {
        assert!(self.people.max() < Some(person), "people come in order");
        self.people.insert(person);
        for value in values {
            let length = value.as_ref().len().try_into();
            (self.lengths).push(length.expect("a person's details are shorter"));
            self.text += value.as_ref();
        }
        if self.is_full() {
            self.people.optimize();
            self.lengths.shrink_to_fit();
            self.text.shrink_to_fit();
        }
    }

    fn width(&self) -> usize {
        self.lengths.len() / self.people.len().max(1) as usize
    }

    pub fn get(&self, person: u32, column: usize) -> Option<&str> {
        let rank = (self.people.contains(person)).then(|| self.people.rank(person))?;
        let place = (rank as usize - 1) * self.width() + column;
        let start: u32 = self.lengths[..place].iter().map(|it| u32::from(*it)).sum();
        Some(&self.text[start as usize..][..self.lengths[place].into()])
    }

    pub fn without(self, gone: &RoaringBitmap) -> Self {
        if self.people.is_disjoint(gone) {
            return self;
        }
        let mut rest = Self {
            mark: self.mark,
            ..Self::default()
        };
        for person in &self.people - gone {
            let values = (0..self.width()).filter_map(|it| self.get(person, it));
            rest.push(person, values);
        }
        rest
    }
}
