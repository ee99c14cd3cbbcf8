//! Followers that reach their leader, and not each other.
//!
//! Cuts here are those that no detour mends. `regressions/replication/cuts.rs` in the CLI has the others.

use rand::RngExt;

use super::scenarios::running_among;
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::membership::majority;

pub fn cut(world: &mut World, one: usize, other: usize) {
    world.network.cut.extend([(one, other), (other, one)]);
}

/// Cuts about half of the links that are not within a random majority, and returns that.
pub fn cut_around_a_majority(world: &mut World, count: usize) -> Vec<usize> {
    let sound = rand::seq::index::sample(&mut world.rng, count, majority(count)).into_vec();
    for one in 0..count {
        for other in 0..one {
            if !(sound.contains(&one) && sound.contains(&other)) && world.rng.random() {
                cut(world, one, other);
            }
        }
    }
    sound
}

/// The last two replicas are down, and replica 1 is cut from `others`.
fn bare_majority(replicas: u8, others: &[usize], seed: u64) -> World {
    let mut world = running_among(replicas, seed);
    (replicas - 2..replicas).for_each(|index| world.kill(index.into()));
    others.iter().for_each(|it| cut(&mut world, 1, *it));
    world
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn four_of_six_keep_their_pace_while_two_followers_are_cut_apart() {
    assert_each_passes(seeds(), |seed| {
        let mut world = bare_majority(6, &[2], seed);
        world.publish(40, 42 * ROUND_MS)?;
        let pages = world.checker.pages();
        let served = |world: &World| (0..4).all(|index| world.hole(index, pages).is_none());
        world.run_until(2_000, "all four to serve them", served)?;
        world.settle()
    });
}

/// The leader reaches a bare majority, of which replica 1 reaches nobody else.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_whose_followers_cannot_sign_gives_way_to_a_connected_majority() {
    assert_each_passes(seeds(), |seed| {
        let count = [5, 6][seed as usize % 2];
        let mut world = running_among(count as u8, seed);
        (count - 2..count).for_each(|it| cut(&mut world, 0, it));
        (2..count).for_each(|it| cut(&mut world, 1, it));
        world.publish(8, 20_000)?;
        world.run_for(10_000)?;
        world.publish(40, 44 * ROUND_MS)?;
        world.settle()
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_connected_majority_publishes_whatever_else_is_cut() {
    assert_each_passes(seeds(), |seed| {
        let count = [5, 6][seed as usize % 2];
        let mut world = running_among(count as u8, seed);
        cut_around_a_majority(&mut world, count);
        world.publish(40, 60_000)?;
        world.settle()
    });
}

/// Meanwhile its leader offers the lead to followers that cannot be elected.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_bare_majority_that_could_not_sign_goes_on_once_its_cuts_heal() {
    assert_each_passes(seeds(), |seed| {
        let mut world = bare_majority([5, 6][seed as usize % 2], &[2, 3], seed);
        let stall_ms = world.rng.random_range(5_000..60_000);
        world.run_for(stall_ms)?;
        world.network.heal();
        world.publish(1, 4_000)?;
        world.publish(40, 25_000)?;
        world.settle()
    });
}

/// Twice the leader reaches only two, of which replica 1 reaches nobody else. The second time, the other is the first leader.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_stuck_leader_gives_way_to_one_that_it_passed_over_earlier() {
    assert_each_passes(0..4, |seed| {
        let mut world = running_among(5, seed);
        for leader in [0, 2] {
            assert_eq!(world.leader(), Some(leader));
            (3..5).for_each(|it| cut(&mut world, leader, it));
            let others = (0..5).filter(|it| ![1, leader].contains(it));
            others.for_each(|it| cut(&mut world, 1, it));
            world.publish(8, 90_000)?;
            world.network.heal();
            world.run_for(8_000)?;
        }
        world.settle()
    });
}
