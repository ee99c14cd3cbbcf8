//! Keeping a lying leader from passing off what a revoked laptop writes as a round from before that.
//!
//! Among an even number, any majority has two holders of a committed round. So a replica that is sent such
//! a round late takes it only once a second replica has the very same. The first honest one to have it
//! then had it in time. A leader gives up a round that no majority can have had.
//!
//! The second holder may have lost the round with its disk. So a replica whose disk is in doubt takes the
//! leader's word, if those who cannot deny the round are a majority.

use lantern_protocol::{Hash, RelayId, Round};

use super::group::Group;
use super::proof::Proof;
use crate::agreement::fill_all_seats;
use crate::encoding::encode;
use crate::membership::majority;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::Report;

pub(super) fn digest(proposal: &Proposal) -> Hash {
    Hash::of(&[&encode(proposal)])
}

/// Whether the round lacks the second word that it needs, beside that of `sender`.
fn is_unseconded(group: &Group, proposal: &Proposal, sender: RelayId) -> bool {
    let now_ms = time_ms(group);
    // The voters may lag behind the round's version, and an odd number can leave one holder.
    if !group.chain.membership.sizes().all(fill_all_seats)
        || !group.has_expired(proposal, 2, now_ms)
        || !precedes_a_revocation(group, proposal, now_ms)
    {
        return false;
    }
    let digest = digest(proposal);
    // A round that certified pages have passed can never become another page.
    !group.gate.reports().any(|(peer, report)| {
        peer != sender
            && (report.certified_round >= Some(proposal.round)
                || report.rounds_held.contains(&digest))
    })
}

/// Whether a majority could have had a round of `sender`: it, the silent, those whose disks are in
/// doubt, and those of which `holds` is true. In a swap either set of voters may have committed it.
fn may_be_committed(group: &Group, sender: RelayId, holds: impl Fn(&Report) -> bool) -> bool {
    let may_have_had = |voter: &&RelayId| match group.gate.report_of(**voter) {
        _ if **voter == sender => true,
        _ if **voter == group.setup.me => group.gate.may_have_forgotten,
        report => report.is_none_or(|it| it.may_have_forgotten || holds(it)),
    };
    let membership = &group.chain.membership;
    [&membership.voters, &membership.outgoing]
        .iter()
        .any(|set| set.iter().filter(may_have_had).count() >= majority(set.len()))
}

/// The sender's word that it has certified the round is not enough, so its newest page is then wanted.
/// A lock will do too, since honest replicas took the round to back it.
pub(super) fn refuses(group: &Group, proof: &mut Proof, round: &Proposal, sender: RelayId) -> bool {
    let is_refused = proof.round() < Some(round.round)
        && is_unseconded(group, round, sender)
        && !proof.locked.contains(&digest(round))
        && !(group.gate.may_have_forgotten && may_be_committed(group, sender, |_| false));
    proof.wants_locks |= is_refused;
    let report = group.gate.report_of(sender).filter(|_| is_refused);
    let claimed = report.filter(|it| it.certified_round >= Some(round.round));
    if let Some(newest) = claimed.and_then(|it| it.pages_archived.checked_sub(1)) {
        proof.want(newest, sender);
    }
    is_refused
}

/// The rounds in our log after the `certified` one that a peer might need seconded.
pub(super) fn rounds_held(group: &Group, certified: Option<Round>) -> Vec<Hash> {
    let uncertified = (group.log().proposals_after(0)).filter(|it| Some(it.round) > certified);
    // A peer whose clock is fast sees a planned revocation as past.
    let latest_ms = time_ms(group).max(group.clock.reached_ms(1, group.now));
    let needed = uncertified.filter(|it| precedes_a_revocation(group, it, latest_ms));
    needed.map(digest).collect()
}

/// The entry after `kept` of a round that half of the replicas will not take, so that this leader would block them for
/// good. It keeps one that may be committed, since the other holder will second it or take it back.
pub(super) fn first_unseconded(group: &Group, kept: u64) -> Option<u64> {
    (group.leads() && group.reaches_a_majority()).then_some(())?;
    let me = group.setup.me;
    let is_refused = |(proposal, at): &(&Proposal, Position)| {
        let holds = |it: &Report| it.last.index >= at.index && group.has_entry(it.last);
        is_unseconded(group, proposal, me) && !may_be_committed(group, me, holds)
    };
    // An earlier leader may have lied that it was committed.
    let entries = group.log().after(kept).iter().zip(kept + 1..);
    let mut rounds = entries.filter_map(|(it, index)| Some((it.proposal()?, it.at(index))));
    Some(rounds.find(is_refused)?.1.index)
}

/// No peer can put it back, and no minority of other clocks can put it forward.
fn time_ms(group: &Group) -> u64 {
    (group.now.wall_ms.max(group.wall_ms())).max(group.log_time_ms())
}

/// Whether a device that the round's version lists is no longer listed.
fn precedes_a_revocation(group: &Group, proposal: &Proposal, now_ms: u64) -> bool {
    let in_force = group.setup.directories.at_time(now_ms);
    let named = group.setup.directories.version(proposal.directory);
    (named.filter(|it| it.version < in_force.version)).is_some_and(|named| {
        let mut devices = named.organizers.iter().map(|it| &it.card.signing);
        fill_all_seats(named.settings.replicas)
            && devices.any(|it| in_force.organizer_with_key(it).is_none())
    })
}
