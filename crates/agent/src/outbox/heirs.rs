//! Knowing a group that a scheduled alert leaves out, or a field that it wants blank, under a later name.
//!
//! A group is only a name that people have, so renaming one is many changes to people. Its *heir* is a
//! name that is new since the alert was accepted, has most of its members, and is more like it than like
//! any other group that has gone. Some may keep the old name, and then only those who have left it count.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::audience::Filter;
use crate::roster::Roster;
use crate::store::Store;
use crate::{Error, group_key, value_key};

/// Each takes one of the roster's few indexes. With more, any of them is taken to be the old field.
const MOST_NEW_FIELDS: usize = 8;
/// Where the [exempt](FormerGroups::exempt) are kept among the members. No group can have this name.
const EXEMPT: &str = "\0exempt";

/// The groups as they were when the alert was accepted, by [`group_key`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FormerGroups {
    names: BTreeSet<String>,
    /// Of those that it leaves out, and of any that could be taken for one of them.
    members: BTreeMap<String, RoaringBitmap>,
}

impl FormerGroups {
    pub fn new(roster: &Roster, left_out: &[String]) -> Self {
        let left_out = Vec::from_iter(left_out.iter().filter_map(|it| roster.group(it).ok()));
        let mut former = Self::default();
        if left_out.is_empty() {
            return former;
        }
        for (key, people) in groups(roster) {
            if left_out.iter().any(|it| has_most_of(people, it)) {
                former.members.insert(key.clone(), people.clone());
            }
            former.names.insert(key);
        }
        former
    }

    /// Those whom she added by name while a renaming, of a group or a field, kept them out.
    pub fn exempt(&self) -> RoaringBitmap {
        self.members.get(EXEMPT).cloned().unwrap_or_default()
    }

    pub fn set_exempt(&mut self, people: RoaringBitmap) {
        match people.is_empty() {
            true => self.members.remove(EXEMPT),
            false => self.members.insert(EXEMPT.into(), people),
        };
    }

    /// The members of those heirs of `left_out` that are not themselves among them.
    pub fn heirs(&self, roster: &Roster, left_out: &[String]) -> RoaringBitmap {
        let left_out = BTreeSet::from_iter(left_out.iter().map(|it| group_key(it)));
        let members = self.members.iter().filter(|it| it.0 != EXEMPT);
        let forebears = Vec::from_iter(members.map(|(key, people)| {
            let (all, stayed) = (people & roster.present(), roster.group(key).ok());
            let left = stayed.map_or_else(|| all.clone(), |it| &all - it);
            (key, left, stayed.map(|_| all.len()))
        }));
        let mut heirs = RoaringBitmap::new();
        let is_unknown = |key: &String| !self.names.contains(key) && !left_out.contains(key);
        for (_, people) in groups(roster).filter(|it| is_unknown(&it.0)) {
            let likeness = |it: &RoaringBitmap| {
                (people.intersection_len(it) << 32) / people.union_len(it).max(1)
            };
            // While the old name lasts, people also leave a group for other reasons.
            let forebears = forebears.iter().filter(|(_, left, lasting)| match lasting {
                None => has_most_of(people, left),
                Some(all) => {
                    people.is_subset(left)
                        || (has_most_of(left, people) && 2 * people.intersection_len(left) > *all)
                }
            });
            // In a tie, leaving out wins.
            let likest = forebears.map(|it| (likeness(&it.1), left_out.contains(it.0)));
            if likest.max().is_some_and(|it| it.1) {
                heirs |= people;
            }
        }
        heirs
    }
}

/// The fields as they were when the alert was accepted, by [`group_key`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FormerFields {
    names: BTreeSet<String>,
    /// For each field whose filter passes blanks, those whom it did not pass.
    failed: BTreeMap<String, RoaringBitmap>,
}

impl FormerFields {
    pub fn new(roster: &Roster, store: &Store, only: &[Filter]) -> Result<Self, Error> {
        let mut former = Self::default();
        let passes_blanks = |it: &&Filter| it.values.iter().any(|it| value_key(it).is_empty());
        for Filter { field, values } in only.iter().filter(passes_blanks) {
            let failed = roster.present() - roster.holders(store, field, values)?;
            former.failed.insert(group_key(field), failed);
            former.names = fields(roster).collect();
        }
        Ok(former)
    }

    /// Those who may be blank under `field` only because it is being renamed, and whether that is most
    /// of those who were not. They have a new field, which nobody has together with the old one.
    pub fn blanked(
        &self,
        roster: &Roster,
        store: &Store,
        field: &str,
    ) -> Result<(RoaringBitmap, bool), Error> {
        let new = Vec::from_iter(fields(roster).filter(|it| !self.names.contains(it)));
        let Some(failed) = (self.failed.get(&group_key(field))).filter(|_| !new.is_empty()) else {
            return Ok(Default::default());
        };
        let blank = |field: &str| roster.holders(store, field, &[String::new()]);
        let blank_now = blank(field)?;
        let mut blanked = failed & &blank_now;
        if !blanked.is_empty() && new.len() <= MOST_NEW_FIELDS {
            let mut moved = RoaringBitmap::new();
            for field in &new {
                let filled = roster.present() - blank(field)?;
                if filled.is_subset(&blank_now) {
                    moved |= filled;
                }
            }
            blanked &= moved;
        }
        let is_most = 2 * blanked.len() > failed.intersection_len(roster.present());
        Ok((blanked, is_most))
    }
}

fn fields(roster: &Roster) -> impl Iterator<Item = String> {
    roster.fields().into_iter().map(|it| group_key(&it))
}

fn has_most_of(group: &RoaringBitmap, people: &RoaringBitmap) -> bool {
    !people.is_empty() && 2 * group.intersection_len(people) >= people.len()
}

fn groups(roster: &Roster) -> impl Iterator<Item = (String, &RoaringBitmap)> {
    let names = roster.groups().into_iter().map(|it| it.name);
    names.filter_map(|name| Some((group_key(&name), roster.group(&name).ok()?)))
}
