//! A leader that has been stopped, and whose messages the test now writes.

use bytes::Bytes;
use lantern_protocol::{Hash, RelayId, Round};

use crate::chain::{Chain, Command};
use crate::log::Entry;
use crate::message::{Body, Envelope, RaftMessage};
use crate::proposal::Proposal;
use crate::recovery::Report;
use crate::simulation::network::Packet;
use crate::simulation::scenarios::{Outcome, running_among};
use crate::simulation::world::{DAY_MS, ROUND_MS, World};

pub const DAY_ROUNDS: u64 = DAY_MS as u64 / ROUND_MS;

/// The numbers of replicas that each lie is told to.
pub const SIZES: [u8; 3] = [5, 6, 4];

pub struct Liar {
    pub world: World,
    /// One of its last honest messages, whose body it swaps.
    pub envelope: Envelope,
    pub report: Report,
    /// As it was before the first lie.
    pub chain: Chain,
    /// The followers that it talks to.
    pub audience: Vec<usize>,
    /// The version and the head of each page that it has made for the next number.
    pub rivals: Vec<(u32, Hash)>,
    /// Whether it sends its signatures on those.
    pub signs: bool,
    /// The only follower to which it confirms them, if not to all.
    pub confirms_to: Option<usize>,
    /// Whether it calls them committed in a message of its own.
    pub commits_later: bool,
}

impl Liar {
    pub fn new() -> Self {
        Self::seeded(1)
    }

    pub fn seeded(seed: u64) -> Self {
        Self::among(5, seed)
    }

    pub fn among(replicas: u8, seed: u64) -> Self {
        let mut world = running_among(replicas, seed);
        world.proposing = false;
        world.run_for(ROUND_MS).unwrap();
        let mut envelope = loop {
            world.run_for(1).unwrap();
            if let Some(packet) = world.network.receive(u64::MAX).filter(|p| p.from == 0) {
                break Envelope::decode(&packet.bytes).unwrap();
            }
        };
        envelope.wall_ms += DAY_MS as u64;
        let report = world.machines[0].node.as_ref().unwrap().report();
        let chain = world.machines[0].node.as_ref().unwrap().chain().clone();
        world.kill(0);
        world.machines[0].removed = true;
        Self {
            world,
            envelope,
            report,
            chain,
            audience: (1..replicas.into()).collect(),
            rivals: Vec::new(),
            signs: true,
            confirms_to: None,
            commits_later: false,
        }
    }

    pub fn send(&mut self, body: Body) -> Outcome {
        self.post(body);
        self.world.run_for(20)
    }

    pub fn post(&mut self, body: Body) {
        self.envelope.body = body;
        for &to in &self.audience {
            let bytes = self.envelope.encode();
            let packet = Packet { from: 0, to, bytes };
            self.world.network.deliver_at(packet, 0);
        }
    }

    pub fn say(&mut self, message: RaftMessage) -> Outcome {
        let term = self.report.term;
        self.send(Body::Raft { term, message })
    }

    /// Says once that these replicas have started so many times. It keeps to a start of its own.
    pub fn forge_starts(&mut self, starts: impl IntoIterator<Item = (u16, u64)>) -> Outcome {
        let (setup, mut truth) = (self.world.setup_of(0), self.envelope.incarnations.clone());
        for (relay, count) in starts {
            (self.envelope.incarnations).forge(&setup, RelayId(relay), count);
            if relay == 0 {
                truth.forge(&setup, RelayId(0), count);
            }
        }
        let outcome = self.say(RaftMessage::Alive);
        self.envelope.incarnations = truth;
        outcome
    }

    /// Appends an entry and calls it committed.
    pub fn commit(&mut self, command: Command) -> Outcome {
        self.append(command, self.report.last.index + 1)
    }

    pub fn append(&mut self, command: Command, commit: u64) -> Outcome {
        let Report { term, last, .. } = self.report;
        self.report.last.index += 1;
        self.say(RaftMessage::Append {
            previous: last,
            entries: vec![Entry { term, command }],
            commit,
        })
    }

    pub fn proposal(&mut self, ahead_rounds: u64, directory: u32, columns: Bytes) -> Proposal {
        let round = Round(self.world.clock_of(0).wall_ms / ROUND_MS + ahead_rounds);
        self.world.checker.proposed(round, columns.clone());
        Proposal {
            round,
            directory,
            columns: vec![columns],
            attestation: None,
            placing: None,
        }
    }

    pub fn publish(&mut self, ahead_rounds: u64, directory: u32) -> Outcome {
        let proposal = self.proposal(ahead_rounds, directory, Bytes::new());
        self.commit(Command::Publish(proposal))
    }

    pub fn chain_of(&self, index: usize) -> Chain {
        let node = self.world.machines[index].node.as_ref();
        node.unwrap().chain().clone()
    }

    /// Sends the true state, altered and placed after everything in the followers' logs.
    pub fn send_snapshot(&mut self, alter: impl FnOnce(&mut Chain)) -> Outcome {
        let mut chain = self.chain_of(1);
        chain.applied.index += 1_000;
        alter(&mut chain);
        (0..20).try_for_each(|_| self.say(RaftMessage::Snapshot(chain.clone())))
    }

    /// Signs a version that replaces the liar, and tells everyone.
    pub fn denounce(&mut self, after_rounds: u64) {
        self.world.replace(0, after_rounds);
        (0..=self.world.listed().len()).for_each(|index| self.world.spread_directories(index));
    }

    pub fn replace(mut self) -> Outcome {
        self.denounce(0);
        self.world.settle()
    }
}
