//! Telling a slow replica from a slow network.
//!
//! A switch costs a handshake and half a page. When every uplink is full, phones that keep switching
//! add that to the load and deliver nothing. One slow source looks the same either way, but at most
//! two replicas misbehave: if a third in a row is slow too, switching does not help. From then on
//! the phone stays while bytes keep coming, and lags.

use super::connections::Deadline;

/// How long a late source may go on, provided that it is not silent for as long.
const EXTENSION_MS: u64 = 1500;
const SUSPECTS: u32 = 2;
/// Doubles with every further switch that does not help.
const CONGESTED_EXTENSION_MS: u64 = 30_000;
const MAX_DOUBLINGS: u32 = 4;
/// Outlasts a few TCP retransmissions, and still leaves a paused replica within the promised 10 s.
const CONGESTED_SILENCE_MS: u64 = 6500;
/// Pages on time, in a row, that end a spell of congestion.
const CALM_PAGES: u32 = 15;

#[derive(Default)]
pub(super) struct Congestion {
    /// Sources that were left while they were sending.
    slow_sources: u32,
    /// Pages that must still come on time before the phone is quick to switch again.
    calm_needed: u32,
}

impl Congestion {
    pub fn is_suspected(&self) -> bool {
        self.slow_sources >= SUSPECTS
    }

    pub fn left_slow_source(&mut self) {
        self.slow_sources += 1;
    }

    /// `had_time` is whether a healthy source would have caught up by now.
    pub fn saw_late_page(&mut self, had_time: bool) {
        if had_time && self.is_suspected() {
            self.calm_needed = CALM_PAGES;
        }
    }

    pub fn saw_timely_page(&mut self) {
        self.calm_needed = self.calm_needed.saturating_sub(1);
        if self.calm_needed == 0 {
            self.slow_sources = 0;
        }
    }

    pub fn deadline(&self, at_ms: u64) -> Deadline {
        let (silence_ms, extension_ms) = match self.slow_sources.checked_sub(SUSPECTS) {
            None => (EXTENSION_MS, EXTENSION_MS),
            Some(more) => (
                CONGESTED_SILENCE_MS,
                CONGESTED_EXTENSION_MS << more.min(MAX_DOUBLINGS),
            ),
        };
        Deadline {
            at_ms,
            silence_ms,
            latest_ms: at_ms + extension_ms,
        }
    }
}
