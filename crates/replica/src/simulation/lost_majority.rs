//! More bad disks than a shard can survive.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::checker::Violation;
use super::faults::Damage::{self, Restore, Rollback, Wipe};
use super::liveness::stuck_by;
use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::recovery::Trust;

#[track_caller]
pub fn forked_by<T>(bug: &str, outcome: Result<T, Violation>) {
    assert!(
        !matches!(outcome, Err(Violation::Fork(_))),
        "open bug: {bug}"
    );
    outcome.unwrap();
}

impl World {
    pub fn awaits_repair(&self) -> bool {
        let awaits = |index| self.status(index).is_some_and(|it| it.awaits_repair);
        self.listed().into_iter().any(awaits)
    }

    /// As `lantern fed repair` does, from the end of the replicas' pages. Returns how many became void.
    pub fn repair_lost_disks(&mut self) -> u64 {
        let ends = self.listed().into_iter().filter_map(|it| self.status(it));
        let end = ends.map(|it| it.next_page.0).max().unwrap();
        let void = self.checker.pages() - end;
        let repair = self.checker.void_from(end);
        self.amend(|next| next.repairs = vec![repair]);
        void
    }
}

/// The first replicas are a bare majority. They save pages without the rest, and then their disks go bad.
fn after_saving_alone(count: usize, damages: &[Damage]) -> Result<World, Violation> {
    let mut world = running_among(count as u8, 1);
    (0..count).for_each(|index| world.back_up(index));
    (count / 2 + 1..count).for_each(|index| world.kill(index));
    world.publish(8, 30_000)?;
    for (index, damage) in damages.iter().enumerate() {
        world.damage(index, *damage);
    }
    Ok(world)
}

#[test]
fn after_a_reboot_a_majority_of_lost_disks_uses_no_number_again_until_a_repair() -> Outcome {
    for count in 2..=6 {
        for first in [Wipe, Restore].into_iter().skip(usize::from(count == 2)) {
            let damages = [first, Wipe, Restore, Wipe];
            let mut world = after_saving_alone(count, &damages[..=count / 2])?;
            (0..count).for_each(|index| world.cut_power(index));
            let pages = world.checker.pages();
            world.start_all();
            world.run_for(20_000)?;
            assert!(world.checker.pages() == pages && world.awaits_repair());
            assert!(world.repair_lost_disks() > 0);
            world.settle()?;
            assert!(!world.awaits_repair());
        }
    }
    Ok(())
}

#[test]
fn nor_do_two_lost_disks_beside_a_third_that_was_away_and_did_not_reboot() {
    let mut world = after_saving_alone(3, &[Wipe; 2]).unwrap();
    world.start_all();
    world.run_for(20_000).unwrap();
    assert!(world.awaits_repair() && world.repair_lost_disks() > 0);
    world.settle().unwrap();
}

fn two_lost_beside_one_that_was_cut_off() -> Result<World, Violation> {
    let mut world = running_among(3, 1);
    world.network.isolate(&[2], world.machines.len());
    world.publish(8, 30_000)?;
    (0..2).for_each(|index| world.damage(index, Wipe));
    world.network.heal();
    world.start_all();
    Ok(world)
}

#[test]
fn nor_do_they_beside_a_third_that_was_cut_off() -> Outcome {
    let mut world = two_lost_beside_one_that_was_cut_off()?;
    world.run_for(20_000)?;
    assert!(world.awaits_repair() && world.repair_lost_disks() > 0);
    world.settle()
}

/// A leader that is cut off logs rounds whose numbers the others give to other pages.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_does_any_lost_majority_however_few_pages_the_survivors_missed() {
    assert_each_passes(seeds(), |seed| {
        let count = [3, 4, 5, 6][seed as usize % 4];
        let mut world = running_among(count as u8, seed);
        (0..count).for_each(|index| world.back_up(index));
        let mut lost = Vec::from_iter(0..count);
        lost.shuffle(&mut world.rng);
        let survivors = lost.split_off(count / 2 + 1);
        world.network.isolate(&survivors, count);
        world.publish(1 + seed / 4 % 4, 30_000)?;
        for index in lost {
            let damage = *[Wipe, Restore].choose(&mut world.rng).unwrap();
            world.damage(index, damage);
        }
        // The survivors may hear them again as they start, or be started again themselves.
        world.network.heal();
        survivors[1..].iter().for_each(|index| world.kill(*index));
        world.start_all();
        world.run_for(20_000)?;
        assert!(world.awaits_repair(), "seed {seed}");
        world.repair_lost_disks();
        world.settle()
    });
}

