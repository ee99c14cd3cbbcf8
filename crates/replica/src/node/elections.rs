//! Raft's clock, and when this replica may stand for election.

use lantern_protocol::{RelayId, Stretch};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::disk::HUNG_MS;
use super::group::Group;
use super::held::has_held_round;
use super::timing::{
    ELECTION_TICKS, HEARTBEAT_TICKS, MAX_ELECTION_TICKS, RANK_TICKS, RELUCTANT_RANKS, TICK_MS,
};
use super::writer::Writer;
use crate::membership::relay_id;
use crate::patience::Patience;
use crate::watch::Watch;

/// Waits are shortened again only after this long, and at least two pages.
const CALM_MS: u64 = 5_000;
/// A slow leader's heartbeats are at most this much rarer, and its own word buys it no more patience.
const MOST_FOR_A_LEADER: Stretch = Stretch::FOUR_TIMES;
/// No more of one stall is made up.
const MOST_OWED_MS: u64 = 1_200;

#[derive(Default)]
pub(super) struct Elections {
    /// When a leader sends its next heartbeats.
    pub beat_in_ticks: u64,
    led_term: Option<u64>,
    patience: Patience,
    /// For how long it has left elections to others, because of a round in its log that they refuse.
    stood_aside_ticks: usize,
    /// The last term in which it left a campaign time for its syncs, and until when.
    respite: (u64, u64),
    /// The time up to which Raft's clock has run.
    counted_ms: u64,
}

impl Elections {
    /// `peer` has spoken as our leader, or answered us as its.
    pub fn note_heard(&mut self, peer: RelayId) {
        self.patience.note_heard(peer);
    }

    /// A candidate syncs its term, and then its voters do. Standing meanwhile would only split the vote.
    pub fn note_campaign(&mut self, group: &Group) {
        if self.respite.0 < group.term() {
            self.respite = (
                group.term(),
                group.now.steady_ms + 2 * majority_sync_ms(group),
            );
        }
    }

    pub fn stretch(&self) -> Stretch {
        self.patience.stretch
    }

    pub fn answers(&self, peer: RelayId) -> bool {
        self.patience.silence_of(peer) < ELECTION_TICKS as u64 * self.patience.factor()
    }

    /// The time in which every replica that can stand does.
    pub fn longest_wait_ms(&self) -> u64 {
        MAX_ELECTION_TICKS as u64 * TICK_MS * self.patience.factor()
    }

    /// For how many ticks we have waited for our leader, or as leader for a majority.
    pub fn silence(&self, group: &Group) -> Option<u64> {
        let (me, leader) = (group.setup.me, relay_id(group.raft.raft.leader_id)?);
        Some(match leader == me {
            true => (self.patience).silence_of_majority(me, &group.chain.membership.voters),
            false => self.patience.silence_of(leader),
        })
    }

    /// Whether this log has a round that a majority will not take, so that one of them should lead.
    /// If none has been elected in two full waits they cannot reach each other, and so will take it.
    pub fn stands_aside(&self, group: &Group) -> bool {
        self.stood_aside_ticks < 2 * MAX_ELECTION_TICKS && has_held_round(group)
    }

    pub fn tick(&mut self, group: &mut Group, standing: (bool, &Watch), writer: &Writer) {
        self.tick_raft(group, standing, writer);
        self.beat(group);
    }

