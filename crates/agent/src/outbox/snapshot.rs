//! The values that an alert merges, as they were when the organizer confirmed it.
//!
//! A snapshot is a stack of layers. Each has some columns for some people, and the newest that has a value's
//! place decides. A layer changes only when a person is erased, so an edit or a correction shares those of the
//! versions before it, and adds one for whatever it takes from today's roster. See journal/merged-snapshots.md.
//!
//! A layer with no people only names fields that an erased version merged with no snapshot.

mod block;
pub mod differences;
mod reader;
mod taking;

use std::collections::BTreeSet;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::merge::{self, is_same_field, names_her};
use super::{Stored, series};
use crate::error::{Error, Result};
use crate::roster::renamings::Renamings;
use crate::store::{Store, row, unless_damaged};
use block::Block;
pub use reader::Reader;
pub use taking::{Mending, Taking};

/// Under its alert's number. The oldest layer comes first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot(Vec<Layer>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Layer {
    /// Its blocks are in this row and the next ones. A later layer's is higher.
    first_row: u32,
    /// Its blocks have it too, since the number of a row that was lost may be given out again.
    mark: u64,
    /// The first person of each block.
    starts: Vec<u32>,
    people: RoaringBitmap,
    columns: Vec<Column>,
    /// The [stamp](super::Outbox::details_stamp) of the roster that it was taken from.
    stamp: Option<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Column {
    /// As a text had it, and then after each renaming.
    names: Vec<String>,
    blank: RoaringBitmap,
}

row!(Snapshot, Snapshots);

impl Column {
    fn answers_to(&self, field: &str) -> bool {
        self.names.iter().any(|it| is_same_field(it, field))
    }
}

impl Layer {
    fn column(&self, field: &str) -> Option<usize> {
        (self.columns.iter().position(|it| it.names[0] == field))
            .or_else(|| self.columns.iter().position(|it| it.answers_to(field)))
    }

    fn row_of(&self, person: u32) -> u32 {
        self.first_row + self.starts.partition_point(|it| *it <= person) as u32 - 1
    }

    /// `None` if it is damaged or lost.
    fn block(&self, store: &Store, row: u32) -> Result<Option<Block>> {
        let block = store.sound::<Block>(row)?;
        Ok(block.filter(|it| it.mark == self.mark))
    }

    fn hides(&self, older: &Self) -> bool {
        let mut names = older.columns.iter().flat_map(|it| &it.names);
        !older.people.is_empty()
            && older.people.is_subset(&self.people)
            && names.all(|it| self.column(it).is_some())
    }
}

impl Snapshot {
    /// One that is damaged has no values, so its alert is held.
    pub fn load(store: &Store, alert: u32) -> Result<Self> {
        store.sound_or_default(alert)
    }

    /// Takes in another version's layers.
    pub(super) fn join(&mut self, other: Self) {
        self.0.extend(other.0);
        (self.0).sort_by_key(|it| (it.first_row, it.people.is_empty().then_some(it.mark)));
        self.0.dedup_by_key(|it| it.mark);
    }

    /// Of the layers that have any of these fields, or of all.
    pub(super) fn marks(&self, fields: Option<&BTreeSet<&str>>) -> BTreeSet<u64> {
        let has_any =
            |it: &&Layer| fields.is_none_or(|all| all.iter().any(|one| it.column(one).is_some()));
        self.0.iter().filter(has_any).map(|it| it.mark).collect()
    }

    /// Takes out the layers with these marks, where another has one of their fields.
    pub(super) fn overrule(&mut self, marks: &BTreeSet<u64>) {
        let mut rest = self.clone();
        rest.0.retain(|it| !marks.contains(&it.mark));
        let has_rival =
            |it: &Layer| (it.columns.iter().flat_map(|it| &it.names)).any(|it| rest.has(it));
        (self.0).retain(|it| !marks.contains(&it.mark) || it.people.is_empty() || !has_rival(it));
    }

    fn having(&self, field: &str) -> impl Iterator<Item = (&Layer, &Column)> {
        let layers = self.0.iter().rev().filter(|it| !it.people.is_empty());
        layers.filter_map(|it| Some((it, &it.columns[it.column(field)?])))
    }

    pub(super) fn has(&self, field: &str) -> bool {
        self.having(field).next().is_some()
    }

