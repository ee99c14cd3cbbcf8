//! Which row has the headings, and what each column means.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use lantern_agent::{EXPORT_HEADINGS, group_key};

use super::cell::{self, FAULT_MARK};
use super::headings::{self, Consent, id_rank, same};
use super::table::{Row, STATUS_HEADING, Table};
use super::{Column, Role};
use super::{Error, Options, Report, TOP_ROWS, quote};

/// The roles of the [`EXPORT_HEADINGS`]. An export's other columns are fields, whatever they are called.
const EXPORTED: [Role; 6] = [
    Role::Id,
    Role::Name,
    Role::Groups,
    Role::OptOut,
    Role::Skip,
    Role::Field,
];

pub struct Layout {
    /// The index of the first row below the headings.
    pub first: usize,
    pub header_row: u32,
    pub columns: Vec<Column>,
    /// The columns as far as the last that has a heading.
    pub headed: usize,
    pub id: usize,
    /// In the order in which they are joined.
    pub names: Vec<usize>,
    /// For a row that has nothing in those, such as a household's. The first that is filled counts.
    pub spare_names: Vec<usize>,
    /// The file is the agent's own export, whose headings are exactly the names of fields.
    pub is_export: bool,
    /// Each column's name as a field.
    pub field_names: Vec<String>,
    /// An export's column of the fields that have none of their own.
    pub other_fields: Option<usize>,
    /// The columns that can say that someone has opted out.
    pub consents: Vec<(usize, Consent)>,
}

/// The fullest row near the top that has the id column's heading.
pub fn row_with_id<'a>(table: &'a Table, options: &Options) -> Option<Row<'a>> {
    let rank = |row: &Row| row.filled().filter_map(|it| id_rank(it, options)).min();
    let top = table
        .rows()
        .take(TOP_ROWS)
        .filter(|row| rank(row).is_some());
    top.min_by_key(|row| (Reverse(row.filled().count()), rank(row)))
}

impl Layout {
    pub fn find(table: &Table, options: &Options, report: &mut Report) -> Result<Self, Error> {
        let header = header(table, options)?;
        report.header_row = header.map_or(0, |row| row.number);
        let above = |row: &Row| row.number <= report.header_row;
        let first = table.rows().take_while(above).count();
        report.columns = columns(table, header, first);
        let columns = &mut report.columns;
        let export = header.filter(|row| row.filled().any(|it| it == STATUS_HEADING));
        let mut field_names = Vec::from_iter(columns.iter().map(|it| it.heading.clone()));
        let (names, other_fields) = match export {
            Some(header) => read_export(header, columns, &mut field_names),
            None => (guess(columns, options), None),
        };
        let names = assign(columns, names, options)?;
        let ids = Vec::from_iter((0..columns.len()).filter(|it| columns[*it].role == Role::Id));
        let [id] = ids[..] else {
            return Err(Error::Ambiguous(format!(
                "choose the id column, which tells people apart (a member number, say), from {}",
                list_headings(columns)
            )));
        };
        let consent = |(index, column): (usize, &Column)| match (
            column.role,
            headings::consent(&column.heading),
        ) {
            (Role::OptOut, consent) => Some((index, consent.unwrap_or(Consent::OptOut))),
            (Role::Field, Some(Consent::Status)) if export.is_none() => {
                Some((index, Consent::Status))
            }
            _ => None,
        };
        let is_spare = |it: &usize| columns[*it].role == Role::Field && export.is_none();
        let rank = |it: usize| Some((headings::spare_name_rank(&columns[it].heading)?, it));
        let spare_names = BTreeSet::from_iter((0..columns.len()).filter(is_spare).filter_map(rank));
        Ok(Self {
            first,
            header_row: report.header_row,
            columns: columns.clone(),
            headed: header.map_or(columns.len(), Row::filled_width),
            id,
            names,
            spare_names: spare_names.into_iter().map(|it| it.1).collect(),
            is_export: export.is_some(),
            field_names,
            other_fields: other_fields.filter(|it| columns[*it].role == Role::Field),
            consents: columns.iter().enumerate().filter_map(consent).collect(),
        })
    }

    /// The columns that give this row's name.
    pub fn names_in(&self, row: Row) -> &[usize] {
        let is_filled = |it: &usize| !cell::is_placeholder(row.cell(*it));
        match self.spare_names.iter().find(|it| is_filled(it)) {
            Some(spare) if !self.names.iter().any(is_filled) => std::slice::from_ref(spare),
            _ => &self.names,
        }
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(move |it| self.columns[*it].role == role)
    }
}

