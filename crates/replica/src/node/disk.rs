//! The jobs that the disk has, and whether it still works.
//!
//! A replica whose disk is full, or hangs, ignores all input. To its peers it looks paused, so they elect
//! another leader, and the archive stays open.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use lantern_protocol::RelayId;

use crate::status::Refusal;
use crate::store::{Done, Job, Lane, Pages, Read, Store, StoreError};

const FULL_DISK_RETRY_MS: u64 = 500;
/// A disk that takes longer than this for each sync hangs.
pub(super) const HUNG_MS: u64 = 3_000;
/// A peer asks for old pages, late signatures and a snapshot's proof, and perhaps for one of them again.
const READS_FOR_PEER: usize = 4;

struct Running {
    job: Job,
    since_ms: u64,
    has_found_no_space: bool,
    /// Set while the store does not have the job.
    retry_at_ms: Option<u64>,
}

pub(super) struct Disk<S> {
    store: S,
    running: BTreeMap<Lane, Running>,
    reads: VecDeque<Read>,
    trouble: Option<Refusal>,
    /// Of the log's last two writes.
    syncs_ms: [u64; 2],
}

impl<S: Store> Disk<S> {
    pub fn new(store: S) -> Self {
        Self {
            store,
            running: BTreeMap::new(),
            reads: VecDeque::new(),
            trouble: None,
            syncs_ms: [0; 2],
        }
    }

    /// Reading it holds up the protocol, so that is only for starts and the like.
    pub fn archive(&self) -> &impl Pages {
        self.store.archive()
    }

    /// As of the last [`Self::poll`].
    pub fn trouble(&self) -> Option<Refusal> {
        self.trouble
    }

    /// How long a sync takes. One that was slow says nothing.
    pub fn sync_ms(&self) -> u64 {
        self.syncs_ms[0].min(self.syncs_ms[1])
    }

    pub fn is_free(&self, lane: Lane) -> bool {
        !self.running.contains_key(&lane)
    }

    /// Its lane must be free.
    pub fn start(&mut self, job: Job, now_ms: u64) {
        self.store.start(job.clone(), now_ms);
        let running = Running {
            job,
            since_ms: now_ms,
            has_found_no_space: false,
            retry_at_ms: None,
        };
        self.running.insert(running.job.lane(), running);
    }

    pub fn read(&mut self, read: Read) {
        self.reads.push_back(read);
    }

    /// A peer that floods loses only its own requests.
    pub fn read_for(&mut self, peer: RelayId, numbers: Vec<u64>) {
        let is_theirs = |it: &&Read| matches!(it, Read::For(other, _) if *other == peer);
        if !numbers.is_empty() && self.reads.iter().filter(is_theirs).count() < READS_FOR_PEER {
            self.read(Read::For(peer, numbers));
        }
    }

    /// The jobs that have been done. After an error the disk must not be used again.
    pub fn poll(&mut self, now_ms: u64) -> io::Result<Vec<Done>> {
        if self.is_free(Lane::Reads)
            && let Some(read) = self.reads.pop_front()
        {
            self.start(Job::Read(read), now_ms);
        }
        let mut finished = BTreeMap::new();
        for (&lane, it) in &mut self.running {
            if it.retry_at_ms.take_if(|at_ms| now_ms >= *at_ms).is_some() {
                it.since_ms = now_ms;
                self.store.start(it.job.clone(), now_ms);
            }
            match self.store.finish(lane, now_ms) {
                None => {}
                Some(Ok(done)) => {
                    if lane == Lane::Log {
                        let took_ms = (now_ms - it.since_ms) / it.job.syncs();
                        self.syncs_ms = [self.syncs_ms[1], took_ms.min(HUNG_MS)];
                    }
                    finished.insert(lane, done);
                }
                Some(Err(StoreError::Full)) => {
                    it.has_found_no_space = true;
                    it.retry_at_ms = Some(now_ms + FULL_DISK_RETRY_MS);
                }
                Some(Err(StoreError::Failed(error))) => return Err(error),
            }
        }
        self.running.retain(|lane, _| !finished.contains_key(lane));
        let mut writes = self.running.range(..Lane::Reads).map(|(_, it)| it);
        self.trouble = writes.find_map(|it| match it.has_found_no_space {
            true => Some(Refusal::DiskFull),
            false => (now_ms - it.since_ms > HUNG_MS * it.job.syncs()).then_some(Refusal::Stuck),
        });
        Ok(finished.into_values().collect())
    }
}
