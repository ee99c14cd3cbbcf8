//! How many of an ordinary day's alerts could meet a full page, by the agents' own timetables.
//!
//! `cargo run --release -p lantern-simulation --example full_pages -- --organizers 50`
//!
//! The adversary has an organizer with the most lanes, and can keep each alert from being saved for as
//! long as the stall, whenever it is sent. An alert, bucket by bucket, *could meet a full page* if it
//! has a try in a round in which honest timetables hold more columns than her lanes leave.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use clap::Parser;
use ed25519_dalek::SigningKey;
use lantern_local_federation::founding;
use lantern_notification::{Alert, AlertId, COHORT_MEMBERS, Content, Kind, Layout, Packer};
use lantern_protocol::committee::{MIN_COLUMNS, most_lanes};
use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{Bucket, Directory, Round, Selection, Settings, sizing};
use lantern_sending::{Bookings, Need, Opening, Rank, TimetableKey, Tries};
use lantern_workload::Recipe;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The day that is measured. Any would do.
const START_MS: u64 = 20_000 * DAY_MS;
/// When a new federation makes its keys: just before the day's first busy hour.
const FOUNDING_MS: u64 = 8 * HOUR_MS - 120_000;
const KEY_DELAY: Duration = Duration::from_secs(180);
const KEY_RENEWAL_DAYS: u32 = 7;
const STALLS_S: [u64; 4] = [0, 60, 600, 3600];

#[derive(Parser)]
struct Options {
    /// They have 6,667 members each on average, and the federation its default settings.
    #[arg(long, default_value_t = 300)]
    organizers: u32,
    /// The first day's seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    days: u64,
    /// The fraction of sends that are scheduled on the hour.
    #[arg(long, default_value_t = 50)]
    on_the_hour_percent: u32,
    /// As when a program sends them on the hour, and the agent is not told beforehand.
    #[arg(long)]
    prompt: bool,
    /// Notifications in the day, for each thousand members.
    #[arg(long, default_value_t = 50)]
    per_thousand: u32,
    /// How many of the buckets to play.
    #[arg(long, default_value_t = 256)]
    buckets: u16,
    #[arg(long, default_value_t = sizing::DEFAULT_UPLINK_MBIT)]
    fit_mbit: u32,
    /// Every page is a budget's smallest, as it is until claims have raised the pace.
    #[arg(long)]
    at_rest: bool,
    /// All keys are made that morning. Otherwise a seventh are renewed during the day.
    #[arg(long)]
    new: bool,
    /// A rival: this many lanes at most, in place of three tenths of a page.
    #[arg(long)]
    most_lanes: Option<u16>,
    /// A rival: whatever is unsaved has a try in every round.
    #[arg(long)]
    every_round: bool,
}

/// An alert or a key's column, in one bucket.
struct Job {
    organizer: usize,
    is_key: bool,
    columns: usize,
    tries: Tries,
}

struct Day {
    directory: Directory,
    timetable_key: Vec<TimetableKey>,
    /// What the adversary's lanes leave of a page.
    room: usize,
    lanes: Vec<usize>,
    sends: usize,
    buckets: BTreeMap<Bucket, Vec<Job>>,
}

/// As `lantern fed found --selection committee` chooses them.
fn settings(options: &Options, members: u32, relays: u16) -> Settings {
    let mut settings = Settings {
        selection: Some(Selection::Committee),
        ..Settings::sized_for(relays, members.min(600_000))
    };
    settings.buckets = (members / 1000).clamp(1, 256) as u16;
    (settings.members, settings.uplink_mbit) = (Some(members.into()), Some(options.fit_mbit));
    settings.pace = sizing::fitting_pace(&settings, relays.into(), sizing::pace(&settings));
    settings
}

