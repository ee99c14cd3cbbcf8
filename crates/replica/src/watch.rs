//! Which leaders have published nothing, or too little, for too long.
//!
//! Raft keeps any leader that sends heartbeats. One that publishes no pages may have a wrong clock,
//! bad links or altered code, and in each case another replica should try.

use std::collections::{BTreeMap, VecDeque};

use lantern_protocol::{RelayId, Settings};

/// An idle leader stays passed over for this long, unless no other can serve.
const PASSED_OVER_MS: u64 = 600_000;
/// The shard's first replica gets one trial sooner, once others have published for this long.
const TRIAL_AFTER_MS: u64 = 40_000;
/// With no leader for this long, and for as long as an election may take, no other can.
const LEADERLESS_MS: u64 = 3_000;
/// A leader that makes too few pages has this many times as long as one that makes none.
const ARREARS_TIMES: u64 = 3;
/// A leader that leaves out two rounds in a row of every four reaches this in about a hundred.
const MAX_LAPSES: u64 = 24;

#[derive(Default)]
pub(crate) struct Watch {
    pages: u64,
    /// How long each replica has led since the last page, so that taking turns hides nothing.
    idle_ms: BTreeMap<RelayId, u64>,
    /// The same, but each page takes off only what an honest leader may need for one, and half a gap more.
    arrears_ms: BTreeMap<RelayId, u64>,
    /// Two for each page that took longer than that, less one for each that did not.
    lapses: BTreeMap<RelayId, u64>,
    leaderless_ms: u64,
    /// Oldest first, each with the time at which it may lead again.
    failed: VecDeque<(RelayId, u64)>,
    /// How many of the last of those are passed over. A majority must stay free to lead.
    minority: usize,
    /// The leader, and how often it has failed since it took the lead and since the last page.
    failing: Option<(RelayId, u32)>,
    /// When each replica last led, or was asked to.
    turns_ms: BTreeMap<RelayId, u64>,
    /// When the first page came since a leader last failed.
    calm_since_ms: Option<u64>,
    next_pardon_ms: u64,
}

impl Watch {
    /// Time counts only in steps, so that a replica that was paused blames nobody for it. Returns
    /// whether it has just passed the leader over.
    pub fn step(
        &mut self,
        (leader, pages): (Option<RelayId>, u64),
        (settings, page_gap_ms, sync_ms): (&Settings, u64, u64),
        (now_ms, step_ms): (u64, u64),
        election_ms: u64,
    ) -> bool {
        self.failed.retain(|(_, until_ms)| now_ms < *until_ms);
        self.minority = usize::from(settings.replicas) - settings.majority();
        self.failing = self.failing.filter(|it| Some(it.0) == leader);
        let made = pages.abs_diff(std::mem::replace(&mut self.pages, pages));
        if made > 0 {
            // Full uplinks may have every second round left out.
            let allowed_ms = page_gap_ms * 5 / 2 + sync_ms;
            for (&leader, &idle_ms) in &self.idle_ms {
                // On slow disks pages come in bursts, each of which waits for all its syncs.
                let is_lapse = idle_ms > allowed_ms + 3 * sync_ms;
                let lapses = self.lapses.entry(leader).or_default();
                *lapses = (*lapses + 3 * u64::from(is_lapse)).saturating_sub(made);
            }
            let earned_ms = made.saturating_mul(allowed_ms);
            (self.arrears_ms.values_mut()).for_each(|it| *it = it.saturating_sub(earned_ms));
            self.idle_ms.clear();
            self.failing = None;
            self.calm_since_ms.get_or_insert(now_ms);
        }
        let Some(leader) = leader else {
            self.leaderless_ms += step_ms;
            if self.leaderless_ms >= LEADERLESS_MS.max(election_ms) {
                self.failed.clear();
            }
            return false;
        };
        self.leaderless_ms = 0;
        self.note_turn(leader, now_ms);
        // If other leaders did no better the cause lies elsewhere, and elections only add to it.
        let others = self.passed_over().filter(|it| *it != leader).count() as u64;
        let idle_ms = self.idle_ms.entry(leader).or_default();
        let arrears_ms = self.arrears_ms.entry(leader).or_default();
        let lapses = self.lapses.entry(leader).or_default();
        *idle_ms += step_ms;
        *arrears_ms += step_ms;
        let limit_ms = (1 + others) * timeout_ms(settings, page_gap_ms);
        if *idle_ms < limit_ms
            && *arrears_ms < ARREARS_TIMES * limit_ms
            && *lapses < (1 + others) * MAX_LAPSES
        {
            return false;
        }
        (*idle_ms, *arrears_ms, *lapses) = (0, 0, 0);
        self.fail(leader, now_ms);
        true
    }

    pub fn fail(&mut self, leader: RelayId, now_ms: u64) {
        self.failed.retain(|(relay, _)| *relay != leader);
        self.failed.push_back((leader, now_ms + PASSED_OVER_MS));
        self.failing = Some((leader, self.failures_of(leader) + 1));
        self.calm_since_ms = None;
    }

    /// Lets the shard's `first` replica back, if its trial is due. Nothing else shows whether it can publish again.
    pub fn pardon(&mut self, first: RelayId, now_ms: u64) -> bool {
        let is_due = (self.calm_since_ms).is_some_and(|it| now_ms - it >= TRIAL_AFTER_MS)
            && now_ms >= self.next_pardon_ms
            && self.has_failed(first);
        if is_due {
            self.failed.retain(|(relay, _)| *relay != first);
            self.next_pardon_ms = now_ms + 2 * PASSED_OVER_MS;
        }
        is_due
    }

    pub fn passed_over(&self) -> impl Iterator<Item = RelayId> {
        let earlier = self.failed.len().saturating_sub(self.minority);
        self.failed.iter().skip(earlier).map(|(relay, _)| *relay)
    }

    /// Whether it has lately published nothing, even if later failures mean that it is passed over no more.
    pub fn has_failed(&self, relay: RelayId) -> bool {
        self.failed.iter().any(|(it, _)| *it == relay)
    }

    pub fn failures_of(&self, leader: RelayId) -> u32 {
        self.failing
            .filter(|it| it.0 == leader)
            .map_or(0, |it| it.1)
    }

    pub fn note_turn(&mut self, relay: RelayId, now_ms: u64) {
        self.turns_ms.insert(relay, now_ms);
    }

    pub fn last_turn_ms(&self, relay: RelayId) -> Option<u64> {
        self.turns_ms.get(&relay).copied()
    }
}

/// Longer than three lost rounds in a row, or than one among rounds that are skipped or sat out.
fn timeout_ms(settings: &Settings, page_gap_ms: u64) -> u64 {
    let round_ms = u64::from(settings.round_ms);
    round_ms.max(1_000) * 9 / 2 + 2 * (page_gap_ms - round_ms)
}
