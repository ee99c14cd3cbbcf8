//! The last alert of which the app has heard.
//!
//! It is one small write, so that a crash has only a moment in which to make the next run announce that
//! alert again, and a power cut only the time of one sync.
//! Nothing worse comes of losing it, so failures are ignored.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::keeper::Announcement;

const FILE: &str = "announced";
const BYTES: usize = 32;

#[derive(Default)]
pub(crate) struct Bookmark(Option<File>);

impl Bookmark {
    pub(super) fn open(folder: &Path) -> Self {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let bookmark = Self(options.open(folder.join(FILE)).ok());
        // This takes its room before the disk is full.
        bookmark.set(bookmark.get());
        bookmark
    }

    pub fn get(&self) -> Option<Announcement> {
        let mut bytes = [0; BYTES];
        self.0.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        postcard::from_bytes(&bytes).ok()?
    }

    pub fn set(&self, heard: Option<Announcement>) {
        let mut bytes = [0; BYTES];
        if let (Some(file), Ok(_)) = (&self.0, postcard::to_slice(&heard, &mut bytes)) {
            _ = file.write_all_at(&bytes, 0).and_then(|()| file.sync_data());
        }
    }
}
