//! How much of a backlog may be on its way. A new page cannot overtake what a front has sent.
//!
//! A front sends all of a fetch at once, so the time from its first byte to its last is the link's
//! alone, however long the scan had to wait.

/// Replicas keep so many of the newest pages in memory. Older ones may have to wait for a scan.
pub(in crate::reader) const URGENT_PAGES: u64 = 32;
/// What a new page may wait behind the backlog.
const AHEAD_MS: u64 = 2000;
/// Fewer pages take too few packets to time, unless the link is very thin.
const LEAST_PAGES: u64 = 8;
/// The same in encrypted answers, which are several times as large.
const LEAST_ENCRYPTED_PAGES: u64 = 2;
/// A question is at least as large as the answers for so many pages.
const QUESTION_PAGES: u64 = 12;

/// The latest fetches, each counting half as much as the next.
#[derive(Default)]
pub(super) struct Pipe {
    pages: u64,
    took_ms: u64,
}

impl Pipe {
    pub fn carried(&mut self, pages: u64, took_ms: u64) {
        let is_few = pages < LEAST_PAGES;
        if !is_few || pages > 0 && (took_ms >= AHEAD_MS / 4 || self.pages_ahead() < LEAST_PAGES) {
            // A few may have passed in one burst.
            let took_ms = took_ms.max(u64::from(is_few) * AHEAD_MS / 8);
            (self.pages, self.took_ms) = (self.pages / 2 + pages, self.took_ms / 2 + took_ms);
        }
    }

    /// An upload that was slow is all that she knows of her link before the first fetch.
    pub fn uploaded(&mut self, took_ms: u64) {
        if self.pages == 0 {
            (self.pages, self.took_ms) = (QUESTION_PAGES, took_ms);
        }
    }

    fn pages_ahead(&self) -> u64 {
        match self.pages {
            0 => URGENT_PAGES,
            pages => pages * AHEAD_MS / self.took_ms.max(1),
        }
    }

    /// The pages that each of so many answering replicas may have been asked for.
    pub fn room(&self, senders: usize, is_encrypted: bool) -> u64 {
        let least = if is_encrypted {
            LEAST_ENCRYPTED_PAGES
        } else {
            LEAST_PAGES
        };
        (self.pages_ahead() / senders as u64).max(least)
    }
}
