//! One shard's rounds with release 0.2.0's packers, turns and odds, and several ways to stock a shelf.
//!
//! Arguments: a workload, and any of `whole` (ticket format 1), `no-odds`, `replan` (a miss also
//! takes back the shelf), `replan-few` (only on up to four lanes, as in the product) and `no-shelf` (draft only once the last parcel's fate is known).

#![allow(dead_code)]

mod odds;
mod turn;

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::{Batch, Bucket, Round, Settings, TicketFormat, sizing};
use lantern_round::Slot;
use lantern_round::ticket::Shape;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use turn::Place;

const BUCKETS: usize = 5;

struct Line {
    packer: Packer,
    shelf: Vec<Draft>,
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let flag = |name| args.iter().any(|arg| arg == name);
    let file = |name| std::fs::read_to_string(format!("{}/{name}", args[0])).unwrap();
    let mut rosters = vec![0; 300];
    for row in file("roster.csv").lines().skip(1) {
        rosters[row.split(',').next().unwrap().parse::<usize>().unwrap()] += 8;
    }
    let settings = Settings {
        selection: Some(lantern_protocol::Selection::Committee),
        ..Settings::sized_for(48, 600_000)
    };
    let lanes = |roster: &u32| usize::from(sizing::lanes(&settings, *roster));
    let lanes: Vec<usize> = rosters.iter().map(lanes).collect();
    let format = if flag("whole") {
        TicketFormat::Whole
    } else {
        TicketFormat::Ring
    };
    let shape = Shape {
        format,
        slots: lanes.iter().sum(),
    };
    let parse = |line| serde_json::from_str(line).unwrap();
    let sends: Vec<serde_json::Value> = file("sends.jsonl").lines().map(parse).collect();
    let at_ms = |send: usize| sends[send]["at_ms"].as_u64().unwrap();
    let device = Arc::new(SigningKey::from_bytes(&[1; 32]));
    let pair = Pair::from_shared_secret(&[2; 32], [9; 32], &device.verifying_key(), 0);
    let line = |_| Line {
        packer: Packer::new(device.clone(), 402),
        shelf: Vec::new(),
    };
    let bucket = |_| (0..300).map(line).collect();
    let mut buckets: Vec<Vec<Line>> = (0..BUCKETS).map(bucket).collect();
    let mut odds: Vec<odds::Odds> = (0..300).map(|_| Default::default()).collect();
    let (rng, mut slots) = (
        &mut StdRng::seed_from_u64(1),
        Vec::from_iter(0..shape.slots as u16),
    );
    let (mut next, mut waits, mut drafts, mut columns) = (0, Vec::new(), 0, 0);
    let mut small = Vec::new();
    let mut stock = |line: &mut Line, lanes: usize| {
        while line.shelf.len() < lanes
            && let Some(draft) = line.packer.draft(0, &mut rand::rng())
        {
            line.shelf.push(draft);
            drafts += 1;
        }
    };
    for round in 0.. {
        let now_ms = round * 2000 + 1000;
        while next < sends.len() && at_ms(next) <= now_ms {
            let send = &sends[next];
            let organizer = send["organizer"].as_u64().unwrap() as usize;
            let text = send["text"].as_str().unwrap().into();
            let (id, kind, sent_ms) = (AlertId(next as u64), Kind::Vote, at_ms(next));
            let content = Content {
                id,
                kind,
                urgent: false,
                notice: None,
                sent_ms,
                expires_ms: None,
                corrects: None,
                text,
            };
            let alert = Alert::new(content).unwrap();
            let priority = if send["urgent"] == true {
                Priority::Urgent
            } else {
                Priority::Bulk
            };
            for (bucket, lines) in (0..).zip(&mut buckets) {
                let members = send["to"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .filter_map(|it| it.as_u64());
                let members: Vec<_> = members.filter(|member| member % 32 == bucket).collect();
                if !members.is_empty() {
                    let line = &mut lines[organizer];
                    line.packer
                        .push(&alert, priority, members.iter().map(|it| (*it, &pair)));
                    if !flag("no-shelf") {
                        stock(line, lanes[organizer]);
                    }
                }
            }
            next += 1;
        }
        if next == sends.len() && buckets.iter().flatten().all(|line| line.packer.is_empty()) {
            break;
        }
        let mut outcomes: Vec<Vec<odds::Outcome>> = (0..300).map(|_| Vec::new()).collect();
        for (bucket, lines) in (0..).zip(&mut buckets) {
            let batch = Batch {
                first: Bucket(bucket),
                width: 1,
            };
            slots.shuffle(rng);
            let (mut dealt, mut offers) = (&slots[..], Vec::new());
            for (organizer, line) in lines.iter_mut().enumerate() {
                let own = dealt.split_off(..lanes[organizer]).unwrap();
                stock(line, own.len());
                let limit = odds[organizer]
                    .limit(batch, Round(round))
                    .filter(|_| !flag("no-odds"));
                let place = |(lane, (draft, slot)): (usize, (&Draft, &u16))| {
                    let turn = turn::turn_ms(draft.priority, draft.queued, now_ms, lane, own.len());
                    Place::bulk(turn, Slot::new(*slot), shape)
                };
                let places = line.shelf.iter().zip(own).enumerate().map(place);
                let has_chance = |place: &Place| limit.is_none_or(|it| u32::from(place.luck) <= it);
                let mut places: Vec<_> = places.filter(has_chance).collect();
                places.sort();
                let parcels = line.shelf.drain(..places.len()).zip(places);
                offers.extend(parcels.map(|(draft, place)| (place, organizer, draft)));
                if !flag("no-shelf") {
                    stock(line, own.len());
                }
            }
            offers.sort_by_key(|offer| offer.0);
            for (rank, (place, organizer, draft)) in offers.into_iter().enumerate() {
                let (line, won) = (&mut lines[organizer], rank < 13);
                outcomes[organizer].push(odds::Outcome {
                    batch,
                    luck: place.luck,
                    won,
                });
                if won {
                    columns += 1;
                    for (alert, member) in line.packer.saved(draft.id, round, 0) {
                        // Shards are spread over the round.
                        let shown_ms = (now_ms + member / 32 % 100 * 20) as f64 - 1000.0;
                        if organizer >= 150 {
                            small.push((now_ms - at_ms(alert.0 as usize)) as f64 / 1000.0);
                        }
                        waits.push((shown_ms - at_ms(alert.0 as usize) as f64) / 1000.0);
                    }
                } else {
                    line.packer.missed(draft.id);
                    if flag("replan") || flag("replan-few") && lanes[organizer] <= 4 {
                        line.shelf
                            .drain(..)
                            .for_each(|draft| line.packer.missed(draft.id));
                    }
                }
            }
        }
        for (odds, outcomes) in odds.iter_mut().zip(outcomes) {
            odds.record(Round(round), &outcomes);
        }
    }
    waits.sort_by(f64::total_cmp);
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    let (args, columns, drafts) = (args.join(" "), columns / BUCKETS, drafts / BUCKETS);
    let waits = format!("p50 {:.1} p99 {:.1} last {:.0}", at(0.5), at(0.99), at(1.0));
    let small = small.iter().sum::<f64>() / small.len() as f64;
    println!("{args:32} {waits} small {small:.0} | a bucket: {columns} columns, {drafts} drafts");
}
