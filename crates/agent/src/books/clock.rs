//! The worker's time. It is read once for each piece of work, and all else here takes that reading.
//!
//! Starting, expiring and erasing cannot be undone, so they take a [`Certified`] time, and wait while
//! there is none. The bare numbers are for stamps, offers and display.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use lantern_protocol::{Hash, fresh};
use lantern_sending::{CLOCK_TOLERANCE_MS, Now};
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::outbox::clock_setting::ClockSetting;
use crate::outbox::revision::Present;
use crate::outbox::waits::Basis;
use crate::store::{Store, row};

/// What receipts have said of this machine's uptime, for a run that starts offline.
#[derive(Serialize, Deserialize)]
struct Uptime(ClockSetting);

row!(Uptime, Uptime);

/// More than a receipt's age when it arrives, together with the error that a clock may have.
const SLACK_MS: u64 = 20_000;
/// How long a receipt's time runs on by this machine's uptime, unless pages are further apart.
const RUNS_ON_MS: u64 = 60_000;
/// Uptime that passes while the process's own clock stands still, beyond this, is a suspension.
const SUSPENDED_MS: u64 = 1_000;

/// It changes when the machine restarts. Where the system hides it, each process has its own.
static BOOT: LazyLock<Hash> =
    LazyLock::new(|| match std::fs::read("/proc/sys/kernel/random/boot_id") {
        Ok(id) => Hash::of(&[&id]),
        Err(_) => Hash(fresh::rng().random()),
    });

