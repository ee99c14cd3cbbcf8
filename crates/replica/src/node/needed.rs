//! Which relays that the directory has dropped this replica must still reach.
//!
//! The directory drops a replaced relay at once, which is right for one that was seized. It stays a
//! voter until the swap, so a replica that cannot go on without it takes it back until then.
//! Having a leader is not enough: signers must hear the confirmations for themselves.

use std::collections::BTreeSet;

use lantern_protocol::RelayId;

use super::group::Group;
use crate::certify::Certifier;
use crate::membership::majority;
use crate::recovery::Report;

const REVIEW_EVERY_MS: u64 = 1_000;
/// A replica that has waited this long for a leader since it was last away, or for a certificate, needs
/// every voter.
const STALL_MS: u64 = 3_000;
/// A stall may be the dropped relay's own doing, so the others first get this long without it, and
/// longer if they have a vote to spare.
const RECOVERY_MS: u64 = 1_500;
const SPARED_MS: u64 = 30_000;
/// If taking it back has not helped in this long, a majority that is left tries without it again.
const TRIAL_MS: u64 = 5_000;
/// An empty disk that has heard of no voters for this long looks for them among its predecessors.
const ORPHANED_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Needed {
    relays: BTreeSet<RelayId>,
    has_guessed: bool,
    due_ms: u64,
    /// When it last had pages coming, or no voter that the directory has dropped.
    calm_ms: u64,
    /// When it last stood still, or heard too few to go on even with the dropped voters.
    away_ms: u64,
    /// The most pages beyond our log that a peer has reported, and by when the next should follow.
    pages_elsewhere: u64,
    next_elsewhere_ms: u64,
    /// When it last did without the dropped voters, and until when it will.
    unneeded_ms: u64,
    spared_until_ms: u64,
}

/// What the voters that stay can do, in each set of a swap.
struct Strength {
    has_spare: bool,
    can_do_without: bool,
    /// Even with the dropped ones.
    is_too_few: bool,
}

impl Strength {
    fn of(group: &Group, sets: [&[RelayId]; 2], listed: &[RelayId]) -> Self {
        let (me, now_ms) = (group.setup.me, group.now.steady_ms);
        let is_able = |id: RelayId| match group.gate.report_of(id) {
            _ if id == me => group.gate.trust.looks_intact(),
            report => report.is_some_and(|it| it.trust.looks_intact() && it.echo.is_some()),
        };
        let is_heard = |id: RelayId| {
            is_able(id)
                || (group.heard_ms.get(&id)).is_some_and(|at_ms| now_ms - at_ms < REVIEW_EVERY_MS)
                    && (group.gate.report_of(id)).is_none_or(|it| it.trust.looks_intact())
        };
        let each_has = |least: fn(usize) -> usize, counts: &dyn Fn(RelayId) -> bool| {
            let count = |set: &[RelayId]| set.iter().filter(|it| counts(**it)).count();
            (sets.iter()).all(|set| set.is_empty() || count(set) >= least(set.len()))
        };
        let stays = |id| listed.contains(&id);
        let may_join = |id| !stays(id) || id == me || group.gate.report_of(id).is_some();
        Self {
            has_spare: each_has(|all| majority(all) + 1, &|id| stays(id) && is_able(id)),
            // A bare majority of an odd number may need the others to pass the gate.
            can_do_without: each_has(|all| all.div_ceil(2) + 1, &|id| stays(id) && is_heard(id)),
            is_too_few: !each_has(majority, &may_join),
        }
    }
}

impl Needed {
    pub fn relays(&self) -> Vec<RelayId> {
        self.relays.iter().copied().collect()
    }

    pub fn is_due(&self, group: &Group) -> bool {
        group.now.steady_ms >= self.due_ms
    }

