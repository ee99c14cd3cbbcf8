//! The head of a page before record format 4, which has the root of a Merkle tree over its columns.
//!
//! Nodes have 16 bytes. Passing off another column takes a second preimage (2^128), or a collision (2^64) made
//! before the page is. Every node is salted with the head of the page before, which leaves about a round for that.

use crate::{Directory, Hash, Page};

const NODE_BYTES: usize = 16;
type Node = [u8; NODE_BYTES];

pub(crate) fn of(page: &Page, directory: &Directory) -> Hash {
    let header = page.header.encode(page.column_bytes, page.columns().len());
    let root = root(&page.header.previous, page.columns());
    let start_bytes = usize::from(directory.settings.digest_bytes.min(page.column_bytes));
    let starts = Vec::from_iter(page.columns().map(|column| &column[..start_bytes])).concat();
    Hash::of(&[
        b"lantern page\0",
        &directory.federation.0,
        &header,
        &root,
        &starts,
    ])
}

pub(super) fn leaf(column: &[u8]) -> Hash {
    Hash::of(&[&[0], column])
}

/// Of a complete binary tree. Leaves past the last column are zeros.
fn root<'a>(salt: &Hash, columns: impl Iterator<Item = &'a [u8]>) -> Node {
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
