//! New names for groups, fields and values. Only the organizer says that something is a renaming.
//!
//! A renaming is whole: everyone who has the old name gets the new one, and so does every scheduled
//! alert. The old name then leads to the new one, until someone is given it again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::field_index::values;
use super::index::Roster;
use super::names::{group_key, value_key};
use super::person::{Person, check_label};
use super::roles::{Roles, field};
use crate::error::Error;
use crate::store::{Row, Store, Table};

/// Something that people have, and that an alert can choose them by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Label {
    Group { group: String },
    Value { field: String, value: String },
    Field { field: String },
}

/// What the organizer says of a group, a field or a value. If it names none, it holds for all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Answer {
    pub group: Option<String>,
    pub field: Option<String>,
    pub value: Option<String>,
    pub renamed_to: Option<String>,
    /// Those who lose it, and do not get its new name, have left it.
    pub left: bool,
    /// Alerts that are still to go keep the values that the field has had.
    pub keep: bool,
    /// They take its new values.
    pub take_new: bool,
}

/// A list of answers as one parameter of a query, which holds it as JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Answers(pub Vec<Answer>);

impl Answers {
    /// Has a `take_new` for all name the fields that the organizer gave, since only that releases a held text.
    pub fn naming<'a>(mut self, fields: impl IntoIterator<Item = &'a String>) -> Self {
        let is_for_all = self.0.iter().any(|it| it.take_new && it.field.is_none());
        for field in fields.into_iter().filter(|_| is_for_all) {
            let mut kept = self.0.iter().filter(|it| it.keep).flat_map(|it| &it.field);
            if !kept.any(|it| group_key(it) == group_key(field)) {
                self.0.push(Answer {
                    field: Some(field.clone()),
                    take_new: true,
                    ..Answer::default()
                });
            }
        }
        self
    }

    pub fn to_query(&self) -> String {
        serde_urlencoded::to_string([("answers", self)]).expect("it is one text")
    }
}

impl TryFrom<String> for Answers {
    type Error = serde_json::Error;

    fn try_from(json: String) -> Result<Self, Self::Error> {
        serde_json::from_str(&json).map(Self)
    }
}

impl From<Answers> for String {
    fn from(answers: Answers) -> Self {
        serde_json::to_string(&answers.0).expect("answers are plain data")
    }
}

/// New names by the keys of old ones. A value is under its field's new name.
///
/// The store has one such row, for all the old names that nobody has had since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Renamings {
    groups: BTreeMap<String, String>,
    fields: BTreeMap<String, String>,
    values: BTreeMap<(String, String), String>,
}

impl Row for Renamings {
    const TABLE: Table = Table::Renamings;
}

impl Label {
    pub(super) fn called(&self, name: &str) -> Self {
        let mut other = self.clone();
        let (Self::Group { group: own }
        | Self::Value { value: own, .. }
        | Self::Field { field: own }) = &mut other;
        name.clone_into(own);
        other
    }

    /// Equal for all spellings.
    pub(crate) fn key(&self) -> Self {
        match self {
            Self::Group { group } => Self::Group {
                group: group_key(group),
            },
            Self::Value { field, value } => Self::Value {
                field: group_key(field),
                value: value_key(value),
            },
            Self::Field { field } => Self::Field {
                field: group_key(field),
            },
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Group { group } => write!(out, "the group {group:?}"),
            Self::Value { field, value } => write!(out, "{value:?} under {field:?}"),
            Self::Field { field } => write!(out, "the field {field:?}"),
        }
    }
}

impl Answer {
    pub(super) fn label(&self) -> Result<Option<Label>, Error> {
        let label = match (self.group.clone(), self.field.clone(), self.value.clone()) {
            (Some(group), None, None) => Label::Group { group },
            (None, Some(field), Some(value)) => Label::Value { field, value },
            (None, Some(field), None) => Label::Field { field },
            (None, None, None) if self.renamed_to.is_none() => return Ok(None),
            _ => {
                let reason = "an answer is about a group, a field, or a field and a value";
                return Err(Error::Invalid(reason.into()));
            }
        };
        Ok(Some(label))
    }
}

