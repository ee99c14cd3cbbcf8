//! A distributed point function: two seeds that expand to subsets which differ in one column.
//!
//! This is the tree construction of Boyle, Gilboa and Ishai ("Function Secret Sharing: Improvements
//! and Extensions", 2016, figure 1), stopped at leaves of up to 256 columns. Both replicas get the same
//! *corrections*, which with either seed alone look random whatever the column.

use std::sync::LazyLock;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};

const WORD_BYTES: usize = 16;
const LEAF_WORDS: [usize; 2] = [2, 3];

/// Public keys for a node's left child, its right child and the two words of its leaf.
static CIPHERS: LazyLock<[Aes128Enc; 4]> =
    LazyLock::new(|| [0, 1, 2, 3].map(|key| Aes128Enc::new(&[key; 16].into())));

/// A seed, whose lowest bit says whether the next correction applies.
type Node = u128;

/// The tree over some columns. The length of its corrections tells a replica which it is.
#[derive(Clone, Copy)]
pub(super) struct Tree {
    columns: usize,
    levels: usize,
    leaf_bytes: usize,
}

/// Room to expand subsets in, which one after another can use.
#[derive(Default)]
pub(super) struct Scratch {
    nodes: [Vec<Node>; 2],
    blocks: [Vec<aes::Block>; 2],
}

pub fn corrections_bytes(columns: usize) -> usize {
    Tree::shortest(columns).corrections_bytes()
}

impl Tree {
    /// With leaves of one word, and with a level less and leaves only as long as they must be.
    fn both(columns: usize) -> [Self; 2] {
        let levels = columns.div_ceil(8 * WORD_BYTES).next_power_of_two().ilog2() as usize;
        [levels, levels.saturating_sub(1)].map(|levels| Self {
            columns,
            levels,
            leaf_bytes: columns.div_ceil(8 << levels).max(WORD_BYTES),
        })
    }

    pub fn shortest(columns: usize) -> Self {
        let [deep, shallow] = Self::both(columns);
        std::cmp::min_by_key(deep, shallow, |tree| tree.corrections_bytes())
    }

    pub fn with_corrections_of(bytes: usize, columns: usize) -> Option<Self> {
        (Self::both(columns).into_iter()).find(|tree| tree.corrections_bytes() == bytes)
    }

    /// A word and a bit for each level, and a leaf.
    fn corrections_bytes(self) -> usize {
        self.levels * WORD_BYTES + self.leaf_bytes + self.levels.div_ceil(8)
    }

    /// The corrections under which the two `seeds` differ in the `chosen` column.
    pub fn corrections(self, seeds: [u128; 2], chosen: usize) -> Vec<u8> {
        let (leaf, bit) = (
            chosen / (8 * self.leaf_bytes),
            chosen % (8 * self.leaf_bytes),
        );
        let mut nodes = vec![root(seeds[0], false), root(seeds[1], true)];
        let (mut words, mut right_bits) = (Vec::new(), 0u64);
        for level in 0..self.levels {
            let kept = leaf >> (self.levels - 1 - level) & 1;
            let differ = [0, 1].map(|side| difference(&nodes, side));
            // Off the path the two nodes become equal. On it, their lowest bits come to differ.
            let word =
                |side: usize| differ[1 - kept] & !1 | (differ[side] & 1 ^ u128::from(side == kept));
            words.extend(word(0).to_le_bytes());
            right_bits |= (word(1) as u64 & 1) << level;
            nodes = step(&nodes, kept, word(kept), &mut Vec::new()).collect();
        }
        let mut leaf = LEAF_WORDS.map(|cipher| difference(&nodes, cipher).to_le_bytes());
        let leaf = &mut leaf.as_flattened_mut()[..self.leaf_bytes];
        leaf[bit / 8] ^= 1 << (bit % 8);
        words.extend_from_slice(leaf);
        words.extend(&right_bits.to_le_bytes()[..self.levels.div_ceil(8)]);
        words
    }

