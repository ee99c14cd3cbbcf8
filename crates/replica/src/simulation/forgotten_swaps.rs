//! Disks from before a swap, and replaced relays that come back.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::checker::Violation;
use super::faults::Damage::{self, Restore, Rollback, Wipe};
use super::liveness::stuck_by;
use super::lost_majority::forked_by;
use super::scenarios::{Outcome, running_among};
use super::world::World;
use super::{assert_each_passes, seeds};
use crate::Role;

/// Every disk is backed up. Then the last `dead` replicas die one by one, and are replaced.
fn after_swaps(count: usize, dead: usize, seed: u64) -> Result<World, Violation> {
    let mut world = running_among(count as u8, seed);
    world.network.drops_replaced = seed.is_multiple_of(2);
    (0..count).for_each(|index| world.back_up(index));
    for swap in 0..dead {
        let (old, new) = (count - 1 - swap, count + swap);
        world.cut_power(old);
        world.replace(old, 0);
        (world.listed().into_iter()).for_each(|index| world.spread_directories(index));
        world.start(new);
        let votes = |it: crate::Status| it.role == Role::Follower && it.outgoing.is_empty();
        world.run_until(30_000, "the swap", |it| it.status(new).is_some_and(votes))?;
        world.publish(4, 10_000)?;
    }
    Ok(world)
}

/// Of three, the successor is off, and those who knew of the swap have forgotten it.
fn forget_a_swap(damages: [Damage; 2], directory_after_ms: u64, seed: u64) -> Outcome {
    let mut world = after_swaps(3, 1, seed)?;
    world.kill(3);
    for (index, damage) in damages.into_iter().enumerate() {
        world.damage(index, damage);
    }
    world.machines[0].directories = world.machines[2].directories.clone();
    (0..3).for_each(|index| world.start(index));
    world.run_for(directory_after_ms)?;
    (0..3).for_each(|index| world.spread_directories(index));
    world.run_for(45_000)?;
    assert!((0..3).all(|it| world.status(it).unwrap().role == Role::Recovering));
    world.settle()
}

/// They ask for a repair, which must cost no page.
fn settle_after_two_lost_of_three(mut world: World) -> Outcome {
    (0..world.machines.len()).for_each(|index| world.spread_directories(index));
    world.start_all();
    world.run_until(20_000, "the call for a repair", World::awaits_repair)?;
    assert_eq!(world.repair_lost_disks(), 0);
    world.settle()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn old_disks_and_a_replaced_relay_wait_for_its_successor() -> Outcome {
    for first in [Restore, Rollback] {
        for second in [Wipe, Restore, Rollback] {
            (0..2).try_for_each(|seed| forget_a_swap([first, second], 0, seed))?;
        }
    }
    Ok(())
}

/// Pings bring it the newer one within 2 s.
#[test]
fn so_does_a_backup_whose_directory_is_as_old_as_its_log() -> Outcome {
    [[Restore, Wipe], [Restore, Restore], [Rollback, Wipe]]
        .into_iter()
        .try_for_each(|damages| (0..2).try_for_each(|seed| forget_a_swap(damages, 2_000, seed)))
}

type Hide = fn(&mut World, usize);

/// Ways to keep the old replicas from counting the successor, with the two disks that forget it.
const HIDINGS: [([Damage; 2], Hide); 3] = [
    ([Restore, Wipe], withdraw_the_swap),
    ([Restore, Wipe], take_the_directories_back),
    ([Rollback, Rollback], replace_the_successor_too),
];

fn withdraw_the_swap(world: &mut World, count: usize) {
    let swap = world.directories.latest();
    let mut withdrawal = swap.successor(swap.activation);
    withdrawal.shards = world.directories.version(1).unwrap().shards.clone();
    let signed = withdrawal.sign(&world.local.federation).unwrap();
    world.directories.add(signed).unwrap();
    (0..count).for_each(|index| world.spread_directories(index));
}

fn take_the_directories_back(world: &mut World, count: usize) {
    let old = world.machines[count - 1].directories.clone();
    (0..2).for_each(|index| world.machines[index].directories = old.clone());
}

fn replace_the_successor_too(world: &mut World, count: usize) {
    world.replace(count - 1, 0);
    (0..count + 2).for_each(|index| world.spread_directories(index));
    world.start(count + 1);
}

/// The successor is off, two disks go back to before the swap, and the replaced relay returns.
fn forget_a_successor(count: usize, hiding: usize, off: &[usize]) -> Result<World, Violation> {
    let (mut world, (damages, hide)) = (after_swaps(count, 1, 1)?, HIDINGS[hiding]);
    world.kill(count);
    for (index, damage) in damages.into_iter().enumerate() {
        world.damage(index, damage);
    }
    hide(&mut world, count);
    off.iter().for_each(|&index| world.kill(index));
    ((0..count).filter(|it| !off.contains(it))).for_each(|index| world.start(index));
    world.run_for(45_000).map(|()| world)
}

/// A third replica knew of the swap. It says so, or the others wait for it.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn among_four_and_six_no_successor_is_forgotten() -> Outcome {
    for (count, knowers) in [(4, &[2][..]), (6, &[2, 3, 4])] {
        for hiding in 0..HIDINGS.len() {
            forget_a_successor(count, hiding, &[])?.settle()?;
        }
        for hiding in 0..2 {
            forget_a_successor(count, hiding, knowers)?.settle()?;
        }
    }
    Ok(())
}

