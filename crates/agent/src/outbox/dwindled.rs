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
use crate::error::Error;

/// Who has had each group and value that an alert is for, by its name in words.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bearers(BTreeMap<String, RoaringBitmap>);

/// Names that stand for each other: an alert's groups, the values of one filter, or those of its texts.
#[derive(Default)]
struct Choice {
    bearers: BTreeMap<String, RoaringBitmap>,
    /// Those who have any of them.
    all: RoaringBitmap,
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
        let earlier = earlier.map(|it| &it.bearers);
        if self.roster.summary.importing {
            return Ok(earlier.cloned().unwrap_or_default());
        }
        let choices = self.choices(alert)?.into_iter();
        let mut bearers = BTreeMap::from_iter(choices.flat_map(|it| it.bearers));
        for (name, then) in earlier.iter().flat_map(|it| &it.0) {
            if let Some(people) = bearers.get_mut(name) {
                *people |= then;
            }
        }
        Ok(Bearers(bearers))
    }

    fn choices(&self, alert: &Stored) -> Result<Vec<Choice>, Error> {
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
            let values = texts.variants.iter().flat_map(|it| &it.values);
            choices.push(self.choice(&texts.field, values)?);
        }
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
        for Choice { bearers, all } in self.choices(alert)? {
            let lost = |then: &RoaringBitmap| (then - &all).intersection_len(self.roster.present());
            for (name, now) in bearers {
                if !now.is_empty() && alert.bearers.0.get(&name).map_or(0, lost) > now.len() {
                    dwindled.insert(format!("{name} as it was"));
                }
            }
        }
        Ok(Vec::from_iter(dwindled))
    }
}
