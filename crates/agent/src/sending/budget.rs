//! The worker's side of a privacy budget: turning alerts into claims, through the durable ledger.

use lantern_budget::{Ledger, Terms};
use lantern_protocol::Directory;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::outbox::Stored;
use crate::store::{Row, Store, Table};

impl Row for Ledger {
    const TABLE: Table = Table::Ledger;
}

/// The ε that this organizer's claims have spent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spending {
    /// In the current 30 days. At `cap`, alerts claim nothing and go at whatever pace there is.
    pub spent: f64,
    pub cap: u32,
    pub lifetime: f64,
}

/// Alerts that have started since the ledger was last written. An alert is noted once, when it
/// starts: queueing it again after a restart claims nothing.
#[derive(Default)]
pub(crate) struct Claims(Vec<Started>);

struct Started {
    alerts: u64,
    recipients: u64,
    text_bytes: u64,
}

impl Claims {
    /// Each of its texts counts as an alert, and a merged one as an alert for each recipient.
    pub fn note(&mut self, alert: &Stored) {
        let parts = alert.readers.split(&alert.recipients);
        for (text, people) in alert.all_texts().zip(parts).filter(|it| !it.1.is_empty()) {
            let (alerts, recipients) = match alert.merge {
                true => (people.len(), 1),
                false => (1, people.len()),
            };
            self.0.push(Started {
                alerts,
                recipients,
                text_bytes: text.len() as u64,
            });
        }
    }

    pub fn are_unpaid(&self) -> bool {
        !self.0.is_empty()
    }

    /// Returns the units to claim, once they are on disk. If the write fails, nothing is claimed.
    pub fn charge(
        &mut self,
        store: &Store,
        directory: &Directory,
        now_ms: u64,
    ) -> Result<u64, Error> {
        let started = std::mem::take(&mut self.0);
        let Some(terms) = Terms::of(directory).filter(|_| !started.is_empty()) else {
            return Ok(0);
        };
        let mut ledger = ledger(store)?;
        let weights = started
            .iter()
            .map(|s| s.alerts * terms.weight(s.recipients, s.text_bytes));
        let units = ledger.charge(&terms, weights.sum(), now_ms);
        store.put(0, &ledger)?;
        Ok(units)
    }
}

/// `None` at ε = 0. With no certified time, the ledger's own window counts as the current one.
pub(crate) fn spending(
    store: &Store,
    directory: &Directory,
    reached_ms: Option<u64>,
) -> Result<Option<Spending>, Error> {
    let ledger = ledger(store)?;
    Ok(directory.settings.budget.map(|budget| Spending {
        spent: ledger.spent(reached_ms.unwrap_or(0)),
        cap: budget.cap_epsilon,
        lifetime: ledger.lifetime(),
    }))
}

fn ledger(store: &Store) -> Result<Ledger, Error> {
    Ok(store.find(0)?.unwrap_or_default())
}
