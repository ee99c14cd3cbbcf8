//! People who lose a group, a field or a value that a scheduled alert names.
//!
//! A renaming and a real departure leave the same roster, and want opposite things of the alert. So such a
//! change is refused until the organizer has said which it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::field_index::values;
use super::index::Roster;
use super::names::{group_key, value_key};
use super::person::Person;
use super::renamings::{Answer, Label, Renamings};
use super::roles::Roles;
use crate::error::{Affected, Error};
use crate::outbox::editions::Editions;
use crate::outbox::kept::Kept;
use crate::outbox::mergings::Mergings;
use crate::outbox::rewording::Rewording;
use crate::store::Store;

/// How many possible new names are counted for one question, and how many of those are offered.
const COUNTED_NAMES: usize = 100;
const OFFERED_NAMES: usize = 5;

/// What the organizer is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DepartureKind {
    /// Have they left it, or is it renamed?
    Lost,
    /// Do unsent texts keep the old values, or take the new?
    Merged,
    /// A list has a new column and none for this field. Is it renamed, or are its values kept?
    Unlisted,
}

/// A question about something that these people lose, and that an alert needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub kind: DepartureKind,
    pub about: Label,
    /// It is being renamed, and these people do not get the new name.
    pub renamed_to: Option<String>,
    pub people: Affected,
    /// How many others have it, whom a renaming would change too.
    pub others: u64,
    /// What these people gain in its place, the commonest first.
    pub candidates: Vec<String>,
    /// Those of the candidates that people have already. Renaming to one makes the two one.
    pub existing: Vec<String>,
    /// One of the alerts that name it.
    pub alert: Naming,
    /// What happens, in a sentence.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub id: AlertId,
    pub text: String,
    pub send_ms: u64,
}

/// What scheduled alerts name, by key. Among a field's values, a blank stands for having none.
#[derive(Default)]
pub struct Watched {
    groups: BTreeMap<String, Arc<Naming>>,
    fields: BTreeMap<String, WatchedField>,
    pub merged: Mergings,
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
    unlisted: BTreeMap<String, (String, Arc<Naming>)>,
    rewording: Rewording,
    open: BTreeMap<(DepartureKind, Label), Open>,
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
            Label::Field { field } => {
                self.fields.contains_key(&field)
                    || self.merged.scheduled().any(|it| group_key(it.0) == field)
            }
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
            && self.merged.covers(&other.merged)
    }
}

impl Regrouping {
    pub(crate) fn new(
        roster: &Roster,
        store: &Store,
        watched: Watched,
        answers: &[Answer],
    ) -> Result<Self, Error> {
        let left = answers.iter().filter(|it| it.left);
        let left = left.map(|it| Ok(it.label()?.map(|it| it.key())));
        let mut regrouping = Self {
            left: left.collect::<Result<_, Error>>()?,
            renamings: Renamings::new(roster, store, answers, |it| watched.names(it))?,
            before: roster.roles.clone(),
            after: Roles::default(),
            known_fields: roster.fields().iter().map(|it| group_key(it)).collect(),
            unlisted: BTreeMap::new(),
            rewording: Rewording::new(answers)?,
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
        for (field, alert) in choosing.chain(self.watched.merged.scheduled()) {
            let is_answered = self.renamings.field(field).is_some()
                || self.rewording.takes_new(field) == Some(false);
            if !is_answered && !listed.contains(&group_key(field)) {
                (self.unlisted).insert(group_key(field), (field.clone(), alert.clone()));
            }
        }
    }

    /// Forgets the questions, so that everyone can be followed again.
    pub(super) fn restart(&mut self) {
        self.open.clear();
        self.rewording.restart();
    }

    /// Whether no change could raise a question or need renaming.
    pub(crate) fn is_idle(&self) -> bool {
        self.watched.groups.is_empty()
            && self.watched.fields.is_empty()
            && self.watched.merged.fields().next().is_none()
            && self.renamings.is_empty()
    }

    /// Whether those whom the change leaves alone must be followed too.
    pub fn reaches_everyone(&self) -> bool {
        let mut fields = self
            .watched
            .fields
            .keys()
            .chain(self.watched.merged.fields());
        !self.renamings.is_empty() || fields.any(|it| self.before.find(it) != self.after.find(it))
    }

    /// Whether a listed person must be passed on even if nothing of hers changes.
    pub fn may_release(&self) -> bool {
        !self.rewording.releasable(&self.watched.merged).is_empty()
    }

    /// Those whose held texts can be made once the change is committed, though their details stay.
    pub(crate) fn released(&self) -> RoaringBitmap {
        self.rewording.released().flat_map(|it| it.1).collect()
    }

    /// For someone new, `before` is blank.
    pub fn follow(&mut self, before: &Person, after: &mut Person) -> Result<(), Error> {
        if !self.renamings.is_empty() {
            self.renamings.apply(&self.after, before, after)?;
        }
        let alerts = (&self.watched.merged, &self.renamings);
        (self.rewording).note(alerts, (before, &self.before), (after, &self.after));
        let mut losses = BTreeMap::new();
        for (key, (field, alert)) in &self.unlisted {
            let is_new = |it: &&String| !self.known_fields.contains(&group_key(it));
            let gained = Vec::from_iter(after.fields.keys().filter(is_new).cloned());
            if !gained.is_empty() && !super::roles::field(after, key).is_empty() {
                let about = Label::Field {
                    field: field.clone(),
                };
                losses.insert(
                    (DepartureKind::Unlisted, about.key()),
                    (about, alert.clone(), gained),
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
                    let gained = after.fields.keys();
                    let gained = gained.filter(|it| !before.fields.contains_key(*it));
                    let gained = gained.map(String::as_str).collect();
                    (Label::Field { field }, alert, gained)
                }
                false => {
                    let gained = now.iter().map(|it| it.1).collect();
                    (Label::Value { field, value }, alert, gained)
                }
            }));
        }
    }

    /// For those who have been followed since the last call, what alerts must keep before the change is made.
    pub(crate) fn settle(
        &mut self,
        roster: &Roster,
        store: &Store,
    ) -> Result<Vec<(u32, Kept)>, Error> {
        (self.rewording).settle((&self.watched.merged, &self.renamings), (roster, store))
    }

    /// The rows to save in the change's commit, by series.
    pub(crate) fn editions(&self, roster: &Roster) -> BTreeMap<u32, Editions> {
        let alerts = (&self.watched.merged, &self.renamings);
        (self.rewording).editions(alerts, (roster.end(), &self.after))
    }

    /// Fails with the questions that are open once it is [settled](Self::settle). `roster` is as it was before the change.
    pub(crate) fn check(&self, roster: &Roster, store: &Store) -> Result<(), Error> {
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
                    "a scheduled alert names {about}, which this list lacks, though it has a new column for {people}"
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
        let mut questions: Vec<_> =
            (self.open.iter().map(question)).collect::<Result<_, Error>>()?;
        // A renaming may answer both questions about a field.
        let asked = BTreeSet::from_iter(questions.iter().map(|it| it.about.key()));
        questions.extend(
            self.rewording
                .questions()
                .filter(|it| !asked.contains(&it.about.key())),
        );
        match questions.is_empty() {
            true => Ok(()),
            false => Err(Error::Departures(questions)),
        }
    }
}

fn is_in(person: &Person, group: &str) -> bool {
    let key = group_key(group);
    person.groups.iter().any(|it| group_key(it) == key)
}
