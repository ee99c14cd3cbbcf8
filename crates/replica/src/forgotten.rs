//! Noticing that the shard has gone on without a page for which an agent shows a receipt.
//!
//! Phones that read that page cannot go on either, until a repair takes them back.

use std::collections::BTreeSet;

use lantern_protocol::{PageNumber, Round};
use serde::{Deserialize, Serialize};

use crate::store::Archive;

/// Agents mostly show the same few.
const MOST_UNCHECKED: usize = 64;

/// A page that a majority once certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SavedPage {
    pub page: PageNumber,
    pub round: Round,
}

#[derive(Default)]
pub(crate) struct Unchecked {
    waiting: BTreeSet<SavedPage>,
    /// The newest whose receipts have been verified.
    proved: BTreeSet<SavedPage>,
}

impl Unchecked {
    pub fn insert(&mut self, shown: SavedPage) {
        if self.waiting.len() < MOST_UNCHECKED {
            self.waiting.insert(shown);
        }
        if self.proved.insert(shown) && self.proved.len() > MOST_UNCHECKED {
            self.proved.pop_first();
        }
    }

    pub fn is_proved(&self, shown: SavedPage) -> bool {
        self.proved.contains(&shown)
    }

    pub fn pop(&mut self) -> Option<SavedPage> {
        self.waiting.pop_first()
    }
}

impl SavedPage {
    /// Whether another page has its number, or an earlier page has a later round. It reads the disk.
    pub(crate) fn is_forgotten_by(self, archive: &Archive) -> bool {
        let newest = archive.pages().next_back().map(PageNumber);
        let nearest = newest.and_then(|it| archive.certified(it.min(self.page)).ok());
        nearest.is_some_and(|it| match it.number == self.page {
            true => it.round != self.round,
            false => it.round > self.round,
        })
    }
}
