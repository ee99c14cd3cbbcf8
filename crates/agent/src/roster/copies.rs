//! Headings that give the same groups, as "Block" and "Helps in" may both give "Elm".
//!
//! Her groups then do not say what she has under each, so each keeps a copy as a field. Someone with no copy has
//! a group under the heading that gave it first, unless her copy under another names it.

use std::collections::BTreeSet;

use super::person::Person;
use super::roles::{Roles, field};
use crate::names::group_key;

/// A copy that an earlier release stored is the cell as it was written.
const SEPARATORS: [char; 3] = [',', ';', '|'];

impl Roles {
    /// Whether the heading with this key gives groups and keeps copies, beside another that does.
    pub fn is_shared(&self, key: &str) -> bool {
        self.copying().any(|it| it.0 == key) && self.copying().any(|it| it.0 != key)
    }

    /// Whether her copy under another column's heading names the group.
    pub fn is_held_elsewhere(&self, person: &Person, key: &str, group: &str) -> bool {
        self.copying().any(|it| it.0 == key)
            && (self.copying())
                .any(|it| !self.titles.are_one(key, it.0) && names(field(person, it.0), group))
    }

    /// The groups that she is in by the heading with this key.
    pub fn groups_under<'a>(&self, person: &'a Person, key: &str) -> BTreeSet<&'a str> {
        let mut groups = BTreeSet::from_iter(self.view(person, key).into_iter().flatten());
        if self.is_shared(key) {
            groups.extend(copied(person, key));
        }
        groups
    }

    /// Gives her a copy where a new one under another heading would take her value away, as when she comes to help
    /// in her own block. `is_given` says which headings the change speaks of itself.
    pub fn keep_values(
        &self,
        before: &Person,
        after: &mut Person,
        is_given: impl Fn(&str) -> bool,
    ) {
        for (key, _) in self.copying() {
            let has_value =
                |it| is_given(it) || !field(before, it).is_empty() || !field(after, it).is_empty();
            if self.titles.others(key).chain([key]).any(has_value) {
                continue;
            }
            let mut hers = self.groups_under(before, key);
            hers.retain(|it| after.groups.contains(*it));
            if hers.iter().any(|it| self.is_held_elsewhere(after, key, it)) {
                set_copy(after, key, hers);
            }
        }
    }

    /// For details that are put in place of hers. Her groups follow each copy that is changed or cleared, whatever
    /// else changes. A copy that is left out stays, unless it is among the `cleared`: a script may know nothing of it.
    pub(super) fn follow_cleared(&self, before: &Person, after: &mut Person, cleared: &[String]) {
        let keys = Vec::from_iter(
            self.copying()
                .map(|it| it.0)
                .filter(|it| self.is_shared(it)),
        );
        for (name, copy) in &before.fields {
            let (key, mut named) = (group_key(name), after.fields.keys().chain(cleared));
            if keys.contains(&&*key)
                && copied(before, &key).next().is_some()
                && named.all(|it| group_key(it) != key)
            {
                after.fields.insert(name.clone(), copy.clone());
            }
        }
        for key in cleared.iter().map(|it| group_key(it)) {
            // A copy under another title that this edit gives is her new value.
            for title in self.titles.others(&key).filter(|it| keys.contains(it)) {
                if field(before, title) == field(after, title) {
                    after.fields.retain(|name, _| group_key(name) != title);
                }
            }
        }
        for key in keys {
            if field(before, key) != field(after, key) {
                let stood_for_groups = copied(before, key).next().is_some()
                    || (!field(after, key).is_empty()
                        && !self.groups_under(before, key).is_empty());
                self.move_by_copy(key, before, after, stood_for_groups);
            }
        }
    }

    /// Copies follow an edit of her groups, and her groups follow an edit of a copy.
    pub(super) fn settle_copies(&self, before: &Person, after: &mut Person) {
        let keys = self.copying().map(|it| it.0);
        let (kept, edited): (Vec<_>, Vec<_>) = (keys.filter(|it| self.is_shared(it)))
            .partition(|key| field(before, key) == field(after, key));
        match before.groups == after.groups {
            true => (edited.iter()).for_each(|key| self.move_by_copy(key, before, after, false)),
            false => self.follow_groups(&kept, before, after),
        }
        for key in edited {
            if !field(after, key).is_empty() {
                self.drop_earlier_copies(after, key);
            }
        }
    }

    /// Those under the other [titles](super::titles) of a heading under which she is given a value.
    pub fn drop_earlier_copies(&self, person: &mut Person, key: &str) {
        for title in self.titles.others(key) {
            person.fields.retain(|name, _| group_key(name) != title);
        }
    }

    /// Unless it `is_groups` for certain, a copy moves her only if it names groups that a list has given.
    fn move_by_copy(&self, key: &str, before: &Person, after: &mut Person, is_groups: bool) {
        let copy = field(after, key).to_owned();
        let parts = || copy.split(SEPARATORS).map(str::trim);
        if is_groups || parts().all(|it| self.is_given(it)) {
            let mut left = self.groups_under(before, key);
            left.retain(|it| !names(&copy, it) && !self.is_held_elsewhere(after, key, it));
            after.groups.retain(|it| !left.contains(&**it));
            let is_new = |part: &&str| {
                let has = |group: &str| names(group, part);
                !group_key(part).is_empty() && !is_in(after, part) && !copied(after, key).any(has)
            };
            let joined = Vec::from_iter(parts().filter(is_new));
            after.groups.extend(joined.into_iter().map(String::from));
        }
    }

    /// A group that she joins takes the place of one that she leaves.
    fn follow_groups(&self, keys: &[&str], before: &Person, after: &mut Person) {
        let has_lost = |key: &&str| copied(before, key).any(|it| !is_in(after, it));
        let losers = Vec::from_iter(keys.iter().copied().filter(has_lost));
        for &key in &losers {
            let is_joined = |group: &&String| {
                let gave = |it: (&str, &BTreeSet<_>)| {
                    (it.0 == key || !losers.contains(&it.0)) && it.1.contains(&group_key(group))
                };
                !is_in(before, group)
                    && !self.is_held_elsewhere(after, key, group)
                    && self.copying().any(gave)
            };
            let mut hers = BTreeSet::from_iter(copied(after, key).map(String::from));
            hers.extend(after.groups.iter().filter(is_joined).cloned());
            set_copy(after, key, hers.iter().map(String::as_str));
        }
    }

    fn is_given(&self, group: &str) -> bool {
        self.copying().any(|it| it.1.contains(&group_key(group)))
    }
}

/// Her groups that her own value under the heading with this key names.
pub(super) fn copied<'a>(person: &'a Person, key: &str) -> impl Iterator<Item = &'a str> {
    let (copy, groups) = (field(person, key), person.groups.iter());
    groups.map(String::as_str).filter(|it| names(copy, it))
}

pub(super) fn set_copy<'a>(
    person: &mut Person,
    key: &str,
    groups: impl IntoIterator<Item = &'a str>,
) {
    let mut earlier = (person.fields).extract_if(.., |name, _| group_key(name) == key);
    let name = earlier.next().map_or_else(|| key.into(), |it| it.0);
    let copy = Vec::from_iter(groups).join(", ");
    if !copy.is_empty() {
        person.fields.insert(name, copy);
    }
}

/// A group's own name may have a separator in it.
fn names(copy: &str, group: &str) -> bool {
    !copy.is_empty() && {
        let (parts, key) = (Vec::from_iter(copy.split(SEPARATORS)), group_key(group));
        let mut runs = parts.windows(group.split(SEPARATORS).count());
        runs.any(|it| group_key(&it.join(",")) == key)
    }
}

fn is_in(person: &Person, group: &str) -> bool {
    let key = group_key(group);
    person.groups.iter().any(|it| group_key(it) == key)
}
