//! Changes to values that alerts merge.
//!
//! A text that has gone [keeps](super::kept) the old value. For one that is still to go only the organizer can
//! tell the next ballot's code from a flat's mended number, so the change is refused until she has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::kept::Kept;
use super::merge;
use crate::error::{Affected, Error};
use crate::roster::Roster;
use crate::roster::departures::{Departure, DepartureKind, Naming};
use crate::roster::renamings::Renamings;
use crate::store::{Store, unless_damaged};
use crate::{Answer, Label, Person, Roles, group_key};

/// An alert whose texts may yet be made.
pub struct Merging {
    pub number: u32,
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
    alerts: BTreeMap<u32, Arc<Merging>>,
    fields: BTreeSet<String>,
}

/// What one change to the roster does to merged values.
#[derive(Default)]
pub struct Rewording {
    /// Whether unsent texts take the new values, by the field's key. `None` stands for all other fields.
    takes_new: BTreeMap<Option<String>, bool>,
    /// Who has not yet been held against the alerts.
    noted: Vec<Noted>,
    /// By the field's key.
    open: BTreeMap<String, Departure>,
}

struct Noted {
    id: String,
    name: String,
    values: Box<[NewValue]>,
    /// A field that she did not have.
    gained: Option<String>,
}

struct NewValue {
    field: String,
    old: Option<String>,
    new: Option<String>,
    /// The answers' renamings account for it.
    is_renaming: bool,
}

impl Mergings {
    pub(super) fn add(&mut self, alert: Arc<Merging>) {
        self.fields.extend(alert.fields.iter().cloned());
        self.alerts.insert(alert.number, alert);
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
        other.alerts.iter().all(|(number, theirs)| {
            self.alerts.get(number).is_some_and(|ours| {
                ours.naming.id == theirs.naming.id && theirs.people.is_subset(&ours.people)
            })
        })
    }
}

impl Rewording {
    pub fn new(answers: &[Answer]) -> Result<Self, Error> {
        let mut rewording = Self::default();
        for answer in answers.iter().filter(|it| it.keep || it.take_new) {
            let field = answer.field.as_deref().map(group_key);
            let earlier = rewording.takes_new.insert(field, answer.take_new);
            let is_both = answer.keep == answer.take_new || earlier == Some(answer.keep);
            if is_both || answer.group.is_some() || answer.value.is_some() {
                let reason = "say either keep or take_new, of one field or of all";
                return Err(Error::Invalid(reason.into()));
            }
        }
        Ok(rewording)
    }

    /// `None` until the organizer has said.
    pub fn takes_new(&self, field: &str) -> Option<bool> {
        let own = self.takes_new.get(&Some(group_key(field)));
        own.or(self.takes_new.get(&None)).copied()
    }

    pub fn restart(&mut self) {
        self.noted.clear();
        self.open.clear();
    }

    /// Takes one person's details, and what headings stand for, before the change and after it.
    pub fn note(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (before, old_roles): (&Person, &Roles),
        (after, new_roles): (&Person, &Roles),
    ) {
        if alerts.fields.is_empty() || before.id.is_empty() {
            return;
        }
        let mut renamed = Some(before).filter(|_| !renamings.is_empty()).cloned();
        renamed.take_if(|it| renamings.apply(new_roles, before, it).is_err());
        let renamed = renamed.map(|it| new_roles.expand(it));
        let (was, is) = (
            old_roles.expand(before.clone()),
            new_roles.expand(after.clone()),
        );
        let changed = |field: &String| {
            let today = renamings.field(field).unwrap_or(field);
            let (old, new) = (merge::value(&was, field), merge::value(&is, today));
            (old != new || today != field).then(|| NewValue {
                field: field.clone(),
                is_renaming: renamed
                    .as_ref()
                    .is_some_and(|it| merge::value(it, today) == new),
                old: old.map(String::from),
                new: new.map(String::from),
            })
        };
        let values = Box::<[_]>::from_iter(alerts.fields().filter_map(changed));
        if !values.is_empty() {
            let (id, name) = (before.id.clone(), before.name.clone());
            let gained = after
                .fields
                .keys()
                .find(|it| !before.fields.contains_key(*it))
                .cloned();
            self.noted.push(Noted {
                id,
                name,
                values,
                gained,
            });
        }
    }