    pub fn review(&mut self, group: &Group, own: &Report, rounds: &Certifier, is_following: bool) {
        let now_ms = group.now.steady_ms;
        let has_stood_still = now_ms + REVIEW_EVERY_MS - self.due_ms >= STALL_MS;
        self.due_ms = now_ms + REVIEW_EVERY_MS;
        let reports = group.gate.reports().map(|(_, it)| it).chain([own]);
        let newest = reports.max_by_key(|it| it.commit.index).unwrap_or(own);
        let members = &newest.membership;
        let in_force = group.setup.directories.at_time(group.now.wall_ms);
        let listed = in_force.replicas(group.setup.shard);
        let mut dropped = BTreeSet::from_iter(members.everyone().filter(|it| members.votes(*it)));
        dropped.extend(rounds.awaited_replicas());
        dropped.retain(|it| !listed.contains(it));
        let strength = Strength::of(group, [&members.voters, &members.outgoing], listed);
        if has_stood_still || strength.is_too_few {
            self.away_ms = now_ms;
        }
        // Pages that come without a voter show that the shard has a leader. A learner must still reach
        // that leader, dropped or not, since the swap waits for it.
        let known = own.pages_logged.max(self.pages_elsewhere);
        let theirs = group.gate.reports().map(|(_, it)| it.pages_archived);
        if let Some(pages) = theirs.max().filter(|it| *it > known) {
            self.pages_elsewhere = pages;
            self.next_elsewhere_ms = now_ms + group.page_gap_ms() + REVIEW_EVERY_MS;
        }
        let votes = group.is_sound() && members.votes(group.setup.me);
        let has_leader = is_following || votes && now_ms < self.next_elsewhere_ms;
        let mut overdue = rounds.overdue(now_ms.saturating_sub(STALL_MS));
        if dropped.is_empty() || has_leader && overdue.next().is_none() {
            self.calm_ms = now_ms;
        }
        // Its own absence is no stall of the shard.
        let back_ms = self.away_ms.max(group.gate.since_ms);
        let wait_ms = if strength.has_spare {
            SPARED_MS
        } else {
            RECOVERY_MS
        };
        if now_ms - self.calm_ms.max(back_ms) <= wait_ms || now_ms - back_ms < STALL_MS {
            dropped.retain(|it| self.relays.contains(it));
        }
        if self.relays.is_empty() {
            self.unneeded_ms = now_ms;
        } else if strength.can_do_without && now_ms - self.unneeded_ms.max(self.calm_ms) > TRIAL_MS
        {
            self.spared_until_ms = now_ms + SPARED_MS;
        }
        if strength.can_do_without && now_ms < self.spared_until_ms {
            dropped.clear();
        }
        if members.voters.is_empty() && now_ms - group.gate.since_ms >= ORPHANED_MS {
            dropped = predecessors(group, listed);
            self.has_guessed |= !dropped.is_empty();
        }
        let knows = |(id, it): (RelayId, &Report)| listed.contains(&id) && it.last.is_entry();
        self.has_guessed &= !group.is_sound() && !group.gate.reports().any(knows);
        self.relays = dropped;
    }

    /// Whether it has taken relays back that may have been voted out long ago, and no listed one has a log.
    pub fn has_guessed(&self) -> bool {
        self.has_guessed
    }
}

/// The dropped replicas of the last version without us of which a majority has been dropped.
/// Fewer could not go on without one that stays, and it would tell us of them. A majority includes one that
/// knows of any swap that voted them out.
fn predecessors(group: &Group, listed: &[RelayId]) -> BTreeSet<RelayId> {
    let (directories, shard) = (&group.setup.directories, group.setup.shard);
    let round = group.setup.settings().round_at(group.now.wall_ms);
    let earlier = (1..directories.at(round).version).rev();
    let mut open = earlier.filter_map(|it| directories.named(it, round).ok());
    let dropped = open.find_map(|it| {
        let replicas = it.replicas(shard).iter().copied();
        let dropped = BTreeSet::from_iter(replicas.filter(|id| !listed.contains(id)));
        let is_before_us = !it.replicas(shard).contains(&group.setup.me);
        (is_before_us && dropped.len() >= it.settings.majority()).then_some(dropped)
    });
    dropped.unwrap_or_default()
}
