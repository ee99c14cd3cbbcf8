//! What a link's users name, and the limits that follow from it.

use std::time::Duration;

use lantern_protocol::Stretch;

/// Above the longest directory, and the longest message of a round or of Raft.
pub const MAX_FRAME_BYTES: usize = 20 << 20;
/// Any IPv6 path carries this much.
pub const MAX_DATAGRAM_BYTES: usize = 1232;
/// What the shortest message counts for, which bounds their number.
pub const LEAST_COST_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Order {
    /// Delivered as soon as it is whole.
    Any,
    /// Delivered after the earlier messages of this sequence, and waits for no others.
    Within(u32),
    /// The same, for the frames of detours, which the link's reader does not see.
    Piped(u8),
}

/// What a link carries. Both ends must say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// All of a dialler's such links share one uplink, which may be thin.
    Agent,
    Relay,
}

/// Why a link must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the peer broke the link's protocol")]
    Malformed,
    #[error("the frame is too long")]
    TooLong,
    #[error("the peer has stopped answering")]
    Silent,
    #[error("the peer has closed the link")]
    Closed,
    #[error("a newer link with the same key has replaced this one")]
    Displaced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// `None` until the peer has answered something.
    pub round_trip: Option<Duration>,
    /// With packets' headers and repeats.
    pub sent_bytes: u64,
    /// Messages that the peer is not known to have.
    pub queued_bytes: usize,
    /// By the present QUIC connection.
    pub lost_packets: u64,
    pub over_udp: bool,
    /// The greater of the two ends'.
    pub stretch: Stretch,
}

impl Traffic {
    pub(super) fn queue_bytes(self) -> usize {
        match self {
            Self::Agent => 1 << 20,
            Self::Relay => 8 << 20,
        }
    }

    pub(super) fn backlog_bytes(self) -> usize {
        self.queue_bytes() / 8
    }

    /// Messages under way at once. The peer spends a packet on granting each eighth of them.
    pub(super) fn streams(self) -> u32 {
        match self {
            Self::Agent => 256,
            Self::Relay => 1024,
        }
    }

    /// What a message counts for. The most lets one of any length through a link that keeps up.
    pub(super) fn cost(self, length: usize) -> usize {
        length.clamp(LEAST_COST_BYTES, self.queue_bytes() / 4)
    }
}
