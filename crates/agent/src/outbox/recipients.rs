//! Looking an alert's audience up in the roster, and who reads which of its texts.

use roaring::RoaringBitmap;

use super::alert::State;
use super::audience::{Audience, Filter, Mix};
use super::check::Checker;
use super::stored::Stored;
use super::texts::{Readers, Texts, Variant};
use crate::error::Error;

impl Checker<'_> {
    /// For a draft, in which a name that leads to nobody is a mistake.
    pub(super) fn audience(&self, to: &Audience) -> Result<RoaringBitmap, Error> {
        let roster = self.roster;
        match to {
            Audience::Everyone => Ok(roster.present().clone()),
            Audience::Group(name) => roster.group(name).cloned(),
            Audience::People(ids) => ids.iter().map(|id| roster.enrolled_number(id)).collect(),
            Audience::RecipientsOf(earlier) => {
                let (_, earlier) = self.outbox.find(self.store, *earlier)?;
                Ok(earlier.recipients & roster.present())
            }
            Audience::Mix(mix) => {
                let mut groups = mix.groups.iter().chain(&mix.except_groups);
                groups.try_for_each(|it| roster.group(it).map(drop))?;
                (mix.people.iter()).try_for_each(|it| roster.enrolled_number(it).map(drop))?;
                (mix.except_people.iter()).try_for_each(|it| roster.number(it).map(drop))?;
                match self.unheld_values(mix)?.first() {
                    Some(it) => Err(Error::Invalid(format!("nobody on the roster has {it}"))),
                    None => self.mixed(mix, None),
                }
            }
        }
    }

    /// Whom an open alert is for, enrolled or not. That is decided when it starts.
    pub fn audience_now(&self, alert: &Stored) -> Result<RoaringBitmap, Error> {
        let audience = match &alert.to {
            _ if alert.state != State::Scheduled => Ok(alert.recipients.clone()),
            Audience::People(_) => Ok(alert.recipients.clone()),
            Audience::RecipientsOf(id) if alert.corrects == Some(*id) => {
                let original = self.outbox.find(self.store, *id);
                original.map(|(_, original)| match original.state {
                    State::Replaced => original.recipients,
                    _ => original.reached(),
                })
            }
            Audience::Mix(mix) => self.mixed(mix, alert.excepted.as_ref()),
            to => self.audience(to),
        };
        Ok(match audience {
            Err(Error::UnknownGroup(_)) => RoaringBitmap::new(),
            // The earlier alert has been erased.
            Err(Error::UnknownAlert | Error::Damaged(_)) => alert.recipients.clone(),
            audience => audience?,
        } & self.roster.present())
    }

    fn mixed(&self, mix: &Mix, excepted: Option<&RoaringBitmap>) -> Result<RoaringBitmap, Error> {
        let mut people = self.taken_in(mix) - self.excepted(mix, excepted);
        for Filter { field, values } in &mix.only {
            people &= self.roster.holders(self.store, field, values)?;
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

    /// Renaming a group must not let its members in. So if one is gone, all stay out who were
    /// left out `earlier`, when the alert was accepted.
    pub fn excepted(&self, mix: &Mix, earlier: Option<&RoaringBitmap>) -> RoaringBitmap {
        let now = self.named(&mix.except_groups, &mix.except_people);
        let is_gone = |name: &String| self.roster.group(name).is_err();
        match earlier.filter(|_| mix.except_groups.iter().any(is_gone)) {
            Some(earlier) => now | earlier,
            None => now,
        }
    }

    fn named(&self, groups: &[String], people: &[String]) -> RoaringBitmap {
        let people = people.iter().filter_map(|it| self.roster.number(it).ok());
        let groups = groups.iter().filter_map(|it| self.roster.group(it).ok());
        groups.fold(people.collect(), |all, group| all | group)
    }

    /// What an alert names that nobody on the roster has any more, in words.
    pub fn missing(&self, alert: &Stored) -> Result<Vec<String>, Error> {
        let mut missing = Vec::new();
        if let Some(mix) = alert.to.mix() {
            let groups = mix.groups.iter().chain(&mix.except_groups);
            let gone = groups.filter(|it| self.roster.group(it).is_err());
            missing.extend(gone.map(|name| format!("the group {name:?}")));
            missing.extend(self.unheld_values(mix)?);
        }
        if let Some(texts) = &alert.texts
            && !self.roster.has_field(self.store, &texts.field)?
        {
            missing.push(format!("the field {:?}", texts.field));
        }
        Ok(missing)
    }

    fn unheld_values(&self, mix: &Mix) -> Result<Vec<String>, Error> {
        let mut unheld = Vec::new();
        for Filter { field, values } in &mix.only {
            if !self.roster.has_field(self.store, field)? {
                unheld.push(format!("the field {field:?}"));
                continue;
            }
            for value in values.chunks(1).filter(|it| !it[0].trim().is_empty()) {
                if self.roster.holders(self.store, field, value)?.is_empty() {
                    unheld.push(format!("{:?} under {field:?}", value[0]));
                }
            }
        }
        Ok(unheld)
    }

    /// Which of `people` would get each variant, by their details now.
    pub fn readers(&self, texts: Option<&Texts>, people: &RoaringBitmap) -> Result<Readers, Error> {
        let Some(Texts { field, variants }) = texts else {
            return Ok(Readers::default());
        };
        // Someone who is in two groups gets the first of their texts.
        let mut rest = people.clone();
        let holders = |it: &Variant| {
            let readers = self.roster.holders(self.store, field, &it.values)? & &rest;
            rest -= &readers;
            Ok(readers)
        };
        variants
            .iter()
            .map(holders)
            .collect::<Result<_, _>>()
            .map(Readers)
    }
}
