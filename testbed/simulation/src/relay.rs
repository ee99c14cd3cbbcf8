//! A relay's shell: the real core and replicas, with a queue in place of sockets and a processor.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lantern_budget::Sums;
use lantern_local_federation::founding::Local;
use lantern_protocol::{Directories, Identity, PublicKey, RelayId, Shard, Stretch};
use lantern_relay_core::{Core, Due, Feed, Input, Output, Wanted};
use lantern_replica::{Certified, Event, MemoryReplica, Proposal, Witness, last_repair};
use lantern_round::{Refusal, ToAgent, ToRelay};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::network::{Frame, Party};

/// What an altered relay does differently. Everything that its honest code decides passes through.
pub trait Alteration {
    /// What to do instead of `output`.
    fn decide(&mut self, output: Output) -> Vec<Output> {
        vec![output]
    }

    /// What to send instead of `frame`.
    fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
        vec![(to, frame)]
    }

    /// What to take instead of `frame`.
    fn receive(&mut self, _from: Party, frame: Frame) -> Option<Frame> {
        Some(frame)
    }

    /// What else to do at this time.
    fn act(&mut self, _now_ms: u64) -> Vec<Output> {
        Vec::new()
    }
}

struct Honest;

impl Alteration for Honest {}

pub(crate) struct Relay {
    /// Of its rounds. The replica's own simulation has the wrong clocks of replicas.
    pub clock_ahead_ms: i64,
    pub alteration: Box<dyn Alteration>,
    pub carried_percent: u8,
    /// The offers that its processor handles in a second. Any other frame costs
    /// a twentieth of one. Other relays' frames go before agents', as on a real relay's socket.
    pub frames_per_s: Option<u64>,
    pub stretch: Stretch,
    pub outgoing: Vec<(Party, Frame)>,
    pub certified: Vec<(Shard, Certified)>,
    /// Every page that its rounds have chosen, published or not.
    pub chosen: Vec<Bytes>,
    pub replicas: BTreeMap<Shard, MemoryReplica>,
    core: Core,
    me: (RelayId, Arc<Identity>),
    directories: Arc<Directories>,
    sums: Sums,
    witness: Witness,
    /// From relays and from agents, each with when it came.
    waiting: [VecDeque<(u64, Party, Frame)>; 2],
    /// When the processor has done all that it has taken on.
    busy_until_us: u64,
    feeds: BTreeMap<(usize, Shard), Feed>,
    /// The version that each agent has, once it has said hello on its present link.
    greeted: BTreeMap<usize, u32>,
    stamps: BTreeMap<usize, [u8; 32]>,
    agents: Vec<PublicKey>,
    rng: StdRng,
}

impl Relay {
    pub fn new(
        keys: &Local,
        directories: Arc<Directories>,
        index: usize,
        now_ms: u64,
        rng: &mut StdRng,
    ) -> Self {
        let (id, identity) = (RelayId(index as u16), Arc::new(keys.relays[index].clone()));
        let found = |shard| {
            let (identity, directories) = (identity.clone(), Directories::clone(&directories));
            let replica =
                MemoryReplica::new(shard, id, identity, directories, rng.random(), now_ms);
            (shard, replica)
        };
        let replicas = keys.directory.shards_held_by(id).map(found).collect();
        let (me, mut rng) = ((id, identity), StdRng::from_rng(rng));
        Self {
            clock_ahead_ms: 0,
            alteration: Box::new(Honest),
            carried_percent: 100,
            frames_per_s: None,
            stretch: Stretch::NONE,
            outgoing: Vec::new(),
            certified: Vec::new(),
            chosen: Vec::new(),
            replicas,
            core: Core::new(id, directories.clone(), Sums::default(), now_ms, &mut rng),
            me,
            directories,
            sums: Sums::default(),
            witness: Witness::default(),
            waiting: Default::default(),
            busy_until_us: 0,
            feeds: BTreeMap::new(),
            greeted: BTreeMap::new(),
            stamps: BTreeMap::new(),
            agents: keys.organizers.iter().map(Identity::public_key).collect(),
            rng,
        }
    }

    /// After a loss of power.
    pub fn restart(&mut self, true_ms: u64) {
        let (me, directories, now_ms) = (self.me.0, self.directories.clone(), self.now_ms(true_ms));
        self.core = Core::new(me, directories, self.sums.clone(), now_ms, &mut self.rng);
        self.feeds.clear();
        (self.waiting, self.stretch) = Default::default();
        self.witness = Witness::default();
        (self.replicas.values_mut()).for_each(|it| it.restart(true_ms));
    }

    pub fn wipe(&mut self) {
        (self.sums, self.stamps) = Default::default();
        self.replicas.values_mut().for_each(MemoryReplica::wipe);
    }

