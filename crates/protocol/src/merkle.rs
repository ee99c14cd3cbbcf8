//! The Merkle tree over the columns of a page that is not placed. Its root is in the page's head.
//!
//! Nodes have 16 bytes. Passing off another column takes a second preimage (2^128), or a collision (2^64) made
//! before the page is. Every node is salted with the head of the page before, which leaves about a round for that.

use crate::Hash;

pub const NODE_BYTES: usize = 16;
pub type Node = [u8; NODE_BYTES];

pub fn leaf(column: &[u8]) -> Hash {
    Hash::of(&[&[0], column])
}

/// Of a complete binary tree. Leaves past the last column are zeros.
pub fn root<'a>(salt: &Hash, columns: impl Iterator<Item = &'a [u8]>) -> Node {
    let mut level = Vec::from_iter(columns.map(|column| leaf_node(salt, column)));
    level.resize(level.len().next_power_of_two(), Node::default());
    while level.len() > 1 {
        level = Vec::from_iter(
            level
                .chunks_exact(2)
                .map(|pair| parent(salt, &pair[0], &pair[1])),
        );
    }
    level[0]
}

fn leaf_node(salt: &Hash, column: &[u8]) -> Node {
    shorten(Hash::of(&[&[2], &salt.0, &leaf(column).0]))
}

fn parent(salt: &Hash, left: &Node, right: &Node) -> Node {
    shorten(Hash::of(&[&[1], &salt.0, left, right]))
}

fn shorten(hash: Hash) -> Node {
    *hash.0.first_chunk().expect("a hash is longer than a node")
}
