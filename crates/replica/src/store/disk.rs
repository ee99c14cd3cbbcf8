//! A shard's folder: its write-ahead log and its archive.

use std::ops::Range;
use std::path::Path;

use lantern_protocol::{Directories, Shard};

use super::archive::{Archive, ArchiveWriter};
use super::image::{Image, Update};
use super::interface::{Store, StoreError};
use super::wal::{Found, Wal};
use crate::certified::Certified;
use crate::error::Error;
use crate::membership::Membership;

pub(crate) struct DiskStore {
    wal: Wal,
    pages: ArchiveWriter,
}

impl DiskStore {
    pub fn exists(dir: &Path) -> bool {
        Wal::exists(dir)
    }

    /// Writes nothing in `dir`. A missing folder gives a lost image.
    pub fn open(
        dir: &Path,
        bookmark: Option<&Path>,
        directories: &Directories,
        shard: Shard,
    ) -> Result<(Self, Image), Error> {
        let first = directories.version(1).expect("there is always version 1");
        let (wal, Found { image, federation }) = Wal::open(dir, bookmark, first.id())?;
        let pages = ArchiveWriter::open(dir, image.log.base.first_page)?;
        let is_foreign = match federation {
            Some(named) => named != first.id(),
            None => contradicts(
                directories,
                shard,
                &image.log.base.membership,
                pages.oldest(),
            ),
        };
        match is_foreign {
            true => Err(Error::OtherFederation(dir.to_owned())),
            false => Ok((Self { wal, pages }, image)),
        }
    }

    pub fn archive(&self) -> &Archive {
        self.pages.reader()
    }
}

impl Store for DiskStore {
    fn append(&mut self, update: &Update) -> Result<(), StoreError> {
        self.wal.append(update)
    }

    fn rewrite(&mut self, image: &Image) -> Result<(), StoreError> {
        self.pages.sync()?;
        self.wal.rewrite(image)
    }

    fn put(&mut self, certified: &Certified) -> Result<(), StoreError> {
        self.pages.put(certified)
    }

    fn sync_pages(&mut self) -> Result<(), StoreError> {
        self.pages.show()
    }

    fn get(&self, number: u64) -> Option<Certified> {
        self.archive().read(number)
    }

    fn check(&self, number: u64) -> Option<usize> {
        self.archive().check(number)
    }

    fn absent(&self, numbers: Range<u64>) -> Vec<u64> {
        self.archive().absent(numbers)
    }

    fn pages(&self) -> Range<u64> {
        self.archive().pages()
    }

    fn discard_from(&mut self, number: u64) {
        self.pages.discard_from(number);
    }

    fn prune_before(&mut self, number: u64) -> Result<(), StoreError> {
        self.pages.prune_before(number)
    }
}

/// Judges a folder whose log names no federation, because it is old, damaged or gone. What lies under
/// a version that has not arrived yet proves nothing.
fn contradicts(
    directories: &Directories,
    shard: Shard,
    membership: &Membership,
    oldest: Option<Certified>,
) -> bool {
    let listed = directories.version(membership.version);
    let is_checkable = |page: &Certified| {
        page.directory()
            .and_then(|named| directories.version(named))
            .is_some()
    };
    listed.is_some_and(|listed| listed.replicas(shard) != membership.voters)
        || oldest
            .filter(is_checkable)
            .is_some_and(|page| page.verify(directories, shard).is_none())
}
