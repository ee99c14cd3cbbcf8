//! Which version of each row is the true one.
//!
//! Before a table is first used, its rows must add up to the sum in the newest [`Tally`]. Their terms
//! then stay in memory, and each read takes whichever copy has the right one. If nothing adds up,
//! every row that opens is kept, and the store has *lost a write*, which calls for a review.
//!
//! Tables are proved one by one, or the outbox's length would show in when the links start.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rusqlite::Connection;

use super::index::{Tag, Tags};
use super::spares::{self, ROW_TABLES, Sound};
use super::tally::{self, Tally};
use super::vault::{self, Vault};
use super::{Store, file, slots};
use crate::error::Error;

/// By place.
type Terms = BTreeMap<i64, u64>;

#[derive(Default)]
pub(super) struct Proof {
    /// With the sums as the open transaction has left them.
    pub tally: Tally,
    /// Otherwise the file is to be read again.
    pub is_current: bool,
    tables: BTreeMap<u8, Terms>,
    /// The index of alerts, once it has been read.
    pub tags: Option<Tags>,
    /// The terms and tags that the open transaction has replaced, and what it has added to the index's sum.
    replaced: Vec<(i64, Option<u64>)>,
    replaced_tags: Vec<(Tag, Option<i64>)>,
    added_to_index: u64,
}

impl Proof {
    pub fn set_term(&mut self, place: i64, term: Option<u64>) {
        let old = self.replace(place, term);
        self.replaced.push((place, old));
    }

    /// Returns the number that it had.
    pub fn set_tag(&mut self, tag: Tag, number: Option<i64>) -> Option<i64> {
        let old = self.replace_tag(tag, number);
        self.replaced_tags.push((tag, old));
        old
    }

    pub fn tag(&self, tag: Tag) -> Option<i64> {
        self.tags.as_ref()?.get(&tag).copied()
    }

    pub fn add_to_index(&mut self, amount: u64) {
        self.tally.index = self.tally.index.wrapping_add(amount);
        self.added_to_index = self.added_to_index.wrapping_add(amount);
    }

    pub fn handle_commit(&mut self, tally: Tally) {
        (self.tally, self.replaced, self.added_to_index) = (tally, Vec::new(), 0);
        self.replaced_tags = Vec::new();
    }

    pub fn roll_back(&mut self) {
        for (place, old) in std::mem::take(&mut self.replaced).into_iter().rev() {
            self.replace(place, old);
        }
        for (tag, old) in std::mem::take(&mut self.replaced_tags).into_iter().rev() {
            self.replace_tag(tag, old);
        }
        self.add_to_index(self.added_to_index.wrapping_neg());
    }

    /// For rows that have all been sealed again.
    pub fn recount(&mut self, db: &Connection, vault: &Vault) -> rusqlite::Result<()> {
        self.tables.clear();
        self.replaced.clear();
        self.tags = None;
        self.tally.recount(db, vault)
    }

    /// The rows of a table that has been proved, in order.
    pub fn rows(&self, places: RangeInclusive<i64>) -> impl DoubleEndedIterator<Item = (i64, u64)> {
        let table = u8::try_from(places.start() >> 32).ok();
        let terms = table.and_then(|it| self.tables.get(&it));
        (terms.filter(|_| !places.is_empty()).into_iter())
            .flat_map(move |it| it.range(places.clone()))
            .map(|(place, term)| (*place, *term))
    }

    pub fn term(&self, place: i64) -> Option<u64> {
        let table = u8::try_from(place >> 32).ok()?;
        self.tables.get(&table)?.get(&place).copied()
    }

    fn replace_tag(&mut self, tag: Tag, number: Option<i64>) -> Option<i64> {
        let tags = self.tags.as_mut()?;
        match number {
            Some(number) => tags.insert(tag, number),
            None => tags.remove(&tag),
        }
    }

    fn replace(&mut self, place: i64, term: Option<u64>) -> Option<u64> {
        let table = (place >> 32) as u8;
        let terms = self.tables.get_mut(&table).expect("it has been proved");
        let old = match term {
            Some(term) => terms.insert(place, term),
            None => terms.remove(&place),
        };
        self.tally.replace(table, old, term);
        old
    }
}

impl Store {
    pub(super) fn read_tally(&self) -> Result<(), Error> {
        self.read(|db| {
            let mut proof = self.proof.borrow_mut();
            if !proof.is_current {
                *proof = Proof {
                    tally: Tally::read(db, &self.vault, &proof.tally)?,
                    is_current: true,
                    ..Proof::default()
                };
            }
            Ok(())
        })
    }

