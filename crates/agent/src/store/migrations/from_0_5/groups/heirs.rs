//! The guesses of release 0.5.0, made one last time.
//!
//! A group's *heir* is a name that is new since the alert was accepted, has most of its members, and is
//! more like it than like any other group that has gone.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::roster::Roster;
use super::{ByName, People};

/// With more new fields than this, any of them is taken to be the old one.
const MOST_NEW_FIELDS: usize = 8;
const EXEMPT: &str = "\0exempt";

/// The groups as they were when the alert was accepted.
#[derive(Deserialize)]
pub(super) struct FormerGroups {
    names: BTreeSet<String>,
    members: ByName,
}

/// The fields as they were, and whom each filter that passes blanks did not pass.
#[derive(Deserialize)]
pub(super) struct FormerFields {
    names: BTreeSet<String>,
    failed: ByName,
}

/// A group that was taken for one that is left out.
pub(super) struct Heir<'a> {
    pub key: &'a String,
    pub forebear: &'a String,
    /// It has most of that group. Any other stopped being an heir once an outsider joined it.
    pub is_firm: bool,
}

impl FormerGroups {
    /// Those whom the organizer added by name while a guess kept them out.
    pub fn exempt(&self) -> People {
        self.members.get(EXEMPT).cloned().unwrap_or_default()
    }

    pub fn heirs<'a>(&'a self, roster: &'a Roster, left_out: &BTreeSet<String>) -> Vec<Heir<'a>> {
        let members = self.members.iter().filter(|it| it.0 != EXEMPT);
        let forebears = Vec::from_iter(members.map(|(key, people)| {
            let (all, stayed) = (people & &roster.present, roster.groups.get(key));
            let left = stayed.map_or_else(|| all.clone(), |it| &all - it);
            (key, left, stayed.map(|_| all.len()))
        }));
        let mut heirs = Vec::new();
        let is_new = |key: &String| !self.names.contains(key) && !left_out.contains(key);
        for (key, people) in roster.groups.iter().filter(|it| is_new(it.0)) {
            let likeness =
                |it: &People| (people.intersection_len(it) << 32) / people.union_len(it).max(1);
            let is_firm = |left: &People, lasting: &Option<u64>| match lasting {
                None => has_most_of(people, left),
                Some(all) => has_most_of(left, people) && 2 * people.intersection_len(left) > *all,
            };
            let likest = forebears.iter().filter_map(|(forebear, left, lasting)| {
                let is_firm = is_firm(left, lasting);
                let rank = (likeness(left), left_out.contains(*forebear), *forebear);
                (is_firm || (lasting.is_some() && people.is_subset(left)))
                    .then_some((rank, is_firm))
            });
            if let Some(((_, true, forebear), is_firm)) = likest.max() {
                heirs.push(Heir {
                    key,
                    forebear,
                    is_firm,
                });
            }
        }
        heirs
    }
}

impl FormerFields {
    /// Those who seem blank under a field only because it is being renamed, and whether that is most of
    /// those who were not.
    pub fn blanked(&self, roster: &Roster, key: &str) -> (People, bool) {
        let new = Vec::from_iter(roster.fields.keys().filter(|it| !self.names.contains(*it)));
        let Some(failed) = self.failed.get(key).filter(|_| !new.is_empty()) else {
            return Default::default();
        };
        let blank = roster.blank(key);
        let mut blanked = failed & &blank;
        if new.len() <= MOST_NEW_FIELDS {
            let filled = new.iter().map(|it| &roster.present - roster.blank(it));
            let moved = filled.filter(|it| it.is_subset(&blank));
            blanked &= moved.fold(People::new(), |all, it| all | it);
        }
        let is_most = 2 * blanked.len() > failed.intersection_len(&roster.present);
        (blanked, is_most)
    }

    /// The new field that most of those who had this one have, and nobody who has it still.
    pub fn heir<'a>(&self, roster: &'a Roster, key: &str) -> Option<&'a String> {
        let (had, blank) = (self.failed.get(key)? & &roster.present, roster.blank(key));
        let new = roster.fields.iter().filter(|it| !self.names.contains(it.0));
        let mut heirs = new.filter(|(_, have)| {
            have.is_subset(&blank) && 2 * have.intersection_len(&had) > had.len()
        });
        heirs
            .next()
            .filter(|_| heirs.next().is_none())
            .map(|it| it.0)
    }
}

fn has_most_of(group: &People, people: &People) -> bool {
    !people.is_empty() && 2 * group.intersection_len(people) >= people.len()
}
