//! A phone with a backlog that only ever runs for a few seconds.

use lantern_protocol::{OrganizerId, PageNumber};

use super::Trial;
use super::world::{ORDINARY, SHARD, World};
use crate::{Event, Reads};

fn behind_cache(world: &World) -> Trial {
    let mut trial = Trial::with_trusted_clock(world, 0);
    let cache = world.local.directory.replicas(SHARD)[0];
    (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
    trial
}

/// Ten runs of 8 s, 30 s apart, after 300 pages of which the 20th has an alert.
fn after_short_runs(new: impl Fn(&World) -> Trial) -> Trial {
    let mut world = World::new(1, |_| {});
    world.publish(19);
    world.send(ORDINARY);
    world.publish(281);
    let mut trial = new(&world);
    for _ in 0..10 {
        let from_ms = world.now_ms();
        world.publish(15);
        trial.run(&world, from_ms..from_ms + 8000, 0);
    }
    trial
}

#[test]
fn short_runs_read_a_backlog_through_a_cache() {
    let trial = after_short_runs(behind_cache);
    assert_eq!(trial.shown().len(), 1);
    assert_eq!(trial.state.next_page(), Some(PageNumber(439)));
}

#[test]
fn so_they_do_on_a_link_that_carries_fewer_than_the_recent_pages_in_a_run() {
    let trial = after_short_runs(|world| {
        let mut trial = Trial::with_trusted_clock(world, 0);
        trial.link.bytes_per_s = Some(16 * world.pages[0].bytes.len() as u64);
        trial
    });
    assert!(trial.link.page_count > 439);
    assert_eq!(trial.shown().len(), 1);
}

#[test]
fn a_backlog_that_is_read_from_both_ends_brings_no_page_twice() {
    for away in (1..12).chain(158..164).chain(318..326).chain([500]) {
        let mut world = World::new(1, |_| {});
        world.publish(away);
        let (back_ms, mut trial) = (world.now_ms(), behind_cache(&world));
        world.publish(20);
        trial.run(&world, back_ms..world.now_ms(), 0);
        assert_eq!(trial.state.next_page(), Some(PageNumber(away as u64 + 20)));
        assert_eq!(trial.link.page_count, away + 20);
        assert!(trial.link.dials.len() <= 3, "{away}");
    }
}

#[test]
fn it_gives_up_only_what_was_pruned_and_blames_nobody() {
    for kept in [40, 250] {
        let mut world = World::new(1, |settings| settings.retention_rounds = Some(kept));
        world.publish(400);
        let (back_ms, mut trial) = (world.now_ms(), behind_cache(&world));
        trial.first_held = 398 - kept;
        world.publish(15);
        trial.run(&world, back_ms..world.now_ms(), 0);
        assert_eq!(trial.state.next_page(), Some(PageNumber(415)));
        assert_eq!(trial.state.record.pruned_pages, trial.first_held);
        assert!((trial.events.iter()).all(|(_, it)| !matches!(it, Event::Switched { .. })));
    }
}

/// How far runs of 10 s on 64 kbit/s get a reader of five organizers, who has missed 700 light pages.
fn light_pages_passed(runs: usize, has_lookback: bool) -> u64 {
    let mut world = World::light(1, &[3; 5], |_| {});
    (1..5).for_each(|id| world.follow(OrganizerId(id)));
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.read_on(&mut world, 200);
    if !has_lookback {
        trial.crash();
    }
    world.publish(700);
    trial.link.bytes_per_s = Some(8000);
    for _ in 0..runs {
        let from_ms = world.now_ms();
        world.publish(3);
        trial.run(&world, from_ms..from_ms + 10_000, 0);
        trial.state.end_run();
    }
    trial.state.next_page().unwrap().0 - 200
}

#[test]
fn short_runs_get_on_with_a_backlog_that_takes_several_subscriptions() {
    let passed = light_pages_passed(8, true);
    assert!(passed >= 60, "{passed}");
}

#[test]
fn so_they_do_if_no_run_is_long_enough_for_the_pages_before_the_cursor() {
    let passed = light_pages_passed(14, false);
    assert!(passed >= 60, "{passed}");
}
