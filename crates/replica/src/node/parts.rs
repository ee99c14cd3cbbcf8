//! The smaller pieces of a node's state.

use lantern_protocol::{Hash, PageNumber, Round};
use raft::Ready;

use crate::certified::Certified;
use crate::chain::Chain;
use crate::store::Promises;

/// How the store differs from memory.
pub(super) struct Writes {
    pub saved: Promises,
    /// The stored log is right only up to this index.
    pub unsaved_after: Option<u64>,
    /// Set when the log has a new base, and when the pages and commit index must be made durable.
    pub must_rewrite: bool,
    /// Set when a confirmation is to go out that must outlast a crash.
    pub must_save_commit: bool,
    /// The commit index on the disk.
    pub saved_commit: u64,
    /// Raft's batch that is waiting for the disk.
    pub ready: Option<Ready>,
    pub backfilled: Vec<Certified>,
    /// New pages that are written, and are announced once they are durable.
    pub unsynced: Vec<Certified>,
    pub retry_at_ms: Option<u64>,
}

impl Writes {
    pub fn new(saved: Promises) -> Self {
        Self {
            saved,
            unsaved_after: None,
            must_rewrite: true,
            must_save_commit: false,
            saved_commit: 0,
            ready: None,
            backfilled: Vec::new(),
            unsynced: Vec::new(),
            retry_at_ms: None,
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.retry_at_ms.is_some()
    }
}

#[derive(Default)]
pub(super) struct Leadership {
    /// When this replica was last a follower or last tried to hand over.
    pub since_ms: u64,
    pub resigned_until_ms: u64,
    /// At the last tick this replica led and was not handing over.
    pub meant_to_stay: bool,
    /// For how long it has left elections to others, because of a round in its log that they refuse.
    pub stood_aside_ticks: usize,
    /// When it last had no round that its followers refuse as late.
    pub seconded_ms: u64,
    /// The newest round taken as leader. The log shows it only after the next flush.
    pub proposed: Option<Round>,
}

/// The certified page that must bear out a snapshot, or rounds that come late.
#[derive(Default)]
pub(super) struct Proof {
    pub wanted: Option<PageNumber>,
    pub ask_again_ms: u64,
    pub found: Option<Tip>,
}

/// The part of a [`Chain`] that its last page shows.
pub(super) struct Tip {
    pub next_page: u64,
    pub last_round: Option<Round>,
    pub directory: u32,
    pub heads: Vec<Hash>,
}

impl Tip {
    pub fn of(chain: &Chain) -> Self {
        Self {
            next_page: chain.next_page,
            last_round: chain.last_round,
            directory: chain.directory,
            heads: chain.heads.clone(),
        }
    }

    pub fn is_before_any_page(&self) -> bool {
        (self.next_page, self.last_round, self.directory) == (0, None, 0)
            && self.heads.iter().all(|head| *head == Hash::default())
    }
}