/// Most disks are lost at one moment, and their relays are back 10 s later.
fn after_a_sudden_loss(count: usize, seed: u64) -> Result<World, Violation> {
    let mut world = running_among(count as u8, seed);
    let moment_ms = world.rng.random_range(0..ROUND_MS);
    world.run_for(moment_ms)?;
    let mut all = Vec::from_iter(0..count);
    all.shuffle(&mut world.rng);
    (all[..=count / 2].iter()).for_each(|index| world.damage(*index, Wipe));
    world.run_for(10_000)?;
    world.start_all();
    Ok(world)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn survivors_that_were_in_touch_have_archived_every_page_by_the_repair() {
    assert_each_passes(seeds(), |seed| {
        let mut world = after_a_sudden_loss([3, 4, 5, 6][seed as usize % 4], seed)?;
        world.run_until(20_000, "the call for a repair", World::awaits_repair)?;
        assert_eq!(world.repair_lost_disks(), 0, "seed {seed}");
        world.settle()
    });
}

/// The third hears the same as one that was cut off at that moment.
#[test]
#[should_panic(expected = "open bug: copies-await-repair")]
fn two_empty_disks_beside_a_third_that_lacks_nothing_go_on() {
    let mut world = after_a_sudden_loss(3, 1).unwrap();
    stuck_by("copies-await-repair", world.publish(8, 45_000));
}

/// Runs for 20 s. After the first two, an agent has shown every replica the newest receipt.
fn run_with_an_agent(world: &mut World) -> Outcome {
    let end = world.checker.pages();
    world.run_for(2_000)?;
    for _ in 0..180 {
        let nodes = world.machines.iter_mut().filter_map(|it| it.node.as_mut());
        nodes.for_each(|it| it.note_saved(end));
        world.run_for(100)?;
    }
    Ok(())
}

#[test]
fn an_agents_receipt_for_a_page_that_no_disk_has_calls_for_a_repair() -> Outcome {
    for world in [
        two_lost_beside_one_that_was_cut_off(),
        after_saving_alone(4, &[Restore; 4]),
    ] {
        let mut world = world?;
        world.start_all();
        run_with_an_agent(&mut world)?;
        assert!(world.awaits_repair() && world.repair_lost_disks() > 0);
        world.settle()?;
    }
    Ok(())
}

#[test]
fn it_makes_a_rollback_and_a_wiped_disk_wait_for_the_silent_replica_that_has_the_page() -> Outcome {
    let mut world = after_saving_alone(4, &[Rollback, Wipe])?;
    world.kill(2);
    [0, 1, 3].into_iter().for_each(|index| world.start(index));
    run_with_an_agent(&mut world)?;
    assert!(!world.awaits_repair());
    world.settle()
}

#[test]
fn replicas_that_are_all_copied_to_new_disks_go_on() -> Outcome {
    for count in 2..=4 {
        let mut world = running_among(count as u8, 1);
        for index in 0..count {
            world.kill(index);
            world.back_up(index);
            world.damage(index, Restore);
        }
        world.settle()?;
    }
    Ok(())
}

/// The first to pass the gate no longer looks like a copy.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_do_replicas_that_are_stopped_and_started_one_by_one() {
    assert_each_passes(seeds(), |seed| {
        let count = 2 + seed as usize % 5;
        let mut world = running_among(count as u8, seed);
        let mut order = Vec::from_iter(0..count);
        for starts in [false, true] {
            order.shuffle(&mut world.rng);
            for &index in &order {
                match starts {
                    true => world.start(index),
                    false => {
                        world.kill(index);
                        world.back_up(index);
                        world.damage(index, Restore);
                    }
                }
                let gap_ms = world.rng.random_range(0..3_000);
                world.run_for(gap_ms)?;
            }
            world.run_for(10_000)?;
        }
        world.settle()
    });
}

/// They have the same disks as in the last two tests, and no agent shows a receipt.
#[test]
#[should_panic(expected = "open bug: lost-majority")]
fn replicas_that_are_all_restored_from_old_copies_use_no_number_again() {
    let mut world = after_saving_alone(4, &[Restore; 4]).unwrap();
    world.start_all();
    forked_by("lost-majority", world.run_for(20_000));
}

#[test]
fn backups_of_different_ages_do_not_pass_for_a_move() -> Outcome {
    for count in 2..=6 {
        let mut world = running_among(count as u8, 1);
        for index in 0..count {
            world.back_up(index);
            world.publish(4, 30_000)?;
        }
        (0..count).for_each(|index| world.damage(index, Restore));
        world.start_all();
        world.run_for(20_000)?;
        assert!(world.awaits_repair() && world.repair_lost_disks() > 0);
        world.settle()?;
    }
    Ok(())
}

