//! Certified pages on disk, found by number with no index in memory.
//!
//! Segment `N.pages` holds pages `N * 1024` onwards. It starts with [`HEADER`] and a table of
//! pointers, `offset: u64, length: u32, crc32: u32` little-endian, which point at
//! [records](record) appended in any order. A record is never changed; a damaged one is appended again
//! and its pointer repointed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use lantern_protocol::{Bucket, PageNumber, Round};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use super::file::{check_version, header, sync};
use super::interface::{Pages, StoreError};
use super::record;
use crate::certified::Certified;
use crate::error::Error;
use crate::message::{FETCH_PAGES, MAX_MESSAGE_BYTES};

const HEADER: &[u8; 8] = &header(b"LNTPGS", 1);
pub(super) const SEGMENT_PAGES: u64 = 1024;
/// The header takes the room of one pointer, so that no pointer straddles two sectors.
const POINTER_BYTES: u64 = 16;
const TABLE_END: u64 = (1 + SEGMENT_PAGES) * POINTER_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the page is not certified here yet")]
    NotYet,
    #[error("pages before {first} have passed the retention period")]
    Pruned { first: PageNumber },
    /// The replica fetches it from its peers.
    #[error("this replica's copy of the page is missing or damaged; try another replica")]
    Damaged,
    #[error("the bucket is not in this shard")]
    NoSuchBucket,
}

/// Reads one shard's certified pages from any thread. Reads block on the disk.
#[derive(Clone, Debug)]
pub struct Archive(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    dir: PathBuf,
    pages: Mutex<Range<u64>>,
    /// Pages that readers failed to get.
    damaged: Mutex<BTreeSet<u64>>,
    /// For each version, the latest round of the pages that name it and have been written or checked.
    latest: Mutex<BTreeMap<u32, Round>>,
}

/// Where a record is.
struct Pointer {
    file: File,
    offset: u64,
    length: usize,
    crc32: u32,
}

impl Pointer {
    fn read(&self, offset: usize, length: usize) -> Option<Vec<u8>> {
        let mut bytes = (offset.checked_add(length)? <= self.length).then(|| vec![0; length])?;
        let start = self.offset.checked_add(offset as u64)?;
        self.file.read_exact_at(&mut bytes, start).ok()?;
        Some(bytes)
    }
}

impl Archive {
    /// The numbers of the pages that can be asked for, the same for all of the shard's buckets.
    pub fn pages(&self) -> Range<u64> {
        self.0.pages.lock().clone()
    }

    /// An encoded [`lantern_protocol::CertifiedPage`].
    pub fn page(&self, bucket: Bucket, number: PageNumber) -> Result<Bytes, ReadError> {
        if let Some(page) = self.read_alone(bucket, number) {
            return Ok(page);
        }
        let mut pages = self.certified(number)?.pages.into_iter();
        let found = pages.find_map(|(of, page)| (of == bucket).then_some(page));
        found.ok_or(ReadError::NoSuchBucket)
    }

    /// A [`lantern_protocol::CertifiedReceipt`] in postcard.
    pub fn receipt(&self, number: PageNumber) -> Result<Bytes, ReadError> {
        Ok(self.certified(number)?.receipt)
    }

    /// All of one round's pages, and its receipt.
    pub fn certified(&self, PageNumber(number): PageNumber) -> Result<Certified, ReadError> {
        let pages = self.pages();
        if number < pages.start {
            return Err(ReadError::Pruned {
                first: PageNumber(pages.start),
            });
        }
        if number >= pages.end {
            return Err(ReadError::NotYet);
        }
        self.get(number).ok_or_else(|| {
            // Being out of file descriptors says nothing of the page.
            let can_open = File::open(&self.0.dir).is_ok();
            let mut damaged = self.0.damaged.lock();
            if can_open && damaged.len() < FETCH_PAGES {
                damaged.insert(number);
            }
            ReadError::Damaged
        })
    }