    fn tick_raft(
        &mut self,
        group: &mut Group,
        (is_reluctant, watch): (bool, &Watch),
        writer: &Writer,
    ) {
        let leader = group.leader().filter(|it| !watch.has_failed(*it));
        let claimed = leader.and_then(|it| group.gate.report_of(it));
        let claimed = claimed.map_or(Stretch::NONE, |it| it.stretch.min(MOST_FOR_A_LEADER));
        // The stretch takes a second or two to show a shortage, and a lease is shorter than that.
        let felt = match group.is_behind() {
            true => Stretch::FOUR_TIMES,
            false => Stretch::NONE,
        };
        self.patience.stretch = group.stretch().max(claimed).max(felt);
        let mut preferred = group.preferred_leaders().iter();
        let rank = (preferred.position(|&id| id == group.setup.me)).filter(|_| !is_reluctant);
        let rank = rank.unwrap_or_else(|| reluctant_rank(group));
        // Raft draws its own timeout from the thread's generator, which no seed could replay.
        let ticks = ELECTION_TICKS + 1 + rank * RANK_TICKS;
        group.raft.raft.set_randomized_election_timeout(ticks);
        let calm_ticks = CALM_MS.max(2 * group.setup.settings().page_gap_ms()) / TICK_MS;
        let (progress, silence) = ((group.term(), group.chain.next_page), self.silence(group));
        let counts = (self.patience).tick(progress, silence, (ELECTION_TICKS as u64, calm_ticks));
        let elapsed = group.raft.raft.election_elapsed;
        if !self.counts_by_the_clock(group).unwrap_or(counts) {
            return;
        }
        if group.raft_log().committed == group.raft_log().last_index() {
            self.stood_aside_ticks = 0;
        } else if group.leader().is_none() && has_held_round(group) {
            self.stood_aside_ticks += 1;
        }
        // The wait for a leader begins when our vote has left.
        if group.leader().is_none() && writer.saved().term < group.term() {
            return;
        }
        if group.raft.raft.state == StateRole::Candidate {
            self.note_campaign(group);
        }
        // A recovering replica ticks only until the lease runs out, so it votes and never stands.
        // Nor does one that would step down at once, and whose longer log would win every election.
        // Raft asserts that a new leader has saved its whole log.
        let may_stand = || {
            group.is_sound()
                && !self.stands_aside(group)
                && writer.has_saved_entries()
                && group.now.steady_ms >= self.respite.1
        };
        if elapsed < ELECTION_TICKS || may_stand() {
            let before = group.raft.raft.msgs.len();
            group.raft.tick();
            let is_beat = |it: &mut Message| it.msg_type == MessageType::MsgHeartbeat;
            (group.raft.raft.msgs.extract_if(before.., is_beat)).for_each(drop);
        }
    }

    /// Whether this tick counts, while a slow shard has nobody who takes rounds. Ticks stand still in the
    /// stalls that the stretch allows for, so by their count an election or a handover could take a minute.
    fn counts_by_the_clock(&mut self, group: &Group) -> Option<bool> {
        let (now_ms, step_ms) = (group.now.steady_ms, TICK_MS * self.patience.factor());
        let is_vacant = group.leader().is_none() || group.successor().is_some();
        if !is_vacant || self.stretch() == Stretch::NONE {
            self.counted_ms = now_ms;
            return None;
        }
        let counted_ms = self.counted_ms.max(now_ms.saturating_sub(MOST_OWED_MS));
        let counts = now_ms >= counted_ms + step_ms;
        self.counted_ms = counted_ms + u64::from(counts) * step_ms;
        Some(counts)
    }

    /// Heartbeats go by this count and not by Raft's, which patience slows.
    fn beat(&mut self, group: &mut Group) {
        let is_new = std::mem::replace(&mut self.led_term, group.leads().then(|| group.term()))
            != self.led_term;
        if is_new {
            self.beat_in_ticks = beat_ticks(group);
        }
        self.beat_in_ticks = self.beat_in_ticks.saturating_sub(1);
        if self.beat_in_ticks == 0 {
            self.beat_in_ticks = beat_ticks(group);
            group.raft.ping();
        }
    }
}

/// A leader's heartbeats are rarer only by the stretch that it reports, which its followers allow for.
pub(super) fn beat_ticks(group: &Group) -> u64 {
    HEARTBEAT_TICKS as u64 * group.own_stretch.min(MOST_FOR_A_LEADER).factor()
}

/// No two have the same, since a bare majority elects nobody if two stand at once. The order moves with the term.
fn reluctant_rank(group: &Group) -> usize {
    let mut everyone = group.chain.membership.everyone();
    let place = everyone.position(|id| id == group.setup.me).unwrap_or(0) as u64;
    RELUCTANT_RANKS.start + ((place + group.term()) % RELUCTANT_RANKS.len() as u64) as usize
}

/// How long a sync takes on our own disk, or on the slowest that a majority needs.
pub(super) fn majority_sync_ms(group: &Group) -> u64 {
    let mut theirs = Vec::from_iter(group.gate.reports().map(|(_, it)| it.sync_ms.min(HUNG_MS)));
    theirs.sort_unstable();
    (theirs.into_iter().take(group.majority() - 1)).fold(group.sync_ms, u64::max)
}
