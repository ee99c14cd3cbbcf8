use super::*;

const DAY_MS: i64 = 86_400_000;

/// A minute of faults, across a midnight. `rng` draws the faults alone.
fn suffer(world: &mut World, rng: &mut StdRng, mut load: impl FnMut(&mut World)) {
    let relays = world.keys.relays.len();
    for _ in 0..12 {
        load(world);
        let party = match rng.random_ratio(3, 4) {
            true => Party::Relay(rng.random_range(0..relays)),
            false => Party::Agent(rng.random_range(0..world.agents.len())),
        };
        let (fault, for_ms) = (rng.random_range(0..5), rng.random_range(0..5 * ROUND_MS));
        let reach_ms = [500, 6000, DAY_MS][rng.random_range(0..3)];
        match fault {
            0 => world.crash(party, for_ms),
            1 => world.pause(party, for_ms),
            2 => world.cut_off(party, true),
            3 => world.set_clock(party, rng.random_range(-reach_ms..=reach_ms)),
            _ => world.set_conditions(Conditions {
                trip_ms: rng.random_range(2..200),
                resent: rng.random_range(0.0..0.1),
                dropped: rng.random_range(0.0..0.02),
            }),
        }
        world.run(rng.random_range(0..5 * ROUND_MS));
        world.set_clock(party, 0);
        world.set_conditions(Conditions::LOSSY);
        if fault == 2 {
            world.cut_off(party, false);
        }
    }
}

fn plan(seed: u64) -> Plan {
    let (relays, page_rounds) = [(7, Some(1)), (5, None), (4, None)][seed as usize % 3];
    Plan {
        relays,
        page_rounds,
        ..Plan::default()
    }
}

/// Turns come every three or four rounds.
fn crowded_rota(seed: u64) -> Plan {
    Plan {
        relays: [7, 6, 5][seed as usize % 3],
        lanes: vec![2, 2, 3, 2, 6, 1, 2, 2],
        ..Plan::default()
    }
}

#[test]
fn everything_is_saved_and_shown_under_any_schedule_of_faults() {
    saves_and_shows_everything(plan, "0..12", 200);
}

#[test]
fn so_it_is_on_a_rota_with_more_lanes_than_fit_in_a_page() {
    // The one with a single lane has a twentieth of the columns.
    saves_and_shows_everything(crowded_rota, "0..6", 600);
}

fn saves_and_shows_everything(plan: fn(u64) -> Plan, seeds: &str, rounds: u64) {
    for_each_seed(seeds, |seed| {
        let (mut world, load) = (
            running(&plan(seed), seed),
            &mut StdRng::seed_from_u64(!seed),
        );
        suffer(&mut world, &mut StdRng::seed_from_u64(seed), |world| {
            if load.random_ratio(1, 3) {
                surge(world, load);
            }
        });
        assert!(world.drains_within(rounds * ROUND_MS));
        assert_saved_is_shown(&world);
        assert!(!world.has_repeated_a_column());
    });
}

fn traffic(plan: fn(u64) -> Plan, seed: u64, is_busy: bool) -> Vec<(u64, Party, Party, usize)> {
    let (mut world, load) = (
        running(&plan(seed), seed),
        &mut StdRng::seed_from_u64(!seed),
    );
    suffer(&mut world, &mut StdRng::seed_from_u64(seed), |world| {
        if is_busy {
            surge(world, load);
        }
    });
    world.traffic().to_vec()
}

#[test]
fn silence_and_a_surge_send_the_same_sizes_at_the_same_times() {
    for_each_seed("100..103", |seed| {
        for plan in [plan, crowded_rota] {
            let silence = traffic(plan, seed, false);
            assert!(silence.len() > 2000);
            assert!(silence == traffic(plan, seed, true));
        }
    });
}

#[test]
fn the_comparison_catches_an_agent_that_offers_later_when_it_is_busy() {
    planted::with(&[Flaw::SlowWhenBusy], || {
        for plan in [plan, crowded_rota] {
            assert!(traffic(plan, 100, false) != traffic(plan, 100, true));
        }
    });
}

#[test]
fn stale_plans_give_way_to_cover_of_the_same_size_at_the_same_time() {
    let traffic = [false, true].map(|is_stale| {
        let mut world = running(&every_round(), 1);
        let agent = &mut world.agents[0];
        agent.send("Bailiffs at six", Priority::Express, [0], world.now_ms);
        agent.handoff().set_expiry(is_stale.then_some(0));
        world.run(4 * ROUND_MS);
        assert_eq!(world.agents[0].has_shown_all(), !is_stale);
        world.agents[0].handoff().set_expiry(None);
        world.run(4 * ROUND_MS);
        assert!(world.agents[0].has_shown_all());
        world.traffic().to_vec()
    });
    assert!(traffic[0] == traffic[1]);
}
