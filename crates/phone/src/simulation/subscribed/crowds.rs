//! Replicas that are out of connections.

use super::*;

const FULL_MS: Range<u64> = BEGINS_MS + 20_000..BEGINS_MS + 200_000;

fn with_full_replicas(world: &World, seed: u64, count: usize) -> Trial {
    let (front, _) = first_team(world, seed);
    let others = (0..6).map(RelayId).filter(|it| *it != front);
    let mut trial = Trial::new(world, seed);
    for relay in [front].into_iter().chain(others).take(count) {
        trial.suffer(relay, Fault::Full, FULL_MS);
    }
    trial.run_through(world);
    trial.assert_has_all_once(world);
    trial
}

#[test]
#[should_panic(expected = "open bug: restart-storm")]
fn a_phone_that_all_replicas_turn_away_dials_seldom() {
    let world = with_pages(1, 80);
    for seed in 0..20 {
        let trial = with_full_replicas(&world, seed, 6);
        let dials = trial.link.dials.iter().filter(|it| FULL_MS.contains(&it.0));
        let dials = dials.count();
        assert!(dials <= 45, "open bug: restart-storm, {dials} dials");
    }
}

#[test]
fn two_replicas_that_say_they_are_full_cannot_make_a_phone_wait() {
    let world = with_pages(1, 60);
    for seed in 0..20 {
        let wait_ms = with_full_replicas(&world, seed, 2).longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}