#[cfg(test)]
thread_local! {
    /// Time that a test has slept through. Every reading on its thread has it.
    pub static SKIPPED_MS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

pub struct Clock {
    /// Its steady time is the machine's uptime.
    now: Now,
    instant: Instant,
    newest: Option<Heard>,
    /// The latest time that any receipt gives for this machine's start.
    booted_ms: Option<u64>,
    /// What receipts gave for it, as the store has that.
    remembered: Option<ClockSetting>,
    runs_on_ms: u64,
}

/// The start of a receipt's round, and when the receipt came.
#[derive(Clone, Copy)]
struct Heard {
    round_ms: u64,
    steady_ms: u64,
    instant: Instant,
}

/// The time, as the newest receipt bears it out. Nothing else makes one.
#[derive(Clone, Copy)]
pub struct Certified {
    receipt_ms: u64,
    wall_ms: u64,
}

impl Certified {
    /// A time that has come, by both witnesses: one altered leader can get a far-off round certified.
    pub fn reached_ms(self) -> u64 {
        self.wall_ms.min(self.receipt_ms.saturating_add(SLACK_MS))
    }

    /// The present, however wrong this machine's clock is.
    pub fn present_ms(self) -> u64 {
        self.reached_ms().max(self.receipt_ms)
    }

    /// Whether this machine's clock is about right.
    pub fn bears_clock_out(self) -> bool {
        self.present_ms().abs_diff(self.wall_ms) <= CLOCK_TOLERANCE_MS
    }
}

/// Times a piece of work, to cut it into slices or to space it out. It decides nothing else.
pub struct Stopwatch(Instant);

impl Clock {
    pub fn new() -> Self {
        let uptime = clock_gettime(ClockId::Boottime);
        let uptime_ms = uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000;
        let clock = Self {
            now: Now {
                unix_ms: crate::now_ms(),
                steady_ms: crate::threads::simulated_uptime_ms().unwrap_or(uptime_ms),
            },
            instant: Instant::now(),
            newest: None,
            booted_ms: None,
            remembered: None,
            runs_on_ms: RUNS_ON_MS,
        };
        #[cfg(test)]
        let clock = clock.skipped();
        clock
    }

    #[cfg(test)]
    fn skipped(mut self) -> Self {
        self.suspend(SKIPPED_MS.get());
        self
    }

    pub fn read(&mut self) {
        *self = Self {
            newest: self.newest,
            booted_ms: self.booted_ms,
            remembered: self.remembered,
            runs_on_ms: self.runs_on_ms,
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

    /// As if the machine had slept, and counted so much for it, until the next reading.
    #[cfg(test)]
    pub fn suspend(&mut self, ms: u64) {
        self.now.unix_ms += ms;
        self.now.steady_ms += ms;
    }

    pub fn expect_receipts_every(&mut self, gap_ms: u64) {
        self.runs_on_ms = RUNS_ON_MS.max(gap_ms + SLACK_MS);
    }

    pub fn handle_receipt(&mut self, round_ms: u64) {
        let steady_ms = self.now.steady_ms;
        self.booted_ms = self.booted_ms.max(Some(round_ms.saturating_sub(steady_ms)));
        // A shard that lags does not put the time back, and a far-off round does not last.
        if self.fresh().is_none_or(|it| it.round_ms < round_ms) {
            self.newest = Some(Heard {
                round_ms,
                steady_ms,
                instant: self.instant,
            });
        }
    }

    /// The newest receipt may be of a page that a repair has made void, and give a false time.
    pub fn handle_repair(&mut self) {
        self.newest = None;
    }

    /// `None` before the first receipt, after a suspension, and once receipts have stopped.
    pub fn certified(&self) -> Option<Certified> {
        self.fresh().map(|it| Certified {
            receipt_ms: self.run_on(it),
            wall_ms: self.wall_ms(),
        })
    }

    fn fresh(&self) -> Option<Heard> {
        self.newest.filter(|it| {
            let age_ms = self.now.steady_ms.saturating_sub(it.steady_ms);
            let awake = self.instant.saturating_duration_since(it.instant);
            age_ms <= self.runs_on_ms.min(awake.as_millis() as u64 + SUSPENDED_MS)
        })
    }

    fn run_on(&self, heard: Heard) -> u64 {
        (heard.round_ms.saturating_add(self.now.steady_ms)).saturating_sub(heard.steady_ms)
    }

    /// This machine's clock, unless receipts have shown it to be fast. It decides nothing for good.
    pub fn now_ms(&self) -> u64 {
        let latest = |booted_ms: u64| booted_ms.saturating_add(self.now.steady_ms + SLACK_MS);
        (self.wall_ms()).min(self.booted_ms.map_or(u64::MAX, latest))
    }

    /// How far this machine's clock is behind the newest receipt, if by too much for the agent to offer.
    pub fn lag_ms(&self) -> u64 {
        let lag_ms = (self.newest).and_then(|it| self.run_on(it).checked_sub(self.wall_ms()));
        lag_ms.filter(|ms| *ms > CLOCK_TOLERANCE_MS).unwrap_or(0)
    }

    /// What a wait that is counted from [`Self::now_ms`] rests on.
    pub fn basis(&self) -> Basis {
        let is_proved = self.certified().is_some_and(Certified::bears_clock_out);
        Basis {
            setting: ClockSetting {
                boot: *BOOT,
                booted_ms: self.now_ms().wrapping_sub(self.now.steady_ms),
            },
            lag_ms: self.lag_ms(),
            proved_ms: is_proved.then(|| self.now_ms()),
        }
    }

    pub fn recall(&mut self, store: &Store) -> Result<()> {
        store.sound(0)?.inspect(|it: &Uptime| self.remember(it.0));
        Ok(())
    }

    pub fn keep(&mut self, store: &Store) -> Result<()> {
        let setting = self.present().setting;
        self.remember(setting);
        // Without it, the next run goes by its own clock.
        let _unwritten = store.put(0, &Uptime(setting));
        Ok(())
    }

    pub fn remember(&mut self, setting: ClockSetting) {
        self.remembered = Some(setting).filter(|it| it.boot == *BOOT);
    }

    fn remembered_ms(&self) -> Option<u64> {
        Some(self.remembered?.booted_ms.wrapping_add(self.now.steady_ms))
    }

    /// Whether receipts give a time that the next run could not work out.
    pub fn is_unremembered(&self) -> bool {
        self.certified().is_some_and(|now| {
            (self.remembered_ms()).is_none_or(|ms| ms.abs_diff(now.receipt_ms) > SLACK_MS)
        })
    }

    /// Uptime stands still in a machine that is paused, so an earlier run's receipts only show a clock to be slow.
    fn unproved_ms(&self) -> u64 {
        let earlier = self.remembered_ms().filter(|_| self.booted_ms.is_none());
        let least_ms = earlier.unwrap_or(0).saturating_sub(SLACK_MS);
        least_ms.max(self.now_ms() + self.lag_ms())
    }

    /// The time that every copy of a store agrees on, if there is a fresh receipt.
    pub fn present(&self) -> Present {
        let certified = self.certified();
        let ms = certified.map_or(self.unproved_ms(), |it| it.receipt_ms);
        Present {
            ms,
            setting: ClockSetting {
                boot: *BOOT,
                booted_ms: ms.wrapping_sub(self.now.steady_ms),
            },
            is_proved: certified.is_some(),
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
