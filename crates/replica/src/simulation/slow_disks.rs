//! A slow disk makes pages late. It causes no lost election, and moves no phone.

use std::ops::Range;

use super::checker::Violation;
use super::faults::{Clocks, run_in};
use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::Refusal;
use crate::node::LEADERLESS_MS;

fn slow_down(world: &World, machines: Range<usize>, sync_ms: u64) {
    (world.machines[machines].iter()).for_each(|it| it.disk.0.borrow_mut().sync_ms = sync_ms);
}

/// These are current for two minutes, with so many elections. It returns the pages of that time.
fn stay_current(
    world: &mut World,
    machines: Range<usize>,
    elections: u64,
) -> Result<u64, Violation> {
    let term = |it: &World| it.machines[0].node.as_ref().unwrap().report().term;
    let (before, first_term) = (world.checker.pages(), term(world));
    for _ in 0..1_200 {
        world.run_for(100)?;
        let is_current = |index| world.status(index).unwrap().current;
        if term(world) > first_term + elections || !machines.clone().all(is_current) {
            return Err(Violation::Stuck(world.describe()));
        }
    }
    Ok(world.checker.pages() - before)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn replicas_stay_current_when_all_syncs_are_slow() {
    assert_each_passes(0..10, |seed| {
        let replicas = 2 + seed as usize % 5;
        let mut world = running_among(replicas as u8, seed);
        slow_down(&world, 0..replicas, 1_700);
        let pages = stay_current(&mut world, 0..replicas, 0)?;
        println!("{replicas} replicas made {pages} pages in 240 rounds");
        assert!(pages >= 60);
        world.settle()
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn four_of_six_publish_and_stay_current_with_slow_disks_among_them() {
    const SYNC_MS: u64 = 1_200;
    assert_each_passes(0..3, |case| {
        let mut world = running_among(6, 1);
        (4..6).for_each(|index| world.kill(index));
        slow_down(&world, [1..2, 0..1, 0..4][case as usize].clone(), SYNC_MS);
        let handovers = u64::from(case == 1);
        assert!(stay_current(&mut world, 0..4, handovers)? >= 120_000 / SYNC_MS);
        world.settle()
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn one_that_is_cut_off_says_so_as_soon_as_with_a_fast_disk() {
    assert_each_passes(0..12, |seed| {
        let mut world = running_among(6, seed);
        slow_down(&world, 0..6, 1_700);
        world.run_for(10_000 + seed * 310)?;
        let cut = seed as usize % 2;
        world.network.isolate(&[cut], 6);
        let is_stale = |it: &World| !it.status(cut).unwrap().current;
        (world.run_until(LEADERLESS_MS + 800, "it to say so", is_stale)).map(drop)
    });
}

#[test]
fn a_leader_that_alone_is_slow_gives_way() -> Outcome {
    let mut world = running_among(4, 1);
    slow_down(&world, 0..1, 1_000);
    world.run_until(8_000, "another", |it| it.leader() == Some(1))?;
    world.publish(200, 202 * ROUND_MS)?;
    world.settle()?;
    // Here its majority needs it, since it is cut from one follower.
    super::liveness::outlast_a_minority_of(4, 60_119)
}

#[test]
fn a_leader_whose_disk_hangs_costs_a_few_rounds_and_says_so() -> Outcome {
    let mut world = running_among(6, 1);
    slow_down(&world, 0..1, 30_000);
    world.publish(20, 28 * ROUND_MS)?;
    let status = world.status(0).unwrap();
    assert_eq!(
        (status.refusal, status.current),
        (Some(Refusal::Stuck), false)
    );
    world.run_for(60_000)?;
    world.settle()
}

/// Most crashes then come in the middle of a write, with messages waiting for it.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn fault_schedules_on_slow_disks_lose_nothing_and_end_healthy() {
    assert_each_passes(seeds(), |seed| {
        let mut world = World::new(seed, [6, 4, 3, 2, 5][seed as usize % 5], None);
        world.usual_sync_ms = [30, 100, 300][seed as usize % 3];
        run_in(world, Clocks::Minority).map(drop)
    });
}
