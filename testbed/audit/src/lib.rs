//! An empirical test of the stated ε.
//!
//! Pairs of workloads that differ in 1,000 notifications run through the product's ledger, shares,
//! noise and pace, while relays crash and lag. If an observer tells them apart better than ε allows,
//! the argument in docs/budget.md or the code is wrong. The converse does not follow, which is why
//! the audit can also run with a [`Flaw`] that it must catch. Flaws live here alone, as a wrong
//! directory or a wrong caller: the cores have no switch for them.

mod bound;
pub mod network;
mod trial;

use lantern_local_federation::founding;
use lantern_protocol::{Budget, Directories, Settings};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

pub use bound::lower_bound;

use lantern_budget::COVERED_NOTIFICATIONS;
use trial::{Alerts, Outcome, PARTING_PERIOD, PERIODS};

/// The chance that any of a report's bounds is above the truth.
const ERROR: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub epsilon_milli: u32,
    /// Simulated time, over all trials.
    pub hours: u32,
    pub seed: u64,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    /// The relays add a quarter of the noise that they should.
    ThinNoise,
    /// Agents claim an alert again in every round, as a count of their backlog would.
    RepeatedClaims,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub stated_epsilon: f64,
    pub trials: u64,
    pub relay_crashes: u64,
    pub sums_opened: u64,
    /// Attempts for which agents sent shares that were never added up.
    pub sums_abandoned: u64,
    pub findings: Vec<Finding>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub neighbours: &'static str,
    pub observer: &'static str,
    pub lower_bound: f64,
}

impl Report {
    /// The 95% lower bound on ε, over all findings.
    pub fn lower_bound(&self) -> f64 {
        let bounds = self.findings.iter().map(|finding| finding.lower_bound);
        bounds.fold(0.0, f64::max)
    }

    pub fn holds(&self) -> bool {
        self.lower_bound() <= self.stated_epsilon
    }
}

struct Neighbours {
    name: &'static str,
    workloads: [Vec<Alerts>; 2],
    reaches_cap: bool,
}

type Score = fn(&Outcome) -> f64;

const OBSERVERS: [(&str, Score); 2] = [
    ("one altered relay in every pair", |seen| seen.relay_score),
    ("anyone who sees page sizes", |seen| seen.pace_score),
];

/// Runs the audit on the current `rayon` pool. A plan always gives the same report.
pub fn run(plan: &Plan) -> Report {
    let mut rng = StdRng::seed_from_u64(plan.seed);
    let mut report = Report {
        stated_epsilon: f64::from(plan.epsilon_milli) / 1000.0,
        ..Report::default()
    };
    let pairs = neighbours();
    for pair in &pairs {
        let budget = budget(plan, pair);
        let directories = federation(budget, &[4, 4]);
        let round_ms = u64::from(directories.latest().settings.round_ms);
        let trial_ms = PERIODS * u64::from(budget.sum_rounds) * round_ms;
        let trials =
            (u64::from(plan.hours) * 3_600_000).div_ceil(trial_ms * 2 * pairs.len() as u64);
        let repeats = matches!(plan.flaw, Some(Flaw::RepeatedClaims));
        let outcomes = [0, 1].map(|real| -> Vec<Outcome> {
            let seeds: Vec<u64> = (0..trials).map(|_| rng.random()).collect();
            let run = |seed| trial::run(&directories, &pair.workloads, real, repeats, seed);
            seeds.into_par_iter().map(run).collect()
        });
        for outcome in outcomes.iter().flatten() {
            report.trials += 1;
            report.relay_crashes += outcome.crashes;
            report.sums_opened += outcome.sums_opened;
            report.sums_abandoned += outcome.sums_abandoned;
        }
        for (observer, score) in OBSERVERS {
            let [a, b] = (outcomes.each_ref()).map(|world| Vec::from_iter(world.iter().map(score)));
            report.findings.push(Finding {
                neighbours: pair.name,
                observer,
                lower_bound: lower_bound([&a, &b], ERROR / (pairs.len() * OBSERVERS.len()) as f64),
            });
        }
    }
    report
}

fn budget(plan: &Plan, pair: &Neighbours) -> Budget {
    let mut budget = Budget::new(match plan.flaw {
        Some(Flaw::ThinNoise) => plan.epsilon_milli.saturating_mul(4),
        _ => plan.epsilon_milli,
    });
    budget.cap_epsilon = match pair.reaches_cap {
        true => budget.epsilon_milli.div_ceil(500),
        false => u32::MAX,
    };
    budget
}

/// Six relays with the buckets and the pace of a large federation. The keys are never used.
pub fn federation(budget: Budget, lanes: &[u16]) -> Directories {
    let settings = Settings {
        budget: Some(budget),
        ..Settings::sized_for(6, 600_000)
    };
    let addresses = vec![Default::default(); 6];
    founding::local(settings, &addresses, lanes, &mut StdRng::seed_from_u64(0))
        .and_then(|local| Directories::new(local.directory))
        .expect("the budget is above zero and the rest is the default")
}

fn neighbours() -> [Neighbours; 4] {
    let alerts = |period, organizer, copies, recipients| Alerts {
        period,
        organizer,
        copies,
        recipients,
    };
    // Both organizers use up their allowance first, so that it hides nothing.
    let after_allowance =
        |rest: &[Alerts]| [&[alerts(0, 0, 1, 100), alerts(0, 1, 1, 100)], rest].concat();
    let pair = |name, first: &[Alerts], second: &[Alerts], reaches_cap| Neighbours {
        name,
        workloads: [after_allowance(first), after_allowance(second)],
        reaches_cap,
    };
    let (many, later) = (COVERED_NOTIFICATIONS, PARTING_PERIOD + 5);
    let alert = alerts(PARTING_PERIOD, 0, 1, many);
    let past_cap = alerts(later, 0, 1, 10_000_000);
    [
        pair("one alert, or none", &[], &[alert], false),
        pair(
            "one more recipient on each of 1,000 alerts",
            &[alerts(PARTING_PERIOD, 0, many, 1)],
            &[alerts(PARTING_PERIOD, 0, many, 2)],
            false,
        ),
        pair(
            "the same alert from another organizer at another time",
            &[alerts(later, 1, 1, many)],
            &[alert],
            false,
        ),
        pair(
            "one alert or none, before its organizer reaches the cap",
            &[past_cap],
            &[alert, past_cap],
            true,
        ),
    ]
}
