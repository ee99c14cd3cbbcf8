//! The clock, the faults, and a judge that watches every page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lantern_fake_network::{Conditions, Network};
use lantern_local_federation::founding::{self, Local};
use lantern_notification::Era;
use lantern_protocol::{
    Bucket, CertifiedPage, Directories, Directory, PaceFor, Page, PageNumber, RelayId, Repair,
    Round, Settings, Shard,
};
use lantern_relay_core::Input;
use lantern_replica::{Certified, MemoryReplica};
use lantern_round::ToAgent;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::agent::Agent;
use crate::members::columns;
use crate::network::{Frame, Party};
use crate::prober::{self, Prober};
use crate::relay::{Alteration, Relay};
use crate::seat::Seat;

pub const STEP_MS: u64 = 10;
/// The direct path's head start, and five trips through a go-between.
const DETOUR_MS: u64 = 650;
/// Forty seconds before a midnight, when every pair's keys change.
pub const START_MS: u64 = 20_000 * 86_400_000 - 40_000;

#[derive(Clone, Debug)]
pub struct Plan {
    pub relays: u16,
    /// In place of the number that fits the relays.
    pub replicas: Option<u8>,
    pub shards: u16,
    pub buckets: u16,
    pub pace: u16,
    /// `Some` at the light pace.
    pub page_rounds: Option<u16>,
    /// For each organizer. At the light pace they are her channels.
    pub lanes: Vec<u16>,
    /// Of each organizer.
    pub members: usize,
    pub conditions: Conditions,
}

/// Its agents are [models](Agent) around the real sending, unless others are [seated](Self::seating).
pub struct World<A = Agent> {
    pub keys: Local,
    pub now_ms: u64,
    pub agents: Vec<A>,
    /// Each bucket's one log.
    pub logs: BTreeMap<Bucket, Vec<Page>>,
    /// Pages that a repair has taken out of the logs.
    pub void: Vec<Page>,
    /// What each relay certified in the last step.
    pub certified: Vec<(usize, Shard, Certified)>,
    directories: Arc<Directories>,
    prober: Option<Prober>,
    relays: Vec<Relay>,
    network: Network<Party, Frame>,
    /// Until when each party is stopped, and whether it then starts afresh.
    stopped: BTreeMap<Party, (u64, bool)>,
    /// The agents and relays that cannot reach each other.
    severed: BTreeSet<(Party, Party)>,
    /// When each of those agents will have tried a detour.
    detours: Vec<(u64, usize, RelayId)>,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            relays: 7,
            replicas: None,
            shards: 2,
            buckets: 3,
            pace: 6,
            page_rounds: None,
            lanes: vec![2, 2, 3, 2],
            members: 24,
            conditions: Conditions::LOSSY,
        }
    }
}

impl World {
    pub fn new(plan: &Plan, seed: u64) -> Self {
        Self::seating(plan, seed, |keys, it, rng| {
            Agent::new(keys, (it, plan.members), START_MS, rng)
        })
    }

    /// The administrator voids the shard's last `pages`, and everyone hears of it at once.
    pub fn repair(&mut self, shard: Shard, pages: usize) {
        let latest = self.directories.latest();
        let mut repair = Repair {
            shard,
            page: PageNumber(0),
            last_round: None,
            heads: Vec::new(),
        };
        for bucket in latest.settings.buckets_of(shard) {
            let log = self.logs.get_mut(&bucket).expect("a shard with pages");
            let kept = log.len().saturating_sub(pages).max(1);
            self.void.extend(log.drain(kept..));
            let members = self.agents.iter_mut().flat_map(|it| &mut it.members);
            (members.filter(|it| it.bucket == bucket)).for_each(|it| it.pages.truncate(kept));
            let last = &log[kept - 1];
            (repair.page, repair.last_round) = (PageNumber(kept as u64), Some(last.header.round));
            repair.heads.push(last.head(latest));
        }
        let mut next = latest.successor(self.next_round(shard).next());
        next.repairs = vec![repair];
        self.amend(next);
    }

    /// Everyone hears of the directory's next version at once.
    pub fn amend(&mut self, next: Directory) {
        self.announce(next);
        let frame = ToAgent::Directory(self.directories.latest().bytes().clone());
        for agent in &mut self.agents {
            agent.handle(RelayId(0), frame.clone(), 0, self.now_ms);
        }
    }

    /// From now on this organizer is the adversary's, and fills her lanes in every round.
    pub fn probe_as(&mut self, agent: usize) {
        self.prober = Some(Prober::new(agent));
    }

