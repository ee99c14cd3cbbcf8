//! Who has which value of a field.
//!
//! Fields stay in the store, and most have a value for each person. So a field is indexed only once
//! an alert asks for it, and from then on the index follows every edit.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::field_index::Field;
use super::index::Roster;
use super::names::{group_key, value_key};
use super::rows;
use crate::error::Error;
use crate::store::{Store, unless_damaged};

/// More than one alert can name. The field that was used longest ago makes room.
const INDEXED_FIELDS: usize = 16;
/// Rows that one step reads: about ten milliseconds' work.
const SLICE: usize = 2_000;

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
    pub fn index_ahead(&self, store: &Store, field: &str) -> Result<bool, Error> {
        self.with_field(store, field, SLICE, |it| it.unread == u32::MAX)
    }

    /// Whether anyone on the roster has a value for the field.
    pub fn has_field(&self, store: &Store, field: &str) -> Result<bool, Error> {
        self.with_field(store, field, usize::MAX, |it| !it.holders.is_empty())
    }

    /// Those who have any of these values, in any spelling. A blank stands for having none.
    pub fn holders(
        &self,
        store: &Store,
        field: &str,
        values: &[String],
    ) -> Result<RoaringBitmap, Error> {
        // The column need not have named the group: she may have made it by hand.
        let is_groups = self.roles.is_groups(&group_key(field));
        let groups = values.iter().filter(|_| is_groups);
        let groups = groups.filter_map(|it| self.group(it).ok());
        self.with_field(store, field, usize::MAX, |field| {
            let mut found = groups.fold(RoaringBitmap::new(), |all, it| all | it);
            for key in values.iter().map(|it| value_key(it)) {
                if key.is_empty() {
                    let all = field.holders.values();
                    found |= all.fold(self.present().clone(), |rest, it| rest - &it.1);
                } else if let Some((_, people)) = field.holders.get(&key) {
                    found |= people;
                }
            }
            found
        })
    }

    /// The `most` commonest values among `people`.
    pub fn tally(
        &self,
        store: &Store,
        field: &str,
        people: &RoaringBitmap,
        most: usize,
    ) -> Result<Vec<Tally>, Error> {
        self.with_field(store, field, usize::MAX, |field| {
            let counts = field.holders.values();
            let mut counts =
                Vec::from_iter(counts.map(|it| (it.1.intersection_len(people), &*it.0)));
            let all = field.holders.values();
            counts.push((all.fold(people.clone(), |rest, it| rest - &it.1).len(), ""));
            counts.retain(|it| it.0 > 0);
            counts.sort_unstable_by_key(|it| (std::cmp::Reverse(it.0), it.1));
            let tally = |(people, value): (u64, &str)| Tally {
                value: value.into(),
                people,
            };
            counts.into_iter().take(most).map(tally).collect()
        })
    }

    /// Reads up to `most` of the rows that the field's index lacks, and then looks at it.
    fn with_field<T>(
        &self,
        store: &Store,
        name: &str,
        most: usize,
        look: impl FnOnce(&Field) -> T,
    ) -> Result<T, Error> {
        let (name, mut fields) = (group_key(name), self.values.0.lock());
        let mut field = fields.shift_remove(&name).unwrap_or_default();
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
        if fields.len() == INDEXED_FIELDS {
            fields.shift_remove_index(0);
        }
        fields.insert(name, field);
        Ok(seen)
    }
}
