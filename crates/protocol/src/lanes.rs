//! How small a page may be, and how much of it one organizer may have.

use crate::planted::Flaw;

/// With fewer, one organizer's lanes could fill a page, and count what displaces them.
pub const MIN_COLUMNS: u16 = 4;

/// The most lanes that one organizer may use for pages of this many columns: three tenths, so that
/// her own columns are displaced only by a crowd. Two hold an alert to one person.
pub fn most_lanes(columns: u16) -> u16 {
    if Flaw::WideLanes.is_planted() {
        return (columns / 2).max(columns.saturating_sub(MIN_COLUMNS));
    }
    (u32::from(columns) * 3 / 10).max(2) as u16
}
