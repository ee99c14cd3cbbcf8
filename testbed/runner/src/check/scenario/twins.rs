//! Two clusters with the same settings, seed and faults run side by side on the same rounds. In each
//! trial a coin picks which gets which workload, so neither the machine's noise nor a quirk of one
//! cluster can pass for a leak.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::tally::{as_control, tally};
use super::twin::{Setting, Twin, Workload, both, next_trial_ms};
use crate::check::Options;
use crate::check::testbed::{Action, Cut};
use lantern_judge::Rule;
use lantern_judge::record::{Comparison, Node, Record, View};

pub const RULES: &[Rule] = &[Rule::Published, Rule::Sizes, Rule::Timing];

const FEWEST_TRIALS: usize = 25;
const KEYED_ROSTER: usize = 50_000;

/// A name, whether the workloads differ in load, and the workloads, the heavier first.
type Pairing = (&'static str, bool, [Workload; 2]);

const ALERT: Workload = Workload::One(0, 0, 0);
const PAIRINGS: [Pairing; 7] = [
    (
        "a surge against silence",
        true,
        [Workload::Surge, Workload::Silence],
    ),
    ("one alert against none", false, [ALERT, Workload::Silence]),
    ("another time", false, [ALERT, Workload::One(0, 0, 2)]),
    ("another bucket", false, [ALERT, Workload::One(0, 1, 0)]),
    ("another organizer", false, [ALERT, Workload::One(1, 0, 0)]),
    (
        "merged texts against silence",
        true,
        [Workload::Merged, Workload::Silence],
    ),
    (
        "new audience keys against silence",
        false,
        [Workload::NewKeys, Workload::Silence],
    ),
];

const HINDERED_PAIRINGS: [Pairing; 3] = [
    (
        "a surge on slow disks against silence",
        true,
        [Workload::Surge, Workload::Silence],
    ),
    (
        "an alert to a slow app against none",
        false,
        [ALERT, Workload::Silence],
    ),
    (
        "an alert to a closed output against none",
        false,
        [Workload::One(0, 1, 0), Workload::Silence],
    ),
];

/// Under a budget a surge shows by design, so only small alerts are compared.
pub fn run(options: &Options, folder: &Path, roster: usize) -> Result<Record> {
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    let pairings = hidden(options, &PAIRINGS);
    compare(options, folder, &pairings, trials, Setting::Roster(roster))
}

/// Its trials are so long that it has twins of its own.
pub fn huge(options: &Options, folder: &Path, roster: usize) -> Result<Record> {
    let name = "a huge alert against silence";
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    compare_huge(options, folder, name, trials, Setting::Roster(roster))
}

pub fn keyed(options: &Options, folder: &Path) -> Result<Record> {
    let name = "a huge alert with audience keys against silence";
    let trials = 2 * options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    compare_huge(
        options,
        folder,
        name,
        trials,
        Setting::KeyedRoster(KEYED_ROSTER),
    )
}

/// It is a surge, and so runs with no budget.
fn compare_huge(
    options: &Options,
    folder: &Path,
    name: &'static str,
    trials: usize,
    setting: Setting,
) -> Result<Record> {
    let options = &Options {
        epsilon: 0.0,
        ..options.clone()
    };
    let pairings = [(name, true, [Workload::Huge, Workload::Silence])];
    compare(options, folder, &pairings, trials, setting)
}

/// It is a surge, and so runs with no budget.
pub fn passed_on(options: &Options, folder: &Path) -> Result<Record> {
    let options = &Options {
        epsilon: 0.0,
        ..options.clone()
    };
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    let workloads = [Workload::PassedOn, Workload::Silence];
    let pairings = [("a passed-on alert against silence", true, workloads)];
    compare(options, folder, &pairings, trials, Setting::Following)
}

pub fn hindered(options: &Options, folder: &Path) -> Result<Record> {
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    let pairings = hidden(options, &HINDERED_PAIRINGS);
    compare(options, folder, &pairings, trials, Setting::Hindered)
}

fn hidden(options: &Options, pairings: &[Pairing]) -> Vec<Pairing> {
    let is_hidden = |pairing: &&Pairing| options.epsilon == 0.0 || !pairing.1;
    pairings.iter().filter(is_hidden).copied().collect()
}

pub fn leaky(options: &Options, folder: &Path) -> Result<Record> {
    let options = Options {
        relays: 6,
        ..options.clone()
    };
    compare(
        &options,
        folder,
        &[PAIRINGS[0], PAIRINGS[1], PAIRINGS[5]],
        40,
        Setting::Leaky,
    )
    .map(as_control)
}

fn compare(
    options: &Options,
    folder: &Path,
    pairings: &[Pairing],
    trials: usize,
    setting: Setting,
) -> Result<Record> {
    let twin = |name| Twin::found(options, &folder.join(name), setting);
    let mut twins: [Twin; 2] = both(|| twin("left"), || twin("right"))?.into();
    // In turn: the handshakes of two large meshes at once would starve each other.
    (twins.iter_mut()).try_for_each(|it| it.testbed.start_all())?;
    twins.iter_mut().try_for_each(Twin::get_ready)?;
    let comparison = |&(name, of_load, _): &Pairing| Comparison {
        name: name.into(),
        of_load,
        ..Comparison::default()
    };
    let mut comparisons: Vec<Comparison> = pairings.iter().map(comparison).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let fault_every = fault_every(options.trial_round_ms, pairings.len());
    for trial in 0..trials * pairings.len() {
        let index = trial % pairings.len();
        let start_ms = next_trial_ms(twins.each_ref());
        let faulty = (trial + 1).is_multiple_of(fault_every) && setting != Setting::Leaky;
        let fault = faulty.then(|| fault(&mut rng, options.relays));
        let (coin, workloads) = (usize::from(rng.random::<bool>()), pairings[index].2);
        let times = (start_ms, start_ms + twins[0].trial_ms(workloads[0]));
        let play =
            |twin: &mut Twin, side: usize| twin.trial(workloads[side], times, fault.as_ref());
        let [left, right] = &mut twins;
        let mut views: [View; 2] = both(|| play(left, coin), || play(right, 1 - coin))?.into();
        views.swap(0, coin);
        comparisons[index].trials.push(views);
    }
    for twin in &twins {
        let is_keyed = matches!(setting, Setting::KeyedRoster(_));
        ensure!(
            !is_keyed || twin.agents[2].progress()?.cohort_records > 0,
            "no alert went by an audience key"
        );
        tally(&twin.trials, &twin.agents, &mut comparisons)?;
    }
    // Links fall back to TCP without a word, and then their usual traffic would go unexamined.
    let reads = (setting == Setting::Following).then_some("relays to agent-1 by Tcp");
    for channel in ["agent-0 to relays by Udp", "relays to relays by Udp"]
        .into_iter()
        .chain(reads)
    {
        let mut views = comparisons.iter().flat_map(|one| one.trials.as_flattened());
        ensure!(
            views.all(|view| view.contains_key(channel)),
            "a trial saw nothing from {channel}"
        );
    }
    let [left, right] = twins.map(|twin| twin.testbed.stop());
    let failures = [left?.failures, right?.failures].concat();
    Ok(Record {
        comparisons,
        failures,
        ..Record::default()
    })
}

/// Every so many trials both clusters suffer the same fault for one trial, and more often if trials are
/// long and few. It is a prime other than the number of pairings, so that each pairing has its turn.
fn fault_every(round_ms: u64, pairings: usize) -> usize {
    match (round_ms, pairings) {
        (..2_000, _) => 19,
        (_, 5) => 3,
        _ => 5,
    }
}

/// A fault, and its end.
fn fault(rng: &mut ChaCha8Rng, relays: u16) -> [Action; 2] {
    let side = vec![Node::Relay(rng.random_range(0..relays).into())];
    let cut = Cut {
        side: side.clone(),
        inward: true,
        outward: true,
        clients: false,
    };
    match rng.random_range(0..3) {
        0 => [Action::Kill(side.clone()), Action::Start(side)],
        1 => [Action::Pause(side.clone()), Action::Resume(side)],
        _ => [Action::Cut(cut.clone()), Action::Heal(cut)],
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn faults_strike_every_pairing() {
        for round_ms in [500, 4_000] {
            for pairings in 1..=PAIRINGS.len() {
                let every = fault_every(round_ms, pairings);
                let struck = BTreeSet::from_iter((1..=pairings).map(|it| it * every % pairings));
                assert_eq!(struck.len(), pairings, "rounds of {round_ms} ms");
            }
        }
    }
}