impl Renamings {
    /// Fails unless someone has each old name or an alert names it, and each new one can be had.
    pub(super) fn new(
        roster: &Roster,
        store: &Store,
        answers: &[Answer],
        is_named: impl Fn(&Label) -> bool,
    ) -> Result<Self, Error> {
        let mut all = Self::default();
        for answer in answers {
            let (Some(label), Some(new)) = (answer.label()?, &answer.renamed_to) else {
                continue;
            };
            let was_named = is_named(&label);
            let label = match label {
                Label::Value { field, value }
                    if roster.roles.is_groups(&group_key(&field))
                        && roster.group(&value).is_ok() =>
                {
                    Label::Group { group: value }
                }
                label => label,
            };
            let refusal = |why: &str| Err(Error::Invalid(format!("{label} {why}")));
            if !was_named && roster.having(store, &label)?.is_empty() {
                return refusal("cannot be renamed, since nobody on the roster has it");
            }
            if let Label::Value { field, .. } = &label
                && !roster.roles.gives_groups(field)
                && let Some(what) = roster.roles.stands_for(&group_key(field))
            {
                return refusal(&format!("cannot be renamed, since that stands for {what}"));
            }
            let (old, key) = match &label {
                Label::Value { value, .. } => (value_key(value), value_key(new)),
                Label::Group { group: old } | Label::Field { field: old } => {
                    check_label("a new name", new)?;
                    (group_key(old), group_key(new))
                }
            };
            let is_respelt = match &label {
                Label::Group { .. } => roster.spelling(&old).is_some_and(|it| it != new.trim()),
                Label::Field { .. }
                    if key == old
                        && let Some(what) = roster.roles.stands_for(&key) =>
                {
                    return refusal(&format!(
                        "has no spelling of its own, since it stands for {what}"
                    ));
                }
                // Each person has her own spelling.
                _ => true,
            };
            if old.is_empty() || key.is_empty() || (key == old && !is_respelt) {
                return refusal("can only be renamed to another name, and neither can be blank");
            }
            let new = new.trim().to_owned();
            let earlier = match label.key() {
                Label::Group { group } => all.groups.insert(group, new.clone()),
                Label::Value { field, value } => all.values.insert((field, value), new.clone()),
                Label::Field { field } => all.fields.insert(field, new.clone()),
            };
            if earlier.is_some_and(|it| it != new) {
                return refusal("cannot have two new names");
            }
        }
        let mut given = all
            .fields
            .iter()
            .filter(|(old, new)| group_key(new) != **old);
        if let Some((_, name)) = given.find(|it| all.field(it.1).is_some()) {
            let reason = format!("rename the field {name:?} first, and then give its name away");
            return Err(Error::Invalid(reason));
        }
        let values = std::mem::take(&mut all.values);
        all.values = all.under_new_fields(values);
        Ok(all)
    }

    /// A heading that stands for something is no field that people have. Only a list whose column has the
    /// new name can rename it.
    pub(super) fn check_headings(&self, before: &Roles, after: &Roles) -> Result<(), Error> {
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
    pub(crate) fn apply(
        &self,
        roles: &Roles,
        before: &Person,
        after: &mut Person,
    ) -> Result<(), Error> {
        let keys = |it: &Person| BTreeSet::from_iter(it.groups.iter().map(|it| group_key(it)));
        let (had, has) = (keys(before), keys(after));
        // She may have been given it as the new name of another.
        let taken = (had.difference(&has)).filter_map(|it| Some(group_key(self.groups.get(it)?)));
        let kept = &had - &taken.collect();
        let renamed = |name: &String| match self.group(name) {
            Some(new) if kept.contains(&group_key(name)) => new.clone(),
            _ => name.clone(),
        };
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
    fn move_fields(&self, before: &Person, after: &mut Person) -> Result<(), Error> {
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

impl Roster {
    pub(super) fn having(&self, store: &Store, label: &Label) -> Result<RoaringBitmap, Error> {
        Ok(match label {
            Label::Group { group } => self.group(group).cloned().unwrap_or_default(),
            Label::Value { field, value } => {
                self.holders(store, field, std::slice::from_ref(value))?
            }
            Label::Field { field } => self.present() - self.blank(store, field)?,
        })
    }
}
