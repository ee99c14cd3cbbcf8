//! The Raft group as this replica sees it: the log, the peers and the time.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::planted::Flaw;
use lantern_protocol::{RelayId, Round, SignedDirectory, Stretch};
use raft::eraftpb::HardState;
use raft::{INVALID_ID, RaftLog, RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::timing::{APPENDS_IN_FLIGHT, ELECTION_TICKS, MAX_ELECTION_TICKS, MAX_UNCERTIFIED};
use crate::chain::Chain;
use crate::clock::{Now, ShardClock};
use crate::gate::Gate;
use crate::log::Log;
use crate::membership::{majority, raft_id, relay_id};
use crate::message::CATCH_UP_BYTES;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::{Report, Trust};
use crate::retention::fewest_kept_pages;
use crate::setup::Setup;
use crate::store::Image;

/// Relays give a round up this many rounds after its offer time.
const EXPIRY_ROUNDS: u64 = 2;
/// A relay that keeps something waiting for this much of the time cannot trust its own timings.
const BEHIND_PERCENT: u8 = 25;

pub(super) struct Group {
    pub setup: Setup,
    pub raft: RawNode<Log>,
    pub chain: Chain,
    pub gate: Gate,
    pub heard_ms: BTreeMap<RelayId, u64>,
    pub now: Now,
    pub clock: ShardClock,
    /// When `chain.last_round` became known here.
    pub last_commit_ms: u64,
    /// How long our own disk takes for a sync.
    pub sync_ms: u64,
    pub own_stretch: Stretch,
    /// For how much of the last seconds our relay has kept something waiting.
    pub behind_percent: u8,
    pub rng: ChaCha8Rng,
}

/// The vote in `term` counts as spent.
fn start_raft(me: RelayId, log: Log, term: u64, commit: u64) -> RawNode<Log> {
    let config = raft::Config {
        id: raft_id(me),
        applied: log.base.applied.index,
        election_tick: ELECTION_TICKS,
        max_election_tick: MAX_ELECTION_TICKS,
        heartbeat_tick: ELECTION_TICKS - 1,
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

impl Group {
    pub fn new(setup: Setup, image: Image, mut rng: ChaCha8Rng, now: Now) -> Self {
        let promises = image.promises;
        let memory = (promises.trust, promises.incarnations);
        Self {
            chain: image.log.base.clone(),
            raft: start_raft(setup.me, image.log, promises.term, image.commit),
            gate: Gate::new(&setup, memory, rng.random(), now),
            heard_ms: BTreeMap::new(),
            clock: ShardClock::default(),
            last_commit_ms: now.steady_ms,
            sync_ms: 0,
            own_stretch: Stretch::NONE,
            behind_percent: 0,
            setup,
            now,
            rng,
        }
    }

    /// Starts Raft again on another log, as if it had come from an old disk.
    pub fn go_back_to(&mut self, log: Log, commit: u64) {
        self.chain = log.base.clone();
        self.raft = start_raft(self.setup.me, log, self.term(), commit);
        self.begin_again();
    }

    /// Takes a newer start, which must pass the gate.
    pub fn begin_again(&mut self) {
        let trust = self.gate.trust.min(Trust::Unproven);
        let memory = (trust, self.gate.incarnations.clone());
        self.gate = Gate {
            may_have_forgotten: self.gate.may_have_forgotten,
            began_as_copy: self.gate.began_as_copy,
            started_ms: self.gate.started_ms,
            ..Gate::new(&self.setup, memory, self.rng.random(), self.now)
        };
        self.step_down();
        self.raft.raft.msgs.clear();
    }

    pub fn step_down(&mut self) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term, INVALID_ID);
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn is_sound(&self) -> bool {
        self.gate.trust == Trust::Sound
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<RelayId> {
        let raft = &self.raft.raft;
        relay_id(raft.leader_id).filter(|_| raft.election_elapsed < ELECTION_TICKS)
    }

    /// To whom this leader is handing over.
    pub fn successor(&self) -> Option<RelayId> {
        self.raft.raft.lead_transferee.and_then(relay_id)
    }

    /// As of the last flush.
    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn raft_log(&self) -> &RaftLog<Log> {
        &self.raft.raft.raft_log
    }

    pub fn has_entry(&self, at: Position) -> bool {
        self.raft_log().match_term(at.index, at.term)
    }

    pub fn unapplied_rounds(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.log().proposals_after(self.chain.applied.index)
    }

    pub fn uncommitted_rounds(&self) -> impl Iterator<Item = (&Proposal, Position)> {
        let committed = self.raft_log().committed;
        let entries = self.log().after(committed).iter().zip(committed + 1..);
        entries.filter_map(|(entry, index)| Some((entry.proposal()?, entry.at(index))))
    }

    /// The next page number if the whole log were committed.
    pub fn pages_logged(&self) -> u64 {
        self.chain.next_page + self.unapplied_rounds().count() as u64
    }

    pub fn logged_round(&self) -> Option<Round> {
        let unapplied = self.log().after(self.chain.applied.index).iter();
        unapplied.fold(self.chain.last_round, |last, it| {
            it.command.round_after(last, self.setup.settings())
        })
    }

    /// Whether the log ends in a round that is yet to come, by our own clock and by a majority's.
    pub fn must_go_back(&self) -> bool {
        let (settings, last) = (self.setup.settings(), self.chain.last_round);
        let before_ms = self.clock.unpassed_ms(self.majority(), self.now);
        let round = settings.round_at(before_ms.max(self.now.wall_ms));
        last == self.logged_round() && last.is_some_and(|it| settings.may_go_back(it, round))
    }

    /// Bounds the log's memory when rounds are committed and cannot be certified.
    pub fn max_logged_rounds(&self) -> u64 {
        4 * self.setup.compact_every + 2 * MAX_UNCERTIFIED
    }

    /// In pages, of the versions under which a round may still be published.
    pub fn shortest_retention(&self) -> u64 {
        let (version, since) = (self.chain.membership.version, self.chain.last_round);
        fewest_kept_pages(&self.setup.directories, version, since.unwrap_or_default())
    }

    /// The other relays that are, or may by now be, in the group.
    pub fn peers(&self) -> BTreeSet<RelayId> {
        let membership = &self.chain.membership;
        let all = (membership.everyone()).chain(self.setup.listed_since(membership.version));
        // A voter that has come as far and is still in the swap shows that its end may have been a lie.
        let dissenting = self.gate.reports().filter(|(id, it)| {
            membership.votes(*id)
                && it.membership.version == membership.version
                && it.commit.index >= self.chain.applied.index
        });
        let all = all.chain(dissenting.flat_map(|(_, it)| it.membership.outgoing.iter().copied()));
        all.filter(|&id| id != self.setup.me).collect()
    }

    pub fn majority(&self) -> usize {
        majority(self.chain.membership.voters.len())
    }

    /// Our own, or that of the slowest replica that a majority needs.
    pub fn stretch(&self) -> Stretch {
        if self
            .gate
            .reports()
            .all(|it| it.1.stretch <= self.own_stretch)
        {
            return self.own_stretch;
        }
        let theirs = self.gate.reports().map(|(_, it)| it.stretch);
        Stretch::of_quickest(self.majority() - 1, theirs).max(self.own_stretch)
    }

    pub fn is_behind(&self) -> bool {
        self.behind_percent >= BEHIND_PERCENT
    }

    pub fn reaches_a_majority(&self) -> bool {
        self.is_majority(true, |_, _| true)
    }

    /// Whether those that agree could elect a leader, which in a swap takes a majority of each set.
    pub fn is_majority(&self, own: bool, agrees: impl Fn(RelayId, &Report) -> bool) -> bool {
        let membership = &self.chain.membership;
        let counts = |voter: &&RelayId| match self.gate.report_of(**voter) {
            _ if **voter == self.setup.me => own,
            // One that does not hear us would answer no candidacy of ours.
            report => report.is_some_and(|it| it.echo.is_some() && agrees(**voter, it)),
        };
        let has_majority =
            |set: &[RelayId]| set.iter().filter(counts).count() >= majority(set.len());
        has_majority(&membership.voters)
            && (membership.outgoing.is_empty() || has_majority(&membership.outgoing))
    }

    /// The shard's time.
    pub fn wall_ms(&self) -> u64 {
        self.clock.wall_ms(self.now)
    }

    pub fn credible_ms(&self) -> u64 {
        self.clock.credible_ms(self.now)
    }

    pub fn in_force(&self) -> &SignedDirectory {
        self.setup.directories.at_time(self.wall_ms())
    }

    /// The replicas in the directory now in force, most preferred first.
    pub fn preferred_leaders(&self) -> &[RelayId] {
        self.in_force().replicas(self.setup.shard)
    }

    /// The longer of the gap between pages that is in force, and that of the last page.
    pub fn page_gap_ms(&self) -> u64 {
        let last = self.setup.directories.version(self.chain.directory);
        let gap_ms = |it: &SignedDirectory| it.settings.page_gap_ms();
        gap_ms(self.in_force()).max(last.map_or(0, gap_ms))
    }

    /// A leader's invitation must reach the agents within half a round. Readings that have waited
    /// at either end look behind.
    pub fn clock_tolerance_ms(&self) -> u64 {
        u64::from(self.setup.settings().round_ms / 3).max(300)
            + self.stretch().extra_ms(2 * Stretch::USUAL_LAG_MS)
    }

    /// How late it must at least be, by the committed rounds and our steady clock. It lets a
    /// replica whose wall clock is behind keep working.
    pub fn log_time_ms(&self) -> u64 {
        (self.last_round_time_ms()).max(self.clock.logged_ms(self.now))
    }

    pub fn last_round_time_ms(&self) -> u64 {
        let round = self.chain.last_round.unwrap_or_default();
        let committed_ms = self.setup.settings().round_start_ms(round);
        committed_ms.saturating_add(self.now.steady_ms - self.last_commit_ms)
    }

    /// Whether `round` is too far in the future. Committing it would block all rounds before it.
    pub fn is_ahead(&self, round: Round, allowances: u64, now_ms: u64) -> bool {
        let settings = self.setup.settings();
        let allowance_ms = u64::from(settings.round_ms).max(2_000);
        settings.round_start_ms(round) > now_ms.saturating_add(allowances * allowance_ms)
    }

    /// Whether the round ended over `half_allowances` before `now_ms`.
    pub fn has_expired(&self, proposal: &Proposal, half_allowances: u64, now_ms: u64) -> bool {
        let directory = self.setup.directories.latest();
        let round_ms = u64::from(directory.settings.round_ms);
        let grace_ms = EXPIRY_ROUNDS * round_ms + half_allowances * round_ms.max(2_000) / 2;
        let offer_ms = directory.offer_time_ms(self.setup.shard, proposal.round);
        now_ms > offer_ms.saturating_add(grace_ms) && !Flaw::TakesHeldRounds.is_planted()
    }

    /// How much longer an answer may take for having a round in it. Asking again sooner would bring copies.
    pub fn transfer_ms(&self) -> u64 {
        /// What a lossy link between two relays still carries: 8 Mbit/s.
        const SLOW_BYTES_PER_MS: u64 = 1_000;
        let settings = &self.setup.directories.at_time(self.now.wall_ms).settings;
        let page_bytes = u64::from(settings.pace) * u64::from(settings.column_bytes);
        settings.buckets_of(self.setup.shard).len() as u64 * page_bytes / SLOW_BYTES_PER_MS
    }
}
