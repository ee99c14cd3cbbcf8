//! Who has which value of a field.
//!
//! Fields stay in the store, and most have a value for each person. So a field is indexed only once
//! an alert asks for it, and from then on the index follows every edit.

use std::collections::HashSet;

use indexmap::IndexMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::field_index::{self, Field};
use super::index::Roster;
use super::rows;
use crate::error::Result;
use crate::names::label::Label;
use crate::names::{group_key, name_key, search_key, value_key};
use crate::store::{Store, unless_damaged};
use crate::threads;

/// More than one alert can name. So many of the fields that were used last keep their indexes.
const KEPT_FIELDS: usize = 16;
/// Others do until all have this many values together. One that is half built always does.
const KEPT_VALUES: usize = 1_000_000;
/// Every edit goes through every index, so each counts as this many values besides its own.
const FIELD_WEIGHT: usize = 2_000;
/// Rows that one step reads: about ten milliseconds' work.
const SLICE: usize = 2_000;
const LISTED_VALUES: usize = 1_000;

#[cfg(test)]
thread_local! {
    /// How many rows this thread has read for indexes.
    pub static ROWS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// One value of a field, in one of its spellings. It is empty for those who have none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub value: String,
    pub people: u64,
}

impl Roster {
    /// Indexes one more slice of the roster, and returns whether that was the last.
    pub fn index_ahead(&self, store: &Store, field: &str) -> Result<bool> {
        self.with_field(store, field, threads::slice(SLICE), Field::is_whole)
    }

    /// The same, but it takes what it reads from `rows`, and reads no more than those.
    pub fn index_within(&self, store: &Store, field: &str, rows: &mut usize) -> Result<bool> {
        let unread = self.with_field(store, field, 0, |it| it.unread)?;
        let most = (self.present().range_cardinality(unread..) as usize).min(*rows);
        *rows -= most;
        self.with_field(store, field, most, Field::is_whole)
    }

    /// Whether an index is half built.
    pub fn is_indexing(&self) -> bool {
        !self.values.0.lock().values().all(Field::is_whole)
    }

    /// Adds a slice to one that is, whether or not anyone still waits for it.
    pub fn go_on_indexing(&self, store: &Store) -> Result<()> {
        let fields = self.values.0.lock();
        let name = fields
            .iter()
            .rfind(|it| !it.1.is_whole())
            .map(|it| it.0.clone());
        drop(fields);
        name.map_or(Ok(()), |it| {
            self.with_key(store, it, threads::slice(SLICE), |_| ())
        })
    }

    /// Whether anyone on the roster has a value for the field.
    pub fn has_field(&self, store: &Store, field: &str) -> Result<bool> {
        self.with_field(store, field, usize::MAX, |it| !it.holders.is_empty())
    }

    /// Those who have any of these values, in any spelling. A blank stands for having none.
    pub fn holders(&self, store: &Store, field: &str, values: &[String]) -> Result<RoaringBitmap> {
        // The column need not have named the group: she may have made it by hand.
        let is_groups = self.roles.is_groups(&group_key(field));
        let groups = values.iter().filter(|_| is_groups);
        let groups = groups.filter_map(|it| self.group(it).ok());
        self.with_field(store, field, usize::MAX, |field| {
            let mut found = groups.fold(RoaringBitmap::new(), |all, it| all | it);
            for key in HashSet::<_>::from_iter(values.iter().map(|it| value_key(it))) {
                if key.is_empty() {
                    found |= self.present() - &field.filled;
                } else if let Some((_, people)) = field.holders.get(&key) {
                    found |= people;
                }
            }
            found
        })
    }

