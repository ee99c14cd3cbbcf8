//! People who lose a group, a field or a value that a scheduled alert, a rule or a token [names](super::naming).
//!
//! A renaming and a real departure leave the same roster, and want opposite things of what names it. So
//! such a change is refused until the organizer has said which it is.
//!
//! A rule or a token lasts for years, in which people move every day. For those she is not asked about a plain
//! move: one that takes the name from fewer than half who have it, and gives none of them a name that is new.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::answers::{self, Answer};
use super::field_index::values;
use super::index::Roster;
use super::naming::{Name, Names};
use super::person::Person;
use super::renamings::Renamings;
use super::roles::Roles;
use crate::error::{Affected, Departure, DepartureKind, Error, NamedBy, Naming, Result};
use crate::names::label::Label;
use crate::names::{group_key, value_key};
use crate::store::Store;

/// How many possible new names are counted for one question, and how many of those are offered.
const COUNTED_NAMES: usize = 100;
const OFFERED_NAMES: usize = 5;

/// What is named, by key. Among a field's values, a blank stands for having none.
#[derive(Default)]
pub struct Watched {
    groups: Holders,
    fields: BTreeMap<String, WatchedField>,
}

#[derive(Default)]
struct WatchedField {
    name: String,
    values: Holders,
}

/// One of those that name something.
struct Holder {
    by: NamedBy,
    alert: Option<Naming>,
}

type Holders = BTreeMap<String, Arc<Holder>>;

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
    /// By key, the fields that are named and the list has no column for.
    unlisted: BTreeMap<String, Unlisted>,
    /// The keys of the fields that no new column is. `None` stands for all.
    kept: BTreeSet<Option<String>>,
    open: BTreeMap<(DepartureKind, Label), Open>,
}

struct Unlisted {
    field: String,
    holder: Arc<Holder>,
    /// How many of those who have it gain a new column.
    gainers: u64,
    /// The keys of the first values that they have under it.
    values: BTreeSet<String>,
}

struct Open {
    about: Label,
    holder: Arc<Holder>,
    people: Affected,
    gained: BTreeMap<String, u64>,
}

/// Something that one person loses, what names it, and what she gains of its kind.
type Loss<'a> = (Label, &'a Arc<Holder>, Vec<&'a str>);

impl Watched {
    /// Alerts come first, since what one of them names is asked about more often.
    pub fn add(&mut self, named: &mut impl Names, by: NamedBy, alert: Option<Naming>) {
        let holder = Arc::new(Holder { by, alert });
        for name in named.names() {
            let (field, values) = match name {
                Name::Group(group) => {
                    (self.groups.entry(group_key(group))).or_insert(holder.clone());
                    continue;
                }
                Name::Field(field) => (field, vec![String::new()]),
                Name::Values(field, all) => (field, all.iter().map(|it| value_key(it)).collect()),
            };
            let watched = self.fields.entry(group_key(field)).or_default();
            watched.name.clone_from(field);
            for value in values {
                watched.values.entry(value).or_insert(holder.clone());
            }
        }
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

    /// Whether it asks about all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        let has_all = |ours: &Holders, theirs: &Holders| {
            (theirs.iter()).all(|(key, it)| ours.get(key).is_some_and(|own| own.by <= it.by))
        };
        let has_values = |(key, theirs): (&String, &WatchedField)| {
            (self.fields.get(key)).is_some_and(|ours| has_all(&ours.values, &theirs.values))
        };
        has_all(&self.groups, &other.groups) && other.fields.iter().all(has_values)
    }
}

