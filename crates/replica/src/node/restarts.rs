//! The node's side of [`crate::recovery`]: passing the gate, and what a peer's restart makes void.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;
use raft::{INVALID_ID, Progress};

use super::apply::Acknowledgements;
use super::group::Group;
use super::state::Node;
use super::timing::APPENDS_IN_FLIGHT;
use crate::membership::raft_id;
use crate::position::Position;
use crate::recovery::{
    Report, SURVEY_WAIT_MS, Trust, has_lost_a_page, needs_repair, survey, survey_without,
};
use crate::starts::Incarnations;
use crate::store::Store;

impl<S: Store> Node<S> {
    /// Takes it as proved that the pages before `end` were certified.
    pub fn note_saved(&mut self, end: u64) {
        self.group.gate.shown.note_end(end);
    }
}

/// Takes in starts that we did not know of. If one is ours this disk has forgotten it, so we need a newer one.
pub(super) fn note_starts(group: &mut Group, news: &Incarnations, acks: &mut Acknowledgements) {
    group.gate.incarnations.merge(news);
    for relay in news.relays() {
        if relay == group.setup.me {
            group.begin_again();
            *acks = Acknowledgements::default();
        } else {
            discard_promises(group, relay, acks);
        }
    }
}

/// Stops counting the votes and acknowledgements of a peer that may have forgotten them.
fn discard_promises(group: &mut Group, peer: RelayId, acks: &mut Acknowledgements) {
    group.gate.reports.remove(&peer);
    #[cfg(test)]
    if crate::planted::has(crate::planted::Bug::CountsForgottenPromises) {
        return;
    }
    acks.discard(peer);
    let (raft, peer) = (&mut group.raft.raft, raft_id(peer));
    raft.msgs.retain(|message| message.to != peer);
    let (next, tracker) = (raft.raft_log.last_index() + 1, raft.mut_prs());
    let votes = tracker.votes().clone();
    tracker.reset_votes();
    for (voter, is_granted) in votes.into_iter().filter(|it| it.0 != peer) {
        tracker.record_vote(voter, is_granted);
    }
    if let Some(progress) = tracker.get_mut(peer) {
        *progress = Progress::new(next, APPENDS_IN_FLIGHT);
    }
}

/// The other relays, if this one is at the gate and no report tells of another voter.
pub(super) fn followers_to_ask(group: &Group, own: &Report) -> Option<Vec<RelayId>> {
    let is_alone = !group.is_sound()
        && own.membership.voters == [group.setup.me]
        && own.membership.outgoing.is_empty()
        && (group.gate.reports()).all(|(_, it)| it.commit.index <= own.commit.index);
    let in_force = group.setup.directories.at_time(group.now.wall_ms);
    let relays = in_force.working_relays().map(|it| it.id);
    is_alone.then(|| relays.filter(|it| *it != group.setup.me).collect())
}

/// Surveys again until the floor is reached. Any survey's floor is safe, and the first may name
/// an uncommitted entry whose only holder has since died. One that `has_guessed` who its peers are may
/// hear an old log, so it takes no floor if most disks are lost.
pub(super) fn pass_gate(group: &mut Group, own: &Report, has_guessed: bool) {
    let (gate, now_ms) = (&group.gate, group.now.steady_ms);
    // A page that we have been shown counts as one in an archive does.
    let own = &Report {
        pages_archived: own.pages_archived + gate.shown.beyond(own.pages_archived),
        ..own.clone()
    };
    let reports = gate.reports().chain([(group.setup.me, own)]).collect();
    let waited_ms = now_ms - gate.since_ms;
    let is_borne_out = followers_to_ask(group, own)
        .is_none_or(|it| gate.shown.bears_out(own.pages_logged, &it, waited_ms));
    let wall_ms = group.now.wall_ms.max(group.wall_ms());
    // No swap to an earlier version can follow a page, and our log has every swap before it.
    let passed = group.chain.directory.saturating_sub(1);
    let found = survey(
        &reports,
        |it| group.setup.successors_of(it.max(passed), wall_ms),
        waited_ms,
    );
    // A liar could keep the gate shut by claiming entries or pages that nobody has.
    let has_waited = waited_ms >= SURVEY_WAIT_MS;
    let peers = gate.reports().map(|it| it.0).filter(|_| has_waited);
    let without_one = peers.filter_map(|peer| survey_without(&reports, peer));
    let is_unwitnessed = needs_repair_despite_survivors(group, &reports);
    let found = found
        .filter(|_| !is_unwitnessed)
        .into_iter()
        .chain(without_one)
        .min_by_key(|it| it.last);
    let has_lost = is_borne_out && has_waited && has_lost_a_page(&reports);
    let awaits_repair = gate.floor.is_none() && (is_unwitnessed || has_lost);
    let gate = &mut group.gate;
    gate.awaits_repair = awaits_repair && found.is_none();
    // Those who have answered get time to send a directory that lists successors.
    let found = found.filter(|floor| {
        is_borne_out
            && (!floor.is_doubtful
                || !has_guessed
                    && now_ms - *gate.doubted_ms.get_or_insert(now_ms) >= SURVEY_WAIT_MS)
    });
    #[cfg(test)]
    let found = crate::planted::floor(found, own);
    let raft = &mut group.raft.raft;
    if let Some(floor) = found {
        if gate.floor.is_none() {
            raft.become_follower(floor.term.max(raft.term), INVALID_ID);
            // We may have voted in this term already.
            raft.vote = raft.id;
        }
        gate.floor = Some(gate.floor.map_or(floor.last, |old| old.min(floor.last)));
    }
    let index = raft.raft_log.persisted;
    let term = raft.raft_log.term(index).unwrap_or(0);
    if gate.floor.is_some_and(|it| Position { term, index } >= it) {
        (gate.trust, gate.may_have_forgotten, gate.report_due_ms) = (Trust::Sound, false, 0);
        tracing::info!(shard = %group.setup.shard, "recovered");
    }
}

/// A sound replica may have been off or cut off while the lost disks saved pages, and so counts as one in
/// doubt. That is unless we started during a round that it has logged, which left no time for another.
fn needs_repair_despite_survivors(group: &Group, reports: &BTreeMap<RelayId, &Report>) -> bool {
    let started_ms =
        (group.now.wall_ms).saturating_sub(group.now.steady_ms - group.gate.started_ms);
    let started = group.setup.settings().round_at(started_ms);
    let judged = Vec::from_iter(reports.values().map(|&report| {
        let unarchived = report.pages_logged.saturating_sub(report.pages_archived);
        let since = (report.certified_round).and_then(|it| started.0.checked_sub(it.0));
        let mut report = report.clone();
        if since.is_none_or(|rounds| rounds > unarchived) {
            report.trust = report.trust.min(Trust::Unproven);
        }
        report
    }));
    needs_repair(&reports.keys().copied().zip(&judged).collect())
}
