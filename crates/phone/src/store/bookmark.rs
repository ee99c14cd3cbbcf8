//! The last alert of which the app has heard.
//!
//! It is one small write, so that a crash has only a moment in which to make the next run announce that
//! alert again, and a power cut only the time of one sync.
//! Writes go to two places in turn, so that a torn one leaves the alert before it noted.
//! Nothing worse comes of losing it, so failures are ignored.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::keeper::Announcement;

const FILE: &str = "announced";
const BYTES: usize = 32;
const PLACES: usize = 2;

#[derive(Default)]
pub(crate) struct Bookmark {
    file: Option<File>,
    next_place: Cell<usize>,
}

impl Bookmark {
    pub(super) fn open(folder: &Path) -> Self {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let bookmark = Self {
            file: options.open(folder.join(FILE)).ok(),
            ..Self::default()
        };
        // This takes its room before the disk is full.
        (0..PLACES).for_each(|place| bookmark.set(bookmark.at(place)));
        bookmark
    }

    /// The last two, in either order.
    pub fn get(&self) -> impl Iterator<Item = Announcement> {
        (0..PLACES).filter_map(|place| self.at(place))
    }

    fn at(&self, place: usize) -> Option<Announcement> {
        let (mut bytes, offset) = ([0; BYTES], (place * BYTES) as u64);
        self.file.as_ref()?.read_exact_at(&mut bytes, offset).ok()?;
        postcard::from_bytes(&bytes).ok()?
    }

    pub fn set(&self, heard: Option<Announcement>) {
        let place = (self.next_place).replace((self.next_place.get() + 1) % PLACES);
        let (mut bytes, offset) = ([0; BYTES], (place * BYTES) as u64);
        if let (Some(file), Ok(_)) = (&self.file, postcard::to_slice(&heard, &mut bytes)) {
            _ = file
                .write_all_at(&bytes, offset)
                .and_then(|()| file.sync_data());
        }
    }
}
