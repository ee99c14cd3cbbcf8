//! Looking an alert's audience up in the roster, and who reads which of its texts.

use std::collections::HashMap;

use lantern_notification::AlertId;
use roaring::RoaringBitmap;

use super::alert::State;
use super::audience::{Audience, Filter, Mix};
use super::checker::Checker;
use super::left_out::LeftOut;
use super::stored::Stored;
use super::texts::{Readers, Texts, Variant};
use crate::error::{Error, Result};
use crate::names::value_key;
use crate::roster::uid::Uid;

/// A feed may name thousands of postcodes in which she has no members.
const MOST_MISSING: usize = 20;

impl Checker<'_> {
    /// For a draft. A group, value or person that leads to nobody is passed over. But an exception that does
    /// would let in those whom it was meant to keep out, so it is a mistake, like an unknown field.
    pub(super) fn audience(&self, to: &Audience, left_out: &LeftOut) -> Result<RoaringBitmap> {
        let roster = self.roster;
        let excepted = to.mix().into_iter().flat_map(|it| &it.except_people);
        let named = to.people().iter().chain(excepted);
        for (uid, seen) in named.filter_map(|it| Uid::with_version(it)) {
            if let Ok(number) = roster.number(uid) {
                roster.check_version(self.store, number, seen)?;
            }
        }
        match &self.by_todays_names(to) {
            Audience::Everyone => Ok(roster.present().clone()),
            Audience::Group(name) => Ok(self.named(std::slice::from_ref(name), &[])),
            Audience::People(ids) => Ok(self.named(&[], ids)),
            Audience::RecipientsOf(earlier) => Ok(self.recipients_of(*earlier)? & roster.present()),
            Audience::Mix(mix) => {
                (mix.except_groups.iter()).try_for_each(|it| roster.group(it).map(drop))?;
                (mix.except_people.iter())
                    .try_for_each(|it| roster.number_in_any_version(it).map(drop))?;
                (mix.only.iter()).try_for_each(|it| self.check_field(&it.field))?;
                self.mixed(mix, left_out)
            }
        }
    }

    pub(super) fn check_field(&self, field: &str) -> Result<()> {
        match self.roster.has_field(self.store, field)? {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "nobody on the roster has the field {field:?}"
            ))),
        }
    }

    /// The row of an alert that has not started has only the last look at the roster, so another is taken.
    fn recipients_of(&self, id: AlertId) -> Result<RoaringBitmap> {
        let (mut number, mut alert) = self.outbox.find(self.store, id)?;
        // Edits can make a ring of alerts that are each for the recipients of the next.
        let mut passed = RoaringBitmap::new();
        while alert.started_ms().is_none() && passed.insert(number) {
            if alert.state() == State::Replaced
                && let Some(next) = self
                    .outbox
                    .series_of(self.store, &alert)?
                    .correction(&alert)
            {
                (number, alert) = (next.number, next.row.clone().ok_or(Error::UnknownAlert)?);
                continue;
            }
            match (&self.by_todays_names(&alert.to), alert.is_open()) {
                (Audience::RecipientsOf(next), _) if !alert.follows() => {
                    match self.outbox.find(self.store, *next) {
                        Err(Error::UnknownAlert | Error::Damaged(_)) => break,
                        found => (number, alert) = found?,
                    }
                }
                (_, true) => return self.audience_now(&alert),
                // Nobody is asked about it any more, so it can only lose people.
                (Audience::Mix(mix), false) => {
                    return Ok(self.mixed(mix, &alert.left_out)? & alert.recipients());
                }
                (Audience::Group(name), false) => {
                    return Ok(self.named(std::slice::from_ref(name), &[]) & alert.recipients());
                }
                (_, false) => break,
            }
        }
        Ok(alert.recipients().clone())
    }

    /// A follow-up as it must be stored before alerts are erased: with whom it is for by now, and naming the
    /// version that took the place of one which never started. `None` for any other alert.
    pub fn caught_up(&self, alert: &Stored) -> Result<Option<Stored>> {
        let (Audience::RecipientsOf(mut id), false) = (alert.to.clone(), alert.follows()) else {
            return Ok(None);
        };
        let mut passed = RoaringBitmap::new();
        while let Ok((number, earlier)) = self.outbox.find(self.store, id)
            && (earlier.state(), earlier.started_ms()) == (State::Replaced, None)
            && passed.insert(number)
            && let Some(next) = self
                .outbox
                .series_of(self.store, &earlier)?
                .correction(&earlier)
        {
            id = next.trace.id;
        }
        Ok(Some(Stored {
            to: Audience::RecipientsOf(id),
            ..self.refreshed(alert)?
        }))
    }

    /// A scheduled alert as it is stored after another look at the roster.
    pub fn refreshed(&self, alert: &Stored) -> Result<Stored> {
        let mut now = self.looked_up(alert)?;
        // It has yet to start.
        now.left_out = alert.left_out.clone();
        // Its row may be the only record of those who are between phones.
        let audience = match alert.to {
            Audience::People(_) => alert.recipients().clone(),
            Audience::RecipientsOf(_) => self.audience_now(alert)?,
            Audience::Mix(_) => self.owed_by_name(alert)? | now.recipients(),
            _ => return Ok(now),
        };
        now.replan(|it| it.expected = audience);
        Ok(now)
    }

    /// Whom an open alert is for, enrolled or not. That is decided when it starts.
    pub fn audience_now(&self, alert: &Stored) -> Result<RoaringBitmap> {
        if alert.state() != State::Scheduled {
            return Ok(alert.recipients() & self.roster.present());
        }
        let series = self.outbox.series_of(self.store, alert)?;
        let audience = match &alert.to {
            _ if alert.follows() && !series.versions.is_empty() => Ok(series.owed(&alert.place)),
            _ if alert.follows() => Ok(alert.recipients().clone()),
            Audience::People(_) => Ok(alert.recipients().clone()),
            // It was looked up before the list began.
            _ if self.roster.summary.importing => Ok(alert.recipients().clone()),
            Audience::Mix(mix) => self.mixed(mix, &alert.left_out),
            to => self.audience(to, &alert.left_out),
        };
        let audience = match audience {
            // The earlier alert has been erased.
            Err(Error::UnknownAlert | Error::Damaged(_)) => alert.recipients().clone(),
            audience => audience?,
        };
        // A newer version that is not yet saved may never be.
        let newer = series.after(alert.id);
        Ok(newer.fold(audience, |rest, it| rest - &it.saved) & self.roster.present())
    }

    /// A scheduled alert as it would start now.
    pub fn looked_up(&self, alert: &Stored) -> Result<Stored> {
        let (mut now, missing) = (alert.clone(), self.missing(alert)?);
        let expected = self.audience_now(alert)? & self.roster.enrolled();
        let readers = match self.roster.summary.importing {
            true => alert.readers().clone(),
            false => self.readers_of(alert, &expected)?,
        };
        now.replan(|it| (it.expected, it.readers, it.missing) = (expected, readers, missing));
        self.note_left_out(&mut now)?;
        Ok(now)
    }

    /// Those whom a scheduled alert is for by name, with or without phones, and on the roster or removed since.
    pub fn owed_by_name(&self, alert: &Stored) -> Result<RoaringBitmap> {
        Ok(match &alert.to {
            Audience::People(_) => alert.recipients().clone(),
            Audience::Mix(mix) if !mix.people.is_empty() => {
                let removed = alert.recipients() - self.roster.present();
                self.roster.kept_numbers(&mix.people) & (self.audience_now(alert)? | removed)
            }
            _ => RoaringBitmap::new(),
        })
    }

    pub(super) fn mixed(&self, mix: &Mix, left_out: &LeftOut) -> Result<RoaringBitmap> {
        let mut people = self.taken_in(mix) - self.excepted(mix, left_out);
        for Filter { field, values } in &mix.only {
            people &= self.roster.holders(self.store, field, values)?;
            if let Some(failed) = left_out.by_field(field) {
                people -= failed & self.roster.blank(self.store, field)?;
            }
        }
        Ok(people)
    }

    /// Before any filter, and before anyone is left out.
    pub fn taken_in(&self, mix: &Mix) -> RoaringBitmap {
        match mix.everyone {
            true => self.roster.present().clone(),
            false => self.named(&mix.groups, &mix.people),
        }
    }

    /// Those whom it leaves out by name or by group.
    pub fn excepted(&self, mix: &Mix, left_out: &LeftOut) -> RoaringBitmap {
        let earlier = mix
            .except_groups
            .iter()
            .filter_map(|it| left_out.by_group(it));
        let now = self.named(&mix.except_groups, &mix.except_people);
        earlier.fold(now, |all, it| all | it)
    }

    /// Its audience as a draft would give it, with today's ids.
    pub(super) fn worded(&self, alert: &Stored) -> Audience {
        let mut to = alert.to.renamed(|uids| self.roster.ids(uids));
        if let (Audience::People(uids), Audience::People(ids)) = (&alert.to, &mut to) {
            let rest = self.rest_of_list(alert);
            // Releases before 0.4 kept ids, which may be another's now.
            if uids.iter().all(|it| it.starts_with("uid:")) {
                ids.extend(
                    rest.iter()
                        .filter_map(|it| self.roster.id(it))
                        .map(String::from),
                );
            }
        }
        to
    }

    /// Those of a list of people whom its row has only among its recipients.
    pub(super) fn rest_of_list(&self, alert: &Stored) -> RoaringBitmap {
        match &alert.to {
            Audience::People(uids) => alert.recipients() - self.named(&[], uids),
            _ => RoaringBitmap::new(),
        }
    }

    pub(super) fn named(&self, groups: &[String], people: &[String]) -> RoaringBitmap {
        let people = (people.iter()).flat_map(|it| self.roster.number_in_any_version(it));
        let groups = groups.iter().filter_map(|it| self.roster.group(it).ok());
        groups.fold(people.collect(), |all, group| all | group)
    }

    /// What an alert names that nobody on the roster has any more, in words.
    pub fn missing(&self, alert: &Stored) -> Result<Vec<String>> {
        if self.roster.summary.importing {
            return Ok(alert.missing().into());
        }
        let mut missing = Vec::new();
        if let Some(mix) = alert.to.mix() {
            missing.extend(self.unknown_names(mix)?);
            missing.extend(self.formerly_left_out(mix, &alert.left_out)?);
        }
        if let Some(Texts { field, variants }) = &alert.texts {
            missing.extend(self.unheld(field, variants.iter().flat_map(|it| &it.values))?);
        }
        Ok(missing)
    }

    /// In words, each exception that still keeps out people who no longer have its group or its field.
    fn formerly_left_out(&self, mix: &Mix, left_out: &LeftOut) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for name in &mix.except_groups {
            if let (Some(then), Ok(now)) = (left_out.by_group(name), self.roster.group(name))
                && !(then & self.roster.present()).is_subset(now)
            {
                names.push(format!("the group {name:?} as it was"));
            }
        }
        for Filter { field, .. } in &mix.only {
            if let Some(then) = left_out.by_field(field)
                && !then.is_disjoint(&self.roster.blank(self.store, field)?)
            {
                names.push(format!("the field {field:?} as it was"));
            }
        }
        Ok(names)
    }

    /// In words, the groups, fields and values of a mix that nobody has.
    pub(super) fn unknown_names(&self, mix: &Mix) -> Result<Vec<String>> {
        let groups = mix.groups.iter().chain(&mix.except_groups);
        let gone = groups.filter(|it| self.roster.group(it).is_err());
        let mut names = Vec::from_iter(gone.map(|name| format!("the group {name:?}")));
        for Filter { field, values } in &mix.only {
            names.extend(self.unheld(field, values)?);
        }
        if names.len() > MOST_MISSING {
            let more = names.drain(MOST_MISSING - 1..).count();
            names.push(format!("{more} other groups or values"));
        }
        Ok(names)
    }

    /// The field if nobody has it, or else those of its `values` that nobody has, in words.
    fn unheld<'v>(
        &self,
        field: &str,
        values: impl IntoIterator<Item = &'v String>,
    ) -> Result<Vec<String>> {
        if !self.roster.has_field(self.store, field)? {
            return Ok(vec![format!("the field {field:?}")]);
        }
        let mut unheld = Vec::new();
        for value in values.into_iter().filter(|it| !it.trim().is_empty()) {
            let holders = (self.roster).holders(self.store, field, std::slice::from_ref(value))?;
            if holders.is_empty() {
                unheld.push(format!("{value:?} under {field:?}"));
            }
        }
        Ok(unheld)
    }

    /// Which of `people` would get each of the alert's texts, by their details now.
    pub fn readers_of(&self, alert: &Stored, people: &RoaringBitmap) -> Result<Readers> {
        if !alert.is_marked() {
            return self.readers(alert.texts.as_ref(), people);
        }
        let followers = people & self.roster.followers();
        let mut readers = self.readers(alert.texts.as_ref(), &(people - &followers))?;
        readers.0.push(followers);
        Ok(readers)
    }

    /// Which of `people` would get each variant, by their details now.
    pub fn readers(&self, texts: Option<&Texts>, people: &RoaringBitmap) -> Result<Readers> {
        let Some(Texts { field, variants }) = texts else {
            return Ok(Readers::default());
        };
        let (mut rest, mut all) = (people.clone(), vec![RoaringBitmap::new(); variants.len()]);
        // Up to release 0.6.0, "01A" and "1A" could each be given a text.
        let mut first = HashMap::new();
        for (number, Variant { values, .. }) in variants.iter().enumerate() {
            for value in values {
                if *first.entry(value_key(value)).or_insert(number) != number {
                    all[number] |= self.roster.exact_holders(self.store, field, value)? & &rest;
                    rest -= &all[number];
                }
            }
        }
        // Someone who is in two groups gets the first of their texts.
        for (readers, Variant { values, .. }) in all.iter_mut().zip(variants) {
            *readers |= self.roster.holders(self.store, field, values)? & &rest;
            rest -= &*readers;
        }
        Ok(Readers(all))
    }

    /// For an alert that starts, and has its recipients.
    pub fn note_left_out(&self, alert: &mut Stored) -> Result<()> {
        let recipients = alert.recipients().clone();
        let left_out = &mut alert.left_out;
        if let Some(Mix {
            except_groups,
            only,
            ..
        }) = alert.to.mix()
        {
            // Half of a list says nothing, so all who do not get it count as left out.
            let all = (self.roster.summary.importing).then(|| self.roster.present());
            for name in except_groups {
                if let Some(people) = all.or(self.roster.group(name).ok()) {
                    left_out.add_by_group(name, people);
                }
            }
            for Filter { field, values } in only.iter().filter(|it| it.passes_blanks()) {
                let passed = match all {
                    Some(_) => RoaringBitmap::new(),
                    None => self.roster.holders(self.store, field, values)?,
                };
                let people = self.roster.present() - passed;
                left_out.add_by_field(field, &people);
            }
        }
        left_out.let_in(&recipients);
        Ok(())
    }

    /// What a new version takes over from the `earlier` one. Someone whom it adds by name is let in.
    pub(super) fn inherit_left_out(&self, alert: &mut Stored, earlier: &Stored) {
        let named = |it: &Stored| self.named(&[], it.to.mix().map_or(&[], |it| &it.people));
        let added = named(alert) - named(earlier);
        alert.left_out = earlier.left_out.clone();
        alert.left_out.follow(&self.roster.renamings);
        alert.left_out.let_in(&added);
    }
}
