//! Keeping a lying leader from passing off what a revoked laptop writes as a round from before that.
//!
//! Among four or six, any majority has two holders of a committed round. So a replica that is sent such
//! a round late takes it only once a second replica has the very same. The first honest one to have it
//! then had it in time. A leader whose round nobody seconds gives it up.

use lantern_protocol::{Hash, RelayId};

use super::state::Node;
use crate::agreement::excludes_forks;
use crate::chain::Proposal;
use crate::encoding::encode;
use crate::recovery::Trust;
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
        if !self.has_expired(proposal, 2, now_ms) || !self.precedes_a_revocation(proposal, now_ms) {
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

    /// A lost disk may have been the only second holder in reach.
    pub(super) fn refuses_as_late(&self, proposal: &Proposal, sender: RelayId) -> bool {
        let proven = self.proof.found.as_ref().and_then(|it| it.last_round);
        self.gate.trust != Trust::Lost
            && proven < Some(proposal.round)
            && self.is_unseconded(proposal, sender)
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

    /// Half of the replicas will not take the round, so this leader would block them for good. Dropping
    /// it is no worse than an old disk, which the gate is for.
    pub(super) fn give_up_unseconded(&mut self) {
        let committed = self.raft.raft.raft_log.committed;
        let mut uncommitted = self.log().after(committed).iter().zip(committed + 1..);
        let is_refused = |it: &Proposal| self.is_unseconded(it, self.setup.me);
        let is_able = self.leads() && self.reaches_a_majority();
        let refused = uncommitted.find(|it| is_able && it.0.proposal().is_some_and(is_refused));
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
                excludes_forks(named)
                    && named.settings.replicas > 2
                    && devices.any(|it| in_force.organizer_with_key(it).is_none())
            })
    }
}
