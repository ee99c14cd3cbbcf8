//! Hands subscriptions' frames to their sockets on a clock, and no faster than the uplink takes them.
//!
//! Backlog makes way for the mesh and for whole readers' new pages. The dispatcher is told of all these
//! frames as it is of the mesh, and gives whole readers the rest. The clock also hides how long one
//! share's sums took.

mod spare;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lantern_front::limits::UPLINK_PART;
use lantern_protocol::egress;
use parking_lot::{Condvar, Mutex};

use super::outbox::{Outbox, Peer};
use crate::shared::Shared;
use spare::Spare;

const TICK_US: u64 = 5000;
/// Idle time that may be made up in one burst.
const BURST_US: u64 = 4 * TICK_US;
/// How long a burst of the mesh can hold up the backlog. It never holds up new pages.
const MOST_BEHIND_US: f64 = 1_000_000.0;
/// Each byte of backlog makes way for at most this many of whole readers' new pages. So a crowd of
/// feeds cannot stop it either.
const YIELD_PER_BYTE: f64 = 3.0;
/// How long a leading frame waits for the one that ends its write.
const LEADING_WAIT_US: u64 = 400_000;

/// One peer's frames of one rank keep their order. `Small` and `New` go before all of a later rank, and the
/// last two share what is left.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Rank {
    Small,
    New,
    /// One of those after which a published page is about to follow. A newcomer's first frames so share a write.
    Leading,
    /// Returning phones' questions, on their way to partners.
    Question,
    Backlog,
}

#[derive(Default)]
pub(super) struct Pacer {
    state: Mutex<State>,
    has_frames: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    /// `Small`, and `New` with `Leading`.
    urgent: [VecDeque<Waiting>; 2],
    spare: Spare,
    /// To phones, and to replicas.
    sent: [u64; 2],
    has_stopped: bool,
}

/// The pacer's account of the uplink's time.
#[derive(Default)]
struct Link {
    now_us: f64,
    byte_us: f64,
    /// When it will have sent all that it was given here.
    idle_at_us: f64,
    /// The same with the bytes that backlog makes way for.
    spare_at_us: f64,
    /// How much longer backlog is willing to make way for whole readers.
    yields_us: f64,
}

/// The outboxes that were given a leading frame, each with the time by which it must go.
#[derive(Default)]
struct Writes(VecDeque<(u64, Arc<Outbox>)>);

type Waiting = (Rank, Arc<Outbox>, Vec<u8>);

impl Pacer {
    pub fn send<'a>(&self, frames: impl Iterator<Item = (Rank, &'a Arc<Outbox>, Vec<u8>)>) {
        let mut state = None;
        for (rank, outbox, bytes) in frames {
            if outbox.peer == Peer::Itself {
                outbox.push(bytes, false);
                outbox.send();
                continue;
            }
            let state = state.get_or_insert_with(|| self.state.lock());
            let waiting = (rank, outbox.clone(), bytes);
            match rank {
                Rank::Small => state.urgent[0].push_back(waiting),
                Rank::New | Rank::Leading => state.urgent[1].push_back(waiting),
                Rank::Question | Rank::Backlog => state.spare.push(waiting),
            }
        }
        if state.is_some() {
            self.has_frames.notify_one();
        }
    }

    /// Blocks while the uplink has enough backlog to be going on with.
    pub fn await_room(&self) {
        let is_full = |it: &mut State| it.spare.has_enough_backlog() && !it.has_stopped;
        self.has_room.wait_while(&mut self.state.lock(), is_full);
    }

    /// The bytes of frames to phones, and to replicas.
    pub fn sent(&self) -> [u64; 2] {
        self.state.lock().sent
    }

    pub fn stop(&self) {
        self.state.lock().has_stopped = true;
        self.has_frames.notify_all();
        self.has_room.notify_all();
    }

    pub fn has_stopped(&self) -> bool {
        self.state.lock().has_stopped
    }

    /// Blocks until it is stopped.
    pub fn run(&self, shared: &Shared) {
        let (mut link, mut newest_bytes) = (Link::default(), 0);
        let mut writes = Writes::default();
        while !self.has_stopped() {
            let is_idle = |it: &mut State| it.is_empty() && !it.has_stopped;
            let mut state = self.state.lock();
            if is_idle(&mut state) {
                let wait = writes.wait(shared.uplink.now_us());
                self.has_frames.wait_while_for(&mut state, is_idle, wait);
                // What the mesh sent meanwhile has gone.
                shared.uplink.make_way_for_subscriptions(0);
                newest_bytes = shared.uplink.newest_bytes();
            }
            drop(state);
            std::thread::sleep(Duration::from_micros(
                TICK_US - shared.uplink.now_us() % TICK_US,
            ));
            let now_us = shared.uplink.now_us() as f64;
            let byte_us = (shared.uplink_kbit())
                .map_or(0.0, |kbit| 8000.0 / (UPLINK_PART * kbit.max(1) as f64));
            let (due, wire_bytes) = link.take(&mut self.state.lock(), now_us, byte_us);
            let mesh_bytes = shared.uplink.make_way_for_subscriptions(wire_bytes);
            let before = std::mem::replace(&mut newest_bytes, shared.uplink.newest_bytes());
            link.make_way(mesh_bytes, (newest_bytes - before) as usize);
            self.has_room.notify_all();
            writes.hand_over(due, now_us as u64);
        }
    }
}

