//! A connected majority with working disks publishes, whatever the others do.

use lantern_protocol::{RelayId, Round};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::checker::Violation;
use super::faults::{self, Clocks};
use super::scenarios::{Outcome, running};
use super::world::{DAY_MS, ROUND_MS, World};
use crate::Role;
use crate::store::Pages;

/// Fails in the name of a bug if the shard got stuck, and in other words if anything else went wrong.
#[track_caller]
pub fn stuck_by<T>(bug: &str, outcome: Result<T, Violation>) {
    if let Err(Violation::Stuck(state)) = &outcome {
        panic!("open bug: {bug}: {state}");
    }
    outcome.unwrap();
}

/// Led by machine 0, with a few pages out, and with no witness in reach.
fn small(replicas: u8, retention_rounds: Option<u64>) -> World {
    let mut world = World::new(1, replicas, retention_rounds);
    let count = world.machines.len();
    (world.network).isolate(&Vec::from_iter(0..usize::from(replicas) + 2), count);
    let leads = |world: &World| world.leader() == Some(0);
    world.run_until(30_000, "its first", leads).unwrap();
    world.publish(4, 10_000).unwrap();
    world
}

impl World {
    /// Signs a version that is in force from the next round, and tells everyone.
    pub fn amend(&mut self, change: impl FnOnce(&mut lantern_protocol::Directory)) {
        let latest = self.directories.latest();
        let mut next = latest.successor(Round(self.clock_of(1).wall_ms / ROUND_MS + 1));
        change(&mut next);
        let next = next.sign(&self.local.federation).unwrap();
        self.directories.add(next).unwrap();
        (0..self.machines.len()).for_each(|index| self.spread_directories(index));
    }
}

/// A minority gets faults that last, one after another. One of the rest may have a slow disk.
fn outlast_a_minority(seed: u64) -> Outcome {
    outlast_a_minority_of([3, 5][seed as usize % 2], seed)
}

