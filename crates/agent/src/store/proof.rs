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

use super::spares::{self, ROW_TABLES};
use super::tags::{Tag, Tags};
use super::tally::Tally;
use super::vault::Vault;

/// By place.
type Terms = BTreeMap<i64, u64>;

#[derive(Default)]
pub(super) struct Proof {
    /// With the sums as the open transaction has left them.
    pub tally: Tally,
    /// Otherwise the file is to be read again.
    pub is_current: bool,
    pub tables: BTreeMap<u8, Terms>,
    /// The index of alerts, once it has been read.
    pub tags: Option<Tags>,
    /// The terms and tags that the open transaction has replaced, and what it has added to the index's sum.
    replaced: Vec<(i64, Option<u64>)>,
    replaced_tags: Vec<(Tag, Option<i64>)>,
    added_to_index: u64,
}

impl Proof {
    pub fn new(tally: Tally) -> Self {
        Self {
            tally,
            is_current: true,
            ..Self::default()
        }
    }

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
