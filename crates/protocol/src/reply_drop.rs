//! The drop, where members leave sealed replies for their organizers. docs/drop.md describes it.

use std::collections::BTreeSet;

use crate::{Directories, RelayId, SignedDirectory};

pub const PATH: &str = "/v1/drop";
pub const SEALED_BYTES: usize = 160;
/// Joining goes on without this many relays, or without any minority if that is fewer.
pub const MOST_DEAD: usize = 5;
/// The most replies that one relay holds: 8 MB.
pub const CAPACITY: usize = 50_000;
/// A reply is kept for at least this many days after the one on which it came.
pub const KEPT_DAYS: u64 = 7;
/// The most replies in one answer.
pub const BATCH_REPLIES: usize = 1024;
/// A relay gives at least this many in one answer, if it has them. So few fit in one packet.
pub const FEW_REPLIES: usize = 6;

/// A reply code or leave code that only one organizer can open, and that does not show which.
pub type Sealed = [u8; SEALED_BYTES];

/// How many of so many relays must hold a code before it counts as posted.
pub fn copies(relays: usize) -> usize {
    (relays / 2).min(MOST_DEAD) + 1
}

/// The relays that phones post to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Relays {
    pub all: BTreeSet<RelayId>,
    /// Each set among which a phone may have made its [`copies`]. A browser reaches only the relays that
    /// have a web address, and a code may be from before the federation grew.
    pub chosen_among: BTreeSet<BTreeSet<RelayId>>,
}

impl Relays {
    pub fn at(directories: &Directories, unix_ms: u64) -> Self {
        let current = directories.at_time(unix_ms);
        let oldest = directories.at_time(unix_ms.saturating_sub((KEPT_DAYS + 1) * 86_400_000));
        let recent = (oldest.version..=current.version).filter_map(|it| directories.version(it));
        let sets = |directory: &SignedDirectory| {
            let on_the_web = (directory.working_relays()).filter(|it| it.web_address.is_some());
            [
                directory.working_relays().map(|it| it.id).collect(),
                on_the_web.map(|it| it.id).collect(),
            ]
        };
        Self {
            all: current.working_relays().map(|it| it.id).collect(),
            chosen_among: recent.flat_map(sets).collect(),
        }
    }

    /// Whether those that were read are a majority, and have a copy of every posted code among them.
    pub fn are_covered_by(&self, read: &BTreeSet<RelayId>) -> bool {
        let unread = &self.all - read;
        let hide_none = |set: &BTreeSet<_>| set.intersection(&unread).count() < copies(set.len());
        2 * unread.len() < self.all.len() && self.chosen_among.iter().all(hide_none)
    }
}

/// A relay's answer to a fetch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// The random number that the relay gave the last of these replies. The next fetch names it.
    pub mark: u64,
    pub replies: Vec<Sealed>,
}

impl Batch {
    pub const MAX_BYTES: usize = 8 + BATCH_REPLIES * SEALED_BYTES;

    pub fn encode(&self) -> Vec<u8> {
        [&self.mark.to_be_bytes(), self.replies.as_flattened()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mark, rest) = bytes.split_first_chunk()?;
        let (replies, rest) = rest.as_chunks();
        (rest.is_empty() && replies.len() <= BATCH_REPLIES).then(|| Self {
            mark: u64::from_be_bytes(*mark),
            replies: replies.into(),
        })
    }
}

#[test]
fn a_batch_is_whole_replies_and_no_more_than_its_bound() {
    let replies = vec![[7; SEALED_BYTES]; BATCH_REPLIES];
    let batch = Batch { mark: 9, replies };
    let bytes = batch.encode();
    assert_eq!(Batch::decode(&bytes), Some(batch));
    assert_eq!(Batch::decode(&bytes[1..]), None);
    assert_eq!(
        Batch::decode(&[bytes, vec![0; SEALED_BYTES]].concat()),
        None
    );
}
