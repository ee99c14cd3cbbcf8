//! Writing the store's file afresh, once something has been erased.

use std::time::{Duration, Instant};

use super::clock::{Clock, Stopwatch};
use crate::store::Store;

/// Longer than a citywide alert takes.
const POSTPONEMENT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Compaction {
    /// Something has been erased, of which pieces may be left in the file.
    pub is_wanted: bool,
    pub not_before: Option<Instant>,
}

impl Compaction {
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.is_wanted && clock.has_reached(self.not_before)
    }

    /// Nothing is sealed while it runs, so it lets what a start has found queued go first.
    pub fn postpone(&mut self, clock: &Clock) {
        self.not_before = Some(clock.instant() + POSTPONEMENT);
    }

    /// Alerts wait while it runs, so it takes a thousandth of the time at most. It needs room for a
    /// copy of the store, and nothing else stops if there is none.
    pub fn run(&mut self, store: &Store, clock: &Clock) {
        let stopwatch = Stopwatch::start();
        let compacted = store.compact();
        self.is_wanted = compacted.is_err();
        self.not_before = Some(clock.instant() + 1000 * stopwatch.elapsed());
        compacted
            .unwrap_or_else(|error| tracing::warn!(%error, "pieces of erased rows may remain"));
    }
}
