//! A sheet's rows, packed into one string: as separate strings they take ten times the memory.

use lantern_agent::EXPORT_HEADINGS;
use lantern_agent::http::pace;
use unicode_normalization::UnicodeNormalization;

use super::{Error, MAX_COLUMNS, MAX_FILE_BYTES, MAX_ROWS, TOP_ROWS};

const MAX_CELLS: usize = 32_000_000;
/// The heading by which the agent's own export is known, and what it writes below.
pub const STATUS_HEADING: &str = EXPORT_HEADINGS[4];
const STATUSES: [&str; 3] = ["not invited", "invited", "enrolled"];

/// Strings, end to end.
#[derive(Default)]
pub struct Texts {
    text: String,
    ends: Vec<u32>,
}

/// Cells are trimmed, their accents composed as a keyboard types them, and blank rows are left out.
/// Only the rows that the agent itself exported stay exactly as they are.
#[derive(Default)]
pub struct Table {
    cells: Texts,
    /// Each row's number, and where it ends in `cells`.
    rows: Vec<(u32, u32)>,
    /// Set for CSV, where a stray separator shifts a row's cells. In a workbook they stay put.
    pub separator: Option<char>,
    /// The numbers of the rows of CSV that have a space after a separator, in order.
    pub spaced: Vec<u32>,
    /// In an export, the column of the status.
    status: Option<usize>,
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// As a spreadsheet shows it.
    pub number: u32,
    cells: &'a Texts,
    first: usize,
    width: usize,
    status: Option<usize>,
}

impl Texts {
    /// For one more text. Memory that cannot be had costs the file, and not the agent.
    pub fn reserve(&mut self, text: &str) -> Result<(), Error> {
        pace();
        // Composing accents can make a text three times as long.
        self.text.try_reserve(3 * text.len())?;
        Ok(self.ends.try_reserve(1)?)
    }

    pub fn push(&mut self, text: &str) {
        self.text.push_str(text);
        self.ends.push(self.text.len() as u32);
    }

    fn push_tidied(&mut self, text: &str) {
        match trim(text) {
            text if text.is_ascii() => self.text.push_str(text),
            text => self.text.extend(text.nfc()),
        }
        self.ends.push(self.text.len() as u32);
    }

    pub fn get(&self, index: usize) -> Option<&str> {
        let end = *self.ends.get(index)?;
        let start = index.checked_sub(1).map_or(0, |it| self.ends[it]);
        Some(&self.text[start as usize..end as usize])
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }
}

impl Table {
    pub fn push<'a>(
        &mut self,
        number: u32,
        mut cells: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<(), Error> {
        if cells.clone().all(is_blank) {
            return Ok(());
        }
        let is_exported = match self.status {
            Some(column) => cells.clone().nth(column).is_some_and(is_status),
            None if self.rows.len() < TOP_ROWS => {
                self.status = cells.clone().position(|it| it == STATUS_HEADING);
                self.status.is_some()
            }
            None => false,
        };
        for cell in cells.by_ref().take(MAX_COLUMNS) {
            self.cells.reserve(cell)?;
            match is_exported {
                true => self.cells.push(cell),
                false => self.cells.push_tidied(cell),
            }
        }
        self.rows.try_reserve(1)?;
        self.rows.push((number, self.cells.len() as u32));
        let limit = match () {
            () if !cells.all(is_blank) => return Err(Error::too_many_columns()),
            () if self.rows.len() > MAX_ROWS => format!("{MAX_ROWS} rows"),
            () if self.cells.len() > MAX_CELLS => format!("{MAX_CELLS} cells"),
            () if self.cells.bytes() > MAX_FILE_BYTES => return Err(Error::file_too_large()),
            () => return Ok(()),
        };
        Err(Error::TooLarge(limit))
    }

    pub fn row(&self, index: usize) -> Row<'_> {
        // Every pass over a list comes by here.
        pace();
        let (number, end) = self.rows[index];
        let first = index.checked_sub(1).map_or(0, |i| self.rows[i].1) as usize;
        Row {
            number,
            cells: &self.cells,
            first,
            width: end as usize - first,
            status: self.status,
        }
    }

    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> + Clone {
        (0..self.rows.len()).map(|index| self.row(index))
    }
}

impl<'a> Row<'a> {
    pub fn width(self) -> usize {
        self.width
    }

    /// As far as the last cell that is not blank.
    pub fn filled_width(self) -> usize {
        let last = (0..self.width).rposition(|it| !self.cell(it).is_empty());
        last.map_or(0, |it| it + 1)
    }

    pub fn is_lone(self) -> bool {
        self.filled().nth(1).is_none()
    }

    /// The agent wrote this row, so it is a person, and its cells mean just what they say.
    pub fn is_exported(self) -> bool {
        self.status.is_some_and(|it| is_status(self.cell(it)))
    }

    /// Empty past the row's end.
    pub fn cell(self, column: usize) -> &'a str {
        let cell = (column < self.width).then(|| self.cells.get(self.first + column));
        cell.flatten().unwrap_or_default()
    }

    pub fn filled(self) -> impl Iterator<Item = &'a str> {
        let cells = (0..self.width()).map(move |column| self.cell(column));
        cells.filter(|cell| !cell.is_empty())
    }
}

fn is_status(cell: &str) -> bool {
    STATUSES.contains(&cell)
}

pub fn is_blank(cell: &str) -> bool {
    trim(cell).is_empty()
}

fn trim(cell: &str) -> &str {
    cell.trim_matches(is_padding)
}

/// Spaces, and the invisible marks that come along with pasted text or end a DOS file.
fn is_padding(character: char) -> bool {
    character.is_whitespace()
        || matches!(
            character,
            '\u{1a}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{feff}'
        )
}
