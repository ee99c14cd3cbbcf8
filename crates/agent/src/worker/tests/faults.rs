//! Each read, write and sync of a piece of work fails in turn. The agent must then do what one
//! that was restarted does.

mod requests;

use std::ops::Range;

use rustix::io::Errno;

use super::steps::{correction, later};
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::store::bad_disk::BadDisk;
use crate::{AlertsQuery, Concern, Person, Refusal};

/// What the organizer can see of the roster and the outbox, from memory where it is kept there.
fn view(bench: &mut Bench) -> String {
    let query = AlertsQuery {
        before: None,
        limit: 100,
        open: false,
        lately: false,
    };
    let (status, worker) = (bench.status(), bench.worker());
    let alerts = worker.alerts(&query).unwrap().alerts;
    let alerts = Vec::from_iter(alerts.iter().map(|it| (it.alert, it.state)));
    let people = worker.people(&PeopleQuery::default()).unwrap().people;
    let counts = (status.people, status.enrolled, status.queued);
    serde_json::json!([alerts, people, worker.books.roster.groups(), counts]).to_string()
}

fn member(id: &str, groups: &[&str]) -> Person {
    Person {
        name: format!("Member {id}"),
        groups: groups.iter().map(|it| it.to_string()).collect(),
        ..Person::with_id(id.into())
    }
}

/// Does `work` while the calls in `failing` fail, and `None` if it makes fewer.
fn under_fault<T>(
    failing: Range<u32>,
    error: Errno,
    work: impl Fn(&mut Bench) -> Result<T, Error>,
) -> Option<(Bench, Result<T, Error>)> {
    let mut bench = Bench::new(3);
    let people = ["0", "1", "2"].map(|id| steps::same(member(id, &["strike"])));
    bench.worker().upsert(people.into()).unwrap();
    bench.drain();
    bench.worker().flush();
    bench.worker().books.store.drop_cache();
    let disk = BadDisk::new(bench.dir.path(), failing, error);
    let outcome = work(&mut bench);
    bench.worker().step(Vec::new());
    disk.has_failed().then_some(())?;
    drop(disk);
    bench.worker().books.health.reload_at = None;
    bench.worker().step(Vec::new());
    bench.worker().flush();
    Some((bench, outcome))
}

/// One call fails, or it and all after it. A caller who got an error tries again, and `check` then
/// sees what phones got.
fn at_every_call<T>(work: impl Fn(&mut Bench) -> Result<T, Error>, check: impl Fn(&mut Bench)) {
    for length in [1, 1000] {
        let mut errors = 0;
        for first in 0.. {
            let Some((mut bench, outcome)) = under_fault(first..first + length, Errno::IO, &work)
            else {
                break;
            };
            println!("{length} from call {first}: {:?}", outcome.as_ref().err());
            if outcome.is_err() {
                errors += 1;
                work(&mut bench).unwrap();
            }
            bench.drain();
            check(&mut bench);
            bench.worker().flush();
            let before = view(&mut bench);
            assert_eq!(bench.warning(Concern::Damage), None);
            bench.restart();
            assert_eq!(before, view(&mut bench));
        }
        assert!(errors > 5, "the disk hardly failed");
    }
}

fn readers_of_the_group(bench: &mut Bench) -> Vec<String> {
    let draft = Draft {
        to: Audience::Group("strike".into()),
        ..to_all("secret")
    };
    bench.send(draft).unwrap();
    bench.drain();
    let has_it = |id: &&String| bench.texts(id).contains(&"secret");
    bench.phones.keys().filter(has_it).cloned().collect()
}

#[test]
fn an_alert_that_was_accepted_goes_whichever_call_failed() {
    let send = |bench: &mut Bench| {
        bench.send(Draft {
            key: Some("once".into()),
            ..to_all("fire")
        })
    };
    at_every_call(send, |bench| {
        assert_eq!(bench.phones_with("fire"), 3);
        assert_eq!(readers_of_the_group(bench), ["0", "1", "2"]);
    });
}

#[test]
fn someone_who_left_a_group_gets_none_of_its_alerts_whichever_call_failed() {
    at_every_call(
        |bench| bench.worker().upsert(vec![member("1", &[])]),
        |bench| assert_eq!(readers_of_the_group(bench), ["0", "2"]),
    );
}