impl Open {
    fn is_plain_move(&self, roster: &Roster, known_fields: &BTreeSet<String>) -> bool {
        let mut gained = self.gained.keys();
        let (had, is_any_new) = match &self.about {
            Label::Group { group } => (
                roster.group(group).map_or(0, |it| it.len()),
                gained.any(|it| roster.group(it).is_err()),
            ),
            Label::Field { field } | Label::Value { field, .. } => (
                roster.count_having(field),
                gained.any(|it| !known_fields.contains(&group_key(it))),
            ),
        };
        2 * self.people.count < had && !is_any_new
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
        let choosing =
            choosing.filter_map(|it| Some((&it.name, it.values.values().min_by_key(|it| it.by)?)));
        for (field, holder) in choosing {
            let key = group_key(field);
            let is_answered = self.renamings.field(field).is_some()
                || self.kept.contains(&None)
                || self.kept.contains(&Some(key.clone()));
            if !is_answered && !listed.contains(&key) {
                let (field, holder, gainers) = (field.clone(), holder.clone(), 0);
                let unlisted = Unlisted {
                    field,
                    holder,
                    gainers,
                    values: BTreeSet::new(),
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
            // People's values may have changed too, among those that are named or that others had.
            let named = &self.watched.fields.get(key).map(|it| &it.values);
            it.values
                .extend((it.values.len() < COUNTED_NAMES).then(|| value_key(own)));
            gained.retain(|new| {
                let value = value_key(new.1);
                let is_named = !value.is_empty() && named.is_some_and(|it| it.contains_key(&value));
                is_named_alike(new.0, key)
                    || value == value_key(own)
                    || is_named
                    || it.values.contains(&value)
            });
            if !gained.is_empty() {
                let about = Label::Field {
                    field: it.field.clone(),
                };
                let gained = Vec::from_iter(gained.into_iter().map(|it| it.0.clone()));
                losses.insert(
                    (DepartureKind::Unlisted, about.key()),
                    (about, it.holder.clone(), gained),
                );
            }
        }
        for (about, holder, gained) in self.losses(before, after) {
            let key = about.key();
            if !self.left.contains(&None) && !self.left.contains(&Some(key.clone())) {
                let gained = Vec::from_iter(gained.into_iter().map(String::from));
                losses.insert((DepartureKind::Lost, key), (about, holder.clone(), gained));
            }
        }
        for (key, (about, holder, gained)) in losses {
            let open = self.open.entry(key).or_insert_with(|| Open {
                people: Affected::default(),
                gained: BTreeMap::new(),
                about,
                holder: holder.clone(),
            });
            if holder.by < open.holder.by {
                open.holder = holder;
            }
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
            if let Some(holder) = self.watched.groups.get(&group_key(name)) {
                losses.extend(self.group_lost(name, holder, before, after));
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
        holder: &'a Arc<Holder>,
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
        Some((Label::Group { group }, holder, gained))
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
            let Some(holder) = watched.values.get(&old).filter(|_| !is_kept()).or(as_blank) else {
                continue;
            };
            let group = (self.group_lost(value, holder, before, after))
                .filter(|_| self.before.gives_groups(key));
            let (field, value) = (field.clone(), value.to_owned());
            losses.push(group.unwrap_or_else(|| match now.is_empty() {
                true => {
                    let gained = after.fields.iter();
                    let gained = gained.filter(|it| !before.fields.contains_key(it.0));
                    let (same, others): (Vec<_>, _) = gained.partition(|it| value_key(it.1) == old);
                    let gained = if same.is_empty() { others } else { same };
                    let gained = gained.into_iter().map(|it| it.0.as_str()).collect();
                    (Label::Field { field }, holder, gained)
                }
                false => {
                    let gained = now.iter().map(|it| it.1).collect();
                    (Label::Value { field, value }, holder, gained)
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
            let by = open.holder.by;
            let mut text = match kind {
                DepartureKind::Unlisted => format!(
                    "{by} names {about}, which this list lacks, though it has a new column like it for {people}"
                ),
                _ => format!("{by} names {about}, which is taken from {people}"),
            };
            if let Some(new) = &renamed_to {
                text += &format!(", without the new name {new:?}");
            }
            Ok(Departure {
                kind,
                others: (roster.having(store, &about)?.len()).saturating_sub(people.count),
                candidates,
                existing,
                named_by: by,
                alert: open.holder.alert.clone(),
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
            _ => {
                open.holder.by == NamedBy::Alert || !open.is_plain_move(roster, &self.known_fields)
            }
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
