//! What a replica asks of its storage, real or simulated.

use std::io::{self, ErrorKind};
use std::ops::Range;

use super::image::{Image, Update};
use crate::certified::Certified;

/// Running out of file descriptors passes, like running out of space.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

#[derive(Debug)]
pub(crate) enum StoreError {
    /// Nothing was changed, and the call may be repeated when there is space.
    Full,
    Failed(io::Error),
}

pub(crate) trait Store {
    /// Durable on return. Never called before the first [`Self::rewrite`].
    fn append(&mut self, update: &Update) -> Result<(), StoreError>;

    /// Makes all pages durable, and then replaces the image atomically.
    fn rewrite(&mut self, image: &Image) -> Result<(), StoreError>;

    /// Durable after the next [`Self::sync_pages`] or [`Self::rewrite`]. Until then, one past the end
    /// of [`Self::pages`] is hidden from readers.
    fn put(&mut self, certified: &Certified) -> Result<(), StoreError>;

    /// Makes the pages that are hidden durable, and then shows them.
    fn sync_pages(&mut self) -> Result<(), StoreError>;

    /// `None` if absent or damaged.
    fn get(&self, number: u64) -> Option<Certified>;

    /// Whether the medium itself, and not a cache of it, gives the page back whole.
    /// It gives the bytes that an intact round has.
    fn check(&self, number: u64) -> Option<usize>;

    /// Those of `numbers` that were never stored. It reads no page, and so is quick.
    fn absent(&self, numbers: Range<u64>) -> Vec<u64>;

    /// From the first page not pruned to one past the highest stored. There may be holes.
    fn pages(&self) -> Range<u64>;

    /// Hidden on return, and set aside by the next [`Self::rewrite`]. Nothing is put until then.
    fn discard_from(&mut self, number: u64);

    fn prune_before(&mut self, number: u64) -> Result<(), StoreError>;
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::Full
            }
            _ if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => Self::Full,
            _ => Self::Failed(error),
        }
    }
}
