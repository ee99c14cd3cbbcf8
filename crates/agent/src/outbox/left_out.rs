//! Whom an alert's exceptions kept out when it started, so that its corrections keep them out too.
//!
//! Nobody is asked about a change to the roster once an alert has gone. By the time that a correction
//! leaves out the same group, some of its people may be under another name.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::audience::{Filter, Mix};
use super::check::Checker;
use super::stored::Stored;
use crate::error::Error;
use crate::roster::renamings::Renamings;
use crate::{group_key, value_key};

/// By the [`group_key`] of what kept them out. It bears only on a version that has the same exception.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    groups: BTreeMap<String, RoaringBitmap>,
    /// Those whom a filter that passes blanks did not pass.
    fields: BTreeMap<String, RoaringBitmap>,
}

impl LeftOut {
    pub(super) fn by_group(&self, name: &str) -> Option<&RoaringBitmap> {
        self.groups.get(&group_key(name))
    }

    pub(super) fn by_field(&self, name: &str) -> Option<&RoaringBitmap> {
        self.fields.get(&group_key(name))
    }

    pub(super) fn follow(&mut self, renamings: &Renamings) {
        let rekey = |all: &mut BTreeMap<_, _>, new: &dyn Fn(&str) -> Option<String>| {
            for (key, people) in std::mem::take::<BTreeMap<String, RoaringBitmap>>(all) {
                *all.entry(new(&key).unwrap_or(key)).or_default() |= people;
            }
        };
        let key = |name: &String| group_key(name);
        rekey(&mut self.groups, &|it| renamings.group(it).map(key));
        rekey(&mut self.fields, &|it| renamings.field(it).map(key));
    }

    fn let_in(&mut self, people: &RoaringBitmap) {
        for all in [&mut self.groups, &mut self.fields] {
            all.retain(|_, theirs| {
                *theirs -= people;
                !theirs.is_empty()
            });
        }
    }
}

impl Filter {
    fn passes_blanks(&self) -> bool {
        self.values.iter().any(|it| value_key(it).is_empty())
    }
}

impl Checker<'_> {
    /// For an alert that starts, and has its recipients.
    pub fn note_left_out(&self, alert: &mut Stored) -> Result<(), Error> {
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
                    *left_out.groups.entry(group_key(name)).or_default() |= people;
                }
            }
            for Filter { field, values } in only.iter().filter(|it| it.passes_blanks()) {
                let passed = match all {
                    Some(_) => RoaringBitmap::new(),
                    None => self.roster.holders(self.store, field, values)?,
                };
                let people = self.roster.present() - passed;
                *left_out.fields.entry(group_key(field)).or_default() |= people;
            }
        }
        left_out.let_in(&alert.recipients);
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
