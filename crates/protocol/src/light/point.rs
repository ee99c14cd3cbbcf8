//! A distributed point function: two seeds that expand to subsets which differ in one column.
//!
//! This is the tree construction of Boyle, Gilboa and Ishai ("Function Secret Sharing: Improvements
//! and Extensions", 2016, figure 1), stopped at leaves of 128 columns. Both replicas get the same
//! *corrections*, which with either seed alone look random whatever the column.

use std::sync::LazyLock;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};

const LEAF_COLUMNS: usize = 128;
const WORD_BYTES: usize = 16;
const LEAF: usize = 2;

/// Public keys for a node's left child, its right child and its leaf.
static CIPHERS: LazyLock<[Aes128Enc; 3]> =
    LazyLock::new(|| [0, 1, 2].map(|key| Aes128Enc::new(&[key; 16].into())));

/// A seed, whose lowest bit says whether the next correction applies.
type Node = u128;

/// A word for each level and for the leaf, and a bit for each level.
pub fn corrections_bytes(columns: usize) -> usize {
    (levels(columns) + 1) * WORD_BYTES + levels(columns).div_ceil(8)
}

/// The corrections under which the two `seeds` differ in the `chosen` one of so many `columns`.
pub(super) fn corrections(seeds: [u128; 2], columns: usize, chosen: usize) -> Vec<u8> {
    let levels = levels(columns);
    let mut nodes = vec![root(seeds[0], false), root(seeds[1], true)];
    let (mut words, mut right_bits) = (Vec::new(), 0u64);
    for level in 0..levels {
        let kept = (chosen / LEAF_COLUMNS) >> (levels - 1 - level) & 1;
        let differ = [0, 1].map(|side| difference(&nodes, side));
        // Off the path the two nodes become equal. On it, their lowest bits come to differ.
        let word =
            |side: usize| differ[1 - kept] & !1 | (differ[side] & 1 ^ u128::from(side == kept));
        words.extend(word(0).to_le_bytes());
        right_bits |= (word(1) as u64 & 1) << level;
        nodes = step(&nodes, kept, word(kept), &mut Vec::new()).collect();
    }
    let leaf = difference(&nodes, LEAF) ^ 1 << (chosen % LEAF_COLUMNS);
    words.extend(leaf.to_le_bytes());
    words.extend(&right_bits.to_le_bytes()[..levels.div_ceil(8)]);
    words
}

/// Room to expand subsets in, which one after another can use.
#[derive(Default)]
pub(super) struct Scratch {
    nodes: [Vec<Node>; 2],
    blocks: [Vec<aes::Block>; 2],
}

/// Appends one replica's subset to `bits`, a bit for each column. `corrections` has [`corrections_bytes`].
pub(super) fn subset(
    (seed, is_second): (u128, bool),
    corrections: &[u8],
    columns: usize,
    scratch: &mut Scratch,
    bits: &mut Vec<u8>,
) {
    let levels = levels(columns);
    let (words, right_bits) = corrections.split_at((levels + 1) * WORD_BYTES);
    let word = |index: usize| u128::from_le_bytes(words.as_chunks().0[index]);
    let ([nodes, children], [lefts, rights]) = (&mut scratch.nodes, &mut scratch.blocks);
    nodes.clear();
    nodes.push(root(seed, is_second));
    for level in 0..levels {
        let right = word(level) & !1 | u128::from(right_bits[level / 8] >> (level % 8) & 1);
        let pairs = step(nodes, 0, word(level), lefts).zip(step(nodes, 1, right, rights));
        children.clear();
        pairs.for_each(|(left, right)| children.extend([left, right]));
        children.truncate(columns.div_ceil(LEAF_COLUMNS << (levels - 1 - level)));
        std::mem::swap(nodes, children);
    }
    let end = bits.len() + columns.div_ceil(8);
    bits.reserve(nodes.len() * WORD_BYTES);
    step(nodes, LEAF, word(levels), lefts).for_each(|leaf| bits.extend(leaf.to_le_bytes()));
    bits.truncate(end);
}

fn levels(columns: usize) -> usize {
    columns.div_ceil(LEAF_COLUMNS).next_power_of_two().ilog2() as usize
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
        super::subset((seed, is_second), words, columns, &mut scratch, &mut bits);
        bits
    }

    #[test]
    fn the_two_subsets_differ_in_the_chosen_column_alone() {
        let mut rng = StdRng::seed_from_u64(1);
        for columns in [1, 7, 128, 129, 256, 257, 3100, 40_000] {
            for chosen in [0, columns - 1, rng.random_range(0..columns)] {
                let seeds: [u128; 2] = rng.random();
                let words = corrections(seeds, columns, chosen);
                assert_eq!(words.len(), corrections_bytes(columns));
                let [mut one, other] = [0, 1].map(|at| subset(seeds[at], at == 1, &words, columns));
                one[chosen / 8] ^= 1 << (chosen % 8);
                assert_eq!((one.len(), &one), (columns.div_ceil(8), &other));
            }
        }
    }

    /// Everything that one replica has: the corrections and its own subset.
    #[test]
    fn no_bit_that_one_replica_sees_leans_towards_the_choice() {
        const TRIALS: u32 = 2000;
        let mut rng = StdRng::seed_from_u64(2);
        for (chosen, party) in [(0, 0), (1023, 0), (0, 1), (1023, 1)] {
            let mut ones = vec![0u32; 8 * (corrections_bytes(1024) + 128)];
            for _ in 0..TRIALS {
                let seeds: [u128; 2] = rng.random();
                let words = corrections(seeds, 1024, chosen);
                let seen = [subset(seeds[party], party == 1, &words, 1024), words].concat();
                (ones.iter_mut().enumerate())
                    .for_each(|(at, n)| *n += u32::from(seen[at / 8] >> (at % 8) & 1));
            }
            // The last byte has a bit for each of the three levels, and then zeros.
            let used = &ones[..ones.len() - 5];
            assert!(used.iter().all(|count| count.abs_diff(TRIALS / 2) < 110));
        }
    }
}
