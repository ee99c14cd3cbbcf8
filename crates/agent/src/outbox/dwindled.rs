//! Noticing that a group or a value that a scheduled alert is for has lost most of its people.
//!
//! An import renames it only for those in the file, so a few may keep the old name.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::audience::Audience;
use super::check::Checker;
use super::stored::Stored;
use crate::error::Error;

/// Who has each group and value that an alert is for, by its name in words.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bearers(BTreeMap<String, RoaringBitmap>);

impl Checker<'_> {
    pub(super) fn bearers(&self, alert: &Stored) -> Result<Bearers, Error> {
        let groups = match &alert.to {
            Audience::Group(name) => std::slice::from_ref(name),
            Audience::Mix(mix) => &mix.groups[..],
            _ => &[],
        };
        let mut bearers = BTreeMap::new();
        for name in groups {
            let members = self.roster.group(name).cloned().unwrap_or_default();
            bearers.insert(format!("the group {name:?}"), members);
        }
        // The values of one filter, or of one text, stand for each other.
        let filters = alert.to.filters().iter().map(|it| (&it.field, &it.values));
        let texts = (alert.texts.iter())
            .flat_map(|texts| texts.variants.iter().map(|it| (&texts.field, &it.values)));
        for (field, values) in filters.chain(texts) {
            if let Some(value) = values.iter().find(|it| !it.trim().is_empty()) {
                let holders = self.roster.holders(self.store, field, values)?;
                bearers.insert(format!("{value:?} under {field:?}"), holders);
            }
        }
        Ok(Bearers(bearers))
    }

    /// In words, each name that some still have, and that more have lost since the alert was accepted.
    pub(super) fn dwindled(&self, alert: &Stored) -> Result<Vec<String>, Error> {
        let has_dwindled = |(name, now): &(String, RoaringBitmap)| {
            let lost = |then: &RoaringBitmap| (then - now).intersection_len(self.roster.present());
            !now.is_empty() && alert.bearers.0.get(name).map_or(0, lost) > now.len()
        };
        let dwindled = self.bearers(alert)?.0.into_iter().filter(has_dwindled);
        Ok(dwindled.map(|it| format!("{} as it was", it.0)).collect())
    }
}
