//! A page, as a member's reader takes it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lantern_protocol::RecordFormat;

use crate::era::Era;
use crate::layout::{Layout, WIDTHS};
use crate::old::tags::Tags;
use crate::stream::column::{Digest, digest};

/// How far back from a page a reader looks for the other columns of an alert.
pub const LOOKBACK_PAGES: u64 = 128;

/// One channel's columns in one page, in order, or all of a page that is not placed. They are indexed once for everyone who scans them.
#[derive(Clone)]
pub struct Columns {
    number: u64,
    time_ms: u64,
    pub(crate) era: Era,
    pub(crate) layout: Layout,
    bytes: Bytes,
    index: Arc<Index>,
}

/// Each part is made when a reader first needs it.
#[derive(Default)]
struct Index {
    digests: OnceLock<Box<[Digest]>>,
    tags: OnceLock<Box<Tags>>,
}

impl Columns {
    /// `bytes` is whole columns back to back, and `time_ms` is the start of the page's round.
    /// Columns of a width that no directory allows hold nothing.
    pub fn new(number: u64, time_ms: u64, layout: Layout, bytes: Bytes) -> Self {
        let (layout, bytes) = usable(layout, bytes);
        Self {
            number,
            time_ms,
            era: Era::founding(layout.format),
            layout,
            bytes,
            index: Arc::default(),
        }
    }

    /// For a federation that may have been upgraded or repaired.
    pub fn in_era(self, era: Era) -> Self {
        Self { era, ..self }
    }

    pub fn era(&self) -> Era {
        self.era
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.bytes.chunks_exact(self.layout.column_bytes)
    }

    pub(crate) fn digests(&self) -> &[Digest] {
        self.index
            .digests
            .get_or_init(|| self.iter().map(digest).collect())
    }

    /// Stands for a search of about 2⁴⁰ hashes, for columns that a salt leads back to as it does to the `real` ones.
    #[cfg(test)]
    pub(crate) fn passing_for(self, real: &Self) -> Self {
        (self.index.digests.set(real.digests().into())).expect("it is unread");
        self
    }

    pub(crate) fn tags(&self) -> &Tags {
        (self.index.tags).get_or_init(|| Tags::new(self.layout, self.iter()).into())
    }

    /// Formats 2 and 3 have segments that can link to each other.
    pub(crate) fn is_short(&self) -> bool {
        self.layout.format != RecordFormat::Long
    }

    pub(crate) fn column(&self, index: usize) -> &[u8] {
        &self.bytes[index * self.layout.column_bytes..][..self.layout.column_bytes]
    }
}

pub(crate) fn usable(layout: Layout, bytes: Bytes) -> (Layout, Bytes) {
    let column_bytes = *WIDTHS.start();
    match WIDTHS.contains(&layout.column_bytes) {
        true => (layout, bytes),
        false => (
            Layout {
                column_bytes,
                ..layout
            },
            Bytes::new(),
        ),
    }
}
