//! Rows as people: which rows describe nobody, and which describe the same person.

use std::collections::HashMap;

use lantern_agent::{Group, Person};
use string_interner::{DefaultStringInterner, Symbol};

use super::groups::{self, Spellings};
use super::layout::{Layout, Role};
use super::table::{Row, Table};
use super::{Error, MAX_GROUPS, Options, Repeats, Report, quote};

const SHOWN: usize = 5;
/// How rows that sum up a list begin.
const TOTALS: [&str; 4] = ["total", "totals", "subtotal", "grand total"];

/// The people in a file. Each is put together from the table when asked for.
pub struct List {
    table: Table,
    layout: Layout,
    options: Options,
    spellings: Spellings,
    /// Numbered in the file's order.
    ids: DefaultStringInterner,
    /// For each id, the index of its first row.
    first_rows: Vec<u32>,
    /// The later rows of the ids that have any.
    repeats: HashMap<usize, Vec<u32>>,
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
            table,
            layout,
            options: options.clone(),
            spellings: Spellings::default(),
            ids: DefaultStringInterner::new(),
            first_rows: Vec::new(),
            repeats: HashMap::new(),
        };
        known.iter().for_each(|it| list.spellings.settle(&it.name));
        let end = list.table.rows().len();
        for index in list.layout.first..end {
            let row = list.table.row(index);
            let number = row.number;
            let reason = match (list.is_furniture(row), list.describe(row)) {
                (true, _) => "it is a heading or a total".into(),
                (false, Ok(person)) => {
                    report.repeats += u64::from(list.has(&person.id));
                    list.add(person, index, known.len() + MAX_GROUPS)?;
                    continue;
                }
                (false, Err(reason)) if list.options.skip_bad_rows => reason,
                (false, Err(reason)) => return Err(Error::BadRow(number, reason)),
            };
            report.skipped += 1;
            if report.skipped_because.len() < SHOWN {
                report
                    .skipped_because
                    .push(format!("row {number}: {reason}"));
            }
        }
        list.summarize(report)?;
        Ok(list)
    }

    /// A field whose cell is blank is there, and empty.
    pub fn people(&self) -> impl Iterator<Item = Result<Person, Error>> {
        (0..self.ids.len()).map(|id| self.combine(id))
    }

    pub(super) fn has(&self, id: &str) -> bool {
        self.ids.get(id).is_some()
    }

    /// What becomes of someone on the roster. What the file has no column for is kept.
    pub(super) fn update(&self, mut known: Person, listed: Person) -> Person {
        if !self.layout.names.is_empty() {
            known.name = listed.name;
        }
        // A heading that changed case is still the same field.
        let spelling = |field: &String| (field.to_lowercase(), field.clone());
        let mut old = HashMap::<_, _>::from_iter(known.fields.keys().map(spelling));
        for (field, value) in listed.fields {
            let field = old.remove(&field.to_lowercase()).unwrap_or(field);
            known.fields.insert(field, value);
        }
        known.fields.retain(|_, value| !value.is_empty());
        if !self.options.keep_groups && self.layout.with_role(Role::Groups).next().is_some() {
            known.groups.clear();
        }
        known.groups.extend(listed.groups);
        known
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

    fn summarize(&self, report: &mut Report) -> Result<(), Error> {
        if self.ids.is_empty() {
            return Err(Error::Unreadable(
                "there is nobody below the headings".into(),
            ));
        }
        for person in self.people() {
            let person = person?;
            if report.sample.len() < SHOWN {
                report.sample.push(person.clone());
            }
            for group in person.groups {
                *report.groups.entry(group).or_default() += 1;
            }
        }
        report.people = self.ids.len() as u64;
        Ok(())
    }

    /// The headings again, as where lists were pasted together, or a line of totals.
    fn is_furniture(&self, row: Row) -> bool {
        let id = row.cell(self.layout.id);
        let header = self
            .layout
            .first
            .checked_sub(1)
            .map(|it| self.table.row(it));
        let label = row.filled().next().unwrap_or_default();
        let words = label
            .split(|it: char| it == ':' || it.is_ascii_digit())
            .next();
        let is_total = |total: &&str| words.is_some_and(|it| it.trim().eq_ignore_ascii_case(total));
        header.is_some_and(|header| !id.is_empty() && header.cell(self.layout.id) == id)
            || (TOTALS.iter().any(is_total) && (id.is_empty() || id == label))
    }

    fn describe(&self, row: Row) -> Result<Person, String> {
        let Layout { columns, names, .. } = &self.layout;
        self.check_alignment(row)?;
        let words = names.iter().flat_map(|it| row.cell(*it).split_whitespace());
        let field = |it: usize| (columns[it].heading.clone(), row.cell(it).into());
        let groups = self.layout.with_role(Role::Groups);
        let groups = groups.flat_map(|it| groups::split(row.cell(it)));
        let add_to = self.options.add_to.as_deref().map(str::trim);
        let groups = groups.chain(add_to.filter(|it| !it.is_empty()));
        let person = Person {
            id: self.id(row)?,
            name: Vec::from_iter(words).join(" "),
            fields: self.layout.with_role(Role::Field).map(field).collect(),
            groups: groups.map(|it| self.spellings.of(it)).collect(),
        };
        person.check().map_err(|error| error.to_string())?;
        Ok(person)
    }

    fn check_alignment(&self, row: Row) -> Result<(), String> {
        let (Some(separator), width) = (self.table.separator, self.layout.columns.len()) else {
            return Ok(());
        };
        let swallowed = |cell: &&str| cell.contains('\n') && cell.contains(separator);
        if (width..row.width()).any(|it| !row.cell(it).is_empty()) {
            Err(format!(
                "it has more cells than headings, as when a value with {separator:?} is not in quotes"
            ))
        } else if row.width() == 1 && width > 1 {
            Err(format!(
                "{} is alone on its line, so it may be a note",
                quote(row.cell(0))
            ))
        } else if let Some(name) = self
            .layout
            .names
            .iter()
            .map(|it| row.cell(*it))
            .find(swallowed)
        {
            Err(format!(
                "a stray quotation mark joins several rows at {}",
                quote(name)
            ))
        } else {
            Ok(())
        }
    }

    fn id(&self, row: Row) -> Result<String, String> {
        let id = row.cell(self.layout.id);
        // Exports write 007 as ="007" or '007 to keep its zeros, and some write 7 as 7.0.
        let formula = id.strip_prefix("=\"").and_then(|it| it.strip_suffix('"'));
        let number = id.strip_prefix('\'').or(id.strip_suffix(".0"));
        let id = formula.or(number.filter(|it| is_number(it))).unwrap_or(id);
        let is_error = id.starts_with('#') && (id.ends_with(['!', '?']) || id == "#N/A");
        match self.options.id_digits {
            _ if id.is_empty() => Err(format!(
                "it has no {}",
                quote(&self.layout.columns[self.layout.id].heading)
            )),
            _ if is_error => Err(format!("its id is the spreadsheet error {}", quote(id))),
            _ if id.contains("E+") && id.replace(',', ".").parse::<f64>().is_ok() => Err(format!(
                "a spreadsheet has rounded its id to {}, as it does unless the column is text",
                quote(id)
            )),
            Some(digits) if is_number(id) => Ok(with_digits(id, digits.into())),
            _ => Ok(id.into()),
        }
    }

    /// One person's rows add up: groups are joined, and a blank gives way to a value.
    fn combine(&self, id: usize) -> Result<Person, Error> {
        let row = |index: &u32| self.table.row(*index as usize);
        let describe = |row: Row| {
            self.describe(row)
                .map_err(|it| Error::BadRow(row.number, it))
        };
        let first = row(&self.first_rows[id]);
        let mut person = describe(first)?;
        for row in self.repeats.get(&id).into_iter().flatten().map(row) {
            let more = describe(row)?;
            person.groups.extend(more.groups);
            let kept = [&mut person.name]
                .into_iter()
                .chain(person.fields.values_mut());
            for (kept, new) in kept.zip([more.name].into_iter().chain(more.fields.into_values())) {
                match self.options.repeats {
                    _ if new.is_empty() || *kept == new => {}
                    repeats if kept.is_empty() || repeats == Some(Repeats::Last) => *kept = new,
                    Some(_) => {}
                    None => {
                        return Err(Error::Ambiguous(format!(
                            "rows {} and {} both have the id {}, with {} in one and {} in the other; \
                             correct that, or choose which of the repeats wins",
                            first.number,
                            row.number,
                            quote(&person.id),
                            quote(kept),
                            quote(&new),
                        )));
                    }
                }
            }
        }
        Ok(person)
    }
}

pub fn is_number(id: &str) -> bool {
    !id.is_empty() && id.bytes().all(|it| it.is_ascii_digit())
}

pub fn with_digits(number: &str, digits: usize) -> String {
    format!("{:0>1$}", number.trim_start_matches('0'), digits.max(1))
}
