//! Light reads keep the promised 10 s while a replica fails.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::faults::{Fault, FaultPeriod};
use super::light::{bundled_world, light_trial, longest_wait_ms, ordinary_alerts};
use super::schedules::FAULTS;
use super::world::{BEGINS_MS, ORDINARY, SHARD, World};

/// For each alert one replica fails, at any time in the `within_ms` after it was saved.
fn assert_in_time_under_every_fault(world: &World, within_ms: u64) {
    let replicas = world.local.directory.replicas(SHARD);
    for (seed, fault) in (0..).zip(FAULTS.repeat(4)) {
        let mut trial = light_trial(world, seed);
        for page in BTreeSet::from_iter(world.sent.values().map(|sent| sent.page.unwrap())) {
            let saved_ms = world.pages[page].saved_ms;
            let from_ms = saved_ms - 1 + trial.rng.random_range(0..within_ms);
            trial.periods.push(FaultPeriod {
                relay: replicas[page % replicas.len()],
                during: from_ms..saved_ms + 12_000,
                fault,
            });
        }
        trial.run(world, BEGINS_MS..world.now_ms(), 0);
        let wait_ms = longest_wait_ms(world, &trial);
        assert!(wait_ms <= 10_000, "{fault:?}, seed {seed}: {wait_ms} ms");
    }
}

#[test]
fn an_alert_to_many_is_shown_within_ten_seconds_however_and_whenever_a_replica_fails() {
    assert_in_time_under_every_fault(&ordinary_alerts(64), 6000);
}

/// It then takes three fetches in a row. About one alert in 300 does, for each enrolment.
#[test]
fn so_is_one_whose_page_also_has_a_tag_that_matches_by_chance() {
    let mut world = World::new(1, |settings| settings.pace = 20);
    for _ in 0..40 {
        let matching = world.column_that_matches_by_chance();
        world.send_after(64, ORDINARY);
        world.publish_altered(|body| body[..matching.len()].copy_from_slice(&matching));
        let pages = world.rng.random_range(10..20);
        world.publish(pages);
    }
    assert_in_time_under_every_fault(&world, 9000);
}

/// Its three fetches are her bundle, the voucher and the text.
#[test]
fn so_is_one_to_a_list_long_enough_for_bundles() {
    let mut world = bundled_world();
    for _ in 0..40 {
        world.send_in_bundle();
        let pages = world.rng.random_range(10..20);
        world.publish(pages);
    }
    assert!(
        longest_calm_wait_ms(&world) > 6000,
        "none took three fetches"
    );
    assert_in_time_under_every_fault(&world, 9000);
}

/// Lists of these lengths end with a bundle. Its key matches a tag in the look-back for two in five.
#[test]
fn so_is_one_whose_bundle_has_false_vouchers_in_earlier_pages() {
    let mut world = bundled_world();
    world.publish(130);
    for others in 40..80 {
        world.send_after(others, 100);
        let pages = world.rng.random_range(10..20);
        world.publish(pages);
    }
    assert_in_time_under_every_fault(&world, 9000);
}

/// After a whole look-back of pages, so that a bundle's key matches some tag there for three in ten.
fn bundles(matches_by_chance: bool) -> World {
    let mut world = bundled_world();
    world.publish(130);
    for _ in 0..25 {
        let matching = matches_by_chance.then(|| world.column_that_matches_by_chance());
        let matching = matching.unwrap_or_default();
        world.send_in_bundle();
        world.publish_altered(|body| body[..matching.len()].copy_from_slice(&matching));
        let pages = world.rng.random_range(6..12);
        world.publish(pages);
    }
    world
}

/// Over several phases of the phone's clock.
fn longest_calm_wait_ms(world: &World) -> u64 {
    let wait_ms = |seed| {
        let mut trial = light_trial(world, seed);
        trial.run(world, BEGINS_MS..world.now_ms(), 0);
        longest_wait_ms(world, &trial)
    };
    (0..4).map(wait_ms).max().unwrap()
}

#[test]
fn false_vouchers_and_texts_in_earlier_pages_cost_a_bundle_no_fetch() {
    let wait_ms = longest_calm_wait_ms(&bundles(false));
    assert!((6000..7500).contains(&wait_ms), "{wait_ms} ms");
}

#[test]
fn a_bundle_and_a_tag_that_matches_by_chance_are_in_time_while_no_replica_fails() {
    let wait_ms = longest_calm_wait_ms(&bundles(true));
    assert!((9000..=10_000).contains(&wait_ms), "{wait_ms} ms");
}

#[test]
fn a_bundle_is_in_time_whenever_two_replicas_fall_silent_together() {
    let world = bundles(false);
    let replicas = world.local.directory.replicas(SHARD);
    let pages = BTreeSet::from_iter(world.sent.values().map(|sent| sent.page.unwrap()));
    for seed in 0..12 {
        let mut trial = light_trial(&world, seed);
        // Every second alert, so that one fault is over before the next.
        for &page in pages.iter().step_by(2) {
            let saved_ms = world.pages[page].saved_ms;
            let during = saved_ms + trial.rng.random_range(0..7500)..saved_ms + 12_000;
            for &relay in replicas.sample(&mut trial.rng, 2) {
                trial.periods.push(FaultPeriod {
                    relay,
                    during: during.clone(),
                    fault: Fault::Paused,
                });
            }
        }
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        let wait_ms = longest_wait_ms(&world, &trial);
        assert!(wait_ms <= 10_000, "seed {seed}: {wait_ms} ms");
    }
}
