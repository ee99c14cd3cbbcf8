//! Whether a row that has someone's id still looks like her. Headings can spare her a question, but
//! they are never needed to raise one.

use std::collections::HashSet;

use lantern_agent::{Listed, Person, Stage, contact_key, group_key, is_within, name_key};

use super::layout::Layout;
use super::list::field_key;
use super::table::Table;
use super::{Entry, List, headings, statuses};

/// The rows that show what the columns hold.
const SAMPLE: usize = 40;
/// Of a part of a name, such as "de la Cruz Vega".
const MOST_WORDS: usize = 4;

/// What a file's first rows show of its columns.
pub struct Contents {
    /// Many of its names have one word, so surnames may be in a column that was not taken for them.
    has_short_names: bool,
    /// For each column, whether it has a few values that many share.
    is_category: Vec<bool>,
}

/// A kind of value that tells people apart.
#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Name,
    Email,
    Phone,
}

impl Contents {
    pub fn of(table: &Table, layout: &Layout) -> Self {
        let rows = table.rows().skip(layout.first).filter(|it| !it.is_lone());
        let rows = Vec::from_iter(rows.take(SAMPLE));
        let short = rows.iter().filter(|row| {
            let cells = layout.names.iter().map(|it| row.cell(*it));
            cells.flat_map(str::split_whitespace).count() == 1
        });
        let is_category = |column| {
            let cells = rows.iter().map(|row| row.cell(column));
            let cells = Vec::from_iter(cells.filter(|it| !it.is_empty()));
            4 * HashSet::<_>::from_iter(&cells).len() < cells.len()
        };
        Self {
            has_short_names: 4 * short.count() > rows.len(),
            is_category: (0..layout.columns.len()).map(is_category).collect(),
        }
    }
}

impl List {
    /// Whether many in the file have one value of this field, as they do their steward's address.
    fn is_shared(&self, field: &str) -> bool {
        let column = self.columns.get(&field_key(&self.layout, field));
        column.is_some_and(|it| self.contents.is_category[*it])
    }

    /// The person, without the values that many share, such as a landlord's number.
    pub(super) fn own_part(&self, mut person: Person) -> Person {
        person.fields.retain(|field, _| !self.is_shared(field));
        person
    }

    /// What the roster and the row call her, if they may mean two people.
    pub(super) fn doubt(
        &self,
        known: &Listed,
        entry: &Entry,
        after: &Person,
    ) -> Option<[String; 2]> {
        let before = &known.person;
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
        (self.other_name(before, entry, after)).or_else(|| self.other_marks(before, after))
    }

    /// Her fields, but for copies of her groups.
    fn details<'a>(&self, person: &'a Person) -> impl Iterator<Item = (&'a String, &'a String)> {
        (person.fields.iter()).filter(|it| !self.roles.is_shared(&group_key(it.0)))
    }

    /// A field with new words that may be her name, or the part of it that the roster's lacks.
    fn other_name(&self, before: &Person, entry: &Entry, after: &Person) -> Option<[String; 2]> {
        // With no name to compare, any column of words may be the one that says who she is.
        let is_her_name = |it: &String| name_key(it) == name_key(&before.name);
        let is_partial = self.layout.has_name_parts && self.layout.names.len() == 1;
        let is_compared = (!entry.person.name.is_empty() && !is_partial)
            || entry.person.fields.values().any(is_her_name);
        self.details(after).find_map(|(heading, new)| {
            let old = before.fields.get(heading).filter(|it| !it.is_empty());
            let was_known = *new == after.id
                || is_within(new, &before.name)
                || old.map_or(before.fields.values().any(|it| it == new), |it| it == new);
            let is_part = |old: &String| {
                headings::speaks_of_a_name(heading)
                    || (self.contents.has_short_names && may_be_a_part(old) && may_be_a_part(new))
            };
            let is_telling =
                || (!is_compared || old.is_some_and(is_part)) && !headings::is_impersonal(heading);
            (!was_known && is_telling() && may_be_a_name(new)).then(|| {
                let old = old.map_or(before.name.clone(), |it| format!("{heading}: {it}"));
                [old, format!("{heading}: {new}")]
            })
        })
    }

    /// Two things that tell people apart, if both have changed. Any one of them can by itself.
    fn other_marks(&self, before: &Person, after: &Person) -> Option<[String; 2]> {
        let mut changed = self.details(after).filter_map(|(heading, new)| {
            let old = before.fields.get(heading).filter(|it| *it != new)?;
            let ((was, old_key), (is, new_key)) = (mark(old)?, mark(new)?);
            let column = self.columns.get(&field_key(&self.layout, heading))?;
            let is_shared = self.contents.is_category[*column]
                || (is == Mark::Name && headings::is_impersonal(heading));
            let shown = [old, new].map(|it| format!("{heading}: {it}"));
            (was == is && old_key != new_key && !is_shared).then_some((is, shown))
        });
        let (first, one) = changed.next()?;
        let (_, other) = changed.find(|it| it.0 != first || first == Mark::Name)?;
        Some([0, 1].map(|side| format!("{}, {}", one[side], other[side])))
    }
}

/// With a key that is the same for its spellings.
fn mark(value: &str) -> Option<(Mark, String)> {
    match contact_key(value) {
        Some(key) if value.contains('@') => Some((Mark::Email, key)),
        Some(key) => Some((Mark::Phone, key)),
        None => {
            (may_be_a_part(value) && ends_as_a_name(value)).then(|| (Mark::Name, name_key(value)))
        }
    }
}

/// A remark's last word has no capital.
fn ends_as_a_name(value: &str) -> bool {
    !(value.split_whitespace().next_back()).is_some_and(|it| it.chars().all(char::is_lowercase))
}

fn may_be_a_part(value: &str) -> bool {
    value.split_whitespace().count() <= MOST_WORDS
        && !value.contains(|it: char| it.is_numeric() || it == '@')
        && may_be_a_name(value)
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
    words.filter(is_word).count() >= least && !statuses::is_yes_or_no(value)
}
