//! Which rows are people. Sheets also hold section headings, notes and totals, and in a CSV file
//! one stray quotation mark can join several rows into one.
//!
//! A row is judged by the ids of the other rows. Where that leaves doubt, it is a bad row.

use std::collections::{HashMap, HashSet};

use super::layout::Layout;
use super::table::{Row, Table};
use super::{Error, cell, notes, quote};

/// How rows that sum up a list begin.
const TOTALS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "count"];

pub enum Kind {
    Person,
    /// Describes nobody, and is skipped with this reason.
    Aside(String),
    /// May be a person, and cannot be read as one.
    Bad(String),
}

/// What the ids of a table look like.
pub struct Survey<'a> {
    table: &'a Table,
    layout: &'a Layout,
    /// Of the ids that have something beside them.
    shapes: HashSet<Shape>,
    /// Most ids are codes, and not words or names.
    is_coded: bool,
    /// No id has anything beside it.
    is_bare: bool,
    /// The number of the first blank row after the last full one.
    footer: u32,
    notes: HashMap<u32, bool>,
}

/// Whether a text has digits, letters, spaces, an `@`, and anything else.
type Shape = [bool; 5];

impl<'a> Survey<'a> {
    pub fn of(table: &'a Table, layout: &'a Layout) -> Self {
        let body = table.rows().skip(layout.first);
        let notes = notes::find(table, layout);
        let has_id = |row: &Row| !row.cell(layout.id).is_empty();
        let with_id = (body.clone()).filter(|row| has_id(row) && !notes.contains_key(&row.number));
        let is_bare = with_id.clone().all(is_lone);
        let full = with_id.filter(|row| is_bare || !is_lone(*row));
        let ids = full.clone().map(|row| cell::value(row.cell(layout.id)));
        let is_coded = 2 * ids.clone().filter(|id| is_code(id)).count() > ids.clone().count();
        let people = full.filter(|row| !is_coded || is_code(row.cell(layout.id)));
        let mut footer = people.last().map_or(u32::MAX, |row| row.number);
        for row in body {
            footer = footer.saturating_add(u32::from(row.number == footer));
        }
        Self {
            table,
            layout,
            shapes: ids.map(shape).collect(),
            is_coded,
            is_bare,
            footer,
            notes,
        }
    }

    pub fn kind(&self, row: Row) -> Result<Kind, Error> {
        self.check_quotes(row)?;
        if row.is_exported() {
            return Ok(Kind::Person);
        }
        let label = row.filled().next().unwrap_or_default();
        if self.is_heading_or_total(row, label) {
            return Ok(Kind::Aside(format!(
                "{} is a heading or a total",
                quote(label)
            )));
        }
        if let Some(joined) = self.joined_cells(row) {
            let reason = format!(
                "stray quotation marks join several cells in {}",
                quote(joined)
            );
            return Ok(Kind::Bad(reason));
        }
        Ok(match self.is_note(row, label) {
            Some(true) => Kind::Aside(format!("{} is a note or a heading", quote(label))),
            Some(false) => self.misalignment(row).map_or(Kind::Person, Kind::Bad),
            None if row.cell(self.layout.id).is_empty() => Kind::Bad(format!(
                "it has no {} for {}",
                quote(&self.layout.columns[self.layout.id].heading),
                quote(label)
            )),
            None => Kind::Bad(format!("{} may be a note or an id", quote(label))),
        })
    }

    /// The headings come again where lists were pasted together.
    fn is_heading_or_total(&self, row: Row, label: &str) -> bool {
        let id = row.cell(self.layout.id);
        let header = self
            .layout
            .first
            .checked_sub(1)
            .map(|it| self.table.row(it));
        let words = label
            .split(|it: char| it == ':' || it.is_ascii_digit())
            .next();
        let is_total = |total: &&str| words.is_some_and(|it| it.trim().eq_ignore_ascii_case(total));
        header.is_some_and(|header| !id.is_empty() && header.cell(self.layout.id) == id)
            || (TOTALS.iter().any(is_total) && (id.is_empty() || id == label))
    }

