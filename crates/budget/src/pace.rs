//! The pace, as a function of the directory, the noisy sums and nothing else.
//!
//! The sums feed a queue of credit, in columns, which the pace drains. The queue mirrors the work
//! that waits in the outboxes, so noise cancels in it while a slow trickle adds up. It is replayed
//! from the sums for every answer, so relays that know the same sums agree on the pace.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use lantern_protocol::{Directory, Round};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::terms::{ATTEMPT_ROUNDS, COLUMNS_PER_UNIT};
use crate::{NoiseScale, Terms};

/// Sums are kept for this many periods, which also bounds how long one can hold the pace up.
const KEPT_PERIODS: u64 = 256;
/// After this many periods without a sum, the relay uses the full pace, as at ε = 0.
const SILENT_PERIODS: u64 = 3;
/// A new version runs at the full pace for as long as a peak takes. Alerts that were accepted before a budget
/// have claimed nothing, and nor do those that a repair or a new device sends again.
const GRACE_MS: u64 = 120_000;
/// The pace is what would use up the credit in this many periods.
const DRAIN_PERIODS: u64 = 2;
/// Credit up to this many noise scales is taken for noise.
const THRESHOLD_SCALES: i64 = 2;
/// A load the size of the noise cannot call for a higher pace, so the pace never rests too low to
/// drain one in this many periods. With few buckets or a small ε, that overrides the floor.
const HIDDEN_LOAD_PERIODS: u64 = 4;
/// Honest noise is below this many scales under zero in about one sum of a million. The limit
/// bounds the credit that an altered relay can cancel.
const LOWEST_SCALES: i64 = 15;
/// Far above any honest sum, and far from overflow.
const HIGHEST_SUM: i64 = 1 << 40;
/// Enough to estimate a quiet day within a few percent.
const SIMULATED_PERIODS: usize = 10_000;

/// Recent noisy sums in units, by the first round of their period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums(BTreeMap<Round, i64>);

impl Sums {
    pub fn get(&self, period: Round) -> Option<i64> {
        self.0.get(&period).copied()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Round, i64)> + '_ {
        self.0.iter().map(|(period, sum)| (*period, *sum))
    }

    /// Learns sums and forgets old ones. Of two sums for one period the larger stands, so relays
    /// converge in any order of arrival, and none can lower a sum that another has opened.
    pub fn merge(
        &mut self,
        directory: &Directory,
        sums: impl IntoIterator<Item = (Round, i64)>,
        now_ms: u64,
    ) {
        let Some(terms) = Terms::of(directory) else {
            return;
        };
        let sum_rounds = u64::from(terms.budget.sum_rounds);
        let now = directory.settings.round_at(now_ms);
        let kept = Round(now.0.saturating_sub(KEPT_PERIODS * sum_rounds))..=now;
        self.0.retain(|period, _| kept.contains(period));
        for (period, sum) in sums {
            if kept.contains(&period) && period.0.is_multiple_of(sum_rounds) {
                let known = self.0.entry(period).or_insert(sum);
                *known = sum.max(*known);
            }
        }
    }

    /// Columns in each page of `round`, where 0 means that the round is sat out.
    pub fn pace(&self, directory: &Directory, round: Round) -> u16 {
        let full = directory.settings.pace;
        let grace = GRACE_MS / u64::from(directory.settings.round_ms);
        let is_new =
            directory.version > 1 && round.0 < directory.activation.0.saturating_add(grace);
        let Some(terms) = Terms::of(directory).filter(|_| !is_new) else {
            return full;
        };
        let sum_rounds = u64::from(terms.budget.sum_rounds);
        // A sum takes effect once its first attempt is over, when every relay should have it.
        let until = Round(round.0.saturating_sub(ATTEMPT_ROUNDS));
        let kept = Round(until.0.saturating_sub(KEPT_PERIODS * sum_rounds))..=until;
        let mut queue = Queue { terms, credit: 0 };
        // Credit keeps through periods that have no sum, since the mesh may have been down.
        let lifts = self
            .0
            .range(kept)
            .map(|(period, sum)| (period, queue.lift(*sum)));
        let heard = |(period, _): &(&Round, u16)| until.0 - period.0 < SILENT_PERIODS * sum_rounds;
        let newest = lifts.fold(None, |_, newest| Some(newest));
        (newest.filter(heard)).map_or(full, |(_, lift)| terms.pace(lift, round.0))
    }
}

impl Terms<'_> {
    /// The pace of each round in a long simulated silence, for estimating what a quiet day costs.
    /// Noise alone often lifts it above the floor.
    pub fn silent_paces(self) -> Vec<u16> {
        let (scale, mut rng) = (NoiseScale(self.noise_scale()), StdRng::seed_from_u64(0));
        let mut queue = Queue {
            terms: self,
            credit: 0,
        };
        let lifts = (0..SIMULATED_PERIODS)
            .map(|_| queue.lift(scale.draw(&mut rng).units + scale.draw(&mut rng).units));
        let rounds = lifts.flat_map(|lift| repeat_n(lift, self.budget.sum_rounds.into()));
        (rounds.zip(0..).map(|(lift, round)| self.pace(lift, round))).collect()
    }

    /// `lift` is columns a round on average. Below the floor, that means fewer pages and not smaller ones.
    fn pace(&self, lift: u16, round: u64) -> u16 {
        let floor = self.budget.floor_columns(&self.directory.settings);
        let (share, whole) = (u64::from(lift), u64::from(floor));
        let publishes = round.is_multiple_of(self.budget.floor_rounds.into())
            || round % whole * share % whole < share;
        if publishes { lift.max(floor) } else { 0 }
    }
}

struct Queue<'a> {
    terms: Terms<'a>,
    /// Columns owed to all buckets together.
    credit: i64,
}

impl Queue<'_> {
    /// Takes in one sum and pays for its period. Returns that period's pace, in columns a round, or 0 for
    /// the floor.
    fn lift(&mut self, sum: i64) -> u16 {
        let Terms { directory, budget } = self.terms;
        let (scale, worth) = (self.terms.noise_scale() as i64, COLUMNS_PER_UNIT as i64);
        self.credit += sum.clamp(-LOWEST_SCALES * scale, HIGHEST_SUM) * worth;

        // What one column in every page of a period costs.
        let layer = u64::from(directory.settings.buckets) * u64::from(budget.sum_rounds);
        let excess = (self.credit - THRESHOLD_SCALES * scale * worth).max(0) as u64;
        let floor = budget.floor_columns(&directory.settings);
        let resting = layer * u64::from(floor) / u64::from(budget.floor_rounds);
        // Two Laplace samples have a standard deviation of twice their scale.
        let hidden = 2 * scale as u64 / HIDDEN_LOAD_PERIODS;
        let least = if hidden > resting {
            hidden.div_ceil(layer)
        } else {
            0
        };
        let wanted = excess.div_ceil(layer * DRAIN_PERIODS).max(least);
        let lift = wanted.min(directory.settings.pace.into());
        self.credit = (self.credit - resting.max(layer * lift) as i64).max(0);
        if layer * lift > resting {
            lift as u16
        } else {
            0
        }
    }
}