    pub(crate) fn take_damaged(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.0.damaged.lock())
    }

    /// The latest round of the pages that name this version or a later one, as far as this process has met them.
    pub(crate) fn latest_round(&self, version: u32) -> Option<Round> {
        self.0.latest.lock().range(version..).map(|it| *it.1).max()
    }

    fn note_round(&self, certified: &Certified) {
        let mut latest = self.0.latest.lock();
        let round = latest
            .entry(certified.directory().unwrap_or(0))
            .or_default();
        *round = certified.round.max(*round);
    }

    /// `forget` drops the record from the kernel's cache afterwards, so that the next check reads
    /// the disk, and checking crowds out nothing.
    fn read_record(&self, number: u64, forget: bool) -> Option<Certified> {
        let pointer = self.pointer(number)?;
        let bytes = pointer.read(0, pointer.length)?;
        if forget {
            let length = (pointer.length as u64).try_into().ok();
            // It is only advice.
            _ = fadvise(&pointer.file, pointer.offset, length, Advice::DontNeed);
        }
        (crc32fast::hash(&bytes) == pointer.crc32).then_some(())?;
        record::decode(&bytes).filter(|it| it.number.0 == number)
    }

    fn read_alone(&self, bucket: Bucket, number: PageNumber) -> Option<Bytes> {
        self.pages().contains(&number.0).then_some(())?;
        let pointer = self.pointer(number.0)?;
        let read = |offset, length| pointer.read(offset, length);
        record::page((bucket, number), pointer.length, read)
    }

    fn pointer(&self, number: u64) -> Option<Pointer> {
        let file = File::open(self.segment_path(number / SEGMENT_PAGES)).ok()?;
        let mut bytes = [0; POINTER_BYTES as usize];
        file.read_exact_at(&mut bytes, pointer_offset(number))
            .ok()?;
        let mut bytes = &bytes[..];
        let (offset, length) = (bytes.get_u64_le(), bytes.get_u32_le() as usize);
        let crc32 = bytes.get_u32_le();
        (length <= MAX_MESSAGE_BYTES).then_some(Pointer {
            file,
            offset,
            length,
            crc32,
        })
    }

    fn segment_path(&self, segment: u64) -> PathBuf {
        self.0.dir.join(format!("{segment}.pages"))
    }
}

impl Pages for Archive {
    fn pages(&self) -> Range<u64> {
        self.pages()
    }

    fn get(&self, number: u64) -> Option<Certified> {
        self.read_record(number, false)
    }

    fn check(&self, number: u64) -> Option<usize> {
        let certified = self.read_record(number, true)?;
        self.note_round(&certified);
        Some(certified.bytes())
    }

    fn absent(&self, numbers: Range<u64>) -> Vec<u64> {
        let mut absent = Vec::new();
        for segment in numbers.start / SEGMENT_PAGES..numbers.end.div_ceil(SEGMENT_PAGES) {
            let mut table = vec![0; TABLE_END as usize];
            let file = File::open(self.segment_path(segment));
            let is_read = file
                .and_then(|file| file.read_exact_at(&mut table, 0))
                .is_ok();
            let is_empty = |number: &u64| {
                !is_read || (&table[pointer_offset(*number) as usize..]).get_u64_le() == 0
            };
            let within = numbers.start.max(segment * SEGMENT_PAGES)
                ..numbers.end.min((segment + 1) * SEGMENT_PAGES);
            absent.extend(within.filter(is_empty));
        }
        absent
    }
}

fn pointer_offset(number: u64) -> u64 {
    (1 + number % SEGMENT_PAGES) * POINTER_BYTES
}

pub(super) struct ArchiveWriter {
    archive: Archive,
    /// Segments on disk.
    segments: BTreeSet<u64>,
    /// Segments written since the last sync.
    unsynced: BTreeSet<u64>,
    /// Pages from this one on are to go at the next sync.
    discarded_from: Option<u64>,
    /// Pages written since the last sync. Readers do not yet see those past the end.
    written: BTreeSet<u64>,
    /// The folder has a segment whose name is not yet durable.
    has_new_name: bool,
}

impl ArchiveWriter {
    /// Lists the segments and reads only the newest, back to its last intact page.
    pub fn open(dir: &Path, first: u64) -> Result<Self, Error> {
        let archive = Archive(Arc::new(Shared {
            dir: dir.to_owned(),
            pages: Mutex::new(first..first),
            damaged: Mutex::default(),
            latest: Mutex::default(),
        }));
        let segments = list_segments(dir).map_err(Error::disk(dir))?;
        if let Some(&newest) = segments.last() {
            let path = archive.segment_path(newest);
            let mut start = Vec::new();
            File::open(&path)
                .and_then(|file| file.take(POINTER_BYTES).read_to_end(&mut start))
                .map_err(Error::disk(&path))?;
            check_version(&start, HEADER, &path)?;
        }
        let highest = numbers_in(&segments)
            .rev()
            .find(|&number| archive.get(number).is_some());
        archive.0.pages.lock().end = highest.map_or(first, |highest| first.max(highest + 1));
        // A process that was killed may have left writes in the page cache only.
        let unsynced = segments.iter().rev().take(2).copied().collect();
        Ok(Self {
            archive,
            segments,
            unsynced,
            discarded_from: None,
            written: BTreeSet::new(),
            has_new_name: false,
        })
    }

    pub fn oldest(&self) -> Option<Certified> {
        numbers_in(&self.segments).find_map(|number| self.archive.get(number))
    }

