//! What the dispatcher takes from the relay around it, and what it gives.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{Bucket, Settings, Word};

use crate::Outlook;

/// The pages in the relay's memory.
pub trait Pages {
    fn held(&self, bucket: Bucket) -> Range<u64>;
    fn page(&self, bucket: Bucket, number: u64) -> Option<Bytes>;
    /// Whether the relay is in touch with the bucket's shard, so that new pages will come.
    fn is_current(&self, bucket: Bucket) -> bool;
    /// From [`crate::Follower::words`].
    fn words(&self, _: Bucket) -> Vec<Word> {
        Vec::new()
    }
}

/// Whoever waits to send an answer of its own.
pub trait Waiter {
    fn is_gone(&self) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub(super) u64);

#[derive(Debug, PartialEq)]
pub enum Output<W> {
    /// Signals, and then a page. One of them may be empty.
    Write(StreamId, Vec<u8>, Bytes),
    /// The stream is forgotten. Close its connection.
    End(StreamId),
    /// The answer may go.
    Grant(W),
}

pub struct Conditions<'a> {
    pub settings: &'a Settings,
    /// `None` has no limit.
    pub uplink_kbit: Option<u64>,
    pub outlook: Outlook,
}

/// None depends on what is real. All but the last are since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Pages, signals and answers.
    pub served_bytes: u64,
    /// The part of those that was not in the newest class.
    pub backlog_bytes: u64,
    /// All that was put on the link, with the mesh, handshakes and packets' headers.
    pub wire_bytes: u64,
    pub handshakes: u64,
    pub asked_to_move: u64,
    /// Streams that fell behind by more than is in memory.
    pub dropped: u64,
    /// Backlog that phones have asked for and not had.
    pub owed_bytes: u64,
}
