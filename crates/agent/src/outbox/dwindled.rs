//! Noticing that a group or a value that a scheduled alert is for has lost most of its people.
//!
//! An import renames it only for those in the file, so a few may keep the old name.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::audience::{Audience, Filter};
use super::check::Checker;
use super::stored::Stored;
use super::texts::Texts;
use crate::error::Error;

/// Who has had each group and value that an alert is for, by its name in words.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bearers(BTreeMap<String, RoaringBitmap>);

impl Bearers {
    fn of(&self, name: &str) -> RoaringBitmap {
        self.0.get(name).cloned().unwrap_or_default()
    }
}

/// Names that stand for each other: an alert's groups, the values of one filter, or those of one text.
#[derive(Default)]
struct Choice {
    bearers: BTreeMap<String, RoaringBitmap>,
    /// Those who have any of them, or need none.
    all: RoaringBitmap,
    /// Those who get one of the texts by a value that they have gained.
    moved: RoaringBitmap,
}

impl Choice {
    fn add(&mut self, name: String, people: RoaringBitmap) {
        self.all |= &people;
        self.bearers.insert(name, people);
    }
}

impl Stored {
    fn groups(&self) -> &[String] {
        match &self.to {
            Audience::Group(name) => std::slice::from_ref(name),
            Audience::Mix(mix) => &mix.groups,
            _ => &[],
        }
    }

    /// Releases before 0.5.0 noted none.
    pub fn lacks_bearers(&self) -> bool {
        let has_names = !self.groups().is_empty() || self.fields().next().is_some();
        self.state == State::Scheduled && has_names && self.bearers.0.is_empty()
    }
}

impl Checker<'_> {
    /// Today's, and for each name that it keeps from an `earlier` version, that one's too.
    pub fn bearers(&self, alert: &Stored, earlier: Option<&Stored>) -> Result<Bearers, Error> {
        let earlier = earlier.map(|it| it.bearers.clone()).unwrap_or_default();
        if self.roster.summary.importing {
            return Ok(earlier);
        }
        let mut bearers = BTreeMap::<String, RoaringBitmap>::new();
        for choice in self.choices(alert, &earlier)? {
            for (name, now) in choice.bearers {
                let people = now | (earlier.of(&name) - &choice.moved);
                *bearers.entry(name).or_default() |= people;
            }
        }
        Ok(Bearers(bearers))
    }

    fn choices(&self, alert: &Stored, then: &Bearers) -> Result<Vec<Choice>, Error> {
        let mut groups = Choice::default();
        for name in alert.groups() {
            let members = self.roster.group(name).cloned().unwrap_or_default();
            groups.add(format!("the group {name:?}"), members);
        }
        let mut choices = vec![groups];
        for Filter { field, values } in alert.to.filters() {
            choices.push(Choice {
                // It may pass blanks too.
                all: self.roster.holders(self.store, field, values)?,
                ..self.choice(field, values)?
            });
        }
        if let Some(texts) = &alert.texts {
            choices.extend(self.text_choices(texts, then)?);
        }
        Ok(choices)
    }

    /// She gets the first text that she matches. So it is a loss to fall back on a later one that she
    /// always matched.
    fn text_choices(&self, texts: &Texts, then: &Bearers) -> Result<Vec<Choice>, Error> {
        let mut choices = Vec::new();
        let [mut served, mut moved] = [(); 2].map(|()| RoaringBitmap::new());
        for variant in &texts.variants {
            let mut choice = self.choice(&texts.field, &variant.values)?;
            for (name, now) in &choice.bearers {
                moved |= now - &served - then.of(name);
            }
            served |= &choice.all;
            choice.all = served.clone();
            choices.push(choice);
        }
        choices.iter_mut().for_each(|it| it.moved = moved.clone());
        Ok(choices)
    }

    fn choice<'v>(
        &self,
        field: &str,
        values: impl IntoIterator<Item = &'v String>,
    ) -> Result<Choice, Error> {
        let mut choice = Choice::default();
        for value in values.into_iter().filter(|it| !it.trim().is_empty()) {
            let holders = (self.roster).holders(self.store, field, std::slice::from_ref(value))?;
            choice.add(format!("{value:?} under {field:?}"), holders);
        }
        Ok(choice)
    }

    /// In words, each name that some still have, and that more have lost since the alert was accepted.
    pub(super) fn dwindled(&self, alert: &Stored) -> Result<Vec<String>, Error> {
        let mut dwindled = BTreeSet::new();
        for choice in self.choices(alert, &alert.bearers)? {
            let without = self.roster.present() - choice.all - choice.moved;
            let lost = |then: &RoaringBitmap| then.intersection_len(&without);
            for (name, now) in choice.bearers {
                if !now.is_empty() && alert.bearers.0.get(&name).map_or(0, lost) > now.len() {
                    dwindled.insert(format!("{name} as it was"));
                }
            }
        }
        Ok(Vec::from_iter(dwindled))
    }
}
