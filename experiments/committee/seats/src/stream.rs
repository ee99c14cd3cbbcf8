//! Randomness that all holders of a key draw alike.

use ctr::cipher::StreamCipher;
use lantern_protocol::committee;

pub(crate) type Key = [u8; 16];

/// Numbers that are drawn, and kept or rejected, together. Under one batch in 500 is rejected.
const BATCH: usize = 256;

/// Whole numbers from a key's stream. The algorithms are part of the protocol, so they are not
/// left to a library that may change them.
pub(crate) struct Stream<C>(C);

pub(crate) fn stream(key: &Key, label: u64) -> Stream<impl StreamCipher + use<>> {
    Stream(committee::stream(key, label))
}

impl<C: StreamCipher> Stream<C> {
    pub fn bytes(&mut self, count: usize) -> Vec<u8> {
        let mut bytes = vec![0; count];
        self.xor_into(&mut bytes);
        bytes
    }

    pub fn xor_into(&mut self, bytes: &mut [u8]) {
        self.0.apply_keystream(bytes);
    }

    /// Exactly uniform numbers, each below `bound(its index)` (Lemire, 2019). Rejecting whole batches
    /// leaves the loop with no branch, and so it vectorizes.
    #[inline]
    pub fn below(&mut self, count: usize, bound: impl Fn(usize) -> u16) -> Vec<u16> {
        let (mut numbers, mut words) = (vec![0; count], [[0; 4]; BATCH]);
        for (start, batch) in (0..).step_by(BATCH).zip(numbers.chunks_mut(BATCH)) {
            let mut is_biased = true;
            while std::mem::take(&mut is_biased) {
                (self.0).write_keystream(words[..batch.len()].as_flattened_mut());
                for (nth, (number, word)) in batch.iter_mut().zip(&words).enumerate() {
                    let bound = u32::from(bound(start + nth).max(1));
                    let product = u64::from(u32::from_le_bytes(*word)) * u64::from(bound);
                    *number = (product >> 32) as u16;
                    is_biased |= (product as u32) < bound.wrapping_neg() % bound;
                }
            }
        }
        numbers
    }

    /// The numbers below `count`, in a uniform order.
    pub fn order(&mut self, count: usize) -> Vec<usize> {
        let mut order = Vec::from_iter(0..count);
        let others = self.below(count, |last| last as u16 + 1);
        (others.into_iter().enumerate()).for_each(|(last, other)| order.swap(last, other.into()));
        order
    }
}
