//! A page's clocks, as a phone's.
//!
//! Its steady clock starts with the page, and may stand still while the device sleeps. Nothing tells
//! that from a wall clock that was set, so each counts as a restart, after which the time is learnt again.

use std::cell::Cell;

use lantern_protocol::Hash;

use crate::clock::{Moment, Zone};

/// The two clocks never part by this much between two readings unless something has happened.
const JUMP_MS: u64 = 2000;

#[derive(Clone, Copy)]
pub struct Clocks {
    /// From any start. Nobody sets it.
    pub steady_ms: fn() -> u64,
    pub wall_ms: fn() -> u64,
    /// How far the time zone is ahead of UTC at a Unix time in milliseconds.
    pub zone_offset_s: fn(u64) -> i32,
}

pub(super) struct Timekeeper {
    clocks: Clocks,
    began_ms: u64,
    last: Cell<Option<Moment>>,
}

impl Timekeeper {
    pub fn new(clocks: Clocks) -> Self {
        Self {
            clocks,
            began_ms: (clocks.steady_ms)(),
            last: Cell::default(),
        }
    }

    pub fn zone(&self) -> Zone {
        Zone(self.clocks.zone_offset_s)
    }

    pub fn now(&self) -> Moment {
        let steady_ms = (self.clocks.steady_ms)();
        self.read(
            steady_ms.saturating_sub(self.began_ms),
            (self.clocks.wall_ms)(),
        )
    }

    /// When the wall clock showed `wall_ms`, a little while ago.
    pub fn then(&self, wall_ms: u64) -> Moment {
        let now = self.now();
        let age_ms = now.wall_ms.saturating_sub(wall_ms).min(now.uptime_ms);
        Moment {
            uptime_ms: now.uptime_ms - age_ms,
            wall_ms: now.wall_ms - age_ms,
            ..now
        }
    }

    fn read(&self, uptime_ms: u64, wall_ms: u64) -> Moment {
        let agree =
            |it: &Moment| (it.wall_ms + uptime_ms).abs_diff(wall_ms + it.uptime_ms) < JUMP_MS;
        let boot = self.last.get().filter(agree).map(|it| it.boot);
        let now = Moment {
            boot: boot.unwrap_or_else(|| Hash(rand::random())),
            uptime_ms,
            wall_ms,
        };
        self.last.set(Some(now));
        now
    }
}

#[test]
fn a_sleep_or_a_clock_that_is_set_counts_as_a_restart() {
    let time = Timekeeper::new(Clocks {
        steady_ms: || 0,
        wall_ms: || 0,
        zone_offset_s: |_| 0,
    });
    let first = time.read(0, 50_000);
    assert_eq!(time.read(9000, 59_100).since(first), Some(9000));
    let after_sleep = time.read(9500, 90_000);
    assert_eq!(after_sleep.since(first), None);
    assert_eq!(time.read(10_000, 80_000).since(after_sleep), None);
}
