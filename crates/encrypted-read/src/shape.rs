//! The scheme's numbers, and the sizes that follow from them. journal/encrypted-read-algebra.md has the
//! others that were tried, and noise.rs bounds the chance of a wrong value.
//!
//! A change to any of them must change the label in public.rs too, so that no secret serves both schemes.

use crate::bits::packed_bytes;
use crate::error::Error;
use crate::modular::{Q, Q_BITS};
use crate::products::BAND;
use crate::ring::N;

/// The largest page, in the narrowest columns.
pub const MAX_CHANNELS: usize = 8192;
/// A run of 128 pages in the widest columns, with room to spare.
pub const MAX_ROW_BYTES: usize = 1 << 18;
/// How much of a row one polynomial carries. A longer row has several parts.
pub const PART_BYTES: usize = N * VALUE_BITS / 8;

/// A row is cut into values of so many bits, and each takes one coefficient.
pub(crate) const VALUE_BITS: usize = 4;
/// The bits that are kept of a coefficient in a question's selector, a shared half and an own half.
pub(crate) const SELECTOR_BITS: usize = 18;
pub(crate) const SHARED_BITS: usize = 12;
pub(crate) const OWN_BITS: usize = 6;
/// What the selector holds for her channel: q / 16, rounded.
pub(crate) const SCALE: i32 = (Q + (1 << VALUE_BITS >> 1)) >> VALUE_BITS;
/// The parameters η of the centred binomial distributions.
pub(crate) const SECRET_ETA: usize = 1;
pub(crate) const NOISE_ETA: usize = 21;

/// What each digit of a key switch is worth. They are odd, so rounding has no ties, and no bias.
/// Three digits in base 43 leave room for 127 switches, and 255 need four in base 21.
const THREE_DIGITS: &[i32] = &[211 * 43 * 43, 211 * 43, 211];
const FOUR_DIGITS: &[i32] = &[87 * 21 * 21 * 21, 87 * 21 * 21, 87 * 21, 87];

/// How questions are laid out for a number of channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub(crate) channels: usize,
    /// The channels in a group, and the order of τ.
    pub(crate) fold: usize,
    pub(crate) digit_worths: &'static [i32],
}

impl Shape {
    /// A greater fold makes a question smaller, and an answer slower. This takes the least fold that needs
    /// no more than six groups, as far as the noise allows.
    pub fn new(channels: usize) -> Result<Self, Error> {
        let (fold, digit_worths) = match channels {
            1..=192 => (32, THREE_DIGITS),
            193..=384 => (64, THREE_DIGITS),
            385..=768 => (128, THREE_DIGITS),
            769..=MAX_CHANNELS => (256, FOUR_DIGITS),
            _ => return Err(Error::Channels(channels)),
        };
        Ok(Self {
            channels,
            fold,
            digit_worths,
        })
    }

    /// The bytes of one slot's question.
    pub fn question_bytes(&self) -> usize {
        self.selector_bytes() + self.digits() * packed_bytes(N, Q_BITS)
    }

    /// What it takes of a relay's memory.
    pub fn question_memory_bytes(&self) -> usize {
        self.blocks() * self.inputs() * size_of::<i32>()
    }

    /// What the prepared parts of rows of this length take of a relay's memory.
    pub fn matrix_bytes(&self, row_bytes: usize) -> usize {
        let bands =
            row_bytes / PART_BYTES * self.bands(PART_BYTES) + self.bands(row_bytes % PART_BYTES);
        bands * BAND * self.question_memory_bytes()
    }

    pub(crate) fn selector_bytes(&self) -> usize {
        packed_bytes(self.channels * self.blocks(), SELECTOR_BITS)
    }

    pub(crate) fn groups(&self) -> usize {
        self.channels.div_ceil(self.fold)
    }

    pub(crate) fn digits(&self) -> usize {
        self.digit_worths.len()
    }

    /// The ring splits into so many blocks, in each of which X^fold is a number, and τ mixes no two of them.
    pub(crate) fn blocks(&self) -> usize {
        N / self.fold
    }

    /// τ takes X to this power.
    pub(crate) fn power(&self) -> usize {
        1 + 2 * self.blocks()
    }

    /// The channels, with zeros up to whole vectors of any processor.
    pub(crate) fn padded_channels(&self) -> usize {
        self.channels.next_multiple_of(16)
    }

    /// A question's numbers in each block: those of the selector, and then those of the key.
    pub(crate) fn inputs(&self) -> usize {
        self.padded_channels() + self.digits() * self.fold
    }

    /// A part's values take only the exponents with the lowest residues modulo the fold, so a relay need not
    /// compute the others. Value n has the exponent n mod residues + fold × ⌊n / residues⌋.
    pub(crate) fn residues(&self, part_bytes: usize) -> usize {
        values(part_bytes).div_ceil(self.blocks())
    }

    pub(crate) fn bands(&self, part_bytes: usize) -> usize {
        self.residues(part_bytes).div_ceil(BAND)
    }
}

pub(crate) const fn values(bytes: usize) -> usize {
    bytes * 8 / VALUE_BITS
}

/// The bytes of the half of an answer that all slots share.
pub fn shared_bytes(row_bytes: usize) -> usize {
    row_bytes.div_ceil(PART_BYTES) * packed_bytes(N, SHARED_BITS)
}

/// The bytes of one slot's own half of an answer.
pub fn own_bytes(row_bytes: usize) -> usize {
    packed_bytes(values(row_bytes), OWN_BITS)
}
