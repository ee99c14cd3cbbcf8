//! A disk that flips bits harms only what it touches, and is reported.

mod pages;

use rand::RngExt;

use super::*;
use crate::{Concern, Person};

#[test]
fn one_flipped_bit_in_any_row_loses_nothing() {
    let mut bench = Bench::new(5);
    bench.send(to_all("hall")).unwrap();
    for (table, number) in [(Table::People, 2), (Table::Alerts, 0), (Table::Keys, 0)] {
        bench.worker().books.store.spoil(table, number, 0x10);
    }
    bench.restart();
    bench.drain();
    assert_eq!(bench.phones_with("hall"), 5);
    let warning = bench.warning(Concern::Damage).unwrap();
    assert!(warning.contains("nothing lost: 3"), "{warning}");
    bench.restart();
    assert_eq!(bench.warning(Concern::Damage), None);
}

#[test]
fn a_ruined_row_is_named_and_stops_nothing_else() {
    let mut bench = Bench::new(5);
    for text in ["first", "ruined", "last"] {
        bench.send(to_all(text)).unwrap();
    }
    for (table, number) in [(Table::People, 2), (Table::People, 4), (Table::Alerts, 1)] {
        bench.worker().books.store.spoil(table, number, 0xff);
    }
    bench.restart();
    bench.drain();
    let counts = ["first", "ruined", "last"].map(|text| bench.phones_with(text));
    assert_eq!(counts, [3, 0, 3]);
    let warning = bench.warning(Concern::Damage).unwrap();
    assert!(warning.contains(r#"2 (someone added after "1", someone added after "3")"#));
    assert!(warning.contains("had not gone: 1"), "{warning}");
    assert!(bench.backup().is_err());

    bench.worker().erase_damaged().unwrap();
    bench.restart();
    assert_eq!(bench.warning(Concern::Damage), None);
    assert!(bench.backup().is_ok());
    let newcomer = vec![Person::with_id("new".into())];
    bench.worker().upsert(newcomer).unwrap();
    assert_eq!(bench.worker().books.roster.number("new").unwrap(), 5);
}

#[test]
fn an_entry_that_is_ruined_under_a_running_agent_holds_only_her_merged_alert() {
    let mut bench = Bench::new(5);
    (0..5).for_each(|id| bench.put(&id.to_string(), "Ana", &[]));
    bench.drain();
    let alert = bench.sent(room::merged(to_all("{{name}}")));
    bench.worker().books.store.spoil(Table::People, 2, 0xff);
    bench.sent(to_all("hall"));
    bench.round(|_| true);
    bench.round(|_| true);
    assert_eq!(bench.phones_with("hall"), 5);
    let status = bench.worker().alert(alert).unwrap();
    assert_eq!((status.saved, &*status.held.unwrap().first[0].id), (4, "2"));
    assert_eq!(
        bench
            .worker()
            .people(&PeopleQuery::default())
            .unwrap()
            .people
            .len(),
        4
    );
    bench.worker().erase_damaged().unwrap();
    let status = bench.worker().alert(alert).unwrap();
    assert_eq!((status.state, status.dropped), (crate::State::Saved, 1));
}

#[test]
fn the_one_file_holds_every_accepted_alert_at_any_moment() {
    let mut bench = Bench::new(1);
    for nth in 0..20 {
        bench.send(to("0", &nth.to_string())).unwrap();
    }
    let crashed = TempDir::new().unwrap();
    std::fs::copy(
        bench.dir.path().join("agent.db"),
        crashed.path().join("agent.db"),
    )
    .unwrap();
    (bench.worker, bench.dir) = (None, crashed);
    bench.restart();
    bench.drain();
    assert_eq!(bench.texts("0").len(), 20);
}

/// `LANTERN_FLIPS=3000 cargo test-all -p lantern-agent any_flipped -- --nocapture` prints the fractions.
#[test]
fn any_flipped_bit_in_the_file_loses_nothing() {
    let mut bench = Bench::new(200);
    for nth in 0..20 {
        bench.send(to("0", &nth.to_string())).unwrap();
    }
    bench.worker = None;
    let path = bench.dir.path().join("agent.db");
    let sound = std::fs::read(&path).unwrap();
    let flips = std::env::var("LANTERN_FLIPS").map_or(150, |it| it.parse().unwrap());
    let mut outcomes = BTreeMap::<String, u32>::new();
    for nth in 0..flips {
        let mut damaged = sound.clone();
        // Half go to the header and the schema, which have no second copy.
        let place = [0..sound.len(), 0..sound.len(), 0..4096, 0..100][nth % 4].clone();
        let (at, bit) = (bench.rng.random_range(place), bench.rng.random_range(0..8));
        damaged[at] ^= 1 << bit;
        std::fs::write(&path, damaged).unwrap();
        let restarted = bench.try_restart().or_else(|damage| {
            bench.worker = None;
            let is_tried = matches!(
                damage,
                Error::Damaged(_) | Error::Unreadable | Error::UnknownFormat(_)
            );
            assert!(is_tried, "bit {bit} of byte {at}: {damage}");
            crate::interface::start::salvage(bench.dir.path(), &Lock::key(LOCK)).or(Err(damage))?;
            bench.try_restart()
        });
        let outcome = match restarted {
            Err(error) => panic!("bit {bit} of byte {at}: {error}"),
            Ok(()) => {
                let (status, worker) = (bench.status(), bench.worker.as_ref().unwrap());
                for number in worker.books.roster.enrolled() {
                    let phone = &bench.phones[worker.books.roster.id(number).unwrap()];
                    let pair =
                        unless_damaged(crate::roster::rows::pair(&worker.books.store, number));
                    assert!(pair.unwrap().is_some_and(|it| it == *phone.contact.pair()));
                }
                let is_whole = (status.enrolled, status.queued) == (200, 20);
                let is_reported = bench.warning(Concern::Damage).is_some();
                assert!(is_whole && bench.backup().is_ok(), "bit {bit} of byte {at}");
                bench
                    .worker()
                    .accept(vec![to_all("hall")])
                    .remove(0)
                    .unwrap();
                format!("whole: {is_whole}, reported: {is_reported}")
            }
        };
        *outcomes.entry(outcome).or_default() += 1;
        bench.worker = None;
    }
    println!("{outcomes:#?}");
    assert!(outcomes.contains_key("whole: true, reported: true"));
}

#[test]
fn a_page_that_is_ruined_under_a_running_agent_is_rebuilt_from_the_other_copy() {
    use std::os::unix::fs::FileExt;

    let mut bench = Bench::new(200);
    bench.drain();
    bench.send(to_all("hall")).unwrap();
    // The third page is the root of the first copy.
    let path = bench.dir.path().join("agent.db");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0xff; 4096], 2 * 4096).unwrap();
    bench.worker().books.store.drop_cache();
    assert!(bench.worker().person("7").is_err());
    bench.worker().step(Vec::new());
    assert_eq!(bench.status().problems[0].kind, Concern::Store);
    bench.worker().books.health.reload_at = Some(std::time::Instant::now());
    bench.drain();
    assert_eq!(bench.phones_with("hall"), 200);
    bench.send(to_all("park")).unwrap();
    bench.restart();
    bench.drain();
    assert_eq!(bench.phones_with("park"), 200);
}

