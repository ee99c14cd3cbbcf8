//! Offering to a committee at most once for a shard and round, across restarts, with no disk write on the path.
//!
//! The file names a round some seconds ahead, and a restarted agent offers only in later rounds, whatever
//! its clock now says. No offer waits for a renewal, since real work uses the same disk. So after a crash
//! the lease may be behind, and the agent also sits out every round that its clock would have let it answer.
//! On a rota she sits out nothing: a second offer tells its leader nothing.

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
/// The agent has stopped, and offered in no later round.
const CLOSED: &[u8; 8] = b"lease 1\n";
const OPEN: &[u8; 8] = b"lease 2\n";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    pub through: Round,
    /// When the agent had last offered, or 0 for never.
    pub offered_ms: u64,
    /// The agent may have offered past `through`.
    is_open: bool,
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
            if self.is_open { *OPEN } else { *CLOSED },
            self.through.0.to_be_bytes(),
            self.offered_ms.to_be_bytes(),
        ];
        let fields = fields.as_flattened();
        [fields, &Hash::of(&[fields]).0[..8]].concat()
    }

    /// In place, which takes one sync and works on a full disk.
    fn overwrite(&self, path: &Path) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).open(path)?;
        file.write_all(&self.encode())?;
        file.sync_data()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [format, through, offered_ms, _] = bytes.as_chunks().0 else {
            return None;
        };
        let lease = Self {
            through: Round(u64::from_be_bytes(*through)),
            offered_ms: u64::from_be_bytes(*offered_ms),
            is_open: format == OPEN,
        };
        (lease.encode() == bytes).then_some(lease)
    }
}

impl Leases {
    /// Also gives a lease that covers every round in which she may have offered. A file that is missing
    /// or torn, as after a restore, counts as a crash.
    pub fn open(dir: &Path, settings: &Settings, now_ms: u64) -> Result<(Self, Lease), Error> {
        let path = dir.join(FILE_NAME);
        let read = std::fs::read(&path).ok().and_then(|it| Lease::decode(&it));
        let stored = Lease {
            is_open: true,
            ..read.unwrap_or_default()
        };
        match read {
            Some(it) if it.is_open => {}
            // A disk that takes no write must not stop what was accepted.
            Some(_) => (stored.overwrite(&path)).or_else(|_| std::fs::remove_file(&path))?,
            None => _ = files::replace(&path, &stored.encode()),
        }
        let mut lease = stored;
        if read.is_none_or(|it| it.is_open) {
            let answerable = settings.round_at(now_ms + CLOCK_TOLERANCE_MS).next();
            lease.through = lease.through.max(answerable);
        }
        let leases = Self {
            path,
            through: Arc::new(stored.through.0.into()),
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
            self.renewal = Some(self.write(through, offered_ms, true));
        }
    }

    /// Giving up the rounds after `through` lets the next start offer at once.
    pub async fn hand_back(mut self, through: Round, offered_ms: u64) {
        if let Some(renewal) = self.renewal.take() {
            let _ended = renewal.await;
        }
        let _ended = self.write(through, offered_ms, false).await;
    }

    fn write(&self, through: Round, offered_ms: u64, is_open: bool) -> JoinHandle<()> {
        let (path, written) = (self.path.clone(), self.through.clone());
        let lease = Lease {
            through,
            offered_ms,
            is_open,
        };
        spawn_blocking(move || match lease.overwrite(&path) {
            Ok(()) => written.store(through.0, Ordering::Release),
            Err(error) => tracing::warn!(%error, "the lease was not written"),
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
        assert_eq!(
            Leases::open(dir.path(), &settings, 200_000)
                .unwrap()
                .1
                .through,
            Round(106)
        );
    }

    #[tokio::test]
    async fn a_crash_rules_out_what_a_stalled_disk_may_have_missed_and_a_clean_stop_does_not() {
        let (dir, settings) = (tempfile::tempdir().unwrap(), Settings::sized_for(1, 100));
        let open = |now_ms| Leases::open(dir.path(), &settings, now_ms).unwrap();
        create(dir.path()).unwrap();
        assert_eq!(open(100_000).1.through, Round(0));
        let (mut leases, lease) = open(200_000);
        assert_eq!(lease.through, Round(106));
        leases.renew(Round(120), 0);
        leases.renewal.take().unwrap().await.unwrap();
        let (leases, with_the_clock_set_back) = open(100_000);
        assert_eq!(with_the_clock_set_back.through, Round(120));
        leases.hand_back(Round(121), 0).await;
        assert_eq!(open(400_000).1.through, Round(121));
    }

    #[test]
    #[should_panic(expected = "open bug: wait-after-crash")]
    fn with_a_committee_an_agent_that_crashed_long_ago_offers_at_once() {
        let (dir, settings) = (tempfile::tempdir().unwrap(), Settings::sized_for(1, 100));
        let open = |now_ms| Leases::open(dir.path(), &settings, now_ms).unwrap();
        create(dir.path()).unwrap();
        drop(open(100_000));
        let is_free = open(3_700_000).1.through <= settings.round_at(3_700_000);
        assert!(is_free, "open bug: wait-after-crash");
    }

    #[test]
    fn any_damage_to_the_file_is_noticed() {
        let lease = Lease {
            through: Round(77),
            offered_ms: 123_456,
            is_open: true,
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
