//! What a page's head commits to.

use bytes::Bytes;

use crate::merkle::{self, NODE_BYTES, Node};
use crate::{Directory, Hash, Header, Page, Settings, page};

/// A page's header, the start of each column, and the Merkle root of the whole columns.
#[derive(Clone, Debug)]
pub struct Digest {
    pub header: Header,
    pub(super) column_bytes: u16,
    pub(super) columns: u16,
    pub(super) root: Node,
    /// Back to back.
    pub(super) starts: Bytes,
}

impl Digest {
    pub(super) fn with_root(page: &Page, settings: &Settings, root: Node) -> Self {
        Self {
            header: page.header,
            column_bytes: page.column_bytes,
            columns: page.columns().len() as u16,
            root,
            starts: page.starts(settings).into(),
        }
    }

    /// The same as the whole page's head.
    pub fn head(&self, directory: &Directory) -> Hash {
        let header = self.header.encode(self.column_bytes, self.columns());
        page::head(directory, &header, &self.root, &self.starts)
    }

    pub fn columns(&self) -> usize {
        self.columns.into()
    }

    /// # Panics
    /// If there is no such column.
    pub fn start(&self, index: usize) -> &[u8] {
        &self.starts[index * self.start_bytes()..][..self.start_bytes()]
    }

    /// All of them, back to back.
    pub fn starts(&self) -> &Bytes {
        &self.starts
    }

    pub fn block_bytes(&self) -> usize {
        self.rest_bytes() + merkle::depth(self.columns()) * NODE_BYTES
    }

    /// The whole column, if `block` is exactly that column's block followed by zeros.
    ///
    /// Every byte counts. If a replica could change one that only some choices of column ignore,
    /// the phone's reaction would tell it about the choice.
    pub fn open(&self, index: usize, block: &[u8]) -> Option<Vec<u8>> {
        let (block, padding) = block.split_at_checked(self.block_bytes())?;
        let (rest, path) = block.split_at(self.rest_bytes());
        let column = [self.start(index), rest].concat();
        let root = merkle::root_from(&self.header.previous, index, &column, path.as_chunks().0);
        (root == self.root && padding.iter().all(|byte| *byte == 0)).then_some(column)
    }

    fn start_bytes(&self) -> usize {
        self.starts.len() / self.columns().max(1)
    }

    fn rest_bytes(&self) -> usize {
        usize::from(self.column_bytes) - self.start_bytes()
    }
}

/// What a column's digest leaves out, and its path in a page of so many columns.
pub fn block_bytes(settings: &Settings, columns: u16) -> usize {
    let rest = usize::from(settings.column_bytes - settings.digest_bytes);
    rest + merkle::depth(columns.into()) * merkle::NODE_BYTES
}
