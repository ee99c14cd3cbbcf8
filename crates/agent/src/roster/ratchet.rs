//! The daily pass that erases old days' keys, and binds pairs to a new device.
//!
//! A pair's keys follow its own shard's receipts. Only a repair takes that shard's time back, and
//! begins an era with other keys, so no key that is erased is needed again.

use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use lantern_notification::{Era, RATCHET_MS};
use lantern_protocol::{Bucket, Directories, Shard};
use lantern_sending::Outcome;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::floors::{Floors, TooSoon};
use super::index::Roster;
use super::{rows, told};
use crate::error::Result;
use crate::store::{Store, row, unless_damaged};
use crate::threads;

/// Pairs that one step looks at.
const SLICE: usize = 500;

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

/// The start of the latest day to which a pass moved pairs before record format 4.
#[derive(Default, Serialize, Deserialize)]
struct ErasedEarly(u64);

row!(ErasedEarly, Ratchet);

impl Ratchet {
    pub fn load(store: &Store) -> Result<Self> {
        Ok(Self {
            floors: Floors::default(),
            risen_ms: 0,
            due: BTreeSet::new(),
            pass: None,
            early: store.sound_or_default(0)?,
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
    ) -> Result<bool> {
        let (first, buckets) =
            (self.pass.take()).unwrap_or_else(|| (0, std::mem::take(&mut self.due)));
        if self.is_unsaved {
            store.put(0, &self.early)?;
            self.is_unsaved = false;
        }
        let end = roster.end().min(first + threads::slice(SLICE) as u32);
        let mut moved = Vec::new();
        for number in roster.enrolled().range(first..end) {
            if let Some(bucket) = roster.bucket(number).filter(|it| buckets.contains(it))
                && let Some(old) = roster.pair(number)
            {
                let mut pair = old.clone();
                self.floors.apply(bucket, &mut pair);
                let bound = pair.bind_as_organizer(device);
                bound.expect("enrolment refuses member keys of small order");
                // One damaged row must not fail the edit of the rest.
                if pair != *old && unless_damaged(rows::pair(store, number))?.is_some() {
                    moved.push((number, pair));
                }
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