    /// The fields of `alert`, whose snapshot this is, of which it has no record.
    pub(super) fn unrecorded<'a>(&self, alert: &'a Stored) -> Vec<&'a str> {
        let fields = alert.merged_fields().into_iter();
        (fields.filter(|it| !self.has(it) && !names_her(it))).collect()
    }

    /// The same for versions that have been erased, by all the names that those fields have had since.
    pub(super) fn unrecorded_by_erased(&self) -> impl Iterator<Item = &String> {
        let layers = self.0.iter().filter(|it| it.people.is_empty());
        layers.flat_map(|it| &it.columns).flat_map(|it| &it.names)
    }

    /// Whether the field could stand for two columns, for `people`. `is_todays` says that the draft means the
    /// column that has this name today.
    pub(super) fn is_ambiguous(
        &self,
        field: &str,
        is_todays: bool,
        people: &RoaringBitmap,
    ) -> bool {
        let (mut rest, mut meant) = (people.clone(), is_todays.then_some(field));
        for (layer, found) in self.having(field) {
            if rest.is_disjoint(&layer.people) {
                continue;
            }
            rest -= &layer.people;
            for Column { names, .. } in layer.columns.iter().filter(|it| it.answers_to(field)) {
                let today = names[names.len() - 1].as_str();
                if !is_same_field(meant.get_or_insert(today), today)
                    || !is_same_field(&names[0], &found.names[0])
                {
                    return true;
                }
            }
        }
        false
    }

    /// Whether nobody's details have changed since any of the field's values was taken.
    pub(super) fn is_current(&self, field: &str, stamp: u64) -> bool {
        self.having(field).all(|it| it.0.stamp == Some(stamp))
    }

    /// Those of `people` who have no value for the field.
    pub(super) fn lacking(&self, field: &str, people: &RoaringBitmap) -> RoaringBitmap {
        let (mut blank, mut rest) = (RoaringBitmap::new(), people.clone());
        for (layer, column) in self.having(field) {
            blank |= &rest & &column.blank;
            rest -= &layer.people;
        }
        if names_her(field) {
            blank
        } else {
            blank | rest
        }
    }

    /// Someone who came later has her name and her id from the roster.
    fn leaves_to_roster(&self, field: &str, person: u32) -> bool {
        names_her(field) && self.having(field).all(|it| !it.0.people.contains(person))
    }

    /// A column stops answering to a former name that another of its columns has now.
    fn forget_reused_names(&mut self) {
        let columns = self.0.iter().flat_map(|it| &it.columns);
        let current = Vec::from_iter(columns.filter_map(|it| it.names.last().cloned()));
        for Column { names, .. } in self.0.iter_mut().flat_map(|it| &mut it.columns) {
            let own = names.pop();
            names.retain(|name| !current.iter().any(|it| is_same_field(it, name)));
            names.extend(own);
        }
    }

    /// What the roster calls a text's field now.
    pub fn todays_name<'a>(&'a self, field: &'a str, renamings: &'a Renamings) -> &'a str {
        let last = self.having(field).next().and_then(|it| it.1.names.last());
        last.or(renamings.field(field)).map_or(field, |it| it)
    }

    /// Stores it for the alert with this number, and erases the layers that no version of its `series` has
    /// any more. The default snapshot takes no row.
    pub(super) fn save(&self, store: &Store, alert: u32, series: &[u32]) -> Result<()> {
        let mut dropped = Self::load(store, alert)?.0;
        match self.0.is_empty() {
            true if !store.has::<Self>(alert)? => {}
            true => store.delete::<Self>(alert..=alert)?,
            false => store.put(alert, self)?,
        }
        for &version in series.iter().chain([&alert]) {
            if !dropped.is_empty() {
                let used = Self::load(store, version)?.0;
                dropped.retain(|layer| used.iter().all(|it| it.mark != layer.mark));
            }
        }
        for layer in dropped {
            for row in (layer.first_row..).take(layer.starts.len()) {
                if unless_damaged(store.find::<Block>(row))?
                    .is_none_or(|it| it.is_some_and(|it| it.mark == layer.mark))
                {
                    store.delete::<Block>(row..=row)?;
                }
            }
        }
        Ok(())
    }
}

