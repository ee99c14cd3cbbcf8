//! Rows as people.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use lantern_agent::{Group, Meaning, Person, Roles, group_key, id_key, name_key};
use string_interner::{DefaultStringInterner, Symbol};

use super::Role;
use super::groups::{self, Spellings};
use super::layout::Layout;
use super::likeness::Contents;
use super::options::Choices;
use super::rows::{Kind, Survey};
use super::table::{Row, Table};
use super::{Error, MAX_GROUPS, Options, Report, cell, consent, headings, quote};

const SAMPLE: usize = 5;

/// The people in a file. Each is put together from the table when asked for.
pub struct List {
    table: Table,
    pub(super) layout: Layout,
    pub(super) options: Options,
    /// What headings stand for once this file is imported.
    pub(super) roles: Roles,
    /// The columns that replace a field, by [`field_key`]. That of the id, say, leaves none.
    pub(super) columns: HashMap<String, usize>,
    /// The columns of the id, the name or groups that are kept as fields too.
    pub(super) copied: Vec<usize>,
    pub(super) contents: Contents,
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
    /// The keys of the names of those who opt out, by [`id_key`].
    opt_outs: HashMap<String, BTreeSet<String>>,
    /// The keys of the groups that each column gives.
    groups: HashMap<usize, BTreeSet<String>>,
}

/// What the file says of one person.
pub struct Entry {
    /// With no blank field.
    pub person: Person,
    pub opted_out: bool,
    /// The columns whose cells hold a spreadsheet's fault, and so say nothing.
    pub(super) unread: Vec<usize>,
    /// The columns of the name, or of what stands in for it, are among them.
    pub(super) is_name_unread: bool,
}

