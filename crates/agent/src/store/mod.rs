//! The agent's one database: numbered rows, each sealed by itself.
//!
//! Without the passphrase the file shows how many rows there are, and their lengths. Everything
//! else, times included, is inside the seals. A row that does not open is damage: it is mended from
//! its second copy or if one bit is wrong, and otherwise noted, so that the caller can go on without it.

mod access;
pub mod backup;
#[cfg(test)]
pub mod bad_disk;
mod file;
pub mod folder;
mod index;
mod mark;
mod migrations;
mod rekey;
mod salvage;
mod spares;
pub mod staging;
mod stamp;
mod vault;
mod witness;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rusqlite::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::Error;
pub use stamp::{Stamp, Stamps};
pub use vault::Lock;
use vault::Vault;

/// The high half of a row's place. Its number is the low half.
#[derive(Clone, Copy)]
pub(crate) enum Table {
    Keys = 1,
    Directories = 2,
    Outages = 3,
    People = 4,
    Alerts = 5,
    Ledger = 6,
    FormerPhones = 7,
    Profile = 8,
    OpenAlerts = 9,
    RosterSummary = 10,
    Import = 11,
    Cohorts = 12,
    LostPhones = 13,
    Mark = 20,
    Timetables = 30,
    Bookings = 31,
    Series = 32,
    Reviewed = 33,
    Copied = 34,
    LedgerGap = 35,
    Lately = 39,
    Roles = 40,
    FormerIds = 41,
    Renamings = 42,
    CutOffs = 50,
    LeaveChecks = 51,
    Told = 52,
    Ratchet = 53,
}

impl Table {
    fn damage(self) -> Error {
        Error::Damaged(match self {
            Self::Keys => "the device's key",
            Self::Directories => "a directory",
            Self::Outages => "the list of outages",
            Self::People | Self::FormerPhones => "a person's entry",
            Self::Alerts => "an alert",
            Self::Ledger | Self::LedgerGap => "the budget's ledger",
            Self::Profile | Self::Reviewed => "the settings",
            Self::OpenAlerts | Self::Lately | Self::RosterSummary | Self::Mark => "an index",
            Self::Cohorts | Self::LostPhones => "an audience key",
            Self::Series | Self::Copied => "a series of corrections",
            Self::Ratchet => "the time of the keys",
            Self::Import => "an import",
            Self::CutOffs | Self::LeaveChecks | Self::Told => "a phone that was cut off",
            Self::Roles => "the roles of columns",
            Self::Renamings => "the earlier names of groups",
            Self::FormerIds => "a person's earlier ids",
            Self::Timetables | Self::Bookings => "a timetable",
        })
    }

    fn place(self, number: u32) -> i64 {
        (self as i64) << 32 | i64::from(number)
    }
}

pub(crate) trait Row: Serialize + DeserializeOwned {
    const TABLE: Table;
}

pub(crate) struct Store {
    db: Connection,
    access: access::Access,
    path: PathBuf,
    vault: Arc<Vault>,
    lineage: rekey::Lineage,
    witness: OnceCell<witness::Witness>,
    /// The places of rows that were wanted, and were missing or did not open.
    damaged: RefCell<BTreeSet<i64>>,
    mended: Cell<u64>,
    /// The places of rows that are mended at each read, and have yet to be written.
    to_mend: RefCell<BTreeSet<i64>>,
    /// No two copies of a row were in dispute when all were last compared, with no fault since.
    is_reconciled: Cell<bool>,
    /// Only while the agent runs.
    stamps: Option<Arc<Stamps>>,
}

impl Store {
    /// Makes a store and lets `fill` write its first rows, all or nothing.
    pub fn create(
        dir: &Path,
        lock: &Lock,
        fill: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        file::install(dir, |path| {
            let vault = Vault::generate();
            let wrapped = vault.wrap(lock);
            let store = Self::new_file(path, vault.into(), &wrapped)?;
            store.transaction(|| fill(&store))
        })
    }

    fn new_file(path: &Path, vault: Arc<Vault>, wrapped: &[u8]) -> Result<Self, Error> {
        let store = Self::migrated(file::connect(path)?, path, vault)?;
        store.write(&|db| {
            db.execute("INSERT INTO vault VALUES (?)", [wrapped])
                .map(drop)
        })?;
        spares::complete(&store.db)?;
        Ok(store)
    }

    pub fn open(dir: &Path, lock: &Lock) -> Result<Self, Error> {
        let store = Self::open_file(&file::find(dir)?, lock)?;
        staging::sweep(dir);
        Ok(store)
    }

