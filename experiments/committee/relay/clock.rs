//! The time by which a relay sits on committees.
//!
//! A committee needs four relays that agree on the time, so among five, two wrong clocks would stop
//! every shard. A relay whose clock stays far from a majority's therefore goes by theirs.

use lantern_protocol::{Directory, Selection};
use lantern_round::Schedule;

/// Several readings of each clock. After a pause, the answers that had queued all look late.
const STEADY_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct Correction {
    applied_ms: i64,
    /// A different one that the readings call for, and since when.
    wanted: Option<(i64, u64)>,
}

impl Correction {
    pub fn of(&self, own_ms: u64) -> u64 {
        own_ms.saturating_add_signed(self.applied_ms)
    }

    pub fn undo(&self, corrected_ms: u64) -> u64 {
        corrected_ms.saturating_sub_signed(self.applied_ms)
    }

    /// Takes how far ahead of ours each linked relay's clock is.
    pub fn note(&mut self, mut offsets_ms: Vec<i64>, directory: &Directory, own_ms: u64) {
        let tolerance_ms = Schedule::clock_tolerance_ms(directory);
        let is_near = |one: i64, other: i64| one.abs_diff(other) <= tolerance_ms;
        offsets_ms.push(0);
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms[offsets_ms.len() / 2];
        let agreeing = offsets_ms.iter().filter(|it| is_near(**it, median_ms));
        // A reading is late by its trip, which on a full link can be a good part of a round.
        if median_ms.unsigned_abs() <= u64::from(directory.settings.round_ms).max(2_000)
            || 2 * agreeing.count() <= directory.relays.len()
            || directory.selection() != Selection::Committee
        {
            *self = Self::default();
        } else if is_near(median_ms, self.applied_ms) {
            self.wanted = None;
        } else {
            let known = self.wanted.filter(|it| is_near(it.0, median_ms));
            let (_, since_ms) = *self.wanted.insert(known.unwrap_or((median_ms, own_ms)));
            if own_ms.abs_diff(since_ms) >= STEADY_MS {
                self.applied_ms = median_ms;
            }
        }
    }
}
