//! Relays that the directory has dropped lose their links, unless a shard cannot go on without them.

use std::ops::Range;

use lantern_protocol::{Identity, RelayId};

use super::checker::Violation;
use super::faults::Damage;
use super::liveness::stuck_by;
use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::store::Pages;

/// A quarter of the usual, since each of these runs is long.
fn few_seeds() -> Range<u64> {
    let Range { start, end } = seeds();
    start..start + (end - start).div_ceil(4)
}

/// The first replica was once cut off, and leads again. Then replica 2 is replaced.
fn replace_after_a_stall(down: &[usize]) -> Result<World, Violation> {
    let mut world = running_among(6, 1);
    world.network.isolate(&[0], 6);
    world.run_for(5_000)?;
    world.network.heal();
    world.run_until(60_000, "its first", |it| it.leader() == Some(0))?;
    world.network.drops_replaced = true;
    down.iter().for_each(|&index| world.kill(index));
    world.replace(2, 0);
    (0..7).for_each(|index| world.spread_directories(index));
    world.run_for(6_000).map(|()| world)
}

/// Only the leader needs the replaced relay's vote, but all four signers need its confirmation.
#[test]
fn with_two_down_every_signer_takes_a_replaced_relay_back() -> Outcome {
    let mut world = replace_after_a_stall(&[4, 5])?;
    world.start(6);
    world.publish(8, 15_000)?;
    world.publish(20, 30 * ROUND_MS)?;
    world.settle()
}

#[test]
fn an_earlier_stall_does_not_keep_a_replaced_relay_linked() -> Outcome {
    let mut world = replace_after_a_stall(&[])?;
    let is_needed = |index| world.status(index).unwrap().needed.contains(&RelayId(2));
    assert!(![0, 1, 3, 4, 5].into_iter().any(is_needed));
    world.settle()
}

/// Replica 2 is replaced, with no successor yet. Then `fault` strikes replica 1 for `away_ms`.
fn is_linked_again(
    (replicas, down): (u8, &[usize]),
    (seed, away_ms): (u64, u64),
    fault: fn(&mut World, u64),
) -> Result<bool, Violation> {
    let mut world = running_among(replicas, seed);
    world.network.drops_replaced = true;
    down.iter().for_each(|&index| world.kill(index));
    world.replace(2, 0);
    (0..=replicas).for_each(|index| world.spread_directories(index.into()));
    world.run_for(6_000 + seed * 137 % 1_000)?;
    fault(&mut world, away_ms);
    world.run_for(away_ms)?;
    world.network.cut.clear();
    world.run_for(10_000)?;
    Ok(!world.status(1).unwrap().needed.is_empty())
}

fn pause(world: &mut World, for_ms: u64) {
    world.machines[1].busy_until_ms = world.now_ms + for_ms;
}

fn cut_off(world: &mut World, _: u64) {
    world.network.isolate(&[1], world.machines.len());
}

#[test]
fn nor_does_one_followers_pause_link_it_again() -> Outcome {
    let mut world = replace_after_a_stall(&[])?;
    world.machines[4].busy_until_ms = world.now_ms + 6_000;
    world.run_for(12_000)?;
    let is_needed = |index| world.status(index).unwrap().needed.contains(&RelayId(2));
    assert!(![0, 1, 3, 4, 5].into_iter().any(is_needed));
    Ok(())
}

/// Among three, the shard would really stall.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_that_was_paused_or_cut_off_for_any_time_does_not_link_it_again() -> Outcome {
    for (seed, away_ms) in (1..).zip([2_000, 2_900, 3_100, 4_000, 6_000, 40_000]) {
        for shard in [(6, &[][..]), (6, &[5]), (5, &[]), (5, &[4])] {
            let case = format!("{shard:?} for {away_ms} ms");
            assert!(!is_linked_again(shard, (seed, away_ms), pause)?, "{case}");
            assert!(!is_linked_again(shard, (seed, away_ms), cut_off)?, "{case}");
        }
    }
    Ok(())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_does_a_follower_that_is_cut_from_the_leader_alone() {
    assert_each_passes(few_seeds(), |seed| {
        let fault = |world: &mut World, _| super::stars::cut(world, 0, 1);
        match is_linked_again(([5, 6][seed as usize % 2], &[]), (seed, 10_000), fault)? {
            true => Err(Violation::Stuck("it is linked again".into())),
            false => Ok(()),
        }
    });
}

