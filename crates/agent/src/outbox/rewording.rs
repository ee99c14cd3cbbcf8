//! Changes to values that alerts merge.
//!
//! A text that has gone [keeps](super::kept) the old value. For one that is still to go only the organizer can
//! tell the next ballot's code from a flat's mended number, so the change is refused until she has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lantern_protocol::fresh;
use rand::RngExt;
use roaring::RoaringBitmap;

use super::editions::{Edition, EditionId, Editions};
use super::kept::{BLANK, Copied, Kept, Values};
use super::merge;
use super::mergings::{Merging, Mergings};
use super::releases::Releases;
use crate::error::{Affected, Error};
use crate::roster::Roster;
use crate::roster::departures::{Departure, DepartureKind};
use crate::roster::renamings::Renamings;
use crate::store::{Store, unless_damaged};
use crate::{Answer, Label, Person, Roles, group_key};

/// What one change to the roster does to merged values.
#[derive(Default)]
pub struct Rewording {
    /// Whether unsent texts take the new values, by the field's key. `None` stands for all other fields.
    takes_new: BTreeMap<Option<String>, bool>,
    /// Who has not yet been held against the alerts.
    noted: Vec<Noted>,
    /// By the field's key.
    open: BTreeMap<String, Departure>,
    /// By the field's key, the edition that alerts get in place of the roster's values.
    closed: BTreeMap<String, EditionId>,
    /// Whose blanks are kept.
    blanks: BTreeMap<EditionId, RoaringBitmap>,
    newcomers: u32,
    /// By the field's key, those whose new value the alerts take.
    mended: BTreeMap<String, RoaringBitmap>,
    releases: Releases,
    /// The answers settle a question. If they settle none, they can only be about newcomers or the held.
    is_asked: bool,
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
    /// `old` under every spelling.
    present: Values,
    /// The answers' renamings account for it.
    is_renaming: bool,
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
        self.mended.clear();
        (self.newcomers, self.releases, self.is_asked) = Default::default();
    }

    /// The keys of the fields in which a value that stays as it is may release a held text.
    pub fn releasable(&self, alerts: &Mergings) -> Vec<String> {
        let named = self
            .takes_new
            .iter()
            .filter(|it| *it.1)
            .filter_map(|it| it.0.as_ref());
        named
            .filter(|it| alerts.may_withhold(it))
            .cloned()
            .collect()
    }

    pub fn released(&self) -> impl Iterator<Item = (&String, &RoaringBitmap)> {
        self.releases.people().filter(|_| !self.is_asked)
    }

    /// Takes one person's details, and what headings stand for, before the change and after it.
    pub fn note(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (before, old_roles): (&Person, &Roles),
        (after, new_roles): (&Person, &Roles),
    ) {
        if alerts.fields().next().is_none() {
            return;
        }
        if before.id.is_empty() {
            return self.note_newcomer((alerts, renamings), (after, new_roles));
        }
        let mut renamed = Some(before).filter(|_| !renamings.is_empty()).cloned();
        renamed.take_if(|it| renamings.apply(new_roles, before, it).is_err());
        let renamed = renamed.map(|it| new_roles.expand(it));
        let (was, is) = (
            old_roles.expand(before.clone()),
            new_roles.expand(after.clone()),
        );
        for key in self.releasable(alerts) {
            let present = Values::of(&was, &key);
            let is_repeated = present == Values::of(&is, &key);
            self.releases
                .noted
                .push((key, before.id.clone(), present, is_repeated));
        }
        let changed = |field: &String| {
            let today = renamings.field(field).unwrap_or(field);
            let (old, new) = (merge::value(&was, field), merge::value(&is, today));
            (old != new || today != field).then(|| NewValue {
                field: field.clone(),
                is_renaming: renamed
                    .as_ref()
                    .is_some_and(|it| merge::value(it, today) == new),
                present: Values::of(&was, &group_key(field)),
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

    /// She has no number yet, and so no copies: an edition has her values or it does not.
    fn note_newcomer(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (person, roles): (&Person, &Roles),
    ) {
        self.newcomers += 1;
        let mut asked = BTreeSet::new();
        for field in alerts.fields() {
            let new = merge::value(person, renamings.field(field).unwrap_or(field));
            let Some(new) = new.filter(|_| !roles.says_who_she_is(field)) else {
                continue;
            };
            let key = group_key(field);
            let lacks_her = |alert: &&Arc<Merging>| {
                let edition = alerts.edition(alert, &key);
                alert.fields.contains(field) && edition.is_some_and(|it| alerts.is_latest(it))
            };
            let is_named = self.takes_new.contains_key(&Some(key.clone()));
            match self.takes_new(field) {
                Some(false) if is_named => drop(self.close(alerts, key)),
                // An answer for all fields keeps only those that change for someone on the roster.
                Some(_) => self.is_asked |= alerts.growing.iter().any(|it| lacks_her(&it)),
                None => {
                    if let Some(alert) = alerts.growing.iter().find(lacks_her)
                        && asked.insert(key)
                    {
                        let reason = format!("is new, and has {new:?}");
                        let people = &mut self.question(field, alert).people;
                        people.add(&person.id, &person.name, reason);
                    }
                }
            }
        }
    }

    fn close(&mut self, alerts: &Mergings, key: String) -> EditionId {
        *self.closed.entry(key).or_insert_with(|| EditionId {
            rank: (alerts.editions.keys().next_back()).map_or(0, |it| it.rank + 1),
            nonce: fresh::rng().random(),
        })
    }

    /// Holds those who have been noted against the alerts. Returns the rows to save before the change is made.
    pub fn settle(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (roster, store): (&Roster, &Store),
    ) -> Result<Vec<(u32, Kept)>, Error> {
        self.releases.settle(alerts, roster, store)?;
        let noted = std::mem::take(&mut self.noted).into_iter();
        let noted = noted.filter_map(|it| Some((roster.number(&it.id).ok()?, (it, Vec::new()))));
        let mut noted = BTreeMap::from_iter(noted);
        let people = RoaringBitmap::from_iter(noted.keys());
        for alert in alerts.alerts.values() {
            for person in &people & &alert.people {
                noted.entry(person).and_modify(|it| it.1.push(&**alert));
            }
        }
        let mut rows = Vec::new();
        for (person, (noted, hers)) in noted {
            // Her texts are held while that row is damaged.
            let Some(before) = unless_damaged(Kept::load(store, person))? else {
                continue;
            };
            let (mut kept, mut asked) = (before.clone(), BTreeSet::new());
            (kept.editions).retain(|it, _| alerts.editions.contains_key(it));
            for value in &noted.values {
                self.copy_for_editions(alerts, (person, value), &mut kept);
            }
            for value in &noted.values {
                for alert in hers.iter().filter(|it| it.fields.contains(&value.field)) {
                    let text = (person, value, *alert);
                    if !self.copy_for_text((alerts, renamings), text, &mut kept)
                        && asked.insert(group_key(&value.field))
                    {
                        self.ask(&noted, value, alert);
                    }
                }
            }
            rows.extend((kept != before).then_some((person, kept)));
        }
        Ok(rows)
    }

    /// Every edition keeps her value, whoever its alerts are for, unless the organizer mends that edition.
    fn copy_for_editions(
        &mut self,
        alerts: &Mergings,
        (person, value): (u32, &NewValue),
        kept: &mut Kept,
    ) {
        let (key, answer) = (group_key(&value.field), self.takes_new(&value.field));
        if answer == Some(true) && !value.is_renaming {
            self.mended.entry(key.clone()).or_default().insert(person);
        }
        let mut keeping = Vec::new();
        for edition in alerts.editions.values().filter(|it| it.key == key) {
            let other = kept.other(edition, person, &value.present);
            // A blank that she had the edition take is filled in like any other.
            let is_open =
                value.old.is_none() && kept.editions.get(&edition.id) == Some(&Copied::Present);
            let is_mended = answer.unwrap_or(is_open) && alerts.is_latest(edition);
            let copy = match (other, &value.new) {
                (None, _) if is_mended || value.is_renaming => Copied::Present,
                (None, _) => {
                    keeping.push(edition.id);
                    continue;
                }
                (Some(it), Some(new)) if it.is_blank() && is_mended && !value.is_renaming => {
                    Copied::Awaited(new.clone())
                }
                (Some(it), _) => Copied::Fixed(it.clone()),
            };
            kept.editions.insert(edition.id, copy);
        }
        if answer == Some(false) && !value.is_renaming && alerts.has_present(&key) {
            keeping.push(self.close(alerts, key.clone()));
        }
        for id in keeping {
            let values = match alerts.came_later((id, &key), person) {
                true => &BLANK,
                false => &value.present,
            };
            (kept.editions).insert(id, Copied::Fixed(values.clone()));
            if values.is_blank() {
                self.blanks.entry(id).or_default().insert(person);
            }
        }
    }

    /// A text that has gone stays as it was. Returns false if only the organizer can say what hers is to be.
    fn copy_for_text(
        &mut self,
        (alerts, renamings): (&Mergings, &Renamings),
        (person, value, alert): (u32, &NewValue, &Merging),
        kept: &mut Kept,
    ) -> bool {
        let (key, present) = (group_key(&value.field), &value.present);
        let edition = alerts.edition(alert, &key);
        let other = edition.and_then(|it| kept.other(it, person, present));
        let id = edition.map(|it| &it.id).or(self.closed.get(&key));
        let is_in_edition = renamings.field(&value.field).is_none()
            && matches!(
                id.and_then(|it| kept.editions.get(it)),
                Some(Copied::Fixed(_))
            );
        let (place, answer) = ((alert.number, key), self.takes_new(&value.field));
        if !alert.is_scheduled && (value.is_renaming || !alert.unsent.contains(person)) {
            let values = other.unwrap_or(present).clone();
            if !is_in_edition && !values.is_blank() {
                kept.texts.entry(place).or_insert(values);
            }
            return true;
        }
        let has_other = other.is_some() || kept.texts.get(&place).is_some_and(|it| it != present);
        if has_other || value.is_renaming {
            return true;
        }
        if answer == Some(true) {
            kept.texts.remove(&place);
        }
        self.is_asked |= value.old.is_some();
        let is_settled = |it| !(is_in_edition && alerts.is_latest(it));
        answer.is_some() || edition.map_or(value.old.is_none(), is_settled)
    }

    /// The editions that the change gives or alters, by series, to be saved in its commit.
    pub fn editions(
        &self,
        (alerts, renamings): (&Mergings, &Renamings),
        (first_new, roles): (u32, &Roles),
    ) -> BTreeMap<u32, Editions> {
        let mut all = alerts.series.clone();
        for alert in alerts.alerts.values() {
            for field in &alert.fields {
                let (key, editions) = (group_key(field), all.entry(alert.series).or_default());
                if let Some(&id) = self.closed.get(&key)
                    && editions.of(&key).is_none()
                {
                    let people = match roles.says_who_she_is(field) {
                        true => std::iter::once(0..u32::MAX).collect(),
                        false => editions.people_before(&key, first_new),
                    };
                    editions.closed.push(Edition {
                        id,
                        key,
                        people,
                        blanks: RoaringBitmap::new(),
                        released: RoaringBitmap::new(),
                    });
                } else if self.takes_new(field) == Some(false)
                    && self.newcomers > 0
                    && !roles.says_who_she_is(field)
                {
                    let people = RoaringBitmap::from_iter(first_new..first_new + self.newcomers);
                    if alert.is_scheduled && !self.is_asked {
                        *editions.awaited.entry(key.clone()).or_default() |= &people;
                    }
                    *editions.newcomers.entry(key).or_default() |= people;
                }
            }
        }
        for (key, people) in self.mended.iter().chain(self.released()) {
            let open = all.values_mut().filter(|it| alerts.takes_changes(it, key));
            open.for_each(|it| it.admit(key, people));
        }
        for newcomers in all
            .values_mut()
            .flat_map(|it| [&mut it.newcomers, &mut it.awaited])
        {
            let renamed = |(key, people): (String, _)| {
                (
                    renamings
                        .field(&key)
                        .map_or(key.clone(), |it| group_key(it)),
                    people,
                )
            };
            *newcomers = std::mem::take(newcomers).into_iter().map(renamed).collect();
        }
        for edition in all.values_mut().flat_map(|it| &mut it.closed) {
            let is_mended = self.takes_new(&edition.key) == Some(true) && alerts.is_latest(edition);
            if is_mended && self.newcomers > 0 {
                edition.people.push(first_new..first_new + self.newcomers);
            }
            if is_mended && let Some((_, people)) = self.released().find(|it| *it.0 == edition.key)
            {
                edition.released |= people;
            }
            if let Some(blanks) = self.blanks.get(&edition.id) {
                edition.blanks |= blanks;
                edition.released -= blanks;
            }
            if let Some(name) = renamings.field(&edition.key) {
                edition.key = group_key(name);
            }
        }
        all.retain(|series, it| alerts.series.get(series).unwrap_or(&Editions::default()) != it);
        all
    }

    fn question(&mut self, field: &str, alert: &Merging) -> &mut Departure {
        let first = || Departure {
            kind: DepartureKind::Merged,
            about: Label::Field {
                field: field.into(),
            },
            renamed_to: None,
            people: Affected::default(),
            others: 0,
            candidates: Vec::new(),
            existing: Vec::new(),
            alert: (*alert.naming).clone(),
            text: String::new(),
        };
        self.open.entry(group_key(field)).or_insert_with(first)
    }

    fn ask(&mut self, noted: &Noted, value: &NewValue, alert: &Merging) {
        let open = self.question(&value.field, alert);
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
