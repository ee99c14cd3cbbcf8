//! Rounds while relays go silent, lack processor time, or have short uplinks. Run with `--nocapture`
//! for the figures.

use std::collections::BTreeSet;

use lantern_protocol::{Bucket, Page, Round};

use super::*;

/// The pages of the rounds whose offer time lies between the two.
fn pages(world: &World, shard: u16, (from_ms, to_ms): (u64, u64)) -> impl Iterator<Item = &Page> {
    let directory = &world.keys.directory;
    let bucket = directory.settings.buckets_of(Shard(shard)).next().unwrap();
    let offer_ms = move |it: &Page| directory.offer_time_ms(Shard(shard), it.header.round);
    (world.logs[&bucket].iter()).filter(move |it| (from_ms..to_ms).contains(&offer_ms(it)))
}

fn rounds(world: &World, shard: u16, span: (u64, u64)) -> BTreeSet<Round> {
    (pages(world, shard, span).map(|it| it.header.round)).collect()
}

fn federation(relays: u16, organizers: usize, seed: u64) -> World {
    running(&plan(relays, organizers), seed)
}

fn plan(relays: u16, organizers: usize) -> Plan {
    Plan {
        relays,
        // Five relays then each hold every shard, as earlier releases had it.
        replicas: (relays == 5).then_some(5),
        shards: relays,
        buckets: relays,
        pace: 2 * organizers as u16,
        lanes: vec![2; organizers],
        members: relays.into(),
        ..Plan::default()
    }
}

#[test]
fn five_silent_relays_of_48_cost_a_shard_two_rounds_at_most() {
    for_each_seed("0..1", |seed| {
        let (mut world, rng) = (federation(48, 2, seed), &mut StdRng::seed_from_u64(seed));
        world.run(rng.random_range(0..ROUND_MS));
        let directory = world.keys.directory.clone();
        let silent = loop {
            let silent = rand::seq::index::sample(rng, 48, 5).into_vec();
            let dead = |replicas: &[RelayId]| {
                replicas
                    .iter()
                    .filter(|it| silent.contains(&it.0.into()))
                    .count()
            };
            if directory.shards.iter().all(|it| dead(it) <= 2) {
                break silent;
            }
        };
        let from_ms = world.now_ms - ROUND_MS;
        for tick in 0..24 {
            if tick == 8 {
                (silent.iter()).for_each(|it| world.crash(Party::Relay(*it), 100 * ROUND_MS));
            }
            for _ in 0..4 {
                let person = rng.random_range(0..48);
                world.agents[tick % 2].send("Fire", Priority::Express, [person], world.now_ms);
            }
            world.run(ROUND_MS / 4);
        }
        world.run(3 * ROUND_MS);
        let lost = |shard| 8 - rounds(&world, shard, (from_ms, from_ms + 8 * ROUND_MS)).len();
        let lost = Vec::from_iter((0..48).map(lost));
        let waits = world.agents.iter().flat_map(|agent| {
            (agent.fates.iter()).map(|(it, fate)| agent.shown(it).0.unwrap() - fate.0)
        });
        let mut waits = Vec::from_iter(waits);
        waits.sort_unstable();
        let count = |rounds| lost.iter().filter(|it| **it == rounds).count();
        println!(
            "seed {seed}: shards that lost 1 and 2 rounds: {} {}; waits {waits:?}",
            count(1),
            count(2)
        );
        assert!(lost.iter().all(|it| *it <= 2), "{lost:?}");
        assert!(waits[waits.len() - 1] <= 7 * ROUND_MS / 2);
    });
}

/// For the whole pace and the light one: `page_rounds`, and the frames a second at which no round is lost.
const PACES: [(Option<u16>, u64); 2] = [(None, 22), (Some(1), 22)];

fn at_speed((page_rounds, needed): (Option<u16>, u64), percent: u64) -> World {
    let mut world = running(
        &Plan {
            page_rounds,
            ..plan(8, 12)
        },
        1,
    );
    (0..8).for_each(|relay| world.set_speed(relay, Some((needed * percent + 50) / 100)));
    world
}

/// The percentage of rounds that had a page, and how many new leaders the eight shards had in a
/// minute.
fn starved(pace: (Option<u16>, u64), speed: u64) -> (usize, usize) {
    let mut world = at_speed(pace, speed);
    world.run(10 * ROUND_MS);
    let (span, mut elected) = ((world.now_ms, world.now_ms + 28 * ROUND_MS), 0);
    let mut leaders = Vec::from_iter((0..8).map(|it| world.leader(Shard(it))));
    for _ in 0..30 * 10 {
        world.run(ROUND_MS / 10);
        for (shard, leader) in (0..).zip(&mut leaders) {
            let now = world.leader(Shard(shard)).or(*leader);
            elected += usize::from(std::mem::replace(leader, now) != now);
        }
    }
    let pages = (0..8).map(|shard| rounds(&world, shard, span).len());
    let percent = pages.sum::<usize>() * 100 / (8 * 28);
    println!("{speed}% of {pace:?}: {percent}% of rounds, {elected} new leaders");
    // A page without its offers would be cheap, and of no use.
    let columns = (0..8).flat_map(|it| self::pages(&world, it, span).flat_map(Page::columns));
    let is_absent = Vec::from_iter(columns.map(|it| it.iter().all(|byte| *byte == 0)));
    let absent = is_absent.iter().filter(|it| **it).count();
    assert!(
        20 * absent <= is_absent.len(),
        "{absent} columns of {} are absent",
        is_absent.len()
    );
    (percent, elected)
}

