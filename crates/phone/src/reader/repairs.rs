//! Whether a repair of the shard takes the phone back.

use lantern_protocol::{Bucket, Directories, PageNumber, Shard};

use crate::chain::Cursor;

pub(super) struct Repairs {
    shard: Shard,
    /// The newest version whose repairs the cursor has followed.
    followed: u32,
    /// The page that did not extend the cursor, until another does.
    forked_at: Option<PageNumber>,
}

pub(super) enum Setback {
    /// The shard goes on from here.
    To(Cursor),
    /// The phone has met a fork in pages that the last repair has kept, so its own branch goes no further.
    Stranded,
}

impl Repairs {
    pub fn new(directories: &Directories, shard: Shard) -> Self {
        Self {
            shard,
            followed: directories.latest().version,
            forked_at: None,
        }
    }

    pub fn note_fork(&mut self, page: Option<PageNumber>) {
        self.forked_at = page;
    }

    /// The version with a repair that the cursor has yet to follow.
    pub fn pending(&self, directories: &Directories) -> Option<u32> {
        let (by, repair) = directories.repairs(self.shard).next_back()?;
        let is_stranded = self.forked_at.is_some_and(|page| page < repair.page);
        (by.version > self.followed || is_stranded).then_some(by.version)
    }

    pub fn follow(&mut self, directories: &Directories, bucket: Bucket) -> Option<Setback> {
        let versions = self.followed + 1..=directories.latest().version;
        self.followed = *versions.end();
        let setback = match Cursor::repaired(directories, bucket, versions) {
            Some(cursor) => Setback::To(cursor),
            None => self.pending(directories).and(Some(Setback::Stranded))?,
        };
        self.forked_at = None;
        Some(setback)
    }
}
