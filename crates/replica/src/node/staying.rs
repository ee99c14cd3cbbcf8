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

/// The version that a leader's page of this round is to name. `None` while it hears no majority of either
/// list: pages never go back a version, so one that named the new list would stop the shard until that has one.
pub(super) fn version_to_name(group: &Group, round: Round) -> Option<u32> {
    let in_force = group.setup.directories.at(round);
    let may_move =
        replaced(group, round).is_none() || hears_majority(group, in_force, FOLLOWER_HEARS_MS);
    version_to_stay_on(group, round).or(may_move.then_some(in_force.version))
}

/// The replaced version that a page of this round may still name.
fn version_to_stay_on(group: &Group, round: Round) -> Option<u32> {
    let (last, in_force) = (replaced(group, round)?, group.setup.directories.at(round));
    let within_ms = match group.leads() {
        true => LEADER_HEARS_MS,
        false => FOLLOWER_HEARS_MS,
    };
    let stays =
        !hears_majority(group, in_force, within_ms) && hears_majority(group, last, within_ms);
    stays.then_some(last.version)
}

/// The log's version, if only relays have changed between it and this round.
fn replaced(group: &Group, round: Round) -> Option<&Directory> {
    let directories = &group.setup.directories;
    let last = group.chain.directory.max(group.chain.membership.version);
    let (last, in_force) = (directories.named(last, round).ok()?, directories.at(round));
    (last.version < in_force.version && last.differs_only_in_relays(in_force)).then_some(last)
}

fn hears_majority(group: &Group, directory: &Directory, within_ms: u64) -> bool {
    let is_recent = |at_ms: &u64| group.now.steady_ms < at_ms + within_ms;
    let is_heard =
        |id: &&RelayId| **id == group.setup.me || group.heard_ms.get(id).is_some_and(is_recent);
    let replicas = directory.replicas(group.setup.shard).iter();
    replicas.filter(is_heard).count() >= directory.settings.majority()
}

/// Whether the round names a replaced version, and has no such reason.
pub(super) fn hides_a_version(group: &Group, proposal: &Proposal) -> bool {
    proposal.directory < group.setup.directories.at(proposal.round).version
        && version_to_stay_on(group, proposal.round) != Some(proposal.directory)
}