    /// Holds those who have been noted against the alerts. Returns the rows to save before the change is made.
    pub fn settle(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (roster, store): (&Roster, &Store),
    ) -> Result<Vec<(u32, Kept)>, Error> {
        let noted = std::mem::take(&mut self.noted).into_iter();
        let noted = noted.filter_map(|it| Some((roster.number(&it.id).ok()?, (it, Vec::new()))));
        let mut noted = BTreeMap::from_iter(noted);
        let people = RoaringBitmap::from_iter(noted.keys());
        let is_answered = !self.takes_new.is_empty() || !renamings.is_empty();
        for alert in alerts.alerts.values() {
            let reach = match alert.may_grow && is_answered {
                true => &people,
                false => &alert.people,
            };
            for person in &people & reach {
                noted.entry(person).and_modify(|it| it.1.push(&**alert));
            }
        }
        let mut rows = Vec::new();
        for (person, (noted, alerts)) in noted {
            // Her texts are held while that row is damaged.
            if let Some(before) = unless_damaged(Kept::load(store, person))? {
                let kept = self.decide((person, &noted), &alerts, renamings, before.clone());
                rows.extend((kept != before).then_some((person, kept)));
            }
        }
        Ok(rows)
    }

    fn decide(
        &mut self,
        (person, noted): (u32, &Noted),
        alerts: &[&Merging],
        renamings: &Renamings,
        mut kept: Kept,
    ) -> Kept {
        let mut asked = BTreeSet::new();
        for value @ NewValue { field, old, .. } in &noted.values {
            for alert in alerts.iter().filter(|it| it.fields.contains(field)) {
                let place = (alert.number, field.clone());
                let (is_unsent, answer) = (alert.unsent.contains(person), self.takes_new(field));
                let takes_new = match (is_unsent, alert.is_scheduled) {
                    (false, false) => Some(old.is_none()),
                    _ if value.is_renaming => Some(alert.is_scheduled || old.is_none()),
                    (true, _) if old.is_some() => answer,
                    // No question is about her: she lacks the value, or is not in the audience yet.
                    _ => answer.or(Some(!kept.0.contains_key(&place))),
                };
                // A value that is kept already is not the one that changes, but a blank can be filled in.
                if (kept.0.get(&place)).is_none_or(|it| Some(it) == old.as_ref() || it.is_empty()) {
                    match takes_new {
                        Some(true) => drop(kept.0.remove(&place)),
                        Some(false) => {
                            (kept.0.entry(place.clone()))
                                .or_insert(old.clone().unwrap_or_default());
                        }
                        None if asked.insert(group_key(field)) => self.ask(noted, value, alert),
                        None => {}
                    }
                }
                if let Some(new_name) = renamings.field(field).filter(|_| alert.is_scheduled)
                    && let Some(value) = kept.0.get(&place).cloned()
                {
                    kept.0.insert((alert.number, new_name.clone()), value);
                }
            }
        }
        kept
    }

    fn ask(&mut self, noted: &Noted, value: &NewValue, alert: &Merging) {
        let first = || Departure {
            kind: DepartureKind::Merged,
            about: Label::Field {
                field: value.field.clone(),
            },
            renamed_to: None,
            people: Affected::default(),
            others: 0,
            candidates: Vec::new(),
            existing: Vec::new(),
            alert: Naming::clone(&alert.naming),
            text: String::new(),
        };
        let open = self
            .open
            .entry(group_key(&value.field))
            .or_insert_with(first);
        let words =
            |it: &Option<String>| it.as_ref().map_or("blank".into(), |it| format!("{it:?}"));
        let reason = format!("{} becomes {}", words(&value.old), words(&value.new));
        open.people.add(&noted.id, &noted.name, reason);
        if value.new.is_none() && alert.is_scheduled && open.candidates.is_empty() {
            open.candidates.extend(noted.gained.clone());
        }
    }

    pub fn questions(&self) -> impl Iterator<Item = Departure> {
        self.open
            .values()
            .map(|it @ Departure { about, people, .. }| Departure {
                text: format!(
                    "an alert that is still to go merges {about}, which changes for {people}"
                ),
                ..it.clone()
            })
    }
}
