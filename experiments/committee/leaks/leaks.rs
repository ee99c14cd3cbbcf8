//! The leaks that are left, measured on the real cores with pages of 20 columns.
//!
//! `cargo run --release -p lantern-simulation --example leaks [-- PART OF A NAME]`
//!
//! Each trial is one of two cases, and gives the adversary one number. Her rule is a threshold, chosen
//! on half of the trials. Her advantage, on the other half, is how much more often she says "yes" when
//! that is right than when it is wrong.

use lantern_notification::Priority;
use lantern_protocol::{Bucket, RelayId, Shard};
use lantern_round::ToAgent;
use lantern_simulation::{Alteration, Frame, Party, Plan, Puppet, ROUND_MS, World};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const TRIALS: u64 = 200;
const HONEST: usize = 24;
const SUSPECT: usize = 0;
const OTHER: usize = 1;

type Trial = fn(&mut World, bool, &mut StdRng) -> u64;

fn federation(seed: u64) -> World {
    let plan = Plan {
        shards: 1,
        buckets: 1,
        pace: 20,
        lanes: [vec![2; HONEST], vec![6]].concat(),
        members: 8,
        ..Plan::default()
    };
    let mut world = World::new(&plan, seed);
    world.probe_as(HONEST);
    world.run(3 * ROUND_MS + ROUND_MS / 2);
    world
}

/// Each copy takes both of an organizer's lanes for a round.
fn send(world: &mut World, agent: usize, priority: Priority, copies: u32, rng: &mut StdRng) {
    for person in 0..copies {
        let text = String::from_iter((0..240).map(|_| rng.random_range('!'..='~')));
        world.agents[agent].send(&text, priority, [person], world.now_ms);
    }
}

/// Each of the other organizers sends with this chance.
fn crowd(world: &mut World, chance: f64, copies: u32, rng: &mut StdRng) {
    for agent in OTHER + 1..HONEST {
        if rng.random_bool(chance) {
            send(world, agent, Priority::Bulk, copies, rng);
        }
    }
}

/// How many of her columns are displaced from the next page.
fn displaced(world: &mut World) -> u64 {
    let round = world.next_round(Shard(0));
    world.run(2 * ROUND_MS);
    let page = (world.logs[&Bucket(0)].iter()).find(|it| it.header.round == round);
    page.map_or(0, |it| {
        6 - world.probes_in(Bucket(0), round, &it.body) as u64
    })
}

fn lone_alert(world: &mut World, chance: f64, sender: Option<usize>, rng: &mut StdRng) {
    crowd(world, chance, 1, rng);
    (sender.into_iter()).for_each(|it| send(world, it, Priority::Express, 1, rng));
}

fn after_cuts(world: &mut World, chance: f64, is_suspect: bool, rng: &mut StdRng) -> u64 {
    let cut = [OTHER].into_iter().chain(9..HONEST);
    cut.for_each(|it| world.cut_off(Party::Agent(it), true));
    lone_alert(
        world,
        chance,
        Some(if is_suspect { SUSPECT } else { OTHER }),
        rng,
    );
    displaced(world)
}

/// On every relay, it stands for the best that a leader can do by timing one agent's receipt.
struct Withholding;

impl Alteration for Withholding {
    fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
        match (to, &frame) {
            (Party::Agent(SUSPECT), Frame::ToAgent(ToAgent::Receipt(_))) => Vec::new(),
            _ => vec![(to, frame)],
        }
    }
}

const LEAKS: [(&str, Trial); 8] = [
    (
        "a lone alert or none, while two others send",
        |world, yes, rng| {
            lone_alert(world, 2.0 / 22.0, yes.then_some(SUSPECT), rng);
            displaced(world)
        },
    ),
    ("a citywide alert or none", |world, yes, rng| {
        crowd(world, f64::from(yes), 2, rng);
        displaced(world)
    }),
    (
        "a lone alert or none, while about eight others send",
        |world, yes, rng| {
            lone_alert(world, 8.0 / 22.0, yes.then_some(SUSPECT), rng);
            displaced(world)
        },
    ),
    (
        "which of two sent it, while her relay leads and ignores one",
        |world, yes, rng| {
            let leader = world.keys.directory.replicas(Shard(0))[0];
            let puppet = Puppet::new(leader);
            puppet.orders().victims.insert(OTHER);
            world.alter(leader, puppet);
            lone_alert(
                world,
                8.0 / 22.0,
                Some(if yes { SUSPECT } else { OTHER }),
                rng,
            );
            displaced(world)
        },
    ),
    (
        "which of two sent it, if only one has no receipt by her next offer",
        |world, yes, rng| {
            (0..7).for_each(|relay| world.alter(RelayId(relay), Withholding));
            crowd(world, 8.0 / 22.0, 2, rng);
            send(
                world,
                if yes { SUSPECT } else { OTHER },
                Priority::Express,
                1,
                rng,
            );
            world.run(ROUND_MS);
            displaced(world)
        },
    ),
    (
        "which of two sent it, in a citywide alert, if she cuts off all but eight",
        |world, yes, rng| after_cuts(world, 1.0, yes, rng),
    ),
    ("the same cuts, while two others send", |world, yes, rng| {
        after_cuts(world, 2.0 / 22.0, yes, rng)
    }),
    (
        "whether her own organizer's lanes were busy, from the delay of her alert",
        |world, yes, rng| {
            world.run(rng.random_range(0..ROUND_MS));
            send(
                world,
                if yes { SUSPECT } else { OTHER },
                Priority::Urgent,
                2,
                rng,
            );
            let sent_ms = world.now_ms;
            world.agents[SUSPECT].send("Meeting on Friday", Priority::Bulk, [7], sent_ms);
            world.drains_within(10 * ROUND_MS);
            let agent = &world.agents[SUSPECT];
            let shown_ms = agent.fates.keys().last().and_then(|it| agent.shown(it).0);
            shown_ms.map_or(u64::MAX, |it| it - sent_ms)
        },
    ),
];

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    for (name, trial) in LEAKS.into_iter().filter(|it| it.0.contains(&wanted)) {
        let outcome = |seed: u64| {
            [false, true].map(|yes| {
                let seed = 2 * seed + u64::from(yes);
                trial(&mut federation(seed), yes, &mut StdRng::seed_from_u64(seed))
            })
        };
        let outcomes: Vec<[u64; 2]> = (0..2 * TRIALS).into_par_iter().map(outcome).collect();
        let (practice, real) = outcomes.split_at(TRIALS as usize);
        let gain = |trials: &[[u64; 2]], least: u64| -> i64 {
            let gain = |[no, yes]: &[u64; 2]| i64::from(*yes >= least) - i64::from(*no >= least);
            trials.iter().map(gain).sum()
        };
        let thresholds = practice.as_flattened().iter().copied();
        let best = thresholds
            .max_by_key(|it| gain(practice, *it).abs())
            .unwrap_or(0);
        let advantage = gain(real, best) * gain(practice, best).signum();
        println!("{:5.2}  {name}", advantage as f64 / TRIALS as f64);
    }
}
