//! What xlsx and ods have in common: sheets that are visited in order.

use std::fmt::Display;

use crate::import::table::Table;
use crate::import::{Error, TOP_ROWS};

pub(super) const MAX_SHEETS: usize = 100;

/// Which visible sheets to read.
#[derive(Clone, Copy)]
pub(super) enum Wanted<'a> {
    /// The first [`TOP_ROWS`] of each.
    Tops,
    /// None of any, so that no other sheet can stop the one that she has chosen.
    Names,
    Whole(&'a str),
}

/// Takes a sheet's name and rows.
pub(super) type Visitor<'a> = &'a mut dyn FnMut(&str, Table) -> Result<(), Error>;

pub(super) trait Book {
    fn visit(&mut self, wanted: Wanted, visitor: Visitor) -> Result<(), Error>;
}

impl Wanted<'_> {
    /// How many rows to read of this sheet.
    pub(super) fn rows_of(self, sheet: &str) -> Option<usize> {
        match self {
            Self::Tops => Some(TOP_ROWS),
            Self::Names => Some(0),
            Self::Whole(name) => (name == sheet).then_some(usize::MAX),
        }
    }
}

pub(super) fn damaged(error: impl Display) -> Error {
    Error::Unreadable(format!(
        "this is not an xlsx or ods workbook, or it is damaged or has a password ({:.200}); \
         save it again as xlsx, ods or CSV",
        error.to_string()
    ))
}
