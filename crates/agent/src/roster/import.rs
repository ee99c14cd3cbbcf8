//! A long list of changes that takes effect whole or not at all, without holding up alerts.
//!
//! It is first staged in the store, a slice to a row. One small write then commits it, and from
//! there the slices are applied one by one, after a crash too.

use std::ops::ControlFlow;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::change::{Change, Upserted};
use super::edit::{Changes, Edit, roster_full};
use super::index::Roster;
use crate::error::Result;
use crate::store::{Store, row};

#[derive(Serialize, Deserialize)]
pub struct Slice(pub Vec<Change>);

row!(Slice, Import);

/// Drops what was staged and never committed.
pub fn discard(roster: &Roster, store: &Store) -> Result<()> {
    match roster.summary.importing {
        true => Ok(()),
        false => store.delete::<Slice>(0..=u32::MAX),
    }
}

/// `added` is how many numbers the earlier slices need. Returns that with this slice's.
pub fn stage(roster: &Roster, store: &Store, slice: Vec<Change>, added: u64) -> Result<u64> {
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

/// `also` writes in the same transaction.
pub fn commit(roster: &mut Roster, store: &Store, also: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut edit = Edit::new(roster, store);
    edit.summary.importing = true;
    edit.commit_with(also).map(drop)
}

/// Applies the next slice of the committed import, or ends it if there is none. In the same transaction
/// `forget` is given those whom it removes.
pub fn apply_slice(
    roster: &mut Roster,
    store: &Store,
    forget: impl FnOnce(&Store, &RoaringBitmap) -> Result<()>,
) -> Result<(Upserted, Changes)> {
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
    let removed = edit.removed();
    let also = || forget(store, &removed).and_then(|()| store.delete::<Slice>(number..=number));
    Ok((counts, edit.commit_with(also)?))
}
