//! What a run that was cut short, or held up, leaves to the next.

use lantern_notification::{LOOKBACK_PAGES, RATCHET_MS, Spacing};
use lantern_protocol::{PageNumber, Share};

use super::scenarios::verified;
use super::storage::{read, restart, stored_phone};
use super::world::{BEGINS_MS, World};
use super::{Trial, at};
use crate::chain::Cursor;

use crate::keeper::{Announcement, State};
use crate::report::Report;
use crate::store::Store;
use crate::telling::telling;
use crate::{Control, Event, Reads};

pub(super) fn pages(world: &World, numbers: std::ops::Range<usize>) -> Report {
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
    world.writer.set_spacing(Spacing::of(Share::part(1, 200)));
    let width = usize::from(world.local.directory.settings.column_bytes);
    let next_two = |world: &mut World| {
        let id = world.send(300);
        let [start, rest] = world.take_columns().try_into().unwrap();
        (id, start, rest)
    };
    let publish = |world: &mut World, columns: Vec<u8>| {
        for columns in columns.chunks(40 * width) {
            world.publish_altered(|body| body[..columns.len()].copy_from_slice(columns));
        }
    };
    let earlier = Vec::from_iter((0..260).map(|_| next_two(&mut world)));
    let whole = earlier
        .iter()
        .flat_map(|(_, start, rest)| [&start[..], rest].concat());
    publish(&mut world, whole.collect());
    world.publish(512);
    let (folder, restarted) = (stored_phone(&world), world.pages.len());
    read(folder.path(), &world, 0..restarted, |_| {});

    let (id, start, rest) = next_two(&mut world);
    let replays = earlier.into_iter().flat_map(|it| it.1).collect();
    for columns in [start, replays, rest] {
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
fn in_an_old_format_a_replay_after_a_restart_does_not_wait_either() {
    let mut world = World::old(|_| {});
    world.round.0 += 200;
    let [earlier, later] = [(); 2].map(|()| {
        world.send(300);
        world.take_columns()
    });
    for columns in [earlier.concat(), [&later[1][..], &earlier[1]].concat()] {
        world.publish_altered(|body| body[..columns.len()].copy_from_slice(&columns));
        world.publish(512);
    }
    let folder = stored_phone(&world);
    read(folder.path(), &world, 0..513, |_| {});
    let (mut state, rest) = (
        Store::open(folder.path()).unwrap().1,
        pages(&world, 512..520),
    );
    state
        .apply(rest, at(world.now_ms()), &mut Vec::new())
        .unwrap();
    assert_eq!(
        (
            state.inbox.iter().len(),
            state.member.enrolments[0].contact.pending()
        ),
        (1, 1)
    );
}

#[test]
fn the_upgrade_finds_a_text_that_was_passed_and_shows_no_relay_whether_there_was_one() {
    let [waiting, idle] = [true, false].map(|passes_tails| {
        let mut world = World::old(|_| {});
        world.publish(1);
        let sent = world.send(1000);
        world.publish(3 * LOOKBACK_PAGES as usize);
        let (world, folder) = (&world, stored_phone(&world));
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
        let trial = restart(folder.path(), world);
        assert_eq!(trial.shown_ids(), [sent]);
        assert!(!(trial.events.iter()).any(|(_, it)| matches!(it, Event::Page(_))));
        assert!(trial.state.has_caught_up() && trial.state.record.unsearched.is_none());
        trial.requests
    });
    assert_eq!(waiting, idle);
}

#[test]
fn a_keeper_that_has_missed_pages_says_so_and_leaves_them_to_the_next_run_if_it_is_stopped() {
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
    let [.., Event::Page(last)] = &events[..] else {
        panic!("{events:?}");
    };
    assert_eq!(last.header().number, PageNumber(4));
    assert_eq!(state.progress.cursor, Some(Cursor::after(last.link())));
    assert!(state.status(now).cut_off && state.status(now).overflowed);
    state.announcements.heard_all();
    state.end_run();
    trial.run_through(&world);
    assert_eq!(trial.shown_ids(), [missed, new]);
}

#[test]
fn a_run_that_was_held_up_reads_what_it_missed_and_shows_no_relay_where_that_began() {
    let mut world = World::new(1, |_| {});
    world.publish(2200);
    let from_ms = world.now_ms();
    for _ in 0..12 {
        world.send(100);
        world.publish(10);
    }
    world.publish(15);
    let every = std::time::Duration::from_secs(20);
    for reads in [Reads::Stream, Reads::Poll, Reads::Doze { every }] {
        // Its queue fills at one alert, or at another. The second time it has hardly got further.
        let [early, late] = [30_000, 90_000].map(|after_ms| {
            let mut trial = Trial::with_trusted_clock(&world, 0);
            trial.reads = reads;
            trial.held_up_ms = vec![
                from_ms + after_ms..from_ms + 150_000,
                from_ms + 150_500..from_ms + 190_000,
            ];
            trial.run(&world, from_ms - 20_000..world.now_ms(), 0);
            let status = trial.state.status(at(world.now_ms()));
            assert!(status.is_healthy() && status.alerts == 12, "{status:?}");
            assert_eq!(trial.shown().len(), 12);
            let told = trial.events.iter().filter_map(|(_, event)| match event {
                Event::Page(page) => Some(page.header().number.0),
                _ => None,
            });
            assert!(told.eq(0..trial.state.next_page().unwrap().0));
            trial.requests
        });
        assert!(early == late, "{reads:?}");
    }
}

#[test]
fn an_app_that_is_busy_never_holds_the_keeper_up_and_misses_only_pages() {
    let mut world = World::new(1, |_| {});
    world.publish(1);
    let (page, (teller, _, listener)) = (verified(&world, &world.pages[0].bytes), telling());
    (0..20_000).for_each(|_| teller.tell(Event::Page(page.clone()), true));
    teller.tell(Event::Current, true);
    drop(teller);
    let mut events = Vec::new();
    listener.listen(&Control::default(), &Default::default(), |it| {
        events.push(it)
    });
    assert!(matches!(events[16_383..], [Event::Page(_), Event::Current]));
}

/// The next run cannot tell whether the app had heard: journal/announce-at-least-once.md.
#[test]
fn an_alert_that_a_crash_has_announced_twice_has_the_same_organizer_enrolment_and_id() {
    let mut world = World::new(1, |_| {});
    world.enrol_again();
    (0..2).for_each(|_| _ = world.send(100));
    world.publish(2);
    let (folder, mut events) = (stored_phone(&world), Vec::new());
    let (mut store, mut state) = Store::open(folder.path()).unwrap();
    let apply = |state: &mut State| state.apply(pages(&world, 0..2), at(BEGINS_MS), &mut events);
    store.update(&mut state, true, apply).unwrap();
    let key = |event: &Event| match event {
        Event::Shown(it) => Some((it.alert.organizer, it.alert.enrolment, it.alert.id)),
        _ => None,
    };
    let heard = Vec::from_iter(events.iter().filter_map(key));
    assert!(heard.len() == 2 && heard[0] != heard[1]);
    let next = restart(folder.path(), &world);
    assert!(next.events.iter().filter_map(|it| key(&it.1)).eq(heard));
    assert_eq!(next.state.inbox.iter().len(), 2);
}

#[test]
fn a_run_that_is_stopped_just_after_a_revoking_directory_leaves_the_warning_to_the_next() {
    let mut world = World::new(1, |_| {});
    world.publish(5);
    world.amend(|directory| directory.organizers[0].id.0 += 1);
    world.publish(10);
    let (mut trial, now) = (Trial::new(&world, 0), at(world.pages[5].saved_ms));
    let (report, mut events) = (
        Report::Directory(world.directories.latest().clone()),
        Vec::new(),
    );
    trial.state.begin_run(Reads::Stream, now);
    trial.state.apply(report, now, &mut events).unwrap();
    trial.state.end_run();
    trial.run(&world, now.wall_ms..world.now_ms(), 0);
    events.extend(trial.events.into_iter().map(|(_, event)| event));
    let is_revoked = |event: &&Event| matches!(event, Event::Revoked { .. });
    assert_eq!(events.iter().filter(is_revoked).count(), 1);
}

/// The alerts that two pages show, with a new version between them. With `ahead`, the newest is read first.
fn shown_across_a_version(
    mut world: World,
    [first, last]: [Vec<u8>; 2],
    revokes: bool,
    ahead: bool,
) -> usize {
    world.publish_altered(|body| body[..first.len()].copy_from_slice(&first));
    let card = lantern_protocol::Identity::generate(&mut world.rng).card();
    world.amend(|directory| match revokes {
        true => directory.organizers[0].card = card,
        false => directory.name.push('!'),
    });
    world.publish_altered(|body| body[..last.len()].copy_from_slice(&last));
    let (mut state, now) = (Trial::new(&world, 0).state, at(world.now_ms()));
    let backwards = world
        .pages
        .iter()
        .rev()
        .map(|it| verified(&world, &it.bytes));
    let previews = ahead.then(|| Report::Preview(backwards.collect()));
    for report in previews.into_iter().chain([pages(&world, 0..2)]) {
        state.apply(report, now, &mut Vec::new()).unwrap();
    }
    state.inbox.iter().len()
}

#[test]
fn a_proof_that_ends_after_its_devices_revocation_counts_in_no_order_of_reading() {
    for (revokes, ahead) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new(1, |settings| settings.pace = 22);
        world.round.0 += 200;
        world.send_after(20, 300);
        let mut columns = world.take_columns();
        let last = columns.pop().unwrap();
        assert_eq!(
            shown_across_a_version(world, [columns.concat(), last], revokes, ahead),
            usize::from(!revokes)
        );
    }
}

#[test]
fn a_voucher_from_after_its_devices_revocation_counts_in_no_order_of_reading() {
    let shown = |revokes: bool, split: usize, ahead: bool| {
        let mut world = World::old(|settings| settings.pace = 22);
        world.round.0 += 200;
        world.send_in_bundle();
        let mut columns = world.take_columns();
        // One column comes a page after the others.
        let last = columns.remove(split % columns.len());
        shown_across_a_version(world, [columns.concat(), last], revokes, ahead)
    };
    assert!((0..12).all(|split| shown(false, split, true) == 1));
    assert!((0..12).any(|split| shown(true, split, false) == 0));
    for split in 0..12 {
        assert_eq!(
            shown(true, split, true),
            shown(true, split, false),
            "{split}"
        );
    }
}

#[test]
fn the_search_after_an_upgrade_is_made_once_and_misses_nothing_if_its_pages_are_pruned() {
    let mut world = World::new(1, |settings| {
        (settings.round_ms, settings.retention_rounds) = (60_000, Some(1000));
    });
    world.publish(5100);
    let new = world.send(100);
    world.publish(4);
    for first_held in [0, 4090] {
        let mut trial = Trial::new(&world, 0);
        let (state, now) = (&mut trial.state, at(world.pages[4999].saved_ms));
        (state.apply(pages(&world, 4990..5000), now, &mut Vec::new())).unwrap();
        state.note_upgrade();
        trial.first_held = first_held;
        let from_ms = world.pages[5101].saved_ms;
        trial.run(&world, from_ms..from_ms + 50_000, 0);
        assert_eq!(trial.shown_ids(), [new]);
        let first_read = *trial.read_ms.keys().min().unwrap();
        // A look-back before the start of the day before the cursor's.
        let day_ms = (world.pages[4999].saved_ms / RATCHET_MS - 1) * RATCHET_MS;
        let day = world.pages.partition_point(|it| it.saved_ms < day_ms) as u64;
        let first = first_held.max(day - LOOKBACK_PAGES - 3);
        assert!((first..(first + 4).max(first_held + 20)).contains(&first_read));
        let told = trial.events.iter().filter_map(|(_, event)| match event {
            Event::Page(page) => Some(page.header().number.0),
            _ => None,
        });
        assert!(told.eq(5000..5102));
        assert!(trial.state.has_caught_up() && trial.state.record.pruned_pages == 0);
        trial.read_ms.clear();
        trial.run(&world, from_ms + 50_000..world.now_ms(), 0);
        assert!(trial.read_ms.keys().min() > Some(&5000));
    }
}

#[test]
fn the_search_after_an_upgrade_goes_on_from_where_a_short_run_left_it() {
    let mut world = World::new(1, |settings| settings.round_ms = 60_000);
    world.publish(5000);
    let next_start = |(searched_to, keeps_pages): (usize, bool)| {
        let mut trial = Trial::new(&world, 0);
        let (state, now) = (&mut trial.state, at(world.now_ms()));
        (state.apply(pages(&world, 4990..5000), now, &mut Vec::new())).unwrap();
        state.note_upgrade();
        state.begin_run(Reads::Stream, now);
        for page in &world.pages[2048..searched_to] {
            let report = Report::Searched(verified(&world, &page.bytes));
            state.apply(report, now, &mut Vec::new()).unwrap();
        }
        state.end_run();
        if !keeps_pages {
            state.searched = Default::default();
        }
        trial.run(&world, world.now_ms()..world.now_ms() + 50_000, 0);
        *trial.read_ms.keys().min().unwrap()
    };
    assert_eq!(
        [(4700, false), (4200, false)].map(next_start),
        [4700, 4200].map(|it| it - LOOKBACK_PAGES)
    );
    assert_eq!([(4700, true), (4200, true)].map(next_start), [4700, 4200]);
}

#[test]
fn spare_data_that_is_spent_is_saved_without_waiting_for_the_runs_end() {
    let world = super::repaired_clocks::world();
    let mut state = Trial::new(&world, 0).state;
    state.unsaved = false;
    let spent = Report::Spent(state.consent.spent.and(1000, world.now_ms()));
    (state.apply(spent, at(world.now_ms()), &mut Vec::new())).unwrap();
    assert!(state.unsaved);
}

/// Each run tells its app of ten more pages, and stores no cursor. `stops` says which of them were asked to
/// stop, and which died. Returns what the run after them tells of.
fn pages_told_after(stops: &[bool]) -> Vec<u64> {
    let mut world = World::new(1, |_| {});
    world.publish(10);
    let folder = stored_phone(&world);
    let run = |world: &World, stops| {
        let (mut store, mut state) = Store::open(folder.path()).unwrap();
        let (bookmark, now) = (store.bookmark(), at(world.now_ms()));
        let (teller, _, listener) = telling();
        let begin = |state: &mut State| {
            bookmark.resume_pages(&mut state.record);
            Ok(state.begin_run(Reads::Stream, now))
        };
        store.update(&mut state, true, begin).unwrap();
        let mut events = Vec::new();
        (state.apply(pages(world, 0..world.pages.len()), now, &mut events)).unwrap();
        events.into_iter().for_each(|it| teller.tell(it, true));
        drop(teller);
        let mut told = Vec::new();
        listener.listen(&Control::default(), &bookmark, |event| {
            if let Event::Page(page) = event {
                told.push(page.header().number.0);
            }
        });
        if stops {
            bookmark.close_pages();
        }
        told
    };
    for (first, &stops) in (0..).step_by(10).zip(stops) {
        assert_eq!(run(&world, stops), Vec::from_iter(first..first + 10));
        world.publish(10);
    }
    run(&world, false)
}

#[test]
fn after_a_stop_that_stored_no_cursor_the_app_hears_of_the_pages_that_came_meanwhile() {
    assert_eq!(pages_told_after(&[true, true]), Vec::from_iter(20..30));
}

#[test]
fn after_a_crash_the_app_hears_of_no_page_twice_whatever_an_earlier_stop_noted() {
    assert_eq!(pages_told_after(&[false]), [0; 0]);
    assert_eq!(pages_told_after(&[true, false]), [0; 0]);
}

#[test]
#[should_panic(expected = "open bug: crash-skips-page-events")]
fn after_a_crash_the_app_hears_of_the_pages_that_came_meanwhile() {
    assert_eq!(
        pages_told_after(&[false]),
        Vec::from_iter(10..20),
        "open bug: crash-skips-page-events"
    );
}

#[test]
fn an_alert_is_told_once_one_copy_holds_it() {
    let mut world = World::new(1, |_| {});
    let id = world.send(100);
    world.publish(1);
    let (folder, crashed) = (stored_phone(&world), tempfile::tempdir().unwrap());
    let (mut store, mut state) = Store::open(folder.path()).unwrap();
    let mirror = || std::fs::read(folder.path().join("mirror.db")).unwrap();
    let before = mirror();
    let apply = |it: &mut State| it.apply(pages(&world, 0..1), at(BEGINS_MS), &mut Vec::new());
    let crash = |_: &State, (): &mut ()| {
        assert!(mirror() == before);
        for file in folder.path().read_dir().unwrap().flatten() {
            std::fs::copy(file.path(), crashed.path().join(file.file_name())).unwrap();
        }
    };
    store.update_then(&mut state, true, apply, crash).unwrap();
    let found = Store::open(crashed.path()).unwrap().1;
    assert!(found.inbox.iter().map(|it| it.0.id).eq([id]) && found.record.repairs == 0);
    assert!(mirror() != before);
}
