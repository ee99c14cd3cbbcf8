//! How large a spreadsheet may be.

pub const MAX_FILE_BYTES: usize = 128 << 20;
/// As many as a sheet holds in Excel.
pub const MAX_ROWS: usize = 1 << 20;
pub const MAX_COLUMNS: usize = 256;
/// Headings are looked for in this many rows that are not blank.
pub(super) const TOP_ROWS: usize = 50;
/// Of a row of CSV, or of one tag or text in a workbook's XML.
pub(super) const MAX_ROW_BYTES: usize = 1 << 20;
/// A column of phone numbers, taken for groups, would otherwise make a group for each person.
pub const MAX_GROUPS: usize = 10_000;