pub fn outlast_a_minority_of(replicas: usize, seed: u64) -> Outcome {
    let mut world = World::new(seed, replicas as u8, None);
    world.publish(8, 30_000)?;
    let mut machines = Vec::from_iter(0..replicas);
    machines.shuffle(&mut world.rng);
    let sync_ms = *[2, 2, 2, 400, 1_000].choose(&mut world.rng).unwrap();
    world.machines[machines[replicas / 2]]
        .disk
        .0
        .borrow_mut()
        .sync_ms = sync_ms;
    for &faulty in machines[..(replicas - 1) / 2].iter().flat_map(|it| [it; 2]) {
        let others = (0..replicas).filter(|it| *it != faulty && world.rng.random());
        let others = Vec::from_iter(others).into_iter();
        match world.rng.random_range(0..7) {
            0 => world.network.cut.extend(others.map(|it| (faulty, it))),
            1 => world.network.cut.extend(others.map(|it| (it, faulty))),
            2 => world.machines[faulty].busy_until_ms = world.now_ms + 3_600_000,
            3 => world.machines[faulty].disk.0.borrow_mut().sync_ms = 2_000,
            4 => {
                let errors_ms = [-DAY_MS, -30_000, 30_000, DAY_MS];
                world.machines[faulty].clock_error_ms = *errors_ms.choose(&mut world.rng).unwrap();
            }
            5 => _ = world.idle.insert(faulty),
            _ => world.kill(faulty),
        }
        let wait_ms = world.rng.random_range(0..6_000);
        world.run_for(wait_ms)?;
    }
    // A slow disk leaves rounds out.
    let page_ms = 2 * ROUND_MS + 4 * sync_ms;
    world.publish(4, 20_000 + 10 * page_ms)?;
    world.publish(60, 60 * page_ms)?;
    (world.machines.iter_mut()).for_each(|it| it.busy_until_ms = 0);
    world.settle()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_connected_majority_publishes_while_the_rest_stay_faulty() {
    super::assert_each_passes(super::seeds(), outlast_a_minority);
}

/// A relay is replaced, dead or alive, while the others reboot one at a time.
fn replace_during_reboots(seed: u64, drops_replaced: bool) -> Outcome {
    replace_among([3, 5, 6][seed as usize % 3], seed, drops_replaced)
}

fn replace_among(replicas: usize, seed: u64, drops_replaced: bool) -> Outcome {
    let mut world = World::new(seed, replicas as u8, None);
    world.network.drops_replaced = drops_replaced;
    world.publish(8, 30_000)?;
    let (place, rounds) = (
        world.rng.random_range(0..replicas),
        world.rng.random_range(0..8),
    );
    // A reboot needs the reports of half of the replicas, rounded up.
    let spare = replicas - 1 - replicas.div_ceil(2);
    let mut dead = Vec::from_iter(0..replicas);
    dead.shuffle(&mut world.rng);
    dead.truncate(spare);
    dead.iter().for_each(|&index| world.kill(index));
    world.replace(place, rounds);
    (0..=replicas).for_each(|index| world.spread_directories(index));
    for _ in 0..4 {
        let (index, wait_ms) = (
            world.rng.random_range(0..=replicas),
            world.rng.random_range(0..3_000),
        );
        if !dead.contains(&index) {
            world.cut_power(index);
            world.run_for(wait_ms)?;
            world.start(index);
        }
        world.start(replicas);
        world.publish(4, 20_000)?;
    }
    world.settle()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pages_go_on_when_a_relay_is_replaced_during_reboots() {
    super::assert_each_passes(super::seeds(), |seed| replace_during_reboots(seed, false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pages_go_on_when_a_relay_is_replaced_during_reboots_and_loses_its_links() {
    super::assert_each_passes(super::seeds(), |seed| replace_during_reboots(seed, true));
    // In these a signer has a leader again before it misses the replaced relay.
    for seed in [197, 236, 257] {
        replace_during_reboots(seed, true).unwrap();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_they_do_among_two_and_four() {
    super::assert_each_passes(super::seeds(), |seed| {
        replace_among([2, 4][seed as usize % 2], seed, seed / 2 % 2 == 0)
    });
}

#[test]
fn a_leader_that_cannot_send_to_the_next_two_hands_over_to_another() {
    let mut world = running(1);
    world.network.cut.extend([(0, 1), (0, 2)]);
    world.idle.insert(0);
    world.publish(4, 10_000).unwrap();
    world.settle().unwrap();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn every_replica_gets_its_turn_and_the_one_that_publishes_stays() {
    for able in 1..5 {
        let mut world = running(1);
        world.idle.extend((0..5).filter(|it| *it != able));
        world.publish(4, 60_000).unwrap();
        world.publish(120, 122 * ROUND_MS).unwrap();
        world.settle().unwrap();
    }
}

#[test]
fn a_slow_disk_that_a_bare_majority_needs_elects_a_leader() {
    for (sync_ms, dead) in [(1_000, 0), (1_500, 0), (3_000, 0), (1_500, 1), (3_000, 1)] {
        let mut world = small(3, None);
        world.machines[2].disk.0.borrow_mut().sync_ms = sync_ms;
        world.publish(8, 10_000).unwrap();
        world.kill(dead);
        world.publish(10, 60 * sync_ms).unwrap();
        world.settle().unwrap();
    }
}

#[test]
fn replicas_whose_disks_are_all_slow_elect_a_leader() {
    for sync_ms in [800, 1_000, 2_000] {
        let mut world = running(1);
        (world.machines.iter()).for_each(|it| it.disk.0.borrow_mut().sync_ms = sync_ms);
        world.kill(0);
        world.publish(10, 60 * sync_ms).unwrap();
        world.settle().unwrap();
    }
}

#[test]
fn a_leader_whose_clock_goes_wrong_hands_over_to_the_only_other_replica() {
    for error_ms in [30_000, -30_000, DAY_MS, -DAY_MS] {
        let mut world = small(3, None);
        world.kill(2);
        world.publish(16, 12_000).unwrap();
        world.machines[0].clock_error_ms = error_ms;
        world.publish(4, 10_000).unwrap();
        world.publish(120, 122 * ROUND_MS).unwrap();
        world.settle().unwrap();
    }
}

#[test]
fn a_follower_whose_clock_is_behind_goes_on_after_a_restart() {
    for down_ms in [0, 20_000] {
        let mut world = small(3, None);
        world.kill(2);
        world.machines[1].clock_error_ms = -DAY_MS;
        world.publish(16, 12_000).unwrap();
        world.kill(1);
        world.run_for(down_ms).unwrap();
        world.start(1);
        world.publish(8, 15_000).unwrap();
        world.settle().unwrap();
    }
}

#[test]
fn pages_go_on_when_a_replaced_relay_is_cut_off_at_once() {
    let mut world = small(3, None);
    world.replace(2, 10);
    (0..4).for_each(|index| world.spread_directories(index));
    world.start(3);
    world.run_for(10 * ROUND_MS).unwrap();
    world.kill(2);
    world.publish(4, 5_000).unwrap();
    world.settle().unwrap();
}

#[test]
fn a_pause_of_the_only_new_voter_does_not_stop_a_swap() {
    let mut world = small(3, None);
    world.amend(|next| (next.settings.replicas, next.shards) = (1, vec![vec![RelayId(2)]]));
    while world.status(0).unwrap().outgoing.is_empty() {
        world.run_for(1).unwrap();
    }
    world.network.isolate(&[2], 3);
    // The old voters take one more round, which expires before the new one hears of it.
    world.machines[0].clock_error_ms = ROUND_MS as i64;
    world.propose_now(0).unwrap();
    world.machines[0].clock_error_ms = 0;
    world.run_for(8_000).unwrap();
    world.network.heal();
    world.publish(8, 15_000).unwrap();
    world.settle().unwrap();
}

#[test]
fn an_empty_disk_recovers_after_a_longer_retention_and_a_repair() {
    let mut world = small(3, Some(12));
    world.publish(30, 20_000).unwrap();
    world.amend(|next| next.settings.retention_rounds = None);
    world.publish(4, 5_000).unwrap();
    world.repair(world.checker.pages(), 2);
    (0..5).for_each(|index| world.spread_directories(index));
    world.publish(80, 60_000).unwrap();
    world.start(4);
    let is_back = |world: &World| world.status(4).unwrap().role != Role::Recovering;
    world.run_until(30_000, "it", is_back).unwrap();
    world.publish(20, 15_000).unwrap();
    assert!(world.status(4).unwrap().current);
    assert_eq!(
        world.machines[4].disk.pages().start,
        world.machines[0].disk.pages().start
    );
    assert_eq!(world.status(4).unwrap().missing_pages, 0);
}

/// The three hear the same when the disk has been rolled back, and
/// `without_the_gate_a_lost_disk_forks_the_chain` shows what going on does then.
#[test]
#[should_panic(expected = "open bug: reboot-with-two-down")]
fn three_of_five_go_on_after_one_of_them_reboots() {
    let mut world = running(1);
    (3..5).for_each(|index| world.kill(index));
    world.publish(4, 5_000).unwrap();
    world.cut_power(2);
    world.start(2);
    let alone = world.publish(4, 30_000);
    world.start(3);
    world.publish(4, 10_000).unwrap();
    world.settle().unwrap();
    stuck_by("reboot-with-two-down", alone);
}

#[test]
fn a_leader_that_leaves_out_every_second_round_stays() -> Outcome {
    let mut world = running(1);
    world.run_for(ROUND_MS - world.now_ms % ROUND_MS)?;
    for round in 0..400 {
        world.idle = (round % 2 != 0).then_some(0).into_iter().collect();
        world.run_for(ROUND_MS)?;
        assert_eq!(world.leader(), Some(0));
    }
    Ok(())
}

/// Whether machine 0 keeps the lead for 400 rounds, of which it runs those that `runs` picks.
fn keeps_the_lead(runs: impl Fn(u64) -> bool) -> bool {
    let mut world = running(1);
    world.run_for(ROUND_MS - world.now_ms % ROUND_MS).unwrap();
    (0..400).all(|round| {
        world.idle = (!runs(round)).then_some(0).into_iter().collect();
        world.run_for(ROUND_MS).unwrap();
        world.leader() == Some(0)
    })
}

#[test]
fn a_leader_that_runs_exactly_one_or_two_rounds_in_four_is_replaced() {
    assert!(!keeps_the_lead(|round| round % 4 < 1));
    assert!(!keeps_the_lead(|round| round % 4 < 2));
}

#[test]
fn a_leader_that_now_and_then_loses_two_rounds_in_a_row_stays() {
    assert!(keeps_the_lead(|round| round % 6 < 4));
    assert!(keeps_the_lead(|round| round % 2 == 0 && round % 16 != 0));
}

#[test]
fn a_leader_that_runs_one_round_in_four_is_replaced() {
    let mut world = running(1);
    let mut pages_in = |rounds: u64| {
        let before = world.checker.pages();
        for round in 0..rounds {
            world.idle = (round % 4 != 0).then_some(0).into_iter().collect();
            world.run_for(ROUND_MS).unwrap();
        }
        world.checker.pages() - before
    };
    assert!(pages_in(120) > 0);
    assert!(pages_in(40) > 20);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_first_replica_leads_within_a_minute_of_a_schedules_last_fault() {
    for seed in super::QUICK_SEEDS {
        let world = faults::run(seed, Clocks::Minority).unwrap();
        assert!(!world.first_waited, "{seed}");
    }
}

#[test]
fn a_first_replica_that_was_passed_over_leads_within_a_minute_of_being_mended() {
    let mut world = running(1);
    world.idle.insert(0);
    world.publish(4, 10_000).unwrap();
    world.settle().unwrap();
    assert!(!world.first_waited);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn one_that_is_still_unable_costs_a_round_or_two_for_its_trial() {
    super::assert_each_passes(0..8, |seed| {
        let mut world = running(seed);
        world.idle.insert(0);
        world.publish(4, 10_000)?;
        world.publish(300, 302 * ROUND_MS).map(drop)
    });
}

/// Two replicas hold a round that the other three will never take, and the best of those three is slow to stand.
#[test]
fn replicas_whose_last_round_has_expired_do_not_stand() {
    faults::run(3129, Clocks::Minority).unwrap();
}

/// In each, a replica that others hear and that cannot help them reports that it lacks an expired round.
#[test]
fn a_one_way_cut_does_not_leave_a_round_refused_for_good() -> Outcome {
    [161, 180, 619, 2448]
        .into_iter()
        .try_for_each(outlast_a_minority)
}
