//! Whom a replica's relay must be able to reach, besides what the directory says.
//!
//! On a rota only the leader takes offers, and its pages flow with or without them. So replicas tell each
//! other which agents are linked to them, and one that lacks an agent whom the others have gives way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lantern_protocol::{PublicKey, RelayId, Selection};

use super::state::Node;
use crate::membership::majority;
use crate::message::Body;
use crate::recovery::Trust;
use crate::store::Store;

const TELL_EVERY_MS: u64 = 1_000;
/// Longer than an agent takes to link to all relays.
const LACK_MS: u64 = 5_000;
/// A replica that has waited this long for a leader since it was last away, or for a certificate, needs
/// every voter.
const STALL_MS: u64 = 3_000;
/// A stall may be the dropped relay's own doing, so the others first get this long without it, and
/// longer if they have a vote to spare.
const RECOVERY_MS: u64 = 1_500;
const SPARED_MS: u64 = 30_000;
/// If taking it back has not helped in this long, a majority that is left tries without it again.
const TRIAL_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Reach {
    linked: Arc<BTreeSet<PublicKey>>,
    /// What each peer last said: a version of the directory, and a bit for each of its organizers.
    theirs: BTreeMap<RelayId, (u32, Vec<u8>, u64)>,
    /// Since when each agent has been linked to the others, and not to us.
    lacking: BTreeMap<PublicKey, u64>,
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
    pub heard_ms: BTreeMap<RelayId, u64>,
    pub needed: BTreeSet<RelayId>,
}

fn is_set(bits: &[u8], place: usize) -> bool {
    bits.get(place / 8)
        .is_some_and(|it| it >> (place % 8) & 1 == 1)
}

impl<S: Store> Node<S> {
    /// The agents that are linked to this relay.
    pub fn set_agents(&mut self, linked: Arc<BTreeSet<PublicKey>>) {
        self.reach.linked = linked;
    }

    pub(super) fn handle_agents(&mut self, from: RelayId, directory: u32, linked: Vec<u8>) {
        (self.reach.theirs).insert(from, (directory, linked, self.now.steady_ms));
    }

    pub(super) fn lacks_an_agent(&self) -> bool {
        (self.reach.lacking.values()).any(|since_ms| self.now.steady_ms - since_ms >= LACK_MS)
    }

    /// Whether `relay` has every agent that we have. One that has just started would cost the others their turns.
    pub(super) fn has_our_agents(&self, relay: RelayId) -> bool {
        let directory = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        let theirs = (self.reach.theirs.get(&relay)).filter(|it| it.0 == directory.version);
        let mut ours = (self.reach.linked.iter()).filter_map(|it| directory.place_in_list(it));
        directory.selection() != Selection::Rota
            || ours.all(|place| theirs.is_some_and(|it| is_set(&it.1, place)))
    }

    pub(super) fn tick_reach(&mut self) {
        if self.now.steady_ms >= self.reach.due_ms {
            if self.now.steady_ms + TELL_EVERY_MS - self.reach.due_ms >= STALL_MS {
                self.reach.away_ms = self.now.steady_ms;
            }
            self.reach.due_ms = self.now.steady_ms + TELL_EVERY_MS;
            self.compare_agents();
            self.review_needed();
        }
    }

    fn compare_agents(&mut self) {
        let now_ms = self.now.steady_ms;
        let directory = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        let (version, reach) = (directory.version, &mut self.reach);
        let before = std::mem::take(&mut reach.lacking);
        if directory.selection() != Selection::Rota {
            return;
        }
        (reach.theirs).retain(|_, (_, _, at_ms)| now_ms - *at_ms < 3 * TELL_EVERY_MS);
        let voters = &self.chain.membership.voters;
        let in_touch = Vec::from_iter(
            voters
                .iter()
                .filter(|it| self.gate.reports.contains_key(it)),
        );
        // Those out of touch may have her too.
        let unheard = voters.len().saturating_sub(in_touch.len() + 1);
        let enough = (majority(voters.len()).saturating_sub(unheard)).max(1);
        let theirs = in_touch.iter().filter_map(|it| reach.theirs.get(it));
        let theirs = Vec::from_iter(theirs.filter(|it| it.0 == version).map(|it| &it.1));
        let mut linked = vec![0; directory.organizers.len().div_ceil(8)];
        for (place, entry) in directory.organizers.iter().enumerate() {
            let key = entry.card.signing;
            if reach.linked.contains(&key) {
                linked[place / 8] |= 1 << (place % 8);
            } else if theirs.iter().filter(|it| is_set(it, place)).count() >= enough {
                (reach.lacking).insert(key, *before.get(&key).unwrap_or(&now_ms));
            }
        }
        if !reach.linked.is_empty() {
            let directory = version;
            self.broadcast(&Body::Agents { directory, linked });
        }
    }