fn header<'a>(table: &'a Table, options: &Options) -> Result<Option<Row<'a>>, Error> {
    let mut top = table.rows().take(TOP_ROWS);
    let fullest = top.clone().map(|row| row.filled().count()).max();
    let fullest = fullest.ok_or(Error::Unreadable("the file is empty".into()))?;
    match options.header_row {
        Some(0) => Ok(None),
        Some(number) => match table.rows().find(|row| row.number == number) {
            None => Err(Error::Ambiguous(format!(
                "row {number} is blank; choose another header row"
            ))),
            row => Ok(row),
        },
        None => {
            Ok(row_with_id(table, options).or(top.find(|row| 2 * row.filled().count() > fullest)))
        }
    }
}

fn columns(table: &Table, header: Option<Row>, first: usize) -> Vec<Column> {
    let width = match (header, table.separator) {
        (Some(header), Some(_)) => header.width(),
        _ => table.rows().map(Row::filled_width).max().unwrap_or(0),
    };
    let (mut columns, mut taken) = (Vec::new(), HashSet::new());
    for index in 0..width {
        let words = header.map_or("", |row| row.cell(index)).split_whitespace();
        let given = Vec::from_iter(words).join(" ");
        let mut cells = table.rows().skip(first).map(|row| row.cell(index));
        let example = cells.find(|cell| !cell.is_empty()).unwrap_or_default();
        let mut heading = match given.as_str() {
            "" => format!("Column {}", letters(index)),
            given => given[..given.floor_char_boundary(100)].into(),
        };
        while !taken.insert(group_key(&heading)) {
            heading += &format!(" ({})", letters(index));
        }
        let role = match &given {
            it if headings::is_groups(it) => Role::Groups,
            it if headings::consent(it).is_some_and(|it| it != Consent::Status) => Role::OptOut,
            it if headings::is_whereabouts(it) => Role::Skip,
            it if it.is_empty() && example.is_empty() => Role::Skip,
            _ => Role::Field,
        };
        let example = format!("{:.60}", example.trim_start_matches(FAULT_MARK));
        columns.push(Column {
            heading,
            role,
            example,
        });
    }
    columns
}

/// Returns the columns of the name, and that of the other fields.
fn read_export(
    header: Row,
    columns: &mut [Column],
    field_names: &mut [String],
) -> (Vec<usize>, Option<usize>) {
    for (index, (column, name)) in columns.iter_mut().zip(field_names).enumerate() {
        if !header.cell(index).is_empty() {
            (column.role, *name) = (Role::Field, header.cell(index).into());
        }
    }
    let own = EXPORT_HEADINGS.map(|own| (0..columns.len()).find(|it| header.cell(*it) == own));
    for (index, role) in own.into_iter().zip(EXPORTED) {
        index.inspect(|it| columns[*it].role = role);
    }
    let [_, name, .., other_fields] = own;
    (Vec::from_iter(name), other_fields)
}

/// Marks the likeliest columns for ids, of which she must choose if there are several, and returns
/// the columns of the name.
fn guess(columns: &mut [Column], options: &Options) -> Vec<usize> {
    let rank = |column: &Column| id_rank(&column.heading, options);
    if let Some(best) = columns.iter().filter_map(rank).min() {
        let likeliest = columns.iter_mut().filter(|it| rank(it) == Some(best));
        likeliest.for_each(|it| it.role = Role::Id);
    }
    headings::names(columns.iter().map(|it| &*it.heading))
}

/// Puts the organizer's choices over the guesses, and returns the columns of the name.
fn assign(
    columns: &mut [Column],
    mut names: Vec<usize>,
    options: &Options,
) -> Result<Vec<usize>, Error> {
    let chosen = [
        (Role::Field, &options.field[..]),
        (Role::Skip, &options.skip),
        (Role::OptOut, &options.opt_out),
        (Role::Groups, &options.groups),
        (Role::Name, &options.name),
        (Role::Id, options.id.as_slice()),
    ];
    let guessed = if options.name.is_empty() {
        Role::Name
    } else {
        Role::Field
    };
    names.iter().for_each(|it| columns[*it].role = guessed);
    names.retain(|_| guessed == Role::Name);
    for (role, wanted) in chosen {
        if matches!(role, Role::Id | Role::Groups) && !wanted.is_empty() {
            let guessed = columns.iter_mut().filter(|it| it.role == role);
            guessed.for_each(|it| it.role = Role::Field);
        }
        for heading in wanted {
            let Some(index) = columns.iter().position(|it| same(&it.heading, heading)) else {
                let (heading, all) = (quote(heading), list_headings(columns));
                return Err(Error::Ambiguous(format!(
                    "no column is headed {heading}; choose from {all}"
                )));
            };
            columns[index].role = role;
            names.retain(|it| *it != index || role == Role::Id);
            names.extend((role == Role::Name).then_some(index));
        }
    }
    Ok(names)
}

fn list_headings(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|it| quote(&it.heading))).join(", ")
}

/// A column's name in a spreadsheet: A to Z, then AA.
fn letters(index: usize) -> String {
    let before = (index / 26).checked_sub(1).map(letters).unwrap_or_default();
    format!("{before}{}", char::from(b'A' + (index % 26) as u8))
}
