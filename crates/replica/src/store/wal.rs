//! The write-ahead log: one short file with a replica's promises and recent entries.
//!
//! After [`HEADER`] come frames of `length: u32, crc32(length), crc32(body), body`, little-endian.
//! The first body is the anchor's stamp, the file's generation, the id of the federation's first
//! directory and an [`Image`]; each later one is an [`Update`].
//! Compaction writes a new file and renames it over the old one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use lantern_protocol::Hash;

use super::bookmark::{Bookmark, LogEnd};
use super::file::{check_version, header, sync};
use super::image::{Image, Update};
use super::interface::StoreError;
use super::upgrade;
use crate::encoding::encode;
use crate::error::Error;
use crate::recovery::Trust;

const VERSION: u8 = 5;
const HEADER: &[u8; 8] = &header(b"LNTLOG", VERSION);
const FRAME_HEAD_BYTES: usize = 12;
const LOG: &str = "log";
const NEXT_LOG: &str = "log.next";
/// An empty file that is never touched. No copy of it has the same change time, so a log that
/// names another time was restored from a backup.
const ANCHOR: &str = "anchor";

type Stamp = (i64, i64);

pub(super) struct Wal {
    dir: PathBuf,
    federation: Hash,
    /// From the first rewrite on.
    tail: Option<(File, LogEnd)>,
    bookmark: Option<Bookmark>,
}

/// What a log file holds.
#[derive(Default)]
pub(super) struct Found {
    pub image: Image,
    pub federation: Option<Hash>,
}

impl Wal {
    pub fn exists(dir: &Path) -> bool {
        dir.join(LOG).exists()
    }

    /// Reads what can be read and writes nothing, so that a full disk still opens.
    pub fn open(
        dir: &Path,
        bookmark: Option<&Path>,
        federation: Hash,
    ) -> Result<(Self, Found), Error> {
        let path = dir.join(LOG);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            other => other.map_err(Error::disk(&path))?,
        };
        check_version(&bytes, HEADER, &path)?;
        let bookmark = bookmark
            .map(|path| Bookmark::open(path).map_err(Error::disk(path)))
            .transpose()?;
        let found = replay(&bytes, stamp(dir).ok(), bookmark.as_ref());
        let wal = Self {
            dir: dir.to_owned(),
            federation,
            tail: None,
            bookmark,
        };
        Ok((wal, found.unwrap_or_default()))
    }

    pub fn append(&mut self, update: &Update) -> Result<(), StoreError> {
        let (file, LogEnd { length, .. }) = self
            .tail
            .as_mut()
            .expect("a replica rewrites its log when it starts");
        let frame = frame(&encode(update));
        if let Err(error) = file.write_all_at(&frame, *length) {
            file.set_len(*length).map_err(StoreError::Failed)?;
            return Err(error.into());
        }
        file.sync_data().map_err(StoreError::Failed)?;
        *length += frame.len() as u64;
        self.set_bookmark()
    }

    pub fn rewrite(&mut self, image: &Image) -> Result<(), StoreError> {
        if self.tail.is_none() {
            self.prepare_directory()?;
        }
        let generation: u64 = rand::random();
        let bytes = [
            HEADER,
            &frame(&encode(&(
                stamp(&self.dir)?,
                generation,
                self.federation,
                image,
            )))[..],
        ]
        .concat();
        let next = self.dir.join(NEXT_LOG);
        let mut file = File::create(&next)?;
        if let Err(error) = file.write_all(&bytes) {
            fs::remove_file(&next)?;
            return Err(error.into());
        }
        file.sync_data().map_err(StoreError::Failed)?;
        let length = bytes.len() as u64;
        let end = LogEnd { generation, length };
        if let Some(bookmark) = &self.bookmark {
            // The old log is still in place, so this can wait for space.
            bookmark.announce(end)?;
        }
        fs::rename(&next, self.dir.join(LOG))?;
        sync(&self.dir)?;
        self.tail = Some((file, end));
        self.set_bookmark()
    }

    /// A bookmark left behind would vouch for an old log, so a failure here is final.
    fn set_bookmark(&self) -> Result<(), StoreError> {
        match (&self.bookmark, &self.tail) {
            (Some(bookmark), Some((_, end))) => bookmark.set(*end).map_err(StoreError::Failed),
            _ => Ok(()),
        }
    }

    fn prepare_directory(&self) -> Result<(), StoreError> {
        if stamp(&self.dir).is_ok() {
            return Ok(());
        }
        fs::create_dir_all(&self.dir)?;
        File::create(self.dir.join(ANCHOR))?;
        sync(&self.dir.join(ANCHOR))?;
        sync(&self.dir.join(".."))
    }
}

