//! Runs that are shorter than their backlog, and are killed.

use super::*;

const MISSED_PAGES: u64 = 1200;

/// Runs of so long on 400 kbit/s, which carries about 50 pages a second. Returns the stored cursor after each.
fn killed_runs(world: &mut World, trial: &mut Trial, runs: usize, run_ms: u64) -> Vec<u64> {
    trial.link.bytes_per_s = Some(50_000);
    let run = |_| {
        let from_ms = world.now_ms();
        world.publish(5);
        trial.run(world, from_ms..from_ms + run_ms, 0);
        trial.crash();
        trial.state.next_page().unwrap().0
    };
    (0..runs).map(run).collect()
}

/// A phone that read 200 pages, and has been away since. The first alert that it lacks is in the next page.
fn away() -> (World, Trial) {
    read_encrypted();
    let mut world = following(1);
    world.publish(200);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.state.end_run();
    for _ in 0..MISSED_PAGES / 100 {
        world.send(ORDINARY);
        world.publish(100);
    }
    (world, trial)
}

#[test]
fn after_the_first_every_killed_run_moves_the_stored_cursor() {
    let (mut world, mut trial) = away();
    let cursors = killed_runs(&mut world, &mut trial, 13, 14_000);
    assert!(cursors[1] < 512, "the runs are too long: {cursors:?}");
    let behind = Vec::from_iter(cursors.iter().take_while(|it| **it < MISSED_PAGES));
    assert!(behind.is_sorted_by(|one, next| one < next), "{cursors:?}");
    assert_eq!(trial.shown().len(), world.sent.len(), "{cursors:?}");
}

#[test]
fn so_does_one_that_carries_little_more_than_the_recent_pages() {
    let (mut world, mut trial) = away();
    let cursors = killed_runs(&mut world, &mut trial, 7, 7000);
    let moves = cursors.windows(2).filter(|it| it[0] < it[1]);
    assert_eq!(moves.count(), 5, "{cursors:?}");
}

#[test]
fn a_phone_that_was_killed_while_it_was_current_reads_its_next_backlog_newest_first() {
    let (mut world, mut trial) = away();
    killed_runs(&mut world, &mut trial, 1, 14_000);
    let from_ms = world.now_ms();
    world.publish(20);
    trial.run(&world, from_ms..world.now_ms(), 0);
    assert!(trial.seemed_current(world.now_ms()));
    trial.crash();
    let end = world.pages.len() as u64;
    world.publish(1000);
    killed_runs(&mut world, &mut trial, 1, 14_000);
    assert!(trial.read_ms.contains_key(&(end + 700)) && !trial.read_ms.contains_key(&end));
}

#[test]
fn runs_that_are_killed_within_the_pages_before_the_cursor_reach_an_old_alert_too() {
    let (mut world, mut trial) = away();
    killed_runs(&mut world, &mut trial, 10, 4000);
    assert!(trial.read_ms.len() > 250, "the runs read nothing");
    let has_oldest = (trial.shown_ids().iter()).any(|id| world.sent[id].page == Some(200));
    assert!(has_oldest);
}