#[test]
fn old_disks_of_three_fork_nothing_though_the_swap_was_withdrawn_after_it_happened() -> Outcome {
    let world = forget_a_successor(3, 0, &[])?;
    assert!((0..3).all(|it| world.status(it).unwrap().role == Role::Recovering));
    Ok(())
}

#[test]
fn old_disks_fork_nothing_though_no_relay_in_reach_has_the_newer_directory() -> Outcome {
    let world = forget_a_successor(3, 1, &[])?;
    assert!((0..3).all(|it| world.status(it).unwrap().role == Role::Recovering));
    settle_after_two_lost_of_three(world)
}

#[test]
#[should_panic(expected = "open bug: unseen-rollbacks")]
fn two_rollbacks_of_three_fork_nothing_though_the_successor_was_replaced_too() {
    forked_by("unseen-rollbacks", forget_a_successor(3, 2, &[]));
}

/// The old three have the same disks and directories as in the last two tests, but there was no swap.
fn old_disks_that_lack_nothing(hiding: usize) -> Result<World, Violation> {
    let (mut world, (damages, hide)) = (running_among(3, 1), HIDINGS[hiding]);
    world.proposing = false;
    world.run_for(1_000)?;
    (0..3).for_each(|index| world.back_up(index));
    (0..3).for_each(|index| world.cut_power(index));
    world.replace(2, 0);
    (0..2).for_each(|index| world.spread_directories(index));
    for (index, damage) in damages.into_iter().enumerate() {
        world.damage(index, damage);
    }
    hide(&mut world, 3);
    (0..3).for_each(|index| world.start(index));
    world.proposing = true;
    Ok(world)
}

#[test]
fn two_rollbacks_of_three_that_lack_nothing_go_on() -> Outcome {
    old_disks_that_lack_nothing(2)?.publish(8, 45_000).map(drop)
}

#[test]
#[should_panic(expected = "open bug: copies-await-repair")]
fn a_copy_and_an_empty_disk_of_three_that_lack_nothing_go_on() {
    let mut world = old_disks_that_lack_nothing(1).unwrap();
    stuck_by("copies-await-repair", world.publish(8, 45_000));
}

