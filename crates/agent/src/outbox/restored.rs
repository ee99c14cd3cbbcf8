//! The alerts whose corrections a restore may have forgotten, idempotency keys and all.

use serde::{Deserialize, Serialize};

use super::checker::Checker;
use super::table::Outbox;
use crate::error::Error;
use crate::store::{Row, Store, Table};

/// The number of the first alert since the last review.
#[derive(Serialize, Deserialize)]
struct FirstSinceReview(u32);

impl Row for FirstSinceReview {
    const TABLE: Table = Table::Restored;
}

impl Outbox {
    pub fn note_review(&self, store: &Store) -> Result<(), Error> {
        store.put(0, &FirstSinceReview(self.open.next_number))
    }
}

impl Checker<'_> {
    /// For a keyed correction that has an audience of its own. If it is a repeat, someone who has joined that
    /// audience since would take it for newer than the corrections that followed it.
    pub(super) fn check_keys_are_known(&self, series: u32) -> Result<(), Error> {
        match self.store.find(0)? {
            Some(FirstSinceReview(first)) if series < first => Err(Error::Conflict(
                "that alert is from before a restore, so this key may have been used and the \
                 correction outdated since; if it is the last word, send it without a key"
                    .into(),
            )),
            _ => Ok(()),
        }
    }
}
