//! People whose texts cannot be made, and giving them today's values.

use indexmap::IndexSet;
use roaring::RoaringBitmap;
use sha2::{Digest, Sha256};

use super::alert::State;
use super::audience::Audience;
use super::checker::Checker;
use super::merge::{self, Template, Unfilled};
use super::snapshot::differences::Unsent;
use super::snapshot::{Mending, Reader, Snapshot};
use super::stored::Stored;
use crate::error::{Affected, Error, Result};
use crate::roster::person::Person;
use crate::roster::rows;
use crate::store::unless_damaged;

impl Checker<'_> {
    /// The merged alerts that are still to go, in order.
    pub fn unsent(&self) -> Result<Vec<Unsent>> {
        let mut all = Vec::new();
        for number in &self.outbox.merging {
            let Some(alert) = unless_damaged(self.outbox.read(self.store, number))? else {
                continue;
            };
            let reader = Reader::load(self.store, number)?;
            let named = |field: &str| {
                let today = reader.snapshot.todays_name(field, &self.roster.renamings);
                (field.into(), today.into())
            };
            all.push(Unsent {
                number,
                id: alert.id,
                fields: alert.merged_fields().into_iter().map(named).collect(),
                people: self.awaiting(&alert)?,
                may_grow: alert.state() == State::Scheduled
                    && !matches!(alert.to, Audience::People(_)),
                reader,
            });
        }
        Ok(all)
    }

    /// To whom an open alert is still to go, enrolled or not.
    pub fn awaiting(&self, alert: &Stored) -> Result<RoaringBitmap> {
        match alert.state() {
            State::Scheduled => self.audience_now(alert),
            _ => Ok(alert.unsaved() & self.roster.present()),
        }
    }

    /// Those of `people` for whose text an open alert's snapshot lacks a value.
    pub fn lacking(
        &self,
        (number, alert): (u32, &Stored),
        people: &RoaringBitmap,
    ) -> Result<RoaringBitmap> {
        let mut lacking = RoaringBitmap::new();
        if !alert.merge {
            return Ok(lacking);
        }
        let snapshot = Snapshot::load(self.store, number)?;
        let readers = match alert.state() == State::Scheduled && !self.roster.summary.importing {
            true => &self.readers_of(alert, people)?,
            false => alert.readers(),
        };
        for (text, people) in alert.all_texts().zip(readers.split(people)) {
            for field in Template::parse(text)?.fields {
                lacking |= snapshot.lacking(field, &people);
            }
        }
        Ok(lacking)
    }

    /// Who is held, or would be if it started now. A scheduled alert must have been [looked up](Self::looked_up).
    pub(super) fn held_people(&self, number: u32, alert: &Stored) -> Result<RoaringBitmap> {
        match alert.state() {
            State::Scheduled => self.lacking((number, alert), alert.recipients()),
            _ => Ok(self.outbox.held.get(&number).cloned().unwrap_or_default()),
        }
    }

    /// Changes with who is `held`, and whenever anyone's details may have changed.
    pub(super) fn release_plan(&self, alert: &Stored, held: &RoaringBitmap) -> Option<String> {
        (alert.merge && !held.is_empty()).then(|| {
            let mut hash = Sha256::new_with_prefix(alert.id.0.to_be_bytes());
            hash.update(self.outbox.details_stamp.to_be_bytes());
            held.iter().for_each(|it| hash.update(it.to_be_bytes()));
            hex::encode(&hash.finalize()[..8])
        })
    }

    /// Whom a release is for if it names nobody. With `confirm`, they are just those whom she was shown.
    pub fn releasable(
        &self,
        (number, alert): (u32, &Stored),
        confirm: Option<&str>,
    ) -> Result<RoaringBitmap> {
        let looked_up = (alert.state() == State::Scheduled).then(|| self.looked_up(alert));
        let looked_up = looked_up.transpose()?;
        let held = self.held_people(number, looked_up.as_ref().unwrap_or(alert))?;
        if confirm.is_none() {
            // Someone is held only once her text has had its turn.
            let enrolled = self.awaiting(alert)? & self.roster.enrolled();
            return Ok(held | self.lacking((number, alert), &enrolled)?);
        }
        if confirm != self.release_plan(alert, &held).as_deref() {
            let reason = "nobody was released, since the roster or who is held may have changed since you looked; look at the alert again";
            return Err(Error::Conflict(reason.into()));
        }
        Ok(held)
    }

    /// Names the first of those who are [held](Self::held_people).
    pub(super) fn held(
        &self,
        (number, alert): (u32, &Stored),
        people: &RoaringBitmap,
    ) -> Result<Option<Affected>> {
        if people.is_empty() {
            return Ok(None);
        }
        let (mut held, mut reader) = (Affected::default(), Reader::load(self.store, number)?);
        for person in people.iter().take(Affected::NAMED) {
            let id = self.roster.id(person).unwrap_or_default();
            match unless_damaged(rows::record(self.store, person))? {
                None => held.add(id, "", "their entry is damaged".into()),
                Some(it) => held.add(
                    id,
                    &it.person.name,
                    self.why(alert, &mut reader, person, &it)?,
                ),
            }
        }
        held.count = people.len();
        Ok(Some(held))
    }

    fn why(
        &self,
        alert: &Stored,
        reader: &mut Reader,
        number: u32,
        record: &rows::Record,
    ) -> Result<String> {
        let pair = self.outbox.too_soon.zip(record.pair.as_ref());
        if pair.is_some_and(|(it, pair)| it.strands(pair)) {
            return Ok("a key for their phone was erased too soon, so invite them again".into());
        }
        let template = Template::parse(alert.text(alert.readers().text_of(number)))?;
        let today = self.details(number, record.person.clone());
        let mut then = today.clone();
        reader.apply(self.store, &template.fields, (number, &mut then))?;
        Ok(match template.fill(&then) {
            Ok(_) => "about to go".into(),
            Err(Unfilled::NoValue(field)) => {
                let all = template.fields.iter().copied();
                let blank = all.filter(|it| merge::value(&then, it).is_none());
                let lacking: IndexSet<&str> = blank.chain([&*field]).collect();
                let worded = |field: &str| {
                    let name = reader.snapshot.todays_name(field, &self.roster.renamings);
                    merge::why_held(field, merge::value(&today, name))
                };
                Vec::from_iter(lacking.into_iter().map(worded)).join("; ")
            }
            Err(unfilled) => unfilled.to_string(),
        })
    }

    /// What a release would take her values from.
    fn details(&self, number: u32, person: Person) -> Person {
        let all = self.roster.roles.expand(person);
        self.roster.outdated.taken_from(number, &all).unwrap_or(all)
    }

    /// Today's values of these fields for `people`, where the alert has none, or with `replaces` another.
    pub fn mending(
        &self,
        (number, fields): (u32, &[&str]),
        people: &RoaringBitmap,
        replaces: bool,
    ) -> Result<Mending> {
        let (mut mending, mut reader) = (Mending::default(), Reader::load(self.store, number)?);
        let name = |it: &&str| (reader.snapshot.todays_name(it, &self.roster.renamings)).to_owned();
        let names = Vec::from_iter(fields.iter().map(name));
        for person in people {
            let Some(record) = unless_damaged(rows::record(self.store, person))? else {
                continue;
            };
            let details = self.details(person, record.person);
            for (field, name) in fields.iter().zip(&names) {
                let kept = reader.value(self.store, person, field)?;
                let today = merge::value(&details, name);
                if kept != today.as_deref() && (replaces || kept.is_none()) {
                    mending.set(person, field, &today.unwrap_or_default());
                }
            }
        }
        Ok(mending)
    }
}
