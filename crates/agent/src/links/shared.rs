//! What the links share with the rest of the agent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use lantern_protocol::{Directory, Receipt, Round, Selection, Shard, SignedDirectory};
use lantern_sending::Handoff;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::lease::Lease;
use crate::now_ms;
use crate::status::{Outage, Traffic};

/// A gap in the offers that is longer than this, and than a few of the usual gaps, is an outage.
const OUTAGE_MS: u64 = 10_000;

/// From the links to the worker. If the worker is far behind, any but a directory may be dropped. That
/// costs repeats: a column whose receipt is missed is made again.
pub enum Notice {
    Offered(Shard),
    /// Certified by a majority.
    Receipt(Receipt),
    /// The next version.
    Directory(SignedDirectory),
    Outage(Outage),
}

pub struct Shared {
    pub handoff: Arc<Handoff>,
    /// Under a budget, units that the ledger has paid for and the links have yet to collect.
    pub claims: Arc<AtomicU64>,
    pub traffic: Mutex<Traffic>,
    /// Set once it is known whether links must go through a proxy.
    pub may_dial: AtomicBool,
    /// The round that the lease on disk runs through.
    pub(super) leased_through: AtomicU64,
    pub(super) worker: mpsc::Sender<Notice>,
}

impl Shared {
    pub(super) fn new(
        directory: &Directory,
        lease: Lease,
        handoff: Arc<Handoff>,
        worker: mpsc::Sender<Notice>,
    ) -> Self {
        let traffic = Traffic {
            last_offer_ms: Some(lease.offered_ms).filter(|ms| *ms > 0),
            ..Traffic::new(directory.settings.shards, outage_ms(directory), now_ms())
        };
        Self {
            handoff,
            claims: Arc::default(),
            traffic: traffic.into(),
            may_dial: false.into(),
            leased_through: lease.through.0.into(),
            worker,
        }
    }

    pub(super) fn tell_worker(&self, notice: Notice) {
        let _behind_or_stopping = self.worker.try_send(notice);
    }

    pub(super) fn note_offer(&self, shard: Shard, round: Round, relays: usize, bytes: usize) {
        self.tell_worker(Notice::Offered(shard));
        let (mut traffic, to_ms) = (self.traffic.lock(), now_ms());
        count(&mut traffic.offer_sizes, bytes);
        traffic.shards[usize::from(shard.0)].note_offer(round, relays, to_ms);
        if let Some(outage) = traffic.note_offer(to_ms) {
            self.tell_worker(Notice::Outage(outage));
        }
    }
}

pub(super) fn outage_ms(directory: &Directory) -> u64 {
    let settings = &directory.settings;
    let fewest_columns = settings
        .budget
        .map_or(settings.pace, |budget| budget.floor_columns(settings));
    let pages_between_offers = match directory.selection() {
        Selection::Committee => 1,
        Selection::Rota => directory.slots().div_ceil(fewest_columns.max(1).into()),
    };
    OUTAGE_MS.max((pages_between_offers as u64 + 2) * settings.page_gap_ms())
}

pub(super) fn count<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K) {
    *counts.entry(key).or_default() += 1;
}
