//! Scripted faults: the known ways to lose a round, and what must keep working under each fault.

use bytes::Bytes;
use lantern_protocol::{RelayId, Round};
use rand::RngExt;

use super::checker::Violation;
use super::faults::Damage;
use super::world::{DAY_MS, ROUND_MS, World, proposal};
use crate::planted::{BUG, Bug};
use crate::store::Pages;
use crate::{Refusal, Role};

pub type Outcome = Result<(), Violation>;

/// Five replicas led by machine 0, with a few pages out.
pub fn running(seed: u64) -> World {
    running_among(5, seed)
}

pub fn running_among(replicas: u8, seed: u64) -> World {
    let mut world = World::new(seed, replicas, None);
    world
        .run_until(30_000, "the first replica to lead", |world| {
            world.leader() == Some(0)
        })
        .unwrap();
    world.publish(4, 5_000).unwrap();
    world
}

fn role(world: &World, index: usize) -> Role {
    world.status(index).unwrap().role
}

/// A page is on replicas 0, 1 and 2. Replica 2 loses it, and 0 and 1 go down.
fn lose_a_disk_with_two_peers_down(damage: Damage) -> Outcome {
    let mut world = running(1);
    world.back_up(2);
    world.network.isolate(&[3, 4], 5);
    world.publish(3, 5_000)?;
    world.damage(2, damage);
    world.kill(0);
    world.kill(1);
    world.network.heal();
    world.start(2);
    world.run_for(15_000)?;
    assert_eq!((role(&world, 2), world.leader()), (Role::Recovering, None));
    world.start(1);
    world.publish(3, 10_000)?;
    world.settle()
}

#[test]
fn a_lost_disk_waits_while_two_peers_are_down_and_goes_on_when_one_returns() {
    for damage in [Damage::Wipe, Damage::Restore, Damage::Rollback] {
        assert_eq!(lose_a_disk_with_two_peers_down(damage), Ok(()));
    }
}

/// Confirmations could mask a broken gate. This differs from the control below by the gate alone.
#[test]
fn the_gate_alone_keeps_a_lost_disk_from_forking_the_chain() {
    BUG.set(Some(Bug::SignsAtOnce));
    for damage in [Damage::Wipe, Damage::Restore, Damage::Rollback] {
        assert_eq!(lose_a_disk_with_two_peers_down(damage), Ok(()));
    }
}

#[test]
fn without_the_gate_a_lost_disk_forks_the_chain() {
    BUG.set(Some(Bug::TrustsItsDisk));
    for damage in [Damage::Wipe, Damage::Rollback] {
        let outcome = lose_a_disk_with_two_peers_down(damage);
        assert!(matches!(outcome, Err(Violation::Fork(_))), "{outcome:?}");
    }
}

/// Replica 1 acknowledges a round, loses its disk, and recovers from the three that lack the round.
/// Only then does the round reach replica 2, which gives the leader a third acknowledgement.
fn forget_an_acknowledgement() -> Outcome {
    let mut world = running(2);
    world.proposing = false;
    world.run_for(ROUND_MS)?;
    world.network.held.extend([(0, 2), (2, 0)]);
    world.network.cut.extend([(0, 3), (3, 0), (0, 4), (4, 0)]);
    world.propose_now(0)?;
    world.run_for(90)?;
    world.network.cut.extend([(0, 1), (1, 0)]);
    world.damage(1, Damage::TornLog);
    world.start(1);
    world.run_until(1_000, "recovery", |world| {
        role(world, 1) != Role::Recovering
    })?;
    world.network.held.clear();
    world.network.isolate(&[0, 2], 5);
    world.run_for(300)?;
    world.proposing = true;
    world.publish(3, 10_000)?;
    world.checker.check_none_skipped()?;
    world.settle()
}

#[test]
fn a_forgotten_acknowledgement_does_not_count() {
    assert_eq!(forget_an_acknowledgement(), Ok(()));
}

#[test]
fn without_incarnations_a_forgotten_acknowledgement_loses_a_round() {
    BUG.set(Some(Bug::CountsForgottenPromises));
    let outcome = forget_an_acknowledgement();
    assert!(
        matches!(outcome, Err(Violation::LostRound(_))),
        "{outcome:?}"
    );
}

