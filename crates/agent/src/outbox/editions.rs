//! Fields as they were before a list whose values the organizer kept from her alerts.
//!
//! An edition is of the whole field, whoever the audience is, and belongs to a whole series. So no edit or
//! correction reaches a later list's value. See journal/kept-values.md.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::group_key;
use crate::store::{Row, Store, Table};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EditionId {
    /// Higher for a later edition.
    pub rank: u32,
    /// A list that is refused leaves copies behind, which no later edition may take for its own.
    pub nonce: u64,
}

/// A person's value in it is her [copy](super::kept), or else the roster's, which has not changed since.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    pub id: EditionId,
    /// The key of the field's present name.
    pub key: String,
    /// The numbers of the people in it. Anyone else came later, and has a blank unless she has a copy.
    pub people: Vec<Range<u32>>,
    /// Those for whom a list had it keep a blank.
    pub blanks: RoaringBitmap,
    /// Those whose blank the organizer has since filled with the roster's value.
    pub released: RoaringBitmap,
}

/// A series' editions, under the number of its first alert. Its other fields are as on the roster.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Editions {
    pub closed: Vec<Edition>,
    /// By the field's key, those who came with a list whose values were kept from the series. No later
    /// edition has them.
    pub newcomers: BTreeMap<String, RoaringBitmap>,
    /// Those of them whose own values were all that there was to keep. They have a blank even with no edition.
    pub awaited: BTreeMap<String, RoaringBitmap>,
}

impl Row for Editions {
    const TABLE: Table = Table::Editions;
}

impl Edition {
    pub fn has(&self, person: u32) -> bool {
        self.people.iter().any(|it| it.contains(&person))
    }

    fn may_lack(&self, people: &RoaringBitmap) -> RoaringBitmap {
        let mut later = people.clone();
        for range in &self.people {
            later.remove_range(range.clone());
        }
        later | (&self.blanks & people)
    }
}

impl Editions {
    /// By series. One whose row is damaged has no texts made, and is left out.
    pub fn all(store: &Store) -> Result<BTreeMap<u32, Self>, Error> {
        let mut all = BTreeMap::new();
        store.scan(0, |series, row: Option<Self>| {
            all.extend(row.map(|it| (series, it)));
            ControlFlow::Continue(())
        })?;
        Ok(all)
    }

    /// Returns whether the series had any.
    pub fn erase(store: &Store, series: u32) -> Result<bool, Error> {
        let has_any = store.number_before::<Self>(series + 1)? == Some(series);
        if has_any {
            store.delete::<Self>(series..=series)?;
        }
        Ok(has_any)
    }

    /// Whether the field was kept from before she had a value for it.
    pub fn withholds(&self, field: &str, person: u32) -> bool {
        self.may_lack(&group_key(field), &[person].into())
            .contains(person)
    }

    /// Those of `people` who may lack a value in the series, although they have one on the roster.
    pub fn may_lack(&self, key: &str, people: &RoaringBitmap) -> RoaringBitmap {
        let awaited = self.awaited.get(key).map(|it| it & people);
        let others = self.of(key).map(|it| it.may_lack(people));
        awaited.unwrap_or_default() | others.unwrap_or_default()
    }

    pub fn awaits(&self, key: &str, person: u32) -> bool {
        self.awaited.get(key).is_some_and(|it| it.contains(person))
    }

    /// The organizer has given these people a value for the series.
    pub fn admit(&mut self, key: &str, people: &RoaringBitmap) {
        for all in [&mut self.newcomers, &mut self.awaited] {
            all.entry(key.into()).and_modify(|it| *it -= people);
            all.retain(|_, it| !it.is_empty());
        }
    }

    /// The people of an edition that is closed when the roster ends at `end`.
    pub fn people_before(&self, key: &str, end: u32) -> Vec<Range<u32>> {
        let mut start = 0;
        let newcomers = self.newcomers.get(key).into_iter();
        (newcomers.flat_map(|it| it.range(..end)).chain([end]))
            .map(|gap| std::mem::replace(&mut start, gap + 1)..gap)
            .filter(|it| !it.is_empty())
            .collect()
    }

    pub fn of(&self, key: &str) -> Option<&Edition> {
        self.closed.iter().find(|it| it.key == key)
    }
}
