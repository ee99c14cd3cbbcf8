//! The roles that the organizer chose, for each list that she has imported. A list is known by its
//! headings. With them, what she has said of statuses.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const MOST_LISTS: usize = 64;
/// The oldest answer makes room, and is asked for again.
const MOST_STATUSES: usize = 4_096;

/// What a column of a file is taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Id,
    Name,
    Groups,
    /// Says who has opted out.
    OptOut,
    Field,
    Skip,
    /// The organizer must say.
    Undecided,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Choice {
    /// The heading's [`group_key`](crate::names::group_key).
    pub key: String,
    pub role: Role,
}

/// Each list's keys of headings, with its choices. Those of a name are in the order of joining.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListChoices(Vec<(BTreeSet<String>, Vec<Choice>)>);

impl ListChoices {
    /// `None` for a list that is new.
    pub fn of(&self, keys: &BTreeSet<String>) -> Option<&[Choice]> {
        self.0.iter().find(|it| it.0 == *keys).map(|it| &*it.1)
    }

    /// What she has chosen for this heading in any list, latest first.
    pub fn for_heading(&self, key: &str) -> impl Iterator<Item = Role> {
        let all = self.0.iter().rev().flat_map(|it| &it.1);
        all.filter(move |it| it.key == key).map(|it| it.role)
    }

    /// Her choices for the latest list that had all these headings.
    pub fn latest_with(&self, keys: &BTreeSet<String>) -> Option<&[Choice]> {
        let list = self.0.iter().rfind(|it| it.0.is_superset(keys));
        list.map(|it| &*it.1)
    }

    /// The oldest list makes room, unless only it holds one of her choices and another will do.
    pub fn set(&mut self, keys: BTreeSet<String>, choices: Vec<Choice>) {
        self.0.retain(|it| it.0 != keys);
        self.0.push((keys, choices));
        if self.0.len() > MOST_LISTS {
            let is_spare = |at: &usize| {
                let later = &self.0[at + 1..];
                (self.0[*at].1.iter()).all(|choice| later.iter().any(|it| it.1.contains(choice)))
            };
            let spare = (0..MOST_LISTS).find(is_spare);
            self.0.remove(spare.unwrap_or(0));
        }
    }
}

/// The keys of a heading and of a value under it, and whether that opts someone out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StatusChoices(Vec<(String, String, bool)>);

impl StatusChoices {
    pub fn under(&self, heading: &str) -> impl Iterator<Item = (String, bool)> {
        let all = self.0.iter().filter(move |it| it.0 == heading);
        all.map(|it| (it.1.clone(), it.2))
    }

    pub fn set(&mut self, heading: &str, value: &str, opts_out: bool) {
        match (self.0.iter_mut()).find(|it| it.0 == heading && it.1 == value) {
            Some(known) => known.2 = opts_out,
            None => self.0.push((heading.into(), value.into(), opts_out)),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_STATUSES));
    }

    pub fn forget(&mut self, heading: &str) {
        self.0.retain(|it| it.0 != heading);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_lists_with_no_new_choice_do_not_push_one_out() {
        let (mut lists, choice) = (ListChoices::default(), |key: &str, role| Choice {
            key: key.into(),
            role,
        });
        lists.set(["quiet".into()].into(), vec![choice("quiet", Role::OptOut)]);
        for day in 0..2 * MOST_LISTS {
            lists.set([day.to_string()].into(), vec![choice("id", Role::Id)]);
        }
        assert_eq!(Vec::from_iter(lists.for_heading("quiet")), [Role::OptOut]);
        assert_eq!(lists.0.len(), MOST_LISTS);
    }
}