/// Replica 1 votes for 0, loses its disk, and recovers from three that have not heard of the
/// election. Then 4's vote reaches 0, while 1 and 3 are free to vote for 2 in the same term.
fn forget_a_vote() -> Outcome {
    let term = |world: &World| world.machines[0].node.as_ref().unwrap().report().term;
    let mut world = running(2);
    world.proposing = false;
    world.run_for(ROUND_MS)?;
    world.back_up(1);
    let old_term = term(&world);
    (0..5).for_each(|index| world.kill(index));
    world
        .network
        .cut
        .extend([(0, 2), (2, 0), (0, 3), (3, 0), (2, 4), (4, 2)]);
    (0..2).for_each(|index| world.start(index));
    world.run_for(400)?;
    world.start_all();
    while term(&world) == old_term {
        world.run_for(1)?;
    }
    world.network.held.insert((0, 4));
    world.run_for(90)?;
    world.network.cut.extend([(0, 1), (1, 0)]);
    world.damage(1, Damage::Rollback);
    world.start(1);
    world.run_until(1_000, "recovery", |world| {
        role(world, 1) != Role::Recovering
    })?;
    world.network.held.clear();
    world.run_for(2_000)?;
    world.settle()
}

#[test]
fn a_forgotten_vote_does_not_count() {
    assert_eq!(forget_a_vote(), Ok(()));
}

#[test]
fn without_incarnations_a_forgotten_vote_elects_two_leaders() {
    BUG.set(Some(Bug::CountsForgottenPromises));
    let outcome = forget_a_vote();
    assert!(
        matches!(outcome, Err(Violation::TwoLeaders { .. })),
        "{outcome:?}"
    );
}

#[test]
fn a_shard_comes_back_from_a_power_cut_even_if_one_replica_does_not() -> Outcome {
    let mut world = running(3);
    (0..5).for_each(|index| world.cut_power(index));
    (1..5).for_each(|index| world.start(index));
    world.publish(1, 7_000)?;
    world.settle()
}

#[test]
fn a_restarted_process_goes_on_with_two_peers_down_and_a_restarted_machine_waits() -> Outcome {
    let mut world = running(12);
    (0..5).for_each(|index| world.kill(index));
    (2..5).for_each(|index| world.start(index));
    world.publish(2, 4_000)?;
    world.cut_power(2);
    world.start(2);
    world.run_for(20_000)?;
    assert_eq!((role(&world, 2), world.leader()), (Role::Recovering, None));
    world.settle()
}

#[test]
fn a_new_leader_follows_a_silent_one_in_about_a_second() -> Outcome {
    let mut waits_ms = Vec::new();
    for seed in 0..15 {
        let mut world = running(seed);
        let phase_ms = world.rng.random_range(0..ROUND_MS);
        world.run_for(phase_ms)?;
        world.kill(0);
        waits_ms.push(world.run_until(1_500, "a leader", |world| world.leader().is_some())?);
    }
    waits_ms.sort_unstable();
    println!("simulated ms to a new leader: {waits_ms:?}");
    Ok(())
}

#[test]
fn the_lead_does_not_drift_back_to_a_replica_whose_links_flap() -> Outcome {
    let mut world = running(13);
    world.network.isolate(&[0], 5);
    world.run_for(2_000)?;
    let (successor, end_ms) = (world.leader(), world.now_ms + 25_000);
    assert!(successor > Some(0));
    while world.now_ms < end_ms {
        world.network.heal();
        world.run_for(1_500)?;
        world.network.isolate(&[0], 5);
        world.run_for(500)?;
        assert_eq!(world.leader(), successor);
    }
    world.settle()
}

#[test]
fn a_clock_a_day_off_costs_only_seconds_even_with_two_replicas_down() -> Outcome {
    for (machine, error_ms) in [(0, DAY_MS), (0, -DAY_MS), (2, DAY_MS), (2, -DAY_MS)] {
        let mut world = running(4);
        world.kill(3);
        world.kill(4);
        world.machines[machine].clock_error_ms = error_ms;
        world.publish(3, 8_000)?;
        world.publish(40, 41 * ROUND_MS)?;
        world.settle()?;
    }
    Ok(())
}

#[test]
fn a_full_disk_refuses_rounds_keeps_its_pages_and_recovers() -> Outcome {
    let mut world = running(5);
    let held = world.machines[0].disk.pages();
    world.machines[0].disk.0.borrow_mut().full = true;
    world.publish(5, 6_000)?;
    assert_eq!(world.status(0).unwrap().refusal, Some(Refusal::DiskFull));
    assert_eq!(world.hole(0, held.end), None);
    world.settle()
}

#[test]
fn a_failed_sync_stops_the_replica() -> Outcome {
    let mut world = running(6);
    world.machines[1].disk.0.borrow_mut().failing = Some(false);
    world.publish(2, 2_000)?;
    assert_eq!(world.status(1), None);
    world.settle()
}

