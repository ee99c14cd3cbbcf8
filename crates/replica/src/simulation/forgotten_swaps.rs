//! Disks from before a swap, and replaced relays that come back.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::checker::Violation;
use super::faults::Damage::{self, Restore, Rollback, Wipe};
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

#[test]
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

/// As above, but `hide` keeps the old three from counting the successor.
fn forget_a_successor(damages: [Damage; 2], hide: impl FnOnce(&mut World)) {
    let mut world = after_swaps(3, 1, 1).unwrap();
    world.kill(3);
    for (index, damage) in damages.into_iter().enumerate() {
        world.damage(index, damage);
    }
    hide(&mut world);
    (0..3).for_each(|index| world.start(index));
    let outcome = world.run_for(45_000);
    let has_forked = matches!(outcome, Err(Violation::Fork(_)));
    assert!(!has_forked, "open bug: forgotten-successor");
    outcome.unwrap();
}

#[test]
#[should_panic(expected = "open bug: forgotten-successor")]
fn two_disks_that_are_rolled_back_fork_nothing_though_the_successor_was_replaced_too() {
    forget_a_successor([Rollback, Rollback], |world| {
        world.replace(2, 0);
        (0..5).for_each(|index| world.spread_directories(index));
        world.start(4);
    });
}

#[test]
#[should_panic(expected = "open bug: forgotten-successor")]
fn old_disks_fork_nothing_though_no_relay_in_reach_has_the_newer_directory() {
    forget_a_successor([Restore, Wipe], |world| {
        let old = world.machines[2].directories.clone();
        (0..2).for_each(|index| world.machines[index].directories = old.clone());
    });
}

#[test]
#[should_panic(expected = "open bug: forgotten-successor")]
fn old_disks_fork_nothing_though_the_swap_was_withdrawn_after_it_happened() {
    forget_a_successor([Restore, Wipe], |world| {
        let swap = world.directories.latest();
        let mut withdrawal = swap.successor(swap.activation);
        withdrawal.shards = world.directories.version(1).unwrap().shards.clone();
        let signed = withdrawal.sign(&world.local.federation).unwrap();
        world.directories.add(signed).unwrap();
        (0..3).for_each(|index| world.spread_directories(index));
    });
}

#[test]
fn any_two_old_disks_lose_nothing_whoever_is_off_when_replaced_relays_return() {
    assert_each_passes(seeds(), |seed| {
        let (count, dead) = (
            [3, 3, 3, 5, 6][seed as usize % 5],
            1 + seed as usize / 2 % 2,
        );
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
    });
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
fn a_power_cut_waits_for_no_successor_that_is_only_planned_nor_for_one_among_five() -> Outcome {
    for (count, after_rounds) in [(3, 1_000), (5, 0), (6, 0)] {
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

/// To the survey this is the same as two disks that were rolled back to before a swap.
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