fn day(options: &Options, seed: u64) -> Day {
    let (members, rng) = (
        (2_000_000 * u64::from(options.organizers) / 300) as u32,
        &mut StdRng::seed_from_u64(seed),
    );
    let recipe = format!(
        "workload day --seed {seed} --members {members} --organizers {} --notifications {}",
        options.organizers,
        members / 1000 * options.per_thousand
    );
    let workload = Recipe::parse_from(recipe.split(' '))
        .generate()
        .expect("a sound recipe");
    let relays = (options.organizers * 48 / 300).max(6) as u16;
    let settings = settings(options, members, relays);
    let lanes = Vec::from_iter(workload.rosters.values().map(|roster| {
        let lanes = sizing::lanes_among(&settings, roster.len() as u32, members.into());
        lanes.min(options.most_lanes.unwrap_or(u16::MAX))
    }));
    let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let keys = founding::local(settings.clone(), &addresses, &lanes, rng).expect("a sound plan");
    let (directory, layout) = (&keys.directory, Layout::of(&settings));
    let organizers = HashMap::<_, _>::from_iter(workload.rosters.keys().zip(0..));
    let by_bucket = |members: &[i128]| {
        let mut counts = BTreeMap::<_, usize>::new();
        let bucket = |it: &i128| Bucket(it.rem_euclid(settings.buckets.into()) as u16);
        (members.iter()).for_each(|it| *counts.entry(bucket(it)).or_default() += 1);
        counts
    };
    let mut sends: Vec<(u64, Opening, usize, Need)> = Vec::new();
    for send in &workload.sends {
        let is_scheduled = rng.random_ratio(options.on_the_hour_percent, 100);
        let at_ms = send.at_ms - u64::from(is_scheduled) * (send.at_ms % HOUR_MS);
        let opening = match is_scheduled && !send.urgent && !options.prompt {
            true => Opening::Scheduled,
            false => Opening::Prompt,
        };
        let content = Content::new(AlertId(0), Kind::Safety, START_MS, &send.text);
        let (alert, to) = (
            Alert::new(content).expect("a text"),
            workload.recipients(send),
        );
        let rank = match (to.len(), send.urgent) {
            (..=10, _) => Rank::Express,
            (_, true) => Rank::Urgent,
            (_, false) => Rank::Text,
        };
        sends.extend(by_bucket(to).into_iter().map(|(bucket, count)| {
            let columns = alert.estimated_columns(count, layout) as u32;
            (
                at_ms,
                opening,
                organizers[&send.organizer],
                Need {
                    bucket,
                    rank,
                    columns,
                },
            )
        }));
    }
    for (organizer, roster) in workload.rosters.values().enumerate() {
        for (bucket, count) in by_bucket(roster).into_iter().filter(|it| it.1 > 1) {
            let cohorts = count.div_ceil(COHORT_MEMBERS);
            let columns = count
                .div_ceil(cohorts)
                .div_ceil(Packer::key_column_members(layout));
            for _ in 0..cohorts {
                let made_ms = match options.new {
                    true => FOUNDING_MS,
                    false if rng.random_ratio(1, KEY_RENEWAL_DAYS) => rng.random_range(0..DAY_MS),
                    false => continue,
                };
                sends.extend((0..columns).map(|_| {
                    let delay = KEY_DELAY.mul_f64(-(1.0 - rng.random::<f64>()).ln());
                    let need = Need {
                        bucket,
                        rank: Rank::Key,
                        columns: 1,
                    };
                    (
                        made_ms + delay.as_millis() as u64,
                        Opening::Key(KEY_DELAY),
                        organizer,
                        need,
                    )
                }));
            }
        }
    }
    sends.retain(|it| it.3.bucket.0 < options.buckets);
    sends.sort_by_key(|it| it.0);
    let mut bookings = vec![Bookings::default(); lanes.len()];
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for (at_ms, opening, organizer, need) in sends {
        let booked = bookings[organizer].book(
            directory,
            lanes[organizer],
            (START_MS + at_ms, opening),
            [need],
        );
        let is_key = need.rank == Rank::Key;
        buckets.entry(need.bucket).or_default().push(Job {
            organizer,
            is_key,
            columns: need.columns as usize,
            tries: booked.tries(directory, need.bucket),
        });
    }
    let page = if options.at_rest {
        MIN_COLUMNS
    } else {
        settings.pace
    };
    let most = most_lanes(page).min(options.most_lanes.unwrap_or(u16::MAX));
    let timetable_key = |it: &lantern_protocol::Identity| {
        TimetableKey::new(&SigningKey::from_bytes(it.seed()), directory)
    };
    Day {
        timetable_key: keys.organizers.iter().map(timetable_key).collect(),
        directory: Directory::clone(directory),
        room: (page - most).into(),
        lanes: lanes.into_iter().map(|it| it.min(most).into()).collect(),
        sends: workload.sends.len(),
        buckets,
    }
}

