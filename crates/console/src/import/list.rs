//! Rows as people.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use lantern_agent::{Group, Meaning, Person, Roles, group_key, id_key, name_key};
use string_interner::{DefaultStringInterner, Symbol};

use super::Role;
use super::blocks::{Blocks, Fate, OnRoster};
use super::cut_codes::CutCodes;
use super::edits::Edits;
use super::groups::{self, Spellings};
use super::layout::Layout;
use super::likeness::Contents;
use super::options::Choices;
use super::rows::{Aside, Survey};
use super::shared_groups::SharedGroups;
use super::statuses::{self, Statuses};
use super::table::{Row, Table};
use super::{Doubt, Error, MAX_GROUPS, Options, Report, cell, form, headings, quote};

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
    /// The columns of the id or the name that are kept as fields too.
    pub(super) copied: Vec<usize>,
    pub(super) shared: SharedGroups,
    pub(super) contents: Contents,
    cut_codes: CutCodes,
    edits: Arc<Edits>,
    index: Index,
}

#[derive(Default)]
struct Index {
    spellings: Spellings,
    statuses: Statuses,
    /// Numbered in the file's order.
    ids: DefaultStringInterner,
    /// For each id, the index of its first row.
    first_rows: Vec<u32>,
    /// The later rows of the ids that have any.
    repeats: HashMap<usize, Vec<u32>>,
    /// The number of the first bad row that was skipped.
    bad_row: Option<u32>,
    /// The question about the first skipped row whose opt-out would be lost.
    lost_opt_out: Option<String>,
    /// The first number that a spreadsheet has rounded, in words.
    rounded: Option<String>,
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
        on_roster: OnRoster,
        report: &mut Report,
    ) -> Result<Self, Error> {
        let is_detail = headings::is_detail(&layout.columns[layout.id].heading);
        let mut list = Self {
            copied: Vec::from_iter(is_detail.then_some(layout.id)),
            shared: SharedGroups::default(),
            columns: columns(&layout),
            contents: Contents::of(&table, &layout),
            cut_codes: CutCodes::of(&table, &layout),
            edits: Edits::of(&layout, table.rows().skip(layout.first), on_roster)?.into(),
            roles: roles.clone(),
            table,
            layout,
            options: options.clone(),
            index: Index::default(),
        };
        let (survey, mut answered) = (Survey::of(&list.table, &list.layout), roles.clone());
        let blocks = Blocks::of(&survey, options, on_roster, report)?;
        let index = list.index(&survey, &blocks, known, &mut answered, report)?;
        let settled = (blocks.check(&survey)).and(statuses::check(&report.statuses));
        (list.index, list.roles) = (index, answered);
        if list.index.ids.is_empty() {
            settled?;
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
            let mut noted = std::mem::take(&mut list.roles);
            list.shared =
                SharedGroups::find(&list, &list.index.groups, roles, &mut noted, on_roster)?;
            list.roles = noted;
        }
        for entry in list.entries() {
            let person = match entry {
                Ok(entry) => entry.person,
                // An answer may take away the row that is at fault.
                Err(error) => return settled.and(Err(error)),
            };
            if report.sample.len() < SAMPLE {
                report.sample.push(person.clone());
            }
            for group in person.groups {
                *report.groups.entry(group).or_default() += 1;
            }
        }
        report.people = list.index.ids.len() as u64;
        settled?;
        if let Some(question) = list.index.lost_opt_out.take() {
            return Err(Error::Ambiguous(question));
        }
        // It may stand for a new code, and last month's would then be sent in its place.
        match (list.index.rounded.take()).filter(|_| !options.skip_rounded_numbers) {
            None => Ok(list),
            Some(cell) => Err(Error::Ambiguous(format!(
                "{cell}; export the list again, or choose to skip rounded numbers, so that people \
                 keep the values that they have"
            ))),
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = Result<Entry, Error>> {
        (0..self.index.ids.len()).map(|id| self.entry(id))
    }

    /// Those whose first row opts out. An export says it of each by herself.
    pub(super) fn opted_out(&self) -> impl Iterator<Item = Result<Entry, Error>> {
        let is_out = |it: &usize| {
            !self.layout.is_export && self.index.statuses.opts_out(self.first_row(*it))
        };
        (0..self.index.ids.len())
            .filter(is_out)
            .map(|it| self.entry(it))
    }

    pub(super) fn has(&self, id: &str) -> bool {
        self.index.ids.get(id).is_some()
    }

    /// The index of the person who has this id.
    pub(super) fn find(&self, id: &str) -> Option<usize> {
        self.index.ids.get(id).map(Symbol::to_usize)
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
        (self.describe(row, &self.index)).map_err(|it| Error::BadRow(row.number, it))
    }

    pub(super) fn spellings(&self) -> &Spellings {
        &self.index.spellings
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
    fn index(
        &self,
        survey: &Survey,
        blocks: &Blocks,
        known: &[Group],
        roles: &mut Roles,
        report: &mut Report,
    ) -> Result<Index, Error> {
        let (layout, options) = (&self.layout, &self.options);
        let body = self.table.rows().enumerate().skip(layout.first);
        let mut entries = Vec::new();
        entries.try_reserve(body.len())?;
        for (at, row) in body.filter(|it| survey.aside(it.1).is_none()) {
            survey.check_headings(row)?;
            entries.push((at as u32, blocks.at(at).is_none_or(|it| it.is_read())));
        }
        let rows = (entries.iter()).map(|(at, is_read)| (self.table.row(*at as usize), *is_read));
        let mut index = Index {
            statuses: Statuses::read((layout, self.edits.clone()), rows, options, roles, report)?,
            ..Index::default()
        };
        known.iter().for_each(|it| index.spellings.settle(&it.name));
        let mut stop = None;
        for (at, row) in self.table.rows().enumerate() {
            if at + 1 >= layout.first {
                survey.check_quotes(row)?;
            }
            let mut note = || {
                let id = cell::id(row.cell(layout.id), options.id_digits);
                index.notes.extend(id.ok().map(|id| (id, row.number)));
            };
            // Whether an opt-out in it may never reach the one whose it is.
            let mut is_lost = false;
            let (mut reason, is_bad) = match (survey.aside(row), blocks.at(at)) {
                _ if at + 1 == layout.first => continue,
                (Some(Aside::Title), _) if row.is_lone() => continue,
                (Some(aside), _) => {
                    note();
                    (aside.reason(row), false)
                }
                (_, Some(block)) if !block.is_read() => {
                    if block.fate == Fate::PassedOver {
                        note();
                    }
                    is_lost = true;
                    if block.doubt == Doubt::Width {
                        index.bad_row.get_or_insert(row.number);
                    } else if let Ok(entry) = self.describe(row, &index) {
                        // A former member may still be on the roster.
                        index.note_opt_out(&entry);
                        // Nobody has looked at its id, which may be a member's, mistyped.
                        is_lost = block.fate == Fate::PassedOver;
                    }
                    (block.reason(row), false)
                }
                _ => match survey
                    .flaw(row)
                    .map_or_else(|| self.describe(row, &index), Err)
                {
                    Err(why) => (why, true),
                    Ok(entry) => {
                        self.note_person(row, &entry, &mut index, report);
                        index.add(entry.person, at, known.len() + MAX_GROUPS)?;
                        continue;
                    }
                },
            };
            let is_asked = at >= layout.first || options.header_row.is_none();
            if (is_lost || is_bad) && self.may_opt_out(row, &index) {
                if is_asked && !options.skip_rows.contains(&row.number) {
                    index.lost_opt_out.get_or_insert_with(|| {
                        format!(
                            "row {} may opt someone out, but {reason}; correct it, or opt her out \
                             by hand and skip that row alone",
                            row.number
                        )
                    });
                }
                reason += ", and skipping it loses its opt-out";
            }
            report.skip(|| format!("row {}: {reason}", row.number));
            if is_bad {
                index.bad_row.get_or_insert(row.number);
            }
            if is_bad && is_asked && !options.skip_bad_rows {
                stop.get_or_insert((row.number, reason, 0)).2 += 1;
            }
        }
        match stop {
            None => Ok(index),
            Some((row, reason, 1)) => Err(Error::BadRow(row, reason)),
            Some((row, reason, count)) => Err(Error::BadRow(
                row,
                format!("{reason} (a preview lists all {count} rows that stop the import)"),
            )),
        }
    }

    /// For a row that is skipped. A total may count those who have opted out.
    fn may_opt_out(&self, row: Row, index: &Index) -> bool {
        let width = (self.table.separator).map_or(row.width(), |_| self.layout.columns.len());
        !row.filled().next().is_some_and(form::is_label) && index.statuses.may_opt_out(row, width)
    }

    fn is_fault(&self, row: Row, column: usize) -> bool {
        let cell = row.cell(column);
        match self.edits.is_verbatim(row, column) {
            true => cell::is_marked_fault(cell),
            false => cell::is_fault(cell) || self.cut_codes.has(column, cell),
        }
    }

    /// For the report, of a cell that says nothing.
    pub(super) fn describe_unread(&self, row: Row, column: usize) -> String {
        let heading = quote(&self.layout.columns[column].heading);
        let fault = cell::fault(row.cell(column));
        format!("row {}: {heading} is {fault}", row.number)
    }

    fn note_person(&self, row: Row, entry: &Entry, index: &mut Index, report: &mut Report) {
        let person = &entry.person;
        for column in &entry.unread {
            report.unread.add(|| self.describe_unread(row, *column));
            let cell = row.cell(*column);
            let is_rounded = cell::is_rounded(cell) || self.cut_codes.has(*column, cell);
            if index.rounded.is_none() && is_rounded {
                index.rounded = Some(self.describe_unread(row, *column));
            }
        }
        report.repeats += u64::from(index.ids.get(&person.id).is_some());
        index.note_opt_out(entry);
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
            _ if self.is_fault(row, column) => "",
            _ if self.edits.is_verbatim(row, column) => row.cell(column),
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

    fn describe(&self, row: Row, index: &Index) -> Result<Entry, String> {
        let (layout, is_exported) = (&self.layout, row.is_exported());
        let (columns, names) = (&layout.columns, layout.names_in(row));
        let is_unread = |it: &usize| columns[*it].role != Role::Skip && self.is_fault(row, *it);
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
            _ if row.cell(layout.id).is_empty() => {
                return Err(format!("it has no {}", quote(&columns[layout.id].heading)));
            }
            (id, None) if is_exported && !id.is_empty() => id.into(),
            _ if self.cut_codes.has(layout.id, row.cell(layout.id)) => {
                return Err(format!("its id is {}", cell::fault(row.cell(layout.id))));
            }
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
            groups: self.all_groups(groups, &index.spellings),
            id,
        };
        person.check().map_err(|error| error.to_string())?;
        Ok(Entry {
            person,
            opted_out: index.statuses.opts_out(row),
            is_name_unread: names.iter().any(|it| unread.contains(it)),
            unread,
        })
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
    fn note_opt_out(
        &mut self,
        Entry {
            person, opted_out, ..
        }: &Entry,
    ) {
        if *opted_out {
            let names = self.opt_outs.entry(id_key(&person.id)).or_default();
            names.insert(name_key(&person.name));
        }
    }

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
