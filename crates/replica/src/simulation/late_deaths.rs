//! Replicas that die too late for the leader to have missed them when a plan takes effect.

use super::liveness::stuck_by;
use super::scenarios::{Outcome, running_among};
use super::world::ROUND_MS;

/// The last of three is replaced by a relay that never starts, and the second dies. Two of the old three stay up.
fn die_before_a_plan(before_ms: u64) -> Outcome {
    let mut world = running_among(3, 1);
    world.network.drops_replaced = true;
    world.replace(2, 12);
    (0..=3).for_each(|index| world.spread_directories(index));
    let activation_ms = world.directories.latest().activation.0 * ROUND_MS;
    world.run_for(activation_ms - before_ms - world.clock_of(0).wall_ms)?;
    world.kill(1);
    world.run_for(before_ms)?;
    world.publish(10, 60_000).map(drop)
}

#[test]
#[should_panic(expected = "open bug: death-just-before-a-plan")]
fn a_death_just_before_a_plan_does_not_stop_the_shard() {
    die_before_a_plan(3_000).unwrap();
    stuck_by("death-just-before-a-plan", die_before_a_plan(100));
}
