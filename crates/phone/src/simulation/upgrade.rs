//! The search for texts that releases up to 0.4.0 passed by.

use std::time::Duration;

use lantern_notification::{Era, RATCHET_MS};
use lantern_protocol::{PageNumber, Repair, Round};

use super::interrupted::pages;
use super::storage::stored_phone;
use super::world::{SHARD, World};
use super::{Trial, at};
use crate::store::Store;
use crate::{AlertId, Event, Reads};

/// A day has 1,440 pages.
const ROUND_MS: u32 = 60_000;
const UPGRADED: usize = 2800;

/// An alert whose record and first piece lie just before the upgrade, and the rest after it.
fn world_with_split_alert() -> (World, AlertId) {
    let mut world = World::old(|settings| settings.round_ms = ROUND_MS);
    world.publish(UPGRADED - 3);
    let id = world.send(600);
    let mut rest = world.take_columns();
    let [record, piece] = [(); 2].map(|()| rest.pop().unwrap());
    assert!(!rest.is_empty());
    publish(&mut world, &piece);
    world.publish(1);
    publish(&mut world, &record);
    world.publish(200);
    publish(&mut world, &rest.concat());
    (world, id)
}

fn publish(world: &mut World, columns: &[u8]) {
    world.publish_altered(|body| body[..columns.len()].copy_from_slice(columns));
}

/// It has read so many of the pages before the upgrade. With one, it has passed the piece.
fn upgraded(world: &World, read: usize) -> Trial {
    let mut trial = Trial::with_trusted_clock(world, 0);
    let (state, now) = (&mut trial.state, at(world.pages[UPGRADED - 1].saved_ms));
    let report = pages(world, UPGRADED - read..UPGRADED);
    state.apply(report, now, &mut Vec::new()).unwrap();
    // Those releases erased by each page's time.
    state.erase_keys_before(Era::EARLY, state.progress.as_of_ms.unwrap());
    state.note_upgrade();
    state.end_run();
    trial
}

/// Returns whether the search goes on.
fn run(trial: &mut Trial, world: &World, page: usize, ms: u64) -> bool {
    let from_ms = world.pages[page].saved_ms + 1000;
    trial.run(world, from_ms..from_ms + ms, 0);
    trial.state.end_run();
    trial.state.record.unsearched.is_some()
}

#[test]
fn short_runs_read_their_backlog_first_and_end_the_search_and_look_alike_whatever_it_finds() {
    let (mut world, split) = world_with_split_alert();
    let missed = world.send(100);
    world.publish(300);
    let first = world.pages.len() - 1;
    world.publish(12 * 400);
    let [waiting, idle] = [1, 3].map(|read| {
        let (mut trial, mut page) = (upgraded(&world, read), first);
        while run(&mut trial, &world, page, 4000) {
            let status = trial.state.status(at(world.pages[page].saved_ms + 5000));
            assert!(trial.shown_ids().contains(&missed));
            assert_eq!(status.next_page, Some(PageNumber(page as u64 + 1)));
            assert_eq!(status.overflowed, !trial.shown_ids().contains(&split));
            assert!(!status.cut_off);
            let first_day_ms = trial.state.member.first_day_ms().unwrap();
            assert!(first_day_ms + RATCHET_MS > world.pages[page].saved_ms - 100_000);
            page += 400;
        }
        assert!(page > first + 400, "the runs are not short");
        assert_eq!(trial.state.inbox.iter().len(), 2);
        trial.requests
    });
    assert_eq!(waiting, idle);
}

