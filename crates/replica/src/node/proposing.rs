//! What a leader puts in the log: rounds, and the changes by which the group follows the directory.

use lantern_protocol::{RelayId, Round};

use super::group::Group;
use super::shelf::Shelf;
use super::signing::Signing;
use super::staying::version_to_name;
use super::timing::{LEVEL_WITHIN, MAX_UNCERTIFIED, MAX_UNCOMMITTED};
use crate::agreement::must_keep_seats;
use crate::chain::Command;
use crate::log::Entry;
use crate::membership::raft_id;
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::status::Refusal;

/// `proposed` is a round that the log shows only after the next flush. It returns the entry's index.
pub(super) fn propose(
    group: &mut Group,
    mut proposal: Proposal,
    proposed: Option<Round>,
) -> Result<u64, Refusal> {
    let (round, shard) = (proposal.round, group.setup.shard);
    let directory = group.setup.directories.at(round);
    // A round that the followers refuse would block this log, so our own clock is not enough.
    let taken_ms = group.clock.taken_ms(group.majority(), group.now);
    let last = proposed.or(group.logged_round());
    let goes_back =
        group.must_go_back() && last.is_some_and(|it| directory.settings.may_go_back(it, round));
    if proposal.directory != directory.version {
        Err(Refusal::StaleRound)
    } else if !proposal.fits(directory, shard) {
        Err(Refusal::Malformed)
    } else if !goes_back
        && Some(directory.page_due(shard, round)) <= group.logged_round().max(proposed)
        || group.has_expired(&proposal, 1, group.wall_ms())
        || !group.chain.admits_at_any_time(&proposal, directory, shard)
    {
        Err(Refusal::StaleRound)
    } else if group.is_ahead(round, 1, taken_ms.max(group.log_time_ms())) {
        Err(Refusal::FutureRound)
    } else {
        proposal.directory = version_to_name(group, round).ok_or(Refusal::NoMajority)?;
        let command = match goes_back {
            true => Command::GoBack(proposal),
            false => Command::Publish(proposal),
        };
        Ok(append(group, command))
    }
}

pub(super) fn is_backlogged(group: &Group, signing: &Signing) -> bool {
    let oldest = signing.rounds().oldest().unwrap_or(group.chain.next_page);
    // Retention must not overtake a page that nobody has been able to read yet.
    let limit = group.shortest_retention().div_ceil(2);
    group.raft_log().last_index() - group.raft_log().committed >= MAX_UNCOMMITTED
        || group.pages_logged() - oldest >= MAX_UNCERTIFIED.min(limit)
            && !signing.awaits_page_naming(group, group.in_force().version)
}

/// Meaningful on the leader only.
pub(super) fn is_caught_up(group: &Group, relay: RelayId) -> bool {
    let (progress, committed) = (group.raft.raft.prs(), group.raft_log().committed);
    let level = (progress.get(raft_id(relay)))
        .is_some_and(|it| it.matched > 0 && it.matched + LEVEL_WITHIN >= committed);
    let sound = (group.gate.report_of(relay)).is_some_and(|it| it.trust == Trust::Sound);
    relay == group.setup.me || level && sound
}

pub(super) fn follow_directory(group: &mut Group, signing: &Signing, shelf: &Shelf) {
    let (raft, membership) = (&group.raft.raft, &group.chain.membership);
    // A leader that is being replaced leaves the last step to its successor, and no relay
    // leaves while a round may still need its signature.
    let may_change = raft.apply_to_current_term()
        && !raft.has_pending_conf()
        && membership.voters.contains(&group.setup.me)
        && !signing.lacks_departing_pages(group);
    if !may_change {
        return;
    }
    let active = group.in_force();
    let wanted = Vec::from_iter(group.setup.wanted_since(membership.version));
    let coming = Vec::from_iter(group.setup.wanted_since(active.version));
    let holds_archive =
        |id| membership.votes(id) || group.gate.report_of(id).is_some_and(|it| it.swept);
    let target = (active.version, active.replicas(group.setup.shard));
    let may_swap = !needs_old_voters(group, shelf, target.1);
    let ready = |id| may_swap && is_caught_up(group, id) && holds_archive(id);
    if let Some(change) = membership.next_change(target, (&wanted, &coming), ready) {
        tracing::info!(shard = %group.setup.shard, ?change, "changing the group");
        group.raft.raft.pending_conf_index = append(group, Command::Membership(change));
    }
}

fn needs_old_voters(group: &Group, shelf: &Shelf, successors: &[RelayId]) -> bool {
    let last = (shelf.newest_directory().unwrap_or(1)).max(group.chain.repaired_by);
    group
        .setup
        .directories
        .version(last)
        .is_some_and(|it| must_keep_seats(it, group.setup.shard, successors))
}

/// Goes round `RawNode::propose_conf_change`, which would have changes encoded in protobuf.
fn append(group: &mut Group, command: Command) -> u64 {
    let (term, raft) = (group.term(), &mut group.raft.raft);
    let appended = raft.append_entry(&mut [Entry { term, command }.to_raft(0)]);
    assert!(
        appended,
        "Raft has no limit of its own on uncommitted entries"
    );
    raft.bcast_append();
    raft.raft_log.last_index()
}
