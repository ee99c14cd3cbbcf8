//! What is run, and for how long.

mod collusion;
mod fake_replicas;
mod faults;
mod forgery;
mod impostors;
mod interceptor;
mod leaks;
mod liars;
mod load;
mod overload;
mod replicas;
mod rogue;
mod scripts;
mod sealer;
mod skipped;
mod tally;
mod tap;
mod twin;
mod twins;
mod view;

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_audit::{Flaw, Plan};
use lantern_protocol::PaceFor;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::check::Options;
use Purpose::{Breaks, Tests};
use faults::Episode;
use lantern_judge::record::{Audit, Record};
use lantern_judge::{Promise, Report, Rule, Run};
use replicas::everyone;
use scripts::FAULTS;

/// The faults are dealt out to this many clusters.
const FAULT_MESHES: usize = 4;
/// These look for leaks of milliseconds, which the other scenarios' load would hide. They run last, and
/// so many at a time.
const TIMED: [&str; 2] = ["privacy", "control-leaky"];
const TIMED_JOBS: usize = 2;
/// These test what only one pace promises. A whole check leaves out the other's.
const ONLY_AT: [(&str, PaceFor); 3] = [
    ("replicas", PaceFor::Light),
    ("budget", PaceFor::Whole),
    ("liars", PaceFor::Light),
];

type Play = dyn Fn(&Options, &Path) -> Result<Record> + Send;