#[test]
fn a_healthy_round_costs_two_syncs_one_for_its_lock_and_a_part_of_compaction() -> Outcome {
    for (replicas, syncs) in [(3, 2), (4, 3), (5, 3), (6, 3)] {
        let mut world = running_among(replicas, 7);
        world.compact_every = 32;
        world.kill(1);
        world.start(1);
        world.publish(4, 5_000)?;
        let before = world.machines[1].disk.0.borrow().syncs;
        world.publish(96, 97 * ROUND_MS)?;
        assert!(world.machines[1].disk.0.borrow().syncs - before <= syncs * 96 + 1 + 3 * 3);
    }
    Ok(())
}

#[test]
fn a_long_backlog_is_copied_without_costing_a_round() -> Outcome {
    let mut world = running(8);
    world.publish(300, 301 * ROUND_MS)?;
    world.damage(4, Damage::Wipe);
    world.start(4);
    world.publish(10, 11 * ROUND_MS)?;
    assert!(world.status(4).unwrap().current);
    assert_eq!(world.status(4).unwrap().missing_pages, 0);
    assert_eq!(world.hole(4, 300), None);
    world.settle()
}

#[test]
fn a_dead_leader_is_replaced_by_a_newcomer_that_starts_as_a_learner() -> Outcome {
    let mut world = running(9);
    world.kill(0);
    world.replace(0, 20);
    (1..6).for_each(|index| world.spread_directories(index));
    world.start(5);
    world.run_until(8_000, "a learner", |world| role(world, 5) == Role::Learner)?;
    world.run_until(30_000, "the newcomer to lead", |world| {
        world.leader() == Some(5)
    })?;
    world.publish(2, 3_000)?;
    assert_eq!(
        world.status(5).unwrap().caught_up,
        [5, 1, 2, 3, 4].map(RelayId)
    );
    world.settle()?;
    assert!(world.machines[0].removed);
    Ok(())
}

/// The newcomer cannot sign the old rounds in its log, so it needs the copies that are about to go.
#[test]
fn a_replaced_relay_leaves_only_when_its_pages_would_survive_a_power_cut() -> Outcome {
    let mut world = World::new(1, 3, None);
    world.compact_every = 32;
    (0..3).for_each(|index| world.kill(index));
    world.start_all();
    world.publish(8, 10_000)?;
    world.kill(1);
    world.network.loses_pages = true;
    world.replace(2, 0);
    (0..4).for_each(|index| world.spread_directories(index));
    world.start(3);
    world.run_for(10_000)?;
    world.network.loses_pages = false;
    world.run_until(5_000, "it to leave", |world| world.machines[2].removed)?;
    world.cut_power(3);
    assert_eq!(world.hole(3, 8), None);
    world.settle()
}

#[test]
fn a_replica_that_was_away_past_retention_catches_up_on_what_is_kept() -> Outcome {
    let mut world = World::new(10, 5, Some(10));
    world.publish(3, 10_000)?;
    world.kill(4);
    world.publish(80, 60_000)?;
    world.settle()?;
    let end = world.checker.pages();
    assert_eq!(world.machines[4].disk.pages(), end - 10..end);
    Ok(())
}

#[test]
fn a_leader_refuses_rounds_that_are_stale_far_ahead_or_too_many() {
    let mut world = running(11);
    let (now, round) = (
        world.clock_of(0),
        world.status(0).unwrap().last_round.unwrap().0,
    );
    let body = Bytes::from(vec![
        0;
        world.directories.latest().settings.column_bytes.into()
    ]);
    let leader = world.machines[0].node.as_mut().unwrap();
    assert_eq!(
        leader.propose(
            proposal(&world.directories, Round(round + 1), body.slice(1..)),
            now
        ),
        Err(Refusal::Malformed)
    );
    let mut propose = |round| {
        leader.propose(
            proposal(&world.directories, Round(round), body.clone()),
            now,
        )
    };
    assert_eq!(propose(round), Err(Refusal::StaleRound));
    assert_eq!(propose(round + 60), Err(Refusal::FutureRound));
    assert_eq!(propose(round + 1), Ok(()));
    assert_eq!(propose(round + 1), Err(Refusal::StaleRound));
    (2..=4).for_each(|ahead| assert_eq!(propose(round + ahead), Ok(())));
    assert_eq!(propose(round + 5), Err(Refusal::Overloaded));
}