#[test]
fn their_repair_costs_no_page() -> Outcome {
    settle_after_two_lost_of_three(old_disks_that_lack_nothing(1)?)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn any_two_old_disks_lose_nothing_whoever_is_off_when_replaced_relays_return() {
    let lose_two = |count: usize, seed: u64| {
        let dead = 1 + seed as usize / 2 % 2;
        let mut world = after_swaps(count, dead, seed)?;
        let mut listed = world.listed();
        listed.shuffle(&mut world.rng);
        for &index in &listed[..2] {
            let damage = *[Wipe, Restore].choose(&mut world.rng).unwrap();
            world.damage(index, damage);
        }
        for &index in &listed[2..] {
            if world.rng.random_bool(0.7) {
                world.kill(index);
            }
        }
        for index in (0..count + dead).filter(|it| !listed[2..].contains(it)) {
            world.spread_directories(index);
            world.start(index);
        }
        world.run_for(20_000)?;
        world.settle()
    };
    assert_each_passes(seeds(), |it| lose_two([3, 3, 3, 5, 6][it as usize % 5], it));
    assert_each_passes(seeds(), |seed| lose_two(4, seed));
}

/// Two sound replicas show that there has been no swap.
#[test]
fn one_of_three_that_reboots_does_not_wait_for_a_successor() -> Outcome {
    let mut world = running_among(3, 1);
    world.replace(2, 0);
    (0..3).for_each(|index| world.spread_directories(index));
    world.run_for(2_000)?;
    world.cut_power(1);
    world.start(1);
    world.publish(8, 10_000)?;
    world.settle()
}

#[test]
fn a_power_cut_waits_for_no_successor_that_is_only_planned_nor_for_one_among_more() -> Outcome {
    for (count, after_rounds) in [(3, 1_000), (4, 0), (5, 0), (6, 0)] {
        let mut world = running_among(count as u8, 1);
        world.replace(2, after_rounds);
        (0..count).for_each(|index| world.spread_directories(index));
        world.run_for(2_000)?;
        (0..count).for_each(|index| world.cut_power(index));
        (0..count).for_each(|index| world.start(index));
        world.publish(8, 12_000)?;
    }
    Ok(())
}

#[test]
fn a_power_cut_does_not_wait_for_a_successor_that_never_started_once_that_is_replaced() -> Outcome {
    let mut world = running_among(3, 1);
    world.network.drops_replaced = true;
    world.replace(2, 0);
    (0..3).for_each(|index| world.spread_directories(index));
    world.run_for(2_000)?;
    (0..3).for_each(|index| world.cut_power(index));
    world.replace(2, 0);
    for index in [0, 1, 2, 4] {
        world.spread_directories(index);
        world.start(index);
    }
    world.publish(40, 45_000).map(drop)
}

/// The two have the same disks as in the next test, and hear the same from the third.
#[test]
fn two_rollbacks_to_the_days_before_a_late_successor_came_wait_for_it() -> Outcome {
    let mut world = running_among(3, 1);
    world.replace(2, 0);
    (0..4).for_each(|index| world.spread_directories(index));
    world.publish(8, 10_000)?;
    (0..2).for_each(|index| world.back_up(index));
    world.network.isolate(&[2], world.machines.len());
    world.start(3);
    world.publish(20, 30_000)?;
    world.kill(3);
    (0..2).for_each(|index| world.damage(index, Rollback));
    world.network.heal();
    (0..2).for_each(|index| world.start(index));
    world.run_for(45_000)?;
    world.settle()
}

#[test]
#[should_panic(expected = "open bug: reboots-await-successor")]
fn two_of_three_that_reboot_do_not_wait_for_a_successor_that_never_started() {
    let mut world = running_among(3, 1);
    world.replace(2, 0);
    (0..3).for_each(|index| world.spread_directories(index));
    world.publish(8, 10_000).unwrap();
    (0..2).for_each(|index| world.cut_power(index));
    (0..2).for_each(|index| world.start(index));
    world.run_for(45_000).unwrap();
    let has_waited = (0..2).all(|it| world.status(it).unwrap().role == Role::Recovering);
    world.settle().unwrap();
    assert!(!has_waited, "open bug: reboots-await-successor");
}

#[test]
fn copied_disks_do_not_wait_for_a_newcomer_that_was_withdrawn_before_their_last_page() -> Outcome {
    for count in 2..=4 {
        let mut world = running_among(count as u8, 1);
        world.replace(0, 8);
        withdraw_the_swap(&mut world, count);
        world.publish(16, 30_000)?;
        for index in 0..count {
            world.back_up(index);
            world.damage(index, Restore);
        }
        (0..count).for_each(|index| world.start(index));
        world.publish(8, 20_000)?;
    }
    Ok(())
}
