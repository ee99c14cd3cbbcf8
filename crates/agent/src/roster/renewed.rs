//! Values that earlier sheets of one renewal have given, as when a vote's codes come in a sheet for each building.
//!
//! A later sheet that lacks those people does not make their values [outdated](super::outdated). A renewal ends when
//! an alert merges the field, or when a list changes one of those values again.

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
    /// The merged alerts that were still to go at the last import, and so may have taken its values.
    unsent: RoaringBitmap,
}

row!(Renewed, Outdated);

#[derive(Serialize, Deserialize)]
pub(super) struct Renewal {
    pub(super) given: RoaringBitmap,
    /// Those from this number on have been added since it began.
    pub(super) first_newcomer: u32,
}

impl Renewal {
    pub(super) fn among(&self, people: &RoaringBitmap) -> RoaringBitmap {
        (people & &self.given) | RoaringBitmap::from_iter(people.range(self.first_newcomer..))
    }
}

impl Renewed {
    /// For an import with these renamings. `unsent` are the merged alerts that are still to go.
    pub fn load(store: &Store, renamings: &Renamings, unsent: &RoaringBitmap) -> Result<Self> {
        let Self {
            mut fields,
            unsent: then,
        } = store.sound_or_default(ROW)?;
        fields.retain(|key, _| then.is_subset(unsent) && renamings.field(key).is_none());
        let unsent = unsent.clone();
        Ok(Self { fields, unsent })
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
