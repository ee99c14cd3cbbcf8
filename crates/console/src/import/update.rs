//! What a row makes of someone who is on the roster already.

use lantern_agent::{Meaning, Person, group_key, is_within};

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
        if !self.options.keep_groups {
            let (read, unread): (Vec<_>, Vec<_>) =
                layout.with_role(Role::Groups).partition(|it| is_read(*it));
            let has_all = unread.is_empty() && read.iter().any(|it| self.has_all_groups(*it));
            let gave = |columns: &[usize], group: &str| {
                columns.iter().any(|it| self.has_given(*it, group))
            };
            after
                .groups
                .retain(|it| gave(&unread, it) || !(has_all || gave(&read, it)));
        }
        after.groups.extend(person.groups.iter().cloned());
        if after != *before {
            let is_name_given = !is_kept && !layout.is_export;
            self.settle(before, &mut after, is_name_given)?;
        }
        Ok(after)
    }

    /// "Groups" and the like have all of hers. Any other column speaks only of those that it has given.
    fn has_all_groups(&self, column: usize) -> bool {
        self.options.replace_groups || headings::is_groups(&self.layout.columns[column].heading)
    }

    fn has_given(&self, column: usize, group: &str) -> bool {
        let heading = &self.layout.columns[column].heading;
        let meaning = self.roles.find(heading).map(|it| &it.meaning);
        matches!(meaning, Some(Meaning::Groups(given)) if given.contains(&group_key(group)))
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
