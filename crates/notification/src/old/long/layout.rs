//! Where things go in a column.
//!
//! ```text
//! salt | record tags | segment tags | segment bodies | random filler | records, last first
//! ```
//!
//! Tags fill two-byte *slots*. The record in slot `j` ends `j` records before the end of the
//! column. A *segment* is what one alert has in the column: a part of its message, and any number
//! of records under one proof. It takes two slots, a zero marker and a pointer to its body.

use std::ops::Range;

use super::proof::Response;
use super::record::RECORD_BYTES;
use crate::symmetric::Salt;

pub(crate) const SALT_BYTES: usize = size_of::<Salt>();
pub(crate) const SLOT_BYTES: usize = 2;
pub(crate) const SEGMENT_SLOTS: usize = 2;
const HEADER_BYTES: usize = 2;
/// What a segment costs before it holds anything.
const SEGMENT_BYTES: usize = SEGMENT_SLOTS * SLOT_BYTES + HEADER_BYTES;
const RESPONSE_BYTES: usize = size_of::<Response>();

/// A pointer and a header each hold a slot number or count above an 11-bit field.
const SLOT_SHIFT: u32 = 11;
/// The header's bit for a part that has a next link. The bits below it hold the data's length.
pub(crate) const LINKED: usize = 1 << 10;

/// All tags lie in the digest.
pub(crate) const fn slots(column_bytes: usize) -> usize {
    (column_bytes - SALT_BYTES - SEGMENT_BYTES - RESPONSE_BYTES) / (SLOT_BYTES + RECORD_BYTES)
        + SEGMENT_SLOTS
}

pub(crate) fn slot_offset(slot: usize) -> usize {
    SALT_BYTES + slot * SLOT_BYTES
}

pub(crate) fn record_range(column_bytes: usize, slot: usize) -> Option<Range<usize>> {
    let start = column_bytes.checked_sub((slot + 1) * RECORD_BYTES)?;
    Some(start..start + RECORD_BYTES)
}

pub(crate) fn unpack(bytes: &[u8; 2]) -> (usize, usize) {
    let value = usize::from(u16::from_be_bytes(*bytes));
    (value >> SLOT_SHIFT, value & ((1 << SLOT_SHIFT) - 1))
}
