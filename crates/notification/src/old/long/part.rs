//! A message travels as a hash chain of parts, so that each can go in any column, in any order.
//!
//! Each part names the next, and a proof vouches for the first, the *head*.
//! Fellow recipients hold the group key and can make parts that unmask; the chain lets a reader
//! pick out the organizer's without trying combinations.

use serde::{Deserialize, Serialize};

use crate::symmetric::{Secret, hash};

/// The key under which one alert's message goes into one bucket.
pub(crate) type GroupKey = Secret<16>;

pub(crate) const LINK_BYTES: usize = 16;
pub(crate) type Link = [u8; LINK_BYTES];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub next: Option<Link>,
    pub data: Vec<u8>,
}

impl Part {
    /// The part's name. The group key salts it, so a search for a second preimage serves one group.
    pub fn link(&self, key: &GroupKey) -> Link {
        let linked = [u8::from(self.next.is_some())];
        hash("part", &[&key.0, &linked, self.next_bytes(), &self.data])
    }

    pub fn next_bytes(&self) -> &[u8] {
        self.next.as_ref().map_or(&[], |link| link)
    }
}
