//! Writing the store's file afresh, once something has been erased.

use std::time::{Duration, Instant};

use super::clock::{Clock, Stopwatch};
use crate::store::Store;

/// Longer than a citywide alert takes.
const POSTPONEMENT: Duration = Duration::from_secs(300);
/// So many unsaved notifications are a surge.
const SURGE: u64 = 1_000;

#[derive(Default)]
pub struct Compaction {
    /// Something has been erased, of which pieces may be left in the file.
    pub is_wanted: bool,
    pub not_before: Option<Instant>,
    has_given_way: bool,
}

impl Compaction {
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.is_wanted && clock.has_reached(self.not_before)
    }

    /// Nothing is sealed while it runs, so it lets what a start has found queued go first.
    pub fn postpone(&mut self, clock: &Clock) {
        self.not_before = Some(clock.instant() + POSTPONEMENT);
    }

    /// The signers rest between two pages of a surge, and the next must not wait. It gives way once, so that a run of
    /// surges does not keep erased rows in the file.
    pub fn gives_way(&mut self, queued: u64, clock: &Clock) -> bool {
        self.has_given_way = queued >= SURGE && !self.has_given_way;
        if self.has_given_way {
            self.postpone(clock);
        }
        self.has_given_way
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