    /// Whether `dir` has a store that no other process has open.
    pub fn check_free(dir: &Path) -> Result<(), Error> {
        match file::connect(&file::find(dir)?) {
            // A start may be able to mend it.
            Ok(_) | Err(Error::Unreadable) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn open_file(path: &Path, lock: &Lock) -> Result<Self, Error> {
        let db = file::connect(path)?;
        salvage::check_first_page(&db)?;
        let vault = Vault::unwrap(&wrapped_key(&db)?, lock)?;
        // A second copy that is made from a damaged tree would vouch for it.
        if !spares::exist(&db)? {
            file::check_integrity(&db, "1")?;
        }
        let mut store = Self::migrated(db, path, vault.into())?;
        spares::complete(&store.db)?;
        store.lineage = store.find(rekey::LINEAGE)?.unwrap_or_default();
        Ok(store)
    }

    fn migrated(mut db: Connection, path: &Path, vault: Arc<Vault>) -> Result<Self, Error> {
        migrations::apply(&mut db, &vault)?;
        Ok(Self::as_it_is(db, path, vault))
    }

    fn as_it_is(db: Connection, path: &Path, vault: Arc<Vault>) -> Self {
        Self {
            db,
            access: Default::default(),
            path: path.into(),
            vault,
            lineage: Default::default(),
            witness: OnceCell::new(),
            damaged: RefCell::default(),
            mended: Cell::new(0),
            to_mend: RefCell::default(),
            is_reconciled: Cell::new(false),
            stamps: None,
        }
    }

    /// What a [`Lock`] is tried against.
    pub fn wrapped_key(&self) -> Result<Vec<u8>, Error> {
        self.read(wrapped_key)
    }

    pub fn put<R: Row>(&self, number: u32, row: &R) -> Result<(), Error> {
        let place = R::TABLE.place(number);
        let plain = postcard::to_stdvec(row).expect("rows are plain data");
        let sealed = self.vault.seal(&place.to_be_bytes(), plain);
        self.write(&|db| file::write_row(db, place, &sealed))?;
        self.damaged.borrow_mut().remove(&place);
        if matches!(R::TABLE, Table::LostPhones) {
            self.sync_witness_next();
        }
        Ok(())
    }

    pub fn delete<R: Row>(&self, numbers: RangeInclusive<u32>) -> Result<(), Error> {
        let sql = "DELETE FROM rows WHERE place BETWEEN ? AND ?";
        let places = places::<R>(numbers);
        self.write(&|db| db.prepare_cached(sql)?.execute(places).map(drop))
    }

    pub fn find<R: Row>(&self, number: u32) -> Result<Option<R>, Error> {
        let place = R::TABLE.place(number);
        let found = self.read(|db| {
            let sealed = match spares::copy(db, "rows", place)? {
                None => spares::copy(db, "spare_rows", place)?,
                first => first,
            };
            let found = sealed.map(|it| self.unseal(place, &it)).transpose()?;
            if matches!(found, Some(None)) && spares::is_misplaced(db, &self.vault, place)? {
                self.damaged.borrow_mut().remove(&place);
                return Ok(None);
            }
            Ok(found)
        })?;
        found.map(|row| row.ok_or(R::TABLE.damage())).transpose()
    }

    /// A row that other state refers to, so that its absence means damage.
    pub fn get<R: Row>(&self, number: u32) -> Result<R, Error> {
        self.find(number)?
            .ok_or_else(|| self.note_damage::<R>(number))
    }

    /// Visits rows in rising order, starting at number `from`. One that does not open is `None`.
    pub fn scan<R: Row>(
        &self,
        from: u32,
        mut visit: impl FnMut(u32, Option<R>) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        let sql = "SELECT place, sealed FROM rows WHERE place BETWEEN ? AND ? ORDER BY place";
        self.read(|db| {
            let mut statement = db.prepare_cached(sql)?;
            let mut rows = statement.query(places::<R>(from..=u32::MAX))?;
            while let Some(row) = rows.next()? {
                let (place, sealed): (i64, _) = (row.get(0)?, row.get_ref(1)?);
                let row = self.unseal(place, sealed.as_blob().unwrap_or_default())?;
                if visit(place as u32, row).is_break() {
                    break;
                }
            }
            Ok(())
        })
    }

    /// The rows of a table that open.
    pub fn all<R: Row>(&self) -> Result<Vec<R>, Error> {
        let mut rows = Vec::new();
        self.scan(0, |_, row| {
            rows.extend(row);
            ControlFlow::Continue(())
        })?;
        Ok(rows)
    }

    /// The highest number in the table that is below `end`.
    pub fn number_before<R: Row>(&self, end: u32) -> Result<Option<u32>, Error> {
        let sql = "SELECT max(place) FROM rows WHERE place >= ? AND place < ?";
        let last: Option<i64> = self.read(|db| {
            Ok(db
                .prepare_cached(sql)?
                .query_row(places::<R>(0..=end), |row| row.get(0))?)
        })?;
        Ok(last.map(|place| place as u32))
    }

    /// One more than the highest number in the table.
    pub fn next_number<R: Row>(&self) -> Result<u32, Error> {
        Ok(self.number_before::<R>(u32::MAX)?.map_or(0, |it| it + 1))
    }

    fn unseal<R: Row>(&self, place: i64, sealed: &[u8]) -> Result<Option<R>, Error> {
        self.check_spare(place, sealed)?;
        let mut plain = self.vault.open(&place.to_be_bytes(), sealed);
        if plain.is_none()
            && let Some(sound) = spares::best(&self.db, &self.vault, place)?
        {
            // A write in mid-scan could send a scan of a broken tree round for ever.
            if self.to_mend.borrow_mut().insert(place) {
                self.note_mended();
            }
            plain = Some(sound.plain);
        }
        let row = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
        if row.is_none() {
            self.damaged.borrow_mut().insert(place);
        }
        Ok(row)
    }

    pub fn write_mended(&self) -> Result<(), Error> {
        for &place in self.to_mend.borrow().iter() {
            if let Some(sound) = self.read(|db| Ok(spares::best(db, &self.vault, place)?))? {
                self.write(&|db| file::write_row(db, place, &sound.sealed))?;
            }
        }
        self.to_mend.take();
        Ok(())
    }

    pub fn note_mended(&self) {
        self.mended.set(self.mended.get() + 1);
    }

    pub fn note_damage<R: Row>(&self, number: u32) -> Error {
        self.damaged.borrow_mut().insert(R::TABLE.place(number));
        R::TABLE.damage()
    }

    /// The numbers of the table's rows that have been found damaged.
    pub fn damaged<R: Row>(&self) -> Vec<u32> {
        let [first, last] = places::<R>(0..=u32::MAX);
        let damaged = self.damaged.borrow();
        damaged.range(first..=last).map(|it| *it as u32).collect()
    }

    /// How many rows have been found damaged since the start, and how many more were mended.
    pub fn damage(&self) -> (usize, u64) {
        (self.damaged.borrow().len(), self.mended.get())
    }

    /// Reads every row, and notes those that do not open.
    pub fn find_damage(&self) -> Result<(), Error> {
        let places = self.read(|db| file::unreadable_places(db, &self.vault))?;
        self.damaged.borrow_mut().extend(places);
        Ok(())
    }

    /// Deletes the rows that are known to be damaged.
    pub fn erase_damaged(&self) -> Result<(), Error> {
        for place in self.damaged.borrow().iter() {
            self.write(&|db| file::delete_row(db, *place))?;
        }
        Ok(())
    }

    pub fn forget_damage(&self) {
        self.damaged.take();
        self.mended.set(0);
    }

    /// Writes the file afresh. SQLite blanks a row that it deletes, but not the pieces that it
    /// left behind when it moved that row between pages.
    pub fn compact(&self) -> Result<(), Error> {
        self.fault().map_or(Ok(()), Err)?;
        Ok(self.db.execute_batch("VACUUM")?)
    }

    /// Checks SQLite's own trees, in which damage could hide sound rows. It reads the whole file.
    pub fn check_structure(&self) -> Result<(), Error> {
        self.read(|db| file::check_integrity(db, "1"))
    }
}

/// `None` for a row that was read and did not open, which the store has noted, so that one bad row
/// stops nothing else. A read that failed stays an error.
pub(crate) fn unless_damaged<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn places<R: Row>(numbers: RangeInclusive<u32>) -> [i64; 2] {
    [*numbers.start(), *numbers.end()].map(|number| R::TABLE.place(number))
}

fn wrapped_key(db: &Connection) -> Result<Vec<u8>, Error> {
    let wrapped = db.query_row("SELECT * FROM vault", [], |row| row.get(0));
    wrapped.or(Err(Error::Unreadable))
}

#[cfg(test)]
impl Store {
    /// Makes SQLite report a full disk once the file would grow past this.
    pub fn limit_pages(&self, pages: u32) {
        self.db
            .pragma_update(None, "max_page_count", pages)
            .unwrap();
    }

    /// Makes every read go to the file.
    pub fn drop_cache(&self) {
        let sql = "PRAGMA cache_size = 1; PRAGMA shrink_memory";
        self.db.execute_batch(sql).unwrap();
    }

    pub fn sealed_rows(&self, table: Table) -> Vec<Vec<u8>> {
        let mut statement = self
            .db
            .prepare("SELECT sealed FROM rows WHERE place >> 32 = ?")
            .unwrap();
        let rows = statement
            .query_map([table as u32], |row| row.get(0))
            .unwrap();
        rows.map(Result::unwrap).collect()
    }

    /// Flips the bits of `mask` in the first byte of both copies of a row.
    pub fn spoil(&self, table: Table, number: u32, mask: u8) {
        let (sql, place) = (
            "SELECT sealed FROM rows WHERE place = ?",
            table.place(number),
        );
        let mut sealed: Vec<u8> = self.db.query_row(sql, [place], |row| row.get(0)).unwrap();
        sealed[0] ^= mask;
        file::write_row(&self.db, place, &sealed).unwrap();
    }
}
