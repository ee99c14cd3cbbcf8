//! The rota's place is in the log, so no fault of the relays costs an organizer her turn.

use std::collections::BTreeMap;

use lantern_protocol::OrganizerId;
use lantern_relay_core::Output;

use super::altered::Deciding;
use super::*;

const ORGANIZERS: usize = 20;
/// In pages.
const CYCLE: u64 = 10;

fn rota(seed: u64) -> World {
    let plan = Plan {
        relays: 4,
        shards: 1,
        buckets: 1,
        pace: 2,
        lanes: vec![1; ORGANIZERS],
        members: 1,
        ..Plan::default()
    };
    let mut world = running(&plan, seed);
    world.run(CYCLE * ROUND_MS);
    world
}

/// For each organizer, the pages from each of her columns that came to the next.
fn gaps(world: &World) -> BTreeMap<OrganizerId, Vec<u64>> {
    let (mut last, mut gaps) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for page in world.logs.values().flatten() {
        let directory = world.directories().version(page.header.directory).unwrap();
        let (places, number) = (page.places.as_ref().unwrap(), page.header.number.0);
        for column in (0..page.columns().len()).filter(|it| !places.is_absent(*it)) {
            let owner = directory.owner(places.turn, column).unwrap();
            let before = last.insert(owner, number);
            gaps.entry(owner)
                .or_default()
                .extend(before.map(|it| number - it));
        }
    }
    gaps
}

/// A fault may add a page that is out of turn and one that is repeated. A lost turn adds a cycle.
#[test]
fn no_fault_of_the_relays_costs_an_organizer_her_turn() {
    turns_survive_faults("0..4");
    turns_survive_faults("16..20");
}

fn turns_survive_faults(seeds: &str) {
    for_each_seed(seeds, |seed| {
        let (mut world, rng) = (rota(seed), &mut StdRng::seed_from_u64(seed));
        for fault in 0..8 {
            world.run(rng.random_range(0..ROUND_MS));
            let (leader, for_ms) = (world.leader(Shard(0)).unwrap(), rng.random_range(100..9000));
            match fault {
                0 | 7 => world.crash(leader.into(), for_ms),
                1 => world.pause(leader.into(), for_ms),
                2 => (0..4).for_each(|it| world.crash(Party::Relay(it), for_ms)),
                3 => world.repair(Shard(0), rng.random_range(0..5)),
                4 => {
                    let mut is_due = true;
                    let losing = move |output| match output {
                        Output::Propose { .. } if std::mem::take(&mut is_due) => vec![],
                        output => vec![output],
                    };
                    world.alter(leader, Deciding(losing));
                }
                _ => {
                    let mut next = world.successor(rng.random_range(0..2));
                    next.organizers.remove(rng.random_range(0..4));
                    world.amend(next);
                }
            }
            world.run(2 * CYCLE * ROUND_MS);
            let longest = gaps(&world).into_values().flatten().max().unwrap();
            assert!(longest <= CYCLE + 2, "{longest} pages after fault {fault}");
        }
        assert!(gaps(&world).values().all(|it| it.len() > 8));
        assert_eq!(gaps(&world).len(), ORGANIZERS);
        assert!(!world.has_repeated_a_column());
    });
}

#[test]
fn organizers_who_are_off_or_silent_neither_hold_the_rota_nor_hurry_it() {
    let mut world = rota(1);
    for agent in 2..ORGANIZERS {
        match agent % 2 {
            0 => world.crash(Party::Agent(agent), 1000 * ROUND_MS),
            _ => (0..4).for_each(|relay| world.sever(agent, RelayId(relay))),
        }
    }
    world.run(4 * CYCLE * ROUND_MS);
    for id in [0, 1].map(OrganizerId) {
        assert!(gaps(&world)[&id].ends_with(&[CYCLE; 4]));
    }
}

/// Cuts the leader from the organizer whose turn is two pages away. Returns her longest gap, and the others'.
fn gaps_when_the_leader_lacks_an_agent() -> (u64, u64) {
    let mut world = rota(1);
    world.run(CYCLE * ROUND_MS);
    let newest = world.logs.values().flatten().last().unwrap();
    let turn = newest.places.as_ref().unwrap().turn + 2 * newest.columns().len() as u32;
    let her = world.directories().latest().owner(turn, 0).unwrap();
    world.sever(her.0 as usize, world.leader(Shard(0)).unwrap());
    let before = gaps(&world)[&her].len();
    world.run(3 * CYCLE * ROUND_MS);
    let mut others = gaps(&world);
    let hers = others.remove(&her).unwrap().split_off(before);
    let others = others.into_values().flatten();
    (hers.into_iter().max().unwrap(), others.max().unwrap())
}

#[test]
fn a_path_that_is_cut_between_an_agent_and_the_leader_costs_nobody_a_turn() {
    let (hers, others) = gaps_when_the_leader_lacks_an_agent();
    assert!(hers <= CYCLE + 2, "{hers} pages");
    assert!(others <= CYCLE + 2, "{others} pages");
}