#[test]
fn a_flipped_bit_in_the_index_hides_no_alert_and_frees_no_key() {
    let mut bench = Bench::new(1);
    let drafts = ["kept", "erased"].map(|it| steps::keyed(it, to_all(it)));
    let [kept, erased] = drafts.clone().map(|it| bench.sent(it));
    bench.drain();
    bench.worker().erase(&[erased]).unwrap();
    bench.worker().books.store.compact().unwrap();
    bench.worker = None;
    let path = bench.dir.path().join("agent.db");
    let db = rusqlite::Connection::open(&path).unwrap();
    let mut tags = db.prepare("SELECT tag FROM alert_tags").unwrap();
    let found = tags.query_map([], |row| row.get(0)).unwrap();
    let found: Vec<Vec<u8>> = found.map(Result::unwrap).collect();
    drop(tags);
    drop(db);
    let sound = std::fs::read(&path).unwrap();
    let places = (0..sound.len()).filter(|at| found.iter().any(|it| sound[*at..].starts_with(it)));
    // The byte before a tag is the type of its number, which for 0 and 1 is all of it.
    let places = Vec::from_iter(places.flat_map(|at| [at - 1, at + 15]));
    assert!(places.len() >= 4);
    for at in places {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        bench.restart();
        assert_eq!(bench.alert(kept).text, "kept");
        assert!(bench.send(drafts[0].clone()).unwrap().repeat);
        let again = bench.send(drafts[1].clone()).unwrap();
        assert_eq!((again.alert, again.repeat), (erased, true));
        bench.worker = None;
    }
}

