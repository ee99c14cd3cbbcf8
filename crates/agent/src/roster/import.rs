//! A long list of changes that takes effect whole or not at all, without holding up alerts.
//!
//! It is first staged in the store, a slice to a row. One small write then commits it, and from
//! there the slices are applied one by one, after a crash too.

use std::ops::ControlFlow;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::departures::{Regrouping, Watched};
use super::edit::{Changes, Edit, roster_full};
use super::index::Roster;
use super::person::{Change, Person, Upserted};
use super::roles::Roles;
use super::rows;
use crate::error::Error;
use crate::store::{Row, Store, Table, unless_damaged};

/// People whom one step reads: about ten milliseconds' work.
const OTHERS_SLICE: usize = 2_000;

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

/// Takes the staged slices through a [`Regrouping`], and then anyone else on whom that bears.
pub struct Vetting {
    pub regrouping: Regrouping,
    /// As the slices have them, if they change any.
    roles: Option<Roles>,
    next_slice: u32,
    /// Those whose details the slices replace, or whom they remove.
    listed: RoaringBitmap,
    next_other: Option<u32>,
}

impl Vetting {
    pub fn new(regrouping: Regrouping) -> Self {
        Self {
            regrouping,
            roles: None,
            next_slice: 0,
            listed: RoaringBitmap::new(),
            next_other: Some(0),
        }
    }

    /// It starts again if alerts name more than they did.
    pub fn watch(&mut self, watched: Watched) {
        if !self.regrouping.watched.covers(&watched) {
            self.regrouping.watched = watched;
            self.restart();
        }
    }

    fn restart(&mut self) {
        self.regrouping.restart();
        (self.next_slice, self.next_other) = (0, Some(0));
    }

    /// Does one slice, and returns whether nothing is left.
    pub fn step(&mut self, roster: &Roster, store: &Store) -> Result<bool, Error> {
        if self.regrouping.is_idle() {
            return Ok(true);
        }
        let number = self.next_slice;
        if let Some(Slice(mut changes)) = store.find(number)? {
            self.next_slice += 1;
            if self.follow(roster, store, &mut changes)? {
                store.put(number, &Slice(changes))?;
            }
            return Ok(false);
        }
        let Some(from) = self
            .next_other
            .filter(|_| self.regrouping.reaches_everyone())
        else {
            return Ok(true);
        };
        let (mut others, mut changes) = (roster.present().range(from..), Vec::new());
        for other in (others.by_ref().take(OTHERS_SLICE)).filter(|it| !self.listed.contains(*it)) {
            if let Some(record) = unless_damaged(rows::record(store, other))? {
                let mut after = record.person.clone();
                self.regrouping.follow(&record.person, &mut after)?;
                changes.extend((after != record.person).then_some(Change::Put(after)));
            }
        }
        self.keep_values(roster, store)?;
        self.next_other = others.next();
        if from == 0 && self.regrouping.after != *self.roles.as_ref().unwrap_or(&roster.roles) {
            changes.push(Change::Roles(self.regrouping.after.clone()));
        }
        if !changes.is_empty() {
            store.put(number, &Slice(changes))?;
            self.next_slice += 1;
        }
        Ok(false)
    }

    /// Returns whether a renaming has altered any of them.
    pub fn follow(
        &mut self,
        roster: &Roster,
        store: &Store,
        changes: &mut [Change],
    ) -> Result<bool, Error> {
        if self.regrouping.is_idle() {
            return Ok(false);
        }
        let mut is_altered = false;
        for change in changes {
            let (holder, is_same, after) = match change {
                Change::Put(person) => (roster.number(&person.id), true, Some(person)),
                Change::Move { from, person } => (roster.number(from), true, Some(person)),
                Change::Replace(person) => (roster.number(&person.id), false, Some(person)),
                Change::Remove(id) => (roster.number(id), false, None),
                Change::Roles(roles) if self.roles.is_none() => {
                    self.regrouping.set_roles(roles.clone());
                    self.roles = Some(roles.clone());
                    self.restart();
                    return Ok(is_altered);
                }
                Change::Roles(_) | Change::OptOut(_) => continue,
            };
            let holder = holder.ok();
            self.listed.extend(holder);
            let Some(after) = after else {
                continue;
            };
            let record = holder.filter(|_| is_same);
            let record = record.map(|it| unless_damaged(rows::record(store, it)));
            let before = record.transpose()?.flatten().map(|it| it.person);
            let given = Person::clone(after);
            self.regrouping.follow(&before.unwrap_or_default(), after)?;
            is_altered |= *after != given;
        }
        self.keep_values(roster, store)?;
        Ok(is_altered)
    }

    /// It alters no text, so it need not be undone if the change is refused.
    fn keep_values(&mut self, roster: &Roster, store: &Store) -> Result<(), Error> {
        let rows = self.regrouping.settle(roster, store)?;
        store.transaction(|| {
            rows.iter()
                .try_for_each(|(person, it)| it.save(store, *person))
        })
    }
}

/// `also` writes in the same transaction.
pub fn commit(
    roster: &mut Roster,
    store: &Store,
    also: impl FnOnce() -> Result<(), Error>,
) -> Result<(), Error> {
    let mut edit = Edit::new(roster, store);
    edit.summary.importing = true;
    edit.commit_with(also).map(drop)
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
