//! Rounds that a leader has held back, to publish them later.
//!
//! A replica refuses one only on a majority's reports. That majority can elect another leader, so this
//! never stops a shard that only this leader could serve, and one replica's own trouble moves nothing.

use lantern_protocol::planted::Flaw;

use super::group::Group;
use super::staying::hides_a_version;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::Trust;

/// Whether the round comes too late, or under a directory that had been replaced, to a majority
/// that lacks it. It cannot have been committed then, whatever its leader says.
pub(super) fn is_held_back(group: &Group, proposal: &Proposal, at: Position) -> bool {
    let hides = hides_a_version(group, proposal) && !Flaw::TakesHeldRounds.is_planted();
    let lacks =
        |trust, last: Position| trust == Trust::Sound && (last < at || last.index < at.index);
    // With a bare majority the shard's time may be our own, and wrong.
    let now_ms = (group.wall_ms()).min(group.clock.reached_ms(group.majority(), group.now));
    let own = lacks(group.gate.trust, group.log().last());
    (hides || group.has_expired(proposal, 2, now_ms))
        && group.is_majority(own, |_, it| lacks(it.trust, it.last))
}

/// Whether our log has a round that a majority will not take.
pub(super) fn has_held_round(group: &Group) -> bool {
    (group.uncommitted_rounds()).any(|(proposal, at)| is_held_back(group, proposal, at))
}
