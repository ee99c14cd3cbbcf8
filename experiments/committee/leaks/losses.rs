//! What lost rounds and late receipts cost a citywide alert to lists, in columns and in time.
//!
//! `cargo run --release -p lantern-simulation --example losses`

use std::collections::BTreeMap;

use clap::Parser;
use lantern_notification::Priority;
use lantern_protocol::{Selection, Settings, sizing};
use lantern_simulation::{Agent, Contest, Mishaps, ROUND_MS};
use lantern_workload::{Recipe, Workload};
use rayon::prelude::*;

const PACE: u16 = 22;
/// The workload is an eighth of the city, with buckets of the city's size.
const BUCKETS: i128 = 32;
const MOST_ROUNDS: usize = 600;

#[derive(Parser)]
struct Options {
    /// How many of the 32 buckets to play.
    #[arg(long, default_value_t = 8)]
    buckets: u16,
    /// The arguments of `lantern workload`.
    #[arg(long, default_value = "citywide")]
    workload: String,
    /// The percentages of rounds that are lost.
    #[arg(long, value_delimiter = ',', default_value = "0,5,20,40")]
    lost: Vec<u8>,
    /// Each receipt is late by up to so many milliseconds.
    #[arg(long, value_delimiter = ',', default_value = "0,3000,8000")]
    late_ms: Vec<u64>,
    /// Print each page's real columns, and how many people are still waiting after it.
    #[arg(long)]
    pages: bool,
}

struct Played {
    waits_ms: Vec<u64>,
    rounds: Vec<Option<usize>>,
    /// When each notification was shown, in order.
    shown_ms: Vec<u64>,
    /// Saved, and yet never shown.
    lost: usize,
}

fn play(workload: &Workload, bucket: u16, mishaps: Mishaps) -> Played {
    let here = |members: &[i128]| {
        let is_here = |it: &&i128| it.rem_euclid(BUCKETS) == bucket.into();
        members.iter().filter(is_here).count()
    };
    let city = Settings {
        pace: PACE,
        selection: Some(Selection::Committee),
        ..Settings::sized_for(48, 600_000)
    };
    let mut organizers = BTreeMap::new();
    for send in &workload.sends {
        let roster = 8 * workload.roster(send.organizer).len() as u32;
        let lanes = sizing::lanes_among(&city, roster, 2_000_000);
        let (_, members) = organizers.entry(send.organizer).or_insert((lanes, 0));
        *members = here(workload.recipients(send)).max(*members);
    }
    let sizes = Vec::from_iter(organizers.values().copied());
    let mut contest = Contest::new(PACE, &sizes, bucket.into());
    contest.mishaps = mishaps;
    // Shards' offers are spread over the round.
    contest.run(u64::from(bucket) * 700 % ROUND_MS);
    let (start_ms, mut sends) = (contest.now_ms, workload.sends.iter().peekable());
    while contest.rounds.len() < MOST_ROUNDS
        && (sends.peek().is_some() || !contest.agents.iter().all(Agent::is_done))
    {
        while let Some(send) = sends.next_if(|it| start_ms + it.at_ms <= contest.now_ms) {
            let agent = &mut contest.agents[organizers.range(..send.organizer).count()];
            let priority = [Priority::Bulk, Priority::Urgent][usize::from(send.urgent)];
            let people = 0..here(workload.recipients(send)) as u32;
            agent.send(&send.text, priority, people, contest.now_ms);
        }
        contest.run(100);
    }
    let (mut waits_ms, mut all_ms, mut lost) = (Vec::new(), Vec::new(), 0);
    for agent in &contest.agents {
        for (notification, (sent_ms, saved_ms)) in &agent.fates {
            let shown_ms = agent.shown(notification).0;
            waits_ms.push(shown_ms.unwrap_or(contest.now_ms) - sent_ms);
            all_ms.extend(shown_ms);
            lost += usize::from(saved_ms.is_some() && shown_ms.is_none());
        }
    }
    all_ms.sort_unstable();
    Played {
        shown_ms: all_ms,
        waits_ms,
        rounds: contest.rounds,
        lost,
    }
}

fn main() {
    let options = Options::parse();
    let recipe = format!("workload {} --members 250000", options.workload);
    let workload = Recipe::parse_from(recipe.split(' ')).generate();
    let workload = workload.expect("a sound recipe");
    println!("lost %  late ms  columns  pages  p50 s  p99 s  last s  unfinished  never shown");
    for (&late_ms, &lost) in (options.late_ms.iter())
        .flat_map(|late_ms| options.lost.iter().map(move |lost| (late_ms, lost)))
    {
        let mishaps = Mishaps {
            lost_round: f64::from(lost) / 100.0,
            late_receipt: 1.0,
            lateness_ms: late_ms,
            ..Mishaps::default()
        };
        let play = |bucket| play(&workload, bucket, mishaps);
        let played: Vec<_> = (0..options.buckets).into_par_iter().map(play).collect();
        let pages = Vec::from_iter(played.iter().flat_map(|it| &it.rounds).flatten().copied());
        let mut waits_ms = Vec::from_iter(played.iter().flat_map(|it| &it.waits_ms));
        waits_ms.sort_unstable();
        let wait_s =
            |percent: usize| *waits_ms[(waits_ms.len() - 1) * percent / 100] as f64 / 1000.0;
        let unfinished = played.iter().filter(|it| it.rounds.len() >= MOST_ROUNDS);
        println!(
            "{lost:6} {late_ms:8} {:8} {:6} {:6.1} {:6.1} {:7.1} {:11} {:12}",
            pages.iter().sum::<usize>() / played.len(),
            pages.len() / played.len(),
            wait_s(50),
            wait_s(99),
            wait_s(100),
            unfinished.count(),
            played.iter().map(|it| it.lost).sum::<usize>(),
        );
        for played in played.iter().filter(|_| options.pages) {
            let counts = played.rounds.iter();
            let counts = counts.map(|it| it.map_or("-".into(), |it| it.to_string()));
            let pages = played.shown_ms.chunk_by(|a, b| a == b);
            let waiting = pages.scan(played.shown_ms.len(), |left, page| {
                *left -= page.len();
                Some(left.to_string())
            });
            println!("  columns {}", Vec::from_iter(counts).join(" "));
            println!("  waiting {}", Vec::from_iter(waiting).join(" "));
        }
    }
}
