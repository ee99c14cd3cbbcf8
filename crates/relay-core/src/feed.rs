//! Which of a shard's receipts an agent is due next. The shell reads them, as fast as her link takes them.

use std::ops::Range;

use lantern_protocol::PageNumber;

/// What an agent wants of a shard.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// From this page on, or from the newest.
    Receipts(Option<PageNumber>),
    /// Only their numbers, from the newest.
    Numbers,
}

pub enum Due {
    Receipt(PageNumber),
    Number(PageNumber),
}

#[derive(Clone, Copy)]
pub struct Feed {
    wanted: Wanted,
    next: u64,
}

impl Feed {
    /// `held` are the pages in the replica's archive.
    pub fn new(wanted: Wanted, held: Range<u64>) -> Self {
        let next = match wanted {
            Wanted::Receipts(Some(from)) => from.0,
            _ => held.end.saturating_sub(1),
        };
        Self { wanted, next }
    }

    pub fn skip_to_newest(&mut self, held: Range<u64>) {
        self.next = self.next.max(held.end.saturating_sub(1));
    }

    pub fn poll(&mut self, held: Range<u64>) -> Option<Due> {
        let number = (self.next.max(held.start)..held.end).next()?;
        self.next = number + 1;
        Some(match self.wanted {
            Wanted::Receipts(_) => Due::Receipt(PageNumber(number)),
            Wanted::Numbers => Due::Number(PageNumber(number)),
        })
    }
}
