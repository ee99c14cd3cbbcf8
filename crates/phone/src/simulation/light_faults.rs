//! Light reads keep the promised 10 s while a replica fails.

use std::collections::BTreeSet;

use rand::RngExt;

use super::faults::FaultPeriod;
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
        world.send_after(150, ORDINARY);
        let pages = world.rng.random_range(10..20);
        world.publish(pages);
    }
    let mut calm = light_trial(&world, 0);
    calm.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(
        longest_wait_ms(&world, &calm) > 6000,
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
