//! The leader's duties: taking rounds, following the directory, and handing over.

use lantern_protocol::RelayId;

use super::state::Node;
use super::timing::{ELECTION_TICKS, LEVEL_WITHIN, TICK_MS};
use crate::agreement::excludes_forks;
use crate::chain::Command;
use crate::clock::Now;
use crate::log::Entry;
use crate::membership::{majority, raft_id};
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::status::Refusal;
use crate::store::Store;

/// The most entries that may await their commit, and the most rounds their certificate.
const MAX_UNCOMMITTED: u64 = 4;
const MAX_UNCERTIFIED: u64 = 16;
/// A leader keeps the post for this long before it gives way to the shard's first replica, so a
/// first replica that keeps failing costs few rounds.
const TENURE_MS: u64 = 10_000;
/// The wait between tries by a leader that is unfit for the post.
const HANDOVER_RETRY_MS: u64 = 2_000;
const RESIGNATION_MS: u64 = 30_000;

impl<S: Store> Node<S> {
    /// Puts a round in the log. Only a receipt shows that it was committed.
    pub fn propose(&mut self, proposal: Proposal, now: Now) -> Result<(), Refusal> {
        self.now = now;
        self.refusal().map_or(Ok(()), Err)?;
        let (round, shard) = (proposal.round, self.setup.shard);
        let directory = self.setup.directories.at(round);
        let newest = self.logged_round().max(self.leadership.proposed);
        // A round that the followers refuse would block this log, so our own clock is not enough.
        let reached_ms = self
            .clock
            .reached_ms(majority(self.chain.membership.voters.len()), now);
        if proposal.directory != directory.version {
            Err(Refusal::StaleRound)
        } else if !proposal.fits(directory, shard) {
            Err(Refusal::Malformed)
        } else if Some(directory.page_due(shard, round)) <= newest
            || self.has_expired(&proposal, 1, self.clock.wall_ms(now))
            || !self.chain.admits(&proposal, directory, shard)
        {
            Err(Refusal::StaleRound)
        } else if self.is_ahead(round, 1, reached_ms.max(self.log_time_ms())) {
            Err(Refusal::FutureRound)
        } else if !proposal.is_attested(directory, shard) {
            Err(Refusal::Unattested)
        } else {
            let index = self.append(Command::Publish(proposal));
            self.senders.insert(index, self.setup.me);
            self.leadership.proposed = Some(round);
            Ok(())
        }
    }

    /// Gives up the lead if another replica can take it, and avoids it for a while.
    pub fn resign(&mut self) {
        self.leadership.resigned_until_ms = self.now.steady_ms + RESIGNATION_MS;
    }

    pub(super) fn is_reluctant(&self) -> bool {
        let lacks_directory =
            self.setup.directories.latest().version < self.chain.membership.version;
        lacks_directory
            || self.clock.is_off(self.now)
            || self.watch.has_failed(self.setup.me)
            || self.lacks_an_agent()
            || self.now.steady_ms < self.leadership.resigned_until_ms
    }

    /// Bounds the log's memory when rounds are committed and cannot be certified.
    pub(super) fn max_logged_rounds(&self) -> u64 {
        4 * self.setup.compact_every + 2 * MAX_UNCERTIFIED
    }

    pub(super) fn is_backlogged(&self) -> bool {
        let raft_log = &self.raft.raft.raft_log;
        let uncertified =
            self.pages_logged() - self.certifier.oldest().unwrap_or(self.chain.next_page);
        // Retention must not overtake a page that nobody has been able to read yet.
        let limit = self.shortest_retention().div_ceil(2);
        let in_force = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        raft_log.last_index() - raft_log.committed >= MAX_UNCOMMITTED
            || uncertified >= MAX_UNCERTIFIED.min(limit)
                && !self.awaits_page_naming(in_force.version)
    }

    /// The replicas in the directory now in force, most preferred first.
    pub(super) fn preferred_leaders(&self) -> &[RelayId] {
        let directory = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        directory.replicas(self.setup.shard)
    }

    /// Meaningful on the leader only.
    pub(super) fn is_caught_up(&self, relay: RelayId) -> bool {
        let raft = &self.raft.raft;
        let level = raft.prs().get(raft_id(relay)).is_some_and(|progress| {
            progress.matched > 0 && progress.matched + LEVEL_WITHIN >= raft.raft_log.committed
        });
        let sound = self
            .gate
            .report_of(relay)
            .is_some_and(|r| r.trust == Trust::Sound);
        relay == self.setup.me || level && sound
    }

    pub(super) fn tick_leadership(&mut self) {
        let meant_to_stay = self.leads() && self.raft.raft.lead_transferee.is_none();
        let was_meant_to_stay =
            std::mem::replace(&mut self.leadership.meant_to_stay, meant_to_stay);
        if !self.leads() {
            if was_meant_to_stay {
                // Whatever cost us the lead, a link or a disk, is likely to do so again.
                self.resign();
            }
            (self.leadership.since_ms, self.leadership.proposed) = (self.now.steady_ms, None);
        } else if self.is_blocked() {
            // A handover would need the round copied first. Another leader will overwrite it.
            self.resign();
            self.raft
                .raft
                .become_follower(self.raft.raft.term, raft::INVALID_ID);
        } else if self.raft.raft.lead_transferee.is_none() {
            self.follow_directory();
            if let Some(successor) = self.successor() {
                (self.leadership.since_ms, self.leadership.meant_to_stay) =
                    (self.now.steady_ms, false);
                self.watch.note_turn(successor, self.now.steady_ms);
                self.raft.transfer_leader(raft_id(successor));
            }
        }
    }

