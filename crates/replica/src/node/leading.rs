//! Who should lead: when this replica gives way and to whom, and which leaders it passes over.

use lantern_protocol::planted::Flaw;
use lantern_protocol::{RelayId, Round};

use super::elections::{Elections, majority_sync_ms};
use super::group::Group;
use super::proposing::{self, follow_directory, is_caught_up};
use super::shelf::Shelf;
use super::signing::Signing;
use super::timing::TICK_MS;
use crate::membership::raft_id;
use crate::message::RaftMessage;
use crate::proposal::Proposal;
use crate::recovery::Report;
use crate::status::Refusal;
use crate::watch::Watch;

/// A leader keeps the post for this long before it gives way to the shard's first replica, so a
/// first replica that keeps failing costs few rounds.
const TENURE_MS: u64 = 10_000;
/// The wait between tries by a leader that is unfit for the post.
const HANDOVER_RETRY_MS: u64 = 2_000;
/// Longer than agents take to link to a relay that has just started, and peers to let it back.
const LINKING_MS: u64 = 5_000;
/// A leader whose syncs take this long gives way if most peers in touch have much faster disks.
const SLOW_SYNC_MS: u64 = 300;
/// So does one whose relay is behind for this much of the time, if most peers in touch are much less so.
const SLOW_PERCENT: u8 = 50;
const RESIGNATION_MS: u64 = 30_000;
/// A replica that is passed over can unseat only a leader that has led for this long.
const REJOIN_MS: u64 = 30_000;
/// Longer than pings take to bring a leader the directory for which its peers hold signatures back.
const SIGNATURES_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Leadership {
    /// When this replica was last a follower or last tried to hand over.
    since_ms: u64,
    resigned_until_ms: u64,
    /// At the last tick this replica led and was not handing over.
    meant_to_stay: bool,
    /// The newest round taken as leader.
    proposed: Option<Round>,
    watch: Watch,
    /// When the shard's first replica was last out of touch, or passed over.
    first_absent_ms: u64,
    /// It has been let back early, and has proposed nothing since.
    is_on_trial: bool,
    /// Since when its relay has been slow.
    slow_since_ms: Option<u64>,
    /// The last leader that it followed.
    predecessor: Option<RelayId>,
}

impl Leadership {
    pub fn watch(&self) -> &Watch {
        &self.watch
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, group: &mut Group, proposal: Proposal) -> Result<u64, Refusal> {
        let round = proposal.round;
        let index = proposing::propose(group, proposal, self.proposed)?;
        (self.proposed, self.is_on_trial) = (Some(round), false);
        Ok(index)
    }

    /// Gives up the lead if another replica can take it, and avoids it for a while.
    pub fn resign(&mut self, group: &Group) {
        self.resigned_until_ms = group.now.steady_ms + RESIGNATION_MS;
    }

    pub fn is_reluctant(&self, group: &Group) -> bool {
        group.setup.directories.latest().version < group.chain.membership.version
            || group.clock.is_off(group.now)
            || self.watch.has_failed(group.setup.me)
            || has_the_slow_disk(group)
            || group.now.steady_ms < self.resigned_until_ms
    }

    /// Whether `relay` is passed over by a majority, and this would let it lead or unseat another.
    pub fn shuns(
        &self,
        group: &Group,
        (relay, term): (RelayId, u64),
        message: &RaftMessage,
    ) -> bool {
        let would_lead = message.is_a_leaders() && *message != RaftMessage::TakeOver
            || matches!(message, RaftMessage::Canvass { .. });
        // A vote in a trial names the term that its candidate would have.
        let unseats = term > group.term() && !matches!(message, RaftMessage::Vote { .. });
        // One that has stood in vain ignores a leader of an earlier term, and only an election mends that.
        let rejoins = matches!(message, RaftMessage::Appended { .. })
            && group.leads()
            && group.now.steady_ms - self.since_ms >= REJOIN_MS;
        let own = self.watch.passed_over().any(|it| it == relay);
        (would_lead || unseats && !rejoins)
            && group.is_majority(own, |peer, it| {
                peer != relay && it.passed_over.contains(&relay)
            })
    }

