//! A page as a replica keeps it for light readers.

use super::digest::Digest;
use super::xor::{CacheLine, LINE_BYTES};
use crate::merkle::Tree;
use crate::{Certificate, CertifiedPage, Directory, Hash, Header};

pub struct Prepared {
    pub(super) digest: Digest,
    pub(super) head: Hash,
    pub(super) certificate: Certificate,
    pub(super) block_bytes: usize,
    /// For each column: what its digest leaves out, its Merkle path, and zeros to fill a line.
    lines: Vec<CacheLine>,
}

impl Prepared {
    /// `directory` is the version that the page names.
    pub fn new(certified: CertifiedPage, directory: &Directory) -> Self {
        let CertifiedPage { page, certificate } = certified;
        let tree = Tree::new(&page.header.previous, page.columns());
        let digest = Digest::with_root(&page, &directory.settings, tree.root());
        let mut blocks = Vec::new();
        for (index, column) in page.columns().enumerate() {
            blocks.extend_from_slice(&column[digest.start(index).len()..]);
            blocks.extend(tree.path(index).flatten());
            blocks.resize(blocks.len().next_multiple_of(LINE_BYTES), 0);
        }
        Self {
            head: digest.head(directory),
            block_bytes: digest.block_bytes(),
            digest,
            certificate,
            lines: blocks
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(CacheLine)
                .collect(),
        }
    }

    pub fn header(&self) -> &Header {
        &self.digest.header
    }

    pub(super) fn blocks(&self) -> impl Iterator<Item = &[CacheLine]> {
        self.lines
            .chunks_exact(self.block_bytes.div_ceil(LINE_BYTES).max(1))
    }
}
