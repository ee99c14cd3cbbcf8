//! Links that deliver whole messages, late when a packet is lost, and not at all while they are cut.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{RelayId, Shard};
use lantern_relay_core::ToPeer;
use lantern_round::{ToAgent, ToRelay};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Serialize;

const PACKET_BYTES: usize = 1400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Relay(usize),
    Agent(usize),
}

impl From<RelayId> for Party {
    fn from(relay: RelayId) -> Self {
        Self::Relay(relay.0.into())
    }
}

#[derive(Clone, Debug, Serialize)]
pub enum Frame {
    Round(ToPeer),
    Raft(Shard, Bytes),
    Budget(Bytes),
    ToRelay(ToRelay),
    ToAgent(ToAgent),
}

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// A trip takes from half of this to all of it.
    pub trip_ms: u64,
    /// The share of packets that must be sent again, which takes three more trips.
    pub resent: f64,
    /// The share of messages that are lost for good, as from a full queue.
    pub dropped: f64,
}

impl Weather {
    pub const LOOPBACK: Self = Self {
        trip_ms: 2,
        resent: 0.0,
        dropped: 0.0,
    };
    pub const LOSSY: Self = Self {
        trip_ms: 40,
        resent: 0.01,
        dropped: 0.0,
    };
}

pub(crate) struct Network {
    pub weather: Weather,
    /// Parties that reach no one.
    pub cut: BTreeSet<Party>,
    /// Each frame's time, ends and size.
    pub seen: Vec<(u64, Party, Party, usize)>,
    flying: BTreeMap<(u64, usize), (Party, Party, Frame)>,
    /// When the last frame that keeps its order arrives on each link.
    ordered_ms: BTreeMap<(Party, Party), u64>,
    rng: StdRng,
}

impl Network {
    pub fn new(weather: Weather, rng: StdRng) -> Self {
        Self {
            weather,
            cut: BTreeSet::new(),
            seen: Vec::new(),
            flying: BTreeMap::new(),
            ordered_ms: BTreeMap::new(),
            rng,
        }
    }

    pub fn send(&mut self, now_ms: u64, from: Party, to: Party, frame: Frame) {
        let bytes =
            postcard::experimental::serialized_size(&frame).expect("frames have sized parts");
        self.seen.push((now_ms, from, to, bytes));
        let Weather {
            trip_ms,
            resent,
            dropped,
        } = self.weather;
        if self.cut.contains(&from) || self.cut.contains(&to) || self.rng.random_bool(dropped) {
            return;
        }
        let (mut at_ms, mut packets) = (now_ms, bytes.div_ceil(PACKET_BYTES));
        at_ms += self.rng.random_range(trip_ms / 2..=trip_ms);
        loop {
            packets = (0..packets)
                .filter(|_| self.rng.random_bool(resent))
                .count();
            if packets == 0 {
                break;
            }
            at_ms += 3 * trip_ms;
        }
        let keeps_order = matches!(
            frame,
            Frame::Raft(..)
                | Frame::Budget(_)
                | Frame::ToAgent(ToAgent::Receipt(_) | ToAgent::Published { .. })
                | Frame::ToRelay(
                    ToRelay::Follow { .. } | ToRelay::Watch { .. } | ToRelay::Unfollow { .. }
                )
        );
        if keeps_order {
            let last_ms = self.ordered_ms.entry((from, to)).or_default();
            at_ms = at_ms.max(*last_ms);
            *last_ms = at_ms;
        }
        self.flying
            .insert((at_ms, self.seen.len()), (from, to, frame));
    }

    /// Frames for a party that is not `listening` wait for it.
    pub fn arrivals(
        &mut self,
        now_ms: u64,
        listening: impl Fn(Party) -> bool,
    ) -> Vec<(Party, Party, Frame)> {
        let due = self
            .flying
            .extract_if(..(now_ms + 1, 0), |_, (_, to, _)| listening(*to));
        due.map(|(_, frame)| frame).collect()
    }
}
