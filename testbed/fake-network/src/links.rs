//! Links that deliver whole messages, late when a packet is lost, and not at all while they are cut.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::rngs::StdRng;

use crate::flights::Flights;

const PACKET_BYTES: usize = 1400;

pub trait Message {
    fn bytes(&self) -> usize;
    /// Whether it waits for earlier messages of this kind on its link.
    fn keeps_order(&self) -> bool;
}

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// A trip takes from half of this to all of it.
    pub trip_ms: u64,
    /// The fraction of packets that must be sent again, which takes three more trips.
    pub resent: f64,
    /// The fraction of messages that are lost for good, as from a full queue.
    pub dropped: f64,
}

impl Conditions {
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

    /// Until the last of these bytes has come.
    pub fn delay_ms(self, bytes: usize, rng: &mut StdRng) -> u64 {
        let mut delay_ms = rng.random_range(self.trip_ms / 2..=self.trip_ms);
        let mut packets = bytes.div_ceil(PACKET_BYTES);
        loop {
            packets = (0..packets)
                .filter(|_| rng.random_bool(self.resent))
                .count();
            if packets == 0 {
                return delay_ms;
            }
            delay_ms += 3 * self.trip_ms;
        }
    }
}

/// Between parties `P`.
pub struct Network<P, M> {
    pub conditions: Conditions,
    /// Parties that reach no one.
    pub cut: BTreeSet<P>,
    /// What some parties' links add to every trip.
    pub far_ms: BTreeMap<P, u64>,
    /// Each message's time, ends and size. A long run may clear it.
    pub seen: Vec<(u64, P, P, usize)>,
    flights: Flights<(P, P, M)>,
    /// When the last message that keeps its order arrives on each link.
    ordered_ms: BTreeMap<(P, P), u64>,
    rng: StdRng,
}

impl<P: Copy + Ord, M: Message> Network<P, M> {
    pub fn new(conditions: Conditions, rng: StdRng) -> Self {
        Self {
            conditions,
            cut: BTreeSet::new(),
            far_ms: BTreeMap::new(),
            seen: Vec::new(),
            flights: Flights::default(),
            ordered_ms: BTreeMap::new(),
            rng,
        }
    }

    pub fn send(&mut self, now_ms: u64, from: P, to: P, message: M) {
        let bytes = message.bytes();
        self.seen.push((now_ms, from, to, bytes));
        let is_cut = self.cut.contains(&from) || self.cut.contains(&to);
        if is_cut || self.rng.random_bool(self.conditions.dropped) {
            return;
        }
        let mut at_ms = now_ms + self.conditions.delay_ms(bytes, &mut self.rng);
        at_ms += [from, to]
            .iter()
            .filter_map(|it| self.far_ms.get(it))
            .sum::<u64>();
        if message.keeps_order() {
            let last_ms = self.ordered_ms.entry((from, to)).or_default();
            at_ms = at_ms.max(*last_ms);
            *last_ms = at_ms;
        }
        self.flights.push(at_ms, (from, to, message));
    }

    /// Messages for a party that is not `listening` wait for it.
    pub fn arrivals(&mut self, now_ms: u64, listening: impl Fn(P) -> bool) -> Vec<(P, P, M)> {
        self.flights.take(now_ms, |(_, to, _)| listening(*to))
    }
}