/// Erases an alert's snapshot, in the caller's transaction. Its other versions note the fields of which it had
/// no record, so that none of them takes today's values for those unasked.
pub(super) fn erase(store: &Store, number: u32, alert: &Stored) -> Result<()> {
    let series = series::numbers(store, alert)?;
    let unrecorded = Snapshot::load(store, number)?.unrecorded(alert);
    for &version in series.iter().filter(|_| !unrecorded.is_empty()) {
        if !store.has::<Stored>(version)? {
            continue;
        }
        let mut snapshot = Snapshot::load(store, version)?;
        let is_new = |field: &&&str| snapshot.unrecorded_by_erased().all(|it| it != **field);
        let column = |field: &&str| Column {
            names: vec![field.to_string()],
            blank: RoaringBitmap::new(),
        };
        let layer = Layer {
            mark: rand::random(),
            columns: unrecorded.iter().filter(is_new).map(column).collect(),
            ..Layer::default()
        };
        if !layer.columns.is_empty() {
            snapshot.0.insert(0, layer);
            store.put(version, &snapshot)?;
        }
    }
    Snapshot::default().save(store, number, &series)
}

/// Erases these people's values from every snapshot, in the caller's transaction.
pub fn erase_people(store: &Store, people: &RoaringBitmap) -> Result<()> {
    if people.is_empty() {
        return Ok(());
    }
    let has_any = |it: &Snapshot| it.0.iter().any(|it| !it.people.is_disjoint(people));
    let snapshots = store.select(|it| Some(it).filter(has_any))?;
    let mut done = BTreeSet::new();
    for layer in snapshots.iter().flat_map(|it| &it.1.0) {
        for row in (people & &layer.people).iter().map(|it| layer.row_of(it)) {
            if done.insert((layer.mark, row))
                && let Some(block) = layer.block(store, row)?
            {
                store.put(row, &block.without(people))?;
            }
        }
    }
    Ok(())
}

/// Erases what damage has left with no alert, or with no snapshot.
pub fn sweep(store: &Store) -> Result<()> {
    let mut marks = BTreeSet::new();
    for (alert, snapshot) in store.select(Some::<Snapshot>)? {
        match store.has::<Stored>(alert)? {
            true => marks.extend(snapshot.0.iter().map(|it| it.mark)),
            false => store.delete::<Snapshot>(alert..=alert)?,
        }
    }
    let stray = store.select(|it: Block| (!marks.contains(&it.mark)).then_some(()))?;
    (stray.into_iter()).try_for_each(|(row, ())| store.delete::<Block>(row..=row))
}

/// Fails if a scheduled alert would say something else once its texts have its fields' new names.
pub fn check_renamings(
    store: &Store,
    (number, alert): (u32, &Stored),
    renamings: &Renamings,
) -> Result<()> {
    if !alert.merge || alert.state() != State::Scheduled {
        return Ok(());
    }
    let snapshot = Snapshot::load(store, number)?;
    let columns = snapshot.0.iter().flat_map(|it| &it.columns);
    let columns = Vec::from_iter(columns.filter_map(|it| it.names.last()));
    for field in alert.merged_fields() {
        let Some(new) = renamings.field(field) else {
            continue;
        };
        let is_another = |it: &&String| {
            !is_same_field(it, field) && is_same_field(renamings.field(it).unwrap_or(it), new)
        };
        let why = match () {
            () if !merge::can_stand_in_braces(new) => "that name cannot stand between braces",
            () if columns.iter().any(is_another) => "it has other values under that name",
            () => continue,
        };
        return Err(Error::Conflict(format!(
            "{field:?} cannot be renamed to {new:?}, since the scheduled alert {} merges it and {why}; choose another name",
            alert.id
        )));
    }
    Ok(())
}

/// Lets every snapshot answer to its fields' new names too, in the caller's transaction.
/// `reworded` has the alerts whose texts now have the new names.
pub fn follow(store: &Store, renamings: &Renamings, reworded: &RoaringBitmap) -> Result<()> {
    let rename = |mut snapshot: Snapshot| {
        let mut is_renamed = false;
        for Column { names, .. } in snapshot.0.iter_mut().flat_map(|it| &mut it.columns) {
            let new = names.last().and_then(|it| renamings.field(it));
            is_renamed |= new.is_some();
            names.extend(new.cloned());
        }
        is_renamed.then_some(snapshot)
    };
    for (alert, mut snapshot) in store.select(rename)? {
        if reworded.contains(alert) {
            snapshot.forget_reused_names();
        }
        store.put(alert, &snapshot)?;
    }
    Ok(())
}