    /// The directory drops a replaced relay at once, which is right for one that was seized. It stays a
    /// voter until the swap, so a replica that cannot go on without it takes it back until then.
    /// Having a leader is not enough: signers must hear the confirmations for themselves.
    fn review_needed(&mut self) {
        let own = self.report();
        let reports = self.gate.reports().map(|(_, it)| it).chain([&own]);
        let newest = reports.max_by_key(|it| it.commit.index).unwrap_or(&own);
        let (group, now_ms) = (&newest.membership, self.now.steady_ms);
        let in_force = self.setup.directories.at_time(self.now.wall_ms);
        let stays = |id: &RelayId| in_force.replicas(self.setup.shard).contains(id);
        let mut dropped = BTreeSet::from_iter(group.everyone().filter(|it| group.votes(*it)));
        dropped.extend(self.certifier.awaited_replicas());
        dropped.retain(|it| !stays(it));
        let is_able = |id: &&RelayId| match self.gate.report_of(**id) {
            _ if **id == self.setup.me => own.trust != Trust::Lost,
            report => report.is_some_and(|it| it.trust != Trust::Lost && it.echo.is_some()),
        };
        let able = |set: &[RelayId]| set.iter().filter(|it| stays(it) && is_able(it)).count();
        let has_spare = |set: &[RelayId]| set.is_empty() || able(set) > majority(set.len());
        // A liar can keep reports from counting, by saying that their senders have restarted.
        let is_heard = |id: &RelayId| {
            let heard_ms = self.reach.heard_ms.get(id);
            is_able(&id)
                || heard_ms.is_some_and(|at_ms| now_ms - at_ms < TELL_EVERY_MS)
                    && (self.gate.report_of(*id)).is_none_or(|it| it.trust != Trust::Lost)
        };
        // A bare majority of an odd number may need the others to pass the gate.
        let suffices = |set: &[RelayId]| {
            let heard = set.iter().filter(|it| stays(it) && is_heard(it));
            set.is_empty() || heard.count() > set.len().div_ceil(2)
        };
        let can_do_without = suffices(&group.voters) && suffices(&group.outgoing);
        let wait_ms = match has_spare(&group.voters) && has_spare(&group.outgoing) {
            true => SPARED_MS,
            false => RECOVERY_MS,
        };
        let may_join = |id: &&RelayId| {
            !stays(id) || **id == self.setup.me || self.gate.report_of(**id).is_some()
        };
        let is_too_few = |set: &[RelayId]| {
            !set.is_empty() && set.iter().filter(may_join).count() < majority(set.len())
        };
        if is_too_few(&group.voters) || is_too_few(&group.outgoing) {
            self.reach.away_ms = now_ms;
        }
        let mut overdue = self.certifier.overdue(now_ms.saturating_sub(STALL_MS));
        // Pages that come without a voter show that the shard has a leader. A learner must still reach
        // that leader, dropped or not, since the swap waits for it.
        let known = own.pages_logged.max(self.reach.pages_elsewhere);
        let theirs = self.gate.reports().map(|(_, it)| it.pages_archived);
        if let Some(pages) = theirs.max().filter(|it| *it > known) {
            self.reach.pages_elsewhere = pages;
            self.reach.next_elsewhere_ms = now_ms + self.page_gap_ms() + TELL_EVERY_MS;
        }
        let votes = own.trust == Trust::Sound && group.votes(self.setup.me);
        let has_leader = self.is_following() || votes && now_ms < self.reach.next_elsewhere_ms;
        if dropped.is_empty() || has_leader && overdue.next().is_none() {
            self.reach.calm_ms = now_ms;
        }
        // Its own absence is no stall of the shard.
        let back_ms = self.reach.away_ms.max(self.gate.since_ms);
        if now_ms - self.reach.calm_ms.max(back_ms) <= wait_ms || now_ms - back_ms < STALL_MS {
            dropped.retain(|it| self.reach.needed.contains(it));
        }
        let reach = &mut self.reach;
        if reach.needed.is_empty() {
            reach.unneeded_ms = now_ms;
        } else if can_do_without && now_ms - reach.unneeded_ms.max(reach.calm_ms) > TRIAL_MS {
            reach.spared_until_ms = now_ms + SPARED_MS;
        }
        if can_do_without && now_ms < reach.spared_until_ms {
            dropped.clear();
        }
        reach.needed = dropped;
    }
}
