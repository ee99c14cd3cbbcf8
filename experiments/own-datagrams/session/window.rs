//! Congestion control and pacing for a link that idles for seconds and then bursts.
//!
//! The window starts large enough for a round's burst and is not forgotten in silence. Scattered
//! losses leave it alone. It shrinks when losses come thick, or come with a queue. A queue alone never
//! takes it below its first size, because on a relay's uplink that queue is mostly pages, which should
//! give way to rounds. See journal/links.md.

use std::time::{Duration, Instant};

use super::flight::{Fate, RoundTrip, Sent};
use super::packet::MAX_DATAGRAM_BYTES;

const LEAST_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;
const FIRST_BYTES: usize = 256 << 10;
const MOST_BYTES: usize = 4 << 20;

/// Losses are counted over this many packets.
const SAMPLE_PACKETS: u32 = 32;
/// Random loss of 3% reaches this in one sample of 400.
const THICK_LOSSES: u32 = 5;
const QUEUED_LOSSES: u32 = 3;
/// More than jitter explains.
const QUEUE: Duration = Duration::from_millis(25);

/// Random loss of 1% leaves a gap this long less than once in a hundred.
const CLEAN_PACKETS: u32 = 500;
const CONGESTION_MEMORY: Duration = Duration::from_secs(10);
/// Timers are no finer than this.
const TIMER_GRAIN: Duration = Duration::from_millis(2);

pub struct Window {
    bytes: usize,
    sampled: u32,
    lost_in_sample: u32,
    since_loss: u32,
    /// Packets sent before this say nothing of the present window.
    shrunk_at: Instant,
    congested_at: Option<Instant>,
    /// When the bytes sent so far will have left at the paced rate.
    paced_until: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: FIRST_BYTES,
            sampled: 0,
            lost_in_sample: 0,
            since_loss: 0,
            shrunk_at: now,
            congested_at: None,
            paced_until: now,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Parity is waste on a path that loses nothing, and harm on one that is full.
    pub fn parity_helps(&self, now: Instant) -> bool {
        let congested = (self.congested_at).is_some_and(|at| now - at < CONGESTION_MEMORY);
        self.since_loss < CLEAN_PACKETS && !congested
    }

    pub fn handle_fate(&mut self, now: Instant, sent: &Sent, fate: Fate, round_trip: &RoundTrip) {
        self.since_loss = match fate {
            Fate::Arrived => self.since_loss.saturating_add(1),
            Fate::Lost => 0,
        };
        if sent.at < self.shrunk_at {
            return;
        }
        let queued = round_trip.queueing() > QUEUE;
        self.sampled += 1;
        self.lost_in_sample += u32::from(fate == Fate::Lost);
        if self.lost_in_sample >= if queued { QUEUED_LOSSES } else { THICK_LOSSES } {
            self.congested_at = Some(now);
            self.shrink(now, (self.bytes * 7 / 10).max(LEAST_BYTES));
        } else if queued && self.bytes > FIRST_BYTES {
            self.shrink(now, (self.bytes * 8 / 10).max(FIRST_BYTES));
        } else if fate == Fate::Arrived && sent.crowded {
            self.bytes = match queued {
                true => (self.bytes + sent.bytes / 32).min(FIRST_BYTES),
                false => (self.bytes + sent.bytes / 2).min(MOST_BYTES),
            };
        }
        if self.sampled == SAMPLE_PACKETS {
            (self.sampled, self.lost_in_sample) = (0, 0);
        }
    }

    fn shrink(&mut self, now: Instant, bytes: usize) {
        (self.bytes, self.shrunk_at) = (bytes, now);
        (self.sampled, self.lost_in_sample) = (0, 0);
    }

    /// Paces at two windows a round trip.
    pub fn handle_sent(&mut self, now: Instant, bytes: usize, round_trip: &RoundTrip) {
        let share = bytes as f64 / (2 * self.bytes) as f64;
        self.paced_until = self.paced_until.max(now) + round_trip.smoothed().mul_f64(share);
    }

    /// An eighth of the window may leave at once.
    pub fn may_burst(&self, now: Instant, round_trip: &RoundTrip) -> bool {
        self.paced_until <= now + (round_trip.smoothed() / 16).max(TIMER_GRAIN)
    }

    pub fn next_burst(&self) -> Instant {
        self.paced_until - TIMER_GRAIN / 2
    }
}