impl List {
    pub(super) fn gather(
        table: Table,
        layout: Layout,
        Choices { options, roles, .. }: Choices,
        known: &[Group],
        report: &mut Report,
    ) -> Result<Self, Error> {
        let is_detail = headings::is_detail(&layout.columns[layout.id].heading);
        let mut list = Self {
            copied: Vec::from_iter(is_detail.then_some(layout.id)),
            columns: columns(&layout),
            contents: Contents::of(&table, &layout),
            roles: roles.clone(),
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
        if !list.layout.is_export {
            (list.index.ids.iter()).for_each(|(_, id)| list.roles.numbers.add(id));
            let known = BTreeSet::from_iter(known.iter().map(|it| group_key(&it.name)));
            list.layout.note_roles(&mut list.roles, |column| {
                let given = list.index.groups.get(&column).cloned().unwrap_or_default();
                match roles
                    .find(&list.layout.columns[column].heading)
                    .map(|it| &it.meaning)
                {
                    Some(Meaning::Groups(earlier)) => &(earlier & &known) | &given,
                    _ => given,
                }
            });
            super::movers::note_headings(&mut list, roles, &known);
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

    /// The first row of the person at this index.
    pub(super) fn first_row(&self, index: usize) -> Row<'_> {
        self.table.row(self.index.first_rows[index] as usize)
    }

    pub(super) fn later_rows(&self, index: usize) -> impl Iterator<Item = Row<'_>> {
        let later = self.index.repeats.get(&index).into_iter().flatten();
        later.map(|it| self.table.row(*it as usize))
    }

    /// What one row says by itself.
    pub(super) fn read(&self, row: Row) -> Result<Entry, Error> {
        (self.describe(row, self.spellings())).map_err(|it| Error::BadRow(row.number, it))
    }

    pub(super) fn spellings(&self) -> &Spellings {
        &self.index.spellings
    }

    /// Whether another column gives one of its groups too, as "Block" and "Floor" may both give "1".
    /// Her groups then do not say what she had under each.
    pub(super) fn shares_a_group(&self, column: usize) -> bool {
        let (all, heading) = (&self.index.groups, &self.layout.columns[column].heading);
        let mut others = all.iter().filter(|it| *it.0 != column);
        let given = all.get(&column).filter(|_| !headings::is_groups(heading));
        given.is_some_and(|given| others.any(|it| !it.1.is_disjoint(given)))
    }

    pub(super) fn note_with(&self, id: &str) -> Option<u32> {
        self.index.notes.get(id).copied()
    }

    pub(super) fn skipped_bad_row(&self) -> Option<u32> {
        self.index.bad_row
    }

    /// Whether a row opts out under some spelling of this id.
    pub(super) fn has_opt_out_like(&self, id: &str) -> bool {
        !self.index.opt_outs.is_empty() && self.index.opt_outs.contains_key(&id_key(id))
    }

    /// Whether such a row may be hers: it has no other name. An export says it of each by herself.
    pub(super) fn opts_out(&self, person: &Person) -> bool {
        if self.layout.is_export || !self.has_opt_out_like(&person.id) {
            return false;
        }
        let (names, name) = (
            &self.index.opt_outs[&id_key(&person.id)],
            name_key(&person.name),
        );
        name.is_empty() || names.contains(&name) || names.contains("")
    }

    /// Reads on past a row that stops the import, so that she is shown all that one answer settles.
    fn index(&self, known: &[Group], report: &mut Report) -> Result<Index, Error> {
        let (layout, options) = (&self.layout, &self.options);
        let (survey, mut index) = (Survey::of(&self.table, layout, known), Index::default());
        known.iter().for_each(|it| index.spellings.settle(&it.name));
        let mut stop = None;
        for (at, row) in self.table.rows().enumerate() {
            let kind = match (at + 1).cmp(&layout.first) {
                Ordering::Less => survey.kind_above(row),
                Ordering::Equal => survey.check_quotes(row).map(|()| None)?,
                Ordering::Greater => Some(survey.kind(row)?),
            };
            let kind = match kind {
                None => continue,
                Some(Kind::MayBeNote(_) | Kind::Uneven(_)) if options.keep_doubtful_rows => {
                    Kind::Person
                }
                Some(kind) => kind,
            };
            let (is_note, is_asked) = (
                matches!(kind, Kind::Aside(_) | Kind::MayBeNote(_)),
                !matches!(kind, Kind::Aside(_))
                    && (at >= layout.first || options.header_row.is_none()),
            );
            let question = match kind {
                Kind::MayBeNote(_) | Kind::Uneven(_) => Error::DoubtfulRow,
                _ => Error::BadRow,
            };
            let mut reason = match kind {
                Kind::Aside(why) | Kind::MayBeNote(why) | Kind::Uneven(why) | Kind::Bad(why) => why,
                Kind::Person => match self.describe(row, &index.spellings) {
                    Err(why) => why,
                    Ok(entry) => {
                        self.note_person(row, &entry, &mut index, report);
                        index.add(entry.person, at, known.len() + MAX_GROUPS)?;
                        continue;
                    }
                },
            };
            let is_out = |(column, consent): &(usize, _)| {
                consent::has_opted_out(row.cell(*column), *consent) == Some(true)
            };
            if is_asked && layout.consents.iter().any(is_out) {
                reason += ", and skipping it loses its opt-out";
            }
            match is_note {
                true => {
                    let id = cell::id(row.cell(layout.id), options.id_digits);
                    index.notes.extend(id.ok().map(|id| (id, row.number)));
                }
                false => drop(index.bad_row.get_or_insert(row.number)),
            }
            report.skip(|| format!("row {}: {reason}", row.number));
            if is_asked && !options.skip_bad_rows {
                let (_, _, _, count) = stop.get_or_insert((question, row.number, reason, 0));
                *count += 1;
            }
        }
        match stop {
            None => Ok(index),
            Some((question, row, reason, 1)) => Err(question(row, reason)),
            Some((question, row, reason, count)) => Err(question(
                row,
                format!("{reason} (a preview lists all {count} rows that stop the import)"),
            )),
        }
    }

    fn note_person(&self, row: Row, entry: &Entry, index: &mut Index, report: &mut Report) {
        let person = &entry.person;
        for column in &entry.unread {
            let heading = quote(&self.layout.columns[*column].heading);
            let fault = cell::fault(row.cell(*column));
            (report.unread).add(|| format!("row {}: {heading} is {fault}", row.number));
        }
        report.repeats += u64::from(index.ids.get(&person.id).is_some());
        if entry.opted_out {
            let names = index.opt_outs.entry(id_key(&person.id)).or_default();
            names.insert(name_key(&person.name));
        }
        for column in self.layout.with_role(Role::Groups) {
            let given = groups::split(cell::value(row.cell(column)));
            let keys = given.iter().map(|it| group_key(it));
            index.groups.entry(column).or_default().extend(keys);
        }
    }

    /// Blank for a cell that says nothing.
    fn value<'a>(&self, row: Row<'a>, column: usize) -> &'a str {
        let has_groups = self.layout.columns[column].role == Role::Groups;
        match cell::value(row.cell(column)) {
            _ if is_fault(row, column) => "",
            _ if row.is_exported() => row.cell(column),
            value if cell::is_placeholder(value) => "",
            value if has_groups && headings::same(value, "none") => "",
            value => value,
        }
    }

    pub(super) fn groups_in(&self, row: Row, column: usize) -> Vec<String> {
        groups::split(self.value(row, column))
    }

    /// Those that are `given`, and any that everyone is added to, as they are to be spelled.
    pub(super) fn all_groups(
        &self,
        given: impl Iterator<Item = String>,
        spellings: &Spellings,
    ) -> BTreeSet<String> {
        let add_to = self.options.add_to.as_deref().map(str::trim);
        let all = given.chain(add_to.filter(|it| !it.is_empty()).map(str::to_owned));
        all.map(|it| spellings.of(&it)).collect()
    }

    fn describe(&self, row: Row, spellings: &Spellings) -> Result<Entry, String> {
        let (layout, is_exported) = (&self.layout, row.is_exported());
        let (columns, names) = (&layout.columns, layout.names_in(row));
        let is_unread = |it: &usize| columns[*it].role != Role::Skip && is_fault(row, *it);
        let unread = Vec::from_iter((0..columns.len()).filter(is_unread));
        if let Some(column) = unread.iter().find(|it| row.cell(**it) == cell::UNSHOWN) {
            return Err(format!(
                "its {} has a format that cannot be read exactly as the sheet shows it, unless the \
                 file is saved as ods or CSV",
                quote(&columns[*column].heading)
            ));
        }
        let value = |column| self.value(row, column);
        let id = match (value(layout.id), self.options.id_digits) {
            (id, None) if is_exported && !id.is_empty() => id.into(),
            (_, digits) => cell::id(row.cell(layout.id), digits)?,
        };
        let field = |column: &usize| {
            let is_part = layout.has_name_parts
                && columns[*column].role == Role::Name
                && !headings::same(&columns[*column].heading, "name");
            let is_field = columns[*column].role == Role::Field || self.copied.contains(column);
            let is_kept = (is_part || is_field) && !value(*column).is_empty();
            let text = if *column == layout.id {
                &id
            } else {
                value(*column)
            };
            is_kept.then(|| (layout.field_names[*column].clone(), text.into()))
        };
        let groups = layout
            .with_role(Role::Groups)
            .flat_map(|it| self.groups_in(row, it));
        let words = names.iter().flat_map(|it| value(*it).split_whitespace());
        let mut fields: BTreeMap<String, String> = match layout.other_fields.map_or("", value) {
            "" => BTreeMap::new(),
            json => serde_json::from_str(json)
                .map_err(|_| format!("{} is not a JSON object of texts", quote(json)))?,
        };
        fields.extend(self.columns.values().filter_map(field));
        let person = Person {
            name: match names {
                [only] if is_exported => value(*only).into(),
                _ => Vec::from_iter(words).join(" "),
            },
            fields,
            groups: self.all_groups(groups, spellings),
            id,
        };
        person.check().map_err(|error| error.to_string())?;
        let mut opted_out = false;
        for (column, consent) in layout.consents.iter().filter(|it| !unread.contains(&it.0)) {
            let (heading, value) = (&columns[*column].heading, value(*column));
            opted_out |= consent::has_opted_out(value, *consent).ok_or_else(|| {
                let how = match consent {
                    headings::Consent::Status => ", unless you choose that as a field",
                    _ => "",
                };
                let (value, heading) = (quote(value), quote(heading));
                format!("{value} is neither yes nor no, under {heading}{how}")
            })?;
        }
        Ok(Entry {
            person,
            opted_out,
            is_name_unread: names.iter().any(|it| unread.contains(it)),
            unread,
        })
    }
}

fn is_fault(row: Row, column: usize) -> bool {
    match row.is_exported() {
        true => cell::is_marked_fault(row.cell(column)),
        false => cell::is_fault(row.cell(column)),
    }
}

fn columns(layout: &Layout) -> HashMap<String, usize> {
    let names = layout.field_names.iter();
    let keyed = names.map(|it| field_key(layout, it)).zip(0..);
    let replaces = |(_, index): &(String, usize)| match layout.columns[*index].role {
        Role::Id | Role::Name | Role::Groups => !layout.is_export,
        Role::Field => layout.other_fields != Some(*index),
        Role::OptOut | Role::Skip | Role::Undecided => false,
    };
    keyed.filter(replaces).collect()
}

/// A heading that changed case is still the same field, but an export tells such fields apart.
pub(super) fn field_key(layout: &Layout, name: &str) -> String {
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
}
