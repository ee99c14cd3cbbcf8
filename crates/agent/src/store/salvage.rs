//! Rebuilding a file whose own structure is damaged.
//!
//! If either copy of the rows is sound, nothing is lost. Otherwise the new file has every row that
//! can still be reached.

use std::cmp::Reverse;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;
use tempfile::NamedTempFile;

use super::index::TAG_TABLES;
use super::spares::{self, ROW_TABLES};
use super::vault::Vault;
use super::{Lock, Store, file, migrations, rekey, staging};
use crate::error::Error;

/// More rows than a page of the file holds.
const PAGE_ROWS: i64 = 256;

impl Store {
    /// The rebuilt store takes the old one's place only if `adjust` accepts it, which is told
    /// whether it has every row.
    pub fn salvage(
        dir: &Path,
        lock: &Lock,
        adjust: impl Fn(&Self, bool) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let path = file::find(dir)?;
        let (db, _copy) = most_readable(&path)?;
        let unwrap = |wrapped: Vec<u8>| Vault::unwrap(&wrapped, lock);
        let is_whole = |it: &Result<_, _>| matches!(it, Ok(_) | Err(Error::WrongPassphrase));
        let vault = (wrapped_keys(&db).map(unwrap).filter(is_whole)).min_by_key(Result::is_err);
        let vault = vault.unwrap_or(Err(Error::Unreadable))?;
        let wrapped = vault.wrap(lock);
        let vault = Arc::new(vault);
        if spares::exist(&db)? {
            let old = Self::migrated(db, &path, vault)?;
            return match old.replace_file(sound_table(&old.db), &wrapped, &adjust) {
                // The sound copy may be one that was cut short, and the broken one have what it lacks.
                Err(Error::Damaged(_) | Error::Unreadable | Error::NoDirectory)
                    if has_one_broken_table(&old.db) =>
                {
                    old.replace_file(None, &wrapped, adjust)
                }
                outcome => outcome,
            };
        }
        // A migration would stop at the damage or pass over rows, so it is given a sound file.
        let old = Self::as_it_is(db, &path, vault.clone());
        let copy = staging::stage(&path.with_file_name("."))?;
        let sound = Self::migrated(old.copy_in_its_format(copy.path())?, &path, vault)?;
        sound.set_commits(old.commits()?)?;
        sound.replace_file(Some(ROW_TABLES[0]), &wrapped, adjust)
    }

    /// For an older release's store, which has one copy of everything.
    fn copy_in_its_format(&self, path: &Path) -> Result<Connection, Error> {
        let mut db = file::connect(path)?;
        migrations::apply_through(&mut db, &self.vault, migrations::format(&self.db)?)?;
        let to = db.transaction()?;
        self.copy_rows_of(sound_table(&self.db), &to)?;
        copy_tags(&self.db, &to, TAG_TABLES[0])?;
        to.commit()?;
        Ok(db)
    }

    /// For a running agent that keeps failing to read part of its file. It refuses to lose a row.
    pub fn rebuild(
        &mut self,
        adjust: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.reconnect()?;
        self.clear_fault();
        if self.check_structure().is_ok() {
            return Ok(());
        }
        let sound = sound_table(&self.db).ok_or(Error::Unreadable)?;
        let wrapped = wrapped_keys(&self.db).find(|it| Vault::is_whole(it));
        let wrapped = wrapped.ok_or(Error::Unreadable)?;
        let replaced = self.replace_file(Some(sound), &wrapped, |new, is_whole| {
            is_whole.then_some(()).ok_or(Error::Unreadable)?;
            adjust(new)
        });
        self.reconnect()?;
        replaced.map(|()| self.note_mended())
    }

    /// If it fails, so does every read and write, which must not go to a file that has lost its name.
    fn reconnect(&mut self) -> Result<(), Error> {
        self.db = Connection::open_in_memory()?;
        self.db = file::connect(&self.path)?;
        Ok(())
    }

    fn replace_file(
        &self,
        sound: Option<&str>,
        wrapped: &[u8],
        adjust: impl FnOnce(&Self, bool) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let dir = self.path.with_file_name(".");
        let copy = staging::stage(&dir)?;
        let mut new = Self::new_file(copy.path(), self.vault.clone(), wrapped)?;
        self.clear_fault();
        new.set_commits(self.commits()?)?;
        new.transaction(|| {
            self.copy_rows_of(sound, &new.db)?;
            let copies_differ = self.sound_copies_differ();
            if copies_differ {
                self.copy_rows_of(None, &new.db)?;
            }
            (TAG_TABLES.iter()).try_for_each(|it| copy_tags(&self.db, &new.db, it))?;
            if copies_differ || self.has_dispute(&new.db)? {
                new.note_lost_write()?;
            }
            new.reconcile_index()
        })?;
        new.lineage = new.find(rekey::LINEAGE)?.unwrap_or_default();
        // An older release's store has no second copy to compare with.
        let is_whole = sound.is_some() && spares::exist(&self.db)?;
        new.transaction(|| adjust(&new, is_whole))?;
        drop(new);
        copy.persist(&self.path).map_err(|it| it.error)?;
        Ok(File::open(dir)?.sync_all()?)
    }