/// Altered messages may do any damage to the log, since replication trusts its peers, but they must
/// never stop a process.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn mutated_messages_never_panic() {
    for seed in super::seeds()
        .take_while(|seed| std::env::var_os("LANTERN_SIM_SEEDS").is_some() || *seed < 16)
    {
        let mut world = running(seed);
        world.network.garbling = 0.2;
        for fault in 0..12 {
            let index = world.rng.random_range(0..5);
            match fault % 4 {
                0 => world.damage(index, Damage::Wipe),
                1 => world.kill(world.leader().unwrap_or(index)),
                2 if fault == 2 => world.replace(index, 0),
                _ => (0..6).for_each(|index| world.spread_directories(index)),
            }
            world.start_all();
            let end_ms = world.now_ms + 2_000;
            while world.now_ms < end_ms {
                _ = world.run_for(100);
            }
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_says_how_many_pages_it_lacks_for_as_long_as_it_lacks_any() -> Outcome {
    let mut world = running(8);
    world.publish(300, 301 * ROUND_MS)?;
    world.damage(4, Damage::Wipe);
    world.start(4);
    world.run_until(5_000, "a hole", |world| {
        world.status(4).unwrap().missing_pages > 0
    })?;
    world.network.loses_pages = true;
    world.run_for(120_000)?;
    assert!(world.status(4).unwrap().missing_pages > 200);
    world.network.loses_pages = false;
    world.settle()?;
    assert_eq!(world.status(4).unwrap().missing_pages, 0);
    Ok(())
}

#[test]
fn a_page_that_rots_unread_is_found_repaired_and_reported() -> Outcome {
    let mut world = running(8);
    world.publish(100, 101 * ROUND_MS)?;
    world.machines[3]
        .disk
        .0
        .borrow_mut()
        .contents
        .pages
        .remove(&2);
    world.run_until(40_000, "a repair", |world| world.hole(3, 100).is_none())?;
    let status = world.status(3).unwrap();
    assert_eq!((status.missing_pages, status.repaired_pages), (0, 1));
    Ok(())
}

#[test]
fn a_replaced_relay_keeps_its_copy_while_its_successors_lack_a_page() -> Outcome {
    let mut world = running(9);
    world.publish(80, 81 * ROUND_MS)?;
    for index in 0..4 {
        world.machines[index]
            .disk
            .0
            .borrow_mut()
            .contents
            .pages
            .remove(&2);
    }
    world.kill(4);
    world.replace(4, 0);
    (0..6).for_each(|index| world.spread_directories(index));
    world.start(5);
    world.run_until(300_000, "the swap", |world| {
        role(world, 5) == Role::Follower
    })?;
    world.start(4);
    world.settle()?;
    assert!(world.machines[4].removed);
    Ok(())
}

/// The entry, the acknowledgements, the backings, the locks and the signatures. With two replicas down the
/// leader must pass on the commit, and the witnesses must be asked.
#[test]
fn a_page_is_served_five_trips_after_its_proposal_and_seven_with_two_replicas_down() -> Outcome {
    const TRIP_MS: u64 = 100;
    for (up, trips) in [(5, 5), (4, 5), (3, 7)] {
        let mut world = running(1);
        (up..5).for_each(|index| world.kill(index));
        world.network.trip_ms = Some(TRIP_MS);
        world.run_for(3_000)?;
        world.proposing = false;
        world.run_for(2_000)?;
        let next = world.checker.pages() + 1;
        world.propose_now(0)?;
        let served =
            |world: &World| (0..up).all(|index| world.machines[index].disk.pages().end == next);
        assert_eq!(world.run_until(2_000, "the page", served)? / TRIP_MS, trips);
    }
    Ok(())
}

#[test]
fn old_pages_take_a_small_part_of_a_thin_uplink() -> Outcome {
    let mut world = running(8);
    let mut next = world.directories.latest().successor(Round(1));
    next.settings.uplink_mbit = Some(1);
    (world
        .directories
        .add(next.sign(&world.local.federation).unwrap()))
    .unwrap();
    (0..10).for_each(|index| world.spread_directories(index));
    world.publish(300, 301 * ROUND_MS)?;
    let bytes = 230 * world.machines[0].disk.get(9).unwrap().bytes() as u64;
    world.damage(4, Damage::Wipe);
    world.start(4);
    let took_ms = world.run_until(120_000, "its pages", |world| world.hole(4, 300).is_none())?;
    assert!(bytes * 8 / took_ms <= 50, "{bytes} bytes in {took_ms} ms");
    Ok(())
}