#[test]
fn a_file_that_ends_inside_a_long_alert_is_rebuilt_from_the_other_copy() {
    let mut bench = Bench::new(1);
    let text = hex::encode(Vec::from_iter((0..2000).map(|_| bench.rng.random::<u8>())));
    bench.send(to("0", &text)).unwrap();
    bench.worker().books.store.compact().unwrap();
    bench.worker = None;
    let path = bench.dir.path().join("agent.db");
    let sound = std::fs::read(&path).unwrap();
    std::fs::write(&path, &sound[..sound.len() - 4000]).unwrap();
    let refused = bench.try_restart();
    assert!(matches!(refused, Err(Error::Unreadable)), "{refused:?}");
    bench.worker = None;
    crate::interface::start::salvage(bench.dir.path(), &Lock::key(LOCK)).unwrap();
    bench.restart();
    assert_eq!(bench.status().queued, 1);
}

#[test]
fn a_damaged_root_of_the_first_copy_is_damage_and_no_lack_of_a_directory() {
    let mut bench = Bench::new(120);
    bench.worker().flush();
    bench.worker = None;
    let path = bench.dir.path().join("agent.db");
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'rows'";
    let root: u32 = rusqlite::Connection::open(&path)
        .unwrap()
        .query_row(sql, [], |it| it.get(0))
        .unwrap();
    let (mut bytes, start) = (std::fs::read(&path).unwrap(), |page| {
        (page as usize - 1) * 4096
    });
    let leaf = u32::from_be_bytes(bytes[start(root)..].as_chunks().0[2]);
    bytes.copy_within(start(leaf)..start(leaf + 1), start(root));
    std::fs::write(path, bytes).unwrap();
    let refusal = bench.try_restart();
    assert!(
        matches!(refusal, Err(Error::Unreadable | Error::Damaged(_))),
        "{refusal:?}"
    );
}

impl Bench {
    /// Stops the agent, and changes its file.
    fn tamper(&mut self, sql: &str) {
        self.worker = None;
        let db = rusqlite::Connection::open(self.dir.path().join("agent.db")).unwrap();
        let old = self.dir.path().join("old.db");
        db.execute("ATTACH ? AS old", [old.to_str()]).unwrap();
        let triggers = rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
        db.set_db_config(triggers, false).unwrap();
        db.execute_batch(sql).unwrap();
    }

    fn keep_old_file(&self) {
        let [old, new] = ["old.db", "agent.db"].map(|it| self.dir.path().join(it));
        std::fs::copy(new, old).unwrap();
    }

    /// It has cancelled an alert, and `old.db` is from before that.
    fn after_a_cancel() -> Self {
        let mut bench = Bench::new(1);
        let alert = bench.sent(to_all("wrong"));
        bench.keep_old_file();
        bench.worker().cancel(alert).unwrap();
        bench
    }

    fn assert_is_held_for_a_lost_write(&mut self) {
        for _ in 0..2 {
            self.round(|_| true);
            assert_eq!(self.phones_with("wrong"), 0);
            assert!(self.status().needs_review);
            let warning = self.warning(Concern::Damage).unwrap();
            assert!(!warning.contains("nothing lost"), "{warning}");
            assert!(!warning.contains("All else goes on"), "{warning}");
            let redo = self.worker().review().unwrap().unwrap().redo.concat();
            assert!(
                redo.contains("Check the text") && !redo.contains("backup"),
                "{redo}"
            );
            self.restart();
        }
        let decisions = crate::Decisions {
            other_alerts: Some(crate::AlertDecision::Cancel),
            ..Default::default()
        };
        self.worker().confirm(decisions).unwrap();
        self.worker().erase_damaged().unwrap();
        self.restart();
        assert!(!self.status().needs_review && self.warning(Concern::Damage).is_none());
        self.sent(to_all("right"));
        self.drain();
        assert_eq!(self.texts("0"), ["right"]);
    }
}

fn undo(table: &str) -> String {
    format!("INSERT OR REPLACE INTO {table} SELECT * FROM old.{table} WHERE place >> 32 IN (5, 9)")
}

const COPIES: [&str; 2] = ["rows", "spare_rows"];

/// What may come between the damage and the next start.
const MEANWHILE: [fn(&Bench); 3] = [
    |_| (),
    |it| crate::interface::start::salvage(it.dir.path(), &Lock::key(LOCK)).unwrap(),
    |it| Agent::change_lock(it.dir.path(), &Lock::key(LOCK), &Lock::key(LOCK)).unwrap(),
];

