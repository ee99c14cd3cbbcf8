//! Offering at most once for a shard and round, across restarts, with no disk write on the path.
//!
//! The file names a round some seconds ahead, and the agent offers in no round past the one on
//! disk. A restarted agent offers only in later rounds, whatever its clock now says.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lantern_protocol::{Hash, Round, Settings, files};
use lantern_sending::CLOCK_TOLERANCE_MS;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::Error;

const FILE_NAME: &str = "offers.lease";
const FORMAT: &[u8; 8] = b"lease 1\n";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    pub through: Round,
    /// When the agent had last offered, or 0 for never.
    pub offered_ms: u64,
}

/// The file, and its writing off the links' path.
pub struct Leases {
    path: PathBuf,
    /// The round that the lease on disk runs through.
    through: Arc<AtomicU64>,
    renewal: Option<JoinHandle<()>>,
}

/// Records that a new agent has never offered, so that it may start at once.
pub fn create(dir: &Path) -> Result<(), Error> {
    Ok(files::replace(
        &dir.join(FILE_NAME),
        &Lease::default().encode(),
    )?)
}

impl Lease {
    fn encode(&self) -> Vec<u8> {
        let fields = [
            *FORMAT,
            self.through.0.to_be_bytes(),
            self.offered_ms.to_be_bytes(),
        ];
        let fields = fields.as_flattened();
        [fields, &Hash::of(&[fields]).0[..8]].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [_, through, offered_ms, _] = bytes.as_chunks().0 else {
            return None;
        };
        let lease = Self {
            through: Round(u64::from_be_bytes(*through)),
            offered_ms: u64::from_be_bytes(*offered_ms),
        };
        (lease.encode() == bytes).then_some(lease)
    }
}

impl Leases {
    /// If the file is missing or torn, as after a restore, a new lease covers any round that it may have.
    pub fn open(dir: &Path, settings: &Settings, now_ms: u64) -> Result<(Self, Lease), Error> {
        let path = dir.join(FILE_NAME);
        let read = std::fs::read(&path).ok().and_then(|it| Lease::decode(&it));
        let lease = read.unwrap_or(Lease {
            through: settings.round_at(now_ms + CLOCK_TOLERANCE_MS).next(),
            offered_ms: 0,
        });
        if read.is_none() {
            files::replace(&path, &lease.encode())?;
        }
        let leases = Self {
            path,
            through: Arc::new(lease.through.0.into()),
            renewal: None,
        };
        Ok((leases, lease))
    }

    pub fn through(&self) -> Round {
        Round(self.through.load(Ordering::Acquire))
    }

    /// Does nothing while the last write is under way, or if it has got this far.
    pub fn renew(&mut self, through: Round, offered_ms: u64) {
        if through > self.through() && self.renewal.as_ref().is_none_or(JoinHandle::is_finished) {
            self.renewal = Some(self.write(through, offered_ms));
        }
    }

    /// Giving up the rounds after `through` lets the next start offer at once.
    pub async fn hand_back(mut self, through: Round, offered_ms: u64) {
        if let Some(renewal) = self.renewal.take() {
            let _ended = renewal.await;
        }
        let _ended = self.write(through, offered_ms).await;
    }

    /// Overwrites in place, which takes one sync and works on a full disk.
    fn write(&self, through: Round, offered_ms: u64) -> JoinHandle<()> {
        let (path, written) = (self.path.clone(), self.through.clone());
        let lease = Lease {
            through,
            offered_ms,
        };
        let write = move || -> io::Result<()> {
            let mut file = OpenOptions::new().write(true).open(path)?;
            file.write_all(&lease.encode())?;
            file.sync_data()
        };
        spawn_blocking(move || match write() {
            Ok(()) => written.store(through.0, Ordering::Release),
            Err(error) => tracing::error!(%error, "offers stop until the lease can be written"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_lease_counts_once_it_is_written_and_a_lost_one_covers_the_next_rounds() {
        let (dir, settings) = (tempfile::tempdir().unwrap(), Settings::sized_for(1, 100));
        let open = || Leases::open(dir.path(), &settings, 200_000).unwrap().0;
        create(dir.path()).unwrap();
        for (file, expected) in [("gone", 0), (FILE_NAME, 77)] {
            let mut leases = open();
            leases.path = dir.path().join(file);
            leases.renew(Round(77), 0);
            leases.renewal.take().unwrap().await.unwrap();
            assert_eq!([leases.through(), open().through()], [Round(expected); 2]);
        }
        std::fs::write(dir.path().join(FILE_NAME), b"torn").unwrap();
        assert_eq!(open().through(), Round(106));
    }

    #[test]
    fn any_damage_to_the_file_is_noticed() {
        let lease = Lease {
            through: Round(77),
            offered_ms: 123_456,
        };
        let bytes = lease.encode();
        assert_eq!(Lease::decode(&bytes), Some(lease));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Lease::decode(&damaged), None);
            assert_eq!(Lease::decode(&bytes[..bit / 8]), None);
        }
    }
}
