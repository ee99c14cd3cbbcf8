//! Finding what a draft names that leads to [no recipient](super::unreached).

use indexmap::IndexSet;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::audience::{Audience, Filter};
use super::checker::Checker;
use super::left_out::LeftOut;
use super::submission::Submission;
use super::unreached::{Miss, Unreached};
use crate::error::Result;
use crate::roster::GONE;
use crate::store::row;

/// Under an alert's number, the places in its draft's list of the ids that nobody had. A repeat cannot tell
/// those from the ids of people who have been removed since.
#[derive(Serialize, Deserialize)]
pub struct UnknownIds(RoaringBitmap);

row!(UnknownIds, UnknownIds);

impl UnknownIds {
    /// What a repeat is told of those that nobody has even now.
    pub(super) fn still(&self, checker: &Checker, to: &Audience) -> Option<Unreached> {
        let ids = self.0.iter().filter_map(|it| to.people().get(it as usize));
        checker.unknown_people(ids)
    }
}

impl Checker<'_> {
    /// `None` if the draft cannot be repeated, or if its alert needs no such row.
    pub fn unknown_ids(&self, it: &Submission) -> Option<UnknownIds> {
        let is_edit = it.edits.is_some();
        let people = (0..).zip(it.draft.to.people());
        let unknown = people.filter(|it| self.roster.number_in_any_version(it.1).is_err());
        let places = (is_edit || it.draft.key.is_some()).then(|| unknown.map(|it| it.0).collect());
        // An edit replaces the row of the draft before it.
        (places.map(UnknownIds)).filter(|it| is_edit || !it.0.is_empty())
    }

    fn unknown_people<'a>(&self, ids: impl Iterator<Item = &'a String>) -> Option<Unreached> {
        let mut seen = IndexSet::new();
        let unknown = ids.filter(|it| self.roster.number_in_any_version(it).is_err());
        let unknown = Vec::from_iter(unknown.filter(|it| *it == GONE || seen.insert(*it)));
        Unreached::of(
            Miss::UnknownPerson,
            None,
            unknown.iter().map(|it| it.as_str()),
        )
    }

    /// What `to` names that leads to none of `recipients`. Someone whom it also leaves out is not missed.
    pub fn unreached(
        &self,
        to: &Audience,
        left_out: &LeftOut,
        recipients: &RoaringBitmap,
    ) -> Result<Vec<Unreached>> {
        let (to, roster, mut all) = (self.by_todays_names(to), self.roster, Vec::new());
        let groups = match &to {
            Audience::Group(name) => std::slice::from_ref(name),
            to => to.mix().map_or(&[][..], |it| &it.groups),
        };
        let (mut unknown, mut empty) = (IndexSet::new(), IndexSet::new());
        for name in groups {
            match roster.group(name) {
                Err(_) => unknown.insert(name.as_str()),
                Ok(people) => people.is_disjoint(recipients) && empty.insert(name.as_str()),
            };
        }
        all.extend(Unreached::of(Miss::UnknownGroup, None, unknown.into_iter()));
        all.extend(Unreached::of(Miss::EmptyGroup, None, empty.into_iter()));

        for Filter { field, values } in to.filters() {
            let (mut unknown, mut empty) = (IndexSet::new(), IndexSet::new());
            for value in values.iter().filter(|it| !it.trim().is_empty()) {
                let holders = roster.holders(self.store, field, std::slice::from_ref(value))?;
                match holders.is_empty() {
                    true => unknown.insert(value.as_str()),
                    false => holders.is_disjoint(recipients) && empty.insert(value.as_str()),
                };
            }
            for (reason, names) in [(Miss::UnknownValue, unknown), (Miss::EmptyValue, empty)] {
                all.extend(Unreached::of(reason, Some(field), names.into_iter()));
            }
        }

        let (mut unknown, mut missed) = (Vec::new(), RoaringBitmap::new());
        for id in to.people() {
            match roster.number_in_any_version(id) {
                Ok(number) if recipients.contains(number) => {}
                Ok(number) => drop(missed.insert(number)),
                Err(_) => unknown.push(id),
            }
        }
        all.extend(self.unknown_people(unknown.into_iter()));
        if !missed.is_empty() {
            if let Some(mix) = to.mix() {
                missed &= self.mixed(mix, left_out)?;
            }
            let willing = roster.willing_among(&missed);
            let opted_out = missed - &willing;
            for (reason, people) in [(Miss::NotEnrolled, willing), (Miss::OptedOut, opted_out)] {
                let ids = people.into_iter().map(|it| roster.id(it).unwrap_or(GONE));
                all.extend(Unreached::of(reason, None, ids));
            }
        }
        Ok(all)
    }
}
