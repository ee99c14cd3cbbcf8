//! The file that keeps each shard's newest receipt across restarts.
//!
//! Relays are shown what it holds, so that must not depend on how busy real work keeps the disk. It is
//! therefore overwritten as receipts come, no write waits for a sync, and syncs go by the clock.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lantern_protocol::Hash;
use lantern_sending::Evidence;
use tokio::task::{JoinHandle, spawn_blocking};

const FILE_NAME: &str = "receipts";
/// The checksum covers it, so a file in another format counts as missing.
const FORMAT: &[u8] = b"receipts 1";
const SYNC_INTERVAL: Duration = Duration::from_secs(4);

pub struct EvidenceFile {
    path: PathBuf,
    writing: Option<JoinHandle<()>>,
    syncing: Option<JoinHandle<()>>,
    /// When the first write since the last sync began.
    unsynced_since: Option<Instant>,
}

impl EvidenceFile {
    /// A file that is missing or torn holds nothing.
    pub fn open(dir: &Path) -> (Self, Evidence) {
        let path = dir.join(FILE_NAME);
        let found = std::fs::read(&path).ok().and_then(|it| decode(&it));
        let file = Self {
            path,
            writing: None,
            syncing: None,
            unsynced_since: None,
        };
        (file, found.unwrap_or_default())
    }

    pub fn handle_tick(&mut self, take_news: impl FnOnce() -> Option<Evidence>) {
        let is_free = |job: &Option<JoinHandle<()>>| job.as_ref().is_none_or(|it| it.is_finished());
        if !is_free(&self.writing) {
            return;
        }
        let is_due = |since: &mut Instant| since.elapsed() >= SYNC_INTERVAL;
        if is_free(&self.syncing) && self.unsynced_since.take_if(is_due).is_some() {
            self.syncing = Some(self.spawn(File::sync_data));
        }
        if let Some(evidence) = take_news() {
            self.unsynced_since.get_or_insert_with(Instant::now);
            self.writing = Some(self.spawn(move |it| it.write_all_at(&encode(&evidence), 0)));
        }
    }

    pub async fn close(mut self, news: Option<Evidence>) {
        if let Some(writing) = self.writing.take() {
            let _ended = writing.await;
        }
        self.handle_tick(|| news);
        if let Some(writing) = self.writing.take() {
            let _ended = writing.await;
        }
        if self.unsynced_since.is_some() {
            let _ended = self.spawn(File::sync_data).await;
        }
    }

    fn spawn(&self, job: impl FnOnce(&File) -> io::Result<()> + Send + 'static) -> JoinHandle<()> {
        let path = self.path.clone();
        spawn_blocking(move || {
            let mut options = OpenOptions::new();
            let file = options.write(true).create(true).mode(0o600).open(path);
            if let Err(error) = file.and_then(|it| job(&it)) {
                tracing::debug!(%error, "the newest receipts were not written");
            }
        })
    }
}

/// Writing in place works on a full disk, and can leave the end of a longer text behind.
fn encode(evidence: &Evidence) -> Vec<u8> {
    let body = postcard::to_stdvec(evidence).expect("it is plain data");
    postcard::to_stdvec(&(Hash::of(&[FORMAT, &body]), body)).expect("it is plain data")
}

fn decode(bytes: &[u8]) -> Option<Evidence> {
    let ((check, body), _) = postcard::take_from_bytes::<(Hash, &[u8])>(bytes).ok()?;
    (check == Hash::of(&[FORMAT, body])).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_noticed_and_an_older_texts_end_is_not() {
        let bytes = encode(&Evidence::default());
        assert!(decode(&[&bytes[..], b"older"].concat()).is_some());
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!([decode(&damaged), decode(&bytes[..bit / 8])], [None, None]);
        }
    }
}