/// The three hear the same as after a reboot and a wiped disk, with one replica dead.
#[test]
#[should_panic(expected = "open bug: unseen-rollbacks")]
fn a_rollback_a_wiped_disk_and_a_silent_replica_lose_no_page() {
    let mut world = after_saving_alone(4, &[Rollback, Wipe]).unwrap();
    world.kill(2);
    [0, 1, 3].into_iter().for_each(|index| world.start(index));
    forked_by("unseen-rollbacks", world.run_for(20_000));
}

/// After a power cut its log ends in zeros. If `was_synced`, they cover all that it wrote since its backup.
fn tear(world: &mut World, index: usize, was_synced: bool) {
    world.cut_power(index);
    let machine = &world.machines[index];
    let image = &mut machine.disk.0.borrow_mut().contents.image;
    if was_synced {
        *image = machine.backup.image.clone();
    }
    image.trust_at_most(Trust::Excused);
}

#[test]
fn a_majority_of_torn_logs_needs_no_repair() -> Outcome {
    for count in 2..=6 {
        let mut world = running_among(count as u8, 1);
        (0..count).for_each(|index| world.cut_power(index));
        (0..=count / 2).for_each(|index| tear(&mut world, index, false));
        world.settle()?;
    }
    Ok(())
}

#[test]
fn zeros_in_place_of_saved_pages_in_most_logs_call_for_a_repair_that_costs_none() -> Outcome {
    let mut world = after_saving_alone(3, &[])?;
    world.cut_power(2);
    (0..2).for_each(|index| tear(&mut world, index, true));
    world.start_all();
    world.run_until(20_000, "the call for a repair", World::awaits_repair)?;
    assert_eq!(world.repair_lost_disks(), 0);
    world.settle()
}

#[test]
fn such_zeros_a_wiped_disk_and_a_silent_replica_lose_no_page() -> Outcome {
    let mut world = after_saving_alone(4, &[Wipe])?;
    tear(&mut world, 1, true);
    // Its archive does not give the loss away.
    world.machines[1].disk.0.borrow_mut().contents.pages = world.machines[1].backup.pages.clone();
    world.kill(2);
    [0, 1, 3].into_iter().for_each(|index| world.start(index));
    world.run_for(20_000)?;
    world.settle()
}

/// All three reboot. The first two have copies, after which they saved so many pages without the third.
fn with_two_copies(later_pages: u64) -> Result<World, Violation> {
    let mut world = running_among(3, 1);
    (0..2).for_each(|index| world.back_up(index));
    world.cut_power(2);
    world.publish(later_pages, 30_000)?;
    (0..2).for_each(|index| world.damage(index, Restore));
    world.start_all();
    Ok(world)
}

#[test]
fn two_old_copies_of_three_use_no_number_again() -> Outcome {
    let mut world = with_two_copies(8)?;
    world.run_for(45_000)?;
    assert!(world.awaits_repair());
    Ok(())
}

/// They have the same disks as in the last test.
#[test]
#[should_panic(expected = "open bug: copies-await-repair")]
fn two_copies_of_three_that_lack_nothing_go_on() {
    let mut world = with_two_copies(0).unwrap();
    stuck_by("copies-await-repair", world.publish(8, 45_000));
}

#[test]
fn an_old_repair_does_not_cover_disks_that_were_lost_after_it() -> Outcome {
    for count in 2..=4 {
        let mut world = running_among(count as u8, 1);
        world.repair_lost_disks();
        world.publish(8, 30_000)?;
        (0..count).for_each(|index| world.damage(index, Wipe));
        world.start_all();
        world.run_for(20_000)?;
        assert!(world.awaits_repair() && world.repair_lost_disks() > 0);
        world.settle()?;
    }
    Ok(())
}

/// All three are copied, and the first passes the gate before the others.
fn after_an_uneven_move(restarts: bool) -> World {
    let mut world = running_among(3, 1);
    for index in 0..3 {
        world.kill(index);
        world.back_up(index);
        world.damage(index, Restore);
    }
    world.run_for(10_000).unwrap();
    // The other two have yet to reach each other.
    super::stars::cut(&mut world, 1, 2);
    world.start_all();
    world.run_for(5_000).unwrap();
    let is_waiting = |index| world.status(index).unwrap().role == crate::Role::Recovering;
    assert_eq!([0, 1, 2].map(is_waiting), [false, true, true]);
    if restarts {
        world.kill(0);
        world.start(0);
    }
    world.run_for(2_000).unwrap();
    world.network.heal();
    world.run_for(45_000).unwrap();
    world
}

#[test]
#[should_panic(expected = "open bug: whole-move-awaits-repair")]
fn a_move_goes_on_though_the_first_replica_to_pass_the_gate_is_restarted() {
    assert!(!after_an_uneven_move(false).awaits_repair());
    let mut world = after_an_uneven_move(true);
    assert!(!world.awaits_repair(), "open bug: whole-move-awaits-repair");
    world.settle().unwrap();
}
