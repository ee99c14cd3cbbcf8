//! The agent's one database: numbered rows, each sealed by itself.
//!
//! Without the passphrase the file shows how many rows there are, and their lengths. Everything
//! else, times included, is inside the seals. Each commit also writes a [tally] of all rows, by which
//! the store [proves](proof) itself whole. A row that does not open is damage: it is mended from its
//! second copy or if one bit is wrong, and otherwise noted, so that the caller can go on without it.

mod access;
pub mod backup;
#[cfg(test)]
pub mod bad_disk;
mod copying;
mod file;
pub mod folder;
mod index;
pub mod keyholders;
mod mark;
mod migrations;
mod proof;
mod rekey;
mod salvage;
mod sealed;
mod slots;
mod spares;
pub mod staging;
mod stamp;
mod tally;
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
use zeroize::Zeroizing;

use crate::error::Error;
pub(crate) use sealed::SealedRows;
pub use slots::Recipient;
pub use stamp::{Stamp, Stamps};
pub use vault::Lock;
use vault::Vault;

const SCANNED_TERMS: usize = 64;

/// The high half of a row's place. Its number is the low half.
#[derive(Clone, Copy)]
#[repr(u8)]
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
    Series = 32,
    Inherited = 33,
    KeptValues = 34,
    LedgerGap = 35,
    UsedKeys = 36,
    Restored = 37,
    Lately = 39,
    Roles = 40,
    FormerIds = 41,
    Renamings = 42,
    Editions = 43,
    CutOffs = 50,
    LeaveChecks = 51,
    Told = 52,
    Ratchet = 53,
    FormerBuckets = 54,
    Keyholders = 70,
    Orphans = 71,
    FormerKeys = 80,
    DropMarks = 81,
    CodeLog = 82,
    HeldReplies = 83,
    Upgraded = 84,
    Uptime = 90,
}

impl Table {
    fn damage(self) -> Error {
        Error::Damaged(match self {
            Self::Keys => "the device's key",
            Self::Directories => "a directory",
            Self::Outages => "the list of outages",
            Self::People | Self::FormerPhones => "a person's entry",
            Self::Alerts | Self::UsedKeys => "an alert",
            Self::KeptValues | Self::Editions => "the values that an alert keeps",
            Self::Ledger | Self::LedgerGap => "the budget's ledger",
            Self::Profile | Self::Inherited | Self::Restored | Self::Upgraded => "the settings",
            Self::OpenAlerts | Self::Lately | Self::RosterSummary | Self::Mark => "an index",
            Self::Cohorts | Self::LostPhones => "an audience key",
            Self::Series => "a series of corrections",
            Self::Ratchet => "the time of the keys",
            Self::Uptime => "the time of the machine's start",
            Self::Keyholders => "the list of deputies",
            Self::Orphans => "the list of removed logins' alerts",
            Self::FormerKeys => "the keys of earlier devices",
            Self::DropMarks | Self::CodeLog => "the list of codes that have come",
            Self::HeldReplies => "a reply that waits for a decision",
            Self::Import => "an import",
            Self::CutOffs | Self::LeaveChecks | Self::Told | Self::FormerBuckets => {
                "a phone that was cut off"
            }
            Self::Roles => "the roles of columns",
            Self::Renamings => "the earlier names of groups",
            Self::FormerIds => "a person's earlier ids",
        })
    }

    fn place(self, number: u32) -> i64 {
        *places(self as u8, number..=number).start()
    }
}

pub(crate) trait Row: Serialize + DeserializeOwned {
    const TABLE: Table;
}

