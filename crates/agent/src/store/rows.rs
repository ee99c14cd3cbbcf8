//! Reading and writing rows of any type, and noting those that do not open.

use std::ops::{ControlFlow, RangeInclusive};

use zeroize::Zeroizing;

use super::sealed::SealedRows;
use super::table::{Row, places};
use super::{Store, file, vault};
use crate::error::{Error, Result};

const SCANNED_TERMS: usize = 64;

impl Store {
    /// What a [`Lock`] is tried against.
    pub fn wrapped_key(&self) -> Result<Vec<u8>> {
        self.read(file::wrapped_key)
    }

    pub fn put<R: Row>(&self, number: u32, row: &R) -> Result<()> {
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
        Ok(())
    }

    pub fn delete<R: Row>(&self, numbers: RangeInclusive<u32>) -> Result<()> {
        self.delete_places(places(R::TABLE as u8, numbers))
    }

    /// They are all of one table.
    fn delete_places(&self, places: RangeInclusive<i64>) -> Result<()> {
        self.prove((places.start() >> 32) as u8)?;
        self.write(&|db| {
            let mut proof = self.proof.borrow_mut();
            for (place, _) in Vec::from_iter(proof.rows(places.clone())) {
                proof.set_term(place, None);
            }
            file::delete_rows(db, places.clone())
        })
    }

    pub fn find<R: Row>(&self, number: u32) -> Result<Option<R>> {
        let place = R::TABLE.place(number);
        self.prove(R::TABLE as u8)?;
        let Some(term) = self.proof.borrow().term(place) else {
            return Ok(None);
        };
        let plain = self.true_row(place, term)?.map(|it| it.plain);
        let row = self.decode(place, plain).ok_or(R::TABLE.damage());
        row.map(Some)
    }

    /// A row that the caller can do without. It is `None` if it is damaged too.
    pub fn sound<R: Row>(&self, number: u32) -> Result<Option<R>> {
        Ok(unless_damaged(self.find(number))?.flatten())
    }

    pub fn sound_or_default<R: Row + Default>(&self, number: u32) -> Result<R> {
        Ok(self.sound(number)?.unwrap_or_default())
    }

    /// A row that other state refers to, so that its absence means damage.
    pub fn get<R: Row>(&self, number: u32) -> Result<R> {
        self.find(number)?
            .ok_or_else(|| self.note_damage::<R>(number))
    }

    pub fn fetch<R: Row>(&self, numbers: impl Iterator<Item = u32>) -> Result<SealedRows<R>> {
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
    ) -> Result<()> {
        self.scan_plain(R::TABLE as u8, from, |place, plain| {
            visit(place as u32, self.decode(place, plain))
        })
    }

    fn scan_plain(
        &self,
        table: u8,
        from: u32,
        mut visit: impl FnMut(i64, Option<Zeroizing<Vec<u8>>>) -> ControlFlow<()>,
    ) -> Result<()> {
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

    /// Visits all of a table's rows that open.
    pub fn each<R: Row>(&self, mut visit: impl FnMut(u32, R)) -> Result<()> {
        self.scan(0, |number, row| {
            row.into_iter().for_each(|it| visit(number, it));
            ControlFlow::Continue(())
        })
    }

    /// What `pick` makes of those, by their numbers.
    pub fn select<R: Row, T>(&self, mut pick: impl FnMut(R) -> Option<T>) -> Result<Vec<(u32, T)>> {
        let mut picked = Vec::new();
        self.each(|number, row| picked.extend(pick(row).map(|it| (number, it))))?;
        Ok(picked)
    }

    pub fn all<R: Row>(&self) -> Result<Vec<R>> {
        Ok(self.select(Some)?.into_iter().map(|it| it.1).collect())
    }

    pub fn has<R: Row>(&self, number: u32) -> Result<bool> {
        Ok(self.number_before::<R>(number + 1)? == Some(number))
    }

    /// The highest number in the table that is below `end`.
    pub fn number_before<R: Row>(&self, end: u32) -> Result<Option<u32>> {
        self.prove(R::TABLE as u8)?;
        let (first, end) = places(R::TABLE as u8, 0..=end).into_inner();
        let last = self.proof.borrow().rows(first..=end - 1).next_back();
        Ok(last.map(|(place, _)| place as u32))
    }

    /// One more than the highest number in the table.
    pub fn next_number<R: Row>(&self) -> Result<u32> {
        Ok(self.number_before::<R>(u32::MAX)?.map_or(0, |it| it + 1))
    }

    fn decode<R: Row>(&self, place: i64, plain: Option<Zeroizing<Vec<u8>>>) -> Option<R> {
        let row = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
        if row.is_none() {
            self.damaged.borrow_mut().insert(place);
        }
        row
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
    pub fn find_damage(&self) -> Result<()> {
        let places = self.ruined_places()?;
        self.damaged.borrow_mut().extend(places);
        Ok(())
    }

    /// Deletes the rows that are known to be damaged.
    pub fn erase_damaged(&self) -> Result<()> {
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
    pub fn compact(&self) -> Result<()> {
        self.fault().map_or(Ok(()), Err)?;
        Ok(self.db.execute_batch("VACUUM")?)
    }

    /// Checks SQLite's own trees, in which damage could hide sound rows. It reads the whole file.
    pub fn check_structure(&self) -> Result<()> {
        self.read(|db| file::check_integrity(db, "1"))
    }

    /// The places of the rows that neither open nor can be mended.
    pub(super) fn ruined_places(&self) -> Result<Vec<i64>> {
        let mut ruined = Vec::new();
        for table in 1..=u8::MAX {
            self.scan_plain(table, 0, |place, plain| {
                ruined.extend(plain.is_none().then_some(place));
                ControlFlow::Continue(())
            })?;
        }
        Ok(ruined)
    }

    /// A keyed hash that stays the same across restarts, restores and changes of key.
    pub fn tag(&self, purpose: &str, value: &[u8]) -> [u8; 32] {
        let key = self.lineage.tag_key.as_ref();
        vault::tag(key.unwrap_or(self.vault.tag_key()), purpose, value)
    }

    /// A key that changes with the store's.
    pub fn key_for(&self, purpose: &str, value: &[u8]) -> [u8; 32] {
        self.vault.tag(purpose, value)
    }
}

/// `None` for a row that was read and did not open, which the store has noted, so that one bad row
/// stops nothing else. A read that failed stays an error.
pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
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

    pub fn sealed_rows(&self, table: super::Table) -> Vec<Vec<u8>> {
        let mut statement = self
            .db
            .prepare("SELECT sealed FROM rows WHERE place >> 32 = ?")
            .unwrap();
        let rows = statement
            .query_map([table as u32], |row| row.get(0))
            .unwrap();
        rows.map(Result::unwrap).collect()
    }

    pub fn plain_rows(&self, table: super::Table) -> Vec<Vec<u8>> {
        let mut rows = Vec::new();
        let visit = |_, plain: Option<Zeroizing<Vec<u8>>>| {
            rows.extend(plain.map(|it| it.to_vec()));
            ControlFlow::Continue(())
        };
        self.scan_plain(table as u8, 0, visit).unwrap();
        rows
    }

    /// Flips the bits of `mask` in the first byte of both copies of a row.
    pub fn spoil(&self, table: super::Table, number: u32, mask: u8) {
        let (sql, place) = (
            "SELECT sealed FROM rows WHERE place = ?",
            table.place(number),
        );
        let mut sealed: Vec<u8> = self.db.query_row(sql, [place], |row| row.get(0)).unwrap();
        sealed[0] ^= mask;
        file::write_row(&self.db, place, &sealed).unwrap();
    }
}
