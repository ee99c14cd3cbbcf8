//! The frames on a link between two relays.

use std::time::Duration;

use bytes::Bytes;
use lantern_feed::{Load, follower};
use lantern_link::Order;
use lantern_protocol::{Release, Shard};
use serde::{Deserialize, Serialize};

pub const PING_PERIOD: Duration = Duration::from_secs(2);
/// Either end drops a link that has been silent for this long. Raft has shorter timers of its own.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(6);

/// For directories and the budget's messages.
pub const IN_ORDER: Order = Order::Within(0);

/// Added to a shard's number, for its pages on their way to a follower.
const FOLLOWING: u32 = 1 << 17;

/// For a shard's Raft messages, or its receipts.
pub fn in_shard_order(shard: Shard) -> Order {
    Order::Within(1 + u32::from(shard.0))
}

/// From the relay that dialled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Names the dialler's newest version of the directory, and its release.
    Ping {
        directory: u32,
        release: Release,
    },
    Raft {
        shard: Shard,
        message: Bytes,
    },
    Budget(Bytes),
    Follow(Shard, follower::Message),
    /// The file of the version that the other relay [lacks](Reply::Lacks).
    Directory(Bytes),
}

impl Call {
    /// How long it may wait for others to share its packet.
    pub(crate) fn leeway_ms(&self) -> u64 {
        match self {
            Self::Raft { message, .. } => lantern_replica::leeway_ms(message),
            _ => 0,
        }
    }

    pub(crate) fn order(&self) -> Order {
        match self {
            Self::Raft { message, .. } if lantern_replica::is_catching_up(message) => Order::Any,
            Self::Raft { shard, .. } => in_shard_order(*shard),
            Self::Budget(_) | Self::Directory(_) => IN_ORDER,
            Self::Ping { .. } => Order::Any,
            Self::Follow(_, follower::Message::Has { .. } | follower::Message::Word(_)) => {
                Order::Any
            }
            // Older pages chain only to the one that was sent before them.
            Self::Follow(shard, _) => Order::Within(FOLLOWING + u32::from(shard.0)),
        }
    }
}

/// From the relay that was dialled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Pong {
        clock_ms: u64,
        load: Load,
    },
    /// The version after the one that a ping named, as it is [passed on](lantern_protocol::Directories::to_pass_on).
    Directory(Bytes),
    /// Asks for this version, which a ping has shown the dialler to hold.
    Lacks(u32),
}
