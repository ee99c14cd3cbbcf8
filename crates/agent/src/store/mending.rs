//! Reading the [true](super::proof) copy of a row, and putting the other right.

use super::proof::{find_terms, sum};
use super::spares::{self, ROW_TABLES, Sound};
use super::{Store, file, tally, vault};
use crate::error::{Error, Result};

impl Store {
    pub(super) fn prove(&self, table: u8) -> Result<()> {
        self.read_tally()?;
        let mut proof = self.proof.borrow_mut();
        if proof.tables.contains_key(&table) {
            return Ok(());
        }
        let expected = proof.tally.sum(table);
        let terms = self.read(|db| Ok(find_terms(db, &self.vault, table, expected)?))?;
        let found = sum(terms.values().copied());
        if found != expected {
            proof.tally.is_lost = true;
            proof.tally.replace(table, Some(expected), Some(found));
        }
        proof.tables.insert(table, terms);
        Ok(())
    }

    pub(super) fn prove_all(&self) -> Result<()> {
        (1..=u8::MAX).try_for_each(|table| self.prove(table))
    }

    /// The row that has this term, or `None` if it is ruined. If the disk has since put an older one
    /// in its place, the store must be proved again.
    pub(super) fn true_row(&self, place: i64, term: u64) -> Result<Option<Sound>> {
        let open = |sealed: &[u8]| self.vault.open(&place.to_be_bytes(), sealed);
        let is_true = |sealed: &[u8]| self.vault.term(place, sealed) == term;
        let whole = |sealed: &[u8]| is_true(sealed).then(|| open(sealed))?;
        self.read(|db| {
            if let Some(sealed) = spares::copy(db, ROW_TABLES[0], place)?
                && let Some(plain) = whole(&sealed)
            {
                return Ok(Some(Sound { sealed, plain }));
            }
            let copies = Vec::from_iter(spares::copies(db, place)?.into_iter().flatten());
            let found = (copies.iter()).find_map(|it| Some((it.clone(), whole(it)?)));
            match found.or_else(|| copies.iter().find_map(|it| vault::mend(it, whole))) {
                Some((sealed, plain)) => {
                    self.mend_later(place);
                    Ok(Some(Sound { sealed, plain }))
                }
                None if copies.iter().any(|it| is_true(it) || open(it).is_none()) => Ok(None),
                None => Err(Error::Unreadable),
            }
        })
    }

    /// A write in mid-scan could send a scan of a broken tree round for ever.
    pub(super) fn mend_later(&self, place: i64) {
        if self.to_mend.borrow_mut().insert(place) {
            self.note_mended();
        }
    }

    /// Puts the true rows in both copies, where reads have found one wrong.
    pub fn write_mended(&self) -> Result<()> {
        let places = self.to_mend.borrow().clone();
        if places.is_empty() {
            return Ok(());
        }
        self.prove_all()?;
        self.transaction(|| {
            places.into_iter().try_for_each(|place| {
                let Some(term) = self.proof.borrow().term(place) else {
                    // If that is the tally, the commit writes it again.
                    return self.write(&|db| file::delete_rows(db, place..=place));
                };
                (self.true_row(place, term)?).map_or(Ok(()), |sound| {
                    self.write(&|db| file::write_row(db, place, &sound.sealed))
                })
            })
        })?;
        self.to_mend.take();
        Ok(())
    }

    /// As far as the tables that have been used show. [`Self::reconcile`] uses them all.
    pub fn has_lost_write(&self) -> Result<bool> {
        self.read_tally()?;
        Ok(self.proof.borrow().tally.is_lost)
    }

    pub(super) fn note_lost_write(&self) -> Result<()> {
        self.read_tally()?;
        self.proof.borrow_mut().tally.is_lost = true;
        Ok(())
    }

    /// Once a review has been asked for. What was kept is the store from here on.
    pub fn forget_lost_write(&self) -> Result<()> {
        self.prove_all()?;
        self.proof.borrow_mut().tally.is_lost = false;
        let written = self.write_tally();
        self.proof.borrow_mut().tally.is_lost = written.is_err();
        written
    }

    /// Makes a commit of a transaction that changes no row. The commit fills the tally in.
    pub(super) fn write_tally(&self) -> Result<()> {
        self.write(&|db| file::write_row(db, tally::PLACE, &[]))
    }

    pub fn note_mended(&self) {
        self.mended.set(self.mended.get() + 1);
    }
}