    /// `None` if it could be either.
    fn is_note(&self, row: Row, label: &str) -> Option<bool> {
        if let Some(is_plain) = self.notes.get(&row.number) {
            return is_plain.then_some(true);
        }
        let id = cell::value(row.cell(self.layout.id));
        let (in_footer, is_usual) = (row.number > self.footer, self.shapes.contains(&shape(id)));
        let is_marked =
            label.ends_with(':') || label.starts_with(['*', '†']) || label.starts_with("# ");
        if id.is_empty() {
            let names = self.layout.names_in(row);
            let is_nameless = names.iter().all(|it| row.cell(*it).is_empty());
            let is_nobody = match is_lone(row) {
                true => is_nameless || is_marked || in_footer,
                false => (is_nameless && !names.is_empty()) || (is_marked && in_footer),
            };
            return is_nobody.then_some(true);
        }
        let is_prose = id.contains(char::is_whitespace) && self.is_coded;
        if is_lone(row) && !self.is_bare {
            let is_cut_short = self.table.separator.is_some() && row.width() == 1;
            return match (is_usual, is_code(id)) {
                _ if cell::is_fault(id) || is_marked || is_prose && !is_usual => Some(true),
                (true, true) if !in_footer && !is_cut_short => Some(false),
                (false, false) => Some(true),
                (false, true) if in_footer => Some(true),
                _ => None,
            };
        }
        let has_digit = |text: &str| text.contains(char::is_numeric);
        // Such as "Flat 12" among plain numbers.
        let is_near_code = id.split_whitespace().count() <= 2 && has_digit(id) && !in_footer;
        // Such as "Updated" with a date beside it.
        let mut names = self.layout.names.iter().map(|it| row.cell(*it));
        let is_label = self.is_coded && !is_code(id) && (in_footer || names.any(has_digit));
        let is_full = row.filled().count() >= self.layout.columns.len();
        match () {
            () if is_marked && id == label && !is_code(id) => Some(true),
            () if is_near_code || !(is_prose || is_label) => Some(false),
            () if self.is_bare || !is_full || (in_footer && is_prose) => Some(true),
            () => None,
        }
    }

    fn misalignment(&self, row: Row) -> Option<String> {
        let Layout { names, id, .. } = self.layout;
        let is_stray = |it: &&str| it.matches('"').count() == 1 && it.trim_matches('"') != *it;
        let mut who = names.iter().chain([id]).map(|it| row.cell(*it));
        if let Some(value) = who.find(is_stray) {
            return Some(format!("{} has a stray quotation mark", quote(value)));
        }
        let separator = self.table.separator?;
        self.overflows(row).then(|| {
            format!("it has more cells than headings, as when a value with {separator:?} is not in quotes")
        })
    }

    fn overflows(&self, row: Row) -> bool {
        (self.layout.columns.len()..row.width()).any(|it| !row.cell(it).is_empty())
    }

    /// A short row alone is no fault, since some programs leave out blank cells at its end.
    fn joined_cells(&self, row: Row<'a>) -> Option<&'a str> {
        let separator = self.table.separator?;
        let lacking = self
            .layout
            .headed
            .checked_sub(row.width())
            .filter(|it| *it > 0)?;
        let is_tight = |it: &str| !it.contains(&format!("{separator} "));
        (row.filled()).find(|it| it.matches(separator).count() == lacking && is_tight(it))
    }

    /// Fails, whatever the options, if a cell has swallowed rows. To skip it would lose them all.
    pub fn check_quotes(&self, row: Row) -> Result<(), Error> {
        let has_swallowed = |column: &usize| self.has_swallowed(row, *column) == Some(true);
        match (0..row.width()).find(has_swallowed) {
            None => Ok(()),
            Some(column) => Err(Error::Unreadable(format!(
                "row {}: a stray quotation mark joins several rows at {}; remove it, or save the \
                 list as xlsx or ods",
                row.number,
                quote(row.cell(column))
            ))),
        }
    }

    /// Tells a cell of several lines, such as an address, from rows between two stray marks.
    fn has_swallowed(&self, row: Row, column: usize) -> Option<bool> {
        let Layout {
            names, id, headed, ..
        } = self.layout;
        let (separator, text) = (self.table.separator?, row.cell(column));
        let (_, rest) = text.split_once(['\n', '\r'])?;
        let mut lines = rest.split(['\n', '\r']).filter(|it| !it.is_empty());
        let (count, next) = (lines.clone().count(), lines.next()?);
        let separators = text.matches(separator).count();
        let (in_row, in_one_row) = (separators + row.width() - 1, headed - 1);
        let is_who = column == *id || names.contains(&column);
        Some(match next.split(separator).nth(*id) {
            _ if self.overflows(row) => true,
            _ if *headed == 1 => row.number != self.layout.header_row,
            _ if separators == 0 => false,
            _ if is_who || (count > 1 && in_row == (count + 1) * in_one_row) => true,
            Some(cell) => {
                let is_id = self.shapes.contains(&shape(cell::value(cell.trim())));
                is_id
                    && (in_row >= 2 * in_one_row
                        || (row.width() < *headed && next.contains(separator)))
            }
            // The second mark came before the next row's id.
            None => {
                let before = next.matches(separator).count();
                count == 1 && in_row == 2 * in_one_row && before + row.width() == headed + column
            }
        })
    }
}

fn is_lone(row: Row) -> bool {
    row.filled().nth(1).is_none()
}

/// One word, with a digit or an `@`.
fn is_code(id: &str) -> bool {
    let [digit, _, space, at, _] = shape(id);
    !space && (digit || at)
}

fn shape(id: &str) -> Shape {
    let mut shape = Shape::default();
    for character in id.chars() {
        shape[match character {
            it if it.is_numeric() => 0,
            it if it.is_alphabetic() => 1,
            it if it.is_whitespace() => 2,
            '@' => 3,
            _ => 4,
        }] = true;
    }
    // Addresses differ in all else.
    if shape[3] {
        [false, false, shape[2], true, false]
    } else {
        shape
    }
}
