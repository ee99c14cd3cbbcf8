//! Rows as people, and what each makes of someone who is on the roster already.

use std::collections::{BTreeMap, HashMap};

use lantern_agent::{Group, Person, group_key};
use string_interner::{DefaultStringInterner, Symbol};

use super::Role;
use super::groups::{self, Spellings};
use super::layout::Layout;
use super::names::is_part_of_name;
use super::report::LISTED;
use super::rows::{Kind, Survey};
use super::table::{Row, Table};
use super::{Error, MAX_GROUPS, Options, Repeats, Report, cell, consent, headings, quote};

const SAMPLE: usize = 5;

/// The people in a file. Each is put together from the table when asked for.
pub struct List {
    table: Table,
    pub(super) layout: Layout,
    pub(super) options: Options,
    /// The columns that are kept as merge fields, by [`field_key`].
    fields: HashMap<String, usize>,
    index: Index,
}

#[derive(Default)]
struct Index {
    spellings: Spellings,
    /// Numbered in the file's order.
    ids: DefaultStringInterner,
    /// For each id, the index of its first row.
    first_rows: Vec<u32>,
    /// The later rows of the ids that have any.
    repeats: HashMap<usize, Vec<u32>>,
    /// The number of the first bad row that was skipped.
    bad_row: Option<u32>,
    /// The numbers of rows that were taken for notes, by what each has under the id's heading.
    notes: HashMap<String, u32>,
}

/// What the file says of one person.
pub struct Entry {
    /// With no blank field.
    pub person: Person,
    pub opted_out: bool,
    /// The columns whose cells hold a spreadsheet's fault, and so say nothing.
    unread: Vec<usize>,
    /// The columns of the name, or of what stands in for it, are among them.
    is_name_unread: bool,
}

impl List {
    pub(super) fn gather(
        table: Table,
        layout: Layout,
        options: &Options,
        known: &[Group],
        report: &mut Report,
    ) -> Result<Self, Error> {
        let mut list = Self {
            fields: fields(&layout),
            table,
            layout,
            options: options.clone(),
            index: Index::default(),
        };
        list.index = list.index(known, report)?;
        if list.index.ids.is_empty() {
            return Err(Error::Unreadable(
                "there is nobody below the headings".into(),
            ));
        }
        for entry in list.entries() {
            let person = entry?.person;
            if report.sample.len() < SAMPLE {
                report.sample.push(person.clone());
            }
            for group in person.groups {
                *report.groups.entry(group).or_default() += 1;
            }
        }
        report.people = list.index.ids.len() as u64;
        Ok(list)
    }

    pub fn entries(&self) -> impl Iterator<Item = Result<Entry, Error>> {
        (0..self.index.ids.len()).map(|id| self.entry(id))
    }

    pub(super) fn has(&self, id: &str) -> bool {
        self.index.ids.get(id).is_some()
    }

    pub(super) fn note_with(&self, id: &str) -> Option<u32> {
        self.index.notes.get(id).copied()
    }

    pub(super) fn skipped_bad_row(&self) -> Option<u32> {
        self.index.bad_row
    }

    /// What becomes of someone on the roster. What the file does not say is kept.
    pub fn update(&self, mut known: Person, entry: Entry) -> Person {
        let (person, unread, layout) = (entry.person, entry.unread, &self.layout);
        let is_read = |column: usize| !unread.contains(&column);
        let has_name = !entry.is_name_unread || known.name.is_empty();
        let is_part = |it: &usize| headings::is_name_part(&layout.columns[*it].heading);
        let is_shortened = matches!(&layout.names[..], [only] if is_part(only))
            && is_part_of_name(&person.name, &known.name);
        if (!layout.names.is_empty() || known.name.is_empty()) && has_name && !is_shortened {
            known.name = person.name;
        }
        let mut added = person.fields.clone();
        known.fields.retain(|field, value| {
            let column = self.fields.get(&field_key(layout, field));
            let Some(name) = column
                .filter(|it| is_read(**it))
                .map(|it| &layout.field_names[*it])
            else {
                return true;
            };
            added.remove(name);
            let new = person.fields.get(name).cloned().unwrap_or_default();
            let was_blank = std::mem::replace(value, new).is_empty();
            was_blank || !value.is_empty()
        });
        known.fields.extend(added);
        let mut groups = layout.with_role(Role::Groups).peekable();
        if !self.options.keep_groups && groups.peek().is_some() && groups.all(is_read) {
            known.groups.clear();
        }
        known.groups.extend(person.groups);
        known
    }