    /// Counts the time in which the leader has published nothing.
    pub fn tick_watch(
        &mut self,
        group: &mut Group,
        elections: &Elections,
        (signing, shelf): (&Signing, &Shelf),
    ) {
        if !group.is_sound()
            || signing.awaits_pledge()
            || only_awaits_signatures(group, signing)
            || Flaw::KeepsIdleLeader.is_planted()
        {
            return;
        }
        // It first lets itself back, so a liar that has merely fallen silent stays out.
        let is_willing = |id: &&RelayId| {
            **id == group.setup.me || group.gate.report_of(**id).is_some_and(|it| !it.reluctant)
        };
        if let Some(&first) = group.preferred_leaders().first().filter(is_willing) {
            self.is_on_trial |=
                self.watch.pardon(first, group.now.steady_ms) && first == group.setup.me;
        }
        let seen = (group.leader(), shelf.certified_end(signing));
        let pace = (
            group.setup.settings(),
            group.page_gap_ms(),
            majority_sync_ms(group),
        );
        if self.watch.step(
            seen,
            pace,
            // No other leader would do better while the majority is slow.
            (group.now.steady_ms, TICK_MS / group.stretch().factor()),
            elections.longest_wait_ms(),
        ) {
            let (shard, leader) = (group.setup.shard, seen.0.map(|it| it.0));
            tracing::warn!(%shard, leader, "the leader has published too little; passing it over");
            group.gate.report_due_ms = 0;
        }
    }

    pub fn tick(&mut self, group: &mut Group, elections: &Elections, pages: (&Signing, &Shelf)) {
        let now_ms = group.now.steady_ms;
        let is_slow = group.behind_percent >= SLOW_PERCENT;
        self.slow_since_ms = is_slow.then(|| self.slow_since_ms.unwrap_or(now_ms));
        if (self.slow_since_ms).is_some_and(|it| has_the_slow_processor(group, it)) {
            // It may keep up once it no longer leads, and would then take the lead back.
            self.resign(group);
        }
        let first = group.preferred_leaders().first();
        if first.is_none_or(|it| group.gate.report_of(*it).is_none() || self.watch.has_failed(*it))
        {
            self.first_absent_ms = now_ms;
        }
        let meant_to_stay = group.leads() && group.successor().is_none();
        let was_meant_to_stay = std::mem::replace(&mut self.meant_to_stay, meant_to_stay);
        if !group.leads() {
            if was_meant_to_stay {
                // Whatever cost us the lead, a link or a disk, is likely to do so again.
                self.resign(group);
                group.gate.report_due_ms = 0;
            }
            (self.since_ms, self.proposed) = (now_ms, None);
            self.predecessor = group.leader().or(self.predecessor);
        } else if self.is_blocked(group, elections) {
            // A handover would need the round copied first. Another leader will overwrite it.
            self.resign(group);
            group.step_down();
        } else if meant_to_stay {
            follow_directory(group, pages.0, pages.1);
            let successor = self
                .end_trial(group)
                .or_else(|| self.successor(group, elections));
            if let Some(successor) = successor {
                (self.since_ms, self.meant_to_stay) = (now_ms, false);
                self.watch.note_turn(successor, now_ms);
                group.raft.transfer_leader(raft_id(successor));
                group.gate.report_due_ms = 0;
            }
        }
    }

    /// A first replica that has been let back early, and has no round for its first page, hands straight back.
    fn end_trial(&mut self, group: &Group) -> Option<RelayId> {
        let now_ms = group.now.steady_ms;
        let gap_ms = group.page_gap_ms();
        let is_late =
            now_ms > (group.last_commit_ms + gap_ms * 5 / 4).max(self.since_ms + gap_ms / 2);
        (is_late && std::mem::take(&mut self.is_on_trial)).then_some(())?;
        self.watch.fail(group.setup.me, now_ms);
        self.predecessor
    }

    /// Whether the log ends in a round that the followers refuse. They may do so on reports that we do not get.
    fn is_blocked(&self, group: &Group, elections: &Elections) -> bool {
        let now_ms = group.wall_ms().max(group.log_time_ms());
        (group.uncommitted_rounds()).any(|(it, _)| group.is_ahead(it.round, 2, now_ms))
            || elections.stands_aside(group)
            || self.watch.failures_of(group.setup.me) > 1
                && group.raft_log().committed < group.raft_log().last_index()
    }

