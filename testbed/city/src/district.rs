//! One thread's part of the city: every so many of the relays, and of the phones.

use std::collections::BTreeMap;

use lantern_fake_network::Flights;
use lantern_protocol::RelayId;

use crate::crowd::Crowd;
use crate::greedy::{FIRST_CLIENT, Greedy};
use crate::outcome::{Sample, Tallies};
use crate::packet::{Packet, Packets, Post, ToClient, ToRelay};
use crate::relay::Relay;
use crate::wires::{Shared, Wires};
use crate::world::World;

pub struct District<'a> {
    world: &'a World,
    thread: u16,
    flights: Flights<Packet>,
    /// `None` while it is down.
    relays: BTreeMap<RelayId, Option<Relay<'a>>>,
    wires: Shared,
    crowd: Crowd<'a>,
    greedy: Option<Greedy<'a>>,
}

/// What one tick gives.
pub struct Sent {
    /// By the thread that they are for.
    pub batches: Vec<Packets>,
    /// At each whole second.
    pub samples: Vec<(RelayId, Sample)>,
}

impl<'a> District<'a> {
    pub fn new(world: &'a World, thread: u16) -> Self {
        let size = world.scenario.size;
        let post = Post {
            batches: (0..size.threads).map(|_| Packets::new()).collect(),
            rng: world.rng(2, thread),
        };
        let wires = Wires::shared(thread, post);
        let relays = (thread..size.relays).step_by(size.threads.into());
        Self {
            world,
            thread,
            flights: Flights::default(),
            relays: relays.map(|id| (RelayId(id), None)).collect(),
            crowd: Crowd::new(world, wires.clone(), thread),
            wires,
            greedy: None,
        }
    }

    pub fn step(&mut self, now_ms: u64, batches: Vec<Packets>) -> Sent {
        self.wires.borrow_mut().now_ms = now_ms;
        (batches.into_iter().flatten())
            .for_each(|(at_ms, packet)| self.flights.push(at_ms, packet));
        self.follow_scenario(now_ms);
        while let Some(packet) = self.flights.pop(now_ms) {
            self.deliver(packet, now_ms);
        }
        self.crowd.handle_time(now_ms);
        let post = &mut self.wires.borrow_mut().post;
        (self.relays.values_mut().flatten()).for_each(|relay| relay.step(now_ms, post));
        let sampled = self
            .relays
            .iter_mut()
            .filter(|_| now_ms.is_multiple_of(1000));
        let samples =
            sampled.map(|(id, it)| (*id, it.as_mut().map(Relay::sample).unwrap_or_default()));
        Sent {
            batches: post.batches.iter_mut().map(std::mem::take).collect(),
            samples: samples.collect(),
        }
    }

    pub fn finish(self) -> Tallies {
        self.crowd.finish(self.world.scenario.duration_ms)
    }

    fn follow_scenario(&mut self, now_ms: u64) {
        let scenario = &self.world.scenario;
        for (id, relay) in &mut self.relays {
            let post = &mut self.wires.borrow_mut().post;
            match scenario.outage(id.0, now_ms) {
                None => {
                    _ = relay.get_or_insert_with(|| Relay::start(self.world, *id, now_ms, post))
                }
                Some(outage) => {
                    if let Some(relay) = relay.take().filter(|_| !outage.is_silent) {
                        relay.crash(now_ms, post);
                    }
                }
            }
        }
        if self.thread == 0 && now_ms == scenario.surge.0 {
            self.greedy = (scenario.greed).map(|greed| Greedy::new(self.world, &self.wires, greed));
        }
    }

    fn deliver(&mut self, packet: Packet, now_ms: u64) {
        match packet {
            Packet::Client(connection, packet) => {
                let client = self.wires.borrow_mut().deliver(connection, packet);
                match (client, &mut self.greedy) {
                    (Some(client @ FIRST_CLIENT..), Some(greedy)) => greedy.step(client),
                    (Some(client), _) => self.crowd.step(client, now_ms),
                    (None, _) => {}
                }
            }
            Packet::Relay(id, packet) => {
                let post = &mut self.wires.borrow_mut().post;
                if let Some(Some(relay)) = self.relays.get_mut(&id) {
                    relay.handle(packet, now_ms, post);
                } else if let ToRelay::Dial(connection, _) | ToRelay::Get(connection, _) = packet
                    && (self.world.scenario.outage(id.0, now_ms)).is_some_and(|it| !it.is_silent)
                {
                    post.send(
                        (now_ms, &mut 0),
                        1,
                        Packet::Client(connection, ToClient::Reset),
                    );
                }
            }
        }
    }
}
