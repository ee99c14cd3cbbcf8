//! A page counts once every one of the phone's subscriptions has verified it, under one head.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::{Hash, Header};
use lantern_subscription::SLOTS;

use crate::chain::{Link, Unread, VerifiedPage};
use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::reading::Reading;

/// While one subscription gets nowhere, the others' pages are kept up to this, and then read again.
const MAX_PAGES: usize = 2048;

/// What one subscription has verified of a page.
pub(super) struct Part {
    pub header: Header,
    pub head: Hash,
    pub slots: Slots,
}

pub(super) enum Slots {
    /// Each one's channel, and its column unless that was absent.
    Plain([(u16, Option<Bytes>); SLOTS]),
    Encrypted(Unread),
}

/// By page and by whether they are encrypted, and then by subscription.
#[derive(Default)]
pub(super) struct Parts(BTreeMap<(u64, bool), BTreeMap<usize, Part>>);

/// Two majorities have answered for different pages under one number.
pub(super) struct Disagreement;

impl Part {
    pub fn way(&self) -> Way {
        match self.slots {
            Slots::Plain(_) => Way::Subscription,
            Slots::Encrypted(_) => Way::Encrypted,
        }
    }
}

/// From all the parts of one way.
pub(super) fn page_of(reading: &Reading, parts: Vec<Part>) -> Result<VerifiedPage, Trouble> {
    let (directories, bucket) = (&reading.directories, reading.setup.bucket);
    let Part { header, head, .. } = parts[0];
    let (mut plain, mut unread) = (Vec::new(), Vec::new());
    for part in parts {
        match part.slots {
            Slots::Plain(slots) => plain.extend(slots),
            Slots::Encrypted(answer) => unread.push(answer),
        }
    }
    match unread.is_empty() {
        true => VerifiedPage::of_channels(directories, bucket, header, head, plain),
        false => VerifiedPage::of_answers(directories, bucket, Link { header, head }, unread),
    }
}

impl Parts {
    pub fn has_answer(&self, index: usize, page: u64) -> bool {
        (self.0.get(&(page, true))).is_some_and(|it| it.contains_key(&index))
    }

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
        let key = (part.header.number.0, part.way() == Way::Encrypted);
        let mut parts = self.0.remove(&key).unwrap_or_default();
        if parts.values().any(|it| it.head != part.head) {
            return Err(Disagreement);
        }
        parts.insert(index, part);
        if parts.len() == count {
            return Ok(Some(parts.into_values().collect()));
        }
        self.0.insert(key, parts);
        Ok(None)
    }

    pub fn forget_before(&mut self, page: u64) {
        while self
            .0
            .first_key_value()
            .is_some_and(|(first, _)| first.0 < page)
        {
            self.0.pop_first();
        }
    }
}
