//! A bundle's tags, which are one polynomial through a secret point of each member.
//!
//! ```text
//! nonce (6) | coefficients (12 bits each), the constant first
//! ```
//!
//! A tag in a slot must be long enough to be compared with every slot. A point is tested once in a
//! column, so 12 bits do nearly what 16 do there. journal/bundle-tags.md has the argument.

use aes::Block;
use aes::cipher::BlockCipherEncrypt;

use crate::layout::Layout;
use crate::old::galois::{self, Factor, PAIR_BYTES};
use crate::old::layout::NONCE_BYTES;
use crate::symmetric::{Salt, Secret, block_cipher, counter_block};

/// Columns tested at a time. The default page is one batch.
const LANES: usize = 24;

/// The polynomial that each of some columns has if it is a bundle.
pub(crate) struct Polynomials {
    counters: Vec<Block>,
    /// Those of one batch after another.
    coefficients: Vec<[u16; LANES]>,
    each: usize,
}

impl Polynomials {
    /// It is empty in a format without bundles.
    pub fn new<'a>(layout: Layout, digests: impl Iterator<Item = &'a [u8]>) -> Self {
        let each = layout.coefficients();
        let (mut counters, mut all) = (Vec::new(), Vec::new());
        for (index, digest) in digests.filter(|_| layout.has_bundles()).enumerate() {
            let first = index / LANES * each;
            all.resize(first + each, [0; LANES]);
            for (lanes, coefficient) in all[first..].iter_mut().zip(coefficients(layout, digest)) {
                lanes[index % LANES] = coefficient;
            }
            counters.push(counter_block(&padded_nonce(digest), 0));
        }
        Self {
            counters,
            coefficients: all,
            each,
        }
    }

    /// The columns whose polynomial passes through the key's point. One in 4,096 does so by chance.
    pub fn matches(&self, tag_key: &Secret<16>) -> Vec<usize> {
        let (cipher, mut matches) = (block_cipher(tag_key), Vec::new());
        let batches = (self.counters.chunks(LANES)).zip(self.coefficients.chunks(self.each));
        for (batch, (counters, coefficients)) in batches.enumerate() {
            let mut blocks = [Block::default(); LANES];
            blocks[..counters.len()].copy_from_slice(counters);
            cipher.encrypt_blocks(&mut blocks);
            let points = blocks.map(point);
            let values = Factor::new(points.map(|[x, _]| x)).evaluate(coefficients);
            let lanes = (0..counters.len()).filter(|&lane| values[lane] == points[lane][1]);
            matches.extend(lanes.map(|lane| batch * LANES + lane));
        }
        matches
    }
}

/// The salt under which a key's stream begins with its point.
pub(crate) fn padded_nonce(digest: &[u8]) -> Salt {
    let mut salt = Salt::default();
    salt[..NONCE_BYTES].copy_from_slice(&digest[..NONCE_BYTES]);
    salt
}

fn point(stream: Block) -> [u16; 2] {
    galois::decode([stream[0], stream[1], stream[2]])
}

fn coefficients(layout: Layout, digest: &[u8]) -> impl Iterator<Item = u16> {
    let bytes = &digest[NONCE_BYTES..layout.digest_bytes()];
    let pairs = bytes.as_chunks::<PAIR_BYTES>().0.iter().copied();
    pairs.flat_map(galois::decode)
}
