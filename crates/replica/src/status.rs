//! What a replica tells the relay around it. None of it depends on what the columns hold.

use bytes::Bytes;
use lantern_protocol::{Hash, NextTurn, PageNumber, RelayId, Round};
use serde::{Deserialize, Serialize};

use crate::certified::Certified;
use crate::error::Error;
use crate::forgotten::SavedPage;

#[derive(Debug)]
pub enum Event {
    /// May be lost, repeated or reordered on the way.
    Send {
        to: RelayId,
        message: Bytes,
    },
    Status(Box<Status>),
    /// In rising order, and already readable from the archive. Numbers that were caught up on
    /// rather than followed are skipped.
    Certified(Certified),
    /// The shard has replaced this relay, and the replica has stopped.
    Removed,
    /// The replica has stopped, and the process should too.
    Fatal(Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Started, and not yet shown to hold all that it may have acknowledged.
    Recovering,
    /// Copies the log and has no vote.
    Learner,
    Follower,
    Leader,
}

/// Why a replica takes no round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("another replica leads the shard")]
    NotLeader,
    #[error("the replica is recovering from its peers")]
    Recovering,
    #[error("no majority of the shard's replicas is in touch")]
    NoMajority,
    #[error("the disk is full")]
    DiskFull,
    #[error("the replica has stood still for seconds, most likely in a write to a disk that hangs")]
    Stuck,
    #[error("earlier rounds are still waiting")]
    Overloaded,
    #[error("the shard already has this round or a later one")]
    StaleRound,
    #[error("the round is too far ahead of the replicas' clocks")]
    FutureRound,
    #[error("the columns do not fit the shard's settings")]
    Malformed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub role: Role,
    pub leader: Option<RelayId>,
    /// `None` if this replica leads and may propose.
    pub refusal: Option<Refusal>,
    /// While the shard is short of processor time, the rounds in the log that have no certificate yet.
    /// None counts while they may be waiting for one more round.
    #[serde(skip)]
    pub slow_rounds: u64,
    /// Recently in touch with a leader, and holds every page that its peers could give.
    pub current: bool,
    /// It would be current, but has older pages left to look for or fetch.
    pub copying: bool,
    /// One past the newest certified page here.
    pub next_page: PageNumber,
    /// The version of the directory that this page names.
    pub page_directory: Option<u32>,
    /// Older pages that are absent, damaged or not yet looked for. They come from the peers.
    pub missing_pages: u64,
    /// Pages that a lone replica certified and its disk has forgotten. It waits while there are any.
    pub lost_pages: u64,
    /// Most replicas' disks were lost, and perhaps saved pages with them. It waits for the administrator.
    pub awaits_repair: bool,
    /// An agent has its receipt, and the shard has gone on without it.
    #[serde(default)]
    pub forgotten: Option<SavedPage>,
    /// Damaged pages that have been replaced since the start.
    pub repaired_pages: u64,
    /// The newest round known to be committed.
    pub last_round: Option<Round>,
    /// Later than that if the shard has gone back, after its clocks were ahead.
    pub latest_round: Option<Round>,
    /// The newest round in the log, committed or not. `None` if the next need not be later.
    #[serde(skip)]
    pub logged_round: Option<Round>,
    /// Where the rota goes on after that one.
    #[serde(skip)]
    pub next_turn: NextTurn,
    pub voters: Vec<RelayId>,
    /// The previous voters, while a swap is under way.
    pub outgoing: Vec<RelayId>,
    /// Voters that this relay must stay linked to, even if the directory no longer lists them.
    #[serde(skip)]
    pub needed: Vec<RelayId>,
    /// On the leader, the voters that are recovered, in touch and level with it.
    pub caught_up: Vec<RelayId>,
    /// Voters that have committed other pages than this replica has. Without a lie there are none.
    pub dissenters: Vec<RelayId>,
    /// The first page on which they differ.
    pub dispute: Option<Dispute>,
}

impl Status {
    /// Whether it has the newest pages, and new ones will come.
    pub fn keeps_up(&self) -> bool {
        self.current || self.copying
    }

    /// What is left of it when the replica no longer runs to keep it true.
    pub(crate) fn stuck(self) -> Self {
        Self {
            role: match self.role {
                Role::Leader => Role::Follower,
                role => role,
            },
            leader: None,
            refusal: Some(Refusal::Stuck),
            current: false,
            copying: false,
            caught_up: Vec::new(),
            ..self
        }
    }
}

/// One replica's side of a disagreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub page: PageNumber,
    /// Of the round that it committed under that number.
    pub hash: Hash,
    /// The leader that sent it the round. A restart forgets this.
    pub sent_by: Option<RelayId>,
}
