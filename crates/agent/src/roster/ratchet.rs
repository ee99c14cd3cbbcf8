//! The daily pass that erases old days' keys, and binds pairs to a new device.
//!
//! A pair's keys follow its own shard's receipts. Only a repair takes that shard's time back, and
//! begins an era with other keys, so no key that is erased is needed again.

use std::collections::{BTreeMap, BTreeSet};

use ed25519_dalek::SigningKey;
use lantern_notification::{Era, Pair, RATCHET_MS};
use lantern_protocol::{Bucket, Directories, Shard};
use lantern_sending::Outcome;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::index::Roster;
use super::{rows, told};
use crate::error::Error;
use crate::store::{Row, Store, Table, unless_damaged};

/// Pairs that one step looks at.
const SLICE: u32 = 500;

pub struct Ratchet {
    pub floors: Floors,
    /// When the latest floor rose.
    risen_ms: u64,
    /// The buckets whose floors have risen since the last pass began.
    due: BTreeSet<Bucket>,
    /// The next person and the buckets, while a pass is under way.
    pass: Option<(u32, BTreeSet<Bucket>)>,
    early: ErasedEarly,
    is_unsaved: bool,
}

/// The earliest keys that each bucket keeps, once a receipt has shown them.
#[derive(Clone, Default)]
pub struct Floors {
    /// The era, and the start of yesterday, which is as early as a new pair begins.
    of: BTreeMap<Bucket, (Era, u64)>,
    too_soon: Option<TooSoon>,
}

/// The start of the latest day to which a pass moved pairs before record format 4.
#[derive(Default, Serialize, Deserialize)]
struct ErasedEarly(u64);

impl Row for ErasedEarly {
    const TABLE: Table = Table::Ratchet;
}

/// Before the upgrade, clocks that were over a year ahead had pairs moved past what the eras start from.
#[derive(Clone, Copy, PartialEq)]
pub struct TooSoon {
    horizon_ms: u64,
    moved_to_ms: u64,
}

impl TooSoon {
    /// Whether her phone is unable to open what is sealed for this pair. It never enters an era.
    pub fn strands(self, pair: &Pair) -> bool {
        pair.is_early() && (self.horizon_ms + 1..=self.moved_to_ms).contains(&pair.first_day_ms())
    }
}

impl Floors {
    /// Erases the pair's keys that lie below its bucket's floor. Returns whether it had any.
    pub fn apply(&self, bucket: Bucket, pair: &mut Pair) -> bool {
        !self.too_soon.is_some_and(|it| it.strands(pair)) && self.apply_to_new(bucket, pair)
    }

    /// The same for a pair that no pass has moved.
    pub fn apply_to_new(&self, bucket: Bucket, pair: &mut Pair) -> bool {
        let floor = self.of.get(&bucket);
        let floor = floor.filter(|(era, from_ms)| pair.has_keys_before(*era, *from_ms));
        floor
            .inspect(|(era, from_ms)| pair.forget_before(*era, *from_ms))
            .is_some()
    }

    pub fn time_ms(&self, bucket: Bucket) -> Option<u64> {
        self.of.get(&bucket).map(|(_, from_ms)| *from_ms)
    }
}

impl Ratchet {
    pub fn load(store: &Store) -> Result<Self, Error> {
        Ok(Self {
            floors: Floors::default(),
            risen_ms: 0,
            due: BTreeSet::new(),
            pass: None,
            early: unless_damaged(store.find(0))?.flatten().unwrap_or_default(),
            is_unsaved: false,
        })
    }

    /// Returns the buckets whose floor has risen. Erasing cannot be undone, so it waits for this
    /// machine's clock too.
    pub fn handle_receipt(
        &mut self,
        receipt: &Outcome,
        directories: &Directories,
        now_ms: u64,
    ) -> Vec<Bucket> {
        let settings = &directories.latest().settings;
        let era = Era::of(directories, receipt.directory, receipt.shard);
        let reached_ms = settings.round_start_ms(receipt.round).min(now_ms);
        let floor = (
            era,
            (reached_ms / RATCHET_MS).saturating_sub(1) * RATCHET_MS,
        );
        let buckets = settings.buckets_of(receipt.shard);
        let risen = Vec::from_iter(buckets.filter(|it| self.floors.of.get(it) < Some(&floor)));
        if risen.is_empty() {
            return risen;
        }
        if era == Era::EARLY && floor.1 > self.early.0 {
            (self.early.0, self.is_unsaved) = (floor.1, true);
        }
        self.floors.of.extend(risen.iter().map(|it| (*it, floor)));
        (self.floors.too_soon, self.risen_ms) = (self.too_soon(directories), reached_ms);
        self.due.extend(&risen);
        risen
    }

    pub fn too_soon(&self, directories: &Directories) -> Option<TooSoon> {
        let era = Era::of(directories, directories.latest().version, Shard(0));
        let (horizon_ms, moved_to_ms) = (era.horizon_ms(), self.early.0);
        (era != Era::EARLY && moved_to_ms > horizon_ms).then_some(TooSoon {
            horizon_ms,
            moved_to_ms,
        })
    }

    pub fn is_due(&self) -> bool {
        self.pass.is_some() || !self.due.is_empty()
    }

    /// Returns whether any key was erased. A failure ends the pass.
    pub fn step(
        &mut self,
        roster: &mut Roster,
        store: &Store,
        device: &SigningKey,
    ) -> Result<bool, Error> {
        let (first, buckets) =
            (self.pass.take()).unwrap_or_else(|| (0, std::mem::take(&mut self.due)));
        if self.is_unsaved {
            store.put(0, &self.early)?;
            self.is_unsaved = false;
        }
        let end = roster.end().min(first + SLICE);
        let mut moved = Vec::new();
        for number in roster.enrolled().range(first..end) {
            if let Some(bucket) = roster.bucket(number).filter(|it| buckets.contains(it))
                && let Some(old) = unless_damaged(rows::pair(store, number))?
            {
                let mut pair = old.clone();
                self.floors.apply(bucket, &mut pair);
                let bound = pair.bind_as_organizer(device);
                bound.expect("enrolment refuses member keys of small order");
                moved.extend((pair != old).then_some((number, pair)));
            }
        }
        let mut has_erased = !moved.is_empty();
        if has_erased {
            let mut edit = Edit::new(roster, store);
            for (number, pair) in moved {
                edit.record(number)?.pair = Some(pair);
            }
            edit.commit()?;
        }
        if first == 0 {
            has_erased |= told::age((roster, store), self.risen_ms, &self.floors)?;
        }
        self.pass = (end < roster.end()).then_some((end, buckets));
        Ok(has_erased)
    }
}
