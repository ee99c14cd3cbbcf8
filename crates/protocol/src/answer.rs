//! The size of one subscription's answer for one page.

use crate::Settings;

/// The channels that one subscription reads.
pub const SLOTS: usize = 2;
/// The two sums of products that end an answer.
pub const CHECK_BYTES: usize = 16;

/// A row for each slot, and then the check.
pub fn answer_bytes(settings: &Settings) -> usize {
    SLOTS * row_bytes(settings) + CHECK_BYTES
}

/// A *row* is a column, and then 1 if it is absent or else 0.
pub fn row_bytes(settings: &Settings) -> usize {
    usize::from(settings.column_bytes) + 1
}
