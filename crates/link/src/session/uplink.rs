//! What the links behind one bottleneck share: an allowance for bursts, and one CUBIC for the rest.
//!
//! A round's messages come in bursts with rests between them, and their load is fixed by the
//! directory. Whatever goes on for longer without a rest is bulk, however it is cut up. An agent's
//! links share one uplink and send bulk in turns, so together they are one flow. A relay's links
//! have one each, since a slow peer must not slow the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};

use super::kinds::MAX_DATAGRAM_BYTES;

/// Above the longest burst of a round.
const BURST_BYTES: usize = 2 << 20;
/// Longer than a sender with a backlog takes to refill the queue.
const REST: Duration = Duration::from_millis(20);
/// What a link may begin of bulk while another waits.
const TURN_BYTES: usize = 256 << 10;
/// QUIC's handshakes are about 2.5 KB each way, so this holds them to about 0.13 Mbit/s. An agent that
/// is back from an outage makes 48, while TCP carries her offers on the same thin link.
const HANDSHAKE_GAP: Duration = Duration::from_millis(150);

#[derive(Clone)]
pub struct Uplink(Arc<Mutex<Shared>>);

struct Shared {
    cubic: Box<dyn Controller>,
    spent_bytes: usize,
    claims: u64,
    /// The claims with bulk to send. It is the first one's turn.
    turns: VecDeque<u64>,
    last_handshake: Instant,
}

/// One link's part in an uplink.
pub struct Claim {
    pub uplink: Uplink,
    id: u64,
    burst: Burst,
    turn_bytes: usize,
}

/// The messages since the link last rested.
#[derive(Default)]
struct Burst {
    spent_bytes: usize,
    unsettled: usize,
    settled_at: Option<Instant>,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(Shared {
            cubic: Arc::new(CubicConfig::default()).build(now, MAX_DATAGRAM_BYTES as u16),
            spent_bytes: 0,
            claims: 0,
            turns: VecDeque::new(),
            last_handshake: now,
        })))
    }

    pub(super) fn claim(&self) -> Claim {
        let mut shared = self.0.lock();
        shared.claims += 1;
        Claim {
            uplink: self.clone(),
            id: shared.claims,
            burst: Burst::default(),
            turn_bytes: 0,
        }
    }

    pub(super) fn with_cubic<T>(&self, change: impl FnOnce(&mut dyn Controller) -> T) -> T {
        change(&mut *self.0.lock().cubic)
    }

    pub(super) fn book_handshake(&self, now: Instant) -> Instant {
        let mut shared = self.0.lock();
        shared.last_handshake = now.max(shared.last_handshake + HANDSHAKE_GAP);
        shared.last_handshake
    }
}

impl Claim {
    /// Whether a new message is part of a burst. Either way, `settle` it when it has arrived.
    pub fn charge(&mut self, now: Instant, bytes: usize) -> bool {
        self.refund_rested(now);
        let burst = &mut self.burst;
        (burst.unsettled, burst.settled_at) = (burst.unsettled + 1, None);
        let spent_bytes = &mut self.uplink.0.lock().spent_bytes;
        let fits = *spent_bytes + bytes <= BURST_BYTES;
        if fits {
            *spent_bytes += bytes;
            burst.spent_bytes += bytes;
        }
        fits
    }

    pub fn settle(&mut self, now: Instant) {
        let burst = &mut self.burst;
        burst.unsettled -= 1;
        burst.settled_at = (burst.unsettled == 0).then_some(now);
    }

    pub fn refund_rested(&mut self, now: Instant) {
        if self.burst.settled_at.is_some_and(|at| now >= at + REST) {
            self.uplink.0.lock().spent_bytes -= std::mem::take(&mut self.burst).spent_bytes;
        }
    }

    /// Whether this link may begin a message of bulk. If not, it keeps a place in the queue. A turn that
    /// is used up passes on once the link `is_idle`.
    pub fn has_turn(&mut self, is_idle: bool) -> bool {
        let turns = &mut self.uplink.0.lock().turns;
        if !turns.contains(&self.id) {
            turns.push_back(self.id);
        }
        let is_used_up = turns.len() > 1 && self.turn_bytes >= TURN_BYTES;
        if is_used_up && is_idle {
            turns.rotate_left(1);
            self.turn_bytes = 0;
        }
        turns[0] == self.id && !is_used_up
    }

    pub fn use_turn(&mut self, bytes: usize) {
        self.turn_bytes = self.turn_bytes.saturating_add(bytes);
    }

    /// Takes its unsettled messages along.
    pub fn move_to(&mut self, uplink: &Uplink) {
        let mut moved = uplink.claim();
        moved.burst.unsettled = self.burst.unsettled;
        *self = moved;
    }

    pub fn end_turn(&mut self) {
        self.uplink.0.lock().turns.retain(|id| *id != self.id);
        self.turn_bytes = 0;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.end_turn();
        self.uplink.0.lock().spent_bytes -= self.burst.spent_bytes;
    }
}
