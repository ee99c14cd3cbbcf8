//! A page counts once every one of the phone's subscriptions has verified it, under one head.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::{Hash, Header};
use lantern_subscription::SLOTS;

/// While one subscription gets nowhere, the others' pages are kept up to this, and then read again.
const MAX_PAGES: usize = 2048;

/// What one subscription has verified of a page.
pub(super) struct Part {
    pub header: Header,
    pub head: Hash,
    /// Each slot's channel, and its column unless that was absent.
    pub slots: [(u16, Option<Bytes>); SLOTS],
}

/// By page, and then by subscription.
#[derive(Default)]
pub(super) struct Parts(BTreeMap<u64, BTreeMap<usize, Part>>);

/// Two majorities have answered for different pages under one number.
pub(super) struct Disagreement;

impl Parts {
    /// Returns all the page's parts if this was the last of `count`.
    pub fn add(
        &mut self,
        index: usize,
        count: usize,
        part: Part,
    ) -> Result<Option<Vec<Part>>, Disagreement> {
        if self.0.len() > MAX_PAGES {
            self.0.clear();
        }
        let number = part.header.number.0;
        let mut parts = self.0.remove(&number).unwrap_or_default();
        if parts.values().any(|it| it.head != part.head) {
            return Err(Disagreement);
        }
        parts.insert(index, part);
        if parts.len() == count {
            return Ok(Some(parts.into_values().collect()));
        }
        self.0.insert(number, parts);
        Ok(None)
    }

    pub fn forget_before(&mut self, page: u64) {
        while self
            .0
            .first_key_value()
            .is_some_and(|(first, _)| *first < page)
        {
            self.0.pop_first();
        }
    }
}
