//! The node's side of [`crate::recovery`]: reports out, reports in, and restarts of peers.

use lantern_protocol::RelayId;
use raft::{INVALID_ID, Progress, StateRole};
use rand::RngExt;

use super::state::Node;
use super::timing::APPENDS_IN_FLIGHT;
use crate::chain::Command;
use crate::gate::Gate;
use crate::membership::{majority, raft_id};
use crate::message::SEEN_REQUEST;
use crate::position::Position;
use crate::recovery::{Incarnations, Report, SURVEY_WAIT_MS, Trust, survey};
use crate::store::{Promises, Store};

const REPORT_EVERY_MS: u64 = 1_000;
const SURVEY_EVERY_MS: u64 = 200;
/// A peer is out of touch when its last report is this old.
const REPORT_LIFE_MS: u64 = 2_500;

impl<S: Store> Node<S> {
    /// Takes in a sender's knowledge of restarts. Returns whether its message passed between the
    /// newest starts of both ends.
    pub(super) fn compare_incarnations(&mut self, from: RelayId, theirs: &Incarnations) -> bool {
        for relay in self.gate.incarnations.merge(theirs) {
            if relay == self.setup.me {
                self.begin_again();
            } else {
                self.discard_promises_of(relay);
            }
        }
        [from, self.setup.me]
            .iter()
            .all(|&end| theirs.of(end) == self.gate.incarnations.of(end))
    }

