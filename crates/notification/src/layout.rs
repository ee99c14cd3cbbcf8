//! The format and the width of a page's columns.

use std::ops::RangeInclusive;

use lantern_protocol::{RecordFormat, Settings};

use crate::stream::column::{CELL_BYTES, SALT_BYTES};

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

    /// What a column of a stream has after its salt.
    pub fn payload_bytes(self) -> usize {
        self.column_bytes - SALT_BYTES
    }

    pub(crate) fn cells(self) -> usize {
        self.payload_bytes() / CELL_BYTES
    }

    pub(crate) fn is_stream(self) -> bool {
        self.format >= RecordFormat::Revised
    }
}
