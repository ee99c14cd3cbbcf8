//! A note of where the log ends, kept in memory that outlives the process.
//!
//! No disk can prove that it is current, because the proof would be rolled back with it. A file on
//! a memory filesystem is in no backup or disk snapshot. If the log reaches the bookmark, only the
//! process was restarted, and the replica may go on as if it had been paused.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::file::header;
use crate::recovery::Trust;

const HEADER: &[u8; 8] = &header(b"LNTEND", 1);
/// After the header and the end of the log comes that of the last log to be announced. Once that is
/// in place both name it, and the first counts.
const NEXT_AT: u64 = 24;

/// The end of a log file. Each rewrite draws a new generation at random.
#[derive(Clone, Copy)]
pub(super) struct LogEnd {
    pub generation: u64,
    pub length: u64,
}

impl LogEnd {
    fn words(self) -> [[u8; 8]; 2] {
        [self.generation, self.length].map(u64::to_le_bytes)
    }
}

pub(super) struct Bookmark(File);

impl Bookmark {
    pub fn open(path: &Path) -> io::Result<Self> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path);
        file.map(Self)
    }

    /// Call after each sync, before anything that depends on it is sent.
    pub fn set(&self, end: LogEnd) -> io::Result<()> {
        let [generation, length] = end.words();
        let words = [*HEADER, generation, length];
        self.0.write_all_at(words.as_flattened(), 0)
    }

    /// Call before a new log takes the place of the old. The process may die with either in place.
    pub fn announce(&self, next: LogEnd) -> io::Result<()> {
        self.0.write_all_at(next.words().as_flattened(), NEXT_AT)
    }

    /// The most that can be said for a log that ends at `end`.
    pub fn judge(&self, end: LogEnd) -> Trust {
        let mut words = [[0; 8]; 5];
        let read = self.0.read_at(words.as_flattened_mut(), 0).unwrap_or(0);
        let (header, ends) = words.split_first().expect("five words");
        let mut ends = ends.chunks(2).take(read.saturating_sub(8) / 16);
        match ends.find(|it| header == HEADER && it[0] == end.words()[0]) {
            None => Trust::Unproven,
            Some(known) if end.length < u64::from_le_bytes(known[1]) => Trust::Lost,
            Some(_) => Trust::Sound,
        }
    }
}