impl Day {
    /// The rounds in which the job has tries, and how many, until those after the stall have carried it.
    fn life(&self, job: &Job, stall_rounds: u64, options: &Options) -> Vec<(u64, usize)> {
        let (start, mut left, mut life) = (job.tries.start().0, job.columns, Vec::new());
        // A budget at rest publishes every third round.
        for round in (start..).filter(|it| !options.at_rest || it.is_multiple_of(3)) {
            let tries = match options.every_round {
                true => job.columns,
                false => job
                    .tries
                    .in_round(&self.timetable_key[job.organizer], Round(round)),
            };
            let tries = tries.min(self.lanes[job.organizer]);
            life.extend((tries > 0).then_some((round, tries)));
            left = left.saturating_sub(tries * usize::from(round >= start + stall_rounds));
            if left == 0 {
                break;
            }
        }
        life
    }

    /// How many of a bucket's alerts could meet a full page, and the most that any round holds.
    fn exposed(&self, jobs: &[Job], stall_s: u64, options: &Options) -> (usize, usize) {
        let stall_rounds = stall_s * 1000 / u64::from(self.directory.settings.round_ms);
        let lives = Vec::from_iter(jobs.iter().map(|it| self.life(it, stall_rounds, options)));
        let (mut own, mut held) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
        for (job, (round, tries)) in
            (jobs.iter().zip(&lives)).flat_map(|(job, life)| life.iter().map(move |it| (job, *it)))
        {
            let own = own.entry((round, job.organizer)).or_default();
            let more = tries.min(self.lanes[job.organizer] - *own);
            *own += more;
            *held.entry(round).or_default() += more;
        }
        let is_full = |(round, _): &(u64, usize)| held[round] > self.room;
        let alerts = jobs.iter().zip(&lives).filter(|(job, _)| !job.is_key);
        let exposed = alerts.filter(|(_, life)| life.iter().any(is_full)).count();
        (exposed, held.into_values().max().unwrap_or(0))
    }
}

fn main() {
    let options = Options::parse();
    let flaws = Vec::from_iter(options.most_lanes.map(|_| Flaw::WideLanes));
    let (mut alerts, mut found) = (0, [(0, 0); STALLS_S.len()]);
    for seed in options.seed..options.seed + options.days {
        let day = planted::with(&flaws, || day(&options, seed));
        if seed == options.seed {
            let Settings { pace, buckets, .. } = day.directory.settings;
            print!(
                "{buckets} buckets, {pace} columns, room for {}, {} sends",
                day.room, day.sends
            );
        }
        alerts += day
            .buckets
            .values()
            .flatten()
            .filter(|it| !it.is_key)
            .count();
        let add = |a: (usize, usize), b: (usize, usize)| (a.0 + b.0, a.1.max(b.1));
        for (found, stall_s) in found.iter_mut().zip(STALLS_S) {
            let each = (day.buckets.par_iter()).map(|(_, it)| day.exposed(it, stall_s, &options));
            *found = add(*found, each.reduce(|| (0, 0), add));
        }
    }
    println!(", {alerts} alerts by bucket");
    for ((exposed, most), stall_s) in found.into_iter().zip(STALLS_S) {
        let percent = 100.0 * exposed as f64 / alerts as f64;
        println!("a stall of {stall_s:4} s: {percent:7.3}% ({exposed}); at most {most} in a round");
    }
}
