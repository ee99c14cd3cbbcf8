//! The migration from what release 0.7.0 stored, in a folder or in a browser.
//!
//! It runs whenever rows are read, and the next write stores the outcome. A row whose shape has changed
//! has a new key, so [`convert`] leaves today's rows alone. It reads the old ones with types of its own.

pub(crate) mod alerts;
pub(crate) mod member;

use super::Rows;

pub(crate) fn convert(rows: Rows) -> Rows {
    rows.converted(&[member::convert, alerts::convert])
}
