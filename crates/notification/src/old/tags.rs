//! The search for a pair's tags, which is all that a phone does with almost every column.

use aes::Block;
use aes::cipher::BlockCipherEncrypt;

use crate::layout::Layout;
use crate::old::layout::{SALT_BYTES, SLOT_BYTES, slot_offset};
use crate::old::polynomial::Polynomials;
use crate::symmetric::{Secret, block_cipher, counter_block};

const BLOCK_SLOTS: usize = size_of::<Block>() / SLOT_BYTES;
/// Blocks encrypted at a time, on the stack.
const BATCH_BLOCKS: usize = 32;

/// The slots of some columns, laid out beside the counter blocks that a tag key must encrypt.
pub(crate) struct Tags {
    slots: usize,
    counters: Vec<Block>,
    found: Vec<u128>,
    /// The same digests, read as bundles'.
    pub polynomials: Polynomials,
}

impl Tags {
    pub fn new<'a>(layout: Layout, digests: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let (slots, polynomials) = (layout.slots(), Polynomials::new(layout, digests.clone()));
        let (mut counters, mut found) = (Vec::new(), Vec::new());
        for digest in digests {
            let tags = digest.get(SALT_BYTES..slot_offset(slots));
            let Some((salt, tags)) = digest.first_chunk().zip(tags) else {
                continue;
            };
            for (index, tags) in (0..).zip(tags.chunks(size_of::<Block>())) {
                let mut padded = [0; 16];
                padded[..tags.len()].copy_from_slice(tags);
                counters.push(counter_block(salt, index));
                found.push(u128::from_le_bytes(padded));
            }
        }
        Self {
            slots,
            counters,
            found,
            polynomials,
        }
    }

    /// The column and slot of each tag that matches. One slot in 65,536 does so by chance.
    pub fn matches(&self, tag_key: &Secret<16>) -> Vec<(usize, usize)> {
        let cipher = block_cipher(tag_key);
        let column_blocks = self.slots.div_ceil(BLOCK_SLOTS);
        let mut matches = Vec::new();
        let mut buffer = [Block::default(); BATCH_BLOCKS];
        for (batch, counters) in self.counters.chunks(BATCH_BLOCKS).enumerate() {
            let expected = &mut buffer[..counters.len()];
            expected.copy_from_slice(counters);
            cipher.encrypt_blocks(expected);
            for (block, expected) in (batch * BATCH_BLOCKS..).zip(expected) {
                let difference = u128::from_le_bytes(expected.0) ^ self.found[block];
                if has_zero_slot(difference) {
                    let zero = (0..BLOCK_SLOTS).filter(|at| (difference >> (16 * at)) as u16 == 0);
                    let slots = zero.map(|at| block % column_blocks * BLOCK_SLOTS + at);
                    let slots = slots.filter(|&slot| slot < self.slots);
                    matches.extend(slots.map(|slot| (block / column_blocks, slot)));
                }
            }
        }
        matches
    }
}

/// Subtracting one from every 16-bit slot sets a top bit that was clear only if some slot is zero.
fn has_zero_slot(slots: u128) -> bool {
    const ONES: u128 = u128::MAX / 0xffff;
    slots.wrapping_sub(ONES) & !slots & (ONES << 15) != 0
}
