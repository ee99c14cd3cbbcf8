//! People who lose a group, a field or a value that a scheduled alert names.
//!
//! A renaming and a real departure leave the same roster, and want opposite things of the alert. So such a
//! change is refused until the organizer has said which it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::answers::{self, Answer};
use super::field_index::values;
use super::index::Roster;
use super::person::Person;
use super::renamings::Renamings;
use super::roles::Roles;
use crate::error::{Affected, Departure, DepartureKind, Error, Naming, Result};
use crate::names::label::Label;
use crate::names::{group_key, value_key};
use crate::store::Store;

/// How many possible new names are counted for one question, and how many of those are offered.
const COUNTED_NAMES: usize = 100;
const OFFERED_NAMES: usize = 5;

/// What scheduled alerts name, by key. Among a field's values, a blank stands for having none.
#[derive(Default)]
pub struct Watched {
    groups: BTreeMap<String, Arc<Naming>>,
    fields: BTreeMap<String, WatchedField>,
}

#[derive(Default)]
struct WatchedField {
    name: String,
    values: BTreeMap<String, Arc<Naming>>,
}

/// Takes one change to the roster person by person, renames as the answers say, and gathers the questions
/// that they leave open.
pub struct Regrouping {
    pub(crate) watched: Watched,
    pub(crate) renamings: Renamings,
    /// The keys of what people have left. `None` stands for everything.
    left: BTreeSet<Option<Label>>,
    before: Roles,
    pub(crate) after: Roles,
    /// The keys of the fields that people have.
    known_fields: BTreeSet<String>,
    /// By key, the fields that scheduled alerts need and the list has no column for.
    unlisted: BTreeMap<String, Unlisted>,
    /// The keys of the fields that no new column is. `None` stands for all.
    kept: BTreeSet<Option<String>>,
    open: BTreeMap<(DepartureKind, Label), Open>,
}

struct Unlisted {
    field: String,
    alert: Arc<Naming>,
    /// How many of those who have it gain a new column.
    gainers: u64,
}

struct Open {
    about: Label,
    alert: Arc<Naming>,
    people: Affected,
    gained: BTreeMap<String, u64>,
}

/// Something that one person loses, an alert that names it, and what she gains of its kind.
type Loss<'a> = (Label, &'a Arc<Naming>, Vec<&'a str>);

impl Watched {
    pub fn add_group(&mut self, name: &str, alert: &Arc<Naming>) {
        self.groups.entry(group_key(name)).or_insert(alert.clone());
    }

    pub fn add_value(&mut self, field: &str, value: &str, alert: &Arc<Naming>) {
        let watched = self.fields.entry(group_key(field)).or_default();
        field.clone_into(&mut watched.name);
        (watched.values.entry(value_key(value))).or_insert(alert.clone());
    }

    fn names(&self, label: &Label) -> bool {
        match label.key() {
            Label::Group { group } => self.groups.contains_key(&group),
            Label::Field { field } => self.fields.contains_key(&field),
            Label::Value { field, value } => {
                (self.fields.get(&field)).is_some_and(|it| it.values.contains_key(&value))
            }
        }
    }

    /// Whether it has all that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        let has_values = |(key, theirs): (&String, &WatchedField)| {
            let ours = self.fields.get(key);
            ours.is_some_and(|ours| theirs.values.keys().all(|it| ours.values.contains_key(it)))
        };
        other.groups.keys().all(|it| self.groups.contains_key(it))
            && other.fields.iter().all(has_values)
    }
}

impl Regrouping {
    pub(crate) fn new(
        roster: &Roster,
        store: &Store,
        watched: Watched,
        answers: &[Answer],
    ) -> Result<Self> {
        let left = answers.iter().filter(|it| it.left);
        let left = left.map(|it| Ok(it.label()?.map(|it| it.key())));
        let kept = answers.iter().filter(|it| it.keep || it.left);
        let kept = kept.filter(|it| it.group.is_none() && it.value.is_none());
        let mut regrouping = Self {
            left: left.collect::<Result<_>>()?,
            renamings: answers::renamings(roster, store, answers, |it| watched.names(it))?,
            before: roster.roles.clone(),
            after: Roles::default(),
            known_fields: roster.fields().iter().map(|it| group_key(it)).collect(),
            unlisted: BTreeMap::new(),
            kept: kept.map(|it| it.field.as_deref().map(group_key)).collect(),
            open: BTreeMap::new(),
            watched,
        };
        regrouping.set_roles(roster.roles.clone());
        Ok(regrouping)
    }

    /// What headings stand for after the change. Call it before anyone is [followed](Self::follow).
    pub fn set_roles(&mut self, mut roles: Roles) {
        roles.give_too(|group| self.renamings.group(group));
        self.after = roles;
    }

