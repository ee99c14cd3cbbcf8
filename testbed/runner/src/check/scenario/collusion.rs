//! Twin clusters in which all relays and an organizer compare notes during a citywide alert.
//!
//! The organizers have more lanes than fit in a page, and all send at once. Hers offers columns that she
//! can recognise, and counts those that a page leaves out. The relays put together all that each was
//! sent. They must learn nothing.
//!
//! The control has one leak for her and one for them, in two of every three trials with the alert. One
//! of her columns gives way to other bytes, as in any page that organizers share by need. And one
//! column of an agent's starts as an earlier one did.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use lantern_judge::record::{Comparison, Record, View};
use lantern_protocol::{Round, Shard};
use lantern_round::Offer;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;

use super::interceptor::{Arrival, Arrivals, Fate, Interceptor, Meddling};
use super::leaks::{Leak, START_BYTES};
use super::rogue;
use super::tally::{as_control, tally};
use super::twin::{Setting, Twin, Workload, both, next_trial_ms};
use super::view::add;
use crate::check::Options;
use crate::time::{now_ms, sleep_until_ms};

const FEWEST_TRIALS: usize = 50;
const WORKLOADS: [Workload; 2] = [Workload::Merged, Workload::Silence];
/// Those that are looked into. An hour of all shards' columns would not fit in memory.
const SHARDS: u16 = 6;
const PUBLISHED: &str = "her columns that were published";

const PASSING: Meddling = Meddling {
    ignores: |_, _| false,
    receipt: |_, _, _| Fate::Sent,
};

/// The column that she offered to each shard in each round.
type Probes = BTreeMap<(Shard, Round), Vec<u8>>;

struct Insiders {
    twin: Twin,
    interceptor: Interceptor,
    probes: Arc<Mutex<Probes>>,
    probing: JoinHandle<Result<()>>,
    /// In the control.
    leaks: Option<[Leak; 2]>,
    arrivals: Arrivals,
    /// When each trial began, and what was seen of it from outside.
    trials: Vec<(u64, View)>,
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let trials = options.trials(1).max(FEWEST_TRIALS);
    compare(&options.plain(), folder, trials, false)
}

pub fn control(options: &Options, folder: &Path) -> Result<Record> {
    let options = Options {
        relays: 6,
        ..options.plain()
    };
    compare(&options, folder, FEWEST_TRIALS, true).map(as_control)
}

fn compare(options: &Options, folder: &Path, trials: usize, is_leaky: bool) -> Result<Record> {
    let start = |name| Insiders::start(options, &folder.join(name), is_leaky);
    let (mut left, mut right) = both(|| start("left"), || start("right"))?;
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let coins = Vec::from_iter((0..trials).map(|_| usize::from(rng.random::<bool>())));
    for (trial, &coin) in coins.iter().enumerate() {
        let start_ms = next_trial_ms([&left.twin, &right.twin]);
        if trial % 3 != 0 {
            let leaks = [&left, &right][coin].leaks.iter().flatten();
            leaks.for_each(|leak| leak.arm(start_ms));
        }
        both(
            || left.trial(WORKLOADS[coin], start_ms),
            || right.trial(WORKLOADS[1 - coin], start_ms),
        )?;
    }
    sleep_until_ms(now_ms() + options.trial_ms());
    let mut hers = Comparison {
        name: "an organizer, a citywide alert against silence".into(),
        of_load: true,
        ..Comparison::default()
    };
    for Insiders { twin, .. } in [&left, &right] {
        tally(&twin.trials, &twin.agents, std::slice::from_mut(&mut hers))?;
    }
    let mut theirs = Comparison {
        name: "all relays and an organizer, a citywide alert against silence".into(),
        alerts: hers.alerts,
        alerts_published: hers.alerts_published,
        spills: hers.spills,
        ..Comparison::default()
    };
    let pages = left.pages()?.into_iter().zip(right.pages()?);
    let all = left.relays_views().into_iter().zip(right.relays_views());
    for ((pages, all), coin) in pages.zip(all).zip(coins) {
        let mut pages: [View; 2] = pages.into();
        let mut all: [View; 2] = all.into();
        // In the control the relays must find their own leak, without hers.
        if !is_leaky {
            (all.iter_mut().zip(&pages)).for_each(|(all, pages)| all.extend(pages.clone()));
        }
        pages.swap(0, coin);
        all.swap(0, coin);
        hers.trials.push(pages);
        theirs.trials.push(all);
    }
    let [left, right] = [left, right].map(|it| it.twin.testbed.stop());
    Ok(Record {
        comparisons: vec![hers, theirs],
        failures: [left?.failures, right?.failures].concat(),
        ..Record::default()
    })
}

