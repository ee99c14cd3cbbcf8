//! The time by which alerts start, expire and are erased.
//!
//! None of that can be undone, so this machine's clock is believed only as far as certified
//! receipts bear it out. Between receipts their time runs on, through a suspension too.

use lantern_sending::Now;
use rustix::time::{ClockId, clock_gettime};

/// More than a receipt's age when it arrives, together with the error that a clock may have.
const SLACK_MS: u64 = 20_000;

#[derive(Default)]
pub struct Clock {
    /// The certified time at which this machine started.
    booted_ms: Option<u64>,
}

impl Clock {
    pub fn handle_receipt(&mut self, certified_ms: u64) {
        let booted_ms = certified_ms.saturating_sub(uptime_ms());
        self.booted_ms = self.booted_ms.max(Some(booted_ms));
    }

    pub fn is_certified(&self) -> bool {
        self.booted_ms.is_some()
    }

    pub fn now_ms(&self) -> u64 {
        let latest = |booted_ms: u64| booted_ms.saturating_add(uptime_ms() + SLACK_MS);
        crate::now_ms().min(self.booted_ms.map_or(u64::MAX, latest))
    }
}

pub fn read() -> Now {
    Now {
        unix_ms: crate::now_ms(),
        steady_ms: uptime_ms(),
    }
}

fn uptime_ms() -> u64 {
    let uptime = clock_gettime(ClockId::Boottime);
    uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}
