//! The machines: a world of real agents and relays, with the relays' counters and the phones around it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use lantern_fake_network::Network;
use lantern_front::fellow_replicas;
use lantern_phone::Event;
use lantern_protocol::{Directories, RelayId};
use lantern_simulation::{Party, Plan, STEP_MS, World};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::runtime::{Builder, Runtime};

use crate::counter::{Counter, Questions};
use crate::desk::Desk;
use crate::handset::Handset;
use crate::system::{self, now_ms};
use crate::wire::{Access, Host, Line, Packet, Shared, Wire};

/// As in the relay.
const REDIAL_MS: u64 = 500;
const LINK_SILENCE_MS: u64 = 6000;
const CALL_LIMIT_MS: u64 = 60_000;
/// Among readers. The phones come before.
const FIRST_AGENT: usize = 100;

pub struct Town {
    pub world: World<Desk>,
    pub phones: Vec<Handset>,
    /// What each phone has told its app, until someone takes it.
    pub told: Vec<(usize, Event)>,
    /// `None` from a crash to the next start.
    counters: BTreeMap<usize, Option<Counter>>,
    questions: BTreeMap<usize, Arc<Questions>>,
    /// By front and partner, each with when it last carried anything.
    links: BTreeMap<(usize, usize), u64>,
    wire: Shared,
    /// For the timers in the agent's calls.
    runtime: Rc<Runtime>,
}

impl Town {
    pub fn new(plan: &Plan, seed: u64, disks: &Path) -> Self {
        Self {
            world: World::seating(plan, seed, |keys, organizer, _| {
                Desk::new(keys, organizer, disks)
            }),
            phones: Vec::new(),
            told: Vec::new(),
            counters: BTreeMap::new(),
            questions: BTreeMap::new(),
            links: BTreeMap::new(),
            wire: Wire::shared(Network::new(plan.conditions, StdRng::seed_from_u64(seed))),
            runtime: Builder::new_current_thread()
                .enable_time()
                .build()
                .unwrap()
                .into(),
        }
    }

    pub fn add_phone(&mut self) -> usize {
        let (directories, phone) = (
            Directories::clone(self.world.directories()),
            self.phones.len(),
        );
        (self.phones).push(Handset::new(directories, (self.wire.clone(), phone)));
        phone
    }

    /// Her phone has no signal, or has one again on another network.
    pub fn cut_off_phone(&mut self, phone: usize, is_cut: bool) {
        if !self.set_cut(Host::Reader(phone), is_cut) {
            return;
        }
        if !is_cut {
            self.phones[phone].change_network();
        }
    }

    pub fn crash_relay(&mut self, relay: usize, for_ms: u64, loses_disk: bool) {
        self.world.crash(Party::Relay(relay), for_ms);
        self.counters.insert(relay, None);
        if loses_disk {
            self.world.wipe(relay);
            self.questions.remove(&relay);
        }
    }

    pub fn crash_agent(&mut self, organizer: usize, for_ms: u64) {
        self.world.crash(Party::Agent(organizer), for_ms);
        self.world.agents[organizer].running = None;
    }

    /// Waits for one of an agent's methods. Time passes only while its worker has nothing to do.
    pub fn call<T>(&mut self, organizer: usize, call: impl Future<Output = T>) -> T {
        self.call_for(organizer, usize::MAX, call).unwrap()
    }