pub(crate) struct Store {
    db: Connection,
    access: access::Access,
    watchers: copying::Watchers,
    path: PathBuf,
    vault: Arc<Vault>,
    lineage: rekey::Lineage,
    /// Of a change of key that may or may not have been committed.
    unsettled: Option<rekey::NewKey>,
    witness: OnceCell<witness::Witness>,
    /// The places of rows that were wanted, and were missing or did not open.
    damaged: RefCell<BTreeSet<i64>>,
    mended: Cell<u64>,
    /// The places of rows that are mended at each read, and have yet to be written.
    to_mend: RefCell<BTreeSet<i64>>,
    proof: RefCell<proof::Proof>,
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
            let store = Self::with_key(file::connect(path)?, path, vault.into(), &wrapped)?;
            store.transaction(|| store.leave_witness().and_then(|()| fill(&store)))
        })
    }

    /// For a new file.
    fn with_key(
        mut db: Connection,
        path: &Path,
        vault: Arc<Vault>,
        wrapped: &[u8],
    ) -> Result<Self, Error> {
        migrations::apply(&mut db, &vault)?;
        db.execute("INSERT INTO vault VALUES (?)", [wrapped])?;
        spares::complete(&db)?;
        Ok(Self::as_it_is(db, path, vault))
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
        let mut db = file::connect(path)?;
        salvage::check_first_page(&db)?;
        let vault = Arc::new(unwrap_key(&db, lock)?);
        // A second copy or a first sum that is made from a damaged tree would vouch for it.
        if !spares::exist(&db)? || migrations::format(&db)? < migrations::LATEST {
            file::check_integrity(&db, "1")?;
        }
        migrations::apply(&mut db, &vault)?;
        spares::complete(&db)?;
        let mut store = Self::as_it_is(db, path, vault);
        store.lineage = store.find(rekey::LINEAGE)?.unwrap_or_default();
        Ok(store)
    }

    fn as_it_is(db: Connection, path: &Path, vault: Arc<Vault>) -> Self {
        Self {
            db,
            access: Default::default(),
            watchers: Default::default(),
            path: path.into(),
            vault,
            lineage: Default::default(),
            unsettled: None,
            witness: OnceCell::new(),
            damaged: RefCell::default(),
            mended: Cell::new(0),
            to_mend: RefCell::default(),
            proof: RefCell::default(),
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
        let term = self.vault.term(place, &sealed);
        self.prove(R::TABLE as u8)?;
        self.write(&|db| {
            self.proof.borrow_mut().set_term(place, Some(term));
            file::write_row(db, place, &sealed)
        })?;
        self.damaged.borrow_mut().remove(&place);
        if matches!(R::TABLE, Table::LostPhones) {
            self.sync_witness_next();
        }
        Ok(())
    }

    pub fn delete<R: Row>(&self, numbers: RangeInclusive<u32>) -> Result<(), Error> {
        self.delete_places(places(R::TABLE as u8, numbers))
    }

    /// They are all of one table.
    fn delete_places(&self, places: RangeInclusive<i64>) -> Result<(), Error> {
        self.prove((places.start() >> 32) as u8)?;
        self.write(&|db| {
            let mut proof = self.proof.borrow_mut();
            for (place, _) in Vec::from_iter(proof.rows(places.clone())) {
                proof.set_term(place, None);
            }
            file::delete_rows(db, places.clone())
        })
    }

    pub fn find<R: Row>(&self, number: u32) -> Result<Option<R>, Error> {
        let place = R::TABLE.place(number);
        self.prove(R::TABLE as u8)?;
        let Some(term) = self.proof.borrow().term(place) else {
            return Ok(None);
        };
        let plain = self.true_row(place, term)?.map(|it| it.plain);
        let row = self.decode(place, plain).ok_or(R::TABLE.damage());
        row.map(Some)
    }

    /// A row that other state refers to, so that its absence means damage.
    pub fn get<R: Row>(&self, number: u32) -> Result<R, Error> {
        self.find(number)?
            .ok_or_else(|| self.note_damage::<R>(number))
    }

    pub fn fetch<R: Row>(
        &self,
        numbers: impl Iterator<Item = u32>,
    ) -> Result<SealedRows<R>, Error> {
        self.prove(R::TABLE as u8)?;
        self.read(|db| {
            let mut statement = db.prepare_cached("SELECT sealed FROM rows WHERE place = ?")?;
            let (proof, mut all) = (self.proof.borrow(), SealedRows::new(self.vault.clone()));
            for place in numbers.map(|it| R::TABLE.place(it)) {
                let mut rows = statement.query([place])?;
                all.push((place, proof.term(place)), next_blob(&mut rows)?);
            }
            Ok(all)
        })
    }

    /// Visits rows in rising order, starting at number `from`. One that does not open is `None`.
    pub fn scan<R: Row>(
        &self,
        from: u32,
        mut visit: impl FnMut(u32, Option<R>) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        self.scan_plain(R::TABLE as u8, from, |place, plain| {
            visit(place as u32, self.decode(place, plain))
        })
    }

    fn scan_plain(
        &self,
        table: u8,
        from: u32,
        mut visit: impl FnMut(i64, Option<Zeroizing<Vec<u8>>>) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        let sql = "SELECT sealed FROM rows WHERE place >= ? ORDER BY place";
        let (mut from, last) = places(table, from..=u32::MAX).into_inner();
        self.prove(table)?;
        self.read(|db| {
            let mut statement = db.prepare_cached(sql)?;
            let mut rows = statement.query([from])?;
            // A search of the terms for each row would take a third of the scan.
            let chunks = std::iter::from_fn(|| {
                let terms =
                    Vec::from_iter(self.proof.borrow().rows(from..=last).take(SCANNED_TERMS));
                from = terms.last()?.0 + 1;
                Some(terms)
            });
            for (place, term) in chunks.flatten() {
                let sealed =
                    Some(next_blob(&mut rows)?).filter(|it| self.vault.term(place, it) == term);
                // The scan only saves searching for each row, while the first copy is whole.
                let plain = match sealed.and_then(|it| self.vault.open(&place.to_be_bytes(), it)) {
                    None => self.true_row(place, term)?.map(|it| it.plain),
                    plain => plain,
                };
                if visit(place, plain).is_break() {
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
        self.prove(R::TABLE as u8)?;
        let (first, end) = places(R::TABLE as u8, 0..=end).into_inner();
        let last = self.proof.borrow().rows(first..=end - 1).next_back();
        Ok(last.map(|(place, _)| place as u32))
    }

    /// One more than the highest number in the table.
    pub fn next_number<R: Row>(&self) -> Result<u32, Error> {
        Ok(self.number_before::<R>(u32::MAX)?.map_or(0, |it| it + 1))
    }

    fn decode<R: Row>(&self, place: i64, plain: Option<Zeroizing<Vec<u8>>>) -> Option<R> {
        let row = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
        if row.is_none() {
            self.damaged.borrow_mut().insert(place);
        }
        row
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
        let damaged = self.damaged.borrow();
        (damaged.range(places(R::TABLE as u8, 0..=u32::MAX)))
            .map(|it| *it as u32)
            .collect()
    }

    /// How many rows have been found damaged since the start, and how many more were mended.
    pub fn damage(&self) -> (usize, u64) {
        (self.damaged.borrow().len(), self.mended.get())
    }

    /// Reads every row, and notes those that do not open.
    pub fn find_damage(&self) -> Result<(), Error> {
        let places = self.ruined_places()?;
        self.damaged.borrow_mut().extend(places);
        Ok(())
    }

    /// Deletes the rows that are known to be damaged.
    pub fn erase_damaged(&self) -> Result<(), Error> {
        for place in self.damaged.borrow().iter() {
            self.delete_places(*place..=*place)?;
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

/// Empty if there is none.
fn next_blob<'a>(rows: &'a mut rusqlite::Rows) -> rusqlite::Result<&'a [u8]> {
    let value = rows.next()?.map(|row| row.get_ref(0)).transpose()?;
    Ok(value.and_then(|it| it.as_blob().ok()).unwrap_or_default())
}

fn places(table: u8, numbers: RangeInclusive<u32>) -> RangeInclusive<i64> {
    let place = |number: &u32| i64::from(table) << 32 | i64::from(*number);
    place(numbers.start())..=place(numbers.end())
}

/// If the first copy has lost a change of key, a rebuild takes the second.
fn unwrap_key(db: &Connection, lock: &Lock) -> Result<Vault, Error> {
    let first = wrapped_key(db)?;
    if !salvage::wrapped_keys(db).any(|it| it != first && slots::is_whole(&it)) {
        return slots::unwrap(&first, lock);
    }
    let (vault, wrapped) = salvage::newest_key(db, lock)?;
    (wrapped == first).then_some(vault).ok_or(Error::Unreadable)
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

    /// As if the disk had dropped every write to the index.
    pub fn lose_index(&self) {
        let sql = "DELETE FROM alert_tags; DELETE FROM spare_tags";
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
