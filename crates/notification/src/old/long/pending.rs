//! A verified record that waits for its message.

use serde::{Deserialize, Serialize};

use super::blinding::Pseudonym;
use super::open::{self, Vouched};
use super::part::{GroupKey, Link, Part};
use crate::alert::MAX_MESSAGE_BYTES;
use crate::pair::Day;
use crate::verified::Key;
use crate::{Content, Verified};

/// Parts held ahead of the chain, for readers that scan out of order. Fellow recipients can fill
/// this with false ones, so a reader that scans in order depends only on looking back.
const MAX_PARTS: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub key: GroupKey,
    /// That of the page that held the record.
    pub day: Day,
    pub pseudonym: Pseudonym,
    /// The data of the parts that the proof and the chain have vouched for so far.
    message: Vec<u8>,
    wanted: Option<Link>,
    /// Parts that the chain has not reached.
    loose: Vec<(Link, Part)>,
}

impl Pending {
    pub fn new(vouched: Vouched, day: Day) -> Self {
        let (key, pseudonym, part) = vouched.into_fields();
        Self {
            key,
            day,
            pseudonym,
            message: part.data,
            wanted: part.next,
            loose: Vec::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.wanted.is_none()
    }

    pub fn is_further_than(&self, other: &Self) -> bool {
        self.is_finished() || (!other.is_finished() && self.message.len() > other.message.len())
    }

    /// Takes the group's parts from `columns`, and returns whether the chain moved on.
    pub fn gather<'a>(&mut self, columns: impl Iterator<Item = &'a [u8]>) -> bool {
        let before = self.wanted;
        for column in columns {
            if self.is_finished() {
                break;
            }
            for segment in open::segments(&self.key, column) {
                self.add(segment.part);
            }
        }
        self.wanted != before
    }

    /// Follows the chain as far as `columns` allow.
    pub fn search<'a>(&mut self, columns: impl Iterator<Item = &'a [u8]> + Clone) {
        while self.gather(columns.clone()) {}
    }

    fn add(&mut self, part: Part) {
        let link = part.link(&self.key);
        let useful = !part.data.is_empty() && self.loose.iter().all(|held| held.0 != link);
        if useful && (self.loose.len() < MAX_PARTS || self.wanted == Some(link)) {
            self.loose.push((link, part));
        }
        while let Some(index) = self
            .loose
            .iter()
            .position(|held| self.wanted == Some(held.0))
        {
            let (_, part) = self.loose.swap_remove(index);
            self.message.extend(part.data);
            self.wanted = part.next;
            if self.message.len() > MAX_MESSAGE_BYTES {
                self.message.clear();
                self.wanted = None;
            }
        }
    }

    /// The notification, if the message is whole and well formed.
    pub fn finish(self, published_ms: u64) -> Option<Verified> {
        let message = self.is_finished().then_some(&self.message)?;
        let content = Content::decode_long(message, None)?;
        Some(Verified::new(
            content,
            Key::Sent(self.pseudonym),
            published_ms,
        ))
    }
}