    pub fn handle_directories(&mut self, directories: Arc<Directories>, true_ms: u64) {
        for (shard, replica) in &mut self.replicas {
            replica.set_directories(Directories::clone(&directories));
            if last_repair(&directories, *shard) != last_repair(&self.directories, *shard) {
                replica.restart(true_ms);
            }
        }
        for shard in directories.latest().shards_held_by(self.me.0) {
            self.replicas.entry(shard).or_insert_with(|| {
                let ((id, identity), all) = (self.me.clone(), Directories::clone(&directories));
                MemoryReplica::new(shard, id, identity, all, self.rng.random(), true_ms)
            });
        }
        self.directories = directories.clone();
        self.tell(Input::Directories(directories), true_ms);
    }

    fn feed_directories(&mut self) {
        for (agent, known) in &mut self.greeted {
            while let Some(next) = self.directories.to_pass_on(*known + 1) {
                *known += 1;
                (self.outgoing).push((
                    Party::Agent(*agent),
                    Frame::ToAgent(ToAgent::Directory(next)),
                ));
            }
        }
    }

    pub fn handle_link(&mut self, agent: usize, true_ms: u64) {
        self.feeds.retain(|(follower, _), _| *follower != agent);
        self.greeted.remove(&agent);
        self.tell(Input::AgentLinked(self.agents[agent]), true_ms);
    }

    pub fn tell(&mut self, input: Input, true_ms: u64) {
        (self.core).handle(input, self.now_ms(true_ms));
    }

    pub fn handle(&mut self, from: Party, frame: Frame, true_ms: u64) {
        let is_agents = matches!(from, Party::Agent(_));
        self.waiting[usize::from(is_agents)].push_back((true_ms, from, frame));
    }

    pub fn step(&mut self, true_ms: u64, step_ms: u64) {
        let statuses = (self.replicas.iter()).map(|(shard, it)| (*shard, it.status()));
        let statuses = Input::Replicas(statuses.collect());
        self.tell(statuses, true_ms);
        self.tell(Input::Carried(self.carried_percent), true_ms);
        self.busy_until_us = self.busy_until_us.max((true_ms - step_ms) * 1000);
        let mut longest_ms = 0;
        while self.busy_until_us < true_ms * 1000
            && let Some((came_ms, from, frame)) =
                self.waiting.iter_mut().find_map(VecDeque::pop_front)
        {
            longest_ms = longest_ms.max(true_ms - came_ms);
            let cost_us = match &frame {
                Frame::ToRelay(ToRelay::Offer { .. }) => 1_000_000,
                _ => 50_000,
            };
            self.busy_until_us += self.frames_per_s.map_or(0, |speed| cost_us / speed);
            if let Some(frame) = self.alteration.receive(from, frame) {
                self.take(from, frame, true_ms);
            }
        }
        let backlog_ms = self.waiting[1].front().map_or(0, |it| true_ms - it.0);
        let waits = Input::Waits {
            longest_ms: longest_ms.max(backlog_ms),
            backlog_ms,
        };
        self.tell(waits, true_ms);
        self.core.handle_time(self.now_ms(true_ms));
        while let Some(output) = self.core.poll_output() {
            if let Output::Propose { pages, .. } = &output {
                self.chosen.extend(pages.iter().cloned());
            }
            (self.alteration.decide(output).into_iter()).for_each(|it| self.carry_out(it, true_ms));
        }
        (self.alteration.act(true_ms).into_iter()).for_each(|it| self.carry_out(it, true_ms));
        self.step_replicas(true_ms);
        self.feed_directories();
    }

    fn take(&mut self, from: Party, frame: Frame, true_ms: u64) {
        match (from, frame) {
            (Party::Relay(relay), frame) => self.take_call(RelayId(relay as u16), frame, true_ms),
            (Party::Agent(agent), Frame::ToRelay(request)) => {
                self.take_request(agent, request, true_ms)
            }
            _ => {}
        }
    }