    /// Those who have this value with the same spaces and zeros. It reads each holder's row.
    pub fn exact_holders(&self, store: &Store, field: &str, value: &str) -> Result<RoaringBitmap> {
        let spelling = |it: &str| search_key(&name_key(it));
        let (key, wanted, mut found) = (group_key(field), spelling(value), RoaringBitmap::new());
        for number in self.holders(store, field, &[value.into()])? {
            if let Some(record) = unless_damaged(rows::record(store, number))? {
                let hers = field_index::values(&self.roles, &record.person, &key);
                found.extend(
                    hers.iter()
                        .any(|it| spelling(it.1) == wanted)
                        .then_some(number),
                );
            }
        }
        Ok(found)
    }

    /// Those who have no value for the field.
    pub fn blank(&self, store: &Store, field: &str) -> Result<RoaringBitmap> {
        self.holders(store, field, &[String::new()])
    }

    /// The commonest values of those who have enrolled. `None` while there is more of the roster to read.
    pub fn commonest(&self, store: &Store, field: &str) -> Result<Option<Vec<Tally>>> {
        let tally = || self.tally(store, field, self.enrolled(), LISTED_VALUES);
        self.index_ahead(store, field)?.then(tally).transpose()
    }

    /// The `most` commonest values among `people`.
    pub fn tally(
        &self,
        store: &Store,
        field: &str,
        people: &RoaringBitmap,
        most: usize,
    ) -> Result<Vec<Tally>> {
        self.with_field(store, field, usize::MAX, |field| {
            let counts = field.holders.values();
            let mut counts =
                Vec::from_iter(counts.map(|it| (it.1.intersection_len(people), &*it.0)));
            counts.push((people.difference_len(&field.filled), ""));
            counts.retain(|it| it.0 > 0);
            counts.sort_unstable_by_key(|it| (std::cmp::Reverse(it.0), it.1));
            let tally = |(people, value): (u64, &str)| Tally {
                value: value.into(),
                people,
            };
            counts.into_iter().take(most).map(tally).collect()
        })
    }

    fn with_field<T>(
        &self,
        store: &Store,
        name: &str,
        most: usize,
        look: impl FnOnce(&Field) -> T,
    ) -> Result<T> {
        self.with_key(store, group_key(name), most, look)
    }

    /// Reads up to `most` of the rows that the field's index lacks, and then looks at it.
    fn with_key<T>(
        &self,
        store: &Store,
        name: String,
        most: usize,
        look: impl FnOnce(&Field) -> T,
    ) -> Result<T> {
        let mut fields = self.values.0.lock();
        let mut field = fields.shift_remove(&name).unwrap_or_default();
        let has_grown = !field.is_whole();
        let mut unread = self.present().range(field.unread..);
        for number in unread.by_ref().take(most) {
            #[cfg(test)]
            ROWS_READ.set(ROWS_READ.get() + 1);
            if let Some(record) = unless_damaged(rows::record(store, number))? {
                field.add(&self.roles, &name, number, &record.person);
            }
        }
        field.unread = unread.next().unwrap_or(u32::MAX);
        let seen = look(&field);
        fields.insert(name, field);
        if has_grown {
            make_room(&mut fields);
        }
        Ok(seen)
    }

    pub(super) fn having(&self, store: &Store, label: &Label) -> Result<RoaringBitmap> {
        Ok(match label {
            Label::Group { group } => self.group(group).cloned().unwrap_or_default(),
            Label::Value { field, value } => {
                self.holders(store, field, std::slice::from_ref(value))?
            }
            Label::Field { field } => self.present() - self.blank(store, field)?,
        })
    }
}

/// The whole indexes that were used longest ago give way.
fn make_room(fields: &mut IndexMap<String, Field>) {
    let weight = |it: &Field| FIELD_WEIGHT + it.holders.len();
    while fields.values().map(weight).sum::<usize>() > KEPT_VALUES {
        let mut older = fields
            .values()
            .take(fields.len().saturating_sub(KEPT_FIELDS));
        match older.position(Field::is_whole) {
            Some(oldest) => fields.shift_remove_index(oldest),
            None => return,
        };
    }
}