#[test]
fn a_write_that_one_copy_has_lost_is_taken_from_the_other() {
    for (table, meanwhile) in COPIES
        .iter()
        .flat_map(|it| MEANWHILE.map(|then| (it, then)))
    {
        let lone = format!("DELETE FROM {table} WHERE place >> 32 = 5");
        let whole = format!("DELETE FROM {table}; INSERT INTO {table} SELECT * FROM old.{table}");
        for sql in [undo(table), lone, whole] {
            let mut bench = Bench::after_a_cancel();
            bench.tamper(&sql);
            meanwhile(&bench);
            bench.restart();
            let alerts = bench.worker().alerts(&Default::default()).unwrap().alerts;
            assert_eq!(alerts[0].state, crate::State::Cancelled);
            bench.sent(to_all("right"));
            bench.drain();
            assert_eq!(bench.texts("0"), ["right"]);
        }
    }
}

#[test]
fn an_alert_stays_unsent_though_both_copies_have_lost_its_cancelling() {
    for meanwhile in MEANWHILE {
        let mut bench = Bench::after_a_cancel();
        bench.tamper(&COPIES.map(undo).join(";"));
        meanwhile(&bench);
        bench.restart();
        (0..20).for_each(|_| bench.round(|_| true));
        bench.assert_is_held_for_a_lost_write();
    }
}

#[test]
fn a_running_agent_notices_a_lost_write_when_it_reads_the_row() {
    let mut bench = Bench::after_a_cancel();
    let path = bench.dir.path().join("agent.db");
    let mut with_flat = |flat: &str| {
        let mut person = bench.worker().person("0").unwrap().person;
        person.fields.insert("flat".into(), flat.into());
        bench.worker().upsert(vec![person]).unwrap();
        bench.worker().books.store.compact().unwrap();
        bench
            .worker()
            .books
            .store
            .sealed_rows(Table::People)
            .remove(0)
    };
    let (old, new) = (with_flat("1"), with_flat("2"));
    let lose_in_one_more_copy = |bench: &mut Bench| {
        let mut bytes = std::fs::read(&path).unwrap();
        let at = bytes.windows(new.len()).position(|it| it == new).unwrap();
        bytes[at..][..new.len()].copy_from_slice(&old);
        std::fs::write(&path, bytes).unwrap();
        bench.worker().books.store.drop_cache();
        bench.worker().person("0")
    };
    let person = lose_in_one_more_copy(&mut bench).unwrap().person;
    assert_eq!(person.fields["flat"], "2");
    assert!(lose_in_one_more_copy(&mut bench).is_err());
    bench.worker().step(Vec::new());
    bench.assert_is_held_for_a_lost_write();
}

#[test]
fn an_erased_alert_does_not_come_back_unnoticed() {
    for meanwhile in MEANWHILE {
        for tables in [&COPIES[..1], &COPIES[1..], &COPIES] {
            let mut bench = Bench::new(1);
            let alert = bench.sent(to_all("erased"));
            bench.drain();
            bench.keep_old_file();
            bench.worker().erase(&[alert]).unwrap();
            for table in tables {
                bench.tamper(&format!(
                    "INSERT INTO {table} SELECT * FROM old.rows WHERE place >> 32 = 5"
                ));
            }
            meanwhile(&bench);
            bench.restart();
            let is_back = !bench
                .worker()
                .books
                .store
                .sealed_rows(Table::Alerts)
                .is_empty();
            let in_both = tables.len() == 2;
            assert_eq!((is_back, bench.status().needs_review), (in_both, in_both));
        }
    }
}

#[test]
fn an_index_that_both_copies_have_lost_is_made_again_and_reviewed() {
    let mut bench = Bench::new(1);
    let alert = bench.sent(to_all("sent"));
    bench.drain();
    bench.tamper("DELETE FROM alert_tags; DELETE FROM spare_tags");
    bench.restart();
    assert!(bench.status().needs_review);
    assert_eq!(bench.alert(alert).text, "sent");
}

#[test]
fn an_index_that_is_lost_under_a_running_agent_frees_no_key_and_stops_no_cancel() {
    let mut bench = Bench::new(1);
    let drafts = ["once", "cancelled"].map(|it| steps::keyed(it, to_all(it)));
    let [once, cancelled] = drafts.clone().map(|it| bench.sent(it));
    bench.worker().books.store.lose_index();
    assert_eq!(bench.send(drafts[0].clone()).unwrap().alert, once);
    let is_cancelled = bench.worker().cancel(cancelled).is_ok();
    bench.drain();
    assert_eq!((is_cancelled, bench.texts("0")), (true, vec!["once"]));
    bench.restart();
    assert!(bench.status().needs_review);
}

