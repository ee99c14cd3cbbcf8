//! Clocks that were ahead together.

use super::scenarios::running;
use super::world::{DAY_MS, World};

fn with_mended_clocks(were_ahead_ms: i64) -> World {
    let mut world = running(1);
    world.settled_error_ms = were_ahead_ms;
    (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = were_ahead_ms);
    world.publish(4, 15_000).unwrap();
    (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 0);
    world.checker.may_go_back = true;
    world
}

#[test]
fn a_shard_goes_on_once_clocks_that_were_all_ahead_are_mended() {
    let mut world = with_mended_clocks(3_600_000);
    world.publish(4, 10_000).unwrap();
    world.settle().unwrap();
}

#[test]
fn a_shard_that_went_back_publishes_through_the_rounds_that_it_had_used() {
    let mut world = with_mended_clocks(30_000);
    world.kill(4);
    for _ in 0..10 {
        world.publish(4, 10_000).unwrap();
    }
    world.start(4);
    world.settle().unwrap();
}

#[test]
fn a_shard_goes_back_although_a_minority_is_still_ahead_and_all_have_rebooted() {
    let mut world = with_mended_clocks(3_600_000);
    world.machines[0].clock_error_ms = 3_600_000;
    (0..5).for_each(|it| world.cut_power(it));
    (0..5).for_each(|it| world.start(it));
    world.publish(4, 30_000).unwrap();
}

#[test]
#[should_panic(expected = "open bug: clocks-ahead-past-midnight")]
fn a_shard_goes_on_once_clocks_that_were_all_a_day_ahead_are_mended() {
    let mut world = with_mended_clocks(DAY_MS);
    let before = world.checker.pages();
    world.run_for(120_000).unwrap();
    assert!(
        world.checker.pages() >= before + 4,
        "open bug: clocks-ahead-past-midnight"
    );
}
