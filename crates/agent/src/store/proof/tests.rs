//! Seeded damage. Whatever the disk does, the store has exactly what was committed or says that it
//! may not, and it says so only if both copies were harmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::store::{Row, Store, Table, spares};
use crate::{Error, Lock};

const PAGE: usize = 4096;
const NUMBERS: u32 = 150;

#[derive(Serialize, Deserialize)]
struct Entry<const IS_ALERT: bool>(Vec<u8>);

impl<const IS_ALERT: bool> Row for Entry<IS_ALERT> {
    const TABLE: Table = if IS_ALERT {
        Table::Alerts
    } else {
        Table::People
    };
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    /// `None` is a row that the store reports as ruined.
    rows: BTreeMap<(bool, u32), Option<Vec<u8>>>,
    index: BTreeMap<u64, u32>,
}

fn lock() -> Lock {
    Lock::key([1; 32])
}

fn read(store: &Store) -> Result<Contents, Error> {
    let mut found = Contents::default();
    let mut keep = |key, row| {
        found.rows.insert(key, row);
        ControlFlow::Continue(())
    };
    store.scan(0, |at, it: Option<Entry<false>>| {
        keep((false, at), it.map(|it| it.0))
    })?;
    store.scan(0, |at, it: Option<Entry<true>>| {
        keep((true, at), it.map(|it| it.0))
    })?;
    for id in 0..NUMBERS.into() {
        found
            .index
            .extend(store.alert_number(id)?.map(|it| (id, it)));
    }
    Ok(found)
}

fn change(store: &Store, model: &mut Contents, rng: &mut StdRng) -> Result<(), Error> {
    let (is_alert, number) = (rng.random(), rng.random_range(0..NUMBERS));
    let bytes = vec![rng.random(); rng.random_range(1..300)];
    match rng.random_range(0..8) {
        0 => {
            let numbers = number..=number + 2;
            (model.rows).retain(|it, _| it.0 != is_alert || !numbers.contains(&it.1));
            match is_alert {
                true => store.delete::<Entry<true>>(numbers),
                false => store.delete::<Entry<false>>(numbers),
            }
        }
        1 => {
            model.index.insert(number.into(), bytes.len() as u32);
            store.index_alert(number.into(), bytes.len() as u32)
        }
        2 => {
            model.index.remove(&number.into());
            store.unindex_alert(number.into())
        }
        _ => {
            model.rows.insert((is_alert, number), Some(bytes.clone()));
            match is_alert {
                true => store.put(number, &Entry::<true>(bytes)),
                false => store.put(number, &Entry::<false>(bytes)),
            }
        }
    }
}

/// A store, what it holds, and its file after each commit.
struct History {
    dir: tempfile::TempDir,
    model: Contents,
    files: Vec<Vec<u8>>,
}

impl History {
    fn new(rng: &mut StdRng) -> (Self, Store) {
        let dir = tempfile::tempdir().unwrap();
        Store::create(dir.path(), &lock(), |_| Ok(())).unwrap();
        let store = Store::open(dir.path(), &lock()).unwrap();
        store.compact().unwrap();
        let (mut model, mut files) = (Contents::default(), Vec::new());
        for changes in [400, 1, 30, 3, 10, 1, 2] {
            let undone = store.transaction(|| {
                (0..5).try_for_each(|_| change(&store, &mut model.clone(), rng))?;
                Err::<(), _>(Error::Stopped)
            });
            assert!(undone.is_err());
            let work = || (0..changes).try_for_each(|_| change(&store, &mut model, rng));
            store.transaction(work).unwrap();
            files.push(std::fs::read(&store.path).unwrap());
        }
        (Self { dir, model, files }, store)
    }

    fn path(&self) -> PathBuf {
        self.dir.path().join("agent.db")
    }

    /// Harms one page, and says which it was.
    fn harm(&self, bytes: &mut [u8], rng: &mut StdRng) -> usize {
        let [at, other] = [(); 2].map(|()| rng.random_range(0..bytes.len() / PAGE) * PAGE);
        let old = &self.files[rng.random_range(0..self.files.len() - 1)];
        let is_changed = |at: &usize| old[*at..][..PAGE] != bytes[*at..][..PAGE];
        let changed = Vec::from_iter((0..old.len()).step_by(PAGE).filter(is_changed));
        match rng.random_range(0..6) {
            0 => bytes[at..][..PAGE].fill(0),
            1 => bytes.copy_within(other..other + PAGE, at),
            2 => bytes[at + rng.random_range(0..PAGE)] ^= 1 << rng.random_range(0..8),
            _ if changed.is_empty() => {}
            _ => {
                let at = changed[rng.random_range(0..changed.len())];
                bytes[at..][..PAGE].copy_from_slice(&old[at..][..PAGE]);
                return at;
            }
        }
        at
    }
}

/// As an agent starts. `true` comes with a store that asks for a review.
fn start(dir: &Path) -> Result<(Contents, bool), Error> {
    let once = || {
        let store = Store::open(dir, &lock())?;
        store.check_structure()?;
        store.reconcile()?;
        let found = (read(&store)?, store.has_lost_write()?);
        store.forget_lost_write()?;
        Ok(found)
    };
    once().or_else(|_: Error| {
        Store::salvage(dir, &lock(), |_| Ok(()))?;
        once()
    })
}

