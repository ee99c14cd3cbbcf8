//! Keeping a lying leader from passing off what a revoked laptop writes as a round from before that.
//!
//! Among an even number, any majority has two holders of a committed round. So a replica that is sent such
//! a round late takes it only once a second replica has the very same. The first honest one to have it
//! then had it in time. A leader gives up a round that no majority can have had.
//!
//! The second holder may have lost the round with its disk. So a replica whose disk is in doubt takes the
//! leader's word, if those who cannot deny the round are a majority.

use lantern_protocol::{Hash, RelayId};

use super::state::Node;
use crate::agreement::excludes_forks;
use crate::encoding::encode;
use crate::membership::majority;
use crate::proposal::Proposal;
use crate::recovery::Report;
use crate::store::Store;

/// Longer than a directory and then a report take to come.
const SECONDING_MS: u64 = 3_000;

fn digest(proposal: &Proposal) -> Hash {
    Hash::of(&[&encode(proposal)])
}

impl<S: Store> Node<S> {
    /// Whether the round lacks the second word that it needs, beside that of `sender`.
    fn is_unseconded(&self, proposal: &Proposal, sender: RelayId) -> bool {
        let now_ms = self.clock.credible_ms(self.now);
        // The voters may lag behind the round's version, and an odd number can leave one holder.
        let group = &self.chain.membership;
        let are_even = [&group.voters, &group.outgoing].map(|it| it.len().is_multiple_of(2));
        if are_even.contains(&false)
            || !self.has_expired(proposal, 2, now_ms)
            || !self.precedes_a_revocation(proposal, now_ms)
        {
            return false;
        }
        let digest = digest(proposal);
        // A round that certified pages have passed can never become another page.
        !self.gate.reports().any(|(peer, report)| {
            peer != sender
                && (report.certified_round >= Some(proposal.round)
                    || report.rounds_held.contains(&digest))
        })
    }

    /// Whether a majority could have had a round of `sender`: it, the silent, those whose disks are in
    /// doubt, and those of which `holds` is true. In a swap either set of voters may have committed it.
    fn may_be_committed(&self, sender: RelayId, holds: impl Fn(&Report) -> bool) -> bool {
        let may_have_had = |voter: &&RelayId| match self.gate.report_of(**voter) {
            _ if **voter == sender => true,
            _ if **voter == self.setup.me => self.may_have_forgotten,
            report => report.is_none_or(|it| it.may_have_forgotten || holds(it)),
        };
        let membership = &self.chain.membership;
        [&membership.voters, &membership.outgoing]
            .iter()
            .any(|set| set.iter().filter(may_have_had).count() >= majority(set.len()))
    }

    pub(super) fn refuses_as_late(&self, proposal: &Proposal, sender: RelayId) -> bool {
        let proven = self.proof.found.as_ref().and_then(|it| it.last_round);
        proven < Some(proposal.round)
            && self.is_unseconded(proposal, sender)
            && !(self.may_have_forgotten && self.may_be_committed(sender, |_| false))
    }

    /// The sender's word that it has certified the round is not enough, so its newest page is fetched.
    pub(super) fn check_late(&mut self, proposal: &Proposal, sender: RelayId) {
        let report = self.gate.report_of(sender);
        let claimed = report.filter(|it| it.certified_round >= Some(proposal.round));
        if let Some(newest) = claimed.and_then(|it| it.pages_archived.checked_sub(1))
            && self.refuses_as_late(proposal, sender)
        {
            self.ask_for_proof(sender, newest);
        }
    }

    /// The uncertified rounds in our log that a peer might need seconded.
    pub(super) fn rounds_held(&self) -> Vec<Hash> {
        let now_ms = self.clock.credible_ms(self.now);
        let logged = self.log().proposals_after(0);
        let uncertified = logged.filter(|it| Some(it.round) > self.certified_round);
        let needed = uncertified.filter(|it| self.precedes_a_revocation(it, now_ms));
        needed.map(digest).collect()
    }

    /// Half of the replicas will not take the round, so this leader would block them for good. It keeps
    /// one that may be committed, since the other holder will second it or take it back.
    pub(super) fn give_up_unseconded(&mut self) {
        let (raft_log, me) = (&self.raft.raft.raft_log, self.setup.me);
        let committed = raft_log.committed;
        let mut uncommitted = self.log().after(committed).iter().zip(committed + 1..);
        let is_refused = |proposal: &Proposal, index: u64| {
            let holds = |it: &Report| {
                it.last.index >= index && raft_log.match_term(it.last.index, it.last.term)
            };
            self.is_unseconded(proposal, me) && !self.may_be_committed(me, holds)
        };
        let is_able = self.leads() && self.reaches_a_majority();
        let refused = uncommitted.find(|(entry, index)| {
            is_able && entry.proposal().is_some_and(|it| is_refused(it, *index))
        });
        let Some((_, index)) = refused else {
            self.leadership.seconded_ms = self.now.steady_ms;
            return;
        };
        if self.now.steady_ms - self.leadership.seconded_ms >= SECONDING_MS {
            tracing::warn!(shard = %self.setup.shard, "no replica had a round before a revocation; dropping it");
            self.forget_from(index, committed);
        }
    }

    /// Whether a device that the round's version lists is no longer listed.
    fn precedes_a_revocation(&self, proposal: &Proposal, now_ms: u64) -> bool {
        let in_force = self.setup.directories.at_time(now_ms);
        let named = self.setup.directories.version(proposal.directory);
        named
            .filter(|it| it.version < in_force.version)
            .is_some_and(|named| {
                let mut devices = named.organizers.iter().map(|it| &it.card.signing);
                excludes_forks(named) && devices.any(|it| in_force.organizer_with_key(it).is_none())
            })
    }
}
