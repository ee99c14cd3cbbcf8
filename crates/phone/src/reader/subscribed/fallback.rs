//! Encrypted reads for a member who reads lightly, while too few replicas can answer her shares.
//!
//! They need only two, and trust none for privacy. But they take five times the data, so they stop at what
//! her word covers for the day. All of it is paid for first, since the phone may be killed before it could count.

use lantern_subscription::encrypted::Cost;

use super::line::Lines;
use super::patience::PATIENT_MS;
use super::pipe::URGENT_PAGES;
use crate::reader::reading::Reading;
use lantern_protocol::DAY_MS;

/// She pays for so many new pages at a time, which is also the most that one wake-up brings.
const STEP_PAGES: u64 = URGENT_PAGES;

pub(super) struct Fallback {
    /// What a page takes, with its share of the audits.
    page_bytes: u64,
    /// What has been paid for, and has not come.
    credit_bytes: u64,
    asks_ms: u64,
}

impl Fallback {
    /// `None` if whole pages take no more, or if her spare data is gone.
    pub fn begin(reading: &mut Reading) -> Option<Self> {
        let in_force = reading.in_force();
        let cost = Cost::of(in_force, reading.setup.choices.followed.len())?;
        let mut fallback = Self {
            page_bytes: (cost.bytes_a_day * in_force.settings.page_gap_ms()).div_ceil(DAY_MS),
            credit_bytes: 0,
            asks_ms: reading.now_ms() + PATIENT_MS / 2,
        };
        (!cost.reads_whole && fallback.cover(reading, 0)).then_some(fallback)
    }

    /// How many pages of the backlog may be on their way.
    pub fn room(&self, reading: &Reading) -> u64 {
        ((self.credit_bytes + reading.spare_bytes()) / self.page_bytes).saturating_sub(STEP_PAGES)
    }

    /// Pays for so many of those, and for the next new pages. Returns false if it cannot.
    pub fn cover(&mut self, reading: &mut Reading, fetched: u64) -> bool {
        let lacking = ((fetched + STEP_PAGES) * self.page_bytes).saturating_sub(self.credit_bytes);
        if lacking == 0 {
            return true;
        } else if lacking > reading.spare_bytes() {
            return false;
        }
        let bytes = (lacking + STEP_PAGES * self.page_bytes).min(reading.spare_bytes());
        reading.spend(bytes);
        self.credit_bytes += bytes;
        true
    }

    pub fn count_page(&mut self) {
        self.count(self.page_bytes);
    }

    pub fn count(&mut self, bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
    }

    /// Whether some front offers so many keys again.
    pub fn is_needless(&mut self, reading: &Reading, lines: &mut Lines, shares: usize) -> bool {
        if reading.clock.has_come(self.asks_ms) {
            self.asks_ms = reading.now_ms() + PATIENT_MS / 2;
            (lines.open.values_mut()).for_each(|it| it.ask_for_keys(reading.now_ms()));
        }
        lines.open.values().any(|it| it.keys.len() >= shares)
    }

    pub fn end(self, reading: &mut Reading) {
        reading.refund(self.credit_bytes);
    }
}
