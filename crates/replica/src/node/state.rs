//! What a node holds, and the questions about it that all its parts ask.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{
    Directories, Identity, NextTurn, RelayId, Round, Settings, Shard, SignedDirectory,
};
use raft::eraftpb::HardState;
use raft::{RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::parts::{Leadership, Proof, Writes};
use super::reach::Reach;
use super::timing::{APPENDS_IN_FLIGHT, ELECTION_TICKS, HEARTBEAT_TICKS, MAX_ELECTION_TICKS};
use crate::allowance::Allowance;
use crate::backfill::Backfill;
use crate::certify::Certifier;
use crate::chain::Chain;
use crate::clock::{Now, ShardClock};
use crate::gate::Gate;
use crate::log::Log;
use crate::membership::{raft_id, relay_id};
use crate::message::{Body, CATCH_UP_BYTES};
use crate::patience::Patience;
use crate::position::Position;
use crate::recovery::{Standing, Successor, Trust};
use crate::repair;
use crate::scrub::Scrub;
use crate::store::{Image, Store};
use crate::watch::Watch;

#[derive(Clone)]
pub(crate) struct Setup {
    pub shard: Shard,
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub directories: Directories,
    /// The log is compacted every so many entries, and keeps as many again for slow followers.
    pub compact_every: u64,
}

pub(crate) struct Node<S> {
    pub(super) setup: Setup,
    pub(super) raft: RawNode<Log>,
    pub(super) store: S,
    pub(super) rng: ChaCha8Rng,
    pub(super) now: Now,
    pub(super) clock: ShardClock,
    pub(super) gate: Gate,
    pub(super) chain: Chain,
    /// Stands in for the chain's turn, from a repair until the next page.
    pub(super) recalled_turn: NextTurn,
    /// Earlier states of `chain`, oldest first, to which the log may be compacted.
    pub(super) checkpoints: VecDeque<Chain>,
    pub(super) certifier: Certifier,
    pub(super) signatures_due_ms: u64,
    /// Entries up to this index were committed before `certifier` began, and may have been signed.
    pub(super) maybe_signed_until: u64,
    /// Who sent each entry that is not yet applied, by index.
    pub(super) senders: BTreeMap<u64, RelayId>,
    /// How far each other follower has acknowledged the log, and in which term.
    pub(super) acknowledged: BTreeMap<RelayId, Position>,
    pub(super) backfill: Backfill,
    pub(super) scrub: Scrub,
    /// The version that the newest page in the archive names.
    pub(super) page_directory: Option<u32>,
    /// That page's round.
    pub(super) certified_round: Option<Round>,
    /// As in its reports.
    pub(super) may_have_forgotten: bool,
    pub(super) proof: Proof,
    pub(super) leadership: Leadership,
    pub(super) watch: Watch,
    pub(super) patience: Patience,
    pub(super) allowance: Allowance,
    pub(super) reach: Reach,
    /// When `chain.last_round` became known here.
    pub(super) last_commit_ms: u64,
    /// When this replica was last following a leader, or leading.
    pub(super) following_ms: Option<u64>,
    pub(super) challenge: u64,
    /// Voters that hold every page and have durably left us out, with the version of their group.
    pub(super) dismissed_by: BTreeMap<RelayId, u32>,
    /// When each relay that has left the group, and still runs, was last heard.
    pub(super) former: BTreeMap<RelayId, u64>,
    pub(super) writes: Writes,
    /// Sent by the next flush.
    pub(super) outgoing: Vec<(RelayId, Body)>,
    pub(super) witness_requests: Vec<(RelayId, Bytes)>,
    /// Owed a report by the next flush, and whether it asks for one back.
    pub(super) report_to: BTreeMap<RelayId, bool>,
}

/// The vote in `term` counts as spent.
pub(super) fn start_raft(me: RelayId, log: Log, term: u64, commit: u64) -> RawNode<Log> {
    let config = raft::Config {
        id: raft_id(me),
        applied: log.base.applied.index,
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
        term,
        vote: config.id,
        commit,
        ..HardState::default()
    });
    raft
}

impl<S: Store> Node<S> {
    pub fn new(
        setup: Setup,
        mut store: S,
        mut image: Image,
        mut rng: ChaCha8Rng,
        now: Now,
    ) -> Self {
        repair::apply(&setup.directories, setup.shard, &mut image, &mut store);
        let Image {
            promises,
            commit,
            log,
        } = image;
        let chain = log.base.clone();
        let raft = start_raft(setup.me, log, promises.term, commit);
        let mut backfill = Backfill::default();
        backfill.sweep_below(chain.next_page);
        let newest = store
            .pages()
            .next_back()
            .and_then(|number| store.get(number));
        let mut node = Self {
            recalled_turn: NextTurn::default(),
            gate: Gate::new(&promises, setup.me, rng.random(), now),
            may_have_forgotten: promises.trust != Trust::Sound,
            writes: Writes::new(promises),
            clock: ShardClock::default(),
            checkpoints: VecDeque::new(),
            certifier: Certifier::default(),
            signatures_due_ms: 0,
            maybe_signed_until: commit,
            senders: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            witness_requests: Vec::new(),
            certified_round: newest.as_ref().map(|page| page.round),
            page_directory: newest.and_then(|page| page.directory()),
            scrub: Scrub::default(),
            proof: Proof::default(),
            leadership: Leadership::default(),
            watch: Watch::default(),
            patience: Patience::default(),
            allowance: Allowance::default(),
            reach: Reach::default(),
            last_commit_ms: now.steady_ms,
            following_ms: None,
            challenge: rng.random(),
            dismissed_by: BTreeMap::new(),
            former: BTreeMap::new(),
            outgoing: Vec::new(),
            report_to: BTreeMap::new(),
            setup,
            raft,
            store,
            rng,
            now,
            chain,
            backfill,
        };
        node.recall_turn();
        node
    }

