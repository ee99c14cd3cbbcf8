//! How long this relay's committees take. One on a thin link slows every committee that it sits on,
//! and its partners only a few of theirs, so leaders can tell whom to spare.
//!
//! Only rounds as a helper count. A relay that is spared leads its own shard well enough, and those
//! rounds would have it asked again at once.

use std::collections::VecDeque;

/// The median of these is the figure, so one round lost to another seat does not count.
const KEPT_ROUNDS: usize = 3;
/// A relay that is spared learns nothing new, so its figure halves in this many rounds, and it is
/// tried again in time.
const HALF_LIFE_ROUNDS: u64 = 32;

#[derive(Default)]
pub(crate) struct Slowness {
    /// How long each took, and when it ended.
    rounds: VecDeque<(u64, u64)>,
}

impl Slowness {
    pub fn note(&mut self, took_ms: u64, now_ms: u64) {
        self.rounds.push_front((took_ms, now_ms));
        self.rounds.truncate(KEPT_ROUNDS);
    }

    pub fn usual_ms(&self, now_ms: u64, round_ms: u32) -> u64 {
        let half_life_ms = (HALF_LIFE_ROUNDS * u64::from(round_ms)) as f64;
        let mut faded = [0; KEPT_ROUNDS];
        for (faded, (took_ms, ended_ms)) in faded.iter_mut().zip(&self.rounds) {
            let halvings = now_ms.abs_diff(*ended_ms) as f64 / half_life_ms;
            *faded = (*took_ms as f64 * (-halvings).exp2()) as u64;
        }
        faded.sort_unstable();
        faded[KEPT_ROUNDS / 2]
    }
}
