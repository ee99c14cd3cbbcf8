//! Giving a held text the value that its reader has on the roster already.
//!
//! Nothing on the roster changes, so the series' own row says it, in the list's commit.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;

use super::editions::Editions;
use super::kept::{Kept, Values};
use super::mergings::Mergings;
use crate::error::Error;
use crate::roster::Roster;
use crate::store::{Store, unless_damaged};

/// All of it is by the field's key.
#[derive(Default)]
pub(super) struct Releases {
    /// Listed people's ids, with what they had and whether the list repeats it.
    pub noted: Vec<(String, String, Values, bool)>,
    people: BTreeMap<String, RoaringBitmap>,
    /// The list has someone whose value is a later one than the edition's, so the held may have such too.
    doubted: BTreeSet<String>,
}

impl Releases {
    pub fn settle(
        &mut self,
        alerts: &Mergings,
        roster: &Roster,
        store: &Store,
    ) -> Result<(), Error> {
        for (key, id, present, is_repeated) in std::mem::take(&mut self.noted) {
            let Ok(person) = roster.number(&id) else {
                continue;
            };
            let kept = unless_damaged(Kept::load(store, person))?.unwrap_or_default();
            let is_open = |it: &&Editions| alerts.takes_changes(it, &key);
            for series in alerts.series.values().filter(is_open) {
                let other = series
                    .of(&key)
                    .and_then(|it| kept.other(it, person, &present));
                if !series.awaits(&key, person) && other.is_none_or(|it| !it.is_blank()) {
                    self.doubted.extend(other.map(|_| key.clone()));
                } else if is_repeated && !present.is_blank() {
                    self.people.entry(key.clone()).or_default().insert(person);
                }
            }
        }
        Ok(())
    }

    pub fn people(&self) -> impl Iterator<Item = (&String, &RoaringBitmap)> {
        self.people.iter().filter(|it| !self.doubted.contains(it.0))
    }
}
