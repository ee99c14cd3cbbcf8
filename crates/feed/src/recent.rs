//! A bucket's newest pages, in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::feed::pages_in_memory;

/// Up to [`pages_in_memory`] consecutive pages, ending with the newest.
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
        let room = pages_in_memory(page.len()) as usize;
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
