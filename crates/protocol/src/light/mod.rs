//! Light reads: digests of every page, and single columns by private information retrieval.
//!
//! A reader takes new [`Digest`]s from one replica, with the XOR of a random subset of recent columns.
//! It asks another for the same subset with one column changed. Each subset alone is random; the XOR of
//! the two sums is that column's *block*, which [`Digest::open`] checks. docs/pages.md has the formats.

mod digest;
mod query;
mod run;
mod session;
mod xor;

use crate::merkle::{self, Tree};
use crate::{Certificate, CertifiedPage, Directory, Hash, Settings};
pub use digest::Digest;
pub use query::{
    Branch, MAX_QUERY_BYTES, MAX_QUERY_COLUMNS, MAX_QUERY_PAGES, Query, Seed, open_subsets,
};
pub use run::{BareRun, MAX_RUN_BYTES, MAX_RUN_PAGES, Run};
pub use session::{Ask, BadFrame, Check, Digests, Fetch, Follow, Frame, Reply, UPGRADE};

const LINE_BYTES: usize = 64;
type Line = [u8; LINE_BYTES];

/// A page as a replica keeps it for light readers.
pub struct Prepared {
    digest: Digest,
    head: Hash,
    certificate: Certificate,
    block_bytes: usize,
    /// For each column: what its digest leaves out, its Merkle path, and zeros to fill a line.
    lines: Vec<Line>,
}

/// What a column's digest leaves out, and its path in a page of so many columns.
pub fn block_bytes(settings: &Settings, columns: u16) -> usize {
    let rest = usize::from(settings.column_bytes - settings.digest_bytes);
    rest + merkle::depth(columns.into()) * merkle::NODE_BYTES
}

impl Prepared {
    /// Any version of the federation's directory will do.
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
            lines: blocks.as_chunks().0.into(),
        }
    }

    fn blocks(&self) -> impl Iterator<Item = &[Line]> {
        self.lines
            .chunks_exact(self.block_bytes.div_ceil(LINE_BYTES).max(1))
    }
}