#[test]
fn relays_lose_no_round_unless_they_are_short_of_processor_time() {
    for pace in PACES {
        assert_eq!(starved(pace, 136), (100, 0));
        assert_eq!(starved(pace, 100).0, 100);
        assert!(starved(pace, 55).0 < 100);
    }
}

#[test]
fn relays_short_of_processor_time_slow_down_and_do_not_stop() {
    for pace in PACES {
        for (speed, least_percent) in [(73, 60), (36, 22)] {
            let (percent, elected) = starved(pace, speed);
            assert!(percent >= least_percent && elected <= 16);
        }
    }
}

#[test]
fn a_handover_loses_no_round() {
    for_each_seed("0..8", |seed| {
        let plan = Plan {
            shards: 1,
            ..Plan::default()
        };
        let mut world = running(&plan, seed);
        let first = first_leader(&world);
        world.set_conditions(Conditions {
            trip_ms: 20 * (seed % 8 + 1),
            ..Conditions::LOOPBACK
        });
        world.crash(Party::Relay(first.0.into()), ROUND_MS);
        world.run(4 * ROUND_MS);
        assert_ne!(world.leader(Shard(0)), Some(first));
        let span = (world.now_ms, world.now_ms + 6 * ROUND_MS);
        world.run(8 * ROUND_MS);
        assert_eq!(world.leader(Shard(0)), Some(first));
        assert_eq!(rounds(&world, 0, span).len(), 6);
    });
}

#[test]
fn short_uplinks_skip_rounds_when_the_leader_says_so_and_never_shrink_a_page() {
    for (relays, percent, pages) in [(7, 0, 8), (7, 75, 12), (2, 0, 16)] {
        let mut world = running(
            &Plan {
                shards: 1,
                ..Plan::default()
            },
            1,
        );
        let leader = usize::from(first_leader(&world).0);
        (1..=relays).for_each(|nth| world.set_carried((leader + nth) % 7, percent));
        world.run(ROUND_MS);
        let span = (world.now_ms, world.now_ms + 16 * ROUND_MS);
        world.run(17 * ROUND_MS);
        assert_eq!(rounds(&world, 0, span).len(), pages);
        assert_eq!(world.leader(Shard(0)), Some(first_leader(&world)));
        assert!(
            world.logs[&Bucket(0)]
                .iter()
                .all(|it| it.columns().len() == 6)
        );
    }
}

#[test]
fn the_full_pace_returns_within_fourteen_seconds_of_the_strain() {
    for pace in PACES {
        let mut world = at_speed(pace, 18);
        let strained = (world.now_ms, world.now_ms + 15 * ROUND_MS);
        world.run(15 * ROUND_MS);
        (0..8).for_each(|relay| world.set_speed(relay, None));
        world.run(7 * ROUND_MS);
        let span = (world.now_ms, world.now_ms + 4 * ROUND_MS);
        world.run(5 * ROUND_MS);
        assert!((0..8).all(|shard| rounds(&world, shard, strained).len() < 15));
        assert!((0..8).all(|shard| rounds(&world, shard, span).len() == 4));
    }
}

#[test]
fn a_slow_shard_goes_on_whenever_a_directory_comes() {
    for offset_ms in (0..2 * ROUND_MS).step_by(200) {
        let plan = Plan {
            relays: 4,
            shards: 1,
            buckets: 1,
            page_rounds: Some(2),
            ..Plan::default()
        };
        let mut world = running(&plan, 1);
        let stutter = |world: &mut World, rounds| {
            for _ in 0..rounds {
                (0..4).for_each(|it| world.pause(Party::Relay(it), 300));
                world.run(ROUND_MS);
            }
        };
        (0..4).for_each(|relay| world.set_speed(relay, Some(4)));
        stutter(&mut world, 6);
        world.run(offset_ms);
        let leader = usize::from(world.leader(Shard(0)).unwrap().0);
        (1..3).for_each(|it| world.pause(Party::Relay((leader + it) % 4), 5000));
        world.run(600);
        let mut next = world.successor(0);
        next.activation = Round(next.activation.0 - 3);
        world.amend(next);
        world.run(5000);
        let span = (world.now_ms, world.now_ms + 10 * ROUND_MS);
        stutter(&mut world, 12);
        assert!(rounds(&world, 0, span).len() >= 2, "{offset_ms} ms");
    }
}
