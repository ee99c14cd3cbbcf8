//! The records that a member has opened. Replays of them, without their texts, would otherwise push
//! out a record that is waiting for its own.
//!
//! Each record counts by itself. A column with one record spoiled still opens for the others, and
//! the true column may come later.

use std::collections::BTreeMap;

use crate::Starts;
use crate::layout::record_range;
use crate::pair::Day;
use crate::symmetric::Salt;

/// By salt, slot and the record's bytes, which are bound to all that its proof covers. Each has the
/// day and the first page in which it opened.
#[derive(Clone, Default)]
pub(crate) struct Opened(BTreeMap<Record, (Day, u64)>);

type Record = (Salt, usize, [u8; 16]);

impl Opened {
    pub fn note(&mut self, column: &[u8], slot: usize, day: Day, page: u64) {
        if let Some(record) = record(column, slot) {
            let (_, first) = self.0.entry(record).or_insert((day, page));
            *first = page.min(*first);
        }
    }

    pub fn is_replay(&self, column: &[u8], slot: usize, page: u64) -> bool {
        let opened = record(column, slot).and_then(|record| self.0.get(&record));
        opened.is_some_and(|(_, first)| *first < page)
    }

    /// For a digest, which has no records.
    pub fn may_be_replay(&self, digest: &[u8], slot: usize, page: u64) -> bool {
        Starts::salt(digest).is_some_and(|&salt| {
            let mut alike = self
                .0
                .range((salt, slot, [0; 16])..=(salt, slot, [0xff; 16]));
            alike.any(|(_, (_, first))| *first < page)
        })
    }

    pub fn forget_before(&mut self, first: Day) {
        self.0.retain(|_, (day, _)| *day >= first);
    }
}

fn record(column: &[u8], slot: usize) -> Option<Record> {
    let bytes = &column[record_range(column.len(), slot)?];
    Some((*Starts::salt(column)?, slot, *bytes.first_chunk()?))
}
