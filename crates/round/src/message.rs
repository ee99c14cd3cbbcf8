//! The frames on a link between an agent and a relay. None has a size or a time that depends on
//! what is real.

use bytes::Bytes;
use lantern_protocol::{CertifiedReceipt, Columns, Directory, PageNumber, Release, Round, Shard};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// The first frame: the newest version of the directory that the agent has. The relay sends any
    /// later ones. No release may change this frame, so that any relay can tell what she runs.
    Hello { directory: u32, release: Release },
    Offer {
        shard: Shard,
        round: Round,
        offer: Offer,
    },
    /// Asks a replica for the shard's receipts from this page on, or from its newest.
    Follow {
        shard: Shard,
        from: Option<PageNumber>,
    },
    /// Asks a replica only to say when it has a new receipt. This and `Follow` replace each other.
    Watch { shard: Shard },
    /// Ends either.
    Unfollow { shard: Shard },
    /// A message of the privacy budget. There are none at ε = 0.
    Budget(Bytes),
    /// Sealed by the agent, and sent on the clock. The relay keeps the last one for `Welcome`, by which
    /// she can tell that her folder is an old copy.
    Stamp([u8; 32]),
    /// Asks a replica for one receipt that the agent has skipped. One that lacks it says nothing.
    Recall { shard: Shard, number: PageNumber },
    /// Her newest receipt of a shard that has stopped. A replica that is starting does not go on without that page.
    Show(Box<CertifiedReceipt>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    Invite(Invite),
    /// An offer that was taken gets no answer: only a receipt says what was saved.
    Refused {
        shard: Shard,
        round: Round,
        refusal: Refusal,
    },
    Receipt(CertifiedReceipt),
    /// To an agent that watches the shard: this relay has that page's receipt.
    Published {
        shard: Shard,
        number: PageNumber,
    },
    /// This relay will send no more of the shard's receipts. Follow another replica.
    CannotFollow {
        shard: Shard,
        refusal: Refusal,
    },
    /// The next version of the directory, as it is [passed on](lantern_protocol::Directories::to_pass_on).
    Directory(Bytes),
    /// A message of the privacy budget. There are none at ε = 0.
    Budget(Bytes),
    /// The answer to `Hello`: the last `Stamp` that her key left with this relay on an earlier link.
    Welcome {
        stamp: Option<[u8; 32]>,
    },
    /// The answer to `Recall`.
    Recalled(CertifiedReceipt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub task: Task,
    /// Until the offer time, by the relay's clock.
    pub wait_ms: u16,
}

/// What a leader invites an agent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Task {
    pub shard: Shard,
    pub round: Round,
    /// The version in force in that round.
    pub directory: u32,
    /// Her columns in each bucket's page.
    pub lanes: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    /// [Her first columns](Columns::first) of the page. Cover is random bytes.
    Columns(Bytes),
    /// The same, for the channels that it names.
    Channels(Columns),
}

/// Why a relay did not take something. The agent keeps the work in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the offer came after the round closed")]
    Late,
    #[error("the relay did not invite this offer")]
    NotInvited,
    #[error("this organizer has already offered in this round")]
    Repeated,
    #[error("the offer has the wrong size")]
    Malformed,
    #[error("the relay is overloaded")]
    Overloaded,
    #[error("the relay's disk is full")]
    DiskFull,
    #[error("the relay is catching up")]
    CatchingUp,
    #[error("the shard has no majority")]
    NoMajority,
    #[error("the relay does not hold this shard")]
    NotAReplica,
    #[error("the leader did not finish the round")]
    Aborted,
}

impl Task {
    pub fn shard(&self) -> Shard {
        self.shard
    }

    pub fn round(&self) -> Round {
        self.round
    }
}

impl Offer {
    /// More than any offer of an organizer with these lanes takes.
    pub fn most_bytes(directory: &Directory, lanes: u16) -> usize {
        // No shard has more buckets than the first.
        let columns = directory.settings.buckets_of(Shard(0)).len() * usize::from(lanes);
        columns * (usize::from(directory.settings.column_bytes) + 2) + 256
    }
}
