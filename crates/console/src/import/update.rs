//! What a row makes of someone who is on the roster already, and whether it may be another's.

use lantern_agent::{Listed, Meaning, Person, Stage, group_key, is_within};

use super::assigned::Source;
use super::list::field_key;
use super::{Entry, Error, List, Role, consent, headings};

impl List {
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
        if !self.options.keep_groups && layout.with_role(Role::Groups).all(is_read) {
            let replaces = |group: &str| {
                layout
                    .with_role(Role::Groups)
                    .any(|it| self.replaces(it, group))
            };
            after.groups.retain(|it| !replaces(it));
        }
        after.groups.extend(person.groups.iter().cloned());
        if after != *before {
            let is_name_given = !is_kept && !layout.is_export;
            self.settle(before, &mut after, is_name_given)?;
        }
        Ok(after)
    }

    /// A column that has groups only by an earlier choice speaks only of the groups that it gives.
    fn replaces(&self, column: usize, group: &str) -> bool {
        let heading = &self.layout.columns[column].heading;
        if self.layout.sources[column] != Source::Remembered || headings::is_groups(heading) {
            return true;
        }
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

    /// What the roster and the row call her, if they may mean two people.
    pub(super) fn doubt(
        &self,
        known: &Listed,
        entry: &Entry,
        after: &Person,
    ) -> Option<[String; 2]> {
        let (before, layout) = (&known.person, &self.layout);
        // Her surname was a mere field, and has not changed.
        let completes = |(field, value): (&String, &String)| {
            headings::is_name_part(field)
                && after.fields.get(field) == Some(value)
                && after.name == format!("{} {value}", before.name)
        };
        let renaming = self.roles.renaming(known, after);
        let renaming = renaming.filter(|_| !before.fields.iter().any(completes));
        if renaming.is_some() || known.stage == Stage::NotInvited || before.fields == after.fields {
            return renaming;
        }
        if entry.is_name_unread {
            return Some([before.name.clone(), "a name that cannot be read".into()]);
        }
        // With no name to compare, any column of words may be the one that says who she is.
        let is_her_name = |it: &String| group_key(it) == group_key(&before.name);
        let is_partial = layout.has_name_parts && layout.names.len() == 1;
        let is_compared = (!entry.person.name.is_empty() && !is_partial)
            || entry.person.fields.values().any(is_her_name);
        after.fields.iter().find_map(|(heading, new)| {
            let old = before.fields.get(heading).filter(|it| !it.is_empty());
            let was_known = *new == after.id
                || is_within(new, &before.name)
                || old.map_or(before.fields.values().any(|it| it == new), |it| it == new);
            let is_telling = !is_compared || (old.is_some() && headings::speaks_of_a_name(heading));
            let is_telling = is_telling && !headings::is_impersonal(heading);
            (!was_known && is_telling && may_be_a_name(new)).then(|| {
                let old = old.map_or(before.name.clone(), |it| format!("{heading}: {it}"));
                [old, format!("{heading}: {new}")]
            })
        })
    }
}

fn may_be_a_name(value: &str) -> bool {
    let words = value.split(|it: char| !it.is_alphanumeric());
    // One letter is an initial or a block's, but in a script without capitals it may be a name.
    let is_long = |it: &str| it.chars().count() > 1 || it.to_lowercase() == it.to_uppercase();
    let is_word = |it: &&str| !it.is_empty() && is_long(it) && it.chars().all(char::is_alphabetic);
    let least = if value.contains(char::is_numeric) {
        2
    } else {
        1
    };
    words.filter(is_word).count() >= least && !consent::is_yes_or_no(value)
}
