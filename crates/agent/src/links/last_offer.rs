//! The time of her last offer, kept across restarts so that the status can say how long she was away.
//!
//! It is written by the clock, and no offer waits for that, since real work uses the same disk.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use lantern_protocol::Hash;
use tokio::task::{JoinHandle, spawn_blocking};

/// Releases up to 0.5.0 named it for two more fields, which came before the time.
const FILE_NAME: &str = "offers.lease";
const UNUSED_BYTES: usize = 16;
const INTERVAL_MS: u64 = 4_000;

pub struct LastOffer {
    path: PathBuf,
    noted_ms: Option<u64>,
    writing: Option<JoinHandle<()>>,
}

impl LastOffer {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(FILE_NAME);
        Self {
            noted_ms: std::fs::read(&path).ok().and_then(|it| decode(&it)),
            writing: None,
            path,
        }
    }

    /// `None` if she has never offered, or the file is missing or torn.
    pub fn noted_ms(&self) -> Option<u64> {
        self.noted_ms
    }

    pub fn handle_tick(&mut self, offered_ms: u64) {
        if (self.noted_ms).is_none_or(|it| it.abs_diff(offered_ms) >= INTERVAL_MS)
            && self.writing.as_ref().is_none_or(JoinHandle::is_finished)
        {
            (self.noted_ms, self.writing) = (Some(offered_ms), Some(self.write(offered_ms)));
        }
    }

    pub async fn close(mut self, offered_ms: u64) {
        if let Some(writing) = self.writing.take() {
            let _ended = writing.await;
        }
        let _ended = self.write(offered_ms).await;
    }

    fn write(&self, offered_ms: u64) -> JoinHandle<()> {
        let path = self.path.clone();
        spawn_blocking(move || {
            if let Err(error) = overwrite(&path, &encode(offered_ms)) {
                tracing::warn!(%error, "the time of the last offer was not written");
            }
        })
    }
}

/// In place, which takes one sync and works on a full disk.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut options = OpenOptions::new();
    let mut file = options.write(true).create(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_data()
}

fn encode(offered_ms: u64) -> Vec<u8> {
    let fields = [&[0; UNUSED_BYTES][..], &offered_ms.to_be_bytes()].concat();
    [&fields, &Hash::of(&[&fields]).0[..8]].concat()
}

fn decode(bytes: &[u8]) -> Option<u64> {
    let (fields, check) = bytes.split_last_chunk::<8>()?;
    let offered_ms = u64::from_be_bytes(*fields.last_chunk()?);
    (Hash::of(&[fields]).0.starts_with(check) && offered_ms > 0).then_some(offered_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_time_outlasts_a_crash_and_a_stop() {
        let dir = tempfile::tempdir().unwrap();
        let mut last = LastOffer::open(dir.path());
        assert_eq!(last.noted_ms(), None);
        last.handle_tick(50_000);
        last.writing.take().unwrap().await.unwrap();
        assert_eq!(LastOffer::open(dir.path()).noted_ms(), Some(50_000));
        last.close(51_000).await;
        assert_eq!(LastOffer::open(dir.path()).noted_ms(), Some(51_000));
    }

    #[test]
    fn an_earlier_releases_file_gives_its_time() {
        let fields = [*b"lease 2\n", 77u64.to_be_bytes(), 123_456u64.to_be_bytes()].concat();
        let bytes = [&fields, &Hash::of(&[&fields]).0[..8]].concat();
        assert_eq!(
            (decode(&bytes), bytes.len()),
            (Some(123_456), encode(1).len())
        );
    }

    #[test]
    fn any_damage_to_the_file_is_noticed() {
        let bytes = encode(123_456);
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!([decode(&damaged), decode(&bytes[..bit / 8])], [None; 2]);
        }
    }
}
