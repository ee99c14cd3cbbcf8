//! New names for groups, fields and values. Only the organizer says that something is a renaming.
//!
//! A renaming is whole: everyone who has the old name gets the new one, and so does every scheduled
//! alert, rule and token. In a draft the old name then leads to the new one, until someone is given it again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::copies::{copied, set_copy};
use super::field_index::values;
use super::person::Person;
use super::roles::{Roles, field};
use crate::error::{Error, Result};
use crate::names::label::Label;
use crate::names::{group_key, value_key};
use crate::store::row;

/// New names by the keys of old ones. A value is under its field's new name.
///
/// The store has one such row, for all the old names that nobody has had since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Renamings {
    groups: BTreeMap<String, String>,
    fields: BTreeMap<String, String>,
    values: BTreeMap<(String, String), String>,
}

row!(Renamings, Renamings);

impl Renamings {
    /// Returns the new name that it had. Call [`Self::settled`] after the last.
    pub(super) fn insert(&mut self, label: &Label, new: String) -> Option<String> {
        match label.key() {
            Label::Group { group } => self.groups.insert(group, new),
            Label::Value { field, value } => self.values.insert((field, value), new),
            Label::Field { field } => self.fields.insert(field, new),
        }
    }

    pub(super) fn settled(mut self) -> Result<Self> {
        let mut given = self
            .fields
            .iter()
            .filter(|(old, new)| group_key(new) != **old);
        if let Some((_, name)) = given.find(|it| self.field(it.1).is_some()) {
            let reason = format!("rename the field {name:?} first, and then give its name away");
            return Err(Error::Invalid(reason));
        }
        let values = std::mem::take(&mut self.values);
        self.values = self.under_new_fields(values);
        Ok(self)
    }

    /// A heading that stands for something is no field that people have. Only a list whose column has the
    /// new name can rename it.
    pub(super) fn check_headings(&self, before: &Roles, after: &Roles) -> Result<()> {
        for (old, new) in &self.fields {
            let key = group_key(new);
            let reason = match (before.stands_for(old), before.stands_for(&key)) {
                (Some(what), _) if after.stands_for(&key) != Some(what) => {
                    format!("it stands for {what}; import a list that has {new:?} for that")
                }
                (None, Some(what)) => format!("that stands for {what}"),
                _ => continue,
            };
            let reason = format!("{old:?} cannot be renamed to {new:?}, since {reason}");
            return Err(Error::Invalid(reason));
        }
        Ok(())
    }

    fn under_new_fields(
        &self,
        values: BTreeMap<(String, String), String>,
    ) -> BTreeMap<(String, String), String> {
        let moved = |((field, value), new): ((String, String), String)| {
            let field = self.fields.get(&field).map_or(field, |it| group_key(it));
            ((field, value), new)
        };
        values.into_iter().map(moved).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.fields.is_empty() && self.values.is_empty()
    }

    pub fn group(&self, name: &str) -> Option<&String> {
        self.groups.get(&group_key(name))
    }

    pub fn field(&self, name: &str) -> Option<&String> {
        self.fields.get(&group_key(name))
    }

    /// `field` has its new name. Under a heading that gives groups, a value follows its group.
    pub fn value(&self, roles: &Roles, field: &str, value: &str) -> Option<&String> {
        let own = self.values.get(&(group_key(field), value_key(value)));
        own.or_else(|| self.group(value).filter(|_| roles.gives_groups(field)))
    }

    pub(super) fn of(&self, roles: &Roles, label: &Label) -> Option<&String> {
        match label {
            Label::Group { group } => self.group(group),
            Label::Value { field, value } => {
                self.value(roles, self.field(field).unwrap_or(field), value)
            }
            Label::Field { field } => self.field(field),
        }
    }

    /// These earlier renamings, followed by `later`.
    pub fn then(mut self, later: &Self) -> Self {
        self.values = later.under_new_fields(self.values);
        let follow = |name: &mut String, new: Option<&String>| {
            new.inspect(|it| name.clone_from(it));
        };
        (self.groups.values_mut()).for_each(|it| follow(it, later.group(it)));
        (self.fields.values_mut()).for_each(|it| follow(it, later.field(it)));
        for ((field, _), it) in &mut self.values {
            follow(it, later.values.get(&(field.clone(), value_key(it))));
        }
        self.groups.extend(later.groups.clone());
        self.fields.extend(later.fields.clone());
        self.values.extend(later.values.clone());
        self
    }

