//! CSV, with any of the usual separators.

use std::cmp::Reverse;
use std::io::Read;

use encoding_rs::Encoding;

use super::options::Choices;
use super::table::Table;
use super::{Error, MAX_COLUMNS, MAX_ROW_BYTES, TOP_ROWS, layout, quote, quotes};

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// Appended to the text. It comes out as a row of its own unless a quote was left open.
const LAST_LINE: &str = "\n\0";

pub fn read(file: &[u8], choices: Choices) -> Result<Table, Error> {
    let options = choices.options;
    let label = options.encoding.as_deref().unwrap_or("utf-8");
    let encoding = Encoding::for_label(label.as_bytes())
        .ok_or_else(|| Error::Unreadable(format!("{} is not an encoding", quote(label))))?;
    let (text, encoding, malformed) = encoding.decode(file);
    if let Some(at) = text.find(|it| it == '\0' || (malformed && it == char::REPLACEMENT_CHARACTER))
    {
        let line = text[..at].matches('\n').count() + 1;
        // In UTF-16 there is one in the first row's separators, or else in its line break.
        let is_wide = line == 1 || text[..at].find('\n') == Some(at - 1);
        if text[at..].starts_with('\0') && !is_wide {
            return Err(Error::Unreadable(format!(
                "line {line} has a zero byte, so the file may be damaged; export it again, or take that out"
            )));
        }
        return Err(Error::Ambiguous(format!(
            "line {line} has bytes that are not {} text; choose the encoding that the file was saved in, \
             such as windows-1252 or utf-16, or save it as xlsx or \u{201c}CSV UTF-8\u{201d}",
            encoding.name(),
        )));
    }
    let separator = match options.separator {
        Some(separator) if separator.is_ascii() => separator,
        Some(_) => return Err(Error::Unreadable("a separator must be ASCII".into())),
        None => find_separator(&text, choices)?,
    };
    let mut table = Table::default();
    parse(&text, separator, usize::MAX, &mut table)?;
    Ok(table)
}

/// The one that gives the widest row of headings, or else the most rows of one width.
fn find_separator(text: &str, choices: Choices) -> Result<char, Error> {
    let text = &text[..text.floor_char_boundary(2 * MAX_ROW_BYTES)];
    let mut scores = SEPARATORS.map(|separator| {
        // The rows up to a fault count, and it ranks above a separator that never occurs, so that
        // the fault is what gets reported.
        let mut top = Table::default();
        let has_fault = parse(text, separator, TOP_ROWS, &mut top).is_err();
        let mut rows_of_width = [0_usize; MAX_COLUMNS + 1];
        top.rows().for_each(|row| rows_of_width[row.width()] += 1);
        let headings = layout::row_with_id(&top, choices).map_or(0, |row| row.filled().count());
        let alike = rows_of_width.into_iter().skip(2).max().unwrap_or(0);
        ((headings, (2 * alike).max(has_fault.into())), separator)
    });
    scores.sort_by_key(|(score, _)| Reverse(*score));
    match scores {
        [(best @ (0, 2..), one), (next, other), ..] if best == next => Err(Error::Ambiguous(
            format!("the cells could be split at {one:?} or at {other:?}; choose the separator"),
        )),
        [(_, best), ..] => Ok(best),
    }
}

fn parse(text: &str, separator: char, most_rows: usize, table: &mut Table) -> Result<(), Error> {
    let text = &*quotes::close_up(text, separator);
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(separator as u8)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes().chain(LAST_LINE.as_bytes()).take(0));
    let mut record = csv::StringRecord::new();
    table.separator = Some(separator);
    let (mut number, mut widest) = (0, 0);
    while table.rows().len() < most_rows {
        let start = reader.position().byte() as usize;
        // The parser holds a row whole, however many lines its quotes take in.
        reader.get_mut().set_limit(MAX_ROW_BYTES as u64);
        let read = reader.read_record(&mut record);
        number += 1 + empty_lines(text.as_bytes(), start);
        if reader.get_ref().limit() == 0 {
            return Err(Error::TooLarge(format!(
                "{} MiB in a row, which row {number} passes, perhaps by a quotation mark that never closes",
                MAX_ROW_BYTES >> 20
            )));
        }
        if !read.map_err(|error| Error::Unreadable(error.to_string()))? {
            break;
        }
        match record.as_slice() {
            "\0" => break,
            cells if cells.ends_with('\0') => {
                return Err(Error::Unreadable(format!(
                    "row {number} opens a quotation mark that never closes; remove it"
                )));
            }
            _ => table.push(number, record.iter())?,
        }
        // Trimming would hide a ditto mark.
        let written = &text[start..text.len().min(reader.position().byte() as usize)];
        quotes::check_dittos((number, &record), written, separator, widest)?;
        widest = widest.max(record.len());
        let is_spaced = |cell: &str| cell.starts_with(' ') && !cell.trim().is_empty();
        if record.iter().skip(1).any(is_spaced) {
            table.spaced.try_reserve(1)?;
            table.spaced.push(number);
        }
    }
    Ok(())
}

/// The parser passes over empty lines, which a spreadsheet counts as rows.
fn empty_lines(text: &[u8], start: usize) -> u32 {
    let breaks = (start..text.len()).take_while(|at| matches!(text[*at], b'\r' | b'\n'));
    breaks.filter(|at| !text[..=*at].ends_with(b"\r\n")).count() as u32
}
