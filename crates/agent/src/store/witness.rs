//! A small file outside the folder, which follows the count of commits, and so [tells on](super::put_back) an old copy.

use std::cell::Cell;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::vault;

/// All of one length, so that it is overwritten in place.
#[derive(Serialize, Deserialize)]
pub(super) struct Testimony {
    commits: [u8; 4],
    pub has_proxy: bool,
    /// Of the witness's own file.
    pub birth: [u8; 16],
}

pub(super) struct Witness {
    /// `None` after a failed write, until it has been made again.
    pub file: Cell<Option<File>>,
    pub path: PathBuf,
    has_proxy: bool,
}

impl Testimony {
    pub fn commits(&self) -> u32 {
        u32::from_be_bytes(self.commits)
    }
}

impl Witness {
    pub fn open(path: PathBuf, has_proxy: bool) -> io::Result<Self> {
        let file = Cell::new(Some(open(&path)?));
        Ok(Self {
            file,
            path,
            has_proxy,
        })
    }

    /// A witness that has missed a commit would vouch for an old copy, so it goes until the next.
    pub fn tell(&self, commits: u32, sync: bool) {
        if let Err(error) = self.write(commits, sync)
            && std::fs::remove_file(&self.path).is_ok()
        {
            tracing::warn!(%error, "a start before the next change will need a review");
        }
    }

    fn write(&self, commits: u32, sync: bool) -> io::Result<()> {
        let kept = self.file.take();
        let is_new = kept.is_none();
        let file = kept.map_or_else(|| open(&self.path), Ok)?;
        let testimony = Testimony {
            commits: commits.to_be_bytes(),
            has_proxy: self.has_proxy,
            birth: birth(&file.metadata()?).to_be_bytes(),
        };
        let bytes = postcard::to_stdvec(&testimony).expect("it is plain data");
        file.write_all_at(&vault::with_checksum(bytes), 0)?;
        if sync || is_new {
            file.sync_data()?;
        }
        if let Some(folder) = self.path.parent().filter(|_| is_new) {
            File::open(folder)?.sync_all()?;
        }
        self.file.set(Some(file));
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<File> {
    let mut how = File::options();
    how.write(true).create(true).mode(0o600).open(path)
}

/// What it says, and when its file was made.
pub(super) fn hear(path: &Path) -> Option<(Testimony, u128)> {
    let bytes = std::fs::read(path).ok()?;
    let (testimony, checksum) = postcard::take_from_bytes(&bytes).ok()?;
    let is_whole = vault::with_checksum(bytes[..bytes.len() - checksum.len()].into()) == bytes;
    is_whole.then_some((testimony, birth(&path.metadata().ok()?)))
}

/// No program that copies a file can keep this.
pub(super) fn birth(file: &Metadata) -> u128 {
    let since = |time: std::time::SystemTime| time.duration_since(UNIX_EPOCH).ok();
    (file.created().ok().and_then(since)).map_or(file.ino().into(), |it| it.as_nanos())
}