    pub(super) fn prove(&self, table: u8) -> Result<(), Error> {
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

    pub(super) fn prove_all(&self) -> Result<(), Error> {
        (1..=u8::MAX).try_for_each(|table| self.prove(table))
    }

    /// The row that has this term, or `None` if it is ruined. If the disk has since put an older one
    /// in its place, the store must be proved again.
    pub(super) fn true_row(&self, place: i64, term: u64) -> Result<Option<Sound>, Error> {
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
    fn mend_later(&self, place: i64) {
        if self.to_mend.borrow_mut().insert(place) {
            self.note_mended();
        }
    }

    /// Puts the true rows in both copies, where reads have found one wrong.
    pub fn write_mended(&self) -> Result<(), Error> {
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

    /// Proves the whole store, and mends both copies unless the disk is full. It reads the whole file.
    pub fn reconcile(&self) -> Result<(), Error> {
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

    /// The places of the rows that neither open nor can be mended.
    pub(super) fn ruined_places(&self) -> Result<Vec<i64>, Error> {
        let mut ruined = Vec::new();
        for table in 1..=u8::MAX {
            self.scan_plain(table, 0, |place, plain| {
                ruined.extend(plain.is_none().then_some(place));
                std::ops::ControlFlow::Continue(())
            })?;
        }
        Ok(ruined)
    }

    /// As far as the tables that have been used show. [`Self::reconcile`] uses them all.
    pub fn has_lost_write(&self) -> Result<bool, Error> {
        self.read_tally()?;
        Ok(self.proof.borrow().tally.is_lost)
    }

    pub(super) fn note_lost_write(&self) -> Result<(), Error> {
        self.read_tally()?;
        self.proof.borrow_mut().tally.is_lost = true;
        Ok(())
    }

    /// Once a review has been asked for. What was kept is the store from here on.
    pub fn forget_lost_write(&self) -> Result<(), Error> {
        self.prove_all()?;
        self.proof.borrow_mut().tally.is_lost = false;
        let written = self.write_tally();
        self.proof.borrow_mut().tally.is_lost = written.is_err();
        written
    }

    /// Makes a commit of a transaction that changes no row. The commit fills the tally in.
    pub(super) fn write_tally(&self) -> Result<(), Error> {
        self.write(&|db| file::write_row(db, tally::PLACE, &[]))
    }
}

pub(super) fn sum(terms: impl Iterator<Item = u64>) -> u64 {
    terms.fold(0, u64::wrapping_add)
}

/// Those that add up to `expected`, from either copy or from both. If none do, those of all rows.
pub(super) fn find_terms(
    db: &Connection,
    vault: &Vault,
    table: u8,
    expected: u64,
) -> rusqlite::Result<Terms> {
    let as_they_are = |copy: &str| -> rusqlite::Result<Terms> {
        let mut terms = Vec::new();
        spares::visit(db, copy, table, |place, sealed| {
            terms.push((place, vault.term(place, sealed)));
        })?;
        Ok(Terms::from_iter(terms))
    };
    let adds_up = |terms: &Terms| sum(terms.values().copied()) == expected;
    let first = as_they_are(ROW_TABLES[0])?;
    if adds_up(&first) {
        return Ok(first);
    }
    let second = as_they_are(ROW_TABLES[1])?;
    if adds_up(&second) {
        return Ok(second);
    }
    let (mut first, mut second) = (mended(db, vault, first, 0)?, mended(db, vault, second, 1)?);
    for (place, term) in first.ruined {
        // It stays, to be reported. One that the other copy lacks is a row under a damaged number.
        if second.ruined.remove(&place).is_some() {
            first.terms.insert(place, term);
            second.terms.insert(place, term);
        }
    }
    let both = |over: &Terms, under: &Terms| {
        Terms::from_iter(under.clone().into_iter().chain(over.clone()))
    };
    let all = both(&first.terms, &second.terms);
    let others = [both(&second.terms, &first.terms), first.terms, second.terms];
    Ok(others.into_iter().find(adds_up).unwrap_or(all))
}

#[derive(Default)]
struct Mended {
    terms: Terms,
    ruined: Terms,
}

/// One copy's terms, where each row that does not open is mended, if need be from the other copy.
fn mended(db: &Connection, vault: &Vault, terms: Terms, copy: usize) -> rusqlite::Result<Mended> {
    let mut found = Mended::default();
    for (place, term) in terms {
        let mut copies = spares::copies(db, place)?;
        copies.swap(0, copy);
        match spares::choose(vault, place, &copies) {
            Some(sound) => found.terms.insert(place, vault.term(place, &sound.sealed)),
            None => found.ruined.insert(place, term),
        };
    }
    Ok(found)
}
