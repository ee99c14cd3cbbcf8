//! A shard's folder: its write-ahead log and its archive.

use std::path::Path;

use lantern_protocol::{Directories, Shard};

use super::archive::{Archive, ArchiveWriter};
use super::image::Image;
use super::interface::StoreError;
use super::wal::{Found, Wal};
use crate::certified::Certified;
use crate::error::Error;
use crate::membership::Membership;

pub(crate) struct Folder {
    pub(super) wal: Wal,
    pub(super) pages: ArchiveWriter,
}

impl Folder {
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

    /// Writes a first log, and waits for the disk.
    pub fn found(mut self, image: &Image) -> Result<(), StoreError> {
        self.wal.rewrite(image)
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