#[test]
fn a_phone_that_was_cut_off_is_told_and_gets_no_more_whichever_call_failed() {
    at_every_call(
        |bench| bench.worker().cut_off(vec!["1".into()], None),
        |bench| {
            assert_eq!(readers_of_the_group(bench), ["0", "2"]);
            assert!(bench.phones["1"].notices.len() > bench.phones["0"].notices.len());
        },
    );
}

#[test]
fn an_invitation_leaves_her_details_and_her_phone_whichever_call_failed() {
    at_every_call(
        |bench| bench.worker().invite(vec!["1".into()], false),
        |bench| {
            let listed = bench.worker().person("1").unwrap();
            assert_eq!(listed.person, member("1", &["strike"]));
            assert_eq!(readers_of_the_group(bench), ["0", "1", "2"]);
        },
    );
}

#[test]
fn a_used_up_quota_is_a_full_disk() {
    let mut bench = Bench::new(1);
    bench.drain();
    bench.worker().people(&PeopleQuery::default()).unwrap();
    let _disk = BadDisk::new(bench.dir.path(), 0..1, Errno::DQUOT);
    let refusal = bench.send(to_all("hall"));
    assert!(matches!(refusal, Err(Error::Refused(Refusal::DiskFull))));
}

#[test]
fn a_stopped_agents_backup_needs_no_write_to_its_disk() {
    for error in [Errno::NOSPC, Errno::ROFS] {
        let mut bench = Bench::new(3);
        bench.worker = None;
        let [crashed, stick, new] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        // The disk failed in a commit, which only the journal can undo.
        let db = rusqlite::Connection::open(bench.dir.path().join("agent.db")).unwrap();
        db.execute_batch("BEGIN; DELETE FROM rows; DELETE FROM spare_rows")
            .unwrap();
        db.cache_flush().unwrap();
        for name in ["agent.db", "agent.db-journal"] {
            std::fs::copy(bench.dir.path().join(name), crashed.path().join(name)).unwrap();
        }
        let (disk, lock) = (BadDisk::unwritable(crashed.path(), error), Lock::key(LOCK));
        let mut backup = Agent::backup_folder(crashed.path(), &lock, stick.path()).unwrap();
        assert!(disk.has_failed());
        assert_eq!(stick.path().read_dir().unwrap().count(), 0);
        let path = stick.path().join("backup");
        crate::store::staging::save(&mut backup, &path, false).unwrap();
        assert_eq!(
            Agent::restore(&path, new.path(), &lock, None)
                .unwrap()
                .people,
            3
        );
    }
}

fn unnoted_backup(bench: &mut Bench) -> Vec<u8> {
    let (stick, mut backup) = (tempfile::tempdir().unwrap(), Vec::new());
    bench.worker = None;
    let disk = BadDisk::unwritable(bench.dir.path(), Errno::NOSPC);
    let mut file = Agent::backup_folder(bench.dir.path(), &Lock::key(LOCK), stick.path()).unwrap();
    std::io::copy(&mut file, &mut backup).unwrap();
    drop(disk);
    bench.restart();
    backup
}

fn restore_to_send(bench: &mut Bench, backup: &[u8]) {
    (bench.worker, bench.dir) = (None, restore::restored(backup, None).unwrap());
    bench.restart();
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Send),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
}

#[test]
fn an_alert_from_such_a_backup_can_be_corrected_at_once() {
    let mut bench = Bench::new(20);
    let wrong = bench.sent(to_all("wrong"));
    let backup = unnoted_backup(&mut bench);
    restore_to_send(&mut bench, &backup);
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert!((bench.phones.keys()).all(|id| bench.unmarked(id) == ["right"]));
}

#[test]
fn a_queued_correction_goes_from_a_backup_that_its_store_could_not_note() {
    let mut bench = Bench::new(20);
    let wrong = bench.sent(to_all("wrong"));
    bench.drain();
    bench.sent(correction(wrong, "right"));
    let backup = unnoted_backup(&mut bench);
    restore_to_send(&mut bench, &backup);
    bench.drain();
    let phones = bench.phones_with("right");
    assert_eq!(phones, 20);
}

