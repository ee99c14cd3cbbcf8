//! A phone on disk: crashes, other handles, damage and erasure.

use std::fs;
use std::path::Path;

use lantern_notification::{LOOKBACK_PAGES, RATCHET_MS};
use lantern_protocol::PageNumber;
use rand::RngExt;
use tempfile::TempDir;

use super::scenarios::verified;
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at};
use crate::chain::Cursor;
use crate::keeper::{Record, RunStatus, State};
use crate::report::Report;
use crate::store::Store;
use crate::{Error, Event, OrganizerState, Phone, Reads};

const COPIES: [&str; 2] = ["phone.db", "mirror.db"];

pub(super) fn stored_phone(world: &World) -> TempDir {
    let folder = TempDir::new().unwrap();
    let record = Record::new(Some(Cursor::starting_at(PageNumber(0))), at(BEGINS_MS));
    let state = State::light_reader(world.directories.clone(), world.member.clone(), record);
    Store::create(folder.path(), &state).unwrap();
    folder
}

/// Hands the keeper these pages one at a time, with `between` before each, and then crashes.
pub(super) fn read(
    folder: &Path,
    world: &World,
    pages: std::ops::Range<usize>,
    between: impl Fn(usize),
) {
    let (mut store, mut state) = Store::open(folder).unwrap();
    let begin = |state: &mut State| Ok(state.begin_run(Reads::Stream, at(BEGINS_MS)));
    store.update(&mut state, true, begin).unwrap();
    for number in pages {
        between(number);
        let page = &world.pages[number];
        let report = Report::Pages(vec![verified(world, &page.bytes)]);
        let apply = |state: &mut State| {
            state.apply(report, at(page.saved_ms), &mut Vec::new())?;
            state.announcements.heard_all();
            Ok(())
        };
        store.update(&mut state, true, apply).unwrap();
    }
}

/// Runs what is stored against the replicas.
pub(super) fn restart(folder: &Path, world: &World) -> Trial {
    let mut trial = Trial::new(world, 0);
    trial.state = Store::open(folder).unwrap().1;
    trial.run(world, world.now_ms()..world.now_ms() + 20_000, 0);
    trial
}

fn copies_of(folder: &Path, bytes: &[u8]) -> usize {
    let files = fs::read_dir(folder)
        .unwrap()
        .map(|it| fs::read(it.unwrap().path()).unwrap());
    let count = |file: Vec<u8>| file.windows(bytes.len()).filter(|it| *it == bytes).count();
    files.map(count).sum()
}

fn flip_in(path: &Path, bytes: &[u8]) {
    let mut file = fs::read(path).unwrap();
    let at = file
        .windows(bytes.len())
        .position(|it| it == bytes)
        .unwrap();
    file[at] ^= 1;
    fs::write(path, file).unwrap();
}

#[test]
fn a_crash_neither_loses_nor_repeats_an_alert_and_the_restart_does_not_show_where_one_was() {
    let mut world = World::new(1, |_| {});
    world.publish(510);
    let long = world.send(4096);
    world.publish(90);
    let late = world.send(100);
    world.publish(1);
    let after = world.send(100);
    world.publish(2);
    let [busy, idle] = [false, true].map(|blocked| {
        let folder = stored_phone(&world);
        Phone::open(folder.path())
            .unwrap()
            .set_blocked(ORGANIZER, blocked)
            .unwrap();
        read(folder.path(), &world, 0..601, |_| {});
        restart(folder.path(), &world)
    });
    assert_eq!(busy.requests, idle.requests);
    let first = format!("from={}&", 512 - LOOKBACK_PAGES);
    assert!(busy.requests.iter().any(|it| it.path.contains(&first)));
    assert_eq!(busy.shown_ids(), [after]);
    assert!(
        !busy
            .events
            .iter()
            .any(|(_, it)| matches!(it, Event::Page(_)))
    );
    let inbox = busy.state.entries(at(world.now_ms()));
    assert!(inbox.iter().map(|it| it.alert.id).eq([after, late, long]));
}

#[test]
fn pages_without_an_alert_write_nothing_until_the_checkpoint() {
    let mut world = World::new(1, |_| {});
    world.publish(512);
    let folder = stored_phone(&world);
    // The second day's first page erases a key.
    read(folder.path(), &world, 0..200, |_| {});
    let contents = || fs::read(folder.path().join(COPIES[0])).unwrap();
    let before = std::cell::OnceCell::new();
    read(folder.path(), &world, 0..512, |_| {
        assert!(contents() == *before.get_or_init(contents))
    });
    assert_eq!(
        Phone::open(folder.path()).unwrap().status().next_page,
        Some(PageNumber(512))
    );
}

