//! The product's counters under a fake clock, joined by a network that loses and delays.

use lantern_fake_network::Flights;
use lantern_protocol::{Directories, OrganizerId, RelayId, Round};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use lantern_budget::{Counter, Outgoing, Recipient, Sums};

/// The clock moves in steps of this part of a round.
const STEPS_PER_ROUND: u64 = 4;

/// Chances for each relay in each round, and for each message.
#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub crash: f64,
    pub lag: f64,
    pub loss: f64,
}

pub struct Relay {
    pub counter: Counter,
    pub down_until_ms: u64,
    /// Everything that it sends before this time arrives at this time.
    pub lagging_until_ms: u64,
}

pub enum Packet {
    Peer(RelayId, RelayId, Vec<u8>),
    Share(OrganizerId, RelayId, Vec<u8>),
    Ready(RelayId, OrganizerId, Vec<u8>),
}

pub struct Network<'a> {
    pub directories: &'a Directories,
    pub now_ms: u64,
    /// Indexed by id.
    pub relays: Vec<Relay>,
    pub crashes: u64,
    pub rng: StdRng,
    faults: Faults,
    flying: Flights<Packet>,
}

impl<'a> Network<'a> {
    /// The first [`Self::step`] reaches the start of `first`.
    pub fn new(directories: &'a Directories, first: Round, faults: Faults, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let directory = directories.latest();
        let step_ms = u64::from(directory.settings.round_ms) / STEPS_PER_ROUND;
        let now_ms = directory.settings.round_start_ms(first) - step_ms;
        let relays = directory.relays.iter().map(|entry| {
            let mut counter = Counter::new(entry.id, Sums::default(), &mut rng);
            draw_noise(&mut counter, directories, now_ms, &mut rng);
            Relay {
                counter,
                down_until_ms: 0,
                lagging_until_ms: 0,
            }
        });
        Self {
            directories,
            now_ms,
            relays: relays.collect(),
            crashes: 0,
            rng,
            faults,
            flying: Flights::default(),
        }
    }

    /// Advances the clock. Returns the round if one starts now.
    pub fn step(&mut self) -> Option<Round> {
        let settings = &self.directories.latest().settings;
        let round_ms = u64::from(settings.round_ms);
        self.now_ms += round_ms / STEPS_PER_ROUND;
        let starts = self.now_ms.is_multiple_of(round_ms);
        for id in (0..self.relays.len() as u16).map(RelayId) {
            self.strike(id, round_ms);
            let relay = &mut self.relays[usize::from(id.0)];
            if !starts {
                draw_noise(
                    &mut relay.counter,
                    self.directories,
                    self.now_ms,
                    &mut self.rng,
                );
            } else if self.now_ms >= relay.down_until_ms {
                let outgoing = relay.counter.handle_round(self.directories, self.now_ms);
                self.post(id, outgoing);
            }
        }
        starts.then(|| settings.round_at(self.now_ms))
    }

    /// A crash loses everything in memory and, half of the time, the saved sums too.
    fn strike(&mut self, id: RelayId, round_ms: u64) {
        let per_step = |chance| chance / STEPS_PER_ROUND as f64;
        let relay = &mut self.relays[usize::from(id.0)];
        if self.rng.random_bool(per_step(self.faults.crash)) {
            let saved = (self.rng.random_bool(0.5)).then(|| relay.counter.sums().clone());
            relay.counter = Counter::new(id, saved.unwrap_or_default(), &mut self.rng);
            relay.down_until_ms = self.now_ms + self.rng.random_range(0..10 * round_ms);
            self.crashes += 1;
        }
        if self.rng.random_bool(per_step(self.faults.lag)) {
            relay.lagging_until_ms = self.now_ms + self.rng.random_range(0..3 * round_ms);
        }
    }

    pub fn send(&mut self, packet: Packet) {
        let arrival_ms = match packet {
            Packet::Peer(from, ..) | Packet::Ready(from, ..) => {
                self.relays[usize::from(from.0)].lagging_until_ms
            }
            Packet::Share(..) => 0,
        };
        if !self.rng.random_bool(self.faults.loss) {
            self.flying.push(arrival_ms.max(self.now_ms), packet);
        }
    }

    /// Delivers the next packet that is due, if it is for a relay that is up, and returns it.
    pub fn deliver(&mut self) -> Option<Packet> {
        let (directories, now_ms) = (self.directories, self.now_ms);
        let packet = self.flying.pop(now_ms)?;
        match &packet {
            Packet::Peer(from, to, bytes) => {
                let answer =
                    |counter: &mut Counter| counter.handle_relay(directories, *from, bytes, now_ms);
                let outgoing = self.running(*to).map(answer);
                self.post(*to, outgoing.unwrap_or_default());
            }
            Packet::Share(from, to, bytes) => {
                if let Some(counter) = self.running(*to) {
                    counter.handle_agent(directories, *from, bytes);
                }
            }
            Packet::Ready(..) => {}
        }
        Some(packet)
    }

    fn running(&mut self, id: RelayId) -> Option<&mut Counter> {
        let relay = &mut self.relays[usize::from(id.0)];
        (self.now_ms >= relay.down_until_ms).then_some(&mut relay.counter)
    }

    fn post(&mut self, from: RelayId, outgoing: Vec<Outgoing>) {
        let directory = self.directories.latest();
        for Outgoing { to, bytes } in outgoing {
            match to {
                Recipient::Relay(to) => self.send(Packet::Peer(from, to, bytes)),
                Recipient::OtherRelays => (directory.relays.iter())
                    .filter(|relay| relay.id != from)
                    .for_each(|to| self.send(Packet::Peer(from, to.id, bytes.clone()))),
                Recipient::Agents => (directory.organizers.iter())
                    .for_each(|to| self.send(Packet::Ready(from, to.id, bytes.clone()))),
            }
        }
    }
}

pub fn draw_noise(counter: &mut Counter, directories: &Directories, now_ms: u64, rng: &mut StdRng) {
    if let Some(scale) = counter.wanted_noise(directories, now_ms) {
        counter.handle_noise(scale.draw(rng));
    }
}
