//! Hands subscriptions' frames to their sockets on a clock, and no faster than the uplink takes them.
//!
//! Backlog makes way for the mesh, and nothing waits for whole reads.
//! The dispatcher is told of them as it is of the mesh, and gives
//! whole readers the rest. The clock also hides how long one share's sums took.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lantern_front::limits::UPLINK_PART;
use lantern_protocol::egress;
use parking_lot::{Condvar, Mutex};

use super::outbox::{Outbox, Peer};
use crate::shared::Shared;

const TICK_US: u64 = 5000;
/// Idle time that may be made up in one burst.
const BURST_US: u64 = 4 * TICK_US;
/// How long a burst of the mesh can hold up the backlog. It never holds up new pages.
const MOST_BEHIND_US: f64 = 1_000_000.0;
/// No more of the backlog is worked out while this much waits.
const BACKLOG_BYTES: usize = 2 << 20;

/// Frames of one rank keep their order, and go before all of a later rank.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rank {
    Small,
    New,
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
    ranks: [VecDeque<Waiting>; 3],
    backlog_bytes: usize,
    /// To phones, and to replicas.
    sent: [u64; 2],
    has_stopped: bool,
}

type Waiting = (Rank, Arc<Outbox>, Vec<u8>);

impl Pacer {
    pub fn send<'a>(&self, frames: impl Iterator<Item = (Rank, &'a Arc<Outbox>, Vec<u8>)>) {
        let mut state = None;
        for (rank, outbox, bytes) in frames {
            if outbox.peer == Peer::Itself {
                outbox.push(bytes, false);
                continue;
            }
            let state = state.get_or_insert_with(|| self.state.lock());
            state.backlog_bytes += if rank == Rank::Backlog {
                bytes.len()
            } else {
                0
            };
            state.ranks[rank as usize].push_back((rank, outbox.clone(), bytes));
        }
        if state.is_some() {
            self.has_frames.notify_one();
        }
    }

    /// Blocks while the uplink has enough backlog to be going on with.
    pub fn await_room(&self) {
        let is_full = |it: &mut State| it.backlog_bytes > BACKLOG_BYTES && !it.has_stopped;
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
        // When the link will have sent all that it was given here, and that with the mesh's bytes.
        let (mut idle_at_us, mut spare_at_us) = (0.0_f64, 0.0_f64);
        while !self.has_stopped() {
            let is_idle =
                |it: &mut State| it.ranks.iter().all(VecDeque::is_empty) && !it.has_stopped;
            let mut state = self.state.lock();
            if is_idle(&mut state) {
                self.has_frames.wait_while(&mut state, is_idle);
                // What the mesh sent meanwhile has gone.
                shared.uplink.make_way_for_subscriptions(0);
            }
            drop(state);
            std::thread::sleep(Duration::from_micros(
                TICK_US - shared.uplink.now_us() % TICK_US,
            ));
            let now_us = shared.uplink.now_us() as f64;
            let byte_us = (shared.uplink_kbit())
                .map_or(0.0, |kbit| 8000.0 / (UPLINK_PART * kbit.max(1) as f64));
            idle_at_us = idle_at_us.max(now_us - BURST_US as f64);
            spare_at_us = spare_at_us.max(idle_at_us);
            let (mut state, mut due, mut wire_bytes) = (self.state.lock(), Vec::new(), 0);
            while idle_at_us + wire_bytes as f64 * byte_us <= now_us
                && let Some(waiting) =
                    state.pop(spare_at_us + wire_bytes as f64 * byte_us <= now_us)
            {
                wire_bytes += match waiting {
                    // These share their packets.
                    (Rank::Small, ref outbox, ref bytes) if outbox.peer == Peer::Replica => {
                        bytes.len()
                    }
                    (.., ref bytes) => egress::with_packets(bytes.len()),
                };
                due.push(waiting);
            }
            drop(state);
            idle_at_us += wire_bytes as f64 * byte_us;
            let mesh_bytes = shared.uplink.make_way_for_subscriptions(wire_bytes);
            spare_at_us += (wire_bytes + mesh_bytes) as f64 * byte_us;
            spare_at_us = spare_at_us.min(now_us + MOST_BEHIND_US);
            self.has_room.notify_all();
            for (rank, outbox, bytes) in due {
                outbox.push(bytes, rank == Rank::Backlog);
            }
        }
    }
}

impl State {
    fn pop(&mut self, has_spare: bool) -> Option<Waiting> {
        let last = if has_spare { Rank::Backlog } else { Rank::New };
        let (rank, outbox, bytes) = self.ranks[..=last as usize]
            .iter_mut()
            .find_map(VecDeque::pop_front)?;
        self.backlog_bytes -= if rank == Rank::Backlog {
            bytes.len()
        } else {
            0
        };
        self.sent[usize::from(outbox.peer == Peer::Replica)] += bytes.len() as u64;
        Some((rank, outbox, bytes))
    }
}
