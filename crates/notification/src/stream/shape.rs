//! What a run holds, and where that lies in its columns.
//!
//! ```text
//! start (3) | the first 12 of its bytes | records (15 each) | its other bytes
//! bytes:      shape (4) | fields | message | link to the rest (18)? | proof (48)
//! ```
//!
//! A run starts at a cell, and each record fills one. The other bytes follow with no gap.
//! One that starts a column and has all its records there *leads* it: the salt is then the end of its proof.

use std::ops::Range;

use super::column::{CELL_BYTES, SALT_BYTES, START_BYTES};
use super::proof::{COHORT_MEMBERS, Proof};
use super::rest::{self, LINK_BYTES};
use crate::Layout;

pub(crate) const MAX_RECORDS: usize = 512;
/// A reader folds the blinds of all of them.
pub(crate) const MAX_PSEUDONYMS: usize = 2048;
/// Up to the end of its proof.
pub(crate) const MAX_COLUMNS: usize = 64;
pub(crate) const SHAPE_BYTES: usize = 4;
const FIRST_BYTES: usize = CELL_BYTES - START_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    /// With the first, which takes no room.
    pub records: usize,
    /// So many of the first records are cohorts'. None are if there are fields.
    pub cohorts: usize,
    pub field_bytes: usize,
    /// Those before the proof.
    pub message_bytes: usize,
    pub has_rest: bool,
}

/// How much of a run lies in its columns so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub records: usize,
    pub bytes: usize,
    /// How many of its last bytes its first salt stands for.
    pub in_salt: usize,
}

/// What one payload has of a run.
pub(crate) struct Part {
    /// Those of its recipients. The run's first holds no record.
    pub cells: Range<usize>,
    bytes: [Range<usize>; 2],
    /// Where another run could follow.
    pub end: usize,
}

/// One member's fields must fit a column with the proof, since turns may be further apart than the look-back.
pub(crate) fn most_field_bytes(layout: Layout) -> usize {
    let others = START_BYTES + SHAPE_BYTES + LINK_BYTES + size_of::<Proof>() - SALT_BYTES;
    (layout.payload_bytes() - others).min(u8::MAX.into())
}

impl Part {
    /// The places of the run's bytes, in order.
    pub fn places(&self) -> impl Iterator<Item = usize> + use<> {
        self.bytes.clone().into_iter().flatten()
    }
}

impl Shape {
    pub fn whole(records: usize, field_bytes: usize, message_bytes: usize) -> Self {
        Self {
            records,
            cohorts: 0,
            field_bytes,
            message_bytes,
            has_rest: false,
        }
    }

    pub fn encode(self) -> [u8; SHAPE_BYTES] {
        let bits = (self.records - 1) << 23
            | self.message_bytes << 10
            | usize::from(self.has_rest) << 9
            | usize::from(self.field_bytes > 0) << 8
            | self.field_bytes.max(self.cohorts);
        (bits as u32).to_be_bytes()
    }

    pub fn decode(bytes: [u8; SHAPE_BYTES]) -> Option<Self> {
        let bits = u32::from_be_bytes(bytes) as usize;
        let (has_fields, count) = (bits >> 8 & 1, bits & 0xff);
        let shape = Self {
            records: (bits >> 23) + 1,
            cohorts: (1 - has_fields) * count,
            field_bytes: has_fields * count,
            message_bytes: bits >> 10 & 0x1fff,
            has_rest: bits >> 9 & 1 == 1,
        };
        (shape.cohorts <= shape.records && shape.pseudonyms_before(shape.records) <= MAX_PSEUDONYMS)
            .then_some(shape)
    }

    pub fn pseudonyms_before(self, record: usize) -> usize {
        record + record.min(self.cohorts) * (COHORT_MEMBERS - 1)
    }

    /// Where a record's fields begin among the bytes. The message follows the last's.
    pub fn fields_at(self, record: usize) -> usize {
        SHAPE_BYTES + record * self.field_bytes
    }

    /// All but the proof. Zeros keep that out of the first cell, which is sealed before it can be made.
    pub fn body_bytes(self) -> usize {
        let link = usize::from(self.has_rest) * LINK_BYTES;
        (self.fields_at(self.records) + self.message_bytes + link).max(FIRST_BYTES)
    }

    fn bytes(self) -> usize {
        self.body_bytes() + size_of::<Proof>()
    }

    pub fn leads(self, cell: usize, layout: Layout) -> bool {
        cell == 0 && self.records <= layout.cells()
    }

    /// Whether the proof has ended.
    pub fn ends_at(self, progress: Progress) -> bool {
        progress.bytes + progress.in_salt == self.bytes()
    }