    /// How many of that organizer's columns are in a page.
    pub fn probes_in(&self, bucket: Bucket, round: Round, page: &[u8]) -> usize {
        prober::found(
            bucket,
            round,
            page,
            self.keys.directory.settings.column_bytes.into(),
        )
    }

    /// Whether one of an organizer's members finds an alert in a page, published or not.
    pub fn opens(&self, (agent, person): (usize, usize), round: Round, page: &Bytes) -> bool {
        let member = &self.agents[agent].members[person];
        let era = self.era(member.bucket, self.directories.at(round).version);
        member.opens(&columns(&self.keys.directory.settings, 0, round, page).in_era(era))
    }

    pub fn set_clock(&mut self, party: Party, ahead_ms: i64) {
        match party {
            Party::Relay(relay) => self.relays[relay].clock_ahead_ms = ahead_ms,
            Party::Agent(agent) => self.agents[agent].clock_ahead_ms = ahead_ms,
        }
    }

    /// Runs until everything sent is saved, and says whether that took at most `limit_ms`.
    pub fn drains_within(&mut self, limit_ms: u64) -> bool {
        let end_ms = self.now_ms + limit_ms;
        while !self.agents.iter().all(Agent::is_done) && self.now_ms < end_ms {
            self.run(10 * STEP_MS);
        }
        self.agents.iter().all(Agent::is_done)
    }
}