    /// The same, but gives up after so many of the worker's passes.
    pub fn call_for<T>(
        &mut self,
        organizer: usize,
        passes: usize,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut call, limit_ms) = (pin!(call), now_ms() + CALL_LIMIT_MS);
        self.runtime.clone().block_on(async {
            for _ in 0..passes {
                if let Poll::Ready(it) = call.as_mut().poll(&mut Context::from_waker(Waker::noop()))
                {
                    return Some(it);
                }
                if !self.world.agents[organizer]
                    .running
                    .as_mut()
                    .unwrap()
                    .work()
                {
                    assert!(now_ms() < limit_ms, "the agent does not answer");
                    self.step();
                }
                tokio::task::yield_now().await;
            }
            None
        })
    }

    pub fn step(&mut self) {
        system::set_time(self.world.now_ms + STEP_MS);
        self.world.run(STEP_MS);
        let relays = 0..self.world.keys.relays.len();
        let running = BTreeSet::from_iter(
            relays
                .clone()
                .filter(|it| self.world.is_running(Party::Relay(*it))),
        );
        relays.for_each(|it| self.follow_faults(it, running.contains(&it)));
        for (relay, shard, certified) in &self.world.certified {
            let counter = self.counters.get_mut(relay).unwrap().as_mut().unwrap();
            counter.handle_certified(*shard, certified);
        }
        if now_ms().is_multiple_of(REDIAL_MS) {
            self.keep_links(&running);
        }
        self.deliver(&running);
        for relay in running {
            let counter = self.counters.get_mut(&relay).unwrap().as_mut().unwrap();
            counter.step(self.world.replicas(relay));
            for (to, packet) in counter.outgoing.drain(..) {
                self.wire.borrow_mut().send(Host::Relay(relay), to, packet);
            }
        }
        (0..self.world.agents.len()).for_each(|it| self.read_as(it));
        for (phone, handset) in self.phones.iter_mut().enumerate() {
            (self.told).extend(handset.step().into_iter().map(|it| (phone, it)));
        }
    }

    /// Everything that has crossed either network so far, in a number.
    pub fn fingerprint(&self) -> u64 {
        let seen = (self.world.traffic(), &self.wire.borrow().network.seen);
        let pages = self.world.logs.values().filter_map(|log| log.last());
        let text = format!(
            "{seen:?} {:?}",
            Vec::from_iter(pages.map(|it| it.header.previous))
        );
        u64::from_be_bytes(
            lantern_protocol::Hash::of(&[text.as_bytes()])
                .0
                .as_chunks()
                .0[0],
        )
    }

    /// Returns whether that is a change.
    fn set_cut(&mut self, host: Host, is_cut: bool) -> bool {
        let cut = &mut self.wire.borrow_mut().network.cut;
        match is_cut {
            true => cut.insert(host),
            false => cut.remove(&host),
        }
    }

    /// Does to a relay's counter what the world has done to the relay.
    fn follow_faults(&mut self, relay: usize, is_running: bool) {
        let is_cut = self.world.is_cut(Party::Relay(relay));
        // No connection outlasts a cut, since it would have a hole.
        if self.set_cut(Host::Relay(relay), is_cut) && !is_cut {
            self.unlink(|ends, _| [ends.0, ends.1].contains(&relay));
            self.counter(relay).map(Counter::forget_callers);
        }
        if is_running {
            let (world, questions) = (&self.world, self.questions.entry(relay).or_default());
            let me = (RelayId(relay as u16), &world.keys.relays[relay]);
            let start = || Counter::start(me, world.directories(), questions.clone());
            let counter = self
                .counters
                .entry(relay)
                .or_default()
                .get_or_insert_with(start);
            counter.look_at(world.replicas(relay), world.directories());
        }
    }

    /// An agent that follows a desk reads as a phone does.
    fn read_as(&mut self, organizer: usize) {
        let (party, reader) = (Party::Agent(organizer), FIRST_AGENT + organizer);
        let is_cut = self.world.is_cut(party);
        if self.set_cut(Host::Reader(reader), is_cut) && !is_cut {
            self.wire.borrow_mut().reset(reader);
        }
        if self.world.is_running(party) {
            let agent = self.world.agents[organizer].running.as_mut().unwrap();
            agent.read(Access(self.wire.clone(), reader));
        }
    }

    /// Between each front and its partners.
    fn keep_links(&mut self, running: &BTreeSet<usize>) {
        let directories = self.world.directories().clone();
        for &front in running {
            let fellows = fellow_replicas(&directories, RelayId(front as u16), now_ms());
            let itself = Some(front).filter(|_| !fellows.is_empty());
            for partner in fellows.keys().map(|it| usize::from(it.0)).chain(itself) {
                let is_cut = [front, partner]
                    .iter()
                    .any(|it| self.world.is_cut(Party::Relay(*it)));
                if running.contains(&partner)
                    && !is_cut
                    && self.links.insert((front, partner), now_ms()).is_none()
                {
                    self.wire.borrow_mut().lines += 1;
                    let line = self.wire.borrow().lines;
                    self.set_link((front, partner), Some(line));
                }
            }
        }
        self.unlink(|_, carried_ms| carried_ms + LINK_SILENCE_MS <= now_ms());
    }

    fn unlink(&mut self, is_over: impl Fn((usize, usize), u64) -> bool) {
        for (ends, _) in Vec::from_iter(self.links.extract_if(.., |ends, ms| is_over(*ends, *ms))) {
            self.set_link(ends, None);
        }
    }

    fn set_link(&mut self, (front, partner): (usize, usize), line: Option<Line>) {
        if let Some(it) = self.counter(front) {
            it.link_to_partner(RelayId(partner as u16), line);
        }
        if let Some(it) = self.counter(partner) {
            it.link_to_front(RelayId(front as u16), line);
        }
    }

    fn counter(&mut self, relay: usize) -> Option<&mut Counter> {
        self.counters.get_mut(&relay)?.as_mut()
    }

    fn deliver(&mut self, running: &BTreeSet<usize>) {
        let is_paused = |it| !running.contains(&it) && !self.world.is_cut(Party::Relay(it));
        let listens = |to| !matches!(to, Host::Relay(it) if is_paused(it));
        let arrivals = self.wire.borrow_mut().network.arrivals(now_ms(), listens);
        for (from, to, packet) in arrivals {
            match (to, packet) {
                (Host::Relay(relay), packet) => {
                    if let Some(Some(counter)) = self.counters.get_mut(&relay) {
                        counter.handle(from, packet, self.world.replicas(relay));
                    }
                }
                (Host::Reader(phone), Packet::Down(line, packet)) => {
                    if self.wire.borrow_mut().deliver(line, packet) && phone < FIRST_AGENT {
                        self.phones[phone].wake_ms = 0;
                    }
                }
                _ => unreachable!("readers are only answered"),
            }
        }
    }
}
