//! The last alert and the last page of which the app has heard.
//!
//! It is one small write, so that a crash has only a moment in which to make the next run announce that
//! alert again, and a power cut only the time of one sync.
//! Writes go to two places in turn, so that a torn one leaves the alert before it noted.
//! Nothing worse comes of losing it, so failures are ignored.
//!
//! Pages come too often to sync for. So they are noted only once a run will tell of no more, and the next
//! run erases that for good before it tells of any. Whatever a disk loses, a note that is there is true.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use lantern_protocol::PageNumber;

use crate::keeper::{Announcement, Record};

const FILE: &str = "announced";
const BYTES: usize = 32;
const PLACES: usize = 2;
/// After those places: one more than the next page to tell of, or zero.
const PAGE_OFFSET: u64 = (PLACES * BYTES) as u64;

#[derive(Default)]
pub(crate) struct Bookmark {
    next_page: Cell<Option<PageNumber>>,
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

    /// Before a run begins. If the last one was ended while it stored its cursor, the app is told of pages
    /// from where that stopped. After any other crash the run skips all that the app may have heard of.
    pub fn resume_pages(&self, record: &mut Record) {
        if let Some(next) = self.take_page_note().filter(|_| record.may_be_ahead) {
            (record.told_before, record.may_be_ahead) = (next, false);
        }
        self.next_page
            .set((!record.may_be_ahead).then_some(record.told_before));
    }

    fn take_page_note(&self) -> Option<PageNumber> {
        let (file, mut bytes) = (self.file.as_ref()?, [0; 8]);
        file.read_exact_at(&mut bytes, PAGE_OFFSET).ok()?;
        let next = u64::from_le_bytes(bytes).checked_sub(1)?;
        (file.write_all_at(&[0; 8], PAGE_OFFSET))
            .and_then(|()| file.sync_data())
            .ok()?;
        Some(PageNumber(next))
    }

    pub fn handle_page(&self, told: PageNumber) {
        self.next_page.set(Some(told.next()));
    }

    /// The run will tell of no more pages.
    pub fn close_pages(&self) {
        if let Some((file, next)) = self.file.as_ref().zip(self.next_page.get()) {
            _ = file.write_all_at(&next.next().0.to_le_bytes(), PAGE_OFFSET);
        }
    }
}
