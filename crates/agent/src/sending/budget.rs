//! The worker's side of a privacy budget: turning alerts into claims, through the durable ledger.

use lantern_budget::{Ledger, Terms};
use lantern_protocol::{Directories, Directory};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::outbox::Stored;
use crate::store::{Store, row, unless_damaged};

row!(Ledger, Ledger);

/// Charges from this time on may be missing. It is written off at the next certified time.
#[derive(Serialize, Deserialize)]
struct Gap(u64);

row!(Gap, LedgerGap);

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
pub(crate) struct Claims {
    started: Vec<Started>,
    /// The store is known to have no [`Gap`].
    is_whole: bool,
}

struct Started {
    alerts: u64,
    recipients: u64,
    text_bytes: u64,
}

impl Claims {
    /// Each of its texts counts as an alert, and a merged one as an alert for each recipient.
    pub fn note(&mut self, alert: &Stored) {
        let parts = alert.readers().split(alert.recipients());
        for (text, people) in alert.all_texts().zip(parts).filter(|it| !it.1.is_empty()) {
            let (alerts, recipients) = match alert.merge {
                true => (people.len(), 1),
                false => (1, people.len()),
            };
            self.started.push(Started {
                alerts,
                recipients,
                text_bytes: text.len() as u64,
            });
        }
    }

    pub fn are_unpaid(&self) -> bool {
        !self.started.is_empty()
    }

    /// Call it after [`note_gap`].
    pub fn handle_gap(&mut self) {
        self.is_whole = false;
    }

    /// Returns the units to claim, once they are on disk. If the write fails, nothing is claimed.
    pub fn charge(
        &mut self,
        store: &Store,
        (directory, all): (&Directory, &Directories),
        now_ms: u64,
    ) -> Result<u64> {
        let started = std::mem::take(&mut self.started);
        if !self.is_whole {
            write_off(store, all, now_ms)?;
            self.is_whole = true;
        }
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

/// For a store that is an older state, from that time if it is known, or whose ledger is ruined.
pub(crate) fn note_gap(store: &Store, since_ms: Option<u64>) -> Result<()> {
    let earlier = gap(store)?.unwrap_or(u64::MAX);
    store.put(0, &Gap(earlier.min(since_ms.unwrap_or(0))))
}

fn gap(store: &Store) -> Result<Option<u64>> {
    Ok(unless_damaged(store.find(0))?.map_or(Some(0), |it| it.map(|it: Gap| it.0)))
}

/// Counts as spent all that any budget since the gap began would have allowed.
fn write_off(store: &Store, directories: &Directories, now_ms: u64) -> Result<()> {
    let Some(since_ms) = gap(store)? else {
        return Ok(());
    };
    let start_ms = |it: &Directory| it.settings.round_start_ms(it.activation);
    let versions = directories
        .current_and_coming(since_ms)
        .filter(|it| start_ms(it) <= now_ms);
    let caps = versions.filter_map(|it| Some((it.settings.budget?.cap_epsilon, start_ms(it))));
    let widest = caps.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)));
    store.transaction(|| {
        if let Some((cap, first_ms)) = widest {
            let mut ledger = ledger(store)?;
            ledger.write_off(cap, since_ms.max(first_ms), now_ms);
            store.put(0, &ledger)?;
        }
        store.delete::<Gap>(0..=0)
    })
}

/// `None` at ε = 0. With no certified time, the ledger's own window counts as the current one.
pub(crate) fn spending(
    store: &Store,
    directory: &Directory,
    reached_ms: Option<u64>,
) -> Result<Option<Spending>> {
    let (ledger, has_gap) = (ledger(store)?, gap(store)?.is_some());
    Ok(directory.settings.budget.map(|budget| Spending {
        spent: match has_gap {
            true => budget.cap_epsilon.into(),
            false => ledger.spent(reached_ms.unwrap_or(0)),
        },
        cap: budget.cap_epsilon,
        lifetime: ledger.lifetime(),
    }))
}

fn ledger(store: &Store) -> Result<Ledger> {
    Ok(store.find(0)?.unwrap_or_default())
}
