//! Compares ways to share a page: orders of service, and mixes of column widths.

mod load;
mod queue;
mod rule;
#[allow(dead_code)]
#[path = "../../../crates/notification/src/text/mod.rs"]
mod text;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use load::{BUCKETS, Load};
use queue::Queue;
use rule::{Lane, Rule};

/// The bytes of columns in the default page. Waits are scaled to this many in 2 s.
const PAGE_BYTES: usize = 13 * 402;

/// Each width and its count in a page.
type Mix = Vec<(usize, usize)>;

/// Each notification's organizer and its wait in rounds.
fn play(load: &Load, bucket: usize, mix: &Mix, rule: &Rule) -> Vec<(usize, u32)> {
    let rng = &mut StdRng::seed_from_u64(bucket as u64);
    let pace: usize = mix.iter().map(|each| each.1).sum();
    let lanes = |roster: &usize| {
        (2 * roster * pace)
            .div_ceil(75_000)
            .next_power_of_two()
            .min(pace)
    };
    let lanes: Vec<usize> = load.rosters.iter().map(lanes).collect();
    let mut slots: Vec<usize> = (0..lanes.iter().sum()).collect();
    let mut queues = vec![Queue::new(); lanes.len()];
    let mut memories = vec![rule::Memory::default(); lanes.len()];
    let mut jobs = load.jobs[bucket].iter().peekable();
    let mut waits = Vec::new();
    for round in 0.. {
        while let Some((organizer, job)) = jobs.next_if(|each| each.1.sent <= round) {
            queues[*organizer].push_back(*job);
        }
        if jobs.peek().is_none() && queues.iter().all(Queue::is_empty) {
            break;
        }
        for &(width, places) in mix {
            slots.shuffle(rng);
            let (mut dealt, mut offers) = (&slots[..], Vec::new());
            for (organizer, queue) in queues.iter().enumerate() {
                let mut own = dealt.split_off(..lanes[organizer]).unwrap().to_vec();
                own.sort_unstable();
                let mut queue = queue.clone();
                for (index, slot) in own.into_iter().enumerate() {
                    if queue.is_empty() {
                        break;
                    }
                    let slot = slot as f64 / slots.len() as f64;
                    let memory = memories[organizer];
                    let lane = Lane {
                        queue: &queue,
                        width,
                        mix,
                        slot,
                        round,
                        memory,
                        share: 1.0 - index as f64 / lanes[organizer] as f64,
                    };
                    offers.push((rule.value(&lane), organizer, true));
                    queue::draft(&mut queue, width);
                }
            }
            // Cover has the highest values, and only the lowest few can matter.
            offers.extend((0..places).map(|slot| {
                (
                    rule::COVER + (slot as f64 + 0.5) / slots.len() as f64,
                    0,
                    false,
                )
            }));
            offers.sort_by(|a, b| a.0.total_cmp(&b.0));
            for (rank, &(value, organizer, _)) in
                offers.iter().enumerate().rev().filter(|each| each.1.2)
            {
                memories[organizer].note(round, value, rank < places);
                if rank < places {
                    for (sent, count) in queue::draft(&mut queues[organizer], width).done {
                        waits.extend((0..count).map(|_| (organizer, round + 1 - sent)));
                    }
                }
            }
        }
    }
    waits
}

/// p50, p99 and the last, and the mean for the smaller half of the organizers, in seconds. Shards
/// are spread over the round, so a wait of n rounds is anywhere in the nth.
fn cell(load: &Load, mix: &Mix, rule: &Rule) -> String {
    let page = |bytes: usize| (bytes + 236 + 66 * (bytes + 236).div_ceil(1448)) as f64;
    let round_s = 2.0 * page(mix.iter().map(|each| each.0 * each.1).sum()) / page(PAGE_BYTES);
    let play = |bucket| play(load, bucket, mix, rule);
    let waits: Vec<_> = (0..BUCKETS).into_par_iter().flat_map(play).collect();
    let seconds = |(index, wait): (usize, &(usize, u32))| {
        (
            wait.0,
            (f64::from(wait.1) - (index % 97) as f64 / 97.0) * round_s,
        )
    };
    let mut waits: Vec<_> = waits.iter().enumerate().map(seconds).collect();
    waits.sort_by(|a, b| a.1.total_cmp(&b.1));
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].1;
    let small = waits.iter().filter(|each| each.0 >= load.rosters.len() / 2);
    let small = small.clone().map(|each| each.1).sum::<f64>() / small.count().max(1) as f64;
    format!(
        "{:3.0} {:5.1} {:3.0} {small:3.0}",
        at(0.5),
        at(0.99),
        at(1.0)
    )
}

/// Reads designs such as `402x13 random` from standard input, and plays each on every workload.
fn main() {
    let folders: Vec<String> = std::env::args().skip(1).collect();
    let loads: Vec<Load> = folders
        .par_iter()
        .map(|folder| load::read(folder))
        .collect();
    let names = loads.iter().map(|load| format!("{:17}", load.name));
    println!("| {} | design |", Vec::from_iter(names).join(" | "));
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let (mix, rule) = line.split_once(' ').unwrap();
        let part = |part: &str| {
            let (width, count) = part.split_once('x').unwrap();
            (width.parse().unwrap(), count.parse().unwrap())
        };
        let (mix, rule) = (mix.split('+').map(part).collect(), Rule::parse(rule));
        let cells: Vec<_> = loads
            .par_iter()
            .map(|load| cell(load, &mix, &rule))
            .collect();
        println!("| {} | {line} |", cells.join(" | "));
    }
}
