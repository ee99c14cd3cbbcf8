//! With the wrong column taken for ids, people would get each other's details or be added again.
//!
//! So unless the organizer names the column, each row must be shown to be about whoever has its id,
//! or about someone who is not on the roster. A doubt is a question.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use lantern_agent::{Agent, Person, Roles, group_key, is_within, name_key};

use super::assigned::Source;
use super::others::own_value;
use super::roster::SLICE;
use super::{Entry, Error, List, Report, Role, cell, headings, quote};

/// Of so many newcomers, every cell is looked for among the roster's ids.
const SAMPLE: usize = 200;

struct Check<'a> {
    list: &'a List,
    earlier: &'a Roles,
    /// The key of the column's heading.
    key: String,
    /// Those of the other headings that ids have come from.
    other_keys: Vec<String>,
    /// Those of them that gave only some people's.
    partial_keys: Vec<String>,
    /// Everyone's id came from under this heading, unless her details say otherwise.
    is_rosters: bool,
    /// No list has given ids yet, and the heading is a plain one for them.
    is_first: bool,
    /// The index of a newcomer, by the hash of a column and her cell in it, or of `None` and her name.
    newcomers: HashMap<u64, u32>,
    hasher: RandomState,
}

pub async fn check(
    agent: &Agent,
    list: &List,
    earlier: &Roles,
    report: &mut Report,
) -> Result<(), Error> {
    let layout = &list.layout;
    if list.options.id.is_some() || layout.is_export {
        return Ok(());
    }
    let heading = &layout.columns[layout.id].heading;
    let key = group_key(heading);
    let is_remembered = layout.sources[layout.id] == Source::Remembered;
    let (own, others): (Vec<_>, Vec<_>) = earlier.of_ids().partition(|it| it.key == key);
    // Under a heading that is a field too, those who came by it have a copy of their id.
    let is_rosters = own.iter().any(|it| !it.is_field)
        && layout.header_row > 0
        && (is_remembered || others.iter().all(|it| it.is_field));
    let is_first = own.is_empty() && others.is_empty() && headings::is_for_ids(heading);
    let mut it = Check {
        other_keys: others.iter().map(|it| it.key.clone()).collect(),
        partial_keys: (others.iter().filter(|it| it.is_field))
            .map(|it| it.key.clone())
            .collect(),
        newcomers: HashMap::new(),
        hasher: RandomState::new(),
        list,
        earlier,
        key,
        is_rosters,
        is_first,
    };
    let takes_newcomers = is_remembered || is_rosters || is_first;
    let Some(doubt) = it.doubt(agent, takes_newcomers).await? else {
        return Ok(());
    };
    report.columns[layout.id].role = Role::Undecided;
    Err(Error::Ambiguous(format!(
        "{} may not be the column of the roster's ids, since {doubt}; choose the id column",
        quote(heading)
    )))
}