    /// A peer knows a start of ours that this disk does not, so we need a newer one, surveyed anew.
    pub(super) fn begin_again(&mut self) {
        self.gate.trust = self.gate.trust.min(Trust::Unproven);
        self.gate = Gate::new(&self.promises(), self.setup.me, self.rng.random(), self.now);
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term, INVALID_ID);
        raft.msgs.clear();
        self.acknowledged.clear();
    }

    /// Stops counting the votes and acknowledgements of a peer that may have forgotten them.
    fn discard_promises_of(&mut self, peer: RelayId) {
        self.gate.reports.remove(&peer);
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::CountsForgottenPromises) {
            return;
        }
        self.acknowledged.remove(&peer);
        let raft = &mut self.raft.raft;
        raft.msgs.retain(|message| message.to != raft_id(peer));
        if raft.state == StateRole::Candidate {
            raft.become_follower(raft.term, INVALID_ID);
        }
        let next = raft.raft_log.last_index() + 1;
        if let Some(progress) = raft.mut_prs().get_mut(raft_id(peer)) {
            *progress = Progress::new(next, APPENDS_IN_FLIGHT);
        }
    }

    pub(super) fn handle_report(&mut self, from: RelayId, report: Report, fresh: bool) {
        self.note_dismissal(from, &report);
        if fresh {
            self.learn_commit(report.commit);
            self.gate.reports.insert(from, (report, self.now.steady_ms));
        }
    }

    /// Without a leader nothing else spreads the commit index, and a replica that does not know of
    /// its own promotion may be the only one that could be elected.
    fn learn_commit(&mut self, commit: Position) {
        let raft = &mut self.raft.raft;
        if raft.state == StateRole::Follower && raft.leader_id == INVALID_ID && commit.is_entry() {
            raft.raft_log.maybe_commit(commit.index, commit.term);
        }
    }

    pub(super) fn tick_gate(&mut self) {
        let now_ms = self.now.steady_ms;
        self.gate
            .reports
            .retain(|_, (_, at_ms)| now_ms - *at_ms < REPORT_LIFE_MS);
        self.former
            .retain(|_, at_ms| now_ms - *at_ms < REPORT_LIFE_MS);
        if now_ms >= self.gate.report_due_ms {
            // A replica that is not following may have been replaced, and nobody would say so unasked.
            let surveying = self.gate.trust != Trust::Sound || !self.is_following();
            self.gate.report_due_ms = now_ms
                + if surveying {
                    SURVEY_EVERY_MS
                } else {
                    REPORT_EVERY_MS
                };

            let peers = self.peers().into_iter().map(|peer| (peer, surveying));
            self.report_to.extend(peers);
            for follower in self.followers_to_ask().into_iter().flatten() {
                if !self.gate.shown.has_answered(follower) {
                    self.witness_requests.push((follower, SEEN_REQUEST.into()));
                }
            }
        }
    }

    /// The other relays, if this one is at the gate and no report tells of another voter.
    pub(super) fn followers_to_ask(&self) -> Option<Vec<RelayId>> {
        let own = (self.gate.trust != Trust::Sound).then(|| self.report())?;
        let is_alone = own.membership.voters == [self.setup.me]
            && own.membership.outgoing.is_empty()
            && (self.gate.reports()).all(|(_, it)| it.commit.index <= own.commit.index);
        let in_force = self.setup.directories.at_time(self.now.wall_ms);
        let relays = in_force.working_relays().map(|it| it.id);
        is_alone.then(|| relays.filter(|it| *it != self.setup.me).collect())
    }

    /// Surveys again until the floor is reached. Any survey's floor is safe, and the first may name
    /// an uncommitted entry whose only holder has since died.
    pub(super) fn advance_gate(&mut self) {
        if self.gate.trust == Trust::Sound {
            return;
        }
        let own = self.report();
        let reports = self.gate.reports().chain([(self.setup.me, &own)]).collect();
        let now_ms = self.now.steady_ms;
        let waited_ms = now_ms - self.gate.since_ms;
        let is_borne_out = (self.followers_to_ask())
            .is_none_or(|it| self.gate.shown.bears_out(own.pages_logged, &it, waited_ms));
        let found = survey(&reports, |it| self.successors_of(it), waited_ms);
        // Those who have answered get time to send a directory that lists successors.
        let found = found.filter(|floor| {
            is_borne_out
                && (!floor.is_doubtful
                    || now_ms - *self.gate.doubted_ms.get_or_insert(now_ms) >= SURVEY_WAIT_MS)
        });
        #[cfg(test)]
        let found = crate::planted::floor(found, &own);
        if let Some(floor) = found {
            if self.gate.floor.is_none() {
                let raft = &mut self.raft.raft;
                raft.become_follower(floor.term.max(raft.term), INVALID_ID);
                // We may have voted in this term already.
                raft.vote = raft.id;
            }
            self.gate.floor = Some(
                self.gate
                    .floor
                    .map_or(floor.last, |old| old.min(floor.last)),
            );
        }
        if self.gate.floor.is_some_and(|floor| own.last >= floor) {
            (self.gate.trust, self.may_have_forgotten) = (Trust::Sound, false);
            self.gate.report_due_ms = 0;
            tracing::info!(shard = %self.setup.shard, "recovered");
        }
    }

    pub(super) fn promises(&self) -> Promises {
        Promises {
            term: self.raft.raft.term,
            incarnations: self.gate.incarnations.clone(),
            trust: self.gate.trust,
        }
    }

    /// Describes the log as of the last flush. What only peers need is added as it is sent.
    pub fn report(&self) -> Report {
        let raft_log = &self.raft.raft.raft_log;
        let (index, term) = raft_log.commit_info();
        let mut membership = self.chain.membership.clone();
        let unapplied = self.log().after(self.chain.applied.index).iter();
        for entry in unapplied.take((index - self.chain.applied.index) as usize) {
            if let Command::Membership(change) = &entry.command {
                membership.apply(change);
            }
        }
        let is_settled = self.chain.applied.is_entry() && !self.lacks_departing_pages();
        Report {
            trust: self.gate.trust,
            may_have_forgotten: self.may_have_forgotten,
            term: self.raft.raft.term,
            last: self.log().last(),
            commit: Position { term, index },
            leading: self.leads() && term == self.raft.raft.term,
            membership,
            pages_logged: self.pages_logged(),
            pages_archived: self.store.pages().end,
            certified_round: self.certified_round,
            rounds_held: Vec::new(),
            swept: is_settled && self.backfill.is_swept(),
            complete: is_settled && self.holds_every_page(),
            reluctant: self.is_reluctant() || !self.reaches_a_majority(),
            passed_over: self.watch.passed_over().collect(),
            challenge: self.challenge,
            echo: None,
        }
    }

    /// Whether the group has gone on without this relay, and can do without its vote and pages: a
    /// majority of one set of voters says so, and no version since theirs gives the shard back.
    pub fn is_removed(&self) -> bool {
        let (directories, me) = (&self.setup.directories, self.setup.me);
        let in_force = directories.at_time(self.now.wall_ms).version;
        let has_dismissed = |&version: &u32| {
            let voters = (directories.version(version)).map(|it| it.replicas(self.setup.shard));
            let agrees = |voter: &&RelayId| self.dismissed_by.get(voter) == Some(&version);
            (self.chain.membership.version..=in_force).contains(&version)
                && voters.is_some_and(|it| it.iter().filter(agrees).count() >= majority(it.len()))
                && self.wanted_since(version).all(|listed| listed != me)
        };
        self.dismissed_by.values().any(has_dismissed)
    }

    /// Only a voter's newest word counts.
    fn note_dismissal(&mut self, from: RelayId, report: &Report) {
        let membership = &report.membership;
        match report.complete && !membership.includes(self.setup.me) {
            true => self.dismissed_by.insert(from, membership.version),
            false => self.dismissed_by.remove(&from),
        };
    }
}
