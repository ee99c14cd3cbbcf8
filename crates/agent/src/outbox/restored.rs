//! The alerts whose corrections a restore may have forgotten, idempotency keys and all.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::checker::Checker;
use super::series::Series;
use super::table::Outbox;
use crate::error::{Error, Result};
use crate::store::{Store, row, unless_damaged};

/// The number of the first alert since the last review.
#[derive(Serialize, Deserialize)]
struct FirstSinceReview(u32);

row!(FirstSinceReview, Restored);

impl Outbox {
    pub fn note_review(&self, store: &Store) -> Result<()> {
        store.put(0, &FirstSinceReview(self.open.next_number))
    }
}

impl Checker<'_> {
    /// The numbers and ids of the open versions that no receipt can put in order with another copy's.
    pub fn undated(&self) -> Result<Vec<(u32, AlertId)>> {
        let mut undated = Vec::new();
        for number in &self.outbox.unproved & &self.outbox.open.numbers {
            let alert = unless_damaged(self.outbox.read(self.store, number))?;
            let alert = alert.filter(|it| it.revision.is_undated(self.present));
            undated.extend(alert.map(|it| (number, it.id)));
        }
        Ok(undated)
    }

    /// The undated versions that a review sends. Each becomes the last word, so she must have `named` it.
    pub fn affirmed(&self, named: &RoaringBitmap, cancelled: &RoaringBitmap) -> Result<Vec<u32>> {
        let sent = self
            .undated()?
            .into_iter()
            .filter(|it| !cancelled.contains(it.0));
        let affirmed = |(number, id)| match named.contains(number) {
            true => Ok(number),
            false => Err(Error::Invalid(format!(
                "{id} was written offline, and another copy of this agent may have changed that \
                 alert before or since; name it to be sent if it is the last word, or else cancel it"
            ))),
        };
        sent.map(affirmed).collect()
    }

    /// For a keyed correction that has an audience of its own, and no time of writing. If it is a repeat, someone
    /// who has joined that audience since would take it for newer than the corrections that followed it.
    /// An alert with a key may be from before the restore too, and have been handed in again.
    pub(super) fn check_keys_are_known(&self, series: &Series) -> Result<()> {
        let original = series.versions.iter().min_by_key(|it| it.number);
        let row = original.and_then(|it| it.row.as_ref());
        let is_keyed = row.is_none_or(|it| it.origin.key.is_some());
        match self.store.find(0)? {
            Some(FirstSinceReview(first)) if series.number < first || is_keyed => Err(Error::Conflict(
                "that alert may be from before a restore, so this key may have been used and the \
                 correction outdated since; say when it was first written (written_ms, or \
                 --written), or if it is the last word, send it without a key"
                    .into(),
            )),
            _ => Ok(()),
        }
    }
}
