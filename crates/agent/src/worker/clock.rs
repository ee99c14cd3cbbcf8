//! The worker's time. It is read once for each piece of work, and all else here takes that reading.
//!
//! Alerts start, expire and are erased by it. None of that can be undone, so this machine's clock is
//! believed only as far as certified receipts bear it out. Between receipts their time runs on, through
//! a suspension too.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use lantern_protocol::{Hash, fresh};
use lantern_sending::{CLOCK_TOLERANCE_MS, Now};
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};

use crate::outbox::booked::ClockSetting;

/// More than a receipt's age when it arrives, together with the error that a clock may have.
const SLACK_MS: u64 = 20_000;

/// It changes when the machine restarts. Where the system hides it, each process has its own.
static BOOT: LazyLock<Hash> =
    LazyLock::new(|| match std::fs::read("/proc/sys/kernel/random/boot_id") {
        Ok(id) => Hash::of(&[&id]),
        Err(_) => Hash(fresh::rng().random()),
    });

pub struct Clock {
    /// Its steady time is the machine's uptime.
    now: Now,
    instant: Instant,
    /// The certified time at which this machine started.
    booted_ms: Option<u64>,
}

/// Times a piece of work, to cut it into slices or to space it out. It decides nothing else.
pub struct Stopwatch(Instant);

impl Clock {
    pub fn new() -> Self {
        let uptime = clock_gettime(ClockId::Boottime);
        Self {
            now: Now {
                unix_ms: crate::now_ms(),
                steady_ms: uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000,
            },
            instant: Instant::now(),
            booted_ms: None,
        }
    }

    pub fn read(&mut self) {
        *self = Self {
            booted_ms: self.booted_ms,
            ..Self::new()
        };
    }

    /// As if so much time had passed, until the next reading.
    #[cfg(test)]
    pub fn advance(&mut self, ms: u64) {
        self.now.unix_ms += ms;
        self.now.steady_ms += ms;
        self.instant += Duration::from_millis(ms);
    }

    /// As if the wall clock were wrong by so much, until the next reading.
    #[cfg(test)]
    pub fn misset(&mut self, ahead_ms: i64) {
        self.now.unix_ms = self.now.unix_ms.strict_add_signed(ahead_ms);
    }

    pub fn handle_receipt(&mut self, certified_ms: u64) {
        let booted_ms = certified_ms.saturating_sub(self.now.steady_ms);
        self.booted_ms = self.booted_ms.max(Some(booted_ms));
    }

    pub fn is_certified(&self) -> bool {
        self.booted_ms.is_some()
    }

    /// As far as receipts bear it out.
    pub fn now_ms(&self) -> u64 {
        let latest = |booted_ms: u64| booted_ms.saturating_add(self.now.steady_ms + SLACK_MS);
        (self.wall_ms()).min(self.booted_ms.map_or(u64::MAX, latest))
    }

    /// How far this machine's clock is behind certified receipts, if by too much for the agent to offer.
    pub fn lag_ms(&self) -> u64 {
        let certified_ms = (self.booted_ms).map(|it| it.saturating_add(self.now.steady_ms));
        let lag_ms = certified_ms.and_then(|it| it.checked_sub(self.wall_ms()));
        lag_ms.filter(|ms| *ms > CLOCK_TOLERANCE_MS).unwrap_or(0)
    }

    /// Receipts count only where they prove the clock too slow for the agent to offer at all.
    pub fn setting(&self) -> ClockSetting {
        let booted_ms = (self.wall_ms() + self.lag_ms()).wrapping_sub(self.now.steady_ms);
        ClockSetting {
            boot: *BOOT,
            booted_ms,
        }
    }

    /// By this machine alone.
    pub fn wall_ms(&self) -> u64 {
        self.now.unix_ms
    }

    pub fn now(&self) -> Now {
        self.now
    }

    pub fn instant(&self) -> Instant {
        self.instant
    }

    /// `None` is long past.
    pub fn has_reached(&self, time: Option<Instant>) -> bool {
        time.is_none_or(|time| time <= self.instant)
    }
}

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn elapsed(&self) -> Duration {
        self.0.elapsed()
    }
}
