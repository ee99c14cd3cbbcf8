//! `LANTERN_SEEDS=FIRST..END` chooses the seeded schedules. A failure names its seed.

mod altered;
mod breaks;
mod exclusion;
mod fates;
mod faults;
mod floor;
mod insiders;
mod light;
mod outages;
mod review;
mod rota;
mod stalls;
mod strain;
mod timing;
mod turns;
mod twins;
mod unreported;

use std::panic::{AssertUnwindSafe, catch_unwind};

use lantern_notification::Priority;
use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{RelayId, Shard};
use lantern_simulation::{Agent, Conditions, Party, Plan, ROUND_MS, World};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn for_each_seed(default: &str, run: impl Fn(u64)) {
    let seeds = std::env::var("LANTERN_SEEDS").unwrap_or(default.into());
    let (first, end) = seeds.split_once("..").expect("LANTERN_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse::<u64>().unwrap() {
        let outcome = catch_unwind(AssertUnwindSafe(|| run(seed)));
        assert!(
            outcome.is_ok(),
            "replay with LANTERN_SEEDS={seed}..{}",
            seed + 1
        );
    }
}

/// Every lane fits in a page, so each organizer has a turn in every round.
fn every_round() -> Plan {
    let plan = Plan::default();
    Plan {
        pace: plan.lanes.iter().sum(),
        ..plan
    }
}

/// A world whose shards have leaders and pages.
fn running(plan: &Plan, seed: u64) -> World {
    let mut world = World::new(plan, seed);
    world.run(4 * ROUND_MS);
    world
}

fn first_leader(world: &World) -> RelayId {
    world.keys.directory.replicas(Shard(0))[0]
}

fn noise(bytes: usize, rng: &mut StdRng) -> String {
    String::from_iter((0..bytes).map(|_| rng.random_range('!'..='~')))
}

/// Every organizer writes to all her members, and to two of them alone.
fn surge(world: &mut World, rng: &mut StdRng) {
    for agent in &mut world.agents {
        let text = noise(rng.random_range(20..900), rng);
        agent.send(&text, Priority::Bulk, 0..24, world.now_ms);
        for priority in [Priority::Express, Priority::Urgent] {
            agent.send(
                &noise(100, rng),
                priority,
                [rng.random_range(0..24)],
                world.now_ms,
            );
        }
    }
}

/// How long a lone alert from `agent` to her first member takes to be saved.
fn lone_wait_ms(world: &mut World, agent: usize) -> u64 {
    let sent_ms = world.now_ms;
    world.agents[agent].send("Bailiffs at six", Priority::Express, [0], sent_ms);
    world.drains_within(30 * ROUND_MS);
    world.now_ms - sent_ms
}

/// Whatever is saved had been shown by then.
fn assert_saved_is_shown(world: &World) {
    world.agents.iter().for_each(assert_saved_was_shown);
}

fn assert_saved_was_shown(agent: &Agent) {
    for (notification, (_, saved_ms)) in &agent.fates {
        let shown_ms = agent.shown(notification).0;
        assert!(
            saved_ms.is_none() || shown_ms.is_some_and(|it| Some(it) <= *saved_ms),
            "saved, and not shown: {notification:?}"
        );
    }
}
