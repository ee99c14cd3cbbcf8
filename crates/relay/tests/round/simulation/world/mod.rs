//! Relays and agents under a fake clock and a lossy network.
//!
//! The log is a model: it commits a round if its opener leads and the round is later than the last.
//! Agents learn of a page at once. The replica and agent crates simulate those parts for themselves.

mod agents;

use std::collections::BTreeMap;

use lantern_link::encode;
use lantern_protocol::{RelayId, Round, Shard};
use lantern_relay::duty::{
    Gatherer, GathererOutput, Opener, OpenerOutput, Opening, Standing, ToGatherer, ToOpener,
};
use lantern_round::{Duty, Invite, Offer, Refusal, ToAgent};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::faults::{Fault, Weather};
use super::judge::Judge;
use crate::fixture::*;

const START_MS: u64 = 2 * 86_400_000;
/// Faults begin until this time. Some of the clocks stay wrong to the end.
const CALM_MS: u64 = START_MS + 12 * ROUND_MS;
const END_MS: u64 = CALM_MS + 28 * ROUND_MS;
/// Real parcels that an agent has for each batch.
const BACKLOG: u64 = 6;
/// How far from its own clock a round may be for an agent to offer in it, or a replica to commit it.
const TOLERANCE_MS: u64 = 2 * ROUND_MS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Load {
    Silence,
    Surge,
    LeakySurge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    Relay(usize),
    Agent(usize),
}

#[derive(Clone)]
enum Event {
    Fault(Fault),
    Calm,
    Start(usize),
    Wake(usize),
    ToGatherer(usize, usize, ToGatherer),
    ToOpener(usize, usize, ToOpener),
    ToAgent(usize, usize, ToAgent),
    OfferDue(usize, Invite),
    Offer(usize, usize, Offer),
}

#[derive(Default)]
struct Relay {
    duties: Option<(Gatherer, BTreeMap<Shard, Opener>)>,
    ahead_ms: i64,
    paused_until_ms: u64,
    wake_ms: u64,
    leads_until_ms: BTreeMap<Shard, u64>,
}

#[derive(Default)]
struct Agent {
    ahead_ms: i64,
    paused_until_ms: u64,
    answered: BTreeMap<Shard, Round>,
    /// Real parcels by shard and batch: each one's number, and its round and label if it is out.
    backlog: BTreeMap<(Shard, usize), Vec<Pending>>,
}

struct Pending {
    number: u64,
    out: Option<(Round, u64)>,
}

pub struct World<'a> {
    federation: &'a Federation,
    load: Load,
    now_ms: u64,
    events: BTreeMap<(u64, u64), Event>,
    serial: u64,
    weather: Weather,
    relays: Vec<Relay>,
    agents: Vec<Agent>,
    /// Each shard's true leader and last round.
    logs: BTreeMap<Shard, (usize, Round)>,
    rng: StdRng,
    judge: Judge,
}

impl<'a> World<'a> {
    pub fn new(federation: &'a Federation, seed: u64, load: Load) -> Self {
        let mut world = Self {
            federation,
            load,
            now_ms: START_MS,
            events: BTreeMap::new(),
            serial: 0,
            weather: Weather::FAIR,
            relays: (0..RELAYS).map(|_| Relay::default()).collect(),
            agents: (federation.keys.organizers.iter())
                .map(|_| Agent::default())
                .collect(),
            logs: BTreeMap::new(),
            rng: rng(seed),
            judge: Judge::default(),
        };
        (0..RELAYS.into()).for_each(|relay| world.at(START_MS, Event::Start(relay)));
        for shard in [Shard(0), Shard(1)] {
            world.elect(shard, 0);
            if load != Load::Silence {
                world.fill_backlogs(shard);
            }
        }
        for _ in 0..world.rng.random_range(0..30) {
            let fault = Fault::draw(world.agents.len(), &mut world.rng);
            let time_ms = world.rng.random_range(START_MS + 1..CALM_MS);
            world.at(time_ms, Event::Fault(fault));
        }
        world.at(CALM_MS, Event::Calm);
        world
    }

    pub fn run(mut self) -> Judge {
        while let Some(((time_ms, _), event)) = self.events.pop_first() {
            if time_ms > END_MS {
                break;
            }
            self.now_ms = time_ms;
            match self.paused_until_ms(&event) {
                until_ms if until_ms > time_ms => self.at(until_ms, event),
                _ => self.handle(event),
            }
        }
        self.judge
    }

    fn fill_backlogs(&mut self, shard: Shard) {
        for (agent, first) in self.agents.iter_mut().zip((0..).step_by(BACKLOG as usize)) {
            for batch in 0..2 {
                let numbers = first..first + BACKLOG;
                numbers
                    .clone()
                    .for_each(|number| self.judge.queued((shard, batch, number)));
                let pending = numbers.map(|number| Pending { number, out: None });
                agent.backlog.insert((shard, batch), pending.collect());
            }
        }
    }