/// With two down, a live relay is replaced, and so is its successor before it votes.
fn replace_twice(replicas: u8, seed: u64, gap_ms: u64) -> Outcome {
    let (mut world, next) = (running_among(replicas, seed), usize::from(replicas));
    world.network.drops_replaced = true;
    (next - 2..next).for_each(|index| world.kill(index));
    world.replace(2, 0);
    (0..=next).for_each(|index| world.spread_directories(index));
    world.start(next);
    world.run_for(gap_ms)?;
    world.replace(2, 0);
    (0..=next + 1).for_each(|index| world.spread_directories(index));
    world.run_for(6_000)?;
    world.start(next + 1);
    world.publish(8, 90_000)?;
    let is_unlinked = |world: &World| (0..2).all(|it| world.status(it).unwrap().needed.is_empty());
    world.run_until(30_000, "both to lose their links", is_unlinked)?;
    world.settle()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn with_two_down_a_successor_that_is_still_copying_can_be_replaced() -> Outcome {
    assert_each_passes(few_seeds(), |seed| {
        replace_twice([5, 6][seed as usize % 2], seed, seed * 331 % 10_000)
    });
    ([2_000, 4_000, 6_000].into_iter()).try_for_each(|gap_ms| replace_twice(6, 1, gap_ms))
}

/// Of three replicas one is down, and the other two are replaced by relays that start late.
#[test]
fn late_successors_link_although_no_replica_that_stays_is_up() {
    let goes_on = |drops_replaced| {
        let mut world = running_among(3, 1);
        world.network.drops_replaced = drops_replaced;
        world.kill(2);
        (0..2).for_each(|place| world.replace(place, 0));
        (0..5).for_each(|index| world.spread_directories(index));
        world.run_for(12_000).unwrap();
        (3..5).for_each(|index| world.start(index));
        world.publish(8, 90_000).is_ok() && world.settle().is_ok()
    };
    assert!(goes_on(false));
    assert!(goes_on(true));
}

/// Two of the first three were replaced one after the other, and return with their old logs. Some or all of the
/// present three have lost their disks, and the rest are off.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn empty_disks_do_not_go_on_from_a_majority_that_was_replaced() {
    assert_each_passes(1..8, |wiped| {
        let mut world = running_among(3, wiped);
        world.network.drops_replaced = true;
        for place in 0..2 {
            world.kill(place);
            world.replace(place, 0);
            (0..5).for_each(|index| world.spread_directories(index));
            world.start(3 + place);
            world.publish(20, 60_000)?;
        }
        (2..5).for_each(|index| world.kill(index));
        for index in (2..5).filter(|it| wiped >> (it - 2) & 1 == 1) {
            world.damage(index, Damage::Wipe);
            world.start(index);
        }
        (0..2).for_each(|index| world.start(index));
        let pages = world.checker.pages();
        world.run_for(90_000)?;
        assert_eq!((world.checker.pages(), world.leader()), (pages, None));
        Ok(())
    });
}

/// Its log is old, and the replica that has the newer pages is off.
#[test]
fn empty_disks_do_not_go_on_from_a_relay_that_was_replaced() -> Outcome {
    let mut world = running_among(3, 1);
    world.network.drops_replaced = true;
    world.kill(2);
    world.replace(2, 0);
    (0..4).for_each(|index| world.spread_directories(index));
    world.start(3);
    world.publish(40, 60_000)?;
    world.start(2);
    world.kill(3);
    for index in 0..2 {
        world.kill(index);
        world.damage(index, Damage::Wipe);
        world.start(index);
    }
    world.run_for(90_000)?;
    assert!((0..2).all(|it| world.status(it).unwrap().needed.is_empty()));
    Ok(())
}

