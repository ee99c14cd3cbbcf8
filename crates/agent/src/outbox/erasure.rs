//! Erasing alerts, and what is kept of them.

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::misses::UnknownIds;
use super::stored::{Fingerprint, Stored};
use super::table::Outbox;
use super::{series, snapshot};
use crate::error::Result;
use crate::store::{Store, row};

/// What is left of an erased alert that had an idempotency key, so that a repeat gets its answer.
#[derive(Serialize, Deserialize)]
pub(super) struct UsedKey {
    pub draft: Fingerprint,
    pub alert: AlertId,
    pub recipients: u64,
    /// It was saved for all whom it was for.
    pub was_saved: bool,
}

row!(UsedKey, UsedKeys);

impl Outbox {
    /// Erases alerts that have ended, in the caller's transaction, which must follow a flush.
    pub fn erase(&self, store: &Store, alerts: Vec<(u32, Stored)>) -> Result<()> {
        // The stored list may still name one of them, and a start would miss its row.
        store.put(0, &self.open)?;
        for (number, alert) in alerts {
            (alert.own_ids()).try_for_each(|id| store.unindex_alert(id.0))?;
            keep_key(store, number, &alert)?;
            snapshot::erase(store, number, &alert)?;
            series::keep_trace(store, number, &alert)?;
            store.delete::<UnknownIds>(number..=number)?;
            store.delete::<Stored>(number..=number)?;
        }
        Ok(())
    }
}

fn keep_key(store: &Store, number: u32, alert: &Stored) -> Result<()> {
    let Some((_, draft)) = alert.origin.key else {
        return Ok(());
    };
    let was_saved =
        alert.state() == State::Saved && alert.delivery().is_some_and(|it| it.dropped == 0);
    let (alert, recipients) = (alert.first_id(), alert.recipients().len());
    let key = UsedKey {
        draft,
        alert,
        recipients,
        was_saved,
    };
    store.put(number, &key)
}
