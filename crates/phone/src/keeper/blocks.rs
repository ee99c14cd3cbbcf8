//! When the member has had an organizer blocked.
//!
//! A block covers a stretch of the federation's time, and not of pages. Those are read late, read
//! again, and numbered anew after a repair.

use std::ops::Range;

use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Blocks {
    /// The start of the one in force.
    since_ms: Option<u64>,
    lifted_ms: Vec<Range<u64>>,
}

/// Releases up to 0.4.0 stored an `Option`, whose bytes are those of the first two.
#[derive(Serialize, Deserialize)]
enum Stored {
    Blocked,
    ShownFrom(PageNumber),
    Timed(Option<u64>, Vec<Range<u64>>),
}

impl Blocks {
    pub fn is_in_force(&self) -> bool {
        self.since_ms.is_some()
    }

    /// Whether alerts in a page of this time are skipped. All are, while a block is in force.
    pub fn hide(&self, page_ms: u64) -> bool {
        self.is_in_force() || self.lifted_ms.iter().any(|it| it.contains(&page_ms))
    }

    pub fn begin(&mut self, at_ms: u64) {
        self.since_ms.get_or_insert(at_ms);
    }

    pub fn lift(&mut self, at_ms: u64) {
        let lifted_ms = self.since_ms.take().map(|since_ms| since_ms..at_ms);
        self.lifted_ms.extend(lifted_ms.filter(|it| !it.is_empty()));
    }

    /// No block that has been lifted can end after the present, whatever the clocks said then.
    pub fn end_by(&mut self, now_ms: u64) {
        (self.lifted_ms.iter_mut()).for_each(|it| it.end = it.end.min(now_ms));
    }

    pub fn forget_before(&mut self, time_ms: u64) {
        self.lifted_ms.retain(|it| it.end > time_ms);
    }
}

impl From<Stored> for Blocks {
    fn from(stored: Stored) -> Self {
        let (since_ms, lifted_ms) = match stored {
            Stored::Blocked => (Some(0), Vec::new()),
            Stored::ShownFrom(_) => (None, Vec::new()),
            Stored::Timed(since_ms, lifted_ms) => (since_ms, lifted_ms),
        };
        Self {
            since_ms,
            lifted_ms,
        }
    }
}

impl From<Blocks> for Stored {
    fn from(blocks: Blocks) -> Self {
        Self::Timed(blocks.since_ms, blocks.lifted_ms)
    }
}