#[test]
fn a_run_obeys_a_block_from_elsewhere_and_keeps_a_text_that_is_half_read() {
    let mut world = World::new(1, |_| {});
    let long = world.send(4096);
    world.publish(20);
    world.send(100);
    world.publish(1);
    let folder = stored_phone(&world);
    let again = Phone::create(
        folder.path(),
        world.directories.clone(),
        world.member.clone(),
    );
    assert!(matches!(again, Err(Error::AlreadyAPhone(_))));
    let block = |page| {
        Phone::open(folder.path())
            .unwrap()
            .set_blocked(ORGANIZER, page == 20)
            .unwrap()
    };
    read(folder.path(), &world, 0..21, block);
    let phone = Phone::open(folder.path()).unwrap();
    assert!(
        phone
            .inbox()
            .iter()
            .map(|it| &it.alert.text)
            .eq([&world.sent[&long].text])
    );
    assert_eq!(phone.status().organizers[0].state, OrganizerState::Blocked);
}

#[test]
fn a_run_keeps_what_it_cannot_store_and_adds_it_to_what_others_stored_meanwhile() {
    for failing in ["phone.db-journal", "mirror.db-journal"] {
        let mut world = World::new(1, |_| {});
        let ids = [(); 3].map(|()| {
            let id = world.send(100);
            world.publish(2);
            id
        });
        let folder = stored_phone(&world);
        let journal = folder.path().join(failing);
        let (mut store, mut state) = Store::open(folder.path()).unwrap();
        let mut told = Vec::new();
        for (number, page) in world.pages.iter().enumerate() {
            if number == 2 {
                fs::remove_file(&journal).unwrap();
                fs::create_dir(&journal).unwrap();
            } else if number == 5 {
                fs::remove_dir(&journal).unwrap();
                let mut other = Phone::open(folder.path()).unwrap();
                assert_eq!(other.delete(&ids[..1]).unwrap(), 1);
            }
            let report = Report::Pages(vec![verified(&world, &page.bytes)]);
            let apply = |state: &mut State| state.apply(report, at(page.saved_ms), &mut Vec::new());
            store.update(&mut state, true, apply).unwrap();
            told.extend(state.storage_event().map(|event| (number, event)));
        }
        assert!(
            matches!(
                told[..],
                [(2, Event::CannotStore { .. }), (5, Event::Stored)]
            ),
            "{told:?}"
        );
        let phone = Phone::open(folder.path()).unwrap();
        assert!(
            phone
                .inbox()
                .iter()
                .map(|it| it.alert.id)
                .eq([ids[2], ids[1]])
        );
        assert_eq!(phone.status().repairs, 0);
    }
}

#[test]
fn other_handles_see_how_far_a_run_has_got_until_it_ends() {
    let folder = stored_phone(&World::new(1, |_| {}));
    let lock = Store::open(folder.path())
        .unwrap()
        .0
        .lock_for_run()
        .unwrap();
    for next_page in [700, 0] {
        let run_status = RunStatus {
            next_page,
            as_of_ms: BEGINS_MS,
            moved_uptime_ms: 5,
        };
        lock.publish(run_status);
        assert_eq!(
            Store::open(folder.path()).unwrap().1.run_status,
            Some(run_status)
        );
    }
    drop(lock);
    assert_eq!(Store::open(folder.path()).unwrap().1.run_status, None);
}

#[test]
fn any_flipped_bit_is_mended_from_the_other_copy() {
    let mut world = World::busy(0, 40, 0.2);
    let folder = stored_phone(&world);
    read(folder.path(), &world, 0..world.pages.len(), |_| {});
    let good = COPIES.map(|name| fs::read(folder.path().join(name)).unwrap());
    let inbox = Phone::open(folder.path()).unwrap().inbox();
    // SQLite's own structures are at the start of its pages, and zeros are mostly unused.
    let matters = |at: &usize| at % 4096 < 120 || good[0][*at] != 0;
    let places: Vec<usize> = (0..good[0].len()).filter(matters).collect();
    let mut repairs = 0;
    for trial in 0..300 {
        let mut files = good.clone();
        let at = match trial % 3 {
            0 => trial / 3,
            _ => places[world.rng.random_range(0..places.len())],
        };
        files[trial % 2][at] ^= 1 << world.rng.random_range(0..8);
        for (name, file) in COPIES.iter().zip(files) {
            fs::write(folder.path().join(name), file).unwrap();
        }
        let mut phone =
            Phone::open(folder.path()).unwrap_or_else(|why| panic!("byte {at}: {why:?}"));
        phone.set_blocked(ORGANIZER, false).unwrap();
        let phone = Phone::open(folder.path()).unwrap();
        assert!(
            phone.inbox() == inbox && !phone.status().damaged,
            "byte {at}"
        );
        repairs += phone.status().repairs;
    }
    assert!(repairs > 150, "{repairs}");
}