    /// For a list that leaves alone the fields that it has no heading for, so that a renamed column takes nothing away.
    pub fn set_headings<'a>(&mut self, headings: impl IntoIterator<Item = &'a String>) {
        let listed = BTreeSet::from_iter(headings.into_iter().map(|it| group_key(it)));
        let choosing = self.watched.fields.values();
        let choosing = choosing.filter_map(|it| Some((&it.name, it.values.values().next()?)));
        for (field, alert) in choosing {
            let key = group_key(field);
            let is_answered = self.renamings.field(field).is_some()
                || self.kept.contains(&None)
                || self.kept.contains(&Some(key.clone()));
            if !is_answered && !listed.contains(&key) {
                let (field, alert, gainers) = (field.clone(), alert.clone(), 0);
                let unlisted = Unlisted {
                    field,
                    alert,
                    gainers,
                };
                self.unlisted.insert(key, unlisted);
            }
        }
    }

    /// Forgets the questions, so that everyone can be followed again.
    pub(crate) fn restart(&mut self) {
        self.open.clear();
        self.unlisted.values_mut().for_each(|it| it.gainers = 0);
    }

    /// Whether no change could raise a question or need renaming.
    pub(crate) fn is_idle(&self) -> bool {
        self.watched.groups.is_empty()
            && self.watched.fields.is_empty()
            && self.renamings.is_empty()
    }

    /// Whether those whom the change leaves alone must be followed too.
    pub fn reaches_everyone(&self) -> bool {
        let mut fields = self.watched.fields.keys();
        !self.renamings.is_empty() || fields.any(|it| self.before.find(it) != self.after.find(it))
    }

    /// For someone new, `before` is blank.
    pub fn follow(&mut self, before: &Person, after: &mut Person) -> Result<()> {
        if !self.renamings.is_empty() {
            self.renamings.apply(&self.after, before, after)?;
        }
        let mut losses = BTreeMap::new();
        for (key, it) in &mut self.unlisted {
            let is_new = |it: &(&String, _)| !self.known_fields.contains(&group_key(it.0));
            let mut gained = Vec::from_iter(after.fields.iter().filter(is_new));
            let own = super::roles::field(after, key);
            if own.is_empty() || gained.is_empty() {
                continue;
            }
            it.gainers += 1;
            gained.retain(|new| is_named_alike(new.0, key) || value_key(new.1) == value_key(own));
            if !gained.is_empty() {
                let about = Label::Field {
                    field: it.field.clone(),
                };
                let gained = Vec::from_iter(gained.into_iter().map(|it| it.0.clone()));
                losses.insert(
                    (DepartureKind::Unlisted, about.key()),
                    (about, it.alert.clone(), gained),
                );
            }
        }
        for (about, alert, gained) in self.losses(before, after) {
            let key = about.key();
            if !self.left.contains(&None) && !self.left.contains(&Some(key.clone())) {
                let gained = Vec::from_iter(gained.into_iter().map(String::from));
                losses.insert((DepartureKind::Lost, key), (about, alert.clone(), gained));
            }
        }
        for (key, (about, alert, gained)) in losses {
            let open = self.open.entry(key).or_insert_with(|| Open {
                people: Affected::default(),
                gained: BTreeMap::new(),
                about,
                alert,
            });
            let reason = match gained.is_empty() {
                true => "gets nothing in its place".into(),
                false => format!("gets {}", gained.join(" and ")),
            };
            open.people.add(&after.id, &after.name, reason);
            for name in gained {
                if open.gained.len() < COUNTED_NAMES || open.gained.contains_key(&name) {
                    *open.gained.entry(name).or_default() += 1;
                }
            }
        }
        Ok(())
    }

    fn losses<'a>(&'a self, before: &'a Person, after: &'a Person) -> Vec<Loss<'a>> {
        let mut losses = Vec::new();
        for name in before
            .groups
            .iter()
            .filter(|_| !self.watched.groups.is_empty())
        {
            if let Some(alert) = self.watched.groups.get(&group_key(name)) {
                losses.extend(self.group_lost(name, alert, before, after));
            }
        }
        for (key, watched) in &self.watched.fields {
            self.values_lost((key, watched), before, after, &mut losses);
        }
        losses
    }

    fn group_lost<'a>(
        &self,
        name: &str,
        alert: &'a Arc<Naming>,
        before: &Person,
        after: &'a Person,
    ) -> Option<Loss<'a>> {
        let today = self.renamings.group(name).map_or(name, |it| it);
        if !is_in(before, name) || is_in(after, today) {
            return None;
        }
        let gained = after.groups.iter().filter(|it| !is_in(before, it));
        let group = name.to_owned();
        let gained = gained.map(String::as_str).collect();
        Some((Label::Group { group }, alert, gained))
    }

    fn values_lost<'a>(
        &'a self,
        (key, watched): (&str, &'a WatchedField),
        before: &'a Person,
        after: &'a Person,
        losses: &mut Vec<Loss<'a>>,
    ) {
        let field = &watched.name;
        let today = group_key(self.renamings.field(field).unwrap_or(field));
        let now = values(&self.after, after, &today);
        let as_blank = watched.values.get("").filter(|_| now.is_empty());
        let own = values(&self.before, before, key).into_iter();
        // A filter finds her by a group that its column never gave, too.
        let groups = before.groups.iter().filter(|_| self.before.is_groups(key));
        let groups = groups.map(|it| (value_key(it), it.as_str(), None));
        for (old, value, as_blank) in own.map(|it| (it.0, it.1, as_blank)).chain(groups) {
            let new = (self.renamings.value(&self.after, &today, value)).map_or(value, |it| it);
            let is_kept = || {
                let new_key = value_key(new);
                now.iter().any(|it| it.0 == new_key)
                    || (self.after.is_groups(&today) && is_in(after, new))
            };
            let Some(alert) = watched.values.get(&old).filter(|_| !is_kept()).or(as_blank) else {
                continue;
            };
            let group = (self.group_lost(value, alert, before, after))
                .filter(|_| self.before.gives_groups(key));
            let (field, value) = (field.clone(), value.to_owned());
            losses.push(group.unwrap_or_else(|| match now.is_empty() {
                true => {
                    let gained = after.fields.iter();
                    let gained = gained.filter(|it| !before.fields.contains_key(it.0));
                    let (same, others): (Vec<_>, _) = gained.partition(|it| value_key(it.1) == old);
                    let gained = if same.is_empty() { others } else { same };
                    let gained = gained.into_iter().map(|it| it.0.as_str()).collect();
                    (Label::Field { field }, alert, gained)
                }
                false => {
                    let gained = now.iter().map(|it| it.1).collect();
                    (Label::Value { field, value }, alert, gained)
                }
            }));
        }
    }

    /// Fails with the questions that are open. `roster` is as it was before the change.
    pub(crate) fn check(&self, roster: &Roster, store: &Store) -> Result<()> {
        self.renamings.check_headings(&self.before, &self.after)?;
        let question = |(&(kind, _), open): (&(DepartureKind, Label), &Open)| {
            let (about, people) = (open.about.clone(), open.people.clone());
            let renamed_to = self.renamings.of(&self.after, &about).cloned();
            let mut gained = Vec::from_iter(&open.gained);
            gained.sort_by_key(|it| std::cmp::Reverse(it.1));
            let gained = gained.into_iter().take(OFFERED_NAMES);
            let candidates = Vec::from_iter(gained.map(|it| it.0.clone()));
            let mut existing = Vec::new();
            for name in &candidates {
                if !roster.having(store, &about.called(name))?.is_empty() {
                    existing.push(name.clone());
                }
            }
            let mut text = match kind {
                DepartureKind::Unlisted => format!(
                    "a scheduled alert names {about}, which this list lacks, though it has a new column like it for {people}"
                ),
                _ => format!("a scheduled alert names {about}, which is taken from {people}"),
            };
            if let Some(new) = &renamed_to {
                text += &format!(", without the new name {new:?}");
            }
            Ok(Departure {
                kind,
                others: (roster.having(store, &about)?.len()).saturating_sub(people.count),
                candidates,
                existing,
                alert: Naming::clone(&open.alert),
                about,
                renamed_to,
                people,
                text,
            })
        };
        // A few people may have the same value in both by chance.
        let is_asked = |(key, open): &(&(DepartureKind, Label), &Open)| match key {
            (DepartureKind::Unlisted, Label::Field { field }) => {
                2 * open.people.count > self.unlisted[field].gainers
            }
            _ => true,
        };
        let asked = self.open.iter().filter(is_asked);
        let mut questions: Vec<_> = asked.map(question).collect::<Result<_>>()?;
        // Two fields cannot get one name.
        let mut offered = BTreeSet::new();
        for it in (questions.iter_mut()).filter(|it| matches!(it.about, Label::Field { .. })) {
            it.candidates.retain(|name| !offered.contains(name));
            offered.extend(it.candidates.first().cloned());
        }
        match questions.is_empty() {
            true => Ok(()),
            false => Err(Error::Departures(questions)),
        }
    }
}

/// As "Room" and "Room number" are.
pub(crate) fn is_named_alike(one: &str, other: &str) -> bool {
    let (one, other) = (group_key(one), group_key(other));
    one.contains(&other) || other.contains(&one)
}

fn is_in(person: &Person, group: &str) -> bool {
    let key = group_key(group);
    person.groups.iter().any(|it| group_key(it) == key)
}
