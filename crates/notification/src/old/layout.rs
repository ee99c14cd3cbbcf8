//! Where things go in a column.
//!
//! ```text
//! salt | tags | segments | random filler | records, last first
//! ```
//!
//! Tags fill two-byte *slots*. Records run back from the end of the column, by slot.
//! A segment that others point to comes first, so that its marker and header lie in the digest.

use std::ops::Range;

use lantern_protocol::{RecordFormat, sizing};

use crate::Layout;
use crate::old::galois::PAIR_BYTES;
use crate::symmetric::Salt;

pub(crate) const SALT_BYTES: usize = size_of::<Salt>();
/// The part of its salt that a bundle has in its digest.
pub(crate) const NONCE_BYTES: usize = 6;
pub(crate) const SLOT_BYTES: usize = 2;
pub(crate) const RECORD_BYTES: usize = 16;
/// A byte less than a segment's, which is what lets a bundle of the default width hold twelve.
pub(crate) const BUNDLED_RECORD_BYTES: usize = 15;
/// A bundle ends with the rest of its salt, its count, its bytes of fields and a check.
pub(crate) const TRAILER_BYTES: usize = SALT_BYTES - NONCE_BYTES + SHAPE_BYTES + CHECK_BYTES;
pub(crate) const SHAPE_BYTES: usize = 2;
pub(crate) const CHECK_BYTES: usize = 4;

impl Layout {
    pub(crate) fn slots(self) -> usize {
        (self.digest_bytes() - SALT_BYTES) / SLOT_BYTES
    }

    /// Those of a bundle's polynomial, and so the most records that a bundle can have.
    pub(crate) fn coefficients(self) -> usize {
        (self.digest_bytes() - NONCE_BYTES) / PAIR_BYTES * 2
    }

    pub(crate) fn has_bundles(self) -> bool {
        self.format >= RecordFormat::Bundled
    }

    /// Whether the segment with slot 0 *leads*: the salt is half of its proof's commitment, and that
    /// slot has no record.
    pub(crate) fn has_leading_segment(self) -> bool {
        self.format >= RecordFormat::Bundled
    }

    /// What the records of the first so many slots take.
    pub(crate) fn records_bytes(self, slots: usize) -> usize {
        slots.saturating_sub(self.has_leading_segment().into()) * RECORD_BYTES
    }

    /// The salt and the slots, or a bundle's nonce and polynomial.
    pub(crate) fn digest_bytes(self) -> usize {
        sizing::digest_bytes_of(self.format, self.column_bytes as u16).into()
    }
}

pub(crate) fn slot_offset(slot: usize) -> usize {
    SALT_BYTES + slot * SLOT_BYTES
}

/// Where a bundle's fields begin, after the coefficients that so many records take.
pub(crate) fn fields_offset(records: usize) -> usize {
    NONCE_BYTES + (records * PAIR_BYTES).div_ceil(2)
}

/// Empty for a slot that has no record.
pub(crate) fn record_range(layout: Layout, slot: usize) -> Option<Range<usize>> {
    let start = |slots| layout.column_bytes.checked_sub(layout.records_bytes(slots));
    Some(start(slot + 1)?..start(slot)?)
}