    fn take_call(&mut self, from: RelayId, frame: Frame, true_ms: u64) {
        match frame {
            Frame::Budget(message) => self.tell(Input::PeerBudget(from, message), true_ms),
            Frame::Raft(shard, message) => {
                if let Some(answers) =
                    (self.witness).handle(&self.directories, shard, from, &message)
                {
                    for (to, answer) in answers {
                        self.send(to.into(), Frame::Raft(shard, answer));
                    }
                } else if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.deliver(from, &message, true_ms);
                }
            }
            Frame::ToRelay(_) | Frame::ToAgent(_) => {}
        }
    }

    fn take_request(&mut self, agent: usize, request: ToRelay, true_ms: u64) {
        let key = self.agents[agent];
        match request {
            ToRelay::Hello { directory, .. } => {
                self.greeted.insert(agent, directory);
                let stamp = self.stamps.get(&agent).copied();
                self.send(
                    Party::Agent(agent),
                    Frame::ToAgent(ToAgent::Welcome { stamp }),
                );
            }
            ToRelay::Stamp(stamp) => _ = self.stamps.insert(agent, stamp),
            ToRelay::Follow { shard, from } => self.feed(agent, shard, Wanted::Receipts(from)),
            ToRelay::Watch { shard } => self.feed(agent, shard, Wanted::Numbers),
            ToRelay::Unfollow { shard } => drop(self.feeds.remove(&(agent, shard))),
            ToRelay::Offer {
                shard,
                round,
                offer,
            } => self.tell(Input::Offer(key, shard, round, offer), true_ms),
            ToRelay::Recall { shard, number } => {
                if let Some(certified) = self
                    .replicas
                    .get(&shard)
                    .and_then(|it| it.certified(number))
                {
                    let receipts = certified.receipts(&self.directories).expect("its own");
                    let frame = ToAgent::Recalled(receipts.of(&key));
                    self.send(Party::Agent(agent), Frame::ToAgent(frame));
                }
            }
            ToRelay::Budget(message) => self.tell(Input::AgentBudget(key, message), true_ms),
            _ => {}
        }
    }

    fn feed(&mut self, agent: usize, shard: Shard, wanted: Wanted) {
        let Some(replica) = self.replicas.get(&shard) else {
            return self.send(Party::Agent(agent), not_a_replica(shard));
        };
        let held = 0..replica.status().next_page.0;
        self.feeds.insert((agent, shard), Feed::new(wanted, held));
    }

    fn step_replicas(&mut self, true_ms: u64) {
        let (mut frames, mut held, mut removed) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (shard, replica) in &mut self.replicas {
            replica.set_stretch(self.stretch);
            for event in replica.poll(true_ms) {
                match event {
                    Event::Send { to, message } => {
                        frames.push((to.into(), Frame::Raft(*shard, message)))
                    }
                    Event::Certified(certified) => self.certified.push((*shard, certified)),
                    Event::Removed => removed.push(*shard),
                    _ => {}
                }
            }
            held.insert(*shard, 0..replica.status().next_page.0);
        }
        self.replicas.retain(|shard, _| !removed.contains(shard));
        for ((agent, shard), _) in self.feeds.extract_if(.., |it, _| removed.contains(&it.1)) {
            frames.push((Party::Agent(agent), not_a_replica(shard)));
        }
        for (&(agent, shard), feed) in &mut self.feeds {
            // A page that the replica has yet to fetch holds up the feed.
            let mut ahead = *feed;
            while let Some(due) = ahead.poll(held[&shard].clone()) {
                let frame = match due {
                    Due::Number(number) => ToAgent::Published { shard, number },
                    Due::Receipt(number) => match self.replicas[&shard].certified(number) {
                        Some(it) => {
                            let receipts = it.receipts(&self.directories).expect("its own");
                            ToAgent::Receipt(receipts.of(&self.agents[agent]))
                        }
                        None => break,
                    },
                };
                frames.push((Party::Agent(agent), Frame::ToAgent(frame)));
                *feed = ahead;
            }
        }
        (frames.into_iter()).for_each(|(to, frame)| self.send(to, frame));
    }

    fn carry_out(&mut self, output: Output, true_ms: u64) {
        match output {
            Output::Agent(key, frame) => {
                let agent = self.agents.iter().position(|it| *it == key);
                self.send(
                    Party::Agent(agent.expect("a listed key")),
                    Frame::ToAgent(frame),
                );
            }
            Output::Agents(frame) => {
                (0..self.agents.len())
                    .for_each(|it| self.send(Party::Agent(it), Frame::ToAgent(frame.clone())));
            }
            Output::Budget(to, message) => self.send(to.into(), Frame::Budget(message)),
            Output::Propose {
                shard,
                round,
                directory,
                pages: columns,
                placing,
            } => {
                let replica = self.replicas.get_mut(&shard).expect("it led the shard");
                let proposal = Proposal {
                    round,
                    directory,
                    columns,
                    attestation: None,
                    placing: Some(placing),
                };
                if let Err(cause) = replica.propose(proposal, true_ms) {
                    self.tell(Input::Refused(shard, round, cause), true_ms);
                }
            }
            Output::Draw(scale) => {
                let noise = scale.draw(&mut self.rng);
                self.tell(Input::Noise(noise), true_ms);
            }
            Output::Sums(sums) => self.sums = sums,
            Output::Stretch(stretch) => self.stretch = stretch,
            Output::Ended { .. } => {}
        }
    }

    fn send(&mut self, to: Party, frame: Frame) {
        self.outgoing.extend(self.alteration.send(to, frame));
    }

    fn now_ms(&self, true_ms: u64) -> u64 {
        true_ms.saturating_add_signed(self.clock_ahead_ms)
    }
}

fn not_a_replica(shard: Shard) -> Frame {
    let refusal = Refusal::NotAReplica;
    Frame::ToAgent(ToAgent::CannotFollow { shard, refusal })
}
