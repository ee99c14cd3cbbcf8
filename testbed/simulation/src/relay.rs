//! A relay's rounds and replicas, wired as the process wires them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::founding::Local;
use lantern_protocol::{
    CertifiedReceipt, Directories, Identity, PageNumber, PublicKey, RelayId, Round, Shard,
};
use lantern_replica::{Certified, Event, MemoryReplica, Role, Witness};
use lantern_round::relay::{Leadership, Output, Rounds, Surroundings};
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

    /// What it makes the pace.
    fn columns(&self, pace: u16) -> u16 {
        pace
    }
}

struct Honest;

impl Alteration for Honest {}

pub(crate) struct Relay {
    /// Of its rounds. The replica's own simulation has the wrong clocks of replicas.
    pub clock_ahead_ms: i64,
    pub alteration: Box<dyn Alteration>,
    pub outgoing: Vec<(Party, Frame)>,
    pub certified: Vec<(Shard, Certified)>,
    /// Every page that its rounds have chosen, published or not.
    pub chosen: Vec<Bytes>,
    pub rounds: Rounds,
    id: RelayId,
    identity: Arc<Identity>,
    directories: Arc<Directories>,
    replicas: BTreeMap<Shard, MemoryReplica>,
    witness: Witness,
    /// For each agent and shard that it follows, the next receipt, and whether it only watches.
    feeds: BTreeMap<(usize, Shard), (u64, bool)>,
    agents: Vec<PublicKey>,
    rng: StdRng,
}

struct Around {
    now_ms: u64,
    leading: Vec<(Shard, Leadership)>,
    columns: u16,
}

impl Surroundings for Around {
    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn leading(&self) -> Vec<(Shard, Leadership)> {
        self.leading.clone()
    }