    pub fn store(&self) -> &S {
        &self.store
    }

    #[cfg(test)]
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The rounds of a disputed page that `leader` sent and of those built on it, unless they are certified.
    #[cfg(test)]
    pub fn disputed_rounds_from(&self, leader: RelayId) -> Vec<Round> {
        let dispute = (self.certifier.dissent.first).filter(|it| it.sent_by == Some(leader));
        dispute.map_or(Vec::new(), |it| self.certifier.rounds_from(it.page.0))
    }

    /// A version that repairs the shard takes effect only in a new node.
    pub fn set_directories(&mut self, directories: Directories) {
        self.setup.directories = directories;
    }

    /// A leader's invitation must reach the agents within half a round.
    pub(super) fn clock_tolerance_ms(&self) -> u64 {
        u64::from(self.settings().round_ms / 3).max(300)
    }

    pub(super) fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub(super) fn leader(&self) -> Option<RelayId> {
        let raft = &self.raft.raft;
        let in_touch = raft.election_elapsed < ELECTION_TICKS && !self.writes.is_stalled();
        relay_id(raft.leader_id).filter(|_| in_touch)
    }

    /// The next page number if the whole log were committed.
    pub(super) fn pages_logged(&self) -> u64 {
        self.chain.next_page + self.log().proposals_after(self.chain.applied.index).count() as u64
    }

    pub(super) fn log(&self) -> &Log {
        self.raft.store()
    }

    /// Only the parts that no directory version can change may be read from here.
    pub(super) fn settings(&self) -> &Settings {
        &self.setup.directories.latest().settings
    }

    /// The longer of the gap between pages that is in force, and that of the last page.
    pub(super) fn page_gap_ms(&self) -> u64 {
        let directories = &self.setup.directories;
        let in_force = directories.at_time(self.clock.wall_ms(self.now));
        let last = directories
            .version(self.chain.directory)
            .unwrap_or(in_force);
        (in_force.settings.page_gap_ms()).max(last.settings.page_gap_ms())
    }

    /// The shard's replicas in directory `version` and all later ones.
    pub(super) fn listed_since(&self, version: u32) -> impl Iterator<Item = RelayId> {
        self.replicas_in(self.versions_since(version))
    }

    /// The same, without versions that a later one has made void.
    pub(super) fn wanted_since(&self, version: u32) -> impl Iterator<Item = RelayId> {
        let holds = move |it: &&SignedDirectory| it.version == version || self.stands(it);
        self.replicas_in(self.versions_since(version).filter(holds))
    }

    /// Those to whom a version after `version` may have given a vote, by our clock or the shard's.
    pub(super) fn successors_of(&self, version: u32) -> Vec<Successor> {
        let now_ms = self.now.wall_ms.max(self.clock.wall_ms(self.now));
        let in_force = self.setup.directories.at_time(now_ms);
        let now = in_force.settings.round_at(now_ms).max(in_force.activation);
        let is_due = |it: &&SignedDirectory| it.version > version && it.activation <= now;
        let mut successors = Vec::new();
        for later in self.versions_since(version).filter(is_due) {
            successors.extend(later.replicas(self.setup.shard).iter().map(|&id| {
                let standing = match in_force.replicas(self.setup.shard).contains(&id) {
                    true => Standing::Listed,
                    false if self.stands(later) => Standing::Replaced,
                    false => Standing::Withdrawn,
                };
                Successor { id, standing }
            }));
        }
        successors
    }

    fn stands(&self, directory: &SignedDirectory) -> bool {
        self.setup.directories.at(directory.activation).version == directory.version
    }

    fn versions_since(&self, version: u32) -> impl Iterator<Item = &SignedDirectory> {
        let newest_first = self.setup.directories.iter().rev();
        newest_first.take_while(move |it| it.version >= version)
    }

    fn replicas_in<'a>(
        &self,
        versions: impl Iterator<Item = &'a SignedDirectory>,
    ) -> impl Iterator<Item = RelayId> {
        versions
            .flat_map(|directory| directory.replicas(self.setup.shard))
            .copied()
    }

    /// The other relays that are, or may by now be, in the group.
    pub(super) fn peers(&self) -> BTreeSet<RelayId> {
        let membership = &self.chain.membership;
        membership
            .everyone()
            .chain(self.listed_since(membership.version))
            .filter(|&id| id != self.setup.me)
            .collect()
    }

    pub(super) fn broadcast(&mut self, body: &Body) {
        let copies = self.peers().into_iter().map(|peer| (peer, body.clone()));
        self.outgoing.extend(copies);
    }
}
