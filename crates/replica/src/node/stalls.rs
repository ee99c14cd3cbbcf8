//! What replicas do about a leader that publishes nothing, or holds rounds back to publish them later.
//!
//! Both measures wait for a majority's reports. That majority can elect another leader, so neither
//! stops a shard that only this leader could serve, and one replica's own trouble moves nothing.

use lantern_protocol::RelayId;
use lantern_protocol::planted::Flaw;

use super::state::Node;
use super::timing::{MAX_ELECTION_TICKS, TICK_MS};
use crate::membership::majority;
use crate::message::RaftMessage;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::{Report, Trust};
use crate::store::Store;

/// Relays give a round up this many rounds after its offer time.
const EXPIRY_ROUNDS: u64 = 2;
/// A replica that is passed over can unseat only a leader that has led for this long.
const REJOIN_MS: u64 = 30_000;
/// Longer than pings take to bring a leader the directory for which its peers hold signatures back.
const SIGNATURES_MS: u64 = 5_000;

impl<S: Store> Node<S> {
    pub(super) fn tick_watch(&mut self) {
        if self.gate.trust != Trust::Sound
            || self.only_awaits_signatures()
            || Flaw::KeepsIdleLeader.is_planted()
        {
            return;
        }
        let seen = (self.leader(), self.store.pages().end);
        let pace = (
            &self.setup.directories.latest().settings,
            self.page_gap_ms(),
        );
        if (self.watch).step(seen, pace, (self.now.steady_ms, TICK_MS)) {
            let (shard, leader) = (self.setup.shard, seen.0.map(|it| it.0));
            tracing::warn!(%shard, leader, "the leader has published nothing; passing it over");
            self.gate.report_due_ms = 0;
        }
    }

    /// Whether this leader's rounds are committed, and their certificates need every replica that is
    /// in touch. For a while no other leader could do better. After that its followers may be cut apart,
    /// and one of them may reach replicas that it cannot.
    fn only_awaits_signatures(&self) -> bool {
        let voters = &self.chain.membership.voters;
        let others = voters
            .iter()
            .filter(|it| self.gate.report_of(**it).is_some());
        // Pages that name an older version wait for one more round, which another might make.
        let in_force = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        let since_ms = self.now.steady_ms.saturating_sub(SIGNATURES_MS);
        self.leads()
            && self.certifier.overdue(since_ms).next().is_none()
            && self.certifier.newest_directory() >= Some(in_force.version)
            && others.count() + 1 == majority(voters.len())
    }

    #[cfg(test)]
    pub fn has_seen_fail(&self, relay: RelayId) -> bool {
        self.watch.has_failed(relay)
    }

    /// Whether `relay` is passed over by a majority, and this would let it lead or unseat another.
    pub(super) fn shuns(&self, relay: RelayId, term: u64, message: &RaftMessage) -> bool {
        use RaftMessage::{Append, Canvass, Heartbeat, Snapshot};
        let would_lead = matches!(
            message,
            Append { .. } | Heartbeat { .. } | Snapshot(_) | Canvass { .. }
        );
        // A vote in a trial names the term that its candidate would have.
        let unseats = term > self.raft.raft.term && !matches!(message, RaftMessage::Vote { .. });
        // One that has stood in vain ignores a leader of an earlier term, and only an election mends that.
        let rejoins = matches!(message, RaftMessage::Appended { .. })
            && self.leads()
            && self.now.steady_ms - self.leadership.since_ms >= REJOIN_MS;
        let own = self.watch.passed_over().any(|it| it == relay);
        (would_lead || unseats && !rejoins)
            && self.is_majority(own, |peer, it| {
                peer != relay && it.passed_over.contains(&relay)
            })
    }

    /// Whether the round ended over `half_allowances` before `now_ms`.
    pub(super) fn has_expired(
        &self,
        proposal: &Proposal,
        half_allowances: u64,
        now_ms: u64,
    ) -> bool {
        let directory = self.setup.directories.latest();
        let round_ms = u64::from(directory.settings.round_ms);
        let grace_ms = EXPIRY_ROUNDS * round_ms + half_allowances * round_ms.max(2_000) / 2;
        let offer_ms = directory.offer_time_ms(self.setup.shard, proposal.round);
        now_ms > offer_ms.saturating_add(grace_ms) && !Flaw::TakesHeldRounds.is_planted()
    }

    /// Whether the round comes too late, or under a directory that had been replaced, to a majority
    /// that lacks it. It cannot have been committed then, whatever its leader says.
    pub(super) fn is_held_back(&self, proposal: &Proposal, at: Position) -> bool {
        let hides = proposal.directory < self.setup.directories.at(proposal.round).version
            && !Flaw::TakesHeldRounds.is_planted();
        let lacks =
            |trust, last: Position| trust == Trust::Sound && (last < at || last.index < at.index);
        // With a bare majority the shard's time may be our own, and wrong.
        let clocks = majority(self.chain.membership.voters.len());
        let now_ms = (self.clock.wall_ms(self.now)).min(self.clock.reached_ms(clocks, self.now));
        (hides || self.has_expired(proposal, 2, now_ms))
            && self.is_majority(lacks(self.gate.trust, self.log().last()), |_, it| {
                lacks(it.trust, it.last)
            })
    }

    /// Whether this log has a round that a majority will not take, so that one of them should lead.
    /// If none has been elected in two full waits they cannot reach each other, and so will take it.
    pub(super) fn is_blocked_by_held_round(&self) -> bool {
        self.leadership.stood_aside_ticks < 2 * MAX_ELECTION_TICKS && self.has_held_round()
    }

    pub(super) fn tick_standing_aside(&mut self) {
        let raft = &self.raft.raft;
        if raft.raft_log.committed == raft.raft_log.last_index() {
            self.leadership.stood_aside_ticks = 0;
        } else if self.leader().is_none() && self.has_held_round() {
            self.leadership.stood_aside_ticks += 1;
        }
    }

    fn has_held_round(&self) -> bool {
        let committed = self.raft.raft.raft_log.committed;
        let mut uncommitted = self.log().after(committed).iter().zip(committed + 1..);
        uncommitted.any(|(entry, index)| {
            let term = entry.term;
            (entry.proposal()).is_some_and(|it| self.is_held_back(it, Position { term, index }))
        })
    }

    /// Otherwise a handover to this replica would unseat the leader, and elect nobody.
    pub(super) fn reaches_a_majority(&self) -> bool {
        self.is_majority(true, |_, _| true)
    }

    /// Whether those that agree could elect a leader, which in a swap takes a majority of each set.
    fn is_majority(&self, own: bool, agrees: impl Fn(RelayId, &Report) -> bool) -> bool {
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
}