    fn columns(&self, _: Shard, _: Round) -> u16 {
        self.columns
    }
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
            let directories = Directories::clone(&directories);
            (
                shard,
                MemoryReplica::new(
                    shard,
                    id,
                    identity.clone(),
                    directories,
                    rng.random(),
                    now_ms,
                ),
            )
        };
        Self {
            clock_ahead_ms: 0,
            alteration: Box::new(Honest),
            outgoing: Vec::new(),
            certified: Vec::new(),
            chosen: Vec::new(),
            replicas: keys.directory.shards_held_by(id).map(found).collect(),
            rounds: Rounds::new(id, identity.clone(), directories.clone(), now_ms),
            id,
            identity,
            directories,
            witness: Witness::default(),
            feeds: BTreeMap::new(),
            agents: keys.organizers.iter().map(Identity::public_key).collect(),
            rng: StdRng::from_rng(rng),
        }
    }

    /// After a loss of power.
    pub fn restart(&mut self, true_ms: u64) {
        let (identity, directories) = (self.identity.clone(), self.directories.clone());
        self.rounds = Rounds::new(self.id, identity, directories, self.now_ms(true_ms));
        self.feeds.clear();
        self.witness = Witness::default();
        self.replicas
            .values_mut()
            .for_each(|it| it.restart(true_ms));
    }

    pub fn handle_link(&mut self, agent: usize, true_ms: u64) {
        self.feeds.retain(|(follower, _), _| *follower != agent);
        self.rounds
            .handle_linked(self.agents[agent], self.now_ms(true_ms));
    }

    pub fn handle(&mut self, from: Party, frame: Frame, true_ms: u64) {
        match (from, self.alteration.receive(from, frame)) {
            (Party::Relay(relay), Some(Frame::Round(message))) => {
                let around = self.around(true_ms);
                (self.rounds).handle_peer(RelayId(relay as u16), message, &around, &mut self.rng);
            }
            (Party::Relay(relay), Some(Frame::Raft(shard, message))) => {
                let from = RelayId(relay as u16);
                if let Some(answers) =
                    (self.witness).handle(&self.directories, shard, from, &message)
                {
                    for (to, answer) in answers {
                        self.send(Party::Relay(to.0.into()), Frame::Raft(shard, answer));
                    }
                } else if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.deliver(from, &message, true_ms);
                }
            }
            (Party::Agent(agent), Some(Frame::ToRelay(request))) => match request {
                ToRelay::Offer {
                    shard,
                    round,
                    offer,
                } => self
                    .rounds
                    .handle_offer(self.agents[agent], shard, round, offer),
                ToRelay::Follow { shard, from } => self.feed(agent, shard, from, false),
                ToRelay::Watch { shard } => self.feed(agent, shard, None, true),
                ToRelay::Unfollow { shard } => drop(self.feeds.remove(&(agent, shard))),
                ToRelay::Hello { .. } | ToRelay::Budget(_) | ToRelay::Stamp(_) => {}
            },
            _ => {}
        }
    }

    fn feed(&mut self, agent: usize, shard: Shard, from: Option<PageNumber>, watches: bool) {
        let newest = self.replicas[&shard].status().next_page.0.saturating_sub(1);
        let next = from.map_or(newest, |page| page.0);
        self.feeds.insert((agent, shard), (next, watches));
    }

    pub fn step(&mut self, true_ms: u64) {
        self.rounds
            .handle_time(&self.around(true_ms), &mut self.rng);
        while let Some(output) = self.rounds.poll_output() {
            if let Output::Propose { pages, .. } = &output {
                self.chosen.extend(pages.iter().cloned());
            }
            (self.alteration.decide(output).into_iter()).for_each(|it| self.carry_out(it, true_ms));
        }
        let mut frames = Vec::new();
        for (shard, replica) in &mut self.replicas {
            for event in replica.poll(true_ms) {
                match event {
                    Event::Send { to, message } => {
                        frames.push((Party::Relay(to.0.into()), Frame::Raft(*shard, message)))
                    }
                    Event::Certified(certified) => self.certified.push((*shard, certified)),
                    _ => {}
                }
            }
        }
        for ((agent, shard), (next, watches)) in &mut self.feeds {
            while let Some(Certified { receipt, .. }) =
                self.replicas[shard].certified(PageNumber(*next))
            {
                let receipt: CertifiedReceipt = postcard::from_bytes(&receipt).expect("its own");
                let (shard, number) = (*shard, receipt.receipt.number);
                let frame = match watches {
                    true => ToAgent::Published { shard, number },
                    false => ToAgent::Receipt(receipt),
                };
                frames.push((Party::Agent(*agent), Frame::ToAgent(frame)));
                *next += 1;
            }
        }
        frames
            .into_iter()
            .for_each(|(to, frame)| self.send(to, frame));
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
            Output::Peer(to, message) => {
                self.send(Party::Relay(to.0.into()), Frame::Round(message))
            }
            Output::Propose {
                shard,
                round,
                pages,
                attestation,
            } => {
                let replica = self.replicas.get_mut(&shard).expect("it led the shard");
                if replica
                    .propose(round, pages, attestation.map(|it| *it), true_ms)
                    .is_err()
                {
                    self.rounds
                        .handle_refusal(shard, round, Refusal::NoMajority);
                }
            }
            Output::Resign(shard) => self
                .replicas
                .get_mut(&shard)
                .expect("it led the shard")
                .resign(),
            Output::Ended { .. } => {}
        }
    }

    fn send(&mut self, to: Party, frame: Frame) {
        self.outgoing.extend(self.alteration.send(to, frame));
    }

    fn around(&self, true_ms: u64) -> Around {
        let statuses = self
            .replicas
            .iter()
            .map(|(shard, it)| (*shard, it.status()));
        let leading = statuses
            .filter(|(_, status)| status.role == Role::Leader)
            .map(|(shard, status)| {
                (
                    shard,
                    Leadership {
                        last_committed: status.last_round,
                        can_commit: status.refusal.is_none(),
                    },
                )
            });
        Around {
            now_ms: self.now_ms(true_ms),
            leading: leading.collect(),
            columns: self
                .alteration
                .columns(self.directories.latest().settings.pace),
        }
    }

    fn now_ms(&self, true_ms: u64) -> u64 {
        true_ms.saturating_add_signed(self.clock_ahead_ms)
    }
}
