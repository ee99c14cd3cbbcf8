//! The rows that questions choose among.

use std::array::from_fn;
use std::ops::Range;

use crate::answer::{Answers, Prepared};
use crate::error::Error;
use crate::processor::Processor;
use crate::products::BAND;
use crate::public::PublicHalves;
use crate::question::Question;
use crate::shape::{MAX_ROW_BYTES, PART_BYTES, VALUE_BITS, values};
use crate::stream::Stream;

/// A band's values are read in words, which can reach this far past their start.
const SPARE_BYTES: usize = BAND * VALUE_BITS / 8 + 1;

/// One row for each channel, from one page or from a run of pages.
pub struct Table<'a> {
    public: &'a PublicHalves,
    processor: Processor,
    row_bytes: usize,
    /// Every row's first part, then every row's second, and so on. Spare bytes follow.
    rows: Vec<u8>,
}

/// Up to [`PART_BYTES`] of each row.
pub(crate) struct Part<'a> {
    pub(crate) bytes: usize,
    /// Back to back, and then other bytes.
    rows: &'a [u8],
}

impl<'a> Table<'a> {
    /// Each of `pages` has a row of `page_row_bytes` for each channel. A channel's row in the table is its
    /// rows in all of them, joined. `head` must be a hash that covers them all.
    pub fn new(
        public: &'a PublicHalves,
        head: &[u8; 32],
        page_row_bytes: usize,
        pages: &[&[u8]],
    ) -> Result<Self, Error> {
        let channels = public.shape.channels;
        let row_bytes = page_row_bytes.saturating_mul(pages.len());
        if row_bytes > MAX_ROW_BYTES {
            return Err(Error::RowTooLong);
        }
        for page in pages {
            Error::unless_long("a page's rows", page, channels * page_row_bytes)?;
        }

        let (mut rows, mut row) = (vec![0; channels * row_bytes + SPARE_BYTES], Vec::new());
        for channel in 0..channels {
            row.clear();
            for page in pages {
                row.extend_from_slice(&page[channel * page_row_bytes..][..page_row_bytes]);
            }
            Stream::of_row(head, channel as u16).xor(&mut row);
            for (part, bytes) in rows
                .chunks_mut(channels * PART_BYTES)
                .zip(row.chunks(PART_BYTES))
            {
                part[channel * bytes.len()..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(Self {
            public,
            processor: Processor::default(),
            row_bytes,
            rows,
        })
    }

    pub fn on(self, processor: Processor) -> Self {
        Self { processor, ..self }
    }

    /// Prepares each part as it is asked for. A part takes megabytes, so keep only those of new pages.
    pub fn prepare(&self) -> impl Iterator<Item = Prepared> {
        (0..).map_while(|index| self.prepare_part(index))
    }

    /// One part alone, which depends on no other bytes of the rows. `None` past the last.
    pub fn prepare_part(&self, index: usize) -> Option<Prepared> {
        let part = self.parts().nth(index)?;
        Some(Prepared::of((self.public, self.processor), &part))
    }

    /// Answers these questions, and keeps nothing for later ones. That is quicker than preparing each part.
    pub fn answer(&self, questions: &[&Question]) -> Result<Answers, Error> {
        Answers::of((self.public, self.processor), self.parts(), questions)
    }

    fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        (0..self.row_bytes).step_by(PART_BYTES).map(|start| Part {
            bytes: (self.row_bytes - start).min(PART_BYTES),
            rows: &self.rows[start * self.public.shape.channels..],
        })
    }
}

impl Part<'_> {
    /// These values of one row. They are from −8 to 7, and zeros fill up the band.
    #[inline(always)]
    pub(crate) fn copy_values(&self, channel: usize, wanted: Range<usize>, out: &mut [i32; BAND]) {
        const { assert!(BAND * VALUE_BITS == u128::BITS as usize) };
        let count = wanted
            .end
            .min(values(self.bytes))
            .saturating_sub(wanted.start);
        if count == 0 {
            return out.fill(0);
        }
        let bytes = &self.rows[channel * self.bytes + wanted.start / 2..][..SPARE_BYTES];
        let word = |at: usize| u128::from_le_bytes(*bytes[at..].first_chunk().expect("it has 17"));
        let word = match wanted.start % 2 {
            0 => word(0),
            _ => word(0) >> VALUE_BITS | word(1) << VALUE_BITS,
        };
        let word = word & u128::MAX >> ((BAND - count) * VALUE_BITS);
        for (nth, out) in out.as_chunks_mut::<{ BAND / 4 }>().0.iter_mut().enumerate() {
            let word = (word >> (32 * nth)) as i32;
            *out = from_fn(|it| word << (32 - VALUE_BITS * (it + 1)) >> (32 - VALUE_BITS));
        }
    }
}
