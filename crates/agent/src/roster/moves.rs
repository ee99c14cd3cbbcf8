//! What `{{Group}}` gives someone who is moved by hand to a group that its column never gave.
//!
//! Such groups are the organizer's labels, which a merge must not show. Only the one that an edit puts under
//! the heading itself is hers there. She has it as a field, for as long as she is in it.

use std::collections::BTreeSet;

use super::person::Person;
use super::roles::{Roles, field};
use crate::names::group_key;

const KEY: &str = "group";

impl Roles {
    /// Whether `value` under the heading with this key says which of the groups made by hand is hers.
    pub(super) fn is_move(&self, person: &Person, key: &str, value: &str) -> bool {
        key == KEY
            && self.shown(person, KEY).is_some_and(|it| it.is_empty())
            && keys(person).contains(&group_key(value))
    }

    pub(super) fn forget_move(&self, before: &Person, after: &mut Person) {
        if field(before, KEY) == field(after, KEY) && self.has_left_her_group(before, after) {
            after.fields.retain(|name, _| group_key(name) != KEY);
        }
    }

    /// Whether she was in a group that she had under the heading, and is in none of those now.
    fn has_left_her_group(&self, before: &Person, after: &Person) -> bool {
        if !self.is_groups(KEY) {
            return false;
        }
        let names = match field(before, KEY) {
            "" => self.view(before, KEY).unwrap_or_default(),
            own => vec![own],
        };
        let hers = &BTreeSet::from_iter(names.into_iter().map(group_key)) & &keys(before);
        !hers.is_empty() && hers.is_disjoint(&keys(after))
    }
}

fn keys(person: &Person) -> BTreeSet<String> {
    person.groups.iter().map(|it| group_key(it)).collect()
}
