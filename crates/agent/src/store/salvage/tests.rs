use std::os::unix::fs::FileExt;

use super::*;
use crate::Outage;
use crate::store::Table;

const ONE_COPY: &str = "
        DELETE FROM rows WHERE place = 0 OR place >> 32 = 20;
        DROP TRIGGER row_added; DROP TRIGGER row_changed; DROP TRIGGER row_deleted;
        DROP TRIGGER key_added; DROP TRIGGER key_changed;
        DROP TABLE spare_rows; DROP TABLE spare_vault;";

/// A store whose first table has lost all but one leaf, which was written over its root.
fn with_a_misplaced_block(then: &str) -> (tempfile::TempDir, Lock) {
    with_rows(Table::Outages, then, |bytes, root, leaf| {
        bytes.copy_within(leaf..leaf + 4096, root)
    })
}

/// `damage` is given the file, and where its first table's root and last leaf begin.
fn with_rows(
    table: Table,
    then: &str,
    damage: impl FnOnce(&mut [u8], usize, usize),
) -> (tempfile::TempDir, Lock) {
    let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
    let fill = |store: &Store| {
        (0..40).try_for_each(|number| {
            let place = table.place(number);
            let sealed = store.vault.seal(&place.to_be_bytes(), vec![0; 500]);
            file::write_row(&store.db, place, &sealed)
        })?;
        Ok(store.proof.borrow_mut().recount(&store.db, &store.vault)?)
    };
    Store::create(dir.path(), &lock, fill).unwrap();
    let path = dir.path().join(file::NAME);
    let db = file::connect(&path).unwrap();
    db.execute_batch(then).unwrap();
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'rows'";
    let root: u32 = db.query_row(sql, [], |row| row.get(0)).unwrap();
    drop(db);
    let (mut bytes, start) = (std::fs::read(&path).unwrap(), |page| {
        (page as usize - 1) * 4096
    });
    let leaf = u32::from_be_bytes(bytes[start(root)..].as_chunks().0[2]);
    damage(&mut bytes, start(root), start(leaf));
    std::fs::write(path, bytes).unwrap();
    (dir, lock)
}

#[test]
fn a_table_that_is_sound_but_cut_short_gives_way_to_the_other() {
    let (dir, lock) = with_a_misplaced_block("");
    let has_all = |new: &Store| {
        assert!(!new.has_lost_write()? && new.all::<Outage>()?.len() == 40);
        Ok(())
    };
    Store::salvage(dir.path(), &lock, has_all).unwrap();
}

#[test]
fn so_it_does_if_the_other_has_lost_a_leaf() {
    let (dir, lock) = with_rows(Table::Outages, "VACUUM", |bytes, root, leaf| {
        bytes.copy_within(leaf..leaf + 4096, root);
        let others = bytes.len() - 3 * 4096;
        bytes[others..][..4096].fill(0);
    });
    let has_most = |new: &Store| {
        new.get::<Outage>(0)?;
        assert!(new.has_lost_write()?);
        assert_eq!(new.all::<Outage>()?.len(), 33);
        Ok(())
    };
    Store::salvage(dir.path(), &lock, has_most).unwrap();
}

#[test]
fn a_store_that_had_one_copy_is_not_called_whole() {
    let (dir, lock) = with_a_misplaced_block(&format!("{ONE_COPY} PRAGMA user_version = 11"));
    drop(Store::open(dir.path(), &lock));
    let is_told = |new: &Store| {
        assert!(new.has_lost_write()?);
        Ok(())
    };
    Store::salvage(dir.path(), &lock, is_told).unwrap();
}

/// The lengths of the alerts that are rebuilt from a store of format 8, in which each had 500 bytes.
fn upgraded_after(damage: impl FnOnce(&mut [u8], usize, usize)) -> Vec<usize> {
    let sql = format!("{ONE_COPY} DROP TABLE spare_tags; PRAGMA user_version = 8; VACUUM");
    let (dir, lock) = with_rows(Table::Alerts, &sql, damage);
    Store::salvage(dir.path(), &lock, |_| Ok(())).unwrap();
    let store = Store::open(dir.path(), &lock).unwrap();
    let rows = (0..40).filter_map(|number| {
        let place = Table::Alerts.place(number);
        spares::choose(
            &store.vault,
            place,
            &spares::copies(&store.db, place).unwrap(),
        )
    });
    rows.map(|it| it.plain.len()).collect()
}

