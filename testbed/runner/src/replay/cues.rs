//! How the parts of a replay start and stop together.
//!
//! On separate machines they are given both times beforehand. On one machine a part prints a word
//! when it reaches a [`Milestone`], and reads first the start and then the stop from its standard
//! input, each as a line of Unix milliseconds.

use std::io::stdin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use lantern_protocol::Settings;
// Here `now_ms` is a time of the workload.
pub(super) use lantern_protocol::clock::now_ms as unix_ms;

use super::meter::{Load, Meter};
use lantern_cluster::Usage;

/// How often a wait looks at its condition.
pub(super) const POLL: Duration = Duration::from_millis(50);

/// The agreed times of a replay across machines.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Times {
    /// When the workload starts, in seconds since 1970 [default: read from standard input]
    #[arg(long, requires = "duration", value_name = "UNIX_SECONDS")]
    pub start: Option<u32>,
    /// How long it plays. Whatever is unsaved by then is pending.
    #[arg(long, requires = "start", value_name = "SECONDS")]
    pub duration: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Milestone {
    /// Set up and connected.
    Ready,
    /// More has been accepted or saved.
    Progress,
    /// The outboxes are empty.
    Drained,
    /// The live phones have stopped.
    Settled,
    /// The relays are no longer needed.
    Read,
}

/// The time of the workload, in milliseconds from its start.
#[derive(Clone)]
pub(super) struct Clock {
    pub start_unix_ms: u64,
    stop_unix_ms: Arc<AtomicU64>,
}

impl Milestone {
    pub fn parse(line: &str) -> Option<Self> {
        let all = [
            Self::Ready,
            Self::Progress,
            Self::Drained,
            Self::Settled,
            Self::Read,
        ];
        (all.into_iter()).find(|milestone| format!("{milestone:?}") == line)
    }
}

impl Times {
    /// Tells the conductor, if there is one.
    pub(super) fn announce(self, milestone: Milestone) {
        if self.start.is_none() {
            println!("{milestone:?}");
        }
    }

    /// Whether `ready` came true before the agreed start, or within `timeout` if there is none.
    pub(super) fn await_ready(self, timeout: Duration, mut ready: impl FnMut() -> bool) -> bool {
        let limit = self.ms_to_start().map_or(timeout, Duration::from_millis);
        let is_ready = lantern_cluster::within(limit, || ready().then_some(())).is_some();
        if !is_ready {
            tracing::warn!("going on although not everyone is ready");
        }
        is_ready
    }

    fn ms_to_start(self) -> Option<u64> {
        Some(self.start_unix_ms()?.saturating_sub(unix_ms()))
    }

    fn start_unix_ms(self) -> Option<u64> {
        self.start.map(|start| u64::from(start) * 1000)
    }

    /// Returns as soon as the start is known.
    pub(super) fn await_clock(self) -> Result<Clock> {
        self.announce(Milestone::Ready);
        let clock = Clock::new(self.start_unix_ms().map_or_else(read_cue, Ok)?);
        if let Some(duration) = self.duration {
            clock.stop_at(clock.start_unix_ms + u64::from(duration) * 1000);
        } else {
            let clock = clock.clone();
            thread::spawn(move || clock.stop_at(read_cue().unwrap_or(0)));
        }
        if clock.now_ms() > 1000 {
            tracing::warn!(late_ms = clock.now_ms(), "set-up ran past the start");
        }
        Ok(clock)
    }
}

impl Clock {
    pub fn new(start_unix_ms: u64) -> Self {
        Self {
            start_unix_ms,
            stop_unix_ms: Arc::new(u64::MAX.into()),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.since_start_ms(unix_ms())
    }

    pub fn since_start_ms(&self, unix_ms: u64) -> u64 {
        unix_ms.saturating_sub(self.start_unix_ms)
    }

    /// How long it is until a time of the workload.
    pub fn until(&self, at_ms: u64) -> Duration {
        Duration::from_millis((self.start_unix_ms + at_ms).saturating_sub(unix_ms()))
    }

    pub fn sleep_until_before_start(&self, lead_ms: u64) {
        thread::sleep(self.until(0).saturating_sub(Duration::from_millis(lead_ms)));
    }

    pub fn has_stopped(&self) -> bool {
        unix_ms() >= self.stop_unix_ms.load(Ordering::Relaxed)
    }

    fn stop_at(&self, unix_ms: u64) {
        self.stop_unix_ms.store(unix_ms, Ordering::Relaxed);
    }

    /// Calls `tick` at each whole second and at the stop, and meters this process meanwhile.
    pub fn run_to_stop(&self, mut tick: impl FnMut()) -> Load {
        let usage = || Usage::of(std::process::id());
        let mut meter = Meter::start(usage());
        let stop_ms = || self.since_start_ms(self.stop_unix_ms.load(Ordering::Relaxed));
        for at_ms in (1000..).step_by(1000) {
            thread::sleep(self.until(at_ms.min(stop_ms())));
            tick();
            meter.sample(usage());
            if at_ms >= stop_ms() {
                break;
            }
        }
        meter.load
    }
}

/// The time between a bucket's pages, at the full pace.
pub(super) fn page_ms(settings: &Settings) -> u64 {
    u64::from(settings.round_ms) * settings.page_rounds()
}

fn read_cue() -> Result<u64> {
    let mut line = String::new();
    stdin().read_line(&mut line)?;
    (line.trim().parse()).context("give --start and --duration, or times on standard input")
}
