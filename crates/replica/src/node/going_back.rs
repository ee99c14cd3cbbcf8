//! When a follower lets its leader take the shard's time back.
//!
//! A leader that could do so on its own word would stay before a revocation for as long as it liked.

use lantern_protocol::RelayId;

use super::group::Group;
use super::proof::Proof;
use crate::log::Entry;

/// Whether our own clock says that the last round has not come. If the entry comes after that time, another
/// replica must have got as far, or else no new directory may have taken effect since the entry's round.
pub(super) fn is_warranted(group: &Group, sender: RelayId, (entry, index): (&Entry, u64)) -> bool {
    let (at, directories) = (entry.at(index), &group.setup.directories);
    let last = group.logged_round().unwrap_or_default();
    let mut others = group.gate.reports().filter(|(peer, _)| *peer != sender);
    let in_force = directories.at_time(group.now.wall_ms).version;
    group.has_entry(at)
        || group.is_ahead(last, 1, group.now.wall_ms)
        || others.any(|(_, it)| it.last >= at && it.last.index >= index)
        || entry.proposal().is_some_and(|it| it.directory >= in_force)
}

/// Whether the shard has gone on from `page` to one of the present, so that it may be from clocks that were
/// ahead. The leader's word for that is not enough, so its newest page is then wanted.
pub(super) fn has_come_back_after(
    group: &Group,
    proof: &mut Proof,
    leader: RelayId,
    page: u64,
) -> bool {
    let is_present = |round| !group.is_ahead(round, 2, group.credible_ms());
    let is_proved = proof.round().is_some_and(is_present) && proof.number() > Some(page);
    let report = group.gate.report_of(leader).filter(|_| !is_proved);
    let claimed = report.filter(|it| it.certified_round.is_some_and(is_present));
    let newest = claimed.and_then(|it| it.pages_archived.checked_sub(1));
    newest
        .filter(|it| *it > page)
        .inspect(|it| proof.want(*it, leader));
    is_proved
}
