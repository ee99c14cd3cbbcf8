//! A bucket's newest pages, in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::feed::{MAX_NEWEST, RECENT_PAGES, SPAN_PAGES};

/// A city's pages at the light pace are 110 kB, and this is over a minute of them.
const MOST_BYTES: usize = 2 << 20;

/// Up to [`RECENT_PAGES`] consecutive pages, or fewer large ones, ending with the newest.
#[derive(Clone, Default)]
pub struct Recent {
    first: u64,
    pages: VecDeque<Bytes>,
}

impl Recent {
    pub fn get(&self, number: u64) -> Option<&Bytes> {
        self.pages.get(number.checked_sub(self.first)? as usize)
    }

    /// It ends with the number of the page that will come next.
    pub fn held(&self) -> Range<u64> {
        self.first..self.first + self.pages.len() as u64
    }

    /// Takes a newer page, or the one before the oldest. Returns whether it is now the newest.
    /// After a gap, only that page is left.
    pub fn insert(&mut self, number: u64, page: Bytes) -> bool {
        let room = (MOST_BYTES / page.len().max(1)) as u64;
        let room = room.clamp(MAX_NEWEST + SPAN_PAGES, RECENT_PAGES) as usize;
        let end = self.held().end;
        if number < end {
            if number + 1 == self.first && self.pages.len() < room {
                self.first = number;
                self.pages.push_front(page);
            }
            return false;
        }
        if number > end {
            self.first = number;
            self.pages.clear();
        }
        while self.pages.len() >= room {
            self.first += 1;
            self.pages.pop_front();
        }
        self.pages.push_back(page);
        true
    }
}
