//! What a row makes of someone who is on the roster already.

use std::collections::BTreeSet;

use lantern_agent::{Person, group_key, is_within};

use super::list::field_key;
use super::{Entry, Error, List, Role, cell, headings};

impl List {
    /// Takes out of the entry what a spreadsheet has made of her own codes, and returns those columns.
    pub(super) fn drop_worn(&self, before: &Person, entry: &mut Entry) -> Vec<usize> {
        let mut worn = Vec::<usize>::new();
        let codes =
            (before.fields.iter()).filter(|it| it.1.ends_with(|it: char| it.is_ascii_digit()));
        for (field, old) in codes.filter(|it| entry.person.fields.get(it.0) != Some(it.1)) {
            let column = self.columns.get(&field_key(&self.layout, field));
            worn.extend(column.filter(|it| {
                let new = entry.person.fields.get(&self.layout.field_names[**it]);
                **it != self.layout.id && new.is_some_and(|new| cell::is_worn(old, new))
            }));
        }
        for column in &worn {
            entry
                .person
                .fields
                .remove(&self.layout.field_names[*column]);
        }
        entry.unread.extend(&worn);
        worn
    }

    /// What becomes of her. What the file does not say is kept.
    pub fn update(&self, before: &Person, entry: &Entry) -> Result<Person, Error> {
        let (person, layout) = (&entry.person, &self.layout);
        let is_read = |column: usize| !entry.unread.contains(&column);
        let mut after = Person {
            id: person.id.clone(),
            ..before.clone()
        };
        // One part alone changes the name as an edit of that part does, if the roster has it.
        let is_kept = match layout.names[..] {
            _ if before.name.is_empty() => false,
            _ if entry.is_name_unread => true,
            [] => person.name.is_empty(),
            [only] if layout.has_name_parts => {
                let key = group_key(&layout.field_names[only]);
                person.name.is_empty()
                    || is_within(&person.name, &before.name)
                    || before.fields.keys().any(|it| group_key(it) == key)
            }
            _ => false,
        };
        if !is_kept {
            after.name.clone_from(&person.name);
        }
        // A copy that another file left has only its heading's key for a name.
        for column in self.shared.copied.iter().filter(|it| is_read(**it)) {
            let key = group_key(&layout.field_names[*column]);
            after.fields.remove(&key);
            self.roles.drop_earlier_copies(&mut after, &key);
        }
        let mut added = person.fields.clone();
        after.fields.retain(|field, value| {
            let Some(column) = self.columns.get(&field_key(layout, field)) else {
                return true;
            };
            let new = added.remove(&layout.field_names[*column]);
            let new = new.or_else(|| person.fields.get(&layout.field_names[*column]).cloned());
            if new.is_none() && !is_read(*column) {
                return true;
            }
            let was_blank = std::mem::replace(value, new.unwrap_or_default()).is_empty();
            was_blank || !value.is_empty()
        });
        after.fields.extend(added);
        self.regroup(before, entry, &mut after);
        if after != *before {
            let is_name_given = !is_kept && !layout.is_export;
            self.settle(before, &mut after, is_name_given)?;
        }
        Ok(after)
    }

    /// Each column that is read replaces the groups that she has by it, and none that she has by another.
    fn regroup(&self, before: &Person, entry: &Entry, after: &mut Person) {
        let (layout, roles) = (&self.layout, &self.roles);
        let key = |column: usize| group_key(&layout.columns[column].heading);
        let (unread, read): (Vec<_>, Vec<_>) =
            (layout.with_role(Role::Groups)).partition(|it| entry.unread.contains(it));
        if !self.options.keep_groups {
            let has_all = unread.is_empty() && read.iter().any(|it| self.has_all_groups(*it));
            let held = Vec::from_iter(unread.iter().flat_map(|it| self.given_by(before, *it)));
            after.groups.retain(|it| !has_all || held.contains(&&**it));
            for &column in read.iter().filter(|_| !has_all) {
                for group in self.given_by(before, column) {
                    if !held.contains(&group)
                        && !roles.is_held_elsewhere(after, &key(column), group)
                    {
                        after.groups.remove(group);
                    }
                }
            }
        }
        after.groups.extend(entry.person.groups.iter().cloned());
        for &column in (self.shared.copied.iter()).filter(|_| self.options.keep_groups) {
            let key = key(column);
            let mut hers = roles.groups_under(before, &key);
            hers.extend(roles.groups_under(&entry.person, &key));
            let copy = Vec::from_iter(hers).join(", ");
            match after.fields.iter_mut().find(|it| group_key(it.0) == key) {
                _ if copy.is_empty() => {}
                Some((_, own)) => *own = copy,
                None => drop(
                    after
                        .fields
                        .insert(layout.field_names[column].clone(), copy),
                ),
            }
        }
        roles.keep_values(before, after, |it| read.iter().any(|read| key(*read) == it));
    }

    /// "Groups" and the like have all of hers. Any other column speaks only of those that it has given.
    pub(super) fn has_all_groups(&self, column: usize) -> bool {
        self.options.replace_groups || headings::is_groups(&self.layout.columns[column].heading)
    }

    fn given_by<'a>(&self, person: &'a Person, column: usize) -> BTreeSet<&'a str> {
        let key = group_key(&self.layout.columns[column].heading);
        self.roles.groups_under(person, &key)
    }

    fn settle(
        &self,
        before: &Person,
        after: &mut Person,
        is_name_given: bool,
    ) -> Result<(), Error> {
        let settled = self.roles.settle(before, after, is_name_given);
        settled.map_err(|why| Error::Ambiguous(format!("{why}, or choose to skip that column")))
    }

    /// The row as someone new. What the file has no column for was `before`'s.
    pub(super) fn newcomer(&self, before: &Person, entry: Entry) -> Result<Person, Error> {
        let mut person = entry.person;
        if self.layout.is_export {
            self.settle(before, &mut person, false)?;
        }
        Ok(person)
    }
}