#[test]
fn an_alert_that_is_damaged_in_both_copies_is_read_again_from_a_point_that_does_not_name_it() {
    let mut world = World::new(1, |_| {});
    let ids = [(); 2].map(|()| {
        world.publish(50);
        world.send(100)
    });
    world.publish(20);
    let [first, second] = ids.map(|id| {
        let folder = stored_phone(&world);
        read(folder.path(), &world, 0..110, |_| {});
        for name in COPIES {
            flip_in(&folder.path().join(name), world.sent[&id].text.as_bytes());
        }
        let status = Phone::open(folder.path()).unwrap().status();
        assert_eq!((status.damaged, status.alerts), (true, 1));
        let trial = restart(folder.path(), &world);
        assert_eq!(trial.shown_ids(), [id]);
        trial.requests
    });
    assert_eq!(first, second);
}

#[test]
fn a_deleted_alert_and_yesterdays_key_are_in_no_file_and_the_alert_does_not_come_back() {
    let mut world = World::new(1, |_| {});
    let id = world.send(100);
    world.publish(2);
    let folder = stored_phone(&world);
    read(folder.path(), &world, 0..2, |_| {});
    let (text, mut phone) = (
        world.sent[&id].text.as_bytes(),
        Phone::open(folder.path()).unwrap(),
    );
    assert!(copies_of(folder.path(), text) >= 2);
    assert_eq!(phone.delete(&[id]).unwrap(), 1);
    assert_eq!(copies_of(folder.path(), text), 0);
    assert!(restart(folder.path(), &world).shown().is_empty());

    let (mut store, mut state) = Store::open(folder.path()).unwrap();
    let pair = postcard::to_stdvec(state.member.enrolments[0].contact.pair()).unwrap();
    assert!(copies_of(folder.path(), &pair) >= 2);
    let ratchet = |state: &mut State| {
        state
            .member
            .forget_before(lantern_notification::Era::FIRST, BEGINS_MS + RATCHET_MS);
        state.unsaved = true;
        Ok(())
    };
    store.update(&mut state, true, ratchet).unwrap();
    assert_eq!(copies_of(folder.path(), &pair), 0);
}

#[test]
fn a_phone_outwaits_another_program_that_holds_its_storage() {
    let folder = stored_phone(&World::new(1, |_| {}));
    let mut phone = Phone::open(folder.path()).unwrap();
    let other = rusqlite::Connection::open(folder.path().join(COPIES[0])).unwrap();
    other.execute_batch("BEGIN EXCLUSIVE").unwrap();
    let blocking = std::thread::spawn(move || phone.set_blocked(ORGANIZER, true));
    // Longer than the 5 s after which SQLite's usual setting gives up.
    std::thread::sleep(std::time::Duration::from_secs(6));
    drop(other);
    blocking.join().unwrap().unwrap();
}

#[test]
fn after_a_crash_pages_are_reported_from_the_restart_on_even_if_the_time_is_misjudged() {
    let mut world = World::new(1, |_| {});
    world.publish(40);
    let (folder, restart_ms) = (stored_phone(&world), world.now_ms());
    read(folder.path(), &world, 0..40, |_| {});
    world.publish(5);
    let mut state = Store::open(folder.path()).unwrap().1;
    state.begin_run(Reads::Stream, at(restart_ms));
    let federation_ms = restart_ms - 30_000;
    let mut events = Vec::new();
    for report in [Report::Time { federation_ms }, Report::Level] {
        state.apply(report, at(restart_ms), &mut events).unwrap();
    }
    for page in &world.pages {
        let report = Report::Pages(vec![verified(&world, &page.bytes)]);
        (state.apply(report, at(page.saved_ms.max(restart_ms)), &mut events)).unwrap();
    }
    let reported = events.iter().filter_map(|event| match event {
        Event::Page(page) => Some(page.header().number.0),
        _ => None,
    });
    assert_eq!(reported.collect::<Vec<_>>(), [41, 42, 43, 44]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_deleted_alert_is_left_in_the_files_of_an_inbox_that_has_many_pages() {
    // Whether SQLite leaves a copy behind depends on the rows' exact lengths.
    assert!((1..100).any(deletes_moved_alerts));
}

/// Returns whether there were any.
fn deletes_moved_alerts(seed: u64) -> bool {
    let mut world = World::new(seed, |settings| settings.pace = 40);
    let mut ids = Vec::new();
    for _ in 0..40 {
        for _ in 0..10 {
            let text_bytes = world.rng.random_range(30..400);
            ids.push(world.send(text_bytes));
        }
        world.publish(1);
    }
    let folder = stored_phone(&world);
    read(folder.path(), &world, 0..40, |_| {});
    let start = |id: &_| &world.sent[id].text.as_bytes()[..16];
    let file = fs::read(folder.path().join(COPIES[0])).unwrap();
    // SQLite has moved these between pages.
    ids.retain(|id| file.windows(16).filter(|it| *it == start(id)).count() > 1);
    if ids.is_empty() {
        return false;
    }
    Phone::open(folder.path()).unwrap().delete(&ids).unwrap();
    assert!(
        ids.iter()
            .all(|id| copies_of(folder.path(), start(id)) == 0)
    );
    true
}
