//! Which leaders have published nothing for too long.
//!
//! Raft keeps any leader that sends heartbeats. One that publishes no pages may have a wrong clock,
//! bad links or altered code, and in each case another replica should try.

use std::collections::{BTreeMap, VecDeque};

use lantern_protocol::{RelayId, Settings};

/// An idle leader stays passed over for this long, unless no other can serve.
const PASSED_OVER_MS: u64 = 600_000;
/// With no leader for this long, no other can.
const LEADERLESS_MS: u64 = 3_000;

#[derive(Default)]
pub(crate) struct Watch {
    pages: u64,
    /// How long each replica has led since the last page, so that taking turns hides nothing.
    idle_ms: BTreeMap<RelayId, u64>,
    leaderless_ms: u64,
    /// Oldest first, each with the time at which it may lead again.
    passed_over: VecDeque<(RelayId, u64)>,
}

impl Watch {
    /// Time counts only in steps, so that a replica that was paused blames nobody for it. Returns
    /// whether it has just passed the leader over.
    pub fn step(
        &mut self,
        (leader, pages): (Option<RelayId>, u64),
        settings: &Settings,
        (now_ms, step_ms): (u64, u64),
    ) -> bool {
        self.passed_over.retain(|(_, until_ms)| now_ms < *until_ms);
        if std::mem::replace(&mut self.pages, pages) != pages {
            self.idle_ms.clear();
        }
        let Some(leader) = leader else {
            self.leaderless_ms += step_ms;
            if self.leaderless_ms >= LEADERLESS_MS {
                self.passed_over.clear();
            }
            return false;
        };
        self.leaderless_ms = 0;
        // If other leaders did no better the cause lies elsewhere, and elections only add to it.
        let others = self.passed_over().filter(|it| *it != leader).count() as u64;
        let idle_ms = self.idle_ms.entry(leader).or_default();
        *idle_ms += step_ms;
        if *idle_ms < (1 + others) * timeout_ms(settings) {
            return false;
        }
        *idle_ms = 0;
        self.passed_over.retain(|(relay, _)| *relay != leader);
        self.passed_over
            .push_back((leader, now_ms + PASSED_OVER_MS));
        // A majority must stay free to lead.
        while self.passed_over.len() > usize::from(settings.replicas) - settings.majority() {
            self.passed_over.pop_front();
        }
        true
    }

    pub fn passed_over(&self) -> impl Iterator<Item = RelayId> {
        self.passed_over.iter().map(|(relay, _)| *relay)
    }
}

/// Longer than three lost rounds in a row, or than one among rounds that are skipped or sat out.
fn timeout_ms(settings: &Settings) -> u64 {
    let round_ms = u64::from(settings.round_ms);
    round_ms.max(1_000) * 9 / 2 + 2 * (settings.page_gap_ms() - round_ms)
}
