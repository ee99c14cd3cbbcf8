//! A relay's process, from its start to its death: its replicas, its follower and its load.

mod link;
mod memory;
mod processor;
mod serving;

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_feed::follower::{Message, Output};
use lantern_feed::{Conditions, Follower, Load, Outlook, Pages};
use lantern_protocol::feed::RECENT_PAGES;
use lantern_protocol::{RelayId, Shard, Word, egress};

use crate::outcome::Sample;
use crate::packet::{Packet, Post, ToRelay};
use crate::scenario::Part;
use crate::world::{BEGINS_MS, RECOVERY_MS, TICK_MS, World};
use serving::Serving;

const REVIEW_MS: u64 = 100;
const PING_MS: u64 = 1000;
/// After which a link to another relay is given up.
const SILENCE_MS: u64 = 6000;
/// What a real relay sends for the rounds.
const ROUNDS_KBIT: f64 = 20_000.0;

pub struct Relay<'a> {
    world: &'a World,
    me: RelayId,
    recovers_ms: u64,
    follower: Follower,
    serving: Serving<'a>,
    /// With the time at which each was last heard.
    peers: BTreeMap<RelayId, (Load, u64)>,
    carried_percent: u8,
}

impl<'a> Relay<'a> {
    /// One that is there from the beginning already holds the history's newest pages.
    pub fn start(world: &'a World, me: RelayId, now_ms: u64, post: &mut Post) -> Self {
        let mut relay = Self {
            world,
            me,
            recovers_ms: now_ms + if now_ms > 0 { RECOVERY_MS } else { 0 },
            follower: Follower::new(me, world.directories.clone()),
            serving: Serving::new(world, me, now_ms),
            peers: BTreeMap::new(),
            carried_percent: 100,
        };
        let history = if now_ms > 0 {
            0
        } else {
            world.scenario.history_pages
        };
        for shard in world.settings().all_shards() {
            for number in history.saturating_sub(RECENT_PAGES)..history {
                let pages = Message::Pages(world.saved(shard, number).pages.clone());
                let from = world.directory().replicas(shard)[0];
                relay.handle(ToRelay::Follow(from, shard, pages), now_ms, post);
            }
        }
        while let Some(output) = relay.follower.poll() {
            if let Output::Publish(shard, number, pages) = output {
                relay.publish(shard, number, pages, now_ms);
            }
        }
        relay
    }

    pub fn handle(&mut self, packet: ToRelay, now_ms: u64, post: &mut Post) {
        match packet {
            ToRelay::Dial(connection, network) => {
                self.serving.handle_dial(connection, network, now_ms, post)
            }
            ToRelay::Get(connection, path) => {
                self.serving.handle_get(connection, &path, now_ms, post)
            }
            ToRelay::HangUp(connection) => self.serving.handle_hang_up(connection),
            ToRelay::Follow(from, shard, message) => {
                (self.follower).handle_message(from, shard, message, BEGINS_MS + now_ms)
            }
            ToRelay::Ping(from, load) => _ = self.peers.insert(from, (load, now_ms)),
            ToRelay::Certified(shard, number) if now_ms >= self.recovers_ms => {
                let saved = self.world.saved(shard, number);
                self.serving.memory.archived.insert(shard, number + 1);
                let (place, pages) = ((number, saved.round), saved.pages.clone());
                (self.follower).handle_certified(shard, place, pages.clone(), BEGINS_MS + now_ms);
                self.publish(shard, number, pages, now_ms);
            }
            ToRelay::Certified(..) => {}
        }
    }

    pub fn step(&mut self, now_ms: u64, post: &mut Post) {
        let world = self.world;
        let archived = &mut self.serving.memory.archived;
        if now_ms == self.recovers_ms {
            let held = world.directory().shards_held_by(self.me);
            archived.extend(held.map(|shard| (shard, world.next_page(shard))));
        }
        (self.follower).handle_time(|shard| archived.get(&shard).copied(), BEGINS_MS + now_ms);
        if !world.scenario.lacks(Part::Words) {
            let (memory, identity) = (
                &self.serving.memory,
                &world.local.relays[usize::from(self.me.0)],
            );
            let next = |it| Some((*memory.archived.get(&it)?, memory.current.contains(&it)));
            self.follower.vouch(identity, next, BEGINS_MS + now_ms);
        }
        while let Some(output) = self.follower.poll() {
            self.carry_out(output, now_ms, post);
        }
        let rounds_bytes = world.scenario.scale() * ROUNDS_KBIT / 8.0 * TICK_MS as f64;
        self.serving.send_to_mesh(rounds_bytes as usize, now_ms);
        if now_ms.is_multiple_of(REVIEW_MS) {
            self.review(now_ms);
        }
        if now_ms.is_multiple_of(PING_MS) {
            for relay in world
                .directory()
                .relays
                .iter()
                .filter(|it| it.id != self.me)
            {
                let ping = ToRelay::Ping(self.me, self.serving.dispatcher.load());
                post.send((now_ms, &mut 0), 1, Packet::Relay(relay.id, ping));
            }
        }
        self.serving.step(now_ms, post);
    }