#[test]
fn a_backup_that_its_store_could_not_note_sends_no_old_text_unmarked() {
    let mut bench = Bench::new(20);
    let to_come = bench.sent(later(to_all("to come"), 3_600_000));
    let wrong = bench.sent(to_all("wrong"));
    let backup = unnoted_backup(&mut bench);
    bench.sent(correction(wrong, "right"));
    bench.drain();
    restore_to_send(&mut bench, &backup);
    bench.drain();
    assert!((bench.phones.keys()).all(|id| bench.unmarked(id) == ["right"]));
    let states = [wrong, to_come].map(|it| bench.alert(it).state);
    assert_eq!(states, [crate::State::Saved, crate::State::Scheduled]);
    assert_eq!(bench.alert(to_come).expires_ms, None);
    bench.sent(correction(wrong, "again"));
    bench.drain();
    assert!((bench.phones.keys()).all(|id| bench.unmarked(id) == ["again"]));
}

/// The old store runs on after the restore, and corrects an alert that has started meanwhile.
fn successor_sends_the_old_text_unmarked(back_up: fn(&mut Bench) -> Vec<u8>) -> bool {
    SKIPPED_MS.set(0);
    let mut bench = Bench::new(20);
    let wrong = bench.sent(later(to_all("wrong"), 3_600_000));
    let successor = restore::restored(&back_up(&mut bench), None).unwrap();
    SKIPPED_MS.set(3_700_000);
    bench.restart();
    let now_ms = bench.worker().books.clock.wall_ms();
    bench.round = bench.local.directory.settings.round_at(now_ms);
    for _ in 0..10 {
        if bench.alert(wrong).state == crate::State::Scheduled {
            bench.round(|_| true);
        }
    }
    assert_ne!(bench.alert(wrong).state, crate::State::Scheduled);
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert_eq!(bench.texts("0"), ["right"]);
    (bench.worker, bench.dir) = (None, successor);
    bench.restart();
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Send),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    bench.round(|_| true);
    bench.drain();
    assert_eq!(bench.phones_with("wrong"), 20);
    (bench.phones.keys()).any(|id| bench.unmarked(id) != ["right"])
}

#[test]
fn a_correction_marks_what_falls_due_after_an_unnoted_backup_is_restored() {
    let noted = |bench: &mut Bench| bench.backup().unwrap();
    assert!(!successor_sends_the_old_text_unmarked(noted));
    let is_unmarked = successor_sends_the_old_text_unmarked(unnoted_backup);
    assert!(!is_unmarked);
}

#[test]
fn a_backup_names_its_own_disk_if_that_fills_up_and_leaves_nothing_there() {
    let mut bench = Bench::new(3);
    bench.worker = None;
    let _own = BadDisk::unwritable(bench.dir.path(), Errno::ROFS);
    for first in 0.. {
        let stick = tempfile::tempdir().unwrap();
        let disk = BadDisk::new(stick.path(), first..u32::MAX, Errno::NOSPC);
        let outcome = Agent::backup_folder(bench.dir.path(), &Lock::key(LOCK), stick.path());
        assert_eq!(stick.path().read_dir().unwrap().count(), 0);
        assert!(!matches!(outcome, Err(Error::Refused(Refusal::DiskFull))));
        if !disk.has_failed() {
            return drop(outcome.unwrap());
        }
    }
}

#[test]
fn a_running_agents_backup_needs_no_write_to_its_disk() {
    for error in [Errno::NOSPC, Errno::ROFS] {
        let mut bench = Bench::new(3);
        bench.sent(to_all("hall"));
        let disk = BadDisk::unwritable(bench.dir.path(), error);
        bench.round(|_| true);
        let backup = bench.backup().unwrap();
        assert!(disk.has_failed() && bench.status().backup.last_ms.is_some());
        drop(disk);
        (bench.worker, bench.dir) = (None, restore::restored(&backup, None).unwrap());
        bench.restart();
        assert_eq!(bench.status().enrolled, 3);
        assert_eq!(bench.worker().review().unwrap().unwrap().alerts_total, 1);
    }
}