/// Each long flush starts the wait afresh, which must not put it off for ever.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn replicas_with_slow_disks_take_a_replaced_relay_back() {
    assert_each_passes(few_seeds(), |seed| {
        let replicas = [3, 5, 6][seed as usize % 3];
        let (mut world, next) = (running_among(replicas, seed), usize::from(replicas));
        let sync_ms = 800 + seed * 331 % 2_400;
        (world.machines.iter()).for_each(|it| it.disk.0.borrow_mut().sync_ms = sync_ms);
        world.network.drops_replaced = true;
        (next / 2 + 1..next).for_each(|index| world.kill(index));
        world.replace(1, 0);
        (0..=next).for_each(|index| world.spread_directories(index));
        world.run_for(6_000)?;
        world.start(next);
        world.publish(8, 200 * sync_ms).map(drop)
    });
}

/// The first replica is to be replaced by a relay that never starts, and so many others die meanwhile
/// that the rest are a bare majority.
fn plan_before_deaths(replicas: u8, seed: u64) -> Result<World, Violation> {
    let mut world = running_among(replicas, seed);
    world.network.drops_replaced = true;
    world.replace(0, 3);
    (0..=replicas).for_each(|index| world.spread_directories(index.into()));
    (1..replicas.div_ceil(2)).for_each(|index| world.kill(index.into()));
    world.run_for(4 * ROUND_MS).map(|()| world)
}

