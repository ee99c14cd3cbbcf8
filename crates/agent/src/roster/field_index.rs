//! For each field that an alert has asked for, who has each of its values.

use std::collections::HashMap;

use indexmap::IndexMap;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::copies::copied;
use super::person::Person;
use super::roles::Roles;
use crate::names::{group_key, value_key};

/// By the [`group_key`] of each field's name.
#[derive(Default)]
pub(super) struct Values(pub(super) Mutex<IndexMap<String, Field>>);

#[derive(Default)]
pub(super) struct Field {
    /// Everyone with a lower number has been read.
    pub(super) unread: u32,
    /// By [`value_key`]: the first spelling that was seen, and who has it. None is blank.
    pub(super) holders: HashMap<String, (String, RoaringBitmap)>,
    /// All who are among those.
    pub(super) filled: RoaringBitmap,
}

impl Field {
    pub(super) fn is_whole(&self) -> bool {
        self.unread == u32::MAX
    }

    pub(super) fn add(&mut self, roles: &Roles, field: &str, number: u32, person: &Person) {
        for (key, value) in values(roles, person, field) {
            let entry = self.holders.entry(key);
            let (_, people) = entry.or_insert_with(|| (value.into(), RoaringBitmap::new()));
            people.insert(number);
            self.filled.insert(number);
        }
    }
}

impl Values {
    pub fn index(&mut self, roles: &Roles, number: u32, person: &Person) {
        for (name, field) in self.0.get_mut() {
            if number < field.unread {
                field.add(roles, name, number, person);
            }
        }
    }

    /// `person` is `None` if her row could not be read.
    pub fn unindex(&mut self, roles: &Roles, number: u32, person: Option<&Person>) {
        let Some(person) = person else {
            return self.0.get_mut().clear();
        };
        for (name, field) in self.0.get_mut() {
            field.filled.remove(number);
            for (key, _) in values(roles, person, name) {
                if let Some((_, people)) = field.holders.get_mut(&key)
                    && people.remove(number)
                    && people.is_empty()
                {
                    field.holders.remove(&key);
                }
            }
        }
    }
}

/// Her values' keys and spellings, under any spelling of the field's name. Only a heading that
/// stands for groups has several.
pub(super) fn values<'a>(roles: &Roles, person: &'a Person, field: &str) -> Vec<(String, &'a str)> {
    let keyed =
        |value: &'a str| Some((value_key(value), value.trim())).filter(|it| !it.0.is_empty());
    let mut spellings = person.fields.iter().filter(|it| group_key(it.0) == field);
    match spellings.find_map(|(_, value)| keyed(value)) {
        Some(own) if !roles.is_shared(field) => vec![own],
        Some(own) => match Vec::from_iter(copied(person, field).filter_map(keyed)) {
            several if several.len() > 1 => several,
            _ => vec![own],
        },
        None => (roles.view(person, field).into_iter().flatten())
            .filter_map(keyed)
            .collect(),
    }
}