impl Writes {
    /// All of a peer's frames share a write.
    fn hand_over(&mut self, mut due: Vec<Waiting>, now_us: u64) {
        for (rank, outbox, bytes) in &mut due {
            outbox.push(std::mem::take(bytes), *rank >= Rank::Question);
        }
        for (rank, outbox, _) in due {
            match rank {
                Rank::Leading => self.0.push_back((now_us + LEADING_WAIT_US, outbox)),
                _ => outbox.send(),
            }
        }
        while let Some((_, outbox)) = self.0.pop_front_if(|it| it.0 <= now_us) {
            outbox.send();
        }
    }

    /// Until the next is due.
    fn wait(&self, now_us: u64) -> Duration {
        (self.0.front()).map_or(Duration::MAX, |it| {
            Duration::from_micros(it.0.saturating_sub(now_us))
        })
    }
}

impl Link {
    /// The frames that are due, and their bytes on the wire.
    fn take(&mut self, state: &mut State, now_us: f64, byte_us: f64) -> (Vec<Waiting>, usize) {
        (self.now_us, self.byte_us) = (now_us, byte_us);
        self.idle_at_us = self.idle_at_us.max(now_us - BURST_US as f64);
        self.spare_at_us = self.spare_at_us.max(self.idle_at_us);
        let (mut due, mut all_bytes) = (Vec::new(), 0);
        while self.idle_at_us <= now_us
            && let Some(waiting) = state.pop(self.spare_at_us <= now_us)
        {
            let wire_bytes = match &waiting {
                // These share their packets.
                (Rank::Small, outbox, bytes) if outbox.peer == Peer::Replica => bytes.len(),
                (.., bytes) => egress::with_packets(bytes.len()),
            };
            let time_us = wire_bytes as f64 * byte_us;
            self.idle_at_us += time_us;
            self.spare_at_us += time_us;
            if waiting.0 >= Rank::Question {
                self.yields_us = MOST_BEHIND_US.min(self.yields_us + YIELD_PER_BYTE * time_us);
            }
            all_bytes += wire_bytes;
            due.push(waiting);
        }
        (due, all_bytes)
    }

    /// For what the mesh has sent, and whole readers' new pages.
    fn make_way(&mut self, mesh_bytes: usize, newest_bytes: usize) {
        let yielded_us = self.yields_us.min(newest_bytes as f64 * self.byte_us);
        self.yields_us -= yielded_us;
        self.spare_at_us += yielded_us + mesh_bytes as f64 * self.byte_us;
        self.spare_at_us = self.spare_at_us.min(self.now_us + MOST_BEHIND_US);
    }
}

impl State {
    fn is_empty(&self) -> bool {
        self.urgent.iter().all(VecDeque::is_empty) && self.spare.is_empty()
    }

    fn pop(&mut self, has_spare: bool) -> Option<Waiting> {
        let urgent = self.urgent.iter_mut().find_map(VecDeque::pop_front);
        let (rank, outbox, bytes) = urgent.or_else(|| has_spare.then(|| self.spare.pop())?)?;
        self.sent[usize::from(outbox.peer == Peer::Replica)] += bytes.len() as u64;
        Some((rank, outbox, bytes))
    }
}
