//! Shards of two, four and six, in which any two majorities share two replicas.

use rand::RngExt;

use super::checker::Violation;
use super::faults::{self, Clocks, Damage};
use super::liveness::outlast_a_minority_of;
use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::Role;
use crate::planted::{BUG, Bug};

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_fault_schedules_of_six_lose_nothing_and_end_healthy() {
    for clocks in [Clocks::Minority, Clocks::Any] {
        assert_each_passes(seeds(), |seed| faults::run_among(6, seed, clocks).map(drop));
    }
}

/// In this schedule a tick comes between a snapshot and its flush, while peers' reports name older commits.
#[test]
fn entries_that_a_snapshot_has_just_replaced_are_no_sign_of_a_lie() -> Outcome {
    faults::run_among(6, 373, Clocks::Minority).map(drop)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn four_connected_replicas_publish_while_the_rest_stay_faulty() {
    assert_each_passes(seeds(), |seed| outlast_a_minority_of(6, seed));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_fault_schedules_of_four_lose_nothing_and_end_healthy() {
    for clocks in [Clocks::Minority, Clocks::Any] {
        assert_each_passes(seeds(), |seed| faults::run_among(4, seed, clocks).map(drop));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_fault_schedules_of_two_lose_nothing_and_end_healthy() {
    for clocks in [Clocks::Minority, Clocks::Any] {
        assert_each_passes(seeds(), |seed| faults::run_among(2, seed, clocks).map(drop));
    }
}

/// The relay that stays loses its last pages just after a swap, before the newcomer has them.
#[test]
fn two_get_certificates_back_from_the_relay_that_was_replaced() -> Outcome {
    faults::run_among(2, 274, Clocks::Minority).map(drop)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn three_of_four_publish_while_the_other_stays_faulty() {
    assert_each_passes(seeds(), |seed| outlast_a_minority_of(4, seed));
}

#[test]
fn three_of_four_go_on_after_one_or_all_of_them_reboot() -> Outcome {
    for rebooted in [0..1, 2..3, 0..3] {
        let mut world = running_among(4, 1);
        world.kill(3);
        world.publish(4, 5_000)?;
        rebooted.clone().for_each(|index| world.cut_power(index));
        rebooted.for_each(|index| world.start(index));
        world.publish(4, 9_000)?;
        world.settle()?;
    }
    Ok(())
}

/// No other relay runs, and the peer is off when the old disk starts.
#[test]
fn one_of_two_notices_an_old_disk_though_no_relay_followed_its_pages() -> Outcome {
    for damage in [Damage::Wipe, Damage::Restore, Damage::Rollback] {
        for (old, peer) in [(0, 1), (1, 0)] {
            let mut world = running_among(2, 3);
            world.network.isolate(&[0, 1], world.machines.len());
            world.back_up(old);
            world.publish(10, 30_000)?;
            world.cut_power(peer);
            world.damage(old, damage);
            world.start(old);
            world.run_for(20_000)?;
            assert_eq!(world.status(old).unwrap().role, Role::Recovering);
            world.start(peer);
            world.publish(4, 10_000)?;
            world.settle()?;
        }
    }
    Ok(())
}

/// The one that is left can vote nobody in.
#[test]
fn a_repair_gives_one_of_two_a_new_peer_and_the_dead_one_may_return() -> Outcome {
    for dead in 0..2 {
        let mut world = running_among(2, 1);
        world.proposing = false;
        world.run_for(ROUND_MS)?;
        world.cut_power(dead);
        world.repair(world.checker.pages(), dead);
        [1 - dead, 2]
            .into_iter()
            .for_each(|index| world.spread_directories(index));
        world.start(2);
        world.proposing = true;
        world.publish(8, 15_000)?;
        world.start(dead);
        world.publish(8, 5_000)?;
        world.settle()?;
    }
    Ok(())
}

#[test]
fn four_go_on_after_one_of_them_reboots() -> Outcome {
    for rebooted in [0, 2] {
        let mut world = running_among(6, 1);
        (4..6).for_each(|index| world.kill(index));
        world.publish(4, 5_000)?;
        world.cut_power(rebooted);
        world.start(rebooted);
        world.publish(4, 6_000)?;
        world.settle()?;
    }
    Ok(())
}

#[test]
fn four_come_back_from_a_power_cut_without_the_other_two() -> Outcome {
    let mut world = running_among(6, 3);
    (0..6).for_each(|index| world.cut_power(index));
    (2..6).for_each(|index| world.start(index));
    world.publish(1, 7_000)?;
    world.settle()
}

/// Pages are on replicas 0 to 3. Two of those go down, and `forgetful` lose them.
fn lose_disks_with_two_peers_down(damage: Damage, forgetful: &[usize]) -> Result<World, Violation> {
    let mut world = running_among(6, 1);
    forgetful.iter().for_each(|&index| world.back_up(index));
    world.network.isolate(&[4, 5], 6);
    world.publish(3, 5_000)?;
    (0..2).for_each(|index| world.kill(index));
    world.network.heal();
    for &index in forgetful {
        world.damage(index, damage);
        world.start(index);
    }
    world.run_for(15_000).map(|()| world)
}

#[test]
fn one_lost_disk_goes_on_while_two_peers_are_down() -> Outcome {
    for damage in [Damage::Wipe, Damage::Restore, Damage::Rollback] {
        let mut world = lose_disks_with_two_peers_down(damage, &[2])?;
        world.publish(3, 4 * ROUND_MS)?;
        world.settle()?;
    }
    Ok(())
}

#[test]
fn two_lost_disks_wait_while_two_peers_are_down_and_without_the_gate_fork() -> Outcome {
    for damage in [Damage::Wipe, Damage::Restore] {
        let mut world = lose_disks_with_two_peers_down(damage, &[2, 3])?;
        assert_eq!(world.status(2).unwrap().role, Role::Recovering);
        world.start(1);
        world.publish(3, 10_000)?;
        world.settle()?;
    }
    BUG.set(Some(Bug::TrustsItsDisk));
    let outcome = lose_disks_with_two_peers_down(Damage::Restore, &[2, 3]).map(drop);
    assert!(matches!(outcome, Err(Violation::Fork(_))), "{outcome:?}");
    Ok(())
}

/// Only three of the old six would be left to confirm the next page.
#[test]
fn a_replaced_relay_stays_until_a_page_names_its_successor() -> Outcome {
    let mut world = running_among(6, 1);
    (3..5).for_each(|index| world.kill(index));
    world.proposing = false;
    world.run_for(ROUND_MS)?;
    world.replace(5, 0);
    (0..7).for_each(|index| world.spread_directories(index));
    world.start(6);
    world.run_for(8_000)?;
    world.proposing = true;
    world.publish(8, 15_000)?;
    world.run_until(10_000, "it to leave", |it| it.machines[5].removed)?;
    world.publish(8, 15_000)?;
    world.settle()
}

#[test]
fn a_page_is_served_five_trips_after_its_proposal_and_six_with_two_down() -> Outcome {
    const TRIP_MS: u64 = 100;
    for (up, trips) in [(6, 5), (5, 5), (4, 6)] {
        let mut world = running_among(6, 1);
        (up..6).for_each(|index| world.kill(index));
        world.network.trip_ms = Some(TRIP_MS);
        world.run_for(3_000)?;
        world.proposing = false;
        world.run_for(2_000)?;
        let next = world.checker.pages() + 1;
        world.propose_now(0)?;
        let served = |world: &World| (0..up).all(|index| world.hole(index, next).is_none());
        assert_eq!(world.run_until(2_000, "the page", served)? / TRIP_MS, trips);
    }
    Ok(())
}

/// It has refused committed entries for a while, and yet nobody has lied.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_that_gets_a_directory_late_takes_nothing_back() {
    assert_each_passes(seeds(), |seed| {
        let replicas = 5;
        let mut world = running_among(replicas as u8, seed);
        world.network.trip_ms = Some(world.rng.random_range(10..100));
        for machine in &world.machines {
            machine.disk.0.borrow_mut().sync_ms = world.rng.random_range(2..60);
        }
        let round = lantern_protocol::Round(world.clock_of(1).wall_ms / ROUND_MS + 1);
        let next = world.directories.latest().successor(round);
        (world
            .directories
            .add(next.sign(&world.local.federation).unwrap()))
        .unwrap();
        let others = (0..world.machines.len()).filter(|it| *it != replicas - 1);
        others.for_each(|it| world.spread_directories(it));
        let wait_ms = world.rng.random_range(300..2_500);
        world.run_for(wait_ms)?;
        (0..(replicas - 1) / 2).for_each(|it| world.kill(it));
        let wait_ms = world.rng.random_range(3_000..9_000);
        world.run_for(wait_ms)?;
        world.spread_directories(replicas - 1);
        world.publish(6, 20_000)?;
        (!world.has_retreated)
            .then_some(())
            .ok_or(super::checker::Violation::NeedlessRetreat)
    });
}
