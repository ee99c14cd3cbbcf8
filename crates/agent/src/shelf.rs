//! Where the desk leaves finished parcels for the next offer: the only way that anything real
//! reaches the wire.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use lantern_notification::{DraftId, Priority};
use lantern_protocol::{Batch, ColumnHash, Round, Settings, Shard};
use lantern_round::Slot;
use parking_lot::{Mutex, MutexGuard};

use crate::odds::Odds;

/// The desk holds a shelf only to move a few pointers, but it can lose its core while it does.
const PATIENCE: Duration = Duration::from_millis(5);

/// The masked columns of one parcel. These bytes are offered at most once.
#[cfg_attr(test, derive(Clone))]
pub struct Prepared {
    pub batch: Batch,
    /// Which set of packers drafted it. Drafts mean nothing to any other.
    pub generation: u64,
    pub priority: Priority,
    /// Its lane's, once it has left the shelf.
    pub slot: Option<Slot>,
    pub columns: Vec<u8>,
    /// For each bucket of the batch, the column's hash and what it carries, if it is not filler.
    pub contents: Vec<(ColumnHash, Option<DraftId>)>,
}

/// All that one shard's offer reads, so that what it holds back says nothing of any other shard.
#[derive(Default)]
pub struct Rack {
    /// For each batch, parcels in the order in which they should go.
    pub shelves: Vec<Vec<Prepared>>,
    pub odds: Odds,
}

pub struct Shelves {
    /// For each shard.
    racks: Vec<Mutex<Rack>>,
    /// Under a budget, units that the ledger has paid for and the wire has yet to collect.
    pub claims: AtomicU64,
}

impl Shelves {
    pub fn new(settings: &Settings) -> Self {
        Self {
            racks: settings.all_shards().map(|_| Mutex::default()).collect(),
            claims: AtomicU64::new(0),
        }
    }

    pub fn lock(&self, shard: Shard) -> MutexGuard<'_, Rack> {
        self.racks[usize::from(shard.0)].lock()
    }

    /// The parcels for an invite's `slots`, or none if the desk is in the way.
    pub fn take(&self, shard: Shard, round: Round, slots: &[Vec<Slot>]) -> Vec<Prepared> {
        let Some(mut rack) = self.racks[usize::from(shard.0)].try_lock_for(PATIENCE) else {
            return Vec::new();
        };
        let Rack { shelves, odds } = &mut *rack;
        let limit = |shelf: &[Prepared]| odds.limit(shelf.first()?.batch, round);
        let shelves = shelves.iter_mut().zip(slots);
        shelves
            .flat_map(|(shelf, slots)| deal(limit(shelf), slots, shelf))
            .collect()
    }
}

/// Takes a parcel for each of the first lanes, except a bulk one whose slot is over the limit.
fn deal(limit: Option<u32>, slots: &[Slot], shelf: &mut Vec<Prepared>) -> Vec<Prepared> {
    let is_hopeless = |slot: Slot| limit.is_some_and(|limit| u32::from(slot.number()) > limit);
    let lanes = shelf.iter().zip(slots);
    let mut values: Vec<(bool, Slot)> = lanes
        .map(|(parcel, slot)| (parcel.priority != Priority::Express, *slot))
        .filter(|(bulk, slot)| !(*bulk && is_hopeless(*slot)))
        .collect();
    // Sorting keeps the set of values that the lanes have, and lets earlier parcels win first.
    values.sort_unstable_by_key(|(bulk, slot)| (*bulk, slot.number()));
    let parcels = shelf.drain(..values.len()).zip(values);
    parcels
        .map(|(parcel, (_, slot))| Prepared {
            slot: Some(slot),
            ..parcel
        })
        .collect()
}