    fn at(&mut self, time_ms: u64, event: Event) {
        self.serial += 1;
        self.events.insert((time_ms, self.serial), event);
    }

    fn send(&mut self, from: Party, to: Party, bytes: usize, event: Event) {
        self.judge.wire.push((self.now_ms, from, to, bytes));
        let lost = self.rng.random_bool(self.weather.loss);
        let copies = usize::from(!lost) + usize::from(self.rng.random_bool(self.weather.repeats));
        for _ in 0..copies {
            let delay_ms = self.rng.random_range(1..=self.weather.longest_delay_ms);
            self.at(self.now_ms + delay_ms, event.clone());
        }
    }

    fn paused_until_ms(&self, event: &Event) -> u64 {
        match *event {
            Event::Wake(relay)
            | Event::ToGatherer(_, relay, _)
            | Event::ToOpener(_, relay, _)
            | Event::Offer(_, relay, _) => self.relays[relay].paused_until_ms,
            Event::ToAgent(_, agent, _) | Event::OfferDue(agent, _) => {
                self.agents[agent].paused_until_ms
            }
            Event::Fault(_) | Event::Calm | Event::Start(_) => 0,
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Fault(fault) => self.inject(fault),
            Event::Calm => self.calm(),
            Event::Start(relay) => self.start(relay),
            Event::Wake(relay) if self.relays[relay].wake_ms > self.now_ms => {}
            Event::Wake(relay) | Event::ToGatherer(_, relay, _) => self.step(relay, event),
            Event::ToOpener(_, relay, _) | Event::Offer(_, relay, _) => self.step(relay, event),
            Event::ToAgent(from, agent, ToAgent::Invite(invite)) => self.admit(from, agent, invite),
            Event::ToAgent(..) => {}
            Event::OfferDue(agent, invite) => self.offer(agent, &invite),
        }
    }

    fn inject(&mut self, fault: Fault) {
        let now_ms = self.now_ms;
        match fault {
            Fault::Crash { relay, down_ms } => {
                self.relays[relay].duties = None;
                self.at(now_ms + down_ms, Event::Start(relay));
            }
            Fault::Pause { relay, for_ms } => self.relays[relay].paused_until_ms = now_ms + for_ms,
            Fault::Skew { relay, ahead_ms } => self.relays[relay].ahead_ms = ahead_ms,
            Fault::SkewAgent { agent, ahead_ms } => self.agents[agent].ahead_ms = ahead_ms,
            Fault::PauseAgent { agent, for_ms } => {
                self.agents[agent].paused_until_ms = now_ms + for_ms;
            }
            Fault::Elect { shard, unaware_ms } => self.elect(shard, unaware_ms),
            Fault::Weather(weather) => self.weather = weather,
        }
    }

    /// Ends the faults, but leaves one shard's leader with whatever clock it has.
    fn calm(&mut self) {
        self.weather = Weather::FAIR;
        self.agents.iter_mut().for_each(|agent| agent.ahead_ms = 0);
        let left = self.logs[&SHARD].0;
        for (_, relay) in (0..)
            .zip(&mut self.relays)
            .filter(|(index, _)| *index != left)
        {
            relay.ahead_ms = 0;
        }
    }

    fn elect(&mut self, shard: Shard, unaware_ms: u64) {
        let (old, last) = self.logs.get(&shard).copied().unwrap_or_default();
        let replicas = self.federation.keys.directory.replicas(shard).iter();
        let others: Vec<usize> = replicas
            .map(|id| id.0.into())
            .filter(|n| *n != old)
            .collect();
        let new = *others.choose(&mut self.rng).unwrap();
        (self.relays[old].leads_until_ms).insert(shard, self.now_ms + unaware_ms);
        self.relays[new].leads_until_ms.insert(shard, u64::MAX);
        self.logs.insert(shard, (new, last));
    }

    fn start(&mut self, relay: usize) {
        let (federation, id) = (self.federation, RelayId(relay as u16));
        let clock_ms = self
            .now_ms
            .saturating_add_signed(self.relays[relay].ahead_ms);
        let mut gatherer = Gatherer::new(id, federation.directories.clone(), clock_ms);
        (0..self.agents.len()).for_each(|n| gatherer.handle_linked(federation.agent(n), clock_ms));
        let shards = federation.keys.directory.shards_held_by(id);
        let openers = shards.map(|shard| (shard, federation.opener(id, shard)));
        self.relays[relay].duties = Some((gatherer, openers.collect()));
        self.step(relay, Event::Wake(relay));
    }

