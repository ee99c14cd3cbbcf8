//! What no order of the administrator's versions, and no old disk, may cost a shard.

use lantern_protocol::{RelayId, Round};

use super::faults::Damage;
use super::scenarios::{Outcome, running};
use super::world::{ROUND_MS, World};
use crate::Role;
use crate::store::Pages;

impl World {
    /// Signs a version with these replicas, in force after so many rounds, and tells everyone.
    fn list(&mut self, replicas: &[u16], after_rounds: u64) {
        let latest = self.directories.latest();
        let now = latest.settings.round_at(self.clock_of(0).wall_ms);
        let mut next = latest.successor(Round(now.0 + 1 + after_rounds));
        next.settings.replicas = replicas.len() as u8;
        next.shards = vec![replicas.iter().copied().map(RelayId).collect()];
        let next = next.sign(&self.local.federation).unwrap();
        self.directories.add(next).unwrap();
        self.tell_all();
    }

    fn tell_all(&mut self) {
        (0..self.machines.len()).for_each(|index| self.spread_directories(index));
        self.start_all();
    }

    /// A repair at the end of the log, which keeps the replicas.
    fn repair_in_place(&mut self, first: u64) {
        let latest = self.directories.latest();
        let mut next = latest.successor(latest.settings.round_at(self.clock_of(0).wall_ms + 1_000));
        next.repairs = vec![self.checker.void_from(first)];
        let next = next.sign(&self.local.federation).unwrap();
        self.directories.add(next).unwrap();
        self.tell_all();
    }

    fn held(&self, index: usize) -> u64 {
        self.machines[index].disk.pages().end
    }
}

fn started(replicas: u8) -> World {
    let mut world = World::new(3, replicas, None);
    world.publish(4, 30_000).unwrap();
    world
}

#[test]
fn a_page_that_was_served_outlasts_a_power_cut_while_the_gate_is_shut() -> Outcome {
    for seed in 0..8 {
        let mut world = running(seed);
        world.proposing = false;
        world.run_for(ROUND_MS)?;
        (0..5).for_each(|index| world.cut_power(index));
        (0..3).for_each(|index| world.start(index));
        world.run_for(5_000)?;
        for index in 0..3 {
            assert_eq!(world.hole(index, world.checker.pages()), None, "{seed}");
        }
    }
    Ok(())
}

#[test]
fn a_lone_replica_takes_back_what_its_old_disk_lacks() -> Outcome {
    for damage in [Damage::Rollback, Damage::Restore] {
        let mut world = started(1);
        world.back_up(0);
        world.publish(40, 30_000)?;
        world.damage(0, damage);
        world.settle()?;
    }
    Ok(())
}

#[test]
fn a_lone_replica_whose_disk_is_too_old_to_mend_waits_for_a_repair() -> Outcome {
    for damage in [Damage::Rollback, Damage::Restore] {
        let mut world = started(1);
        world.proposing = false;
        world.run_for(ROUND_MS)?;
        world.back_up(0);
        let kept = world.checker.pages();
        world.proposing = true;
        world.publish(170, 100_000)?;
        world.damage(0, damage);
        world.start(0);
        world.run_for(20_000)?;
        let status = world.status(0).unwrap();
        assert_eq!(status.role, Role::Recovering);
        assert_eq!(status.lost_pages, world.checker.pages() - kept);
        world.repair_in_place(kept);
        world.settle()?;
    }
    Ok(())
}