    pub fn reader(&self) -> &Archive {
        &self.archive
    }

    pub fn put(&mut self, certified: &Certified) -> Result<(), StoreError> {
        let number = certified.number.0;
        // A job that found the disk full is run again from its start.
        if self.written.contains(&number) {
            return Ok(());
        }
        let segment = number / SEGMENT_PAGES;
        let path = self.archive.segment_path(segment);
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        self.has_new_name |= self.segments.insert(segment);
        self.unsynced.insert(segment);
        let length = file.metadata()?.len();
        if length < TABLE_END {
            file.write_all_at(HEADER, 0)?;
        }
        let (offset, record) = (length.max(TABLE_END), record::encode(certified));
        let mut pointer = Vec::new();
        pointer.put_u64_le(offset);
        pointer.put_u32_le(record.len() as u32);
        pointer.put_u32_le(crc32fast::hash(&record));
        let written = file.write_all_at(&record, offset);
        if let Err(error) =
            written.and_then(|()| file.write_all_at(&pointer, pointer_offset(number)))
        {
            file.set_len(length).map_err(StoreError::Failed)?;
            return Err(error.into());
        }
        self.written.insert(number);
        self.archive.note_round(certified);
        Ok(())
    }

    pub fn discard_from(&mut self, number: u64) {
        let mut pages = self.archive.0.pages.lock();
        *pages = pages.start.min(number)..pages.end.min(number);
        self.discarded_from = Some(number);
        self.written.split_off(&number);
    }

    /// Void pages go to a folder beside the shard's, which only the relay's volunteer empties.
    fn finish_discarding(&mut self, first: u64) -> Result<(), StoreError> {
        let aside = self.archive.0.dir.with_extension("void");
        for segment in Vec::from_iter(self.segments.range(first / SEGMENT_PAGES..).copied()) {
            let (path, start) = (self.archive.segment_path(segment), segment * SEGMENT_PAGES);
            let mut table = Vec::new();
            File::open(&path)?.take(TABLE_END).read_to_end(&mut table)?;
            let void = pointer_offset(first.max(start));
            if table.iter().skip(void as usize).all(|byte| *byte == 0) {
                continue;
            }
            // A second try after a crash comes to the same name, and another repair to another.
            let kept = aside.join(format!("{segment}.{:08x}.pages", crc32fast::hash(&table)));
            fs::create_dir_all(&aside)?;
            if start >= first {
                fs::rename(&path, &kept)?;
                self.segments.remove(&segment);
            } else {
                fs::copy(&path, &kept)?;
            }
            [&kept, &aside, &aside.join("..")]
                .into_iter()
                .try_for_each(|it| sync(it))?;
            if start < first {
                let file = File::options().write(true).open(&path)?;
                file.write_all_at(&vec![0; (TABLE_END - void) as usize], void)?;
                self.unsynced.insert(segment);
            }
        }
        self.discarded_from = None;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.discarded_from
            .map_or(Ok(()), |first| self.finish_discarding(first))?;
        for &segment in self.unsynced.intersection(&self.segments) {
            sync(&self.archive.segment_path(segment))?;
        }
        self.unsynced.clear();
        if self.has_new_name {
            sync(&self.archive.0.dir)?;
            self.has_new_name = false;
        }
        let mut pages = self.archive.0.pages.lock();
        let highest = std::mem::take(&mut self.written).pop_last();
        pages.end = pages.end.max(highest.map_or(0, |it| it + 1));
        Ok(())
    }

    /// Readers lose the pages at once, and the disk a whole segment at a time.
    pub fn prune_before(&mut self, number: u64) -> Result<(), StoreError> {
        let mut pages = self.archive.0.pages.lock();
        *pages = pages.start.max(number)..pages.end.max(number);
        drop(pages);
        for segment in self.segments.extract_if(..number / SEGMENT_PAGES, |_| true) {
            fs::remove_file(self.archive.segment_path(segment))?;
        }
        Ok(())
    }
}

fn numbers_in(segments: &BTreeSet<u64>) -> impl DoubleEndedIterator<Item = u64> {
    segments
        .iter()
        .flat_map(|n| n * SEGMENT_PAGES..(n + 1) * SEGMENT_PAGES)
}

fn list_segments(dir: &Path) -> io::Result<BTreeSet<u64>> {
    let mut segments = BTreeSet::new();
    if dir.exists() {
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name();
            let digits = name.to_str().and_then(|name| name.strip_suffix(".pages"));
            segments.extend(
                digits
                    .and_then(|digits| digits.parse::<u32>().ok())
                    .map(u64::from),
            );
        }
    }
    Ok(segments)
}
