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

impl FormerGroups {
    /// Those whom the organizer added by name while a guess kept them out.
    pub fn exempt(&self) -> People {
        self.members.get(EXEMPT).cloned().unwrap_or_default()
    }

    /// For each group that is left out, the members of its heirs.
    pub fn heirs(&self, roster: &Roster, left_out: &BTreeSet<String>) -> ByName {
        let members = self.members.iter().filter(|it| it.0 != EXEMPT);
        let forebears = Vec::from_iter(members.map(|(key, people)| {
            let (all, stayed) = (people & &roster.present, roster.groups.get(key));
            let left = stayed.map_or_else(|| all.clone(), |it| &all - it);
            (key, left, stayed.map(|_| all.len()))
        }));
        let mut heirs = ByName::new();
        let is_new = |key: &String| !self.names.contains(key) && !left_out.contains(key);
        for (_, people) in roster.groups.iter().filter(|it| is_new(it.0)) {
            let likeness =
                |it: &People| (people.intersection_len(it) << 32) / people.union_len(it).max(1);
            let forebears = forebears.iter().filter(|(_, left, lasting)| match lasting {
                None => has_most_of(people, left),
                Some(all) => {
                    people.is_subset(left)
                        || (has_most_of(left, people) && 2 * people.intersection_len(left) > *all)
                }
            });
            let likest = forebears.map(|it| (likeness(&it.1), left_out.contains(it.0), it.0));
            if let Some((_, true, key)) = likest.max() {
                *heirs.entry(key.clone()).or_default() |= people - self.exempt();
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
}

fn has_most_of(group: &People, people: &People) -> bool {
    !people.is_empty() && 2 * group.intersection_len(people) >= people.len()
}