impl<A: Seat> World<A> {
    /// `seat` makes each organizer's agent, from her index.
    pub fn seating(
        plan: &Plan,
        seed: u64,
        mut seat: impl FnMut(&Local, usize, &mut StdRng) -> A,
    ) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let usual = Settings::sized_for(plan.relays, 1000);
        let settings = Settings {
            replicas: plan.replicas.unwrap_or(usual.replicas),
            shards: plan.shards,
            buckets: plan.buckets,
            pace: plan.pace,
            pace_for: plan.page_rounds.map_or(PaceFor::Whole, |_| PaceFor::Light),
            page_rounds: plan.page_rounds,
            ..usual
        };
        let addresses =
            Vec::from_iter((0..plan.relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let keys = founding::local(settings, &addresses, &plan.lanes, rng).expect("a sound plan");
        let directories = Arc::new(Directories::new(keys.directory.clone()).expect("version 1"));
        let relays = (0..keys.relays.len())
            .map(|it| Relay::new(&keys, directories.clone(), it, START_MS, rng));
        let relays = relays.collect();
        let agents = (0..plan.lanes.len()).map(|it| seat(&keys, it, rng));
        let mut world = Self {
            now_ms: START_MS,
            agents: agents.collect(),
            logs: BTreeMap::new(),
            void: Vec::new(),
            certified: Vec::new(),
            directories,
            prober: None,
            relays,
            network: Network::new(plan.conditions, StdRng::from_rng(rng)),
            stopped: BTreeMap::new(),
            severed: BTreeSet::new(),
            detours: Vec::new(),
            keys,
        };
        (0..plan.lanes.len()).for_each(|agent| world.relink(Party::Agent(agent)));
        world
    }

    pub fn alter(&mut self, relay: RelayId, alteration: impl Alteration + 'static) {
        self.relays[usize::from(relay.0)].alteration = Box::new(alteration);
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.network.conditions = conditions;
    }

    /// Its link adds so much to every trip.
    pub fn set_far(&mut self, party: Party, trip_ms: u64) {
        self.network.far_ms.insert(party, trip_ms);
    }

    /// How many frames its processor handles in a second, or `None` for no limit.
    pub fn set_speed(&mut self, relay: usize, frames_per_s: Option<u64>) {
        self.relays[relay].frames_per_s = frames_per_s;
    }

    /// How much of the pace that relay believes the uplinks to carry.
    pub fn set_carried(&mut self, relay: usize, percent: u8) {
        self.relays[relay].carried_percent = percent;
    }

    /// The leader that a majority of the shard's replicas follow.
    pub fn leader(&self, shard: Shard) -> Option<RelayId> {
        let held = self.relays.iter().filter_map(|it| it.replicas.get(&shard));
        let named = Vec::from_iter(held.filter_map(|it| it.status().leader));
        let majority = self.keys.directory.settings.majority();
        let has_majority =
            |it: &&RelayId| named.iter().filter(|other| other == it).count() >= majority;
        named.iter().find(has_majority).copied()
    }

    pub fn next_round(&self, shard: Shard) -> Round {
        self.keys.directory.next_round(shard, self.now_ms)
    }

    /// A copy to edit into the next version, which takes effect in so many rounds.
    pub fn successor(&self, rounds: u64) -> Directory {
        (self.directories.latest()).successor(Round(self.next_round(Shard(0)).0 + rounds))
    }

    pub fn directories(&self) -> &Arc<Directories> {
        &self.directories
    }

    /// Every relay hears of the directory's next version at once, and any whose key has been added starts.
    pub fn announce(&mut self, next: Directory) {
        let signed = next.sign(&self.keys.federation).expect("a sound version");
        (Arc::make_mut(&mut self.directories).add(signed)).expect("the next version");
        for new in self.relays.len()..self.keys.relays.len() {
            let (directories, rng) = (
                self.directories.clone(),
                &mut StdRng::seed_from_u64(self.now_ms),
            );
            (self.relays).push(Relay::new(&self.keys, directories, new, self.now_ms, rng));
            self.relink(Party::Relay(new));
        }
        for relay in &mut self.relays {
            relay.handle_directories(self.directories.clone(), self.now_ms);
        }
    }

    pub fn replicas(&self, relay: usize) -> &BTreeMap<Shard, MemoryReplica> {
        &self.relays[relay].replicas
    }

    /// For a relay that has crashed.
    pub fn wipe(&mut self, relay: usize) {
        self.relays[relay].wipe();
    }

    /// Whether it is neither paused nor crashed.
    pub fn is_running(&self, party: Party) -> bool {
        !self.stopped.contains_key(&party)
    }

    /// Whether it is cut off or crashed.
    pub fn is_cut(&self, party: Party) -> bool {
        self.network.cut.contains(&party)
    }

    /// What is sent to it meanwhile arrives afterwards.
    pub fn pause(&mut self, party: Party, for_ms: u64) {
        self.stopped
            .entry(party)
            .or_insert((self.now_ms + for_ms, false));
    }

    /// It loses power, and nobody is told.
    pub fn crash(&mut self, party: Party, for_ms: u64) {
        self.stopped.insert(party, (self.now_ms + for_ms, true));
        self.network.cut.insert(party);
    }

    /// Silently, both ways.
    pub fn cut_off(&mut self, party: Party, is_cut: bool) {
        if is_cut {
            self.network.cut.insert(party);
        } else if self.network.cut.remove(&party) {
            self.relink(party);
        }
    }

    /// Cuts one path for good, and both ends notice. The link comes back if a detour is possible.
    pub fn sever(&mut self, agent: usize, relay: RelayId) {
        let ends = (Party::Agent(agent), relay.into());
        self.severed.extend([ends, (ends.1, ends.0)]);
        let key = self.keys.organizers[agent].public_key();
        self.relays[usize::from(relay.0)].tell(Input::AgentUnlinked(key), self.now_ms);
        self.agents[agent].handle_unlinked(relay);
        self.detours.push((self.now_ms + DETOUR_MS, agent, relay));
    }

    /// Stands in for the links' detours, which their own tests and those on real processes cover.
    fn make_detours(&mut self) {
        let (now_ms, directory) = (self.now_ms, self.directories.at_time(self.now_ms));
        for (_, agent, relay) in self.detours.extract_if(.., |it| it.0 <= now_ms) {
            let ends = (Party::Agent(agent), relay.into());
            let mut fellows =
                (directory.shards_held_by(relay)).flat_map(|it| directory.replicas(it));
            if fellows.any(|it| !self.severed.contains(&(ends.0, (*it).into()))) {
                (self.severed).retain(|it| ![ends, (ends.1, ends.0)].contains(it));
                self.relays[usize::from(relay.0)].handle_link(agent, now_ms);
            }
        }
    }

    /// Each frame's time, ends and size.
    pub fn traffic(&self) -> &[(u64, Party, Party, usize)] {
        &self.network.seen
    }

    /// Whether any column was in two of the pages that leaders chose, published or not. Absent ones are zeros.
    pub fn has_repeated_a_column(&self) -> bool {
        let width = usize::from(self.keys.directory.settings.column_bytes);
        let chosen = self.relays.iter().flat_map(|relay| &relay.chosen);
        let mut seen = BTreeSet::new();
        !chosen
            .flat_map(|page| page.chunks(width))
            .filter(|it| it.iter().any(|byte| *byte != 0))
            .all(|it| seen.insert(it))
    }

    pub fn run(&mut self, for_ms: u64) {
        (0..for_ms / STEP_MS).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        self.make_detours();
        let now_ms = self.now_ms;
        let due = self
            .stopped
            .extract_if(.., |_, (until_ms, _)| *until_ms <= now_ms);
        for (party, _) in Vec::from_iter(due.filter(|(_, (_, afresh))| *afresh)) {
            match party {
                Party::Relay(relay) => self.relays[relay].restart(now_ms),
                Party::Agent(agent) => self.agents[agent].restart(now_ms),
            }
            // Its links are new even if a cut ended while it was down.
            self.network.cut.remove(&party);
            self.relink(party);
        }
        let stopped = &self.stopped;
        let round_trip_ms = self.network.conditions.trip_ms * 3 / 2;
        for (from, to, frame) in self
            .network
            .arrivals(now_ms, |to| !matches!(stopped.get(&to), Some((_, false))))
        {
            match (from, to, frame) {
                _ if stopped.contains_key(&to) || self.severed.contains(&(from, to)) => {}
                (_, Party::Relay(relay), frame) => self.relays[relay].handle(from, frame, now_ms),
                (Party::Relay(from), Party::Agent(agent), frame)
                    if let Some(prober) = self.prober.as_mut().filter(|it| it.agent == agent) =>
                {
                    let offers = prober.answer((RelayId(from as u16), frame), &self.directories);
                    self.agents[agent].outgoing().extend(offers);
                }
                (Party::Relay(from), Party::Agent(agent), Frame::ToAgent(frame)) => {
                    let far_ms = self.network.far_ms.get(&to).unwrap_or(&0);
                    let (agent, relay) = (&mut self.agents[agent], RelayId(from as u16));
                    agent.note_stretch(relay, self.relays[from].stretch);
                    agent.handle(relay, frame, round_trip_ms + 2 * far_ms, now_ms);
                }
                _ => {}
            }
        }
        let reachable =
            (0..self.relays.len()).filter(|it| !self.network.cut.contains(&Party::Relay(*it)));
        let reachable = Vec::from_iter(reachable.map(|it| RelayId(it as u16)));
        for (me, agent) in (0..).map(Party::Agent).zip(&mut self.agents) {
            if !stopped.contains_key(&me) {
                let mut reachable = reachable.clone();
                reachable.retain(|it| !self.severed.contains(&(me, (*it).into())));
                agent.step(&reachable, now_ms);
            }
            for (to, frame) in agent.outgoing().drain(..) {
                (self.network).send(now_ms, me, Party::Relay(to.0.into()), Frame::ToRelay(frame));
            }
        }
        let mut certified = Vec::new();
        for (index, relay) in self.relays.iter_mut().enumerate() {
            let me = Party::Relay(index);
            if !stopped.contains_key(&me) {
                relay.step(now_ms, STEP_MS);
            }
            (relay.outgoing.drain(..))
                .for_each(|(to, frame)| self.network.send(now_ms, me, to, frame));
            certified.extend(
                relay
                    .certified
                    .drain(..)
                    .map(|(shard, it)| (index, shard, it)),
            );
        }
        for (_, page) in certified.iter().flat_map(|it| &it.2.pages) {
            self.publish(CertifiedPage::decode(page.clone()).expect("a replica's own page"));
        }
        self.certified = certified;
    }

    /// Judges a page that some replica serves, and has the members read it if it is new.
    fn publish(&mut self, certified: CertifiedPage) {
        let header = certified.page.header;
        let era = self.era(header.bucket, header.directory);
        let log = self.logs.entry(header.bucket).or_default();
        if let Some(known) = log.get(header.number.0 as usize) {
            return assert_eq!(*known, certified.page, "two histories");
        }
        assert_eq!(header.number.0, log.len() as u64, "a gap");
        let directory = self
            .directories
            .version(header.directory)
            .expect("a signed version");
        certified.verify(directory).expect("an uncertified page");
        for agent in &mut self.agents {
            agent.handle_page(&certified.page, (directory, era), self.now_ms);
        }
        log.push(certified.page);
    }

    fn era(&self, bucket: Bucket, version: u32) -> Era {
        let shard = self.keys.directory.settings.shard_of(bucket);
        Era::of(
            &self.directories,
            version,
            shard.expect("a bucket of this federation"),
        )
    }

    /// Replaces all of a party's links with new ones.
    fn relink(&mut self, party: Party) {
        for (index, relay) in self.relays.iter_mut().enumerate() {
            for (nth, agent) in self.agents.iter_mut().enumerate() {
                if [Party::Relay(index), Party::Agent(nth)].contains(&party) {
                    relay.handle_link(nth, self.now_ms);
                    agent.handle_unlinked(RelayId(index as u16));
                }
            }
        }
    }
}
