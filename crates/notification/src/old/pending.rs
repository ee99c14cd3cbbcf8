//! A verified record that waits for its message.

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::alert::MAX_MESSAGE_BYTES;
use crate::old::open::{self, Vouched};
use crate::old::segment::Name;
use crate::pair::Day;
use crate::verified::Key;
use crate::{Columns, Content, Verified};

/// An honest agent finished alerts in order and left few records waiting. Only the organizer
/// can fill this, and that costs none but its own oldest notification. Replays cannot: see
/// [`crate::Opened`].
pub(crate) const MAX_PENDING: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    /// That of the page that held the record.
    pub day: Day,
    pub pseudonym: Key,
    pub of_cohort: bool,
    fields: Option<Vec<u8>>,
    /// The data of the segments that the proof and the links have vouched for so far.
    message: Vec<u8>,
    wanted: Option<Wanted>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Wanted {
    name: Name,
    /// What it is masked under.
    key: Name,
}

impl Pending {
    pub fn new(vouched: Vouched, of_cohort: bool, day: Day) -> Self {
        Self {
            day,
            pseudonym: vouched.pseudonym,
            of_cohort,
            fields: vouched.fields,
            message: vouched.data,
            wanted: vouched.link.map(|name| Wanted {
                key: name.clone(),
                name,
            }),
        }
    }

    /// The key that marks the columns with the rest of the message, if some is missing.
    pub fn key(&self) -> Option<&Name> {
        self.wanted.as_ref().map(|wanted| &wanted.key)
    }

    pub fn is_further_than(&self, other: &Self) -> bool {
        self.wanted.is_none()
            || (other.wanted.is_some() && self.message.len() > other.message.len())
    }

    /// Takes the next segment if `page` has it, and returns whether it had.
    pub fn advance(&mut self, device: &VerifyingKey, page: &Columns) -> bool {
        let Some(Wanted { name, key }) = self.wanted.as_ref().filter(|_| page.is_short()) else {
            return false;
        };
        let read =
            |(index, slot)| open::part(key, name, device, page.layout, page.column(index), slot);
        let Some(part) = page.tags().matches(key).into_iter().find_map(read) else {
            return false;
        };
        self.wanted = part.next.map(|name| Wanted {
            key: if part.rekeys { &name } else { key }.clone(),
            name,
        });
        self.message.extend(part.data);
        if self.message.len() > MAX_MESSAGE_BYTES {
            (self.message, self.wanted) = (Vec::new(), None);
        }
        true
    }

    /// Follows the links as far as `pages` allow.
    pub fn search<'a>(
        &mut self,
        device: &VerifyingKey,
        pages: impl Iterator<Item = &'a Columns> + Clone,
    ) {
        while self.wanted.is_some() && pages.clone().any(|page| self.advance(device, page)) {}
    }

    /// The notification, if the message is whole and well formed.
    pub fn finish(self, published_ms: u64) -> Option<Verified> {
        let message = self.wanted.is_none().then_some(&self.message)?;
        let content = Content::decode_long(message, self.fields.as_deref())?;
        Some(Verified::new(content, self.pseudonym, published_ms))
    }
}
