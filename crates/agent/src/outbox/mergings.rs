//! The alerts and editions that a change to merged values is held against.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::editions::{Edition, EditionId, Editions};
use crate::group_key;
use crate::roster::departures::Naming;

/// An alert whose texts may yet be made.
pub struct Merging {
    pub number: u32,
    pub series: u32,
    pub naming: Arc<Naming>,
    /// As its texts name them.
    pub fields: BTreeSet<String>,
    pub people: RoaringBitmap,
    /// Those of them to whom it is still to go.
    pub unsent: RoaringBitmap,
    pub is_scheduled: bool,
    /// Anyone may have come into its audience by the time that it starts.
    pub may_grow: bool,
}

#[derive(Default)]
pub struct Mergings {
    pub(super) alerts: BTreeMap<u32, Arc<Merging>>,
    /// Those whose audience [may grow](Merging::may_grow), and that have an edition.
    pub(super) growing: Vec<Arc<Merging>>,
    /// By series, even if none of its alerts has texts to make: it may yet be corrected.
    pub(super) series: BTreeMap<u32, Editions>,
    pub(super) editions: BTreeMap<EditionId, Edition>,
    /// By a field's key, the rank of its latest edition. The roster's own is the highest, if an alert has it.
    latest: BTreeMap<String, u32>,
    fields: BTreeSet<String>,
    /// Changes when copies are erased.
    erasures: u64,
}

impl Mergings {
    pub(super) fn new(series: BTreeMap<u32, Editions>, erasures: u64) -> Self {
        let all = series.values().flat_map(|it| &it.closed);
        let editions = BTreeMap::from_iter(all.map(|it| (it.id, it.clone())));
        Self {
            alerts: BTreeMap::new(),
            growing: Vec::new(),
            latest: (editions.values().map(|it| (it.key.clone(), it.id.rank))).collect(),
            fields: editions.values().map(|it| it.key.clone()).collect(),
            editions,
            series,
            erasures,
        }
    }

    pub(super) fn add(&mut self, alert: Arc<Merging>) {
        for key in alert.fields.iter().map(|it| group_key(it)) {
            if self.edition(&alert, &key).is_none() {
                self.latest.insert(key, u32::MAX);
            }
        }
        if alert.may_grow && self.series.contains_key(&alert.series) {
            self.growing.push(alert.clone());
        }
        self.fields.extend(alert.fields.iter().cloned());
        self.alerts.insert(alert.number, alert);
    }

    /// `None` if it has the field as it is on the roster.
    pub(super) fn edition(&self, alert: &Merging, key: &str) -> Option<&Edition> {
        self.series.get(&alert.series)?.of(key)
    }

    /// Whether any alert has the field as it is on the roster.
    pub(super) fn has_present(&self, key: &str) -> bool {
        self.latest.get(key) == Some(&u32::MAX)
    }

    /// Once an alert has a later list's values, a change is taken to be about that list.
    pub(super) fn is_latest(&self, edition: &Edition) -> bool {
        self.latest.get(&edition.key) == Some(&edition.id.rank)
    }

    pub(super) fn takes_changes(&self, series: &Editions, key: &str) -> bool {
        series.of(key).is_none_or(|it| self.is_latest(it))
    }

    /// Whether any series has kept anyone's value from its texts.
    pub(super) fn may_withhold(&self, key: &str) -> bool {
        (self.series.values()).any(|it| it.of(key).is_some() || it.awaited.contains_key(key))
    }

    /// Whether her value is kept from an alert that has this edition, or that gets it if it is new.
    pub(super) fn came_later(&self, (id, key): (EditionId, &str), person: u32) -> bool {
        let id = Some(id).filter(|it| self.editions.contains_key(it));
        let all = self
            .alerts
            .values()
            .filter_map(|it| self.series.get(&it.series));
        all.filter(|it| it.of(key).map(|it| it.id) == id)
            .any(|it| it.newcomers.get(key).is_some_and(|it| it.contains(person)))
    }

    pub fn fields(&self) -> impl Iterator<Item = &String> {
        self.fields.iter()
    }

    /// Each field of each scheduled alert.
    pub fn scheduled(&self) -> impl Iterator<Item = (&String, &Arc<Naming>)> {
        let alerts = self.alerts.values().filter(|it| it.is_scheduled);
        alerts.flat_map(|alert| alert.fields.iter().map(|it| (it, &alert.naming)))
    }

    /// Whether it has all that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        self.erasures == other.erasures
            && other.alerts.iter().all(|(number, theirs)| {
                self.alerts.get(number).is_some_and(|ours| {
                    ours.naming.id == theirs.naming.id && theirs.people.is_subset(&ours.people)
                })
            })
    }
}