    /// Does what the relay's own loop does: one input, then the time, then the outputs.
    fn step(&mut self, relay: usize, event: Event) {
        let Some((mut gatherer, mut openers)) = self.relays[relay].duties.take() else {
            return;
        };
        let clock_ms = self
            .now_ms
            .saturating_add_signed(self.relays[relay].ahead_ms);
        let id = |relay: usize| RelayId(relay as u16);
        match event {
            Event::ToGatherer(from, _, message) => {
                gatherer.handle_opener(id(from), message, clock_ms, &mut self.rng);
            }
            Event::Offer(from, _, offer) => {
                gatherer.handle_offer(self.federation.agent(from), &offer, clock_ms);
            }
            Event::ToOpener(from, _, message) => {
                let standing = self.standing(relay, message.shard(), clock_ms);
                let opener = openers.get_mut(&message.shard()).unwrap();
                opener.handle_gatherer(id(from), message, standing);
            }
            _ => {}
        }
        gatherer.handle_time(clock_ms, &mut self.rng);
        while let Some(output) = gatherer.poll_output() {
            self.send_for_gatherer(relay, output);
        }
        let mut wakes_ms = vec![
            Some(clock_ms + ROUND_MS / 2),
            gatherer.next_wake_ms(clock_ms),
        ];
        for (shard, opener) in &mut openers {
            opener.handle_time(
                self.standing(relay, *shard, clock_ms),
                |_| PACE,
                &mut self.rng,
            );
            while let Some(output) = opener.poll_output() {
                self.act_for_opener(relay, *shard, output);
            }
            wakes_ms.push(opener.next_wake_ms(clock_ms));
        }
        let wake_ms = self.now_ms + wakes_ms.into_iter().flatten().min().unwrap() - clock_ms;
        self.relays[relay].wake_ms = wake_ms;
        self.relays[relay].duties = Some((gatherer, openers));
        self.at(wake_ms, Event::Wake(relay));
    }

    fn standing(&self, relay: usize, shard: Shard, clock_ms: u64) -> Standing {
        let leads = self.relays[relay].leads_until_ms.get(&shard) > Some(&self.now_ms);
        Standing {
            now_ms: clock_ms,
            leads,
            last_committed: Some(self.logs[&shard].1),
            refusal: (!leads).then_some(Refusal::NoMajority),
            agents: self.agents.len() as u32,
        }
    }

    fn send_for_gatherer(&mut self, relay: usize, output: GathererOutput) {
        let (to, bytes, event) = match output {
            GathererOutput::Agent(key, message) => {
                let to = (0..).find(|n| self.federation.agent(*n) == key).unwrap();
                (
                    Party::Agent(to),
                    encode(&message).len(),
                    Event::ToAgent(relay, to, message),
                )
            }
            GathererOutput::Opener(RelayId(to), message) => {
                let (to, bytes) = (to.into(), encode(&message).len());
                (Party::Relay(to), bytes, Event::ToOpener(relay, to, message))
            }
        };
        self.send(Party::Relay(relay), to, bytes, event);
    }

    fn act_for_opener(&mut self, relay: usize, shard: Shard, output: OpenerOutput) {
        match output {
            OpenerOutput::Gatherer(RelayId(to), message) => {
                let (to, bytes) = (to.into(), encode(&message).len());
                let event = Event::ToGatherer(relay, to, message);
                self.send(Party::Relay(relay), Party::Relay(to), bytes, event);
            }
            OpenerOutput::Open(duty, openings) => self.publish(relay, duty, openings),
            OpenerOutput::Resign if self.logs[&shard].0 == relay => self.elect(shard, 0),
            OpenerOutput::Resign => {}
        }
    }

    fn publish(&mut self, relay: usize, duty: Duty, openings: Vec<Opening>) {
        let mut own_rng = rng(self.rng.random());
        let pages = openings.into_iter().flat_map(|each| each.run(&mut own_rng));
        let pages: Vec<Vec<u64>> = pages.map(|page| labels(&page)).collect();
        self.judge.opened(duty, &pages);
        let (leader, last) = self.logs[&duty.shard];
        let offer_ms = (self.federation.keys.directory).offer_time_ms(duty.shard, duty.round);
        if leader != relay || duty.round <= last || offer_ms > self.now_ms + TOLERANCE_MS {
            return;
        }
        self.logs.insert(duty.shard, (leader, duty.round));
        self.judge.committed(duty);
        let backlogs = self.agents.iter_mut().flat_map(|agent| &mut agent.backlog);
        for (&(shard, batch), backlog) in backlogs.filter(|((shard, _), _)| *shard == duty.shard) {
            backlog.retain_mut(|pending| {
                let settled = pending.out.take_if(|(round, _)| *round <= duty.round);
                let saved = settled.is_some_and(|(_, label)| pages[2 * batch].contains(&label));
                if saved {
                    self.judge.saved((shard, batch, pending.number));
                }
                !saved
            });
        }
    }
}