    /// The same without the old names that any of `people` has, if there are such.
    pub(super) fn without_reused<'a>(
        &self,
        roles: &Roles,
        people: impl Iterator<Item = &'a Person>,
    ) -> Option<Self> {
        if self.is_empty() {
            return None;
        }
        let mut rest = self.clone();
        rest.fields.retain(|old, _| roles.find(old).is_none());
        let fields = BTreeSet::from_iter(self.values.keys().map(|it| &it.0));
        for person in people {
            let under_groups = person.fields.iter().filter(|it| roles.gives_groups(it.0));
            for name in person.groups.iter().chain(under_groups.map(|it| it.1)) {
                // One that only respells a group stays until someone has that spelling.
                let key = group_key(name);
                if (rest.groups.get(&key)).is_some_and(|new| new == name || group_key(new) != key) {
                    rest.groups.remove(&key);
                }
            }
            for name in person.fields.keys() {
                rest.fields.remove(&group_key(name));
            }
            for &field in &fields {
                for (value, _) in values(roles, person, field) {
                    rest.values.remove(&(field.clone(), value));
                }
            }
        }
        (rest != *self).then_some(rest)
    }

    /// Renames what she had `before` and still has. A name that she is only now given is a new thing.
    /// Doing it twice changes nothing more.
    pub(crate) fn apply(&self, roles: &Roles, before: &Person, after: &mut Person) -> Result<()> {
        let keys = |it: &Person| BTreeSet::from_iter(it.groups.iter().map(|it| group_key(it)));
        let (had, has) = (keys(before), keys(after));
        // She may have been given it as the new name of another.
        let taken = (had.difference(&has)).filter_map(|it| Some(group_key(self.groups.get(it)?)));
        let kept = &had - &taken.collect();
        let renamed = |name: &String| match self.group(name) {
            Some(new) if kept.contains(&group_key(name)) => new.clone(),
            _ => name.clone(),
        };
        for (key, _) in roles.copying() {
            let hers = Vec::from_iter(copied(after, key).map(String::from));
            // One group that she had as a value is renamed below, like any value.
            let is_value = hers.len() == 1 && !field(before, key).is_empty();
            let new = BTreeSet::from_iter(hers.iter().map(renamed));
            if !is_value && !new.iter().eq(&hers) {
                set_copy(after, key, new.iter().map(String::as_str));
            }
        }
        after.groups = after.groups.iter().map(renamed).collect();
        self.move_fields(before, after)?;
        for (name, value) in &mut after.fields {
            let key = group_key(name);
            let is_its = |it: &&String| group_key(self.field(it).unwrap_or(it)) == key;
            let mut earlier = before.fields.iter().filter(|it| is_its(&it.0));
            if let Some(new) = self.value(roles, name, value)
                && earlier.any(|it| value_key(it.1) == value_key(value))
            {
                value.clone_from(new);
            }
        }
        after.check()
    }

    /// A value that the same change puts under the new name is the newer one.
    fn move_fields(&self, before: &Person, after: &mut Person) -> Result<()> {
        let moved = Vec::from_iter(
            after
                .fields
                .extract_if(.., |it, _| self.field(it).is_some()),
        );
        for (old, value) in moved.into_iter().filter(|it| !it.1.trim().is_empty()) {
            let new = &self.fields[&group_key(&old)];
            let key = group_key(new);
            let there = field(after, &key);
            if there.is_empty() {
                after.fields.retain(|name, _| group_key(name) != key);
                after.fields.insert(new.clone(), value);
            } else if there == field(before, &key) && value_key(there) != value_key(&value) {
                return Err(Error::Invalid(format!(
                    "{old:?} cannot be renamed to {new:?}, since {:?} has {value:?} under one and {there:?} under the other",
                    after.id
                )));
            }
        }
        Ok(())
    }
}
