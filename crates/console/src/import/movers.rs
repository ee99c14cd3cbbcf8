//! Whether a column adds to someone's groups or moves her. "New block" may be `Block` under another
//! heading, and "Committee" is not, but only the organizer knows.

use std::collections::BTreeSet;

use lantern_agent::{Meaning, Person, Roles, group_key};

use super::{Error, List, Role, headings, quote};

/// The columns of groups that may take the place of groups which they never gave.
pub struct Movers<'a> {
    list: &'a List,
    columns: Vec<Doubted<'a>>,
}

struct Doubted<'a> {
    heading: &'a str,
    /// The keys of the groups that it gives, now or earlier.
    given: &'a BTreeSet<String>,
    /// Those of other lists' headings that have one in common with it. `None` stands for all, if it is new.
    rivals: Option<BTreeSet<&'a String>>,
    /// She has yet to say that it adds to the groups which were there before it.
    may_move: bool,
    /// The groups of the earlier headings that it may be another name for, if that is still to be seen.
    alike: BTreeSet<&'a String>,
    /// Those that the file's columns speak of.
    beside: Vec<&'a BTreeSet<String>>,
}

fn given<'a>(roles: &'a Roles, heading: &str) -> Option<&'a BTreeSet<String>> {
    match &roles.find(heading)?.meaning {
        Meaning::Groups(given) => Some(given),
        _ => None,
    }
}

/// A heading is in doubt from when it first comes beside groups that its file does not speak of, until she
/// keeps those. `known` has the keys of the roster's groups.
pub fn note_headings(list: &mut List, earlier: &Roles, known: &BTreeSet<String>) {
    let columns = list.layout.with_role(Role::Groups);
    let all = Vec::from_iter(columns.map(|it| list.layout.columns[it].heading.as_str()));
    let spoken = all.iter().filter_map(|it| given(&list.roles, it));
    let has_others = !known.is_subset(&spoken.flatten().cloned().collect());
    for heading in all {
        if list.options.keep_groups {
            list.roles.may_move.remove(&group_key(heading));
        } else if has_others && (list.options.replace_groups || given(earlier, heading).is_none()) {
            list.roles.may_move.insert(group_key(heading));
        }
    }
}

impl<'a> Movers<'a> {
    pub fn new(list: &'a List, earlier: &Roles) -> Self {
        let columns = list.layout.with_role(Role::Groups);
        let all = Vec::from_iter(columns.map(|it| list.layout.columns[it].heading.as_str()));
        let is_answered = list.options.keep_groups || list.options.replace_groups;
        if is_answered || all.iter().any(|it| headings::is_groups(it)) {
            let columns = Vec::new();
            return Self { list, columns };
        }
        let doubted = all.iter().filter_map(|&heading| {
            let own = given(&list.roles, heading)?;
            let rivals = (list.roles.of_groups())
                .filter(|(key, theirs)| !headings::is_groups(key) && !theirs.is_disjoint(own));
            let alike = (list.shared.in_doubt.iter())
                .filter(|it| list.layout.columns[it.0].heading == heading)
                .filter_map(|it| given(&list.roles, &it.1));
            Some(Doubted {
                alike: alike.flatten().collect(),
                heading,
                given: own,
                rivals: given(earlier, heading).map(|_| rivals.flat_map(|it| it.1).collect()),
                may_move: list.roles.may_move.contains(&group_key(heading)),
                beside: all.iter().filter_map(|it| given(&list.roles, it)).collect(),
            })
        });
        let columns = doubted.collect();
        Self { list, columns }
    }

    /// Fails if she gains a group, and stays in one that it may be meant to replace. It also fails if a column
    /// that may be an earlier one renamed says something else of her.
    pub fn check(&self, before: &Person, after: &Person) -> Result<(), Error> {
        for column in &self.columns {
            let mut gained = after.groups.difference(&before.groups);
            let mut kept = after.groups.intersection(&before.groups);
            let mut lost = before.groups.difference(&after.groups);
            let has_moved = lost.any(|it| column.given.contains(&group_key(it)));
            if let Some(new) = gained.find(|it| column.given.contains(&group_key(it)))
                && let Some(old) = kept.find(|it| column.may_replace(&group_key(it), has_moved))
            {
                let [heading, id, new, old] = [column.heading, &after.id, new, old].map(quote);
                return Err(Error::Ambiguous(format!(
                    "the column {heading} puts {id} in {new}, which may be as well as {old} or \
                     instead; choose to keep groups or to replace groups"
                )));
            }
            let mut changed = before.groups.symmetric_difference(&after.groups);
            let is_alike =
                |it: &&String| !column.alike.is_empty() && column.alike.contains(&group_key(it));
            let differing = changed.find(is_alike).map(String::as_str);
            let differing = differing.or_else(|| self.copy_differs(column.heading, before, after));
            if let Some(group) = differing.filter(|_| !before.id.is_empty()) {
                let [heading, id, group] = [column.heading, &after.id, group].map(quote);
                return Err(Error::Ambiguous(format!(
                    "the column {heading} has the groups of an earlier column, but differs about {id} \
                     and {group}, which may be as well or instead; choose to keep groups or to replace groups"
                )));
            }
        }
        Ok(())
    }

    /// A group that she has under only one of this heading and an earlier one whose copies it takes over.
    fn copy_differs<'p>(
        &self,
        heading: &str,
        before: &'p Person,
        after: &'p Person,
    ) -> Option<&'p str> {
        let List {
            roles,
            shared,
            layout,
            ..
        } = self.list;
        let mut earlier =
            (shared.retitled.iter()).filter(|it| layout.columns[it.0].heading == heading);
        earlier.find_map(|(_, key)| {
            let old = roles.groups_under(before, key);
            let new = roles.groups_under(after, &group_key(heading));
            old.symmetric_difference(&new).next().copied()
        })
    }
}

impl Doubted<'_> {
    /// `has_moved` says that she loses another of this column's groups.
    fn may_replace(&self, key: &String, has_moved: bool) -> bool {
        let is_rival = self.rivals.as_ref().is_none_or(|it| it.contains(key));
        !self.beside.iter().any(|it| it.contains(key))
            && (is_rival || (self.may_move && !has_moved))
    }
}
