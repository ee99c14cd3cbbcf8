//! Replicas that die too late for the leader to have missed them when a plan takes effect.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::scenarios::{Outcome, running_among};
use super::world::ROUND_MS;
use super::{assert_each_passes, seeds};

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
fn a_death_just_before_a_plan_does_not_stop_the_shard() -> Outcome {
    die_before_a_plan(3_000)?;
    die_before_a_plan(100)
}

/// Any replica is replaced, and as many others die as the shard can bear, each at any time around that.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_majority_goes_on_whether_the_newcomer_is_early_late_or_absent() {
    assert_each_passes(seeds(), |seed| {
        let count = 3 + seed as usize % 4;
        let mut world = running_among(count as u8, seed);
        world.network.drops_replaced = true;
        let mut order = Vec::from_iter(0..count);
        order.shuffle(&mut world.rng);
        world.replace(order[0], 8);
        (0..=count).for_each(|index| world.spread_directories(index));
        let arrival = [0, world.rng.random_range(40..120), usize::MAX][seed as usize / 4 % 3];
        let dying = order[1..count.div_ceil(2)].iter();
        let deaths = Vec::from_iter(dying.map(|it| (world.rng.random_range(20..100), *it)));
        for step in 0..120 {
            (deaths.iter().filter(|it| it.0 == step)).for_each(|it| world.kill(it.1));
            if step == arrival {
                world.start(count);
            }
            world.run_for(100)?;
        }
        world.publish(2, 10_000)?;
        world.publish(20, 30 * ROUND_MS)?;
        world.settle()
    });
}

#[test]
fn a_new_address_does_not_wait_for_a_newcomer() -> Outcome {
    let mut world = running_among(4, 1);
    world.replace(3, 0);
    (0..=4).for_each(|index| world.spread_directories(index));
    world.publish(4, 10_000)?;
    world.amend(|next| next.relays[1].public_address = "moved.example:443".parse().unwrap());
    world.publish(4, 10_000)?;
    assert_eq!(world.status(1).unwrap().page_directory, Some(3));
    Ok(())
}