    fn index(&self, known: &[Group], report: &mut Report) -> Result<Index, Error> {
        let (survey, mut index) = (Survey::of(&self.table, &self.layout), Index::default());
        known.iter().for_each(|it| index.spellings.settle(&it.name));
        if let Some(header) = self.layout.first.checked_sub(1) {
            survey.check_quotes(self.table.row(header))?;
        }
        for (at, row) in self.table.rows().enumerate().skip(self.layout.first) {
            let reason = match survey.kind(row)? {
                Kind::Aside(reason) => {
                    let id = cell::id(row.cell(self.layout.id), self.options.id_digits);
                    index.notes.extend(id.ok().map(|id| (id, row.number)));
                    reason
                }
                Kind::Bad(reason) => index.skip(row, reason, &self.options)?,
                Kind::Person => match self.describe(row, &index.spellings) {
                    Err(reason) => index.skip(row, reason, &self.options)?,
                    Ok(entry) => {
                        for column in &entry.unread {
                            let heading = quote(&self.layout.columns[*column].heading);
                            let fault = cell::fault(row.cell(*column));
                            (report.unread)
                                .add(|| format!("row {}: {heading} is {fault}", row.number));
                        }
                        report.repeats += u64::from(index.ids.get(&entry.person.id).is_some());
                        index.add(entry.person, at, known.len() + MAX_GROUPS)?;
                        continue;
                    }
                },
            };
            report.skipped += 1;
            if report.skipped_because.len() < LISTED {
                (report.skipped_because).push(format!("row {}: {reason}", row.number));
            }
        }
        Ok(index)
    }

    fn describe(&self, row: Row, spellings: &Spellings) -> Result<Entry, String> {
        let (layout, is_exported) = (&self.layout, row.is_exported());
        let (columns, names) = (&layout.columns, layout.names_in(row));
        let is_fault = match is_exported {
            true => cell::is_marked_fault,
            false => cell::is_fault,
        };
        let is_unread = |it: &usize| columns[*it].role != Role::Skip && is_fault(row.cell(*it));
        let unread = Vec::from_iter((0..columns.len()).filter(is_unread));
        let value = |column: usize| match cell::value(row.cell(column)) {
            _ if unread.binary_search(&column).is_ok() => "",
            _ if is_exported => row.cell(column),
            value if cell::is_placeholder(value) => "",
            value if columns[column].role == Role::Groups && headings::same(value, "none") => "",
            value => value,
        };
        let id = match (value(layout.id), self.options.id_digits) {
            (id, None) if is_exported && !id.is_empty() => id.into(),
            (_, digits) => cell::id(row.cell(layout.id), digits)?,
        };
        let groups_in = |column| groups::split(value(column)).map(|it| spellings.of(&it));
        let field = |column: &usize| {
            let value = match columns[*column].role {
                Role::Id => id.clone(),
                Role::Groups => Vec::from_iter(groups_in(*column)).join(", "),
                _ => value(*column).into(),
            };
            (!value.is_empty()).then(|| (layout.field_names[*column].clone(), value))
        };
        let add_to = self.options.add_to.as_deref().map(str::trim);
        let add_to = add_to
            .filter(|it| !it.is_empty())
            .map(|it| spellings.of(it));
        let groups = self.layout.with_role(Role::Groups).flat_map(groups_in);
        let words = names.iter().flat_map(|it| value(*it).split_whitespace());
        let mut fields: BTreeMap<String, String> = match layout.other_fields.map_or("", value) {
            "" => BTreeMap::new(),
            json => serde_json::from_str(json)
                .map_err(|_| format!("{} is not a JSON object of texts", quote(json)))?,
        };
        fields.extend(self.fields.values().filter_map(field));
        let person = Person {
            name: match names {
                [only] if is_exported => value(*only).into(),
                _ => Vec::from_iter(words).join(" "),
            },
            fields,
            groups: groups.chain(add_to).collect(),
            id,
        };
        person.check().map_err(|error| error.to_string())?;
        let mut opted_out = false;
        for (column, consent) in &self.layout.consents {
            let (heading, value) = (&columns[*column].heading, value(*column));
            opted_out |= consent::has_opted_out(value, *consent).ok_or_else(|| {
                format!(
                    "{} is neither yes nor no, under {}",
                    quote(value),
                    quote(heading)
                )
            })?;
        }
        Ok(Entry {
            person,
            opted_out,
            is_name_unread: names.iter().any(|it| unread.contains(it)),
            unread,
        })
    }