    /// Appends one replica's subset to `bits`, a bit for each column.
    pub fn subset(
        self,
        (seed, is_second): (u128, bool),
        corrections: &[u8],
        scratch: &mut Scratch,
        bits: &mut Vec<u8>,
    ) {
        let (words, rest) = corrections.split_at(self.levels * WORD_BYTES);
        let (leaf_correction, right_bits) = rest.split_at(self.leaf_bytes);
        let ([nodes, children], [lefts, rights]) = (&mut scratch.nodes, &mut scratch.blocks);
        nodes.clear();
        nodes.push(root(seed, is_second));
        for (level, word) in words.as_chunks().0.iter().enumerate() {
            let left = u128::from_le_bytes(*word);
            let right = left & !1 | u128::from(right_bits[level / 8] >> (level % 8) & 1);
            let pairs = step(nodes, 0, left, lefts).zip(step(nodes, 1, right, rights));
            children.clear();
            pairs.for_each(|(left, right)| children.extend([left, right]));
            let columns_under_each = (8 * self.leaf_bytes) << (self.levels - 1 - level);
            children.truncate(self.columns.div_ceil(columns_under_each));
            std::mem::swap(nodes, children);
        }
        let mut padded = [[0; WORD_BYTES]; 2];
        padded.as_flattened_mut()[..self.leaf_bytes].copy_from_slice(leaf_correction);
        let [low, high] = padded.map(u128::from_le_bytes);
        let end = bits.len() + self.columns.div_ceil(8);
        bits.reserve(nodes.len() * self.leaf_bytes);
        let leaves =
            step(nodes, LEAF_WORDS[0], low, lefts).zip(step(nodes, LEAF_WORDS[1], high, rights));
        for (low, high) in leaves {
            let leaf = [low.to_le_bytes(), high.to_le_bytes()];
            bits.extend_from_slice(&leaf.as_flattened()[..self.leaf_bytes]);
        }
        bits.truncate(end);
    }
}

fn root(seed: u128, is_second: bool) -> Node {
    seed & !1 | u128::from(is_second)
}

/// One child or the leaf of each node. AES under a fixed key is made one-way by adding its input
/// (Matyas, Meyer and Oseas). `blocks` is room to work in, which spares a replica an allocation a level.
fn step(
    nodes: &[Node],
    cipher: usize,
    correction: u128,
    blocks: &mut Vec<aes::Block>,
) -> impl Iterator<Item = u128> {
    blocks.clear();
    blocks.extend((nodes.iter()).map(|node| aes::Block::from((node & !1).to_le_bytes())));
    CIPHERS[cipher].encrypt_blocks(blocks);
    let finish = move |(node, block): (&Node, &aes::Block)| {
        u128::from_le_bytes(block.0) ^ (node & !1) ^ (correction & (node & 1).wrapping_neg())
    };
    nodes.iter().zip(blocks.iter()).map(finish)
}

/// What the two replicas' nodes give before any correction, added up.
fn difference(nodes: &[Node], cipher: usize) -> u128 {
    step(nodes, cipher, 0, &mut Vec::new()).fold(0, |sum, each| sum ^ each)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn subset(seed: u128, is_second: bool, words: &[u8], columns: usize) -> Vec<u8> {
        let (mut scratch, mut bits) = Default::default();
        let tree = Tree::with_corrections_of(words.len(), columns).unwrap();
        tree.subset((seed, is_second), words, &mut scratch, &mut bits);
        bits
    }

    #[test]
    fn the_two_subsets_differ_in_the_chosen_column_alone() {
        let mut rng = StdRng::seed_from_u64(1);
        for columns in [1, 7, 128, 129, 248, 256, 257, 3100, 4096, 40_000] {
            for chosen in [0, columns - 1, rng.random_range(0..columns)] {
                for tree in [Tree::both(columns)[0], Tree::shortest(columns)] {
                    let seeds: [u128; 2] = rng.random();
                    let words = tree.corrections(seeds, chosen);
                    assert!(words.len() >= corrections_bytes(columns));
                    let [mut one, other] =
                        [0, 1].map(|at| subset(seeds[at], at == 1, &words, columns));
                    one[chosen / 8] ^= 1 << (chosen % 8);
                    assert_eq!((one.len(), &one), (columns.div_ceil(8), &other));
                }
            }
        }
        assert_eq!([3322, 4096].map(corrections_bytes), [91, 97]);
    }

    /// Everything that one replica has: the corrections and its own subset.
    #[test]
    fn no_bit_that_one_replica_sees_leans_towards_the_choice() {
        const TRIALS: u32 = 2000;
        let mut rng = StdRng::seed_from_u64(2);
        for columns in [1024, 1600] {
            let tree = Tree::shortest(columns);
            for (chosen, party) in [(0, 0), (columns - 1, 0), (0, 1), (columns - 1, 1)] {
                let mut ones = vec![0u32; 8 * corrections_bytes(columns) + columns];
                for _ in 0..TRIALS {
                    let seeds: [u128; 2] = rng.random();
                    let words = tree.corrections(seeds, chosen);
                    let seen = [subset(seeds[party], party == 1, &words, columns), words].concat();
                    (ones.iter_mut().enumerate())
                        .for_each(|(at, n)| *n += u32::from(seen[at / 8] >> (at % 8) & 1));
                }
                // The last byte has a bit for each of the three levels, and then zeros.
                let used = &ones[..ones.len() - 5];
                assert!(used.iter().all(|count| count.abs_diff(TRIALS / 2) < 110));
            }
        }
    }
}
