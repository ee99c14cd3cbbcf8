//! Values that earlier sheets of one renewal have given, as when a vote's codes come in a sheet for each building.
//!
//! A later sheet that lacks those people does not make their values [outdated](super::outdated). A renewal ends when
//! an alert takes values of the field, or when a list changes one of them again.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::renamings::Renamings;
use crate::error::Result;
use crate::names::group_key;
use crate::store::{Store, row};

/// It comes after the row of outdated values.
const ROW: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
pub struct Renewed {
    /// By the field's key.
    pub(super) fields: BTreeMap<String, Renewal>,
}

/// The alerts that are still to go, and merge one field.
#[derive(Default, Serialize, Deserialize)]
pub struct Merging {
    pub alerts: RoaringBitmap,
    /// They take the import's values.
    pub take_new: bool,
}

row!(Renewed, Outdated);

#[derive(Serialize, Deserialize)]
pub(super) struct Renewal {
    pub(super) given: RoaringBitmap,
    /// Those from this number on have been added since it began.
    pub(super) first_newcomer: u32,
    /// As at its last sheet.
    pub(super) merging: Merging,
}

impl Renewal {
    /// Values that a waiting alert has taken are used, unless this is another sheet for that alert.
    pub(super) fn goes_on(&self, changed: &RoaringBitmap, merging: &Merging) -> bool {
        self.among(changed).is_empty() && (merging.take_new || !self.merging.take_new)
    }

    pub(super) fn among(&self, people: &RoaringBitmap) -> RoaringBitmap {
        (people & &self.given) | RoaringBitmap::from_iter(people.range(self.first_newcomer..))
    }
}

impl Renewed {
    /// For an import with these renamings. `merging` goes by a field's key.
    pub fn load(
        store: &Store,
        renamings: &Renamings,
        merging: impl Fn(&str) -> Merging,
    ) -> Result<Self> {
        let mut all: Self = store.sound_or_default(ROW)?;
        (all.fields).retain(|key, it| {
            it.merging.alerts.is_subset(&merging(key).alerts) && renamings.field(key).is_none()
        });
        Ok(all)
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        store.put(ROW, self)
    }

    /// An alert merges these fields.
    pub fn end<'a>(
        store: &Store,
        renamings: &Renamings,
        merged: impl IntoIterator<Item = &'a str>,
    ) -> Result<()> {
        let key = |name: &str| group_key(renamings.field(name).map_or(name, |it| it));
        let keys = Vec::from_iter(merged.into_iter().map(key));
        if keys.is_empty() {
            return Ok(());
        }
        let mut all: Self = store.sound_or_default(ROW)?;
        match all.fields.extract_if(.., |it, _| keys.contains(it)).count() {
            0 => Ok(()),
            _ => all.save(store),
        }
    }
}
