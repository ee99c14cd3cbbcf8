//! Who has which group and field, in a store of release 0.5.0.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Transaction;
use rusqlite_migration::HookError;

use super::{ByName, People};
use crate::names::headings::is_for_ids;
use crate::names::{name_key, value_key};
use crate::store::migrations::frozen::{Heading, IMPORT, Meaning, PEOPLE, PRESENT, ROLES};
use crate::store::migrations::rows::rewrite;
use crate::store::vault::Vault;

type Person = (String, String, BTreeMap<String, String>, BTreeSet<String>);

/// Groups and fields are by key.
#[derive(Default)]
pub(super) struct Roster {
    pub present: People,
    pub groups: ByName,
    /// Who has a value of her own under each.
    pub fields: ByName,
    /// One spelling of each group and of each field.
    pub group_names: BTreeMap<String, String>,
    pub field_names: BTreeMap<String, String>,
    /// A list of people was under way.
    pub may_be_half: bool,
    named: People,
    headings: Vec<Heading>,
}

impl Roster {
    pub fn read(db: &Transaction, vault: &Vault) -> Result<Self, HookError> {
        let mut roster = Self::default();
        rewrite(db, vault, PEOPLE, |number, plain| {
            let (person, _) = postcard::take_from_bytes(plain.strip_prefix(&[PRESENT])?).ok()?;
            roster.add(number, person);
            None
        })?;
        rewrite(db, vault, ROLES, |_, plain| {
            roster.headings = postcard::take_from_bytes(plain).ok()?.0;
            None
        })?;
        rewrite(db, vault, IMPORT, |_, _| {
            roster.may_be_half = true;
            None
        })?;
        Ok(roster)
    }

    fn add(&mut self, number: u32, (_, name, fields, groups): Person) {
        self.present.insert(number);
        self.named.extend((!name.is_empty()).then_some(number));
        for group in groups {
            let key = name_key(&group);
            self.groups.entry(key.clone()).or_default().insert(number);
            self.group_names.entry(key).or_insert(group);
        }
        for (field, value) in fields {
            let key = name_key(&field);
            let filled = self.fields.entry(key.clone()).or_default();
            filled.extend((!value_key(&value).is_empty()).then_some(number));
            self.field_names.entry(key).or_insert(field);
        }
    }

    /// Those who have no value under a field, nor anything that its heading stands for.
    pub fn blank(&self, key: &str) -> People {
        let mut blank = &self.present - self.fields.get(key).cloned().unwrap_or_default();
        let Some(heading) = self.headings.iter().find(|it| it.key == key) else {
            return blank;
        };
        match &heading.meaning {
            Meaning::Id if !heading.is_field && is_for_ids(key) => blank.clear(),
            Meaning::Name if !heading.is_field => blank -= &self.named,
            Meaning::Groups(given) => {
                let gave = |it: &Heading, group: &String| matches!(&it.meaning, Meaning::Groups(given) if given.contains(group));
                let takes_free = matches!(key, "group" | "groups");
                for (group, members) in &self.groups {
                    let is_free = || !self.headings.iter().any(|it| gave(it, group));
                    if given.contains(group) || (takes_free && is_free()) {
                        blank -= members;
                    }
                }
            }
            _ => {}
        }
        blank
    }
}
