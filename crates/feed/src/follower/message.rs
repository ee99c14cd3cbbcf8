//! What a follower and a shard's replicas say to each other, and what the relay is to do.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{RelayId, Shard, Word};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// From a replica: it holds the pages before this one.
    Has { next: u64 },
    /// From a replica: one page of each of the shard's buckets, in their wire form.
    Pages(Vec<Bytes>),
    /// From a follower. They are sent newest first, and those that the replica lacks are left out.
    Want(Range<u64>),
    /// From a replica of a quiet shard, to every other relay.
    Word(Word),
}

#[derive(Debug, PartialEq)]
pub enum Output {
    Send(RelayId, Shard, Message),
    /// Read these pages of a shard that the relay holds, newest first, and send each as [`Message::Pages`].
    /// Stop at one that [is not followed](super::is_followed).
    Read(RelayId, Shard, Range<u64>),
    /// Verified pages with this number, for the shard's buckets in order. They may be older than the last.
    Publish(Shard, u64, Vec<Bytes>),
    /// What was published of this shard must not be served any more.
    Void(Shard),
}
