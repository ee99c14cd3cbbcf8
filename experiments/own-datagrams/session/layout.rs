//! How a message is cut into blocks of equal fragments, and each block's Reed-Solomon parity.
//!
//! Both ends derive all of it from the message's length. Any `data(block)` fragments of a block give
//! the rest.

use std::ops::Range;

use super::packet::MAX_FRAGMENT_BYTES;

/// With its parity, a block fits a `u64` of flags.
const BLOCK_FRAGMENTS: usize = 32;
const _: () = assert!(MAX_FRAGMENT_BYTES.is_multiple_of(2));

#[derive(Clone, Copy)]
pub struct Layout {
    fragments: usize,
    /// Even, as the code requires. The last fragment is padded with zeros.
    pub fragment_bytes: usize,
}

impl Layout {
    pub fn of(length: usize) -> Self {
        let fragments = length.max(1).div_ceil(MAX_FRAGMENT_BYTES);
        Self {
            fragments,
            fragment_bytes: length.max(1).div_ceil(fragments).next_multiple_of(2),
        }
    }

    pub fn padded_bytes(&self) -> usize {
        self.fragments * self.fragment_bytes
    }

    pub fn blocks(&self) -> usize {
        self.fragments.div_ceil(BLOCK_FRAGMENTS)
    }

    pub fn data(&self, block: u16) -> usize {
        (self.fragments - usize::from(block) * BLOCK_FRAGMENTS).min(BLOCK_FRAGMENTS)
    }

    /// Enough that at 1% loss fewer than one block in a thousand needs another trip.
    pub fn parity(&self, block: u16) -> usize {
        match self.data(block) {
            ..=2 => 1,
            3..=16 => 2,
            _ => 3,
        }
    }

    /// Where a data fragment lies in the padded message.
    pub fn range(&self, block: u16, index: usize) -> Range<usize> {
        let start = (usize::from(block) * BLOCK_FRAGMENTS + index) * self.fragment_bytes;
        start..start + self.fragment_bytes
    }

    pub fn encode(&self, block: u16, data: impl Iterator<Item: AsRef<[u8]>>) -> Vec<Vec<u8>> {
        let parity = reed_solomon_simd::encode(self.data(block), self.parity(block), data);
        parity.expect("the code supports every layout")
    }

    /// Fills in the data fragments of `block` whose bits in `held` are clear.
    pub fn restore(&self, block: u16, message: &mut [u8], held: u64, parity: &[(usize, Vec<u8>)]) {
        let data = (0..self.data(block)).filter(|index| held >> index & 1 == 1);
        let restored = reed_solomon_simd::decode(
            self.data(block),
            self.parity(block),
            data.map(|index| (index, &message[self.range(block, index)])),
            parity.iter().map(|(index, bytes)| (*index, bytes)),
        );
        for (index, bytes) in restored.expect("enough distinct fragments of the right size") {
            message[self.range(block, index)].copy_from_slice(&bytes);
        }
    }
}
