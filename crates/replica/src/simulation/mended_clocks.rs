//! Clocks that were ahead together.

use super::liveness::stuck_by;
use super::scenarios::{running, running_among};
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
fn a_replica_that_missed_the_false_time_catches_up_when_the_shard_needs_it() {
    for count in 3..=6 {
        let mut world = running_among(count as u8, 1);
        world.settled_error_ms = 3_600_000;
        world.kill(count - 1);
        for error_ms in [3_600_000, 0] {
            (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = error_ms);
            world.checker.may_go_back = true;
            world.publish(4, 15_000).unwrap();
        }
        (1..count.div_ceil(2)).for_each(|it| world.kill(it));
        world.start(count - 1);
        world.publish(8, 20_000).unwrap();
    }
}

#[test]
fn it_does_although_the_shard_has_yet_to_go_back() {
    for count in 3..=6 {
        let mut world = running_among(count as u8, 1);
        world.settled_error_ms = 3_600_000;
        world.kill(count - 1);
        (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 3_600_000);
        world.publish(4, 15_000).unwrap();
        (1..count.div_ceil(2)).for_each(|it| world.kill(it));
        world.run_for(5_000).unwrap();
        (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 0);
        world.checker.may_go_back = true;
        world.start(count - 1);
        world.publish(8, 60_000).unwrap();
    }
}

#[test]
fn a_shard_goes_back_although_a_power_cut_left_a_false_round_on_few_disks() {
    for (count, after_ms) in (2..=6).flat_map(|it| (0..50).map(move |ms| (it, 10 * ms))) {
        let mut world = running_among(count as u8, 1);
        world.settled_error_ms = 3_600_000;
        (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 3_600_000);
        world.publish(4, 30_000).unwrap();
        world.proposing = false;
        world.run_for(1000).unwrap();
        world.propose_now(world.leader().unwrap()).unwrap();
        world.run_for(after_ms).unwrap();
        (0..count).for_each(|it| world.cut_power(it));
        (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 0);
        (world.checker.may_go_back, world.proposing) = (true, true);
        world.start_all();
        world.publish(6, 60_000).unwrap();
    }
}

/// No certified page shows the other replica that clocks were ahead.
#[test]
#[should_panic(expected = "open bug: replica-missed-false-time")]
fn a_shard_goes_on_although_that_round_was_the_first_of_the_false_time() {
    let mut world = running_among(2, 1);
    (world.settled_error_ms, world.proposing) = (3_600_000, false);
    (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 3_600_000);
    world.run_for(1_000).unwrap();
    world.network.isolate(&[0], 2);
    world.propose_now(0).unwrap();
    world.run_for(20).unwrap();
    (0..2).for_each(|it| world.cut_power(it));
    (world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 0);
    (world.checker.may_go_back, world.proposing) = (true, true);
    world.network.heal();
    world.start_all();
    stuck_by("replica-missed-false-time", world.publish(6, 60_000));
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
