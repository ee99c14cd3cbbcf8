//! A shard puts off a change of relays that would stop it.
//!
//! A page is signed by the replicas of the version that it names. A planned version may list a majority
//! that has died since it was signed, or never started. The shard's pages then go on naming the version
//! before, until that majority is heard. Each replica judges this by what it hears itself, so a leader
//! cannot put off its own replacement. Nothing else is ever put off, least of all a revocation.

use lantern_protocol::{Directory, RelayId, Round};

use super::group::Group;
use crate::proposal::Proposal;

/// A leader's heartbeats are answered several times in this long.
const LEADER_HEARS_MS: u64 = 500;
/// Followers report to each other once a second.
const FOLLOWER_HEARS_MS: u64 = 2_500;

/// The replaced version that a page of this round may still name.
pub(super) fn version_to_stay_on(group: &Group, round: Round) -> Option<u32> {
    let (directories, shard) = (&group.setup.directories, group.setup.shard);
    let in_force = directories.at(round);
    let last = group.chain.directory.max(group.chain.membership.version);
    let last = directories.named(last, round).ok()?;
    let within_ms = match group.leads() {
        true => LEADER_HEARS_MS,
        false => FOLLOWER_HEARS_MS,
    };
    let is_recent = |at_ms: &u64| group.now.steady_ms < at_ms + within_ms;
    let is_heard =
        |id: &&RelayId| **id == group.setup.me || group.heard_ms.get(id).is_some_and(is_recent);
    let has_majority = |it: &Directory| {
        it.replicas(shard).iter().filter(is_heard).count() >= it.settings.majority()
    };
    let stays = last.version < in_force.version
        && !has_majority(in_force)
        && has_majority(last)
        && last.differs_only_in_relays(in_force);
    stays.then_some(last.version)
}

/// Whether the round names a replaced version, and has no such reason.
pub(super) fn hides_a_version(group: &Group, proposal: &Proposal) -> bool {
    proposal.directory < group.setup.directories.at(proposal.round).version
        && version_to_stay_on(group, proposal.round) != Some(proposal.directory)
}
