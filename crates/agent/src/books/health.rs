//! Whether the store works, and the record of the times when the links did not.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use lantern_protocol::RelayId;

use crate::store::{Store, row};
use crate::{Error, Outage, Result};

/// How often progress is written.
const FLUSH_INTERVAL: Duration = Duration::from_millis(1000);
const KEPT_OUTAGES: u32 = 100;

row!(Outage, Outages);

pub struct Health {
    /// The outbox has been read.
    pub begun: bool,
    /// A step failed half way, so the sender must be made again from the store.
    pub troubled: bool,
    /// The store's latest failure. Chores wait until the next flush has cleared it.
    pub store_error: Option<Error>,
    /// Those that have yet to be written.
    pub outages: Vec<Outage>,
    /// After a reload that failed, when to try the next.
    pub reload_at: Option<Instant>,
    /// The drops that have answered lately, once all have had time to.
    pub heard_drops: Option<BTreeSet<RelayId>>,
    flushed: Instant,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            begun: false,
            troubled: false,
            store_error: None,
            outages: Vec::new(),
            reload_at: None,
            heard_drops: None,
            flushed: now,
        }
    }

    pub fn flush_is_due(&self, now: Instant) -> bool {
        now >= self.flushed + FLUSH_INTERVAL
    }

    pub fn handle_flush(&mut self, outcome: Result<()>, now: Instant) {
        self.flushed = now;
        self.store_error.take_if(|_| !self.troubled);
        if let Err(error) = outcome {
            tracing::error!(%error, "progress is not being written, so a restart will resend");
            self.store_error = Some(error);
        }
    }

    pub fn handle_step(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            tracing::error!(%error, "alerts wait until the store works again");
            (self.troubled, self.store_error) = (true, Some(error));
        }
    }

    pub fn handle_reload(&mut self, outcome: Result<()>, now: Instant) {
        self.reload_at = outcome.is_err().then(|| now + FLUSH_INTERVAL);
        self.store_error = None;
        self.handle_step(outcome);
    }

    pub fn handle_chore(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            tracing::error!(%error, "a write failed, and will be tried again");
            self.store_error = Some(error);
        }
    }

    pub fn write_outages(&mut self, store: &Store) {
        for outage in std::mem::take(&mut self.outages) {
            if let Err(error) = record(store, outage) {
                tracing::error!(%error, "an outage was not written");
            }
        }
    }
}

fn record(store: &Store, outage: Outage) -> Result<()> {
    let number = store.next_number::<Outage>()?;
    store.transaction(|| {
        store.put(number, &outage)?;
        let old = number.checked_sub(KEPT_OUTAGES);
        old.map_or(Ok(()), |old| store.delete::<Outage>(old..=old))
    })
}