impl Check<'_> {
    async fn doubt(
        &mut self,
        agent: &Agent,
        takes_newcomers: bool,
    ) -> Result<Option<String>, Error> {
        let (list, columns) = (self.list, &self.list.layout.columns);
        let may_have_ids = Vec::from_iter(columns.iter().enumerate().map(|(index, it)| {
            index == list.layout.id
                || headings::usual_id_rank(&it.heading).is_some()
                || self.other_keys.contains(&group_key(&it.heading))
        }));
        let (mut entries, mut index) = (list.entries().peekable(), 0);
        let (mut first, mut count) = (None, 0);
        while entries.peek().is_some() {
            let slice: Vec<Entry> = entries.by_ref().take(SLICE).collect::<Result<_, _>>()?;
            let ids = slice.iter().map(|it| it.person.id.clone()).collect();
            for (known, Entry { person, .. }) in agent.details(ids).await?.into_iter().zip(slice) {
                let row = list.first_row(index);
                match known {
                    Some(known) if self.is_about(&known.person, &person) => {}
                    Some(known) => {
                        let (row, who) = (row.number, called(&known.person));
                        return Ok(Some(format!("nothing shows that row {row} is about {who}")));
                    }
                    None => {
                        let looked =
                            (0..columns.len()).filter(|it| count < SAMPLE || may_have_ids[*it]);
                        let cells = looked.map(|it| (Some(it), cell::value(row.cell(it))));
                        for (column, value) in cells.chain([(None, &*person.name)]) {
                            let hash = self.hash(column, value);
                            self.newcomers.try_reserve(1)?;
                            self.newcomers.extend(hash.map(|it| (it, index as u32)));
                        }
                        first.get_or_insert(person.id);
                        count += 1;
                    }
                }
                index += 1;
            }
        }
        let Some(first) = first else {
            return Ok(None);
        };
        let mut next = Some(0);
        while let Some(from) = next {
            let others;
            (others, next) = list.others(agent, from).await?;
            for other in others {
                if let Some(doubt) = self.comes_again(&other, &may_have_ids)? {
                    return Ok(Some(doubt));
                }
            }
        }
        Ok(
            (!takes_newcomers)
                .then(|| format!("nobody on the roster has the id {}", quote(&first))),
        )
    }

    /// Whether her id is known to be from under this heading.
    fn came_by_it(&self, person: &Person) -> bool {
        let is_copy = |value: &String| name_key(value) == name_key(&person.id);
        let came_by = |key: &String| own_value(person, key).is_some_and(is_copy);
        match own_value(person, &self.key) {
            Some(value) => is_copy(value),
            // Had a column such as "Flat" given her id, she would have a copy.
            None if headings::is_detail(&self.key) && !person.id.contains('@') => false,
            None => self.is_rosters && !self.partial_keys.iter().any(came_by),
        }
    }

    /// Whether the row with her id is about her, or about her successor, who is asked about later.
    fn is_about(&self, known: &Person, row: &Person) -> bool {
        let is_shown = || match is_named_alike(known, row) {
            Some(is_alike) => is_alike || self.is_first,
            // A number that she typed may be a flat's, and match a member's by chance.
            None => self.is_first && known.id.contains(char::is_alphabetic),
        };
        let has_value = own_value(known, &self.key).is_some();
        if row.name.is_empty() && !has_value && self.earlier.numbers.lacks(&known.id) {
            return false;
        }
        self.came_by_it(known) || (!has_value && is_shown())
    }

    /// Why someone whose id is not in the file may be one of its newcomers.
    fn comes_again(&self, known: &Person, may_have_ids: &[bool]) -> Result<Option<String>, Error> {
        let (layout, is_stranger) = (&self.list.layout, !self.came_by_it(known));
        let find = |column, value: &str| {
            let index = self.newcomers.get(&self.hash(column, value)?)?;
            Some(*index as usize)
        };
        let may_be = |index| {
            let row = self.list.first_row(index).number;
            format!("row {row} may be about {}", called(known))
        };
        for column in (0..layout.columns.len()).filter(|it| *it != layout.id) {
            let Some(index) = find(Some(column), &known.id) else {
                continue;
            };
            let is_alike = is_named_alike(known, &self.list.entry(index)?.person);
            if is_alike.unwrap_or(is_stranger && (may_have_ids[column] || self.is_first)) {
                let heading = quote(&layout.columns[column].heading);
                return Ok(Some(format!(
                    "{}, whose id is under {heading}",
                    may_be(index)
                )));
            }
        }
        let by_value = own_value(known, &self.key).and_then(|it| find(Some(layout.id), it));
        let index = by_value.or_else(|| find(None, &known.name));
        Ok(index.filter(|_| is_stranger).map(may_be))
    }

    fn hash(&self, column: Option<usize>, value: &str) -> Option<u64> {
        (!value.is_empty()).then(|| self.hasher.hash_one((column, name_key(value))))
    }
}

/// `None` unless both have names.
fn is_named_alike(one: &Person, other: &Person) -> Option<bool> {
    let (one, other) = (&one.name, &other.name);
    (!one.is_empty() && !other.is_empty()).then(|| is_within(one, other) || is_within(other, one))
}

fn called(person: &Person) -> String {
    match &*person.name {
        "" => quote(&person.id),
        name => format!("{} ({})", quote(name), quote(&person.id)),
    }
}
