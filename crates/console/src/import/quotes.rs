//! In a CSV file one stray quotation mark can join several cells, or several rows, into one.

use std::borrow::Cow;

use csv::StringRecord;

use super::layout::Layout;
use super::rows::Survey;
use super::table::Row;
use super::{Error, cell, quote};

const BREAKS: [char; 2] = ['\n', '\r'];

fn joins_rows(row: u32, cell: &str) -> Error {
    Error::Unreadable(format!(
        "row {row}: a stray quotation mark joins several rows at {}; remove it, or if that is one \
         cell, save the list as xlsx or ods",
        quote(cell)
    ))
}

/// The text without the spaces before quoted cells, as in `1, "Li, Bo"`, where the parser would take
/// the marks for part of the value.
pub fn close_up(text: &str, separator: char) -> Cow<'_, str> {
    let is_space = |it: char| it != separator && matches!(it, ' ' | '\t' | '\u{a0}');
    let is_edge = |it: Option<char>| it.is_none_or(|it| it == separator || BREAKS.contains(&it));
    let (mut closed, mut copied, mut from) = (String::new(), 0, 0);
    while let Some(open) = text[from..].find('"').map(|it| from + it) {
        let before = text[..open].trim_end_matches(is_space);
        from = open + 1;
        if !is_edge(before.chars().next_back()) {
            continue;
        }
        let Some(end) = closing_mark(text, from) else {
            break;
        };
        let is_whole = is_edge(text[end + 1..].trim_start_matches(is_space).chars().next());
        if before.len() == open {
            from = end + 1;
        } else if is_whole {
            closed += &text[copied..before.len()];
            (copied, from) = (open, end + 1);
        }
    }
    match copied {
        0 => text.into(),
        _ => (closed + &text[copied..]).into(),
    }
}

/// The first mark from here on that is not doubled.
fn closing_mark(text: &str, mut from: usize) -> Option<usize> {
    loop {
        let mark = from + text[from..].find('"')?;
        if !text[mark + 1..].starts_with('"') {
            return Some(mark);
        }
        from = mark + 2;
    }
}

/// Fails if a ditto mark has opened a cell of this row, which is `written` so in the file. `widest`
/// is how many cells any row above has.
pub fn check_dittos(
    (number, record): (u32, &StringRecord),
    written: &str,
    separator: char,
    widest: usize,
) -> Result<(), Error> {
    if let Some(cell) = between_dittos(record, separator, widest) {
        return Err(joins_rows(number, cell.trim()));
    }
    // The mark that opens a later cell closes this one instead, and the parser reads on.
    let is_whole = |cell: &str| written.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
    let runs_on = |cell: &&str| {
        may_follow_ditto(cell, separator)
            && !is_whole(cell)
            && !is_whole(cell.trim_end_matches(' '))
    };
    match record.iter().find(runs_on) {
        None => Ok(()),
        Some(cell) if cell.contains(BREAKS) => Err(joins_rows(number, cell.trim())),
        Some(cell) => Err(Error::Unreadable(format!(
            "row {number}: a stray quotation mark joins several cells at {}; remove it, or if it is \
             a ditto mark, write the value out",
            quote(cell.trim())
        ))),
    }
}

/// A ditto mark is alone in its cell, so what it opens begins with the end of one.
fn may_follow_ditto(cell: &str, separator: char) -> bool {
    (cell.trim_start_matches(' ')).starts_with(|it| it == separator || BREAKS.contains(&it))
}

/// The cell in which ditto marks have joined two rows. Taken as plain text, the marks would leave
/// two lines as wide as rows, and the first no wider.
fn between_dittos(record: &StringRecord, separator: char, widest: usize) -> Option<&str> {
    let is_opened = |cell: &str| may_follow_ditto(cell, separator);
    let spans_lines = |cell: &&str| is_opened(cell) && cell.contains(BREAKS);
    let cell = record.iter().find(spans_lines)?;
    // How many cells each line would have.
    let (mut widths, mut width) = (Vec::new(), 0);
    for cell in record {
        width += 1;
        for character in cell.chars().filter(|_| is_opened(cell)) {
            match character {
                '\n' | '\r' => widths.push(std::mem::replace(&mut width, 1)),
                it => width += usize::from(it == separator),
            }
        }
    }
    widths.push(width);
    let usual = if widest > 1 { widest } else { record.len() };
    let (least, most) = (record.len().min(usual).max(2), record.len().max(usual));
    let rows = widths.iter().filter(|it| **it >= least).count();
    // A row may be cut short after its mark, and then only a second mark that is alone shows it.
    // Rows are cut short by dropping their last separators, which a line of an address keeps.
    let is_prose = |it: &str| it.ends_with(separator) && it.split(separator).count() < least;
    let lines = Vec::from_iter(cell.split(BREAKS));
    let has_prose = lines[1..lines.len() - 1].iter().any(|it| is_prose(it));
    let is_short = widths[0] < least && cell.ends_with(separator) && !has_prose;
    (widths[0] <= most && rows + usize::from(is_short) > 1).then_some(cell)
}

impl<'a> Survey<'a> {
    /// An id or a name that has one mark.
    pub fn stray_mark(&self, row: Row<'a>) -> Option<&'a str> {
        let Layout { names, id, .. } = self.layout;
        let is_stray = |it: &&str| it.matches('"').count() == 1 && it.trim_matches('"') != *it;
        let mut who = names.iter().chain([id]).map(|it| row.cell(*it));
        who.find(is_stray)
    }

    pub fn overflows(&self, row: Row) -> bool {
        (self.layout.columns.len()..row.width()).any(|it| !row.cell(it).is_empty())
    }

    /// The cell that holds what a short row lacks.
    pub fn joined_cells(&self, row: Row<'a>) -> Option<&'a str> {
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
            Some(column) => Err(joins_rows(row.number, row.cell(column))),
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
                let is_id = self.ids.fits(cell::value(cell.trim()));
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