    /// Whether the log ends in a round that the followers refuse. They may do so on reports that we do not get.
    fn is_blocked(&self) -> bool {
        let raft_log = &self.raft.raft.raft_log;
        self.is_blocked_by_future_round()
            || self.is_blocked_by_held_round()
            || self.watch.failures_of(self.setup.me) > 1
                && raft_log.committed < raft_log.last_index()
    }

    fn is_blocked_by_future_round(&self) -> bool {
        let mut uncommitted = self
            .log()
            .proposals_after(self.raft.raft.raft_log.committed);
        let now_ms = self.clock.wall_ms(self.now).max(self.log_time_ms());
        uncommitted.any(|proposal| self.is_ahead(proposal.round, 2, now_ms))
    }

    /// A leader that would rather not lead waits for a replica that is fit. One that does its shard no
    /// good tries any, and first the one whose turn is longest ago, so that each is tried in the end.
    fn successor(&self) -> Option<RelayId> {
        let (me, voters) = (self.setup.me, &self.chain.membership.voters);
        let preferred = self.preferred_leaders();
        let held_ms = self.now.steady_ms - self.leadership.since_ms;
        // Just after a commit no round is half done, so the handover costs no round.
        let quiet_ms = self.now.steady_ms - self.last_commit_ms;
        let gap_ms = self.page_gap_ms();
        let has_served = held_ms >= TENURE_MS && (quiet_ms <= 2 * TICK_MS || quiet_ms > 2 * gap_ms);
        let (is_listed, votes) = (preferred.contains(&me), voters.contains(&me));
        if !self.is_reluctant() && is_listed && votes {
            let first = preferred.first().copied().filter(|_| has_served);
            return first.filter(|it| {
                self.may_succeed(*it) && self.is_fit(*it) && self.has_our_agents(*it)
            });
        }
        (held_ms >= HANDOVER_RETRY_MS).then_some(())?;
        // Only a new voter can finish a swap.
        let must_go = !votes
            || self.watch.failures_of(me) > 0
            || self.lacks_an_agent() && has_served && held_ms >= 4 * gap_ms;
        // A majority may ignore the candidacy of one that is passed over, so the others are asked first.
        let has_no_choice = !votes || self.watch.failures_of(me) > 1;
        let is_free = |id| has_no_choice || self.watch.passed_over().all(|it| it != id);
        let is_better = |id| match preferred.contains(&id) {
            true => self.is_fit(id) || !is_listed,
            false => self.is_fit(id) && self.is_reluctant(),
        };
        let turn_ms = |id| {
            self.watch
                .last_turn_ms(id)
                .filter(|_| must_go || !self.is_fit(id))
        };
        (preferred.iter().chain(voters).copied())
            .filter(|&id| self.may_succeed(id) && is_free(id) && (must_go || is_better(id)))
            .min_by_key(|&id| (!self.is_fit(id), !preferred.contains(&id), turn_ms(id)))
    }

    /// Its reports are not enough: they still come when it no longer hears us.
    fn may_succeed(&self, relay: RelayId) -> bool {
        relay != self.setup.me
            && self.chain.membership.voters.contains(&relay)
            && self.is_caught_up(relay)
            && self.patience.silence_of(relay) < ELECTION_TICKS as u64 * self.patience.factor()
    }

    fn is_fit(&self, relay: RelayId) -> bool {
        !self.watch.has_failed(relay)
            && !(self.clock).looks_off(relay, self.now, self.clock_tolerance_ms())
            && (self.gate.report_of(relay)).is_some_and(|report| !report.reluctant)
    }

    fn follow_directory(&mut self) {
        let (raft, membership) = (&self.raft.raft, &self.chain.membership);
        // A leader that is being replaced leaves the last step to its successor, and no relay
        // leaves while a round may still need its signature.
        let may_change = raft.apply_to_current_term()
            && !raft.has_pending_conf()
            && membership.voters.contains(&self.setup.me)
            && !self.lacks_departing_pages();
        if !may_change {
            return;
        }
        let active = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        let wanted: Vec<_> = self.wanted_since(membership.version).collect();
        let coming: Vec<_> = self.wanted_since(active.version).collect();
        let holds_archive =
            |id| membership.votes(id) || self.gate.report_of(id).is_some_and(|r| r.swept);
        let target = (active.version, active.replicas(self.setup.shard));
        let may_swap = !self.needs_old_voters(target.1);
        let ready = |id| may_swap && self.is_caught_up(id) && holds_archive(id);
        if let Some(change) = membership.next_change(target, (&wanted, &coming), ready) {
            tracing::info!(shard = %self.setup.shard, ?change, "changing the group");
            self.raft.raft.pending_conf_index = self.append(Command::Membership(change));
        }
    }

    /// Among an even number, only the replicas of the page before can confirm a page. So they stay until one
    /// that names their successors is certified.
    fn needs_old_voters(&self, successors: &[RelayId]) -> bool {
        let last = (self.page_directory.unwrap_or(1)).max(self.chain.repaired_by);
        self.setup.directories.version(last).is_some_and(|it| {
            let replicas = it.replicas(self.setup.shard);
            excludes_forks(it) && replicas.iter().any(|id| !successors.contains(id))
        })
    }

    /// Goes round `RawNode::propose_conf_change`, which would have changes encoded in protobuf.
    fn append(&mut self, command: Command) -> u64 {
        let raft = &mut self.raft.raft;
        let appended = raft.append_entry(&mut [Entry {
            term: raft.term,
            command,
        }
        .to_raft(0)]);
        assert!(
            appended,
            "Raft has no limit of its own on uncommitted entries"
        );
        raft.bcast_append();
        raft.raft_log.last_index()
    }
}
