//! Links of 30 to 80 ms a round trip that can lose, repeat, delay, hold back and cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use lantern_fake_network::Flights;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::certified::Certified;
use crate::log::Entry;
use crate::message::{Body, Envelope, RaftMessage};

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub bytes: Bytes,
}

/// What a replica says of a page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    Backing,
    Lock,
    /// Or a whole certificate.
    Signature,
}

impl Word {
    fn of(bytes: &[u8]) -> Option<Self> {
        match Envelope::decode(bytes)?.body {
            Body::Back(stand) if stand.is_locked => Some(Self::Lock),
            Body::Back(_) => Some(Self::Backing),
            Body::Signatures { .. } | Body::Pages(_) => Some(Self::Signature),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Network {
    /// Machines that get no such word.
    pub unheard: BTreeSet<(usize, Word)>,
    /// Directions that lose everything.
    pub cut: BTreeSet<(usize, usize)>,
    /// Directions that keep everything until they are released, as a stalled connection does.
    pub held: BTreeSet<(usize, usize)>,
    /// The chance of each of loss, repetition and a delay of seconds.
    pub trouble: f64,
    /// The chance that a byte of a message is altered.
    pub garbling: f64,
    /// Loses every copy of a certified page that one replica sends another.
    pub loses_pages: bool,
    /// A machine that sends these pages ahead of each of its messages.
    pub slips_in: Option<(usize, Vec<Certified>)>,
    /// A machine that sends nobody a copy of these pages.
    pub withholds: Option<(usize, RangeInclusive<u64>)>,
    /// A replaced relay has links only to replicas that say they need it, as in the mesh.
    pub drops_replaced: bool,
    /// Makes every message take exactly this long.
    pub trip_ms: Option<u64>,
    /// Each round in a message fills its receiver's link for this long, and all else queues behind it.
    pub round_takes_ms: u64,
    filled_until_ms: BTreeMap<usize, u64>,
    in_flight: Flights<Packet>,
}

impl Network {
    pub fn send(&mut self, mut packet: Packet, at_ms: u64, rng: &mut ChaCha8Rng) {
        let is_pages = |envelope: Envelope| matches!(envelope.body, Body::Pages(_));
        if self.loses_pages && Envelope::decode(&packet.bytes).is_some_and(is_pages) {
            return;
        }
        if let Some((_, pages)) = self.slips_in.as_ref().filter(|it| it.0 == packet.from)
            && let Some(mut envelope) = Envelope::decode(&packet.bytes)
        {
            envelope.body = Body::Pages(pages.clone());
            let bytes = envelope.encode();
            self.deliver_at(Packet { bytes, ..packet }, at_ms);
        }
        if let Some((_, numbers)) = self.withholds.as_ref().filter(|it| it.0 == packet.from)
            && let Some(Body::Pages(pages)) = Envelope::decode(&packet.bytes).map(|it| it.body)
            && pages.iter().any(|it| numbers.contains(&it.number.0))
        {
            return;
        }
        let is_unheard = |word| self.unheard.contains(&(packet.to, word));
        if !self.unheard.is_empty() && Word::of(&packet.bytes).is_some_and(is_unheard) {
            return;
        }
        if rng.random_bool(self.garbling) {
            let mut bytes = packet.bytes.to_vec();
            // The first fields of the body come after some 70 bytes of incarnations.
            let at = rng.random_range(bytes.len().min(140) / 2..bytes.len().min(140));
            bytes[at] = [
                rng.random(),
                rng.random_range(0..8),
                bytes[at].wrapping_add(1),
            ][rng.random_range(0..3)];
            packet.bytes = bytes.into();
        }
        if self.cut.contains(&(packet.from, packet.to)) || rng.random_bool(self.trouble) {
            return;
        }
        let at_ms = self.queue(&packet, at_ms);
        for _ in 0..=u8::from(rng.random_bool(self.trouble)) {
            let longest_ms = if rng.random_bool(self.trouble) {
                6_000
            } else {
                40
            };
            self.deliver_at(
                packet.clone(),
                at_ms
                    + self
                        .trip_ms
                        .unwrap_or_else(|| rng.random_range(15..=longest_ms)),
            );
        }
    }

    /// Returns when the packet has passed its receiver's link.
    fn queue(&mut self, packet: &Packet, at_ms: u64) -> u64 {
        if self.round_takes_ms == 0 {
            return at_ms;
        }
        let rounds = match Envelope::decode(&packet.bytes).map(|it| it.body) {
            Some(Body::Pages(copies)) => copies.len(),
            Some(Body::Raft {
                message: RaftMessage::Append { entries, .. },
                ..
            }) => entries.iter().filter_map(Entry::proposal).count(),
            _ => 0,
        };
        let until_ms = self.filled_until_ms.entry(packet.to).or_default();
        *until_ms = at_ms.max(*until_ms) + rounds as u64 * self.round_takes_ms;
        *until_ms
    }

    pub fn deliver_at(&mut self, packet: Packet, at_ms: u64) {
        self.in_flight.push(at_ms, packet);
    }

    pub fn next_arrival_ms(&self) -> Option<u64> {
        self.in_flight.next_arrival_ms()
    }

    pub fn receive(&mut self, now_ms: u64) -> Option<Packet> {
        while let Some(packet) = self.in_flight.pop(now_ms) {
            if !self.held.contains(&(packet.from, packet.to)) {
                return Some(packet);
            }
            self.deliver_at(packet, now_ms + 50);
        }
        None
    }

    /// Cuts both directions between `side` and the rest of `count` machines.
    pub fn isolate(&mut self, side: &[usize], count: usize) {
        for &inside in side {
            let outside = (0..count).filter(|other| !side.contains(other));
            self.cut
                .extend(outside.flat_map(|other| [(inside, other), (other, inside)]));
        }
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        self.held.clear();
        self.unheard.clear();
        self.drops_replaced = false;
    }
}
