//! When a follower lets its leader take the shard's time back.
//!
//! A leader that could do so on its own word would stay before a revocation for as long as it liked.

use lantern_protocol::{RelayId, Round};

use super::group::Group;
use super::proof::Proof;
use super::timing::MAX_UNCOMMITTED;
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

/// Whether a certified page shows that clocks were ahead, and this is that page, an earlier one, or one of the
/// few that were then under way. The shard can go back only once they are committed.
///
/// The proof is not renewed until its time has come, or each page of a liar's would bear out the next.
pub(super) fn ends_false_time(
    group: &Group,
    proof: &mut Proof,
    leader: RelayId,
    (page, round): (u64, Round),
) -> bool {
    let settings = group.setup.settings();
    let is_false = |round| settings.may_go_back(round, settings.round_at(group.credible_ms()));
    let shown = [proof.false_time, proof.number().zip(proof.round())];
    proof.false_time = shown.into_iter().flatten().find(|it| is_false(it.1));
    let Some((number, last)) = proof.false_time else {
        let report = group.gate.report_of(leader);
        let claimed = report.filter(|it| it.certified_round.is_some_and(is_false));
        if let Some(newest) = claimed.and_then(|it| it.pages_archived.checked_sub(1)) {
            proof.want(newest, leader);
        }
        return false;
    };
    is_false(round)
        && page <= number + MAX_UNCOMMITTED
        && !group.is_ahead(
            round,
            2,
            settings.round_start_ms(last) + group.page_gap_ms(),
        )
}
