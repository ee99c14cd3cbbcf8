//! What the node says about itself, and when it may call its pages current.

use lantern_protocol::{PageNumber, RelayId};
use rand::RngExt;

use super::state::Node;
use super::timing::{ELECTION_TICKS, LEVEL_WITHIN};
use crate::clock::Now;
use crate::membership::majority;
use crate::recovery::Trust;
use crate::status::{Refusal, Role, Status};
use crate::store::Store;

/// A replica stays current for this long without a leader, so that an election moves no phones.
pub(crate) const LEADERLESS_MS: u64 = 3_000;

impl<S: Store> Node<S> {
    /// A flush may have taken any time.
    pub fn status_at(&mut self, now: Now) -> Status {
        self.now = now;
        self.status()
    }

    pub fn status(&self) -> Status {
        let membership = &self.chain.membership;
        let role = match self.gate.trust {
            Trust::Lost | Trust::Unproven => Role::Recovering,
            Trust::Sound if self.leads() && !self.writes.is_stalled() => Role::Leader,
            Trust::Sound if membership.votes(self.setup.me) => Role::Follower,
            Trust::Sound => Role::Learner,
        };
        let next_page = self.store.pages().end;
        let newest = self.gate.reports().map(|(_, report)| report.pages_archived);
        let level = newest.fold(self.chain.next_page, u64::max) <= next_page + LEVEL_WITHIN;
        let caught_up = |id: &RelayId| role == Role::Leader && self.is_caught_up(*id);
        let dissent = &self.certifier.dissent;
        Status {
            role,
            leader: self.leader(),
            refusal: self.refusal(),
            current: role != Role::Recovering
                && !self.writes.is_stalled()
                && self.is_following()
                && level,
            next_page: PageNumber(next_page),
            page_directory: self.page_directory,
            missing_pages: self.missing_pages(),
            lost_pages: match self.followers_to_ask() {
                Some(_) => self.gate.shown.beyond(self.pages_logged()),
                None => 0,
            },
            repaired_pages: self.backfill.repaired,
            needed: self.reach.needed.iter().copied().collect(),
            outgoing: membership.outgoing.clone(),
            last_round: self.chain.last_round,
            logged_round: self.logged_round(),
            next_turn: self.next_turn(),
            voters: membership.voters.clone(),
            caught_up: membership
                .voters
                .iter()
                .copied()
                .filter(caught_up)
                .collect(),
            dispute: dissent
                .first
                .filter(|_| dissent.peers.iter().any(|&id| membership.votes(id))),
            dissenters: (dissent.peers.iter().copied())
                .filter(|&id| membership.votes(id))
                .collect(),
        }
    }

    pub(super) fn refusal(&self) -> Option<Refusal> {
        if self.writes.is_stalled() {
            Some(Refusal::DiskFull)
        } else if self.gate.trust != Trust::Sound {
            Some(Refusal::Recovering)
        } else if self.leader().is_none() {
            Some(Refusal::NoMajority)
        } else if !self.leads() || self.raft.raft.lead_transferee.is_some() {
            Some(Refusal::NotLeader)
        } else {
            self.is_backlogged().then_some(Refusal::Overloaded)
        }
    }

    pub(super) fn note_following(&mut self) {
        if self.following_ms.is_some() && !self.is_following() {
            (self.following_ms, self.challenge) = (None, self.rng.random());
        }
        // However long Raft waits on slow disks, readers are told as soon as ever.
        let is_heard = |_: &_| self.silence() <= Some(ELECTION_TICKS as u64);
        if (self.leader().filter(is_heard))
            .is_some_and(|leader| self.is_following() || self.has_caught_up_with(leader))
        {
            self.following_ms = Some(self.now.steady_ms);
        }
    }

    /// Whether we serve every page that was committed before our start, or our last loss of touch.
    /// A majority must confirm the leader, which might otherwise be deposed and not know it. Its whole
    /// log counts, since followers may learn of a commit before it does.
    fn has_caught_up_with(&self, leader: RelayId) -> bool {
        let (own, term) = (self.report(), self.raft.raft.term);
        let confirmation = |relay: RelayId| {
            let theirs = self
                .gate
                .report_of(relay)
                .filter(|report| report.echo == Some(self.challenge));
            let report = if relay == self.setup.me {
                Some(&own)
            } else {
                theirs
            };
            report.filter(|report| report.term == term)
        };
        let voters = &self.chain.membership.voters;
        let confirmed = voters
            .iter()
            .filter_map(|&voter| confirmation(voter))
            .count()
            >= majority(voters.len());
        let applied = confirmation(leader)
            .is_some_and(|report| report.leading && report.last <= self.chain.applied);
        confirmed && applied && own.pages_archived >= self.chain.next_page
    }

    pub(super) fn is_following(&self) -> bool {
        self.following_ms
            .is_some_and(|at_ms| self.now.steady_ms - at_ms < LEADERLESS_MS)
    }
}