#[test]
fn a_row_under_a_damaged_number_is_not_taken_for_the_one_that_belongs_there() {
    for table in ["rows", "spare_rows"] {
        // The lineage and the mark of a change of key, which are read before the copies are compared.
        for place in ["(1 << 32) + 1", "(20 << 32) + 2"] {
            let mut bench = Bench::new(1);
            bench.tamper(&format!(
                "UPDATE {table} SET place = {place} WHERE place = 1 << 32"
            ));
            let store = crate::store::Store::open(bench.dir.path(), &Lock::key(LOCK)).unwrap();
            assert!(!store.has_lost_write().unwrap());
            drop(store);
            bench.restart();
            assert!(
                bench
                    .warning(Concern::Damage)
                    .unwrap()
                    .contains("nothing lost")
            );
            bench.sent(to_all("right"));
            bench.drain();
            assert_eq!(bench.texts("0"), ["right"]);
        }
    }
}

#[test]
fn nor_does_a_damaged_number_in_one_copy_cost_the_directory() {
    let first = ((Table::Directories as i64) << 32) + 1;
    for (from, to) in [
        (first, first + 2),
        (first, first + (64 << 32)),
        (1_i64 << 32, first - 1),
    ] {
        let mut bench = Bench::new(1);
        bench.tamper(&format!(
            "UPDATE rows SET place = {to} WHERE place = {from}"
        ));
        bench.restart();
        bench.sent(to_all("right"));
        bench.drain();
        assert_eq!(bench.texts("0"), ["right"]);
    }
}

#[test]
fn a_rebuild_keeps_the_rows_of_two_sound_copies_that_each_lack_one() {
    let mut bench = Bench::new(1);
    let alerts =
        ["first", "second"].map(|text| bench.sent(super::steps::later(to_all(text), 3_600_000)));
    bench.tamper("DELETE FROM rows WHERE place = 5 << 32; DELETE FROM spare_rows WHERE place = (5 << 32) + 1");
    crate::interface::start::salvage(bench.dir.path(), &Lock::key(LOCK)).unwrap();
    bench.restart();
    assert!(!bench.status().needs_review);
    for alert in alerts {
        assert_eq!(bench.alert(alert).state, crate::State::Scheduled);
    }
}

#[test]
fn a_page_that_is_out_of_order_is_not_taken_for_a_lost_write() {
    let mut bench = Bench::new(1);
    let mut all = bench.worker().books.listing.directories.clone();
    for _ in 0..2 {
        let next = all.latest().taking_effect(all.latest().activation.next());
        let next = all
            .latest()
            .successor_with(next)
            .sign(&bench.local.federation);
        all.add(next.unwrap()).unwrap();
    }
    bench.worker = None;
    Agent::join(bench.dir.path(), &all, &Lock::key(LOCK)).unwrap();
    let path = bench.dir.path().join("agent.db");
    let whole = std::fs::read(&path).unwrap();
    // The first directory's place, as SQLite writes it. A flip there leaves its page out of order.
    let is_place = |at: &usize| whole[*at..].starts_with(&[0xa0, 0x80, 0x80, 0x80, 1]);
    let mut broken = 0;
    for at in (0..whole.len()).filter(is_place) {
        for bit in 0..40 {
            let mut bytes = whole.clone();
            bytes[at + bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            if let Ok(mut store) = crate::store::Store::open(bench.dir.path(), &Lock::key(LOCK))
                && store.check_structure().is_err()
            {
                store.clear_fault();
                drop(device::directories(&store));
                assert!(!matches!(store.has_lost_write(), Ok(true)), "{at} {bit}");
                broken += 1;
            }
        }
    }
    assert!(broken > 0);
}

#[test]
fn a_rebuild_keeps_a_row_whose_number_is_damaged_in_one_copy() {
    let is_kept = |table: &str| {
        let mut bench = Bench::new(1);
        let alert = bench.sent(super::steps::later(to_all("kept"), 3_600_000));
        bench.tamper(&format!(
            "UPDATE {table} SET place = place + 2 WHERE place = 5 << 32"
        ));
        crate::interface::start::salvage(bench.dir.path(), &Lock::key(LOCK)).unwrap();
        bench.restart();
        bench.worker().alert(alert).is_ok()
    };
    assert!(is_kept("spare_rows"));
    assert!(is_kept("rows"));
}
