//! From what a caller says of a person to a change, or to the question that must be answered first.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::change::Change;
use super::index::Roster;
use super::person::{Arrival, Listed, Person};
use super::roles::check_new_id;
use super::rows::{self, Record};
use super::twins;
use crate::error::{Affected, Error, Result};
use crate::store::{Store, unless_damaged};

/// The version of someone who is not on the roster.
pub const NO_VERSION: &str = "none";

/// A person's details, with what the caller knows of whom they replace.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upsert {
    #[serde(flatten)]
    pub person: Person,
    /// Whose details these are, so that her id can change. Otherwise they are the id's holder's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uid: Option<String>,
    /// The version that was read. If she has another by now, nothing changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub renamed: Option<Renamed>,
    /// Fields that are left out on purpose. She leaves the groups that they stood for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cleared: Vec<String>,
}

/// The organizer's answer about an id that has another name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Renamed {
    /// She keeps her phone, her alerts and any opt-out.
    Same,
    /// The earlier holder is removed, and nothing of hers passes on.
    New,
}

impl From<Person> for Upsert {
    fn from(person: Person) -> Self {
        Self {
            person,
            uid: None,
            version: None,
            renamed: None,
            cleared: Vec::new(),
        }
    }
}

/// Each entry is judged by the roster as it was before the list, which holds only if no two entries
/// bear on one id. `named` are those whom the entries' uids name, in order.
pub(crate) fn check_distinct(upserts: &[Upsert], named: Vec<Option<Listed>>) -> Result<()> {
    let (mut seen, mut named) = (HashSet::new(), named.iter());
    for upsert in upserts {
        let known = upsert.uid.as_ref().and_then(|_| named.next()?.as_ref());
        let old = known.map(|it| &it.person.id);
        let new = &upsert.person.id;
        let mut ids = old.filter(|it| *it != new).into_iter().chain([new]);
        if let Some(id) = ids.find(|it| !seen.insert(*it)) {
            return Err(Error::Conflict(format!("{id:?} is in the list twice")));
        }
    }
    Ok(())
}

fn short_tag(store: &Store, purpose: &str, value: &impl serde::Serialize) -> String {
    let bytes = postcard::to_stdvec(value).expect("a person is plain data");
    let tag = store.tag(purpose, &bytes);
    format!("{:016x}", u64::from_be_bytes(tag.as_chunks().0[0]))
}

impl Roster {
    /// Changes with her details, her phone and who shares it, her invitation and her opt-out, and is
    /// never another person's.
    pub(super) fn version(&self, store: &Store, number: u32, record: &Record) -> String {
        let member = record.pair.as_ref().map(|pair| pair.member());
        let sharers = Vec::from_iter(member.into_iter().flat_map(|it| self.candidates(it)));
        let invitation = record.invitation.as_ref().map(|it| it.id());
        let phone = (
            member,
            record.answered,
            sharers,
            invitation,
            record.opted_out,
        );
        let details = (number, record.salt, &record.person, phone);
        short_tag(store, "version", &details)
    }

    /// Like her version, but of only what a cut-off takes: her enrolment and her invitation.
    pub(super) fn phone_version(store: &Store, number: u32, record: &Record) -> String {
        let member = record.pair.as_ref().map(|pair| pair.member());
        let invitation = record.invitation.as_ref().map(|it| it.id());
        let phone = (number, record.salt, member, record.answered, invitation);
        short_tag(store, "phone version", &phone)
    }

    /// Fails unless `seen` is one of her two versions.
    pub fn check_version(&self, store: &Store, number: u32, seen: &str) -> Result<()> {
        let record = rows::record(store, number)?;
        let is_as_seen = self.version(store, number, &record) == seen
            || Self::phone_version(store, number, &record) == seen;
        match is_as_seen {
            true => Ok(()),
            false => Err(Error::Conflict(format!(
                "{:?} has been changed since you read their details; read them again",
                record.person.id
            ))),
        }
    }

