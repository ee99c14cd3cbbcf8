//! What a run that was cut short, or held up, leaves to the next.

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::PageNumber;

use super::pieces::History;
use super::scenarios::verified;
use super::storage::{read, restart, stored_phone};
use super::world::{BEGINS_MS, World};
use super::{Trial, at};
use crate::chain::Cursor;
use crate::keeper::{Announcement, State};
use crate::report::Report;
use crate::store::Store;
use crate::{Event, Reads};

fn pages(world: &World, numbers: std::ops::Range<usize>) -> Report {
    let pages = world.pages[numbers].iter();
    Report::Pages(pages.map(|it| verified(world, &it.bytes)).collect())
}

#[test]
fn alerts_that_were_stored_and_not_announced_are_announced_by_the_next_run() {
    let mut world = World::new(1, |_| {});
    let ids = [(); 3].map(|()| {
        let id = world.send(100);
        world.publish(1);
        id
    });
    let (folder, mut events) = (stored_phone(&world), Vec::new());
    let (mut store, mut state) = Store::open(folder.path()).unwrap();
    let apply = |state: &mut State| state.apply(pages(&world, 0..3), at(BEGINS_MS), &mut events);
    store.update(&mut state, true, apply).unwrap();
    assert_eq!(restart(folder.path(), &world).shown_ids(), ids);

    store
        .bookmark()
        .set(events.iter().find_map(Announcement::of));
    let mut trial = Trial::new(&world, 0);
    (store, trial.state) = Store::open(folder.path()).unwrap();
    trial
        .state
        .announcements
        .heard(store.bookmark().get().next().unwrap());
    trial.run_through(&world);
    assert_eq!(trial.shown_ids(), ids[1..]);
}

#[test]
fn a_torn_note_of_what_the_app_has_heard_repeats_one_alert_at_most() {
    let mut world = World::new(1, |_| {});
    let ids = [(); 4].map(|()| {
        let id = world.send(100);
        world.publish(1);
        id
    });
    for last in 1..ids.len() {
        let (folder, mut events) = (stored_phone(&world), Vec::new());
        let (mut store, mut state) = Store::open(folder.path()).unwrap();
        let all = pages(&world, 0..4);
        let apply = |state: &mut State| state.apply(all, at(BEGINS_MS), &mut events);
        store.update(&mut state, true, apply).unwrap();
        let heard = Vec::from_iter(events.iter().filter_map(Announcement::of));
        let (bookmark, path) = (store.bookmark(), folder.path().join("announced"));
        heard[..last].iter().for_each(|it| bookmark.set(Some(*it)));
        let before = std::fs::read(&path).unwrap();
        bookmark.set(Some(heard[last]));
        let after = std::fs::read(&path).unwrap();
        let torn =
            (before.iter().zip(after)).map(|(old, new)| if *old == new { new } else { 0xA5 });
        std::fs::write(&path, Vec::from_iter(torn)).unwrap();

        let mut trial = Trial::new(&world, 0);
        (store, trial.state) = Store::open(folder.path()).unwrap();
        for heard in store.bookmark().get() {
            trial.state.announcements.heard(heard);
        }
        trial.run_through(&world);
        assert_eq!(trial.shown_ids(), ids[last..]);
    }
}

#[test]
fn replays_after_a_restart_do_not_push_out_a_record_that_waits_for_its_text() {
    let mut world = World::new(1, |settings| settings.pace = 40);
    world.round.0 += 200;
    let width = usize::from(world.local.directory.settings.column_bytes);
    let next_two = |world: &mut World| {
        let id = world.send(300);
        let time_ms = world.now_ms();
        let [tail, head] = [(); 2].map(|()| world.packer.pack(time_ms, &mut world.rng).unwrap());
        assert!(world.packer.pack(time_ms, &mut world.rng).is_none());
        (id, tail.column, head.column)
    };
    let publish = |world: &mut World, columns: Vec<u8>| {
        for columns in columns.chunks(40 * width) {
            world.publish_altered(|body| body[..columns.len()].copy_from_slice(columns));
        }
    };
    let earlier = Vec::from_iter((0..260).map(|_| next_two(&mut world)));
    let whole = earlier
        .iter()
        .flat_map(|(_, tail, head)| [&tail[..], head].concat());
    publish(&mut world, whole.collect());
    world.publish(512);
    let (folder, restarted) = (stored_phone(&world), world.pages.len());
    read(folder.path(), &world, 0..restarted, |_| {});

    let (id, tail, head) = next_two(&mut world);
    let replays = earlier.into_iter().flat_map(|(.., head)| head).collect();
    for columns in [head, replays, tail] {
        publish(&mut world, columns);
    }
    let mut state = Store::open(folder.path()).unwrap().1;
    assert_eq!(state.inbox.iter().len(), 260);
    let rest = pages(&world, 512..world.pages.len());
    state
        .apply(rest, at(world.now_ms()), &mut Vec::new())
        .unwrap();
    assert!(state.inbox.iter().any(|(alert, _)| alert.id == id));
}

#[test]
fn the_upgrade_has_a_phone_read_again_only_if_a_record_waits_for_a_text_that_it_passed() {
    for passes_tails in [true, false] {
        let mut history = History::new(1);
        history.send_to_list(0, 1000);
        (0..3 * LOOKBACK_PAGES).for_each(|_| history.publish(1.0));
        let (world, folder) = (&history.world, stored_phone(&history.world));
        let (mut store, mut state) = Store::open(folder.path()).unwrap();
        let first = if passes_tails { 2 } else { 0 };
        let all = pages(world, first..world.pages.len());
        state
            .apply(all, at(world.now_ms()), &mut Vec::new())
            .unwrap();
        state.end_run();
        assert_eq!(state.inbox.iter().len(), usize::from(!passes_tails));
        store.update(&mut state, true, |_| Ok(())).unwrap();
        for copy in ["phone.db", "mirror.db"] {
            let copy = rusqlite::Connection::open(folder.path().join(copy)).unwrap();
            copy.pragma_update(None, "user_version", 2).unwrap();
        }
        let status = Store::open(folder.path())
            .unwrap()
            .1
            .status(at(world.now_ms()));
        assert_eq!((status.overflowed, status.repairs), (passes_tails, 0));
        assert!(
            restart(folder.path(), world)
                .shown_ids()
                .iter()
                .eq(&history.saved)
        );
    }
}

#[test]
fn a_keeper_that_has_missed_pages_says_so_shows_new_alerts_and_gets_the_rest_next_time() {
    let mut world = World::new(1, |_| {});
    let [missed, new] = [(); 2].map(|()| {
        world.publish(10);
        world.send(100)
    });
    world.publish(10);
    let (mut trial, now) = (Trial::new(&world, 0), at(world.now_ms()));
    let (state, mut events) = (&mut trial.state, Vec::new());
    state.begin_run(Reads::Stream, now);
    for report in [pages(&world, 0..5), Report::Dropped, pages(&world, 15..30)] {
        state.apply(report, now, &mut events).unwrap();
    }
    let [.., Event::Page(last), Event::Overflow, Event::Shown(entry)] = &events[..] else {
        panic!("{events:?}");
    };
    assert_eq!((last.header().number, entry.alert.id), (PageNumber(4), new));
    assert_eq!(state.progress.cursor, Some(Cursor::after(last.link())));
    assert!(state.status(now).cut_off);
    state.announcements.heard_all();
    state.end_run();
    trial.run_through(&world);
    assert_eq!(trial.shown_ids(), [missed]);
}
