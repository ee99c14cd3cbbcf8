//! How much of a backlog may be on its way. A new page cannot overtake what a front has sent.
//!
//! A front sends all of a fetch at once, so the time from its first byte to its last is the link's
//! alone, however long the scan had to wait.

use super::leg::URGENT_PAGES;

/// What a new page may wait behind the backlog.
const AHEAD_MS: u64 = 2000;
/// Fewer pages take too few packets to time.
const LEAST_PAGES: u64 = 8;

/// The latest fetches, each counting half as much as the next.
#[derive(Default)]
pub(super) struct Pipe {
    pages: u64,
    took_ms: u64,
}

impl Pipe {
    pub fn carried(&mut self, pages: u64, took_ms: u64) {
        if pages >= LEAST_PAGES {
            (self.pages, self.took_ms) = (self.pages / 2 + pages, self.took_ms / 2 + took_ms);
        }
    }

    /// The pages that each of so many answering replicas may have been asked for.
    pub fn room(&self, senders: usize) -> u64 {
        let pages = match self.pages {
            0 => URGENT_PAGES,
            pages => pages * AHEAD_MS / self.took_ms.max(1),
        };
        (pages / senders as u64).max(LEAST_PAGES)
    }
}
