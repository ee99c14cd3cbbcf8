//! The merged values that alerts keep after the roster has been given others.
//!
//! A text is made from the roster when its turn comes, and again after a shard's repair. So before a value is
//! changed, it is copied here for each [edition](super::editions) and each text that has gone. Until that
//! change is made, the copy makes no difference. See journal/kept-values.md.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::editions::{Edition, EditionId, Editions};
use crate::error::Error;
use crate::group_key;
use crate::roster::person::Person;
use crate::roster::roles::Roles;
use crate::roster::rows;
use crate::store::{Row, Store, Table, unless_damaged};

pub(super) static BLANK: Values = Values {
    fields: Vec::new(),
    built_in: None,
};

/// All that one person has for a field, however a text spells it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Values {
    fields: Vec<(String, String)>,
    built_in: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Copied {
    Fixed(Values),
    /// Whatever the roster has.
    Present,
    /// A blank, until the roster has this value.
    Awaited(String),
}

/// One person's copies.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub(super) editions: BTreeMap<EditionId, Copied>,
    /// By the alert's number and the field's key. They outrank its editions.
    pub(super) texts: BTreeMap<(u32, String), Values>,
}

/// Where a text takes its values from. The default is a new alert's.
#[derive(Default)]
pub struct View {
    alert: Option<u32>,
    pub(super) editions: Editions,
    is_damaged: bool,
}

impl Values {
    pub fn of(person: &Person, key: &str) -> Self {
        let fields = person.fields.iter().filter(|it| group_key(it.0) == key);
        Self {
            fields: fields.map(|it| (it.0.clone(), it.1.clone())).collect(),
            built_in: match key {
                "id" => Some(person.id.clone()),
                "name" => Some(person.name.clone()),
                "groups" => Some(Vec::from_iter(person.groups.iter().cloned()).join(", ")),
                _ => None,
            },
        }
    }

    fn all(&self) -> impl Iterator<Item = &String> {
        self.fields.iter().map(|it| &it.1).chain(&self.built_in)
    }

    pub fn is_blank(&self) -> bool {
        self.all().all(|it| it.trim().is_empty())
    }

    /// The field may have been renamed since the copy was made.
    fn put(&self, person: &mut Person, key: &str) {
        person.fields.retain(|it, _| group_key(it) != key);
        for (name, value) in self.fields.iter().rev() {
            let name = if group_key(name) == key { name } else { key };
            person.fields.insert(name.into(), value.clone());
        }
        match (key, self.built_in.clone()) {
            ("id", Some(id)) => person.id = id,
            ("name", Some(name)) => person.name = name,
            ("groups", Some(groups)) => person.groups = [groups].into(),
            _ => {}
        }
    }
}

impl Row for Kept {
    const TABLE: Table = Table::KeptValues;
}

impl Kept {
    pub fn load(store: &Store, person: u32) -> Result<Self, Error> {
        Ok(store.find(person)?.unwrap_or_default())
    }

    pub fn save(&self, store: &Store, person: u32) -> Result<(), Error> {
        match *self == Self::default() {
            true => store.delete::<Self>(person..=person),
            false => store.put(person, self),
        }
    }

    /// What she has in this edition, if that is not the roster's `present`.
    pub(super) fn other(
        &self,
        edition: &Edition,
        person: u32,
        present: &Values,
    ) -> Option<&Values> {
        let values = match self.editions.get(&edition.id) {
            Some(Copied::Fixed(values)) => Some(values),
            Some(Copied::Awaited(value)) => present.all().all(|it| it != value).then_some(&BLANK),
            Some(Copied::Present) => None,
            None => (!edition.has(person)).then_some(&BLANK),
        };
        values.filter(|it| *it != present && !(it.is_blank() && edition.released.contains(person)))
    }
}

impl View {
    /// `alert` is `None` for a correction that has not been accepted yet.
    pub fn load(store: &Store, series: u32, alert: Option<u32>) -> Result<Self, Error> {
        let row = unless_damaged(store.find(series))?;
        Ok(Self {
            alert,
            is_damaged: row.is_none(),
            editions: row.flatten().unwrap_or_default(),
        })
    }

    /// Her details for merging. `None` if the editions' row is damaged.
    pub fn apply(
        &self,
        roles: &Roles,
        (number, kept): (u32, &Kept),
        person: Person,
    ) -> Option<Person> {
        let mut person = roles.expand(person);
        for edition in &self.editions.closed {
            if let Some(values) = kept.other(edition, number, &Values::of(&person, &edition.key)) {
                values.put(&mut person, &edition.key);
            }
        }
        for ((_, key), values) in kept.texts.iter().filter(|it| Some(it.0.0) == self.alert) {
            values.put(&mut person, key);
        }
        for (key, _) in self
            .editions
            .awaited
            .iter()
            .filter(|it| it.1.contains(number))
        {
            BLANK.put(&mut person, key);
        }
        (!self.is_damaged).then_some(person)
    }

    /// The same from the store. `None` if a row of hers is damaged, too.
    pub fn details(
        &self,
        (store, roles): (&Store, &Roles),
        person: u32,
    ) -> Result<Option<Person>, Error> {
        let details = rows::record(store, person)
            .and_then(|it| Ok(self.apply(roles, (person, &Kept::load(store, person)?), it.person)));
        Ok(unless_damaged(details)?.flatten())
    }
}

/// Erases the copies for these alerts' texts, and those for editions that no series has.
pub(super) fn erase(store: &Store, alerts: &RoaringBitmap) -> Result<(), Error> {
    let editions = Editions::all(store)?.into_values().flat_map(|it| it.closed);
    let editions = BTreeSet::from_iter(editions.map(|it| it.id));
    let mut end = u32::MAX;
    while let Some(person) = store.number_before::<Kept>(end)? {
        if let Some(mut kept) = unless_damaged(Kept::load(store, person))? {
            let texts = kept.texts.extract_if(.., |it, _| alerts.contains(it.0));
            let unused = kept.editions.extract_if(.., |it, _| !editions.contains(it));
            if texts.count() + unused.count() > 0 {
                kept.save(store, person)?;
            }
        }
        end = person;
    }
    Ok(())
}
