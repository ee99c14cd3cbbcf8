//! Keeping one liar from unseating leaders. Raft believes any peer that names a later term, or acts as a leader.
//!
//! Here a later term needs a second replica's word, or the leader's that it hands over. One peer's word is
//! enough only now and then, since a candidate has nothing else, nor has one that stood in vain and must rejoin.

use lantern_protocol::RelayId;

use super::group::Group;
use crate::allowance::Allowance;
use crate::membership::raft_id;
use crate::message::RaftMessage;
use crate::recovery::Report;

/// One peer can unseat a leader after this long within its allowance, and after the second time in any case.
const YOUNG_MS: u64 = 10_000;
const OLD_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Terms {
    /// How often a peer's word alone may raise our term, and bring no page.
    raises: Allowance<300_000, 2>,
    term: u64,
    /// The last that we have followed in it.
    leader: Option<RelayId>,
    began_ms: u64,
    /// When it began, or last had a leader.
    led_ms: u64,
    pages: u64,
}

impl Terms {
    /// In `election_ms` without a leader, all others have had their chance to be elected.
    pub fn admits(
        &mut self,
        group: &Group,
        (from, term): (RelayId, u64),
        message: &RaftMessage,
        election_ms: u64,
    ) -> bool {
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::BelievesAnyTerm) {
            return true;
        }
        self.review(group);
        // A candidate that won its trial and was then ignored would only hold up the others.
        let is_trial = matches!(message, RaftMessage::Canvass { trial: true, .. });
        if term <= self.term || !(message.spreads_term() || is_trial) {
            return term != self.term
                || !message.is_a_leaders()
                || self.may_lead(group, from, message);
        }
        let (now_ms, mut reports) = (group.now.steady_ms, group.gate.reports());
        let is_seconded = group.successor() == Some(from)
            || reports
                .any(|(id, it)| id != from && (it.term >= term || it.successor == Some(from)));
        let age_ms = now_ms - self.began_ms;
        let (is_due, is_in_time) = match group.leader() {
            Some(_) => (age_ms >= OLD_MS, age_ms >= YOUNG_MS),
            None => (now_ms - self.led_ms >= election_ms, true),
        };
        let mut is_allowed = || match is_trial {
            true => self.raises.has_left(from, now_ms),
            false => self.raises.spend(from, now_ms),
        };
        is_seconded || is_due || is_in_time && is_allowed()
    }

    pub fn tick(&mut self, group: &mut Group, pages: u64) {
        self.review(group);
        // A leader that has been unseated takes us along, or it would need another election to rejoin.
        let report = self.leader.and_then(|it| group.gate.report_of(it));
        if let Some(term) = report.map(|it| it.term).filter(|it| *it > self.term)
            && group.now.steady_ms - self.began_ms >= YOUNG_MS
        {
            group.raft.raft.become_follower(term, raft::INVALID_ID);
        }
        // One that publishes has earned its term.
        if std::mem::replace(&mut self.pages, pages) < pages
            && let Some(leader) = group.leader()
        {
            self.raises.refill(leader);
        }
    }

    /// A liar may be the first to claim a term that another wins. Our own vote, or two peers, put that right.
    fn may_lead(&self, group: &Group, from: RelayId, message: &RaftMessage) -> bool {
        let has_our_vote = |id| group.raft.raft.vote == raft_id(id);
        let follows = |(id, it): &(RelayId, &Report)| {
            *id != from && it.term == self.term && it.leader == Some(from)
        };
        match self.leader {
            Some(leader) if leader == from => true,
            _ if *message == RaftMessage::TakeOver => false,
            Some(leader) if has_our_vote(leader) => false,
            Some(_) => has_our_vote(from) || group.gate.reports().filter(follows).count() >= 2,
            None => true,
        }
    }

    fn review(&mut self, group: &Group) {
        let now_ms = group.now.steady_ms;
        if std::mem::replace(&mut self.term, group.term()) != self.term {
            (self.leader, self.began_ms, self.led_ms) = (None, now_ms, now_ms);
        }
        if group.leader().is_some() {
            (self.leader, self.led_ms) = (group.leader(), now_ms);
        }
    }
}