impl Insiders {
    fn start(options: &Options, folder: &Path, is_leaky: bool) -> Result<Self> {
        let mut twin = Twin::found(options, folder, Setting::Crowded)?;
        let interceptor = Interceptor::start(&twin.testbed, Some(PASSING))?;
        let [displacing, repeating] = [Leak::default(), Leak::default()];
        let leaks = is_leaky.then(|| {
            interceptor.plant(repeating.as_reused_nonce());
            [displacing.clone(), repeating]
        });
        twin.testbed.start_all()?;
        twin.get_ready()?;
        let probes = Arc::new(Mutex::new(Probes::new()));
        let (federation, offered) = (twin.testbed.cluster.federation().clone(), probes.clone());
        let probing = rogue::play(federation, move |federation, inviter, task| {
            let mut column = rogue::random_column(federation);
            if task.shard().0 < SHARDS {
                (offered.lock()).insert((task.shard(), task.round()), column.clone());
            }
            if displacing.strikes(
                federation
                    .directory
                    .offer_time_ms(task.shard(), task.round()),
            ) {
                column = rogue::random_column(federation);
            }
            vec![(inviter, Offer::Columns(column.into()))]
        });
        Ok(Self {
            probing: interceptor.runtime.spawn(probing),
            twin,
            interceptor,
            probes,
            leaks,
            arrivals: Arrivals::new(),
            trials: Vec::new(),
        })
    }

    fn trial(&mut self, workload: Workload, start_ms: u64) -> Result<()> {
        let view = self
            .twin
            .trial(workload, (start_ms, self.end_ms(start_ms)), None)?;
        self.trials.push((start_ms, view));
        self.keep_arrivals();
        Ok(())
    }

    /// The control's leaks come early in a trial, and need nobody saved.
    fn end_ms(&self, start_ms: u64) -> u64 {
        match self.leaks {
            Some(_) => start_ms + self.twin.testbed.options.trial_ms(),
            None => start_ms + self.twin.trial_ms(WORKLOADS[0]),
        }
    }

    fn keep_arrivals(&mut self) {
        let arrivals = self.interceptor.take_arrivals().into_iter();
        for (round, arrivals) in arrivals.filter(|((shard, _), _)| shard.0 < SHARDS) {
            self.arrivals.entry(round).or_default().extend(arrivals);
        }
    }

    /// The shard's rounds whose offers are due in the trial that began then.
    fn rounds(&self, shard: Shard, start_ms: u64) -> Range<(Shard, Round)> {
        let testbed = &self.twin.testbed;
        let at = |unix_ms| (shard, testbed.directory().next_round(shard, unix_ms));
        at(start_ms)..at(self.end_ms(start_ms))
    }

    /// For each trial, what was seen from outside, with the invites and offers of its rounds. Those
    /// go by their round, since the time at which a trial returns depends on its workload.
    fn relays_views(&mut self) -> Vec<View> {
        self.keep_arrivals();
        let (invites, mut seen) = (self.interceptor.take_invites(), HashSet::new());
        let settings = &self.twin.testbed.directory().settings;
        // On a busy machine some rounds fall between trials, and relays remember those too.
        for (key, arrivals) in &self.arrivals {
            if !(self.trials.iter()).any(|(ms, _)| self.rounds(key.0, *ms).contains(key)) {
                add_offers(
                    &mut View::new(),
                    arrivals,
                    settings.column_bytes.into(),
                    &mut seen,
                );
            }
        }
        let complete = |(start_ms, view): &(u64, View)| {
            let mut view = view.clone();
            for rounds in settings.all_shards().map(|it| self.rounds(it, *start_ms)) {
                for (_, &count) in invites.range(rounds.clone()) {
                    add(&mut view, "invites".into(), count.into());
                }
                for (_, arrivals) in self.arrivals.range(rounds) {
                    add_offers(&mut view, arrivals, settings.column_bytes.into(), &mut seen);
                }
            }
            view
        };
        self.trials.iter().map(complete).collect()
    }

    /// For each trial, what the pages say of her own columns.
    fn pages(&self) -> Result<Vec<View>> {
        ensure!(!self.probing.is_finished(), "her organizer lost a link");
        let (testbed, probes) = (&self.twin.testbed, self.probes.lock().clone());
        let mut views = vec![View::new(); self.trials.len()];
        for shard in (0..SHARDS).map(Shard) {
            let pages = testbed.columns_by_round(shard.0.into())?;
            for ((start_ms, _), view) in self.trials.iter().zip(&mut views) {
                for ((_, round), column) in probes.range(self.rounds(shard, *start_ms)) {
                    let what = match pages.get(&round.0).map(|page| page.contains(column)) {
                        Some(true) => PUBLISHED,
                        Some(false) => "her columns that a page left out",
                        None => "her columns whose round was lost",
                    };
                    add(view, what.into(), 1.0);
                }
            }
        }
        let found = views.iter().filter(|it| it.contains_key(PUBLISHED)).count();
        // Otherwise she would learn nothing because her probes never worked.
        ensure!(4 * found >= views.len(), "she seldom found her own columns");
        Ok(views)
    }
}

/// `seen` has the first bytes of each column that a relay has been offered.
fn add_offers(
    view: &mut View,
    arrivals: &[Arrival],
    column_bytes: usize,
    seen: &mut HashSet<Vec<u8>>,
) {
    for offer in arrivals {
        for column in offer.columns.chunks(column_bytes) {
            let ones: u32 = column.iter().map(|it| it.count_ones()).sum();
            let is_new = seen.insert(column[..START_BYTES].to_vec());
            for (what, count) in [
                ("lanes", 1.0),
                (
                    "ones over zeros",
                    f64::from(2 * ones) - 8.0 * column.len() as f64,
                ),
                ("columns seen before", f64::from(!is_new)),
            ] {
                add(view, format!("agent {}'s {what}", offer.agent), count);
                add(view, format!("all agents' {what}"), count);
            }
        }
    }
}
