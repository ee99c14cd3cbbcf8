//! The frames that a light reader and a replica exchange on an upgraded connection.
//!
//! A tick has three or four of them, and HTTP's headers would be larger than all together.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::fetch::{Fetch, Key};
use super::prepared::Prepared;
use super::query::{MAX_QUERY_BYTES, Query};
use super::run::{BareRun, MAX_RUN_PAGES, Run};
use crate::{Bucket, RelayId, Settings};

/// The protocol's name in HTTP's `Upgrade` header.
pub const UPGRADE: &str = "lantern-light";
pub const MAX_FOLLOW_PAGES: u64 = 512;
/// A frame starts with its length, in LEB128.
pub const MAX_LENGTH_BYTES: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    Follow(Follow),
    /// A connection's first has an introduction, and each later one takes the next counter.
    Fetch(Option<Introduction>, Fetch),
    Read(Read),
    /// Asks the partner for a ticket and its key.
    Meet,
    /// From a source to a partner. Such a connection carries nothing else, and many at a time.
    Pass(Pass),
    /// So many milliseconds after this came, and if it got its sums, the source also answers
    /// [`Follow::after`] the fetch. The connection must have had an introduction.
    FetchAndFollow(Fetch, u16),
}

/// Asks for the next digests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follow {
    pub from: u64,
    /// The most pages to send.
    pub pages: u16,
    /// Asks for certificates.
    pub check: bool,
}

/// What a source needs for a reader's fetches.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Introduction {
    pub key: Key,
    pub counter: u64,
    pub partner: RelayId,
    pub ticket: Ticket,
}

/// Stands for a key to the partner that gave it, and to nobody else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 16]);

/// Asks for columns in the open, by their places among those of the pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub first: u64,
    pub pages: u16,
    pub places: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    /// Comes back with the answer.
    pub id: u64,
    pub bucket: Bucket,
    pub ticket: Ticket,
    pub counter: u64,
    pub fetch: Fetch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Digests {
        digests: Digests,
        /// Whether the replica has later pages too.
        more: bool,
        /// Whether it is in touch with its shard.
        current: bool,
    },
    Sums(Bytes),
    Refused(Refused),
    /// By the partner, or for want of its answer.
    PartnerRefused(Refused),
    Met(Ticket, Key),
    Passed(u64, Result<Bytes, Refused>),
}

/// The status and the `Retry-After`, or zero, that HTTP would have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    pub status: u16,
    pub retry_s: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Digests {
    Certified(Vec<Run>),
    Bare(BareRun),
}

/// A message with its length in front.
pub trait Frame: Serialize + DeserializeOwned {
    const MAX_BYTES: usize;

    fn frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        self.append_to(&mut frame);
        frame
    }

    /// The length that goes in front.
    fn encoded_bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("every field can be encoded")
    }

    fn append_to(&self, frames: &mut Vec<u8>) {
        let length = self.encoded_bytes();
        frames.reserve(MAX_LENGTH_BYTES + length);
        *frames = postcard::to_extend(&(length, self), std::mem::take(frames))
            .expect("every field can be encoded");
    }

    /// The length that a frame's first bytes give: `Ok(None)` while there is more of it to come.
    fn length(first_bytes: &[u8]) -> Result<Option<usize>, BadFrame> {
        match postcard::from_bytes::<u32>(first_bytes) {
            Ok(length) if length as usize <= Self::MAX_BYTES => Ok(Some(length as usize)),
            Err(_) if first_bytes.len() < MAX_LENGTH_BYTES => Ok(None),
            _ => Err(BadFrame),
        }
    }

    /// Decodes what follows the length.
    fn decode(body: &[u8]) -> Result<Self, BadFrame> {
        match postcard::take_from_bytes(body) {
            Ok((message, [])) => Ok(message),
            _ => Err(BadFrame),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame is malformed or too long")]
pub struct BadFrame;

impl Frame for Ask {
    const MAX_BYTES: usize = MAX_QUERY_BYTES;
}

impl Frame for Reply {
    /// Digests end with the page that takes them past one page's worth of bytes.
    const MAX_BYTES: usize = 4 * Settings::MAX_PAGE_COLUMN_BYTES;
}

impl Follow {
    /// For one run, from the page after the fetch's last.
    pub fn after(fetch: &Fetch) -> Self {
        Self {
            from: fetch.first.saturating_add(fetch.pages.into()),
            pages: MAX_RUN_PAGES as u16,
            check: false,
        }
    }

    /// The pages that the answer needs from a replica whose next page is `next`: the new ones, and
    /// the one before if they may come bare. `None` if the numbers are out of range.
    pub fn span(&self, next: u64) -> Option<Range<u64>> {
        let first = self.from.checked_sub((!self.check).into())?;
        let end = (self.from).checked_add(MAX_FOLLOW_PAGES.min(self.pages.into()))?;
        Some(first..next.clamp(self.from, end))
    }

    /// The digests of the [span](Self::span), up to about `bytes`, and how many pages they are of.
    pub fn answer(&self, span: &[Arc<Prepared>], bytes: usize) -> (Digests, usize) {
        let (before, mut new) = span.split_at(span.len().min((!self.check).into()));
        if let Some(run) = (before.first()).and_then(|page| BareRun::encode(*page.header(), new)) {
            return (Digests::Bare(run), new.len());
        }
        let (mut runs, mut pages) = (Vec::new(), 0);
        let mut room = bytes.clamp(1, Settings::MAX_PAGE_COLUMN_BYTES);
        while !new.is_empty() && room > 0 {
            let (run, count) = Run::encode_counting(new);
            (new, pages, room) = (
                &new[count..],
                pages + count,
                room.saturating_sub(run.0.len()),
            );
            runs.push(run);
        }
        (Digests::Certified(runs), pages)
    }
}

impl Read {
    /// `None` if it is past a limit.
    pub fn query(self) -> Option<Query> {
        Query::open(self.first, self.pages, self.places)
    }
}
