//! The merged values that alerts keep after the roster has been given others.
//!
//! A text is made from the roster when its turn comes, and again after a shard's repair. So before a value that
//! an alert merges is changed, it is copied here. Until that change is made, the copy makes no difference.
//! See journal/kept-values.md.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::group_key;
use crate::roster::person::Person;
use crate::roster::roles::Roles;
use crate::roster::rows;
use crate::store::{Row, Store, Table, unless_damaged};

/// One person's, by the alert's number and the field as its text names it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept(pub(super) BTreeMap<(u32, String), String>);

impl Row for Kept {
    const TABLE: Table = Table::KeptValues;
}

impl Kept {
    pub fn load(store: &Store, person: u32) -> Result<Self, Error> {
        Ok(store.find(person)?.unwrap_or_default())
    }

    pub fn save(&self, store: &Store, person: u32) -> Result<(), Error> {
        match self.0.is_empty() {
            true => store.delete::<Self>(person..=person),
            false => store.put(person, self),
        }
    }

    /// Her details as this alert merges them.
    pub fn details(&self, alert: u32, roles: &Roles, person: Person) -> Person {
        let mut person = roles.expand(person);
        let kept = || self.0.iter().filter(|it| it.0.0 == alert);
        // An edit may spell a field in another way.
        for ((_, field), value) in kept() {
            let key = group_key(field);
            let alike = person.fields.iter_mut().filter(|it| group_key(it.0) == key);
            alike.for_each(|it| it.1.clone_from(value));
        }
        for ((_, field), value) in kept() {
            match field.as_str() {
                "id" => person.id.clone_from(value),
                "name" => person.name.clone_from(value),
                _ => drop(person.fields.insert(field.clone(), value.clone())),
            }
        }
        person
    }
}

/// Her details as `alert` merges them, or as a new alert would. `None` if a row of hers is damaged.
pub fn details(
    (store, roles): (&Store, &Roles),
    alert: Option<u32>,
    person: u32,
) -> Result<Option<Person>, Error> {
    unless_damaged(rows::record(store, person).and_then(|record| match alert {
        Some(alert) => Ok(Kept::load(store, person)?.details(alert, roles, record.person)),
        None => Ok(roles.expand(record.person)),
    }))
}

/// Erases what these alerts keep.
pub(super) fn erase(store: &Store, alerts: &RoaringBitmap) -> Result<(), Error> {
    let mut end = u32::MAX;
    while let Some(person) = store.number_before::<Kept>(end)? {
        if let Some(mut kept) = unless_damaged(Kept::load(store, person))?
            && kept.0.extract_if(.., |it, _| alerts.contains(it.0)).count() > 0
        {
            kept.save(store, person)?;
        }
        end = person;
    }
    Ok(())
}