fn stamp(dir: &Path) -> io::Result<Stamp> {
    fs::metadata(dir.join(ANCHOR)).map(|anchor| (anchor.ctime(), anchor.ctime_nsec()))
}

fn frame(body: &[u8]) -> Vec<u8> {
    let length = u32::try_from(body.len())
        .expect("the log is bounded far below 4 GiB")
        .to_le_bytes();
    let checks = [crc32fast::hash(&length), crc32fast::hash(body)].map(u32::to_le_bytes);
    [&length, checks.as_flattened(), body].concat()
}

enum Unreadable {
    /// The file ends inside the frame, as it does when power fails during a write.
    Short,
    Corrupt,
}

fn next_frame<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Unreadable> {
    let (head, rest) = bytes
        .split_at_checked(FRAME_HEAD_BYTES)
        .ok_or(Unreadable::Short)?;
    let word = |n: usize| u32::from_le_bytes(head.as_chunks().0[n]);
    if crc32fast::hash(&head[..4]) != word(1) {
        return Err(Unreadable::Corrupt);
    }
    let (body, rest) = rest
        .split_at_checked(word(0) as usize)
        .ok_or(Unreadable::Short)?;
    if crc32fast::hash(body) != word(2) {
        return Err(Unreadable::Corrupt);
    }
    *bytes = rest;
    Ok(body)
}

/// Whether the corrupt frame at `start` may be a last write of which only some sectors reached the disk.
/// Each write is synced before the next begins, so no frame can follow that one.
fn is_partly_written(file: &[u8], start: usize) -> bool {
    const SECTOR_BYTES: usize = 512;
    let rest = &file[start..];
    let (first, later) = rest.split_at(rest.len().min(SECTOR_BYTES - start % SECTOR_BYTES));
    let mut sectors = [first].into_iter().chain(later.chunks(SECTOR_BYTES));
    sectors.any(|sector| sector.iter().all(|byte| *byte == 0))
        && (1..rest.len()).all(|at| next_frame(&mut &rest[at..]).is_err())
}

/// Returns the longest readable prefix, marked as lost if anything flushed may be missing from it.
fn replay(file: &[u8], anchor: Option<Stamp>, bookmark: Option<&Bookmark>) -> Option<Found> {
    let (found, mut bytes) = file.split_first_chunk()?;
    let version = (1..=VERSION).find(|version| header(b"LNTLOG", *version) == *found)?;
    let ((stamp, generation), first) =
        postcard::take_from_bytes::<(Stamp, u64)>(next_frame(&mut bytes).ok()?).ok()?;
    let (federation, mut image) = upgrade::image(version, first)?;
    let looks = loop {
        let start = file.len() - bytes.len();
        match next_frame(&mut bytes).map(|body| upgrade::update(version, body)) {
            Ok(Some(update)) if image.accepts(&update) => image.apply(update),
            Err(Unreadable::Short) => break Trust::Unproven,
            Err(Unreadable::Corrupt) if is_partly_written(file, start) => break Trust::Excused,
            _ => break Trust::Lost,
        }
    };
    let end = LogEnd {
        generation,
        length: (file.len() - bytes.len()) as u64,
    };
    image.trust_at_most(match bookmark.map(|it| it.judge(end)) {
        _ if looks == Trust::Lost || anchor != Some(stamp) => Trust::Lost,
        None | Some(Trust::Unproven) => looks,
        Some(known) => known,
    });
    Some(Found { image, federation })
}
