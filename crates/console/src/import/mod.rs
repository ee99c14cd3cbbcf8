//! Spreadsheet import.
//!
//! A file becomes a `table` (by `delimited` or `workbook`), its headings become a `layout`, its
//! `rows` become a `list` of people, and `roster` compares that with the agent's. All that differs
//! is written, or nothing is. Where a file can be read in two ways, reading stops with the row, the
//! value and the option that settles it.

mod cell;
mod consent;
mod containment;
mod delimited;
mod differences;
mod groups;
mod headings;
mod identity;
mod layout;
mod list;
mod notes;
mod options;
mod report;
mod roster;
mod routes;
mod rows;
mod table;
mod workbook;

use lantern_agent::Group;

pub use containment::{contain_panics, panics_are_contained};
pub use layout::{Column, Role};
pub use list::{Entry, List};
pub use options::{Options, Repeats};
pub use report::{Cause, Counted, CutOff, Difference, Missing, Rename, Report, Update};
pub(crate) use routes::routes;

pub const MAX_FILE_BYTES: usize = 128 << 20;
/// As many as a sheet holds in Excel.
pub const MAX_ROWS: usize = 1 << 20;
pub const MAX_COLUMNS: usize = 256;
/// Headings are looked for in this many rows that are not blank.
const TOP_ROWS: usize = 50;
/// Of a row of CSV, or of one tag or text in a workbook's XML.
const MAX_ROW_BYTES: usize = 1 << 20;
/// A column of phone numbers, taken for groups, would otherwise make a group for each person.
pub const MAX_GROUPS: usize = 10_000;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the file is too large: the limit is {0}; import it in parts")]
    TooLarge(String),
    #[error("{0}")]
    Unreadable(String),
    /// An option, which the message names, settles it.
    #[error("{0}")]
    Ambiguous(String),
    #[error("row {0}: {1}; correct it, or choose to skip bad rows")]
    BadRow(u32, String),
    #[error(transparent)]
    Agent(#[from] lantern_agent::Error),
}

/// The people in a CSV, xlsx or ods file. `report` is filled in on the way, even if reading fails.
/// `groups` are those on the roster, whose spellings are kept.
pub fn read(
    file: impl AsRef<[u8]>,
    options: &Options,
    groups: &[Group],
    report: &mut Report,
) -> Result<List, Error> {
    let table = match file.as_ref() {
        bytes if bytes.len() > MAX_FILE_BYTES => return Err(Error::file_too_large()),
        bytes @ [b'P', b'K', 3, 4, ..] => workbook::read(bytes, options, &mut report.sheets)?,
        [0xd0, 0xcf, 0x11, 0xe0, ..] => {
            return Err(Error::Unreadable(
                "this is an old .xls file, or one with a password; save it as xlsx, ods or CSV"
                    .into(),
            ));
        }
        bytes => delimited::read(bytes, options)?,
    };
    drop(file);
    let layout = layout::Layout::find(&table, options, report)?;
    List::gather(table, layout, options, groups, report)
}

impl Error {
    pub fn file_too_large() -> Self {
        Self::TooLarge(format!("{} MiB", MAX_FILE_BYTES >> 20))
    }

    fn too_many_columns() -> Self {
        Self::TooLarge(format!("{MAX_COLUMNS} columns"))
    }
}

/// A value from the file, cut to fit in a message.
fn quote(value: &str) -> String {
    format!("\u{201c}{value:.60}\u{201d}")
}