fn version_of_pages(world: &World, replicas: u8) -> Option<u32> {
    world.status(usize::from(replicas) - 1)?.page_directory
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_plan_that_would_stop_a_shard_waits_for_its_majority() {
    assert_each_passes(0..12, |seed| {
        let replicas = [3, 4, 5, 6][seed as usize % 4];
        let mut world = plan_before_deaths(replicas, seed)?;
        world.publish(2, 15_000)?;
        world.publish(60, 70 * ROUND_MS)?;
        assert_eq!(version_of_pages(&world, replicas), Some(1));
        if seed / 4 % 2 == 0 {
            world.start(1);
            world.publish(20, 15_000)?;
        }
        world.start(replicas.into());
        let has_moved = |it: &World| version_of_pages(it, replicas) == Some(2);
        world.run_until(15_000, "the plan", has_moved)?;
        world.settle()
    });
}

#[track_caller]
fn wait_for_pages_to_name_the_plan(world: &mut World, replicas: u8) {
    let has_moved = |it: &World| version_of_pages(it, replicas) == Some(2);
    let waited = world.run_until(15_000, "the plan", has_moved);
    stuck_by("replacement-awaits-newcomer", waited);
}

#[test]
#[should_panic(expected = "open bug: replacement-awaits-newcomer")]
fn it_waits_no_longer_once_that_majority_is_there_without_the_newcomer() {
    for seed in (0..4).chain(8..12) {
        let replicas = [3, 4, 5, 6][seed as usize % 4];
        let mut world = plan_before_deaths(replicas, seed).unwrap();
        world.publish(2, 15_000).unwrap();
        world.publish(60, 70 * ROUND_MS).unwrap();
        world.start(1);
        wait_for_pages_to_name_the_plan(&mut world, replicas);
        world.settle().unwrap();
    }
}

#[test]
#[should_panic(expected = "open bug: replacement-awaits-newcomer")]
fn pages_name_the_replacement_of_a_live_or_dead_relay_while_its_newcomer_is_off() {
    for (replicas, is_dead) in [(3, false), (4, true), (6, true)] {
        let mut world = running_among(replicas, 1);
        is_dead.then(|| world.kill(0));
        world.replace(0, 0);
        (0..=replicas).for_each(|index| world.spread_directories(index.into()));
        wait_for_pages_to_name_the_plan(&mut world, replicas);
    }
}

#[test]
#[should_panic(expected = "open bug: replacement-awaits-newcomer")]
fn so_they_do_a_step_that_adds_a_relay_which_is_off() {
    let mut world = running_among(3, 1);
    let listed = Vec::from_iter((0..4).map(RelayId));
    world.amend(|it| (it.settings.replicas, it.shards) = (4, vec![listed]));
    wait_for_pages_to_name_the_plan(&mut world, 3);
}

/// The leader stays, and so goes on proposing while it has cut its link to the dropped relay.
#[test]
fn a_plan_waits_too_if_the_leader_hears_neither_majority_for_a_moment() {
    assert_each_passes(0..8, |seed| {
        let replicas = [3, 4, 5, 6][seed as usize % 4];
        let mut world = running_among(replicas, seed);
        world.network.drops_replaced = true;
        let leads = |it: &World| {
            it.status(0)
                .is_some_and(|it| it.role == crate::Role::Leader)
        };
        world.run_until(60_000, "the first replica to lead", leads)?;
        world.replace(usize::from(replicas) - 1, 6);
        (0..=replicas).for_each(|index| world.spread_directories(index.into()));
        (1..replicas.div_ceil(2)).for_each(|index| world.kill(index.into()));
        // Real leaders propose late in a round, once the offers have come.
        let activation_ms = world.directories.latest().activation.0 * ROUND_MS;
        world.run_for(activation_ms - world.clock_of(0).wall_ms - 10)?;
        world.proposing = false;
        world.run_for(600)?;
        world.proposing = true;
        world.propose_now(0)?;
        world.publish(10, 45_000).map(drop)
    });
}

#[test]
fn a_majority_of_the_voters_goes_on_if_one_dies_after_the_plan_has_taken_effect() {
    let mut world = running_among(3, 1);
    world.network.drops_replaced = true;
    world.replace(0, 0);
    (0..=3).for_each(|index| world.spread_directories(index));
    world.publish(10, 30_000).unwrap();
    world.kill(1);
    let went_on = world.publish(5, 45_000).is_ok();
    world.settle().unwrap();
    assert!(went_on);
}

fn revoke_while_a_plan_waits() -> Result<World, Violation> {
    let mut world = plan_before_deaths(3, 1)?;
    world.publish(2, 15_000)?;
    world.amend(|next| next.organizers[0].card = Identity::from_seed(&[9; 32]).card());
    world.run_for(2 * ROUND_MS).map(|()| world)
}

#[test]
fn a_revocation_never_waits_with_it() -> Outcome {
    let mut world = revoke_while_a_plan_waits()?;
    let next = world.checker.pages();
    world.run_for(30_000)?;
    world.settle()?;
    let page = world.machines[2].disk.get(next).unwrap();
    assert_eq!(page.directory(), Some(3));
    Ok(())
}

#[test]
fn with_a_bridge_the_next_page_has_the_revocation_and_the_shard_goes_on() -> Outcome {
    for replicas in 3..=6 {
        let mut world = plan_before_deaths(replicas, 1)?;
        world.publish(2, 15_000)?;
        let [old, new] = [1, 2].map(|it| world.directories.version(it).unwrap().shards.clone());
        let card = Identity::from_seed(&[9; 32]).card();
        world.amend(|next| (next.organizers[0].card, next.shards) = (card, old));
        world.amend(|next| next.shards = new);
        world.publish(24, 30_000)?;
        let meanwhile = 0..world.checker.pages();
        world.settle()?;
        let disk = &world.machines[usize::from(replicas) - 1].disk;
        let pages = meanwhile.map(|it| disk.get(it).unwrap());
        let since = pages.filter(|it| it.round >= world.directories.latest().activation);
        let named = Vec::from_iter(since.map(|it| it.directory()));
        assert!(
            named.len() >= 8 && named.iter().all(|it| *it == Some(3)),
            "{replicas}: {named:?}"
        );
        assert_eq!(version_of_pages(&world, replicas), Some(4));
    }
    Ok(())
}

/// A change that is signed offline, or before the newcomer is late, has no bridge.
#[test]
#[should_panic(expected = "open bug: change-while-newcomer-is-late")]
fn nor_does_it_stop_the_shard() {
    let mut world = revoke_while_a_plan_waits().unwrap();
    stuck_by("change-while-newcomer-is-late", world.publish(1, 30_000));
}