    fn sound_copies_differ(&self) -> bool {
        let show_it = |it: Vec<_>| matches!(self.show_lost_write(&it), Ok(true));
        (ROW_TABLES.iter()).all(|it| file::check_integrity(&self.db, it).is_ok())
            && self.differing().is_ok_and(show_it)
    }

    /// Whether the copies of any row that `new` has disagree. One sound table outweighs a broken one.
    fn has_dispute(&self, new: &Connection) -> Result<bool, Error> {
        if has_one_broken_table(&self.db) {
            return Ok(false);
        }
        let mut places = new.prepare("SELECT place FROM rows")?;
        for place in places.query_map([], |row| row.get(0))? {
            if self.is_disputed(place?).unwrap_or(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn copy_rows_of(&self, sound: Option<&str>, to: &Connection) -> Result<(), Error> {
        match sound {
            Some(table) => self.copy_whole(to, table),
            None => (ROW_TABLES.iter()).try_for_each(|it| self.copy_reachable(to, it)),
        }
    }

    /// A row that opens in neither copy is kept, so that it is reported.
    fn copy_whole(&self, to: &Connection, table: &str) -> Result<(), Error> {
        let mut statement = (self.db).prepare(&format!("SELECT place, sealed FROM {table}"))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let place: i64 = row.get(0)?;
            let mut sealed = row.get_ref(1)?.as_bytes().unwrap_or_default().to_vec();
            if self.vault.open(&place.to_be_bytes(), &sealed).is_none() {
                let copies = ROW_TABLES.map(|it| spares::copy(&self.db, it, place).ok().flatten());
                sealed = spares::choose(&self.vault, place, &copies).map_or(sealed, |it| it.sealed);
            }
            file::write_row(to, place, &sealed)?;
        }
        Ok(())
    }

    /// A scan ends at the damage, so come at it from both sides, and then row by row.
    fn copy_reachable(&self, to: &Connection, table: &str) -> Result<(), Error> {
        for order in ["ASC", "DESC"] {
            let last = self.copy_rows(to, &format!("{table} ORDER BY place {order}"))?;
            for place in last
                .into_iter()
                .flat_map(|it| it - PAGE_ROWS..it + PAGE_ROWS)
            {
                self.copy_rows(to, &format!("{table} WHERE place = {place}"))?;
            }
        }
        Ok(())
    }

    /// Copies the rows that open, as far as they can be read. Returns the last one's place.
    fn copy_rows(&self, to: &Connection, which: &str) -> Result<Option<i64>, Error> {
        let Ok(mut statement) = (self.db).prepare(&format!("SELECT place, sealed FROM {which}"))
        else {
            return Ok(None);
        };
        let (mut rows, mut last) = (statement.query([])?, None);
        while let Ok(Some(row)) = rows.next() {
            let place: i64 = row.get(0)?;
            let sealed = row.get_ref(1)?.as_bytes().unwrap_or_default();
            if (self.vault)
                .open_or_mend(&place.to_be_bytes(), sealed)
                .is_some()
            {
                file::write_row(to, place, sealed)?;
                last = Some(place);
            }
        }
        Ok(last)
    }
}

fn has_one_broken_table(db: &Connection) -> bool {
    let is_broken = |table: &&str| file::check_integrity(db, table).is_err();
    ROW_TABLES.into_iter().filter(is_broken).count() == 1
}

/// A tree whose root has been overwritten can be sound and yet lack rows, so the fuller counts.
fn sound_table(db: &Connection) -> Option<&'static str> {
    let sound = (ROW_TABLES.into_iter()).filter(|table| file::check_integrity(db, table).is_ok());
    sound.min_by_key(|table| Reverse(count_rows(db, table)))
}

fn count_rows(db: &Connection, table: &str) -> Option<i64> {
    let sql = format!("SELECT count(*) FROM {table}");
    db.query_row(&sql, [], |row| row.get(0)).ok()
}

/// The file as it is, or a copy with a new first page. A wrong header can make all others seem broken.
fn most_readable(path: &Path) -> Result<(Connection, Option<NamedTempFile>), Error> {
    let as_it_is = match file::connect(path).and_then(|db| check_first_page(&db).map(|()| db)) {
        Ok(db) if sound_table(&db).is_some() => return Ok((db, None)),
        Err(error @ Error::AlreadyRunning) => return Err(error),
        doubtful => doubtful,
    };
    let copy = with_new_first_page(path)?;
    let db = file::connect(copy.path())?;
    let is_better = as_it_is.is_err() || sound_table(&db).is_some();
    match is_better && spares::format(&db) == Some(migrations::LATEST) {
        true => Ok((db, Some(copy))),
        false => Ok((as_it_is?, None)),
    }
}

/// The page of the header and the schema, of which the file has no second copy.
pub(super) fn check_first_page(db: &Connection) -> Result<(), Error> {
    let format = db.pragma_query_value(None, "user_version", |row| row.get(0));
    let format: u32 = format.or(Err(Error::Unreadable))?;
    if spares::format(db).is_some_and(|it| it > format) {
        return Err(Error::Unreadable);
    }
    migrations::format(db)?;
    let schema = |db: &Connection| {
        let sql =
            "SELECT group_concat(type || name || tbl_name || sql ORDER BY name) FROM sqlite_schema";
        db.query_row(sql, [], |row| row.get::<_, String>(0)).ok()
    };
    if format == migrations::LATEST && spares::exist(db)? {
        let mut model = Connection::open_in_memory()?;
        migrations::apply(&mut model, &Vault::generate().into())?;
        spares::complete(&model)?;
        if schema(db) != schema(&model) {
            return Err(Error::Unreadable);
        }
    }
    Ok(())
}

/// A copy of the file with the first page of an empty store. Every store's tables begin on the same
/// pages, once it has been compacted.
fn with_new_first_page(path: &Path) -> Result<NamedTempFile, Error> {
    let copy = staging::stage(&path.with_file_name("."))?;
    Store::new_file(copy.path(), Vault::generate().into(), &[])?.compact()?;
    let (old, mut page) = (File::open(path)?, [0; 4096]);
    copy.as_file().read_exact_at(&mut page, 0)?;
    // sqlite.org/fileformat2.html: with no count of pages the file's length is used.
    page[28..32].fill(0);
    let _counter_lost = old.read_exact_at(&mut page[68..72], 68);
    copy.as_file().write_all_at(&page, 0)?;
    for at in (4096..old.metadata()?.len()).step_by(page.len()) {
        if old.read_exact_at(&mut page, at).is_err() {
            page.fill(0);
        }
        copy.as_file().write_all_at(&page, at)?;
    }
    Ok(copy)
}

fn wrapped_keys(db: &Connection) -> impl Iterator<Item = Vec<u8>> {
    ["vault", "spare_vault"].into_iter().filter_map(|table| {
        (db.query_row(&format!("SELECT * FROM {table}"), [], |row| row.get(0))).ok()
    })
}

fn copy_tags(from: &Connection, to: &Connection, table: &str) -> Result<(), Error> {
    for order in ["ASC", "DESC"] {
        let mut statement = from.prepare(&format!("SELECT * FROM {table} ORDER BY tag {order}"))?;
        let tags = statement.query_map([], |row| <(Vec<u8>, i64)>::try_from(row))?;
        for tag in tags.map_while(Result::ok) {
            to.execute("INSERT OR IGNORE INTO alert_tags VALUES (?, ?)", tag)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Outage;
    use crate::store::Table;

    const ONE_COPY: &str = "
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
                Ok(file::write_row(&store.db, place, &sealed)?)
            })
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
        let has_all = |new: &Store, is_whole| {
            assert!(is_whole && new.all::<Outage>()?.len() == 40);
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
        let has_most = |new: &Store, is_whole: bool| {
            new.get::<Outage>(0)?;
            assert!(!is_whole && new.all::<Outage>()?.len() == 33);
            Ok(())
        };
        Store::salvage(dir.path(), &lock, has_most).unwrap();
    }

    #[test]
    fn a_store_that_had_one_copy_is_not_called_whole() {
        let (dir, lock) = with_a_misplaced_block(ONE_COPY);
        drop(Store::open(dir.path(), &lock));
        let is_told = |_: &Store, is_whole: bool| {
            assert!(!is_whole);
            Ok(())
        };
        Store::salvage(dir.path(), &lock, is_told).unwrap();
    }

    /// The lengths of the alerts that are rebuilt from a store of format 8, in which each had 500 bytes.
    fn upgraded_after(damage: impl FnOnce(&mut [u8], usize, usize)) -> Vec<usize> {
        let sql = format!("{ONE_COPY} DROP TABLE spare_tags; PRAGMA user_version = 8; VACUUM");
        let (dir, lock) = with_rows(Table::Alerts, &sql, damage);
        Store::salvage(dir.path(), &lock, |_, _| Ok(())).unwrap();
        let store = Store::open(dir.path(), &lock).unwrap();
        let rows = (0..40).filter_map(|number| {
            spares::best(&store.db, &store.vault, Table::Alerts.place(number)).unwrap()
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
        Store::salvage(dir.path(), &lock, |_, _| Ok(())).unwrap();
        Store::open(dir.path(), &lock).unwrap();
    }
}
