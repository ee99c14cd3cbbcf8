//! A shard puts off a change of relays that would stop it, or cost it a spare.
//!
//! A page is signed by the replicas of the version that it names, and pages never go back a version.
//! So they go on naming the version before until the newcomers are heard, and a majority of the new list.
//! Each replica judges this by what it hears itself, so a leader cannot put off its own replacement.
//! Nothing else is ever put off, least of all a revocation. For such a change the federation signs a bridge: a
//! version that is never in force, and makes the same change among the old replicas.

use lantern_protocol::{Directory, RelayId, Round};

use super::group::Group;
use crate::proposal::Proposal;
use crate::recovery::Trust;

/// A leader's heartbeats are answered several times in this long.
const LEADER_HEARS_MS: u64 = 500;
/// Followers report to each other once a second.
const FOLLOWER_HEARS_MS: u64 = 2_500;
/// A newcomer may take this much longer to link to the leader than to a follower.
const LINKING_MS: u64 = 10_000;

/// The version that a leader's page of this round is to name. `None` while it hears no majority of either
/// list: pages never go back a version, so one that named the new list would stop the shard until that has one.
pub(super) fn version_to_name(group: &Group, round: Round) -> Option<u32> {
    let in_force = group.setup.directories.at(round);
    let listed = in_force.replicas(group.setup.shard);
    let without_newcomers = version_without_newcomers(group, round, 0);
    if without_newcomers.is_some() && listed.contains(&group.setup.me) {
        return without_newcomers;
    }
    // A leader that is being replaced may not wait for newcomers, so it leaves the round to one that may.
    let could_lead = |id: &RelayId| {
        group.chain.membership.votes(*id)
            && (group.gate.report_of(*id)).is_some_and(|it| it.trust == Trust::Sound)
    };
    let defers = without_newcomers.is_some() && listed.iter().any(could_lead);
    let may_move = replaced(group, round).is_none()
        || !defers && hears_majority(group, in_force, FOLLOWER_HEARS_MS);
    version_to_stay_on(group, round).or(may_move.then_some(in_force.version))
}

/// The voters' version, while a newcomer has not been in touch for `least_ms`. Whoever can commit a round
/// can sign it under that. A shard that grows gains by its first newcomer, and so waits for no second.
fn version_without_newcomers(group: &Group, round: Round, least_ms: u64) -> Option<u32> {
    let (last, in_force) = (replaced(group, round)?, group.setup.directories.at(round));
    let (old, new) = (
        last.replicas(group.setup.shard),
        in_force.replicas(group.setup.shard),
    );
    let is_late = |id: &RelayId| {
        let met_ms = group.gate.report_of(*id).and(group.gate.met_ms.get(id));
        *id != group.setup.me && met_ms.is_none_or(|it| group.now.steady_ms < it + least_ms)
    };
    let mut newcomers = new.iter().filter(|it| !old.contains(it));
    let waits = match new.len() > old.len() {
        true => newcomers.all(is_late),
        false => newcomers.any(is_late),
    };
    let voters = &group.chain.membership.voters;
    let lists_voters = old.len() == voters.len() && old.iter().all(|it| voters.contains(it));
    (waits && lists_voters && !moves_a_relay(last, in_force)).then_some(last.version)
}

/// Phones learn of a new address only from a page that names its version.
fn moves_a_relay(last: &Directory, next: &Directory) -> bool {
    last.relays.iter().any(|was| {
        next.relay(was.id).is_some_and(|is| {
            (&was.public_address, &was.web_address) != (&is.public_address, &is.web_address)
        })
    })
}

/// The replaced version, while only its list has a majority.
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

/// The newest version with the log's replicas from which this round's differs only in its relays.
fn replaced(group: &Group, round: Round) -> Option<&Directory> {
    let (directories, shard) = (&group.setup.directories, group.setup.shard);
    let last = group.chain.directory.max(group.chain.membership.version);
    let (last, in_force) = (directories.named(last, round).ok()?, directories.at(round));
    let since = (last.version..in_force.version).filter_map(|it| directories.version(it));
    since.map(|it| &**it).rfind(|it| {
        (it.version == last.version || it.activation <= round)
            && it.replicas(shard) == last.replicas(shard)
            && it.differs_only_in_relays(in_force)
    })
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
    let (round, named) = (proposal.round, Some(proposal.directory));
    let in_force = group.setup.directories.at(round);
    let is_listed = |id| in_force.replicas(group.setup.shard).contains(&id);
    let awaits_newcomers = || {
        group.leader().is_some_and(is_listed)
            && version_without_newcomers(group, round, LINKING_MS) == named
    };
    proposal.directory < in_force.version
        && !awaits_newcomers()
        && version_to_stay_on(group, round) != named
}
