//! What a replica asks of its storage, real or simulated. It starts a job and goes on, and is later told the result.

use std::io::{self, ErrorKind};
use std::ops::Range;

use lantern_protocol::RelayId;

use super::image::{Image, Update};
use crate::certified::Certified;
use crate::message::CATCH_UP_BYTES;

/// Running out of file descriptors passes, like running out of space.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

#[derive(Debug)]
pub(crate) enum StoreError {
    /// The job may be repeated when there is space.
    Full,
    Failed(io::Error),
}

/// Each lane does one job at a time, and waits for no other lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Log,
    Pages,
    Reads,
}

/// A write is durable when it is done.
#[derive(Clone)]
pub(crate) enum Job {
    /// Never before the first [`Self::Rewrite`].
    Append(Update),
    /// Replaces the image atomically.
    Rewrite(Box<Image>),
    /// Readers see a page past the archive's end only once it is durable. It also makes durable all
    /// that an earlier process wrote to the archive.
    Shelve {
        pages: Vec<Certified>,
        prune_before: u64,
    },
    Read(Read),
}

#[derive(Clone)]
pub(crate) enum Read {
    /// As many of these pages as fit in one message to this peer.
    For(RelayId, Vec<u64>),
    /// Which pages were never stored, by the tables alone.
    LookUp(Range<u64>),
    /// Whether the medium itself, and not a cache of it, gives these stored pages back whole.
    Scrub(Vec<u64>),
    /// Whether pages that were missing can be read after all.
    Recheck(Vec<u64>),
}

pub(crate) enum Done {
    Logged,
    Shelved,
    Read(Found),
}

pub(crate) enum Found {
    For(RelayId, Vec<Certified>),
    Absent(Range<u64>, Vec<u64>),
    Scrubbed { damaged: Vec<u64>, largest: usize },
    Intact(Vec<u64>),
}

/// An archive as it is now. All but [`Self::pages`] may wait for the disk.
pub(crate) trait Pages {
    /// From the first page not pruned to one past the highest stored. There may be holes.
    fn pages(&self) -> Range<u64>;

    /// `None` if absent or damaged.
    fn get(&self, number: u64) -> Option<Certified>;

    /// The bytes of an intact round, read from the medium.
    fn check(&self, number: u64) -> Option<usize>;

    fn absent(&self, numbers: Range<u64>) -> Vec<u64>;
}

pub(crate) trait Store {
    fn archive(&self) -> &impl Pages;

    /// The job's lane must be free.
    fn start(&mut self, job: Job, now_ms: u64);

    /// The result of the lane's job, once it has one. That frees the lane.
    fn finish(&mut self, lane: Lane, now_ms: u64) -> Option<Result<Done, StoreError>>;

    /// Only before the first job. The pages are hidden at once, and set aside by the first [`Job::Shelve`].
    fn discard_from(&mut self, number: u64);
}

impl Job {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Append(_) | Self::Rewrite(_) => Lane::Log,
            Self::Shelve { .. } => Lane::Pages,
            Self::Read(_) => Lane::Reads,
        }
    }

    /// How many syncs it usually takes.
    pub fn syncs(&self) -> u64 {
        match self {
            Self::Rewrite(_) => 2,
            Self::Append(_) | Self::Shelve { .. } => 1,
            Self::Read(_) => 0,
        }
    }
}

impl Read {
    pub fn run(self, archive: &impl Pages) -> Found {
        match self {
            Self::For(peer, numbers) => {
                let (mut rounds, mut bytes) = (Vec::new(), 0);
                for round in numbers.into_iter().filter_map(|it| archive.get(it)) {
                    let size = round.bytes();
                    bytes += size;
                    if bytes <= CATCH_UP_BYTES || rounds.is_empty() {
                        rounds.push(round);
                    }
                    // The next is most likely as large, and would be read in vain.
                    if bytes + size > CATCH_UP_BYTES {
                        break;
                    }
                }
                Found::For(peer, rounds)
            }
            Self::LookUp(numbers) => Found::Absent(numbers.clone(), archive.absent(numbers)),
            Self::Scrub(numbers) => {
                let sizes = Vec::from_iter(numbers.into_iter().map(|it| (it, archive.check(it))));
                Found::Scrubbed {
                    damaged: Vec::from_iter(
                        sizes.iter().filter(|it| it.1.is_none()).map(|it| it.0),
                    ),
                    largest: sizes.iter().filter_map(|it| it.1).max().unwrap_or(0),
                }
            }
            Self::Recheck(mut numbers) => {
                numbers.retain(|it| archive.check(*it).is_some());
                Found::Intact(numbers)
            }
        }
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::Full
            }
            _ if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => Self::Full,
            _ => Self::Failed(error),
        }
    }
}
