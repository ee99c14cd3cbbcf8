//! Spreadsheet import.
//!
//! A file becomes a `table` (by `delimited` or `workbook`), its headings become a `layout`, its
//! `rows` become a `list` of people, and `roster` compares that with the agent's. All that differs
//! is written, or nothing is. docs/import.md has the rules. Where they do not decide, the organizer is
//! asked: about `blocks` of rows, about `statuses`, about a column's role, or about who someone is.

mod assigned;
mod blocks;
mod cell;
mod column;
mod containment;
mod cut_codes;
mod dates;
mod delimited;
mod differences;
mod edits;
mod error;
mod file;
mod form;
mod groups;
mod headings;
mod id_column;
mod identity;
mod layout;
mod leavers;
mod likeness;
mod limits;
mod list;
mod movers;
mod options;
mod others;
mod previews;
mod quotes;
mod refusals;
mod repeats;
mod report;
mod roster;
mod routes;
mod rows;
mod shared_groups;
mod statuses;
mod table;
mod update;
mod workbook;

pub use column::{Column, Role};
pub use containment::{contain_panics, panics_are_contained};
pub use error::Error;
use error::quote;
pub use file::read;
pub use limits::{MAX_COLUMNS, MAX_FILE_BYTES, MAX_GROUPS, MAX_ROWS};
use limits::{MAX_ROW_BYTES, TOP_ROWS};
pub use list::{Entry, List};
pub use options::{Options, Repeats};
pub use report::{
    Block, Cause, Counted, CutOff, Difference, Doubt, Missing, Rename, Report, Status, Unforeseen,
    Update,
};
pub(crate) use routes::routes;
