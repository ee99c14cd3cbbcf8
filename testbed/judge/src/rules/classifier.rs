//! Tries to tell, trial by trial, which of two clusters had which workload.
//!
//! It learns only from earlier trials, and a fresh coin decides each one. So if nothing depends on
//! the workload, its count of right guesses is binomial, whatever noise the machine adds.

use std::collections::BTreeMap;

use crate::record::View;

#[derive(Default)]
pub struct Score {
    pub right: u64,
    pub guesses: u64,
    pub features: BTreeMap<String, Lean>,
}

/// The trials in which a feature was greater with the first workload, and those in which it was less.
#[derive(Default)]
pub struct Lean {
    pub up: u64,
    pub down: u64,
}

/// A weighted vote of signs, which one slow round cannot sway.
pub fn classify(trials: &[[View; 2]]) -> Score {
    let mut score = Score::default();
    for [first, second] in trials {
        let mut vote = 0.0;
        for (feature, sign) in signs(first, second) {
            let lean = score.features.entry(feature).or_default();
            let (up, down) = (lean.up as f64, lean.down as f64);
            // A steep weight lets one real leak outvote thousands of features that lean by luck.
            let z = ((up - down) / (up + down + 1.0).sqrt()).clamp(-20.0, 20.0);
            vote += sign * z * (z * z).exp();
            *(if sign > 0.0 {
                &mut lean.up
            } else {
                &mut lean.down
            }) += 1;
        }
        score.guesses += u64::from(vote != 0.0);
        score.right += u64::from(vote > 0.0);
    }
    score
}

/// Each feature that differs, with +1 if it is greater in `first` and -1 if in `second`.
fn signs(first: &View, second: &View) -> Vec<(String, f64)> {
    let mut differences: BTreeMap<String, f64> = BTreeMap::new();
    for (view, other, sign) in [(first, second, 1.0), (second, first, -1.0)] {
        for (channel, sizes) in view {
            for (size, events) in sizes {
                let mut add =
                    |name, value: f64| *differences.entry(name).or_default() += sign * value;
                add(format!("{channel}: count"), events.count);
                add(format!("{channel}: bytes"), events.count * *size as f64);
                add(format!("{channel}: count of size {size}"), events.count);
                if other
                    .get(channel)
                    .is_some_and(|sizes| sizes.contains_key(size))
                {
                    add(format!("{channel}: time of size {size}"), events.phase_us);
                }
            }
        }
    }
    let differing = differences
        .into_iter()
        .filter(|(_, difference)| *difference != 0.0);
    differing
        .map(|(feature, difference)| (feature, difference.signum()))
        .collect()
}