struct Scenario {
    name: String,
    purpose: Purpose,
    play: Box<Play>,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// Each of these rules must see a case.
    Tests(&'static [Rule]),
    /// A control breaks these promises on purpose, and the judge must notice.
    Breaks(&'static [Promise]),
}

fn scenario(
    name: impl Into<String>,
    purpose: Purpose,
    play: impl Fn(&Options, &Path) -> Result<Record> + Send + 'static,
) -> Scenario {
    Scenario {
        name: name.into(),
        purpose,
        play: Box::new(play),
    }
}

/// The longest come first.
fn scenarios(options: &Options) -> Vec<Scenario> {
    let minutes = options.minutes;
    let roster = if minutes > 5 { 600_000 } else { 50_000 };
    let crush = Duration::from_secs(if minutes > 5 { 120 } else { 40 });
    let mut all = vec![
        scenario(
            "privacy-huge",
            Tests(twins::RULES),
            move |options, folder| twins::huge(options, folder, roster),
        ),
        scenario(
            "privacy-twins",
            Tests(twins::RULES),
            move |options, folder| twins::run(options, folder, roster),
        ),
        scenario(
            "overload",
            Tests(overload::RULES),
            move |options, folder| overload::run(options, folder, crush),
        ),
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let faults = Vec::from_iter(FAULTS.iter().filter(|it| it.applies(options.pace_for)));
    let mut episodes: Vec<Episode> = faults.iter().map(|fault| vec![*fault]).collect();
    episodes.shuffle(&mut rng);
    // An episode takes about 20 s, and a cluster two minutes to start and to drain.
    let total = (FAULT_MESHES * 3 * minutes.saturating_sub(2)).max(faults.len() + FAULT_MESHES);
    episodes.resize_with(total, || faults::mixed(&faults, &mut rng));
    for cluster in 0..FAULT_MESHES {
        let hand: Vec<Episode> = episodes
            .iter()
            .skip(cluster)
            .step_by(FAULT_MESHES)
            .cloned()
            .collect();
        let name = format!("faults-{}", cluster + 1);
        all.push(scenario(
            name,
            Tests(faults::RULES),
            move |options, folder| faults::run(options, folder, &hand),
        ));
    }
    all.extend([
        scenario(
            "control-leaky",
            Breaks(&[Promise::Traffic, Promise::Seizure]),
            twins::leaky,
        ),
        scenario("privacy-keys", Tests(twins::RULES), twins::keyed),
        scenario("privacy-hindered", Tests(twins::RULES), twins::hindered),
        scenario("privacy-passed-on", Tests(twins::RULES), twins::passed_on),
        scenario(
            "control-disks",
            Breaks(&[Promise::Saved, Promise::Refusal, Promise::Seizure]),
            faults::lying_disks,
        ),
        scenario(
            "control-keys",
            Breaks(&[Promise::Order, Promise::Proof]),
            forgery::stolen_keys,
        ),
        scenario("skipped-receipts", Tests(skipped::RULES), skipped::run),
        scenario("liars", Tests(liars::RULES), liars::run),
        scenario("replicas", Tests(&[Rule::Alike]), |options, _| {
            replicas::run(options.seed, replicas::Setting::Three)
        }),
        scenario(
            "control-replicas-four",
            Breaks(&[Promise::Seizure]),
            |options, _| replicas::run(options.seed, replicas::Setting::Four),
        ),
        scenario(
            "control-replicas-unchecked",
            Breaks(&[Promise::Seizure]),
            |options, _| replicas::run(options.seed, replicas::Setting::Unchecked),
        ),
        scenario("replicas-all", Tests(&[Rule::Alike]), |options, _| {
            everyone::run(options.seed, None)
        }),
        scenario(
            "control-replicas-reacts",
            Breaks(&[Promise::Seizure]),
            |options, _| everyone::run(options.seed, Some(everyone::Flaw::Reacts)),
        ),
        scenario(
            "control-replicas-reuses",
            Breaks(&[Promise::Seizure]),
            |options, _| everyone::run(options.seed, Some(everyone::Flaw::Reuses)),
        ),
        scenario("forgery", Tests(forgery::RULES), forgery::run),
        scenario(
            "backlog",
            Tests(&[Rule::Shown, Rule::Timely]),
            forgery::backlog,
        ),
        scenario("impostors", Tests(&[Rule::Wary]), impostors::run),
        scenario("collusion", Tests(twins::RULES), collusion::run),
        scenario(
            "control-collusion",
            Breaks(&[Promise::Traffic, Promise::Seizure]),
            collusion::control,
        ),
        scenario("budget", Tests(&[Rule::Audit]), move |options, _| {
            audit(options, 200 * minutes as u32, None)
        }),
        scenario(
            "control-budget",
            Breaks(&[Promise::Traffic]),
            |options, _| audit(options, 200, Some(Flaw::RepeatedClaims)),
        ),
    ]);
    all
}

/// Audits the federation's budget, or one of ε = 1 if it has none.
fn audit(options: &Options, hours: u32, flaw: Option<Flaw>) -> Result<Record> {
    let epsilon = if options.epsilon > 0.0 && flaw.is_none() {
        options.epsilon
    } else {
        1.0
    };
    let epsilon_milli = (epsilon * 1000.0).round() as u32;
    let report = lantern_audit::run(&Plan {
        epsilon_milli,
        hours,
        seed: options.seed,
        flaw,
    });
    let audit = Audit {
        hours,
        stated_epsilon: epsilon,
        lower_bound: report.lower_bound(),
    };
    Ok(Record {
        audit: Some(audit),
        ..Record::default()
    })
}

/// A scenario's name or its start, or faults joined by `+` (together) and `,` (in turn).
fn select(options: &Options, wanted: &str) -> Result<Vec<Scenario>> {
    let mut named = scenarios(options);
    named.retain(|scenario| scenario.name.starts_with(wanted));
    if !named.is_empty() {
        return Ok(named);
    }
    let fault = |name: &str| {
        FAULTS
            .iter()
            .find(|fault| fault.name == name)
            .with_context(|| {
                let scenarios = scenarios(options).into_iter().map(|scenario| scenario.name);
                let known: Vec<_> = scenarios
                    .chain(FAULTS.iter().map(|f| f.name.into()))
                    .collect();
                format!(
                    "there is no scenario or fault {name:?}; choose from {}",
                    known.join(" ")
                )
            })
    };
    let episodes = wanted
        .split(',')
        .map(|episode| episode.split('+').map(fault).collect());
    let episodes: Vec<Episode> = episodes.collect::<Result<_>>()?;
    Ok(vec![scenario(
        wanted,
        Tests(faults::RULES),
        move |options, folder| faults::run(options, folder, &episodes),
    )])
}

/// Runs the scenarios named in `only`, or all of them, and leaves the evidence in `folder`.
pub fn check(options: &Options, only: &[String], folder: &Path) -> Result<Report> {
    ensure!(cfg!(target_os = "linux"), "the checker's faults need Linux");
    let applies = |scenario: &Scenario| {
        (ONLY_AT.iter()).all(|(name, at)| *at == options.pace_for || !scenario.name.contains(name))
    };
    let mut chosen = scenarios(options);
    chosen.retain(|scenario| only.is_empty() && applies(scenario));
    for wanted in only {
        chosen.extend(select(options, wanted)?);
    }
    let is_timed = |scenario: &Scenario| TIMED.iter().any(|it| scenario.name.starts_with(it));
    let (timed, others) = chosen.into_iter().partition(is_timed);
    let mut runs = play_all(options, others, options.jobs, folder);
    runs.extend(play_all(
        options,
        timed,
        options.jobs.min(TIMED_JOBS),
        folder,
    ));
    runs.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Report { runs })
}

fn play_all(options: &Options, scenarios: Vec<Scenario>, jobs: usize, folder: &Path) -> Vec<Run> {
    let (queue, runs) = (Mutex::new(scenarios.into_iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().next();
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(scenario) = next() {
                    let run = play(options, scenario, folder);
                    runs.lock().push(run);
                }
            });
        }
    });
    runs.into_inner()
}

fn play(options: &Options, scenario: Scenario, folder: &Path) -> Run {
    let Scenario {
        name,
        purpose,
        play,
    } = scenario;
    let (rules, breaks) = match purpose {
        Tests(rules) => (rules, &[][..]),
        Breaks(promises) => (&[][..], promises),
    };
    let folder = folder.join(&name);
    tracing::info!("{name}: starting");
    let judged = play(options, &folder).and_then(|record| {
        fs::create_dir_all(&folder)?;
        serde_json::to_writer(
            BufWriter::new(File::create(folder.join("record.json"))?),
            &record,
        )?;
        Ok(Run::judged(&name, &record, rules))
    });
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let load = load.split(' ').next().and_then(|load| load.parse().ok());
    let error = judged.as_ref().err().map(|error| format!("{error:#}"));
    tracing::info!(error, "{name}: done");
    Run {
        name,
        breaks: breaks.into(),
        load,
        error,
        ..judged.unwrap_or_default()
    }
}
