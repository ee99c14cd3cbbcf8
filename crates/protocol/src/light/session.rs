//! The frames that a light reader and a replica exchange on an upgraded connection.
//!
//! Digests and two blocks leave a tick about 270 of its bytes. HTTP's headers would take them all.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::query::{Branch, Seed, Subsets};
use super::{BareRun, MAX_QUERY_BYTES, MAX_RUN_BYTES, Prepared, Query, Run};

/// The protocol's name in HTTP's `Upgrade` header.
pub const UPGRADE: &str = "lantern-light";
/// A frame starts with its length, in LEB128.
const MAX_LENGTH_BYTES: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    Follow(Follow),
    Fetch(Fetch),
}

/// The next digests, and the seeded half of a query that ends with them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follow {
    pub from: u64,
    /// The most pages to send.
    pub pages: u8,
    /// Pages before `from` that the query covers too.
    pub back: u8,
    pub fetches: u8,
    /// Asks for a certificate. A connection's first `Follow` must.
    pub check: Option<Check>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// Later queries on the connection each take the [next](Seed::next) seed.
    pub seed: Seed,
    /// That of the page before `from`, if the query covers it.
    pub branch: Branch,
}

/// A query whose subsets are listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    pub first: u64,
    pub pages: u16,
    pub fetches: u8,
    pub branch: Branch,
    pub subsets: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Digests {
        digests: Digests,
        sums: Bytes,
        /// Whether the replica is in touch with its shard.
        current: bool,
    },
    Sums(Bytes),
    /// With the status and the `Retry-After`, or zero, that HTTP would have had.
    Refused {
        status: u16,
        retry_s: u8,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Digests {
    Certified(Run),
    Bare(BareRun),
}

/// A message with its length in front.
pub trait Frame: Serialize + DeserializeOwned {
    const MAX_BYTES: usize;

    fn frame(&self) -> Vec<u8> {
        let encode = || {
            let length = postcard::experimental::serialized_size(self)?;
            postcard::to_extend(
                &(length, self),
                Vec::with_capacity(MAX_LENGTH_BYTES + length),
            )
        };
        encode().expect("every field can be encoded")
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
    const MAX_BYTES: usize = MAX_RUN_BYTES;
}

impl Follow {
    /// The pages that the digests need from a replica whose next page is `next`: the new ones, and
    /// the one before if the query covers it. `None` if the numbers are out of range.
    pub fn span(&self, next: u64) -> Option<Range<u64>> {
        let first = self.from.checked_sub(self.back.min(1).into())?;
        let end = self.from.checked_add(self.pages.into())?;
        Some(first..next.clamp(self.from, end))
    }

    /// The digests, and the query whose answer goes with them, unless there is no page at all.
    ///
    /// `pages` is the [span](Self::span), and `seed` the connection's last. `None` if there is no
    /// seed, if the reader is on another branch, or if the query is past a limit.
    pub fn answer(
        &self,
        pages: &[Arc<Prepared>],
        seed: &mut Option<Seed>,
    ) -> Option<(Digests, Option<Query>)> {
        let (before, new) = pages.split_at_checked(self.back.min(1).into())?;
        let before = before.last();
        if let (Some(check), Some(before)) = (self.check, before)
            && check.branch != Branch::of(&before.head)
        {
            return None;
        }
        *seed = (self.check.map(|check| check.seed)).or(seed.map(Seed::next));
        let subsets = Subsets::Seeded((*seed)?);
        let bare = before.filter(|_| self.check.is_none());
        let (digests, sent) = match bare.and_then(|page| BareRun::encode(page.digest.header, new)) {
            Some(run) => (Digests::Bare(run), new),
            None => {
                let (run, count) = Run::encode_counting(new);
                (Digests::Certified(run), &new[..count])
            }
        };
        let Some(branch) = sent.last().or(before).map(|last| Branch::of(&last.head)) else {
            return Some((digests, None));
        };
        let first = self.from.checked_sub(self.back.into())?;
        let pages = u16::from(self.back) + sent.len() as u16;
        let query = Query::new(first, pages, self.fetches, branch, subsets)?;
        Some((digests, Some(query)))
    }
}

impl Fetch {
    /// `None` if it is past a limit.
    pub fn query(self) -> Option<Query> {
        let subsets = Subsets::Listed(self.subsets);
        Query::new(self.first, self.pages, self.fetches, self.branch, subsets)
    }
}