    /// One person's rows add up: groups are joined, and a blank gives way to a value.
    pub(super) fn entry(&self, id: usize) -> Result<Entry, Error> {
        let row = |index: &u32| self.table.row(*index as usize);
        let describe = |row: Row| {
            let entry = self.describe(row, &self.index.spellings);
            entry.map_err(|it| Error::BadRow(row.number, it))
        };
        let first = row(&self.index.first_rows[id]);
        let mut entry = describe(first)?;
        let Some(repeats) = self.index.repeats.get(&id) else {
            return Ok(entry);
        };
        let mut joined = BTreeMap::<&String, Vec<String>>::new();
        for row in [first].into_iter().chain(repeats.iter().map(row)) {
            let mut more = describe(row)?;
            let names = [&entry.person.name, &more.person.name].map(|it| group_key(it));
            if names[0] != names[1] && !names.contains(&String::new()) {
                // They may be two tenants, so the loser leaves only a wish not to be sent to.
                let opted_out = entry.opted_out || more.opted_out;
                (entry.opted_out, more.opted_out) = (opted_out, opted_out);
                match self.options.repeats {
                    Some(Repeats::First) => continue,
                    Some(Repeats::Last) => {
                        entry = describe(row)?;
                        joined.clear();
                    }
                    None => {}
                }
            }
            for column in self.layout.with_role(Role::Groups) {
                let heading = &self.layout.field_names[column];
                let list = joined.entry(heading).or_default();
                let value = more.person.fields.remove(heading);
                list.extend(value.filter(|it| list.len() < SAMPLE && !list.contains(it)));
            }
            entry
                .absorb(more, self.options.repeats)
                .map_err(|[one, other]| {
                    Error::Ambiguous(format!(
                        "rows {} and {} both have the id {}, with {} in one and {} in the other; \
                     correct that, or choose which of the repeats wins",
                        first.number,
                        row.number,
                        quote(&entry.person.id),
                        quote(&one),
                        quote(&other),
                    ))
                })?;
        }
        let joined = joined.into_iter().filter(|it| !it.1.is_empty());
        (entry.person.fields)
            .extend(joined.map(|(heading, list)| (heading.clone(), list.join(", "))));
        Ok(entry)
    }
}

/// Every column that is not left out, unless `{{id}}`, `{{name}}` or `{{groups}}` gives it already.
fn fields(layout: &Layout) -> HashMap<String, usize> {
    let keyed = layout
        .field_names
        .iter()
        .map(|it| field_key(layout, it))
        .zip(0..);
    let is_field = |(key, index): &(String, usize)| match layout.columns[*index].role {
        Role::Id => key != "id" && key != "name",
        Role::Name => key != "name",
        Role::Groups => key != "groups",
        Role::Field => layout.other_fields != Some(*index),
        Role::OptOut | Role::Skip => false,
    };
    keyed.filter(is_field).collect()
}

/// A heading that changed case is still the same field, but an export tells such fields apart.
fn field_key(layout: &Layout, name: &str) -> String {
    match layout.is_export {
        true => name.into(),
        false => group_key(name),
    }
}

impl Index {
    fn add(&mut self, person: Person, row: usize, most_groups: usize) -> Result<(), Error> {
        person
            .groups
            .iter()
            .for_each(|it| self.spellings.settle(it));
        if self.spellings.count() > most_groups {
            return Err(Error::Ambiguous(format!(
                "this makes more than {MAX_GROUPS} groups; choose another column for groups"
            )));
        }
        match self.ids.get_or_intern(person.id).to_usize() {
            id if id < self.first_rows.len() => {
                self.repeats.entry(id).or_default().push(row as u32)
            }
            _ => self.first_rows.push(row as u32),
        }
        Ok(())
    }

    /// Gives the reason back, if bad rows may be skipped.
    fn skip(&mut self, row: Row, reason: String, options: &Options) -> Result<String, Error> {
        self.bad_row.get_or_insert(row.number);
        match options.skip_bad_rows {
            true => Ok(reason),
            false => Err(Error::BadRow(row.number, reason)),
        }
    }
}

impl Entry {
    /// Fails with two values that disagree.
    fn absorb(&mut self, more: Self, repeats: Option<Repeats>) -> Result<(), [String; 2]> {
        let settle = |kept: &mut String, new: String| {
            match repeats {
                _ if new.is_empty() || *kept == new => {}
                _ if kept.is_empty() || repeats == Some(Repeats::Last) => *kept = new,
                Some(_) => {}
                None => return Err([kept.clone(), new]),
            }
            Ok(())
        };
        self.opted_out |= more.opted_out;
        self.is_name_unread &= more.is_name_unread;
        self.unread.retain(|it| more.unread.contains(it));
        self.person.groups.extend(more.person.groups);
        settle(&mut self.person.name, more.person.name)?;
        for (field, value) in more.person.fields {
            settle(self.person.fields.entry(field).or_default(), value)?;
        }
        Ok(())
    }
}