/// A limit, in docs/threat-model.md.
#[test]
fn an_erased_row_leaves_the_files_and_reaches_freed_blocks_only_sealed() {
    let mut bench = Bench::new(1);
    bench.drain();
    let mut person = bench.worker().person("0").unwrap().person;
    person.fields.insert("flat".into(), "Elm Court".into());
    bench.worker().upsert(vec![person]).unwrap();
    bench.drain();
    let [row] = (bench
        .worker()
        .books
        .store
        .sealed_rows(Table::People)
        .try_into())
    .unwrap();
    let disk = BadDisk::new(bench.dir.path(), 0..0, Errno::IO);
    bench.worker().remove(vec!["0".into()]).unwrap();
    bench.drain();
    let holds_it = |bytes: &[u8]| bytes.windows(row.len()).any(|it| it == row);
    assert!(!holds_it(&bench.disk()));
    assert!(holds_it(&disk.freed()));
    assert!(!disk.freed().windows(9).any(|it| it == b"Elm Court"));
}

#[test]
fn no_step_of_a_backup_grows_with_the_store_and_it_has_what_was_done_between_them() {
    let mut bench = Bench::new(10_000);
    bench.worker().flush();
    let (mut copying, mut steps) = (bench.worker().begin_copy().unwrap(), 0);
    let (snapshot, mark) = loop {
        let disk = BadDisk::new(bench.dir.path(), 300..300, Errno::IO);
        let copied = bench.worker().copy_slice(&mut copying).unwrap();
        assert!(!disk.has_failed());
        drop(disk);
        steps += 1;
        match (copied, steps) {
            (Some(copied), _) => break copied,
            (None, 3) => bench.worker().remove(vec!["0".into()]).unwrap(),
            (None, 6) => _ = bench.send(to_all("hall")),
            (None, _) => {}
        }
    };
    let mut backup = Vec::new();
    std::io::copy(&mut snapshot.into_backup(mark.at_ms).unwrap(), &mut backup).unwrap();
    (bench.worker, bench.dir) = (None, restore::restored(&backup, None).unwrap());
    bench.restart();
    assert_eq!(bench.status().enrolled, 9_999);
    assert_eq!(bench.worker().review().unwrap().unwrap().alerts_total, 1);
}

/// No chore runs while the store cannot be written, so the copy would keep the disk full for good.
#[test]
fn an_unfinished_automatic_backup_gives_its_room_back_when_the_store_needs_it() {
    let (mut bench, stick) = (Bench::new(3_000), tempfile::tempdir().unwrap());
    let copies = |bench: &Bench| {
        let names = bench.dir.path().read_dir().unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        (names.filter(|it| it.ends_with(lantern_protocol::files::PARTIAL))).count()
    };
    let preferences = crate::Preferences {
        backup_folder: Some(stick.path().into()),
        ..Default::default()
    };
    bench.worker().set_preferences(preferences).unwrap();
    bench.worker().back_up().unwrap();
    assert_eq!(copies(&bench), 1);
    (bench.worker().books.health).handle_step(Err(Error::Refused(Refusal::DiskFull)));
    bench.worker().flush();
    assert_eq!(
        (
            copies(&bench),
            bench.worker().books.store.triggers_of_copies()
        ),
        (0, 0)
    );
}

#[test]
fn a_backup_is_whole_although_the_stores_key_changes_between_its_slices() {
    let mut bench = Bench::new(3_000);
    bench.sent(to("0", "hall"));
    let mut copying = bench.worker().begin_copy().unwrap();
    assert!(bench.worker().copy_slice(&mut copying).unwrap().is_none());
    let store = bench.worker.take().unwrap().books.store;
    let store = store.rekey(&Lock::key(LOCK)).unwrap();
    let mut slices = std::iter::repeat_with(|| store.copy_slice(&mut copying).unwrap());
    let mut file = (slices.find_map(|it| it).unwrap().into_backup(0)).unwrap();
    let mut backup = Vec::new();
    std::io::copy(&mut file, &mut backup).unwrap();
    restore_to_send(&mut bench, &backup);
    assert_eq!(bench.status().enrolled, 3_000);
    bench.drain();
    assert_eq!(bench.texts("0"), ["hall"]);
}