    /// A leader that would rather not lead waits for a replica that is fit. One that does its shard no
    /// good tries any, and first the one whose turn is longest ago, so that each is tried in the end.
    fn successor(&self, group: &Group, elections: &Elections) -> Option<RelayId> {
        let (me, voters) = (group.setup.me, &group.chain.membership.voters);
        let preferred = group.preferred_leaders();
        // Its reports are not enough: they still come when it no longer hears us.
        let may_succeed = |id: RelayId| {
            id != me && voters.contains(&id) && is_caught_up(group, id) && elections.answers(id)
        };
        let is_fit = |id| self.is_fit(group, id);
        let held_ms = group.now.steady_ms - self.since_ms;
        // Just after a commit no round is half done, so the handover costs no round.
        let quiet_ms = group.now.steady_ms - group.last_commit_ms;
        let gap_ms = group.page_gap_ms();
        let has_served = held_ms >= TENURE_MS && (quiet_ms <= 2 * TICK_MS || quiet_ms > 2 * gap_ms);
        let (is_listed, votes) = (preferred.contains(&me), voters.contains(&me));
        let is_reluctant = self.is_reluctant(group);
        if !is_reluctant && is_listed && votes {
            let has_agents = group.now.steady_ms - self.first_absent_ms >= LINKING_MS;
            let first = preferred
                .first()
                .copied()
                // Among slow relays a handover costs pages.
                .filter(|_| has_served && has_agents && !group.is_behind());
            return first.filter(|&id| may_succeed(id) && is_fit(id));
        }
        (held_ms >= HANDOVER_RETRY_MS).then_some(())?;
        // Only a new voter can finish a swap.
        let must_go = !votes || self.watch.failures_of(me) > 0;
        // A majority may ignore the candidacy of one that is passed over, so the others are asked first.
        let has_no_choice = !votes || self.watch.failures_of(me) > 1;
        let is_free = |id| has_no_choice || self.watch.passed_over().all(|it| it != id);
        let is_better = |id| match preferred.contains(&id) {
            true => is_fit(id) || !is_listed,
            false => is_fit(id) && is_reluctant,
        };
        let turn_ms = |id| (self.watch.last_turn_ms(id)).filter(|_| must_go || !is_fit(id));
        (preferred.iter().chain(voters).copied())
            .filter(|&id| may_succeed(id) && is_free(id) && (must_go || is_better(id)))
            .min_by_key(|&id| (!is_fit(id), !preferred.contains(&id), turn_ms(id)))
    }

    fn is_fit(&self, group: &Group, relay: RelayId) -> bool {
        !self.watch.has_failed(relay)
            && !(group.clock).looks_off(relay, group.now, group.clock_tolerance_ms())
            && (group.gate.report_of(relay)).is_some_and(|report| !report.reluctant)
    }
}

/// Whether this leader's rounds are committed, and their certificates need every replica that is
/// in touch. For a while no other leader could do better. After that its followers may be cut apart,
/// and one of them may reach replicas that it cannot.
fn only_awaits_signatures(group: &Group, signing: &Signing) -> bool {
    let voters = group.chain.membership.voters.iter();
    let others = voters.filter(|it| group.gate.report_of(**it).is_some());
    let since_ms = group.now.steady_ms.saturating_sub(SIGNATURES_MS);
    // Pages that name an older version wait for one more round, which another might make.
    group.leads()
        && signing.rounds().overdue(since_ms).next().is_none()
        && signing.rounds().newest_directory() >= Some(group.in_force().version)
        && others.count() + 1 == group.majority()
}

/// A sync also seems slow to a relay that is behind.
fn has_the_slow_disk(group: &Group) -> bool {
    group.sync_ms >= SLOW_SYNC_MS * group.own_stretch.factor()
        && !group.is_behind()
        && most_peers(group, |(it, _)| it.sync_ms < group.sync_ms / 4)
}

/// Reports from before `since_ms` may also be from before a shortage that all share.
fn has_the_slow_processor(group: &Group, since_ms: u64) -> bool {
    most_peers(group, |(report, came_ms)| {
        *came_ms > since_ms && report.behind_percent < group.behind_percent / 4
    })
}

fn most_peers(group: &Group, is_faster: impl Fn(&(Report, u64)) -> bool) -> bool {
    let faster = group.gate.reports.values().filter(|it| is_faster(it));
    2 * faster.count() > group.gate.reports().count()
}