    /// Since the last.
    pub fn sample(&mut self) -> Sample {
        Sample {
            carried_percent: self.carried_percent,
            ..self.serving.sample()
        }
    }

    /// Its machine tells every client.
    pub fn crash(self, now_ms: u64, post: &mut Post) {
        self.serving.reset_all(now_ms, post);
    }

    fn lies(&self, now_ms: u64) -> bool {
        let scenario = &self.world.scenario;
        scenario.has_liar && self.me.0 == 0 && now_ms >= scenario.surge.0
    }

    fn review(&mut self, now_ms: u64) {
        let (world, own) = (self.world, self.serving.dispatcher.load());
        self.peers
            .retain(|_, (_, at_ms)| now_ms < *at_ms + SILENCE_MS);
        let loads = self.peers.iter().map(|(id, (load, _))| (*id, *load));
        let directory = world.directory();
        let mut outlook = Outlook::of(directory, (self.me, own), loads);
        if world.scenario.lacks(Part::Moves) {
            (outlook.surplus, outlook.surplus_in_full) = (0.0, 0.0);
        }
        self.carried_percent = outlook.carried_percent;
        let lies = self.lies(now_ms);
        let memory = &mut self.serving.memory;
        let is_current = |shard: &Shard| {
            let times = [now_ms, now_ms.saturating_sub(RECOVERY_MS)];
            let has_leader = times.iter().any(|ms| world.has_majority(*shard, *ms));
            self.follower.is_current(*shard, BEGINS_MS + now_ms)
                || memory.archived.contains_key(shard) && has_leader
        };
        memory.current = world.settings().all_shards().filter(is_current).collect();
        let words = |shard| (shard, self.follower.words(shard, BEGINS_MS + now_ms));
        memory.words = world.settings().all_shards().map(words).collect();
        for shard in world.settings().all_shards().filter(|_| lies) {
            let bucket = world
                .settings()
                .buckets_of(shard)
                .next()
                .expect("a shard has a bucket");
            let (place, next) = ((&*world.directories, shard), memory.held(bucket).end);
            let forge = |id: &RelayId| {
                Word::sign(
                    (*id, &world.local.relays[0]),
                    place,
                    next,
                    BEGINS_MS + now_ms,
                )
            };
            memory
                .words
                .insert(shard, directory.replicas(shard).iter().map(forge).collect());
        }
        let conditions = Conditions {
            settings: world.settings(),
            uplink_kbit: Some(world.uplink_kbit(self.me)),
            outlook,
        };
        (self.serving.dispatcher).handle_time(&conditions, &*memory, 1000 * now_ms);
    }

    fn carry_out(&mut self, output: Output, now_ms: u64, post: &mut Post) {
        match output {
            Output::Send(to, shard, message) => {
                let bytes = match &message {
                    Message::Pages(pages) => pages.iter().map(Bytes::len).sum(),
                    _ => 1,
                };
                // Small messages share packets with the rounds' traffic, which a small city lacks.
                let wire_bytes = if bytes > 1 {
                    egress::with_packets(bytes)
                } else {
                    0
                };
                let sent_ms = self.serving.send_to_mesh(wire_bytes, now_ms);
                let packet = Packet::Relay(to, ToRelay::Follow(self.me, shard, message));
                post.send((sent_ms, &mut 0), bytes, packet);
            }
            Output::Read(to, shard, numbers) => {
                let next = self.serving.memory.archived.get(&shard).copied();
                for number in numbers.rev().filter(|number| Some(*number) < next) {
                    let pages = Message::Pages(self.world.saved(shard, number).pages.clone());
                    self.carry_out(Output::Send(to, shard, pages), now_ms, post);
                }
            }
            Output::Publish(shard, number, pages) => self.publish(shard, number, pages, now_ms),
            Output::Void(shard) => panic!("shard {shard} has neither forked nor been repaired"),
        }
    }

    fn publish(&mut self, shard: Shard, number: u64, pages: Vec<Bytes>, now_ms: u64) {
        if self.lies(now_ms) {
            return;
        }
        for (bucket, page) in self.world.settings().buckets_of(shard).zip(pages) {
            self.serving.memory.recent[usize::from(bucket.0)].insert(number, page);
            if self.serving.memory.held(bucket).end == number + 1 {
                self.serving.handle_page(bucket, now_ms);
            }
        }
    }
}
