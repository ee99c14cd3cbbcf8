//! The congestion controller that quinn is given: one window for bursts, and CUBIC's for bulk.
//!
//! The window for bursts starts large enough for a round's, and is not forgotten in silence. Scattered
//! losses leave it alone. It shrinks when losses come thick, or come with a queue. A queue alone never
//! shrinks it, because on a relay's uplink that queue is mostly pages, which should give way to rounds.
//!
//! CUBIC hears of every loss that comes thick or with a queue, so bulk shares a bottleneck as TCP
//! does, and is not held to 2 Mbit/s by a path that merely loses 1%. See journal/plain-quinn.md.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::kinds::MAX_DATAGRAM_BYTES;
use super::uplink::Uplink;

const PACKET_BYTES: u64 = MAX_DATAGRAM_BYTES as u64;
const LEAST_BYTES: u64 = 4 * PACKET_BYTES;
/// What a link starts with, and the most that it has on a path that is lately known to fill.
const BURST_WINDOW_BYTES: u64 = 416 << 10;
/// On any other path it grows to hold a country's entry of 1.1 MB, which then leaves in one round trip.
const WIDE_WINDOW_BYTES: u64 = 1280 << 10;
const CALM: Duration = Duration::from_secs(300);

/// Losses are counted over this many packets.
const SAMPLE_PACKETS: u64 = 32;
/// Random loss of 3% reaches this in one sample of 400.
const THICK_LOSSES: u64 = 5;
const QUEUED_LOSSES: u64 = 3;
const LOSS_MEMORY: f32 = 1.0 - 1.0 / SAMPLE_PACKETS as f32;
/// More than jitter explains.
const LONG_QUEUE: Duration = Duration::from_millis(25);
/// More than the peer's delay of its acknowledgements explains.
const SHORT_QUEUE: Duration = Duration::from_millis(15);

/// Packets since the connection began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acked: u64,
    pub lost: u64,
}

/// quinn holds one clone, and the connection's owner another.
#[derive(Clone)]
pub struct Window {
    state: Arc<Mutex<State>>,
    uplink: Uplink,
}

struct State {
    burst_window_bytes: u64,
    /// Of bursts, and of bulk.
    flying_bytes: [u64; 2],
    tally: Tally,
    sample: Tally,
    /// The quickest acknowledgement in this half of a round trip and in the one before, and when this began.
    quickest: [Duration; 2],
    quickest_since: Option<Instant>,
    /// The quickest ever for a full packet, which a thin link takes a while to send.
    quickest_full: Duration,
    /// Of about the last 32 packets.
    loss_rate: f32,
    /// What all packets wait, not counting what a burst makes its own last ones wait.
    queueing: Duration,
    /// Packets sent before this say nothing of the present window.
    congested_at: Option<Instant>,
}

impl Window {
    pub fn new(uplink: Uplink) -> Self {
        let state = Arc::new(Mutex::new(State {
            burst_window_bytes: BURST_WINDOW_BYTES,
            flying_bytes: [0; 2],
            tally: Tally::default(),
            sample: Tally::default(),
            quickest: [Duration::ZERO; 2],
            quickest_since: None,
            quickest_full: Duration::MAX,
            loss_rate: 0.0,
            queueing: Duration::ZERO,
            congested_at: None,
        }));
        Self { state, uplink }
    }

    pub fn tally(&self) -> Tally {
        self.state.lock().tally
    }

    pub fn set_flying(&self, bytes: [usize; 2]) {
        self.state.lock().flying_bytes = bytes.map(|bytes| bytes as u64);
    }

    /// A link that carries a few packets at a time never fills its window, so this is how it shows
    /// that the path is full.
    pub fn loses_much(&self) -> bool {
        self.state.lock().loss_rate * SAMPLE_PACKETS as f32 > QUEUED_LOSSES as f32
    }
}

impl State {
    fn measure_queue(&mut self, now: Instant, took: Duration, rtt: &RttEstimator) {
        if (self.quickest_since).is_none_or(|since| now >= since + rtt.get() / 2) {
            (self.quickest, self.quickest_since) = ([took, self.quickest[0]], Some(now));
        }
        self.quickest[0] = self.quickest[0].min(took);
        let empty = self.quickest_full.min(rtt.min() + SHORT_QUEUE);
        self.queueing = (self.quickest[0].min(self.quickest[1])).saturating_sub(empty);
    }

    fn is_current(&self, sent: Instant) -> bool {
        self.congested_at.is_none_or(|at| sent >= at)
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        let state = &mut *self.state.lock();
        state.tally.acked += 1;
        state.loss_rate *= LOSS_MEMORY;
        if bytes == PACKET_BYTES {
            state.quickest_full = state.quickest_full.min(now - sent);
        }
        state.measure_queue(now, now - sent, rtt);
        if state.flying_bytes[1] > 0 {
            (self.uplink).with_cubic(|cubic| cubic.on_ack(now, sent, bytes, idle, rtt));
        }
        if state.is_current(sent) {
            let growth = bytes / if state.queueing > LONG_QUEUE { 32 } else { 2 };
            let most_bytes = match state.congested_at.is_none_or(|at| now >= at + CALM) {
                true => WIDE_WINDOW_BYTES,
                false => BURST_WINDOW_BYTES,
            };
            state.burst_window_bytes = (state.burst_window_bytes + growth).min(most_bytes);
            state.sample.acked += 1;
            if state.sample.acked + state.sample.lost >= SAMPLE_PACKETS {
                state.sample = Tally::default();
            }
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, lasting: bool, bytes: u64) {
        let (state, lost) = (&mut *self.state.lock(), bytes.div_ceil(PACKET_BYTES));
        state.tally.lost += lost;
        state.loss_rate = 1.0 - (1.0 - state.loss_rate) * LOSS_MEMORY.powf(lost as f32);
        if state.is_current(sent) {
            state.sample.lost += lost;
        } else {
            // The path had no room for these either.
            state.burst_window_bytes =
                (state.burst_window_bytes.saturating_sub(bytes)).max(LEAST_BYTES);
        }
        let is_queued = state.queueing > LONG_QUEUE;
        let is_thick = state.sample.lost
            >= if is_queued {
                QUEUED_LOSSES
            } else {
                THICK_LOSSES
            };
        if is_thick {
            state.burst_window_bytes = (state.burst_window_bytes * 7 / 10).max(LEAST_BYTES);
            (state.congested_at, state.sample) = (Some(now), Tally::default());
        }
        if state.flying_bytes[1] > 0 && (is_thick || state.queueing > SHORT_QUEUE) {
            (self.uplink).with_cubic(|cubic| cubic.on_congestion_event(now, sent, lasting, bytes));
        }
    }

    /// Bursts go first, so beside bulk they get room of their own, and take none of CUBIC's.
    fn window(&self) -> u64 {
        let state = self.state.lock();
        let [burst_bytes, flying_bulk_bytes] = state.flying_bytes;
        if flying_bulk_bytes == 0 {
            return state.burst_window_bytes;
        }
        let with_headers = burst_bytes + burst_bytes / 4;
        let bulk_bytes = self.uplink.with_cubic(|cubic| cubic.window());
        // quinn keeps a packet short of the window, and sends no part of one.
        bulk_bytes.max(LEAST_BYTES) + 2 * PACKET_BYTES + with_headers.min(state.burst_window_bytes)
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        BURST_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Window {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