    /// Those who still need an answer are added to `undecided`, and make no change.
    pub fn plan(
        &self,
        store: &Store,
        upserts: impl IntoIterator<Item = Upsert>,
        undecided: &mut Affected,
    ) -> Result<Vec<Change>> {
        let (upserts, mut changes) = (Vec::from_iter(upserts), Vec::new());
        let typed = upserts.iter().filter(|it| {
            let is_typed = it.uid.is_some() || it.version.as_deref() == Some(NO_VERSION);
            is_typed && it.renamed != Some(Renamed::New)
        });
        let own = |it: &Upsert| self.id(self.number(it.uid.as_ref()?).ok()?);
        twins::check(self, typed.map(|it| (it.person.id.as_str(), own(it))))?;
        for upsert in upserts {
            let (number, known) = self.holder(store, &upsert)?;
            let is_named_exactly = upsert.uid.is_some() && upsert.version.is_some();
            let mut person = upsert.person;
            let nobody = Person::default();
            let before = known.as_ref().map_or(&nobody, |it| &it.person);
            // Nothing of the earlier holder's groups bears on someone new.
            let is_new = upsert.renamed == Some(Renamed::New);
            let own = if is_new { &nobody } else { before };
            self.roles.follow_cleared(own, &mut person, &upsert.cleared);
            self.roles.keep_values(own, &mut person, |_| false);
            self.roles.settle_fields(before, &mut person, false)?;
            self.roles.settle_copies(own, &mut person);
            check_new_id(before, &person)?;
            person.check()?;
            let question = match (number, &known) {
                (None, _) => (self.opt_outs.arrival(store, &person)? == Arrival::Undecided)
                    .then(|| "someone opted out under this id".into()),
                (_, None) => None,
                (_, Some(known)) => {
                    (self.roles.renaming(known, &person)).map(|[old, _]| match &*old {
                        "" => "had no name".into(),
                        name => format!("was \u{201c}{name}\u{201d}"),
                    })
                }
            };
            let from = number.and_then(|it| self.id(it));
            let from = from.filter(|id| *id != person.id).map(str::to_owned);
            let is_replaced = question.is_some() || number.is_some();
            match (question, upsert.renamed, from) {
                (Some(reason), None, _) => undecided.add(&person.id, &person.name, reason),
                // An answer to no question, or a request that is repeated, must not cut off phones.
                (None, Some(Renamed::New), _) if is_replaced && !is_named_exactly => {
                    return Err(Error::Conflict(format!(
                        "{:?} has that name already; to replace its holder, give their uid and version",
                        person.id
                    )));
                }
                (_, Some(Renamed::New), from) if is_replaced => {
                    changes.extend(from.map(Change::Remove));
                    changes.push(Change::Replace(person));
                }
                (_, _, Some(from)) => changes.push(Change::Move { from, person }),
                (_, _, None) => changes.push(Change::Put(person)),
            }
        }
        Ok(changes)
    }

    /// Whose details would be replaced, if she is as the caller last saw her. Of a damaged entry,
    /// only the number.
    fn holder(&self, store: &Store, upsert: &Upsert) -> Result<(Option<u32>, Option<Listed>)> {
        let id = &upsert.person.id;
        let conflict = |what: &str| Err(Error::Conflict(format!("{id:?} {what}")));
        let number = self.number(upsert.uid.as_ref().unwrap_or(id)).ok();
        let version = upsert.version.as_deref();
        let Some(number) = number else {
            return match (&upsert.uid, version) {
                (None, None | Some(NO_VERSION)) => Ok((None, None)),
                _ => conflict("has been removed since you read their details"),
            };
        };
        if version == Some(NO_VERSION) || self.number(id).is_ok_and(|other| other != number) {
            return conflict("is already someone's id");
        }
        let Some(record) = unless_damaged(rows::record(store, number))? else {
            return Ok((Some(number), None));
        };
        let known = self.listed(store, number, record)?;
        match version.is_none_or(|it| it == known.version) {
            true => Ok((Some(number), Some(known))),
            false => conflict("has been changed since you read their details; read them again"),
        }
    }
}
