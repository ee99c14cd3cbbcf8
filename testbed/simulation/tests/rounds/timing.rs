//! Progress on the simulated clock.

use super::*;

fn pages(world: &World) -> usize {
    world.logs.values().next().unwrap().len()
}

#[test]
fn a_lossy_network_loses_no_round_and_shows_nothing_twice() {
    let mut world = running(&every_round(), 1);
    let before = pages(&world);
    surge(&mut world, &mut StdRng::seed_from_u64(1));
    world.run(14 * ROUND_MS);
    assert_eq!(pages(&world) - before, 14);
    for agent in &world.agents {
        assert!(agent.fates.keys().all(|it| agent.shown(it).1 == 1));
    }
}

#[test]
fn a_lone_alert_takes_the_next_round_through_a_surge() {
    let mut world = running(&every_round(), 2);
    let rng = &mut StdRng::seed_from_u64(2);
    for agent in &mut world.agents {
        (0..8).for_each(|_| agent.send(&noise(900, rng), Priority::Urgent, 0..24, world.now_ms));
    }
    for person in 0..6 {
        world.agents[1].send("Fire", Priority::Express, [person], world.now_ms);
        world.run(3 * ROUND_MS / 2);
        let (alert, _) = world.agents[1].fates.last_key_value().unwrap();
        assert!(world.agents[1].shown(alert).0.is_some());
    }
}

#[test]
fn a_dead_relay_costs_a_lone_alert_three_rounds_at_most() {
    for relay in 0..7 {
        let mut world = running(&every_round(), relay as u64);
        world.run(300 * relay as u64);
        world.crash(Party::Relay(relay), 100 * ROUND_MS);
        assert!(lone_wait_ms(&mut world, 0) <= 4 * ROUND_MS, "relay {relay}");
        assert!(lone_wait_ms(&mut world, 0) <= 3 * ROUND_MS / 2);
    }
}

#[test]
fn an_agent_whose_clock_is_seconds_off_still_makes_every_round() {
    for ahead_ms in [-8000, -900, 900, 8000] {
        let mut world = running(&every_round(), 3);
        world.set_clock(Party::Agent(0), ahead_ms);
        assert!(
            (0..3).all(|_| lone_wait_ms(&mut world, 0) <= 2 * ROUND_MS),
            "{ahead_ms}"
        );
    }
}

#[test]
fn an_agent_that_was_paused_skips_the_rounds_that_have_closed() {
    let mut world = running(&every_round(), 4);
    let before = world.agents[0].offered.len();
    world.pause(Party::Agent(0), 4 * ROUND_MS);
    world.run(4 * ROUND_MS + 50);
    let offered = &world.agents[0].offered[before..];
    assert!(offered.len() <= 3);
}

#[test]
fn a_rota_gives_every_lane_the_page_in_order() {
    let lanes = vec![2; 9];
    let mut world = running(
        &Plan {
            lanes,
            ..Plan::default()
        },
        5,
    );
    world
        .agents
        .iter_mut()
        .for_each(|agent| agent.offered.clear());
    world.run(9 * ROUND_MS);
    assert!(
        world
            .agents
            .iter()
            .all(|agent| agent.offered.len() == 2 * 2 * 3)
    );
    assert!((0..9).all(|agent| lone_wait_ms(&mut world, agent) <= 7 * ROUND_MS / 2));
}

#[test]
fn a_rota_publishes_no_page_of_the_old_size_under_a_directory_that_came_late() {
    let plan = Plan::default();
    let mut world = running(&plan, 6);
    world.run(ROUND_MS);
    let round = world.next_round(Shard(0)).next();
    let offer_ms = world.keys.directory.offer_time_ms(Shard(0), round);
    world.run(offer_ms - 50 - world.now_ms);
    let mut next = world.keys.directory.successor(round);
    next.settings.pace = 2 * plan.pace;
    world.amend(next);
    world.run(4 * ROUND_MS);
    let sizes = world.logs.values().flatten().map(|page| {
        let columns = page.body.len() / usize::from(page.column_bytes);
        (page.header.directory, columns)
    });
    assert_eq!(
        std::collections::BTreeSet::from_iter(sizes),
        [(1, 6), (2, 12)].into()
    );
}
