//! Where things go in a column.
//!
//! ```text
//! salt | tags | segments | random filler | records, last first
//! ```
//!
//! Tags fill two-byte *slots*. Records run back from the end of the column, by slot.
//! A segment that others point to comes first, so that its marker and header lie in the digest.

use std::ops::{Range, RangeInclusive};

use lantern_protocol::{RecordFormat, Settings, sizing};

use crate::symmetric::Salt;

pub(crate) const SALT_BYTES: usize = size_of::<Salt>();
pub(crate) const SLOT_BYTES: usize = 2;
pub(crate) const RECORD_BYTES: usize = 16;
/// A byte less than a segment's, which is what lets a bundle of the default width hold twelve.
pub(crate) const BUNDLED_RECORD_BYTES: usize = 15;
/// A bundle ends with its count, its bytes of fields and a check.
pub(crate) const TRAILER_BYTES: usize = 2 + CHECK_BYTES;
pub(crate) const CHECK_BYTES: usize = 4;

/// The widths that a directory may choose.
pub(crate) const WIDTHS: RangeInclusive<usize> = 128..=1024;

/// How a page's columns are to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub format: RecordFormat,
    pub column_bytes: usize,
}

impl Layout {
    /// Pass the settings of the directory that the page names.
    pub fn of(settings: &Settings) -> Self {
        Self {
            format: settings.record_format,
            column_bytes: settings.column_bytes.into(),
        }
    }

    pub(crate) fn slots(self) -> usize {
        (self.digest_bytes() - SALT_BYTES) / SLOT_BYTES
    }

    pub(crate) fn has_bundles(self) -> bool {
        self.format == RecordFormat::Bundled
    }

    /// Whether the segment with slot 0 *leads*: the salt is half of its proof's commitment, and that
    /// slot has no record.
    pub(crate) fn has_leading_segment(self) -> bool {
        self.format == RecordFormat::Bundled
    }

    /// What the records of the first so many slots take.
    pub(crate) fn records_bytes(self, slots: usize) -> usize {
        slots.saturating_sub(self.has_leading_segment().into()) * RECORD_BYTES
    }

    /// The salt and the slots.
    pub(crate) fn digest_bytes(self) -> usize {
        sizing::digest_bytes_of(self.format, self.column_bytes as u16).into()
    }
}

pub(crate) fn slot_offset(slot: usize) -> usize {
    SALT_BYTES + slot * SLOT_BYTES
}

/// Empty for a slot that has no record.
pub(crate) fn record_range(layout: Layout, slot: usize) -> Option<Range<usize>> {
    let start = |slots| layout.column_bytes.checked_sub(layout.records_bytes(slots));
    Some(start(slot + 1)?..start(slot)?)
}