    /// The next column's part. A run starts at any `cell`, and goes on at 0.
    pub fn advance(self, progress: &mut Progress, cell: usize, layout: Layout) -> Part {
        let (payload, start) = (layout.payload_bytes(), cell * CELL_BYTES);
        if progress.records == 0 {
            progress.in_salt = usize::from(self.leads(cell, layout)) * SALT_BYTES;
        }
        let first = match progress.records {
            0 => start + START_BYTES..start + CELL_BYTES,
            _ => 0..0,
        };
        let cells = cell..layout.cells().min(cell + self.records - progress.records);
        progress.records += cells.len();
        progress.bytes += first.len();
        let from = match progress.records < self.records {
            true => payload,
            false => cells.end * CELL_BYTES,
        };
        let end = payload.min(from + self.bytes() - progress.bytes - progress.in_salt);
        progress.bytes += end - from;
        let bytes = [first, from..end];
        Part { cells, bytes, end }
    }

    /// Where its proof ends if it starts at `cell`, counted through the payloads from that column's start.
    fn end(self, cell: usize, layout: Layout) -> usize {
        let last = cell + self.records - 1;
        let records_end = last / layout.cells() * layout.payload_bytes()
            + (last % layout.cells() + 1) * CELL_BYTES;
        records_end + self.bytes()
            - FIRST_BYTES
            - usize::from(self.leads(cell, layout)) * SALT_BYTES
    }

    /// Up to the end of its proof.
    pub fn columns(self, cell: usize, layout: Layout) -> usize {
        self.end(cell, layout).div_ceil(layout.payload_bytes())
    }

    /// How many of its records fit one column with all the rest.
    pub fn most_in_a_column(self, layout: Layout) -> usize {
        let fits = |&records: &usize| Self { records, ..self }.columns(0, layout) == 1;
        (1..=self.records).take_while(fits).count()
    }

    /// How many of its records to put in a run from `cell`, so that the fewest wait for its last column. The others
    /// then get a run of their own, which ends in that same column. It is all of them if that has no room for a second text.
    pub fn first_of_two(self, cell: usize, layout: Layout) -> usize {
        let columns = |records, cell| Self { records, ..self }.columns(cell, layout);
        let all = self.columns(cell, layout);
        let ends_in_time = |first: &usize| columns(*first, cell) + columns(1, 0) <= all;
        let first = (1..self.records).rfind(ends_in_time);
        (first.filter(|it| columns(*it, cell) + columns(self.records - it, 0) <= all))
            .unwrap_or(self.records)
    }

    /// This whole run if it fits so many columns. Otherwise the shortest that leaves a rest, if that fits.
    pub fn within(self, columns: usize, cell: usize, layout: Layout) -> Option<Self> {
        let room = columns * layout.payload_bytes();
        let bare = Self {
            message_bytes: 0,
            has_rest: true,
            ..self
        };
        let end = bare.end(cell, layout);
        match self.end(cell, layout) <= room {
            true => Some(self),
            false => (end <= room).then(|| Self {
                message_bytes: end.next_multiple_of(layout.payload_bytes()) - end,
                ..bare
            }),
        }
    }

    /// How many of its records to put in a run of so many columns. A list that must be cut anyway keeps a short text whole.
    pub fn most_records(self, columns: usize, layout: Layout) -> usize {
        let cut = |records| Self { records, ..self }.within(columns, 0, layout);
        let most = self.records.min(MAX_RECORDS).min(columns * layout.cells());
        let most = (1..=most).rfind(|it| cut(*it).is_some()).unwrap_or(0);
        let is_whole = |it: &usize| cut(*it).is_some_and(|it| !it.has_rest);
        match most < self.records {
            true => (most / 2 + 1..=most).rfind(is_whole).unwrap_or(most),
            false => most,
        }
    }

    /// The bytes of payload that it takes, when it is cut into runs of so many columns.
    pub fn stream_bytes(self, columns: usize, layout: Layout) -> usize {
        let (payload, most) = (layout.payload_bytes(), self.most_records(columns, layout));
        let run = |records| {
            let cut = Self { records, ..self }.within(columns, 0, layout);
            let rest = |it: Self| rest::stream_bytes(self.message_bytes - it.message_bytes, layout);
            let end = cut.map_or(0, |it| it.end(0, layout) + rest(it));
            end - end % payload + (end % payload).next_multiple_of(CELL_BYTES).min(payload)
        };
        let each = match most {
            0 => return 0,
            MAX_RECORDS => run(most),
            _ => run(most).next_multiple_of(payload),
        };
        let full = (self.records - 1) / most;
        full * each + run(self.records - full * most)
    }
}
