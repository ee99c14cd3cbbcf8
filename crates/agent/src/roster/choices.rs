//! The roles that the organizer chose, for each list that she has imported. A list is known by its
//! headings.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The lists that were imported longest ago make room.
const MOST_LISTS: usize = 64;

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
    /// The heading's [`group_key`](super::names::group_key).
    pub key: String,
    pub role: Role,
    /// She only gave its usual role to another column, which says nothing of other lists.
    pub is_implied: bool,
}

/// Each list's keys of headings, with its choices. Those of a name are in the order of joining.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListChoices(Vec<(BTreeSet<String>, Vec<Choice>)>);

impl ListChoices {
    /// `None` for a list that is new.
    pub fn of(&self, keys: &BTreeSet<String>) -> Option<&[Choice]> {
        self.0.iter().find(|it| it.0 == *keys).map(|it| &*it.1)
    }

    /// What she last chose for each of these headings, in any list.
    pub fn latest(&self, keys: &BTreeSet<String>) -> Vec<&Choice> {
        let mut open = keys.clone();
        let all = self.0.iter().rev().flat_map(|it| &it.1);
        Vec::from_iter(all.filter(|it| !it.is_implied && open.remove(&it.key)))
    }

    pub fn set(&mut self, keys: BTreeSet<String>, choices: Vec<Choice>) {
        self.0.retain(|it| it.0 != keys);
        self.0.push((keys, choices));
        self.0.drain(..self.0.len().saturating_sub(MOST_LISTS));
    }
}
