//! Spreadsheet import.
//!
//! A file becomes a `table` (by `delimited` or `workbook`), its headings become a `layout`, its
//! rows become a `list` of people, and `roster` compares that with the agent's and writes what
//! differs. Nothing is written until the whole file has been found sound. Where a file can be read
//! in two ways, reading stops with the row, the value and the option that settles it.

mod containment;
mod delimited;
mod groups;
mod layout;
mod list;
mod options;
mod roster;
mod routes;
mod table;
mod workbook;

use std::collections::BTreeMap;

use lantern_agent::{Group, Person, Upserted};
use serde::{Deserialize, Serialize};

pub use containment::{contain_panics, panics_are_contained};
pub use layout::{Column, Role};
pub use list::List;
pub use options::{Options, Repeats};
pub(crate) use routes::routes;

pub const MAX_FILE_BYTES: usize = 128 << 20;
/// As many as a sheet holds in Excel.
pub const MAX_ROWS: usize = 1 << 20;
pub const MAX_COLUMNS: usize = 256;
/// A column of phone numbers, taken for groups, would otherwise make a group for each person.
pub const MAX_GROUPS: usize = 10_000;

/// How a file was read, as far as reading got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Why the file cannot be imported with these options.
    pub problem: Option<String>,
    /// The workbook's visible sheets.
    pub sheets: Vec<String>,
    pub header_row: u32,
    pub columns: Vec<Column>,
    pub people: u64,
    /// Rows whose id was on an earlier row.
    pub repeats: u64,
    /// Rows that describe nobody, and the reasons for the first few.
    pub skipped: u64,
    pub skipped_because: Vec<String>,
    /// How many of the file's people each group has.
    pub groups: BTreeMap<String, u64>,
    /// The first few people.
    pub sample: Vec<Person>,
    pub changes: Upserted,
}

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

/// The people in a CSV or xlsx file. `report` is filled in on the way, even if reading fails.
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
                "this is an old .xls file, or one with a password; save it as .xlsx or CSV".into(),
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
}

/// A value from the file, cut to fit in a message.
fn quote(value: &str) -> String {
    format!("\u{201c}{value:.60}\u{201d}")
}