#[test]
fn runs_that_each_read_less_than_a_look_back_end_the_search_and_look_alike_whatever_it_finds() {
    let (mut world, split) = world_with_split_alert();
    let first = world.pages.len() - 1;
    world.publish(200);
    let cache = world.local.directory.replicas(SHARD)[0];
    let [waiting, idle] = [1, 3].map(|read| {
        let folder = stored_phone(&world);
        let store = Store::open(folder.path()).unwrap().0;
        let (mut trial, mut page) = (upgraded(&world, read), first);
        let backlog = pages(&world, UPGRADED..first);
        let now = at(world.pages[first].saved_ms);
        trial.state.apply(backlog, now, &mut Vec::new()).unwrap();
        (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
        trial.link.detour_ms = 60;
        while run(&mut trial, &world, page, 8000) {
            page += 1;
            assert!(page < first + 150, "the search does not move");
            // Only the file outlasts the process.
            trial.state.unsaved = false;
            store.save_searched(&trial.state);
            trial.state.searched = Default::default();
            store.load_searched(&mut trial.state);
        }
        assert!(page > first + UPGRADED / 128, "the runs are not short");
        assert!(trial.state.inbox.iter().any(|(it, _)| it.id == split));
        store.save_searched(&trial.state);
        assert!(!folder.path().join("searched.pages").exists());
        trial.requests
    });
    assert!(waiting == idle);
}

#[test]
fn half_an_alert_whose_pages_are_pruned_is_reported_as_missed_and_no_relay_can_tell() {
    let mut world = World::old(|settings| {
        (settings.round_ms, settings.retention_rounds) = (ROUND_MS, Some(1000));
    });
    world.publish(UPGRADED - 3);
    world.send(300);
    let [piece, record] = world.take_columns().try_into().unwrap();
    publish(&mut world, &piece);
    world.publish(1);
    publish(&mut world, &record);
    world.publish(1010);
    let last = world.pages.len() - 1;
    // The piece is pruned, or it is not.
    for (first_held, is_gone) in [(UPGRADED - 2, true), (UPGRADED - 500, false)] {
        let [waiting, idle] = [1, 3].map(|read| {
            let mut trial = upgraded(&world, read);
            let report = pages(&world, UPGRADED..last);
            let now = at(world.pages[last].saved_ms);
            trial.state.apply(report, now, &mut Vec::new()).unwrap();
            trial.first_held = first_held as u64;
            assert!(!run(&mut trial, &world, last, 50_000));
            let (status, is_missed) = (trial.state.status(now), is_gone && read == 1);
            assert_eq!(status.alerts, usize::from(!is_missed));
            assert_eq!(status.pruned_pages > 0, is_missed);
            let is_told = (trial.events.iter()).any(|(_, it)| matches!(it, Event::Pruned(_)));
            assert_eq!((is_told, status.overflowed), (is_missed, false));
            trial.requests
        });
        assert!(waiting == idle);
    }
}

#[test]
fn a_record_outlasts_its_days_until_the_search_has_ended() {
    let (mut world, split) = world_with_split_alert();
    world.publish(3 * 1440);
    let (mut trial, last) = (upgraded(&world, 1), world.pages.len() - 1);
    run(&mut trial, &world, last, 50_000);
    assert_eq!(trial.shown_ids(), [split]);
    assert!(trial.state.status(at(world.now_ms())).is_healthy());
}

#[test]
fn a_run_or_a_wake_up_gives_the_search_five_seconds_and_says_if_an_alert_still_waits() {
    let (mut world, split) = world_with_split_alert();
    world.publish(10);
    let every = Duration::from_secs(60);
    for reads in [Reads::Stream, Reads::Poll, Reads::Doze { every }] {
        let mut trial = upgraded(&world, 1);
        (trial.reads, trial.link.bytes_per_s) = (reads, Some(1_000_000));
        let page = world.pages.len() - 10;
        assert!(!run(&mut trial, &world, page, 500_000), "{reads:?}");
        let [(current_ms, Event::Current)] = trial.verdicts[..] else {
            panic!("{reads:?}: {:?}", trial.verdicts);
        };
        assert!((6000..10_000).contains(&(current_ms - world.pages[page].saved_ms)));
        let is_warning = |(ms, it): &(_, _)| *ms <= current_ms && matches!(it, Event::Overflow);
        assert!(trial.events.iter().any(is_warning));
        assert_eq!(trial.shown_ids(), [split]);
    }
}

#[test]
fn a_source_that_lacks_the_old_pages_holds_nothing_up_and_does_not_end_the_search() {
    let (mut world, split) = world_with_split_alert();
    let new = world.send(100);
    world.publish(20);
    let page = world.pages.len() - 20;
    let directory = &world.local.directory;
    let replicas = directory.replicas(SHARD);
    for cache in [None, Some(replicas[0])] {
        let mut trial = upgraded(&world, 1);
        (trial.reads, trial.link.cache) = (Reads::Poll, cache);
        trial.first_held = UPGRADED as u64 - 1;
        assert!(run(&mut trial, &world, page, 600_000));
        assert_eq!(trial.shown_ids(), [new]);
        assert!(matches!(trial.verdicts[..], [(_, Event::Current)]));
        assert!(!(trial.events.iter()).any(|(_, it)| matches!(it, Event::Switched { .. })));
        let asked = trial
            .requests
            .iter()
            .filter(|it| it.path.ends_with("/head"));
        assert!(asked.count() < 40);

        (trial.first_held, trial.link.cache) = (0, None);
        assert!(!run(&mut trial, &world, page + 12, 50_000));
        assert_eq!(trial.shown_ids(), [new, split]);
    }
}

#[test]
fn a_repair_to_before_the_upgrade_lets_the_search_end_at_the_cursor() {
    let (void, _) = world_with_split_alert();
    let mut repaired = World::old(|settings| settings.round_ms = ROUND_MS);
    repaired.publish(UPGRADED - 500);
    let repair = Repair {
        shard: SHARD,
        page: PageNumber(repaired.pages.len() as u64),
        last_round: Some(Round(repaired.round.0 - 1)),
        heads: vec![repaired.pages.last().unwrap().head],
    };
    repaired.round = void.round;
    repaired.amend(|directory| directory.repairs.push(repair));
    let new = repaired.send(100);
    repaired.publish(10);
    let mut trial = upgraded(&void, 1);
    assert!(run(&mut trial, &void, UPGRADED + 5, 2000));
    assert!(!run(&mut trial, &repaired, UPGRADED - 498, 200_000));
    assert_eq!(trial.shown_ids(), [new]);
    assert!(matches!(trial.verdicts.last(), Some((_, Event::Current))));
}

#[test]
fn dropped_reports_lose_nothing_of_the_search_and_show_no_relay_where_that_began() {
    let (mut world, split) = world_with_split_alert();
    world.publish(5);
    let page = UPGRADED + 201;
    let [early, late] = [3000, 4500].map(|after_ms| {
        let (mut trial, from_ms) = (upgraded(&world, 1), world.pages[page].saved_ms);
        trial.held_up_ms.push(from_ms + after_ms..from_ms + 30_000);
        assert!(!run(&mut trial, &world, page, 100_000));
        assert_eq!(trial.shown_ids(), [split]);
        trial.requests
    });
    assert!(early == late);
}
