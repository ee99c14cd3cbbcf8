//! Finding what a draft names that leads to [no recipient](super::unreached).

use indexmap::IndexSet;
use roaring::RoaringBitmap;

use super::audience::{Audience, Filter};
use super::checker::Checker;
use super::left_out::LeftOut;
use super::unreached::{Miss, Unreached};
use crate::error::Result;
use crate::roster::GONE;

impl Checker<'_> {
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

        let (mut unknown, mut missed, mut seen) =
            (Vec::new(), RoaringBitmap::new(), IndexSet::new());
        for id in to.people() {
            match roster.number_in_any_version(id) {
                Ok(number) if recipients.contains(number) => {}
                Ok(number) => drop(missed.insert(number)),
                Err(_) if id == GONE || seen.insert(id) => unknown.push(id.as_str()),
                Err(_) => {}
            }
        }
        all.extend(Unreached::of(
            Miss::UnknownPerson,
            None,
            unknown.into_iter(),
        ));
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