/// `LANTERN_HARMS=3000 cargo test-all -p lantern-agent any_harm -- --nocapture` prints the counts.
#[test]
fn any_harm_to_pages_leaves_the_store_exact_or_asking_for_a_review() {
    let trials = std::env::var("LANTERN_HARMS").map_or(30, |it| it.parse().unwrap());
    let mut outcomes = BTreeMap::<_, u32>::new();
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let history = History::new(rng).0;
        for trial in 0..trials {
            let (mut bytes, harms) = (history.files.last().unwrap().clone(), [1, 2, 6][trial % 3]);
            let pages = BTreeSet::from_iter((0..harms).map(|_| history.harm(&mut bytes, rng)));
            std::fs::write(history.path(), bytes).unwrap();
            let case = format!("seed {seed}, trial {trial}, at {pages:?}");
            let outcome = match start(history.dir.path()) {
                Ok((found, is_lost)) => {
                    let is_true = |(key, row): (_, &Option<_>)| {
                        row.is_none() || history.model.rows.get(key) == Some(row)
                    };
                    let is_exact = found.rows.keys().eq(history.model.rows.keys())
                        && found.rows.iter().all(is_true)
                        && found.index == history.model.index;
                    assert!(is_exact || is_lost, "{case}");
                    assert!(harms > 1 || found == history.model, "{case}");
                    assert!(
                        start(history.dir.path()).unwrap() == (found, false),
                        "{case}"
                    );
                    if is_lost { "review" } else { "whole" }
                }
                Err(_) => "restore",
            };
            assert!(harms > 1 || outcome == "whole", "{case}: {outcome}");
            *outcomes.entry((harms, outcome)).or_default() += 1;
        }
    }
    println!("{outcomes:?}");
    assert!(outcomes.contains_key(&(6, "review")) && outcomes.contains_key(&(6, "whole")));
}

#[test]
fn commits_that_both_copies_lose_whole_are_told_by_the_header() {
    let history = History::new(&mut StdRng::seed_from_u64(1)).0;
    let (last, earlier) = history.files.split_last().unwrap();
    for old in earlier {
        let mut bytes = old.clone();
        bytes[68..72].copy_from_slice(&last[68..72]);
        std::fs::write(history.path(), bytes).unwrap();
        assert!(start(history.dir.path()).unwrap().1);
    }
}

#[test]
fn an_open_store_gives_no_old_row_though_its_whole_file_is_put_back() {
    let (history, store) = History::new(&mut StdRng::seed_from_u64(1));
    std::fs::write(history.path(), &history.files[0]).unwrap();
    store.drop_cache();
    assert!(matches!(read(&store), Err(Error::Unreadable)));
    let mut store = store;
    store.rebuild(|_| Ok(())).unwrap();
    store.reconcile().unwrap();
    assert!(store.has_lost_write().unwrap());
    assert!(store.snapshot().unwrap().into_backup(0).is_err());
}

#[test]
fn no_backup_is_made_of_a_file_that_has_lost_a_write_unseen() {
    let (history, store) = History::new(&mut StdRng::seed_from_u64(1));
    store.snapshot().unwrap().into_backup(0).unwrap();
    std::fs::write(history.path(), &history.files[history.files.len() - 2]).unwrap();
    store.drop_cache();
    assert!(store.snapshot().and_then(|it| it.into_backup(0)).is_err());
}

#[test]
fn rows_between_ruined_pages_of_both_copies_are_kept() {
    let (history, store) = History::new(&mut StdRng::seed_from_u64(1));
    store.compact().unwrap();
    let mut bytes = std::fs::read(history.path()).unwrap();
    let places = Vec::from_iter(history.model.rows.keys().map(|&(is_alert, number)| {
        (if is_alert {
            Table::Alerts
        } else {
            Table::People
        })
        .place(number)
    }));
    let sealed = |place: &i64| spares::copy(&store.db, "rows", *place).unwrap().unwrap();
    let rows = Vec::from_iter(places.iter().map(sealed));
    drop(store);
    let holds = |bytes: &[u8], row: &Vec<u8>| bytes.windows(row.len()).any(|it| it == row);
    for page in bytes.chunks_mut(PAGE) {
        if [1, 2, 3]
            .iter()
            .any(|it| holds(page, &rows[it * rows.len() / 4]))
        {
            page.fill(0);
        }
    }
    let left = rows.iter().filter(|it| holds(&bytes, it)).count();
    std::fs::write(history.path(), bytes).unwrap();
    let (found, is_lost) = start(history.dir.path()).unwrap();
    assert!(is_lost && left < rows.len());
    assert_eq!(found.rows.len(), left);
}

#[test]
fn a_change_of_key_that_the_first_copy_lost_is_taken_from_the_second() {
    let (history, store) = History::new(&mut StdRng::seed_from_u64(1));
    let store = store.rekey(&Lock::key([2; 32])).unwrap();
    drop(store.rekey(&lock()).unwrap());
    let store = Store::open(history.dir.path(), &lock()).unwrap();
    let old = store.vault.wrap(&Lock::key([2; 32]));
    drop(store);
    let db = rusqlite::Connection::open(history.path()).unwrap();
    let triggers = rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
    db.set_db_config(triggers, false).unwrap();
    db.execute("UPDATE vault SET wrapped_key = ?", [old])
        .unwrap();
    drop(db);
    assert!(start(history.dir.path()).unwrap() == (history.model, false));
}

#[test]
fn one_that_the_second_copy_lost_leaves_no_key_under_the_old_passphrase() {
    let (_history, store) = History::new(&mut StdRng::seed_from_u64(1));
    let (sql, old) = ("UPDATE spare_vault SET wrapped_key = ?", Lock::key([2; 32]));
    store.db.execute(sql, [store.vault.wrap(&old)]).unwrap();
    store.reconcile().unwrap();
    assert!(crate::store::opening::wrapped_keys(&store.db).all(|it| !old.opens(&it)));
}
