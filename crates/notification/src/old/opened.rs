//! The records that a member has opened. Replays of them, without their texts, would otherwise push
//! out a record that is waiting for its own.
//!
//! Each record counts by itself. A column with one record spoiled still opens for the others, and
//! the true column may come later.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::old::layout::record_range;
use crate::old::polynomial::padded_nonce;
use crate::old::unvouched::Bundle;
use crate::pair::Day;
use crate::symmetric::Salt;

/// The records that a contact has opened with the keys that it still holds.
///
/// By salt, slot and the record's bytes, which are bound to all that its proof covers. Each has the
/// day and the first page in which it opened.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Opened(BTreeMap<Record, (Day, u64)>);

type Record = (Salt, usize, [u8; 16]);

/// A bundle counts under its nonce and this in place of a slot, since its digest shows no more.
const IN_BUNDLE: usize = u32::MAX as usize;

impl Opened {
    pub(crate) fn note(&mut self, layout: Layout, column: &[u8], slot: usize, day: Day, page: u64) {
        if let Some(record) = record(layout, column, slot) {
            self.insert(record, day, page);
        }
    }

    /// Only once its voucher is verified: a false bundle may have the salt and slot of a true one.
    pub(crate) fn note_bundle(&mut self, bundle: &Bundle) {
        let record = (padded_nonce(&bundle.salt), IN_BUNDLE, [0; 16]);
        self.insert(record, bundle.day, bundle.first_page);
    }

    pub(crate) fn is_replay(&self, layout: Layout, column: &[u8], slot: usize, page: u64) -> bool {
        let opened = record(layout, column, slot).and_then(|record| self.0.get(&record));
        opened.is_some_and(|(_, first)| *first < page)
    }

    /// A bundle's records prove nothing, so this serves for a whole column too.
    pub(crate) fn has_bundle(&self, digest: &[u8], page: u64) -> bool {
        self.may_be_replay(&padded_nonce(digest), IN_BUNDLE, page)
    }

    /// For a digest, which has no records.
    pub(crate) fn may_be_replay(&self, digest: &[u8], slot: usize, page: u64) -> bool {
        digest.first_chunk().is_some_and(|&salt| {
            let mut alike = self
                .0
                .range((salt, slot, [0; 16])..=(salt, slot, [0xff; 16]));
            alike.any(|(_, (_, first))| *first < page)
        })
    }

    pub(crate) fn forget_before(&mut self, first: Day) {
        self.0.retain(|_, (day, _)| *day >= first);
    }

    fn insert(&mut self, record: Record, day: Day, page: u64) {
        let (_, first) = self.0.entry(record).or_insert((day, page));
        *first = page.min(*first);
    }
}

/// Slot 0 of a leading segment has no record. Its salt is enough, since it commits to the proof.
fn record(layout: Layout, column: &[u8], slot: usize) -> Option<Record> {
    let bytes = &column[record_range(layout, slot)?];
    Some((
        *column.first_chunk()?,
        slot,
        bytes.first_chunk().copied().unwrap_or_default(),
    ))
}
