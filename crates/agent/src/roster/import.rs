//! A long list of changes that takes effect whole or not at all, without holding up alerts.
//!
//! It is first staged in the store, a slice to a row. One small write then commits it, and from
//! there the slices are applied one by one, after a crash too.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::edit::{Changes, Edit, roster_full};
use super::index::Roster;
use super::person::{Change, Upserted};
use crate::error::Error;
use crate::store::{Row, Store, Table};

#[derive(Serialize, Deserialize)]
struct Slice(Vec<Change>);

impl Row for Slice {
    const TABLE: Table = Table::Import;
}

/// Drops what was staged and never committed.
pub fn discard(roster: &Roster, store: &Store) -> Result<(), Error> {
    match roster.summary.importing {
        true => Ok(()),
        false => store.delete::<Slice>(0..=u32::MAX),
    }
}

/// `added` is how many numbers the earlier slices need. Returns that with this slice's.
pub fn stage(roster: &Roster, store: &Store, slice: Vec<Change>, added: u64) -> Result<u64, Error> {
    let mut added = added;
    for change in &slice {
        match change {
            Change::Put(person) => added += u64::from(roster.number(&person.id).is_err()),
            Change::Replace(_) => added += 1,
            Change::Remove(id) => drop(roster.number(id)?),
            Change::OptOut(_) | Change::Move { .. } | Change::Roles(_) => {}
        }
    }
    if added > roster.room() {
        return Err(roster_full());
    }
    store.put(store.next_number::<Slice>()?, &Slice(slice))?;
    Ok(added)
}

pub fn commit(roster: &mut Roster, store: &Store) -> Result<(), Error> {
    let mut edit = Edit::new(roster, store);
    edit.summary.importing = true;
    edit.commit().map(drop)
}

/// Applies the next slice of the committed import, or ends it if there is none.
pub fn apply_slice(roster: &mut Roster, store: &Store) -> Result<(Upserted, Changes), Error> {
    let mut next = None;
    store.scan(0, |number, slice: Option<Slice>| {
        next = Some((number, slice));
        ControlFlow::Break(())
    })?;
    let (mut edit, mut counts) = (Edit::new(roster, store), Upserted::default());
    edit.summary.importing = next.is_some();
    let (number, slice) = next.unwrap_or((0, None));
    for change in slice.into_iter().flat_map(|slice| slice.0) {
        counts += edit.apply(change)?;
    }
    let changes = edit.commit_with(|| store.delete::<Slice>(number..=number))?;
    Ok((counts, changes))
}
