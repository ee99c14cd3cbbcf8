//! Making a store, opening one of any format, and proving it whole.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use super::lineage::LINEAGE;
use super::vault::Vault;
use super::{Lock, Store, file, migrations, slots, spares, staging, tally};
use crate::error::{Error, Result};

/// The formats whose tables are today's.
pub(super) const ONE_SCHEMA: RangeInclusive<u32> = 11..=migrations::LATEST;

impl Store {
    /// Makes a store and lets `fill` write its first rows, all or nothing.
    pub fn create(dir: &Path, lock: &Lock, fill: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        file::install(dir, |path| {
            let vault = Vault::generate();
            let wrapped = vault.wrap(lock);
            let store = Self::with_key(file::connect(path)?, path, vault.into(), &wrapped)?;
            store.transaction(|| store.leave_witness().and_then(|()| fill(&store)))
        })
    }

    /// For a new file.
    pub(super) fn with_key(
        mut db: Connection,
        path: &Path,
        vault: Arc<Vault>,
        wrapped: &[u8],
    ) -> Result<Self> {
        migrations::apply(&mut db, &vault)?;
        db.execute("INSERT INTO vault VALUES (?)", [wrapped])?;
        spares::complete(&db)?;
        Ok(Self::as_it_is(db, path, vault))
    }

    pub fn open(dir: &Path, lock: &Lock) -> Result<Self> {
        let store = Self::open_file(&file::find(dir)?, lock)?;
        staging::sweep(dir);
        Ok(store)
    }

    /// Whether `dir` has a store that no other process has open.
    pub fn check_free(dir: &Path) -> Result<()> {
        match file::connect(&file::find(dir)?) {
            // A start may be able to mend it.
            Ok(_) | Err(Error::Unreadable) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(super) fn open_file(path: &Path, lock: &Lock) -> Result<Self> {
        let mut db = file::connect(path)?;
        check_first_page(&db)?;
        let vault = Arc::new(unwrap_key(&db, lock)?);
        // A second copy or a first sum that is made from a damaged tree would vouch for it.
        if !spares::exist(&db)? || migrations::format(&db)? < migrations::LATEST {
            file::check_integrity(&db, "1")?;
        }
        migrations::apply(&mut db, &vault)?;
        spares::complete(&db)?;
        let mut store = Self::as_it_is(db, path, vault);
        store.lineage = store.find(LINEAGE)?.unwrap_or_default();
        Ok(store)
    }

    /// Proves the whole store, and mends both copies unless the disk is full. It reads the whole file.
    pub fn reconcile(&self) -> Result<()> {
        self.prove_all()?;
        for place in self.read(|db| Ok(spares::differing(db)?))? {
            let term = self.proof.borrow().term(place);
            match term {
                Some(term) if self.true_row(place, term)?.is_none() => {}
                _ => self.mend_later(place),
            }
        }
        self.reconcile_index()?;
        self.mend_slots()?;
        // The first copy of the key has opened the store. A stale second would open with an old passphrase.
        let key = self.wrapped_key()?;
        if slots::is_whole(&key) {
            let sql = "UPDATE spare_vault SET wrapped_key = ?1 WHERE wrapped_key IS NOT ?1";
            let _unwritten = self.write(&|db| db.execute(sql, [&key]).map(drop));
        }
        let _unwritten = self.write_mended();
        self.fault().map_or(Ok(()), Err)
    }
}

pub(super) fn check_first_page(db: &Connection) -> Result<()> {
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
    if ONE_SCHEMA.contains(&format) && spares::exist(db)? {
        let mut model = Connection::open_in_memory()?;
        migrations::apply(&mut model, &Vault::generate().into())?;
        spares::complete(&model)?;
        if schema(db) != schema(&model) {
            return Err(Error::Unreadable);
        }
    }
    Ok(())
}

/// If the first copy has lost a change of key, a rebuild takes the second.
fn unwrap_key(db: &Connection, lock: &Lock) -> Result<Vault> {
    let first = file::wrapped_key(db)?;
    if !wrapped_keys(db).any(|it| it != first && slots::is_whole(&it)) {
        return slots::unwrap(&first, lock);
    }
    let (vault, wrapped) = newest_key(db, lock)?;
    (wrapped == first).then_some(vault).ok_or(Error::Unreadable)
}

/// Of the keys that `lock` opens in the two copies, that of the latest commit, and its copy.
///
/// A deputy whom either copy refuses is refused, since the other may be from before her removal.
pub(super) fn newest_key(db: &Connection, lock: &Lock) -> Result<(Vault, Vec<u8>)> {
    let (mut opened, mut failure) = (Vec::new(), Error::Unreadable);
    for wrapped in wrapped_keys(db) {
        match slots::unwrap(&wrapped, lock) {
            Ok(vault) => opened.push((vault, wrapped)),
            Err(wrong @ Error::WrongPassphrase) if lock.deputy().is_some() => return Err(wrong),
            Err(wrong @ Error::WrongPassphrase) => failure = wrong,
            Err(_) => {}
        }
    }
    let age = |(vault, _): &(Vault, _)| Reverse(tally::last_commit(db, vault));
    opened.into_iter().min_by_key(age).ok_or(failure)
}

pub(super) fn wrapped_keys(db: &Connection) -> impl Iterator<Item = Vec<u8>> {
    ["vault", "spare_vault"].into_iter().filter_map(|table| {
        (db.query_row(&format!("SELECT * FROM {table}"), [], |row| row.get(0))).ok()
    })
}
