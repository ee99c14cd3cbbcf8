//! Who may have an alert that no receipt has saved for her, so that a correction goes to no others.
//!
//! [`Stored::unsure`] is written before any column that could show her the alert is offered, so after a
//! crash it has everyone. It is written generously, and memory knows better: when the alert ends,
//! or the agent stops, it is narrowed to those whose offers were published or are unanswered.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use roaring::RoaringBitmap;

use super::stored::Stored;

/// After this many rounds' receipts, a correction stops waiting for a stalled shard and goes to all
/// who may have the original. While no receipts come it could not go anyway.
const LONGEST_ROUNDS: u64 = 10;

#[derive(Default)]
pub struct Doubts {
    /// For each alert, those of whom no receipt will say that they lack it.
    pub(super) lasting: HashMap<u32, RoaringBitmap>,
    /// The alerts for which that is everyone. A mailing has too many for an entry each.
    pub(super) wholly_lasting: RoaringBitmap,
    /// For each alert, those who have been queued in a cohort since the start.
    pub(super) keyed: HashMap<u32, RoaringBitmap>,
    /// The open alerts that have been written ahead since the start.
    pub(super) written_ahead: RoaringBitmap,
    /// Alerts that have ended and may have offers unanswered, and the count of receipts at their end.
    pub(super) settling: BTreeMap<u32, u64>,
    /// Corrections that are due, and wait for the next poll.
    pub waiting: RoaringBitmap,
    pub(super) receipts: u64,
    pub(super) polled: Option<Instant>,
}

impl Doubts {
    /// No receipt will clear those whom the row names, as after a restart.
    pub fn handle_forgotten(&mut self, number: u32, alert: &Stored) {
        if alert.unsure() == alert.unsaved() {
            self.wholly_lasting.insert(number);
        } else if !alert.unsure().is_empty() {
            self.handle_lasting(number, alert.unsure());
        }
    }

    pub fn handle_lasting(&mut self, number: u32, people: &RoaringBitmap) {
        if !people.is_empty() {
            *self.lasting.entry(number).or_default() |= people;
        }
    }

    /// Those of `people` of whom no receipt will say that they lack it.
    pub fn lasting_among(&self, number: u32, people: RoaringBitmap) -> RoaringBitmap {
        match self.wholly_lasting.contains(number) {
            true => people,
            false => people & self.lasting.get(&number).unwrap_or(&RoaringBitmap::new()),
        }
    }

    pub fn handle_cohorts(&mut self, number: u32, members: RoaringBitmap) {
        if !members.is_empty() {
            *self.keyed.entry(number).or_default() |= members;
        }
    }

    pub fn handle_end(&mut self, number: u32, alert: &Stored) {
        self.written_ahead.remove(number);
        match alert.unsure().is_empty() {
            true => self.forget(number),
            false => _ = self.settling.insert(number, self.receipts),
        }
        self.polled = None;
    }

    /// It is queued again, so its row is no longer to be narrowed.
    pub fn handle_reopened(&mut self, number: u32, alert: &Stored) {
        self.settling.remove(&number);
        self.waiting.clear();
        self.handle_forgotten(number, alert);
    }

    pub fn handle_receipt(&mut self) {
        self.receipts += 1;
    }

    /// Whether a correction of this alert should wait.
    pub fn is_settling(&self, number: u32, shards: u16) -> bool {
        let is_recent = |ended: &u64| self.receipts < ended + LONGEST_ROUNDS * u64::from(shards);
        self.settling.get(&number).is_some_and(is_recent)
    }

    pub fn is_due(&self, round: Duration, now: Instant) -> bool {
        !self.settling.is_empty() && self.polled.is_none_or(|at| at + round / 8 <= now)
    }

    /// Receipts were heard and not written down, so every row stays as wide as it is.
    pub fn handle_lost_receipts(&mut self, open: &RoaringBitmap) {
        self.wholly_lasting |= open;
        self.settling.clear();
        self.waiting.clear();
    }

    pub fn forget(&mut self, number: u32) {
        self.settling.remove(&number);
        self.lasting.remove(&number);
        self.keyed.remove(&number);
        self.wholly_lasting.remove(number);
    }
}