#[test]
fn a_disk_from_the_days_of_one_replica_certifies_nothing_while_it_is_cut_off() -> Outcome {
    for damage in [Damage::Rollback, Damage::Restore] {
        let mut world = started(1);
        world.back_up(0);
        let known = world.directories.clone();
        world.list(&[0, 1, 2], 2);
        world.settle()?;
        world.damage(0, damage);
        world.machines[0].directories = known;
        world.network.isolate(&[0], world.machines.len());
        world.start(0);
        world.run_for(20_000)?;
        world.network.heal();
        world.run_for(20_000)?;
        assert_eq!(world.status(0).unwrap().role, Role::Recovering);
        world.settle()?;
    }
    Ok(())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_last_other_copies_stay_until_a_lone_replica_has_read_its_own_back() -> Outcome {
    let mut world = started(3);
    world.publish(1_500, 2_000_000)?;
    world.machines[0]
        .disk
        .0
        .borrow_mut()
        .contents
        .pages
        .remove(&1_490);
    world.machines[0]
        .disk
        .0
        .borrow_mut()
        .contents
        .pages
        .remove(&2);
    world.list(&[0], 0);
    world.run_until(60_000, "the dismissal", |it| it.machines[1].removed)?;
    assert_eq!(world.hole(0, 1_500), None);
    world.settle()
}

#[test]
fn a_page_that_failed_one_read_is_not_missing_for_good() -> Outcome {
    let mut world = started(1);
    world.machines[0].node.as_mut().unwrap().repair(1);
    world.run_for(3_000)?;
    let status = world.status(0).unwrap();
    assert_eq!((status.missing_pages, status.repaired_pages), (0, 0));
    Ok(())
}

#[test]
fn an_empty_disk_does_not_take_an_old_repairs_voters_for_the_shards() -> Outcome {
    let mut world = started(1);
    world.proposing = false;
    world.run_for(ROUND_MS)?;
    world.repair_in_place(world.checker.pages());
    world.settle()?;
    world.list(&[0, 1, 2], 2);
    world.settle()?;
    world.damage(0, Damage::Wipe);
    world.network.isolate(&[1, 2], world.machines.len());
    world.start(0);
    world.run_for(20_000)?;
    assert_eq!(world.status(0).unwrap().role, Role::Recovering);
    world.settle()
}

#[test]
fn a_dismissal_from_a_withdrawn_step_does_not_count_later() -> Outcome {
    let mut world = started(3);
    world.network.cut.extend([(3, 1), (1, 3), (3, 2), (2, 3)]);
    world.list(&[0, 1, 3], 1_000);
    world.run_for(4_000)?;
    world.list(&[0, 1, 2], 2);
    world.run_for(4_000)?;
    world.list(&[0, 1, 3], 2);
    world.settle()?;
    let held = world.held(3);
    world.list(&[3], 2);
    world.settle()?;
    assert!(world.held(3) > held && !world.machines[3].removed);
    Ok(())
}

#[test]
fn a_newcomer_whose_step_was_undone_before_it_voted_is_dismissed() -> Outcome {
    let mut world = started(3);
    world.network.isolate(&[3], world.machines.len());
    world.list(&[0, 1, 3], 2);
    world.run_for(4_000)?;
    world.list(&[0, 1, 2], 2);
    world.run_for(4_000)?;
    world.network.heal();
    world.run_until(30_000, "the dismissal", |it| it.machines[3].removed)?;
    world.settle()
}

#[test]
fn a_leader_that_is_voted_out_hands_over_even_to_a_reluctant_voter() -> Outcome {
    let mut world = started(3);
    world.run_until(30_000, "the first to lead", |it| it.leader() == Some(0))?;
    world.list(&[1], 2);
    for _ in 0..20 {
        (world.machines[1].node.iter_mut()).for_each(|node| node.resign());
        world.run_for(1_000)?;
    }
    assert_eq!(world.status(1).unwrap().outgoing, []);
    world.settle()
}

#[test]
fn a_lone_replica_does_not_wait_for_the_report_of_a_successor_that_never_was() -> Outcome {
    let mut world = started(1);
    world.machines[1].removed = true;
    world.list(&[1], 1_000);
    world.list(&[0], 2);
    world.cut_power(0);
    world.settle()
}

#[test]
fn once_it_has_a_peer_a_lone_replica_notices_an_old_disk_though_no_relay_saw_its_last_pages()
-> Outcome {
    for damage in [Damage::Rollback, Damage::Restore] {
        let mut world = started(1);
        world.back_up(0);
        world.list(&[0, 1], 2);
        world.publish(10, 30_000)?;
        world.kill(world.machines.len() - 1);
        world.cut_power(1);
        world.damage(0, damage);
        world.start(0);
        world.run_for(20_000)?;
        assert_eq!(world.status(0).unwrap().role, Role::Recovering);
        world.settle()?;
    }
    Ok(())
}

/// To the first relay and the one that answers it, this looks the same as a plain reboot.
#[test]
fn in_growth_a_restarted_replica_waits_for_the_newcomer_that_may_have_signed_with_it() -> Outcome {
    let mut world = started(1);
    world.kill(2);
    world.machines[2].removed = true;
    world.list(&[0, 1, 2], 2);
    world.publish(12, 30_000)?;
    world.back_up(0);
    world.network.isolate(&[1], world.machines.len());
    world.machines[2].removed = false;
    world.start(2);
    world.publish(4, 30_000)?;
    world.kill(2);
    world.damage(0, Damage::Rollback);
    world.network.heal();
    world.network.isolate(&[0, 1], world.machines.len());
    world.start(0);
    world.run_for(30_000)?;
    assert_eq!(world.status(0).unwrap().role, Role::Recovering);
    world.settle()
}

#[test]
#[should_panic(expected = "open bug: lone-replica-old-disk")]
fn a_replica_with_no_peer_notices_an_old_disk_though_no_relay_saw_its_last_pages() {
    let mut world = started(1);
    world.back_up(0);
    world.publish(10, 30_000).unwrap();
    world.kill(world.machines.len() - 1);
    world.damage(0, Damage::Rollback);
    world.start(0);
    let outcome = world.run_for(20_000);
    let has_forked = matches!(
        outcome,
        Err(super::checker::Violation::Fork(_) | super::checker::Violation::LostRound(_))
    );
    assert!(!has_forked, "open bug: lone-replica-old-disk");
    outcome.unwrap();
}
