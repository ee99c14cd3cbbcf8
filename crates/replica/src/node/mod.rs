//! One replica's decisions. Time and randomness come in as arguments and storage is a trait.
//!
//! The caller feeds any number of inputs ([`Node::handle_message`], [`Node::propose`] and
//! [`Node::tick`] every [`TICK_MS`]) and then calls [`Node::flush`], which writes what they changed
//! and only then lets out what depends on it.

mod elections;
mod flush;
mod gate;
mod leading;
mod pages;
mod screen;
mod status;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lantern_protocol::{Directories, Identity, RelayId, Settings, Shard};
use raft::eraftpb::HardState;
use raft::{RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use self::elections::{ELECTION_TICKS, HEARTBEAT_TICKS, MAX_ELECTION_TICKS};
use self::flush::Writes;
use self::gate::Gate;
use self::leading::Leadership;
use self::screen::Proof;
use crate::backfill::Backfill;
use crate::certify::Certifier;
use crate::chain::Chain;
use crate::clock::{Now, ShardClock};
use crate::log::Log;
use crate::membership::{raft_id, relay_id};
use crate::message::{Body, CATCH_UP_BYTES, Envelope};

use crate::store::{Image, Store};

pub(crate) const TICK_MS: u64 = 50;
/// Appends on their way to one follower, each of up to [`CATCH_UP_BYTES`].
const APPENDS_IN_FLIGHT: usize = 4;

/// How far a replica may trail and still count as level: entries are always in flight.
const LEVEL_WITHIN: u64 = 2;

pub(crate) struct Setup {
    pub shard: Shard,
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub directories: Directories,
    /// The log is compacted every so many entries, and keeps as many again for slow followers.
    pub compact_every: u64,
}

pub(crate) struct Node<S> {
    setup: Setup,
    raft: RawNode<Log>,
    store: S,
    rng: ChaCha8Rng,
    now: Now,
    clock: ShardClock,
    gate: Gate,
    chain: Chain,
    /// Earlier states of `chain`, oldest first, to which the log may be compacted.
    checkpoints: VecDeque<Chain>,
    certifier: Certifier,
    signatures_due_ms: u64,
    backfill: Backfill,
    proof: Proof,
    leadership: Leadership,
    /// When `chain.last_round` became known here.
    last_commit_ms: u64,
    /// When this replica was last following a leader, or leading.
    following_ms: Option<u64>,
    challenge: u64,
    /// Voters that have durably left us out of the group.
    dismissed_by: BTreeSet<RelayId>,
    writes: Writes,
    /// Sent by the next flush.
    outbox: Vec<(RelayId, Body)>,
    /// Owed a report by the next flush, and whether it asks for one back.
    report_to: BTreeMap<RelayId, bool>,
}

impl<S: Store> Node<S> {
    pub fn new(setup: Setup, store: S, image: Image, mut rng: ChaCha8Rng, now: Now) -> Self {
        let Image {
            promises,
            commit,
            log,
        } = image;
        let chain = log.base.clone();
        let config = raft::Config {
            id: raft_id(setup.me),
            applied: chain.applied.index,
            election_tick: ELECTION_TICKS,
            max_election_tick: MAX_ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_size_per_msg: CATCH_UP_BYTES as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            check_quorum: true,
            pre_vote: true,
            ..raft::Config::default()
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = RawNode::new(&config, log, &silent).expect("the configuration is valid");
        raft.raft.load_state(&HardState {
            term: promises.term,
            vote: config.id,
            commit,
            ..HardState::default()
        });
        let mut backfill = Backfill::default();
        backfill.sweep_below(chain.next_page);
        Self {
            gate: Gate::new(&promises, setup.me, rng.random(), now),
            writes: Writes::new(promises),
            clock: ShardClock::default(),
            checkpoints: VecDeque::new(),
            certifier: Certifier::default(),
            signatures_due_ms: 0,
            proof: Proof::default(),
            leadership: Leadership::default(),
            last_commit_ms: now.steady_ms,
            following_ms: None,
            challenge: rng.random(),
            dismissed_by: BTreeSet::new(),
            outbox: Vec::new(),
            report_to: BTreeMap::new(),
            setup,
            raft,
            store,
            rng,
            now,
            chain,
            backfill,
        }
    }

    pub fn store(&self) -> &S {
        &self.store
    }

    #[cfg(test)]
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn set_directories(&mut self, directories: Directories) {
        self.setup.directories = directories;
    }

    /// Anything malformed, stale or from a stranger is dropped.
    pub fn handle_message(&mut self, from: RelayId, bytes: &[u8], now: Now) {
        self.now = now;
        if self.writes.is_stalled() || from == self.setup.me {
            return;
        }
        let Some(Envelope {
            mut incarnations,
            wall_ms,
            body,
        }) = Envelope::decode(bytes)
        else {
            return tracing::debug!(shard = %self.setup.shard, %from, "dropped a malformed message");
        };
        // Even a relay that has left the group gets our report, which is how it learns so.
        if let Body::Report {
            wants_reply: true, ..
        } = body
        {
            self.report_to.entry(from).or_default();
        }
        if !self.peers().contains(&from) {
            return;
        }
        let limit = self.counter_limit();
        incarnations.retain(|relay, count| count <= limit && self.was_ever_listed(relay));
        let fresh = self.compare_incarnations(from, &incarnations);
        let membership = &self.chain.membership;
        if fresh && (membership.votes(from) || membership.voters.is_empty()) {
            self.clock.observe(from, wall_ms, now);
        }
        match body {
            Body::Raft { term, .. } if term > limit => {}
            Body::Report { report, .. } if report.term > limit => {}
            Body::Raft { term, message } if fresh => self.handle_raft(from, term, message),
            Body::Report { report, .. } => self.handle_report(from, report, fresh),
            Body::Raft { .. } => {}
            Body::Signatures { number, signatures } => {
                self.handle_signatures(from, number, signatures)
            }
            Body::Fetch(numbers) => self.handle_fetch(from, &numbers),
            Body::Pages(rounds) => self.handle_pages(rounds),
        }
    }

    pub fn tick(&mut self, now: Now) {
        self.now = now;
        if self.writes.is_stalled() {
            return;
        }
        self.clock.tick(now, self.clock_tolerance_ms());
        self.tick_gate();
        self.tick_elections();
        self.tick_leadership();
        self.tick_pages();
    }

    /// An opener's key must reach the agents within half a round.
    fn clock_tolerance_ms(&self) -> u64 {
        u64::from(self.settings().round_ms / 3).max(300)
    }

    fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn leader(&self) -> Option<RelayId> {
        let raft = &self.raft.raft;
        let in_touch = raft.election_elapsed < ELECTION_TICKS && !self.writes.is_stalled();
        relay_id(raft.leader_id).filter(|_| in_touch)
    }

    /// The next page number if the whole log were committed.
    fn pages_logged(&self) -> u64 {
        self.chain.next_page + self.log().proposals_after(self.chain.applied.index).count() as u64
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    /// Only the parts that no directory version can change may be read from here.
    fn settings(&self) -> &Settings {
        &self.setup.directories.latest().settings
    }

    /// The shard's replicas in directory `version` and all later ones.
    fn listed_since(&self, version: u32) -> impl Iterator<Item = RelayId> {
        let newer = self
            .setup
            .directories
            .iter()
            .rev()
            .take_while(move |d| d.version >= version);
        newer
            .flat_map(|directory| directory.replicas(self.setup.shard))
            .copied()
    }

    /// The other relays that are, or may by now be, in the group.
    fn peers(&self) -> BTreeSet<RelayId> {
        let membership = &self.chain.membership;
        membership
            .everyone()
            .chain(self.listed_since(membership.version))
            .filter(|&id| id != self.setup.me)
            .collect()
    }

    fn broadcast(&mut self, body: &Body) {
        let copies = self.peers().into_iter().map(|peer| (peer, body.clone()));
        self.outbox.extend(copies);
    }
}