/// The rows are on six leaves, and the last has five.
fn assert_loses_only(lost: usize, damage: impl FnOnce(&mut [u8], usize, usize)) {
    let whole = upgraded_after(|_, _, _| ());
    assert!(whole.len() == 40 && whole[0] > 500);
    assert_eq!(upgraded_after(damage), whole[lost..]);
}

#[test]
fn an_older_store_with_a_damaged_leaf_is_rebuilt_from_the_others() {
    assert_loses_only(0, |bytes, _, leaf| bytes[leaf + 1] ^= 0x10);
    assert_loses_only(5, |bytes, _, leaf| bytes[leaf..][..4096].fill(0));
}

#[test]
fn an_older_store_with_one_leaf_written_over_another_loses_only_that_one() {
    assert_loses_only(7, |bytes, _, leaf| {
        bytes.copy_within(leaf..leaf + 4096, leaf - 4 * 4096)
    });
}

#[test]
fn an_older_store_with_a_wrong_count_of_free_pages_is_rebuilt() {
    let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
    Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
    let path = dir.path().join(file::NAME);
    let sql = format!("{ONE_COPY} DROP TABLE spare_tags; PRAGMA user_version = 8; VACUUM");
    file::connect(&path).unwrap().execute_batch(&sql).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[1], 39).unwrap();
    Store::salvage(dir.path(), &lock, |_| Ok(())).unwrap();
    Store::open(dir.path(), &lock).unwrap();
}

/// A store of release 0.5.0 with 40 outages, after `sql` has changed one copy at a time.
fn of_format_11(sql: &str) -> (tempfile::TempDir, Lock) {
    let old = "DELETE FROM rows WHERE place = 0; UPDATE spare_vault SET format = 11;
        PRAGMA user_version = 11; PRAGMA application_id = 6; VACUUM";
    let (dir, lock) = with_rows(Table::Outages, old, |_, _, _| ());
    let db = Connection::open(dir.path().join(file::NAME)).unwrap();
    let triggers = rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
    db.set_db_config(triggers, false).unwrap();
    db.execute_batch(sql).unwrap();
    (dir, lock)
}

/// How many outages the store has, and whether it asks for a review.
fn opened(dir: &tempfile::TempDir, lock: &Lock) -> (usize, bool) {
    let store = Store::open(dir.path(), lock).unwrap();
    store.reconcile().unwrap();
    (
        store.all::<Outage>().unwrap().len(),
        store.has_lost_write().unwrap(),
    )
}

#[test]
fn the_first_sum_vouches_for_no_write_that_one_copy_had_lost() {
    for (table, is_rebuilt) in ROW_TABLES.iter().flat_map(|it| [(it, false), (it, true)]) {
        for (change, is_lost) in [
            ("UPDATE {} SET sealed = x'00'", false),
            ("UPDATE {} SET place = place + 64", false),
            ("DELETE FROM {}", true),
        ] {
            let sql = change.replace("{}", table) + " WHERE place = 3 << 32";
            let (dir, lock) = of_format_11(&sql);
            if is_rebuilt {
                Store::salvage(dir.path(), &lock, |_| Ok(())).unwrap();
            }
            assert_eq!(opened(&dir, &lock), (40, is_lost), "{sql}");
        }
    }
}

#[test]
fn a_store_of_format_11_loses_nothing_with_any_one_page() {
    let (dir, lock) = of_format_11("");
    let path = dir.path().join(file::NAME);
    let sound = std::fs::read(&path).unwrap();
    for at in (0..sound.len()).step_by(4096) {
        let mut bytes = sound.clone();
        bytes[at..][..4096].fill(0);
        std::fs::write(&path, bytes).unwrap();
        assert!(Store::open(dir.path(), &lock).is_err());
        Store::salvage(dir.path(), &lock, |_| Ok(())).unwrap();
        assert_eq!(opened(&dir, &lock), (40, false), "at {at}");
    }
}
