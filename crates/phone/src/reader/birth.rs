//! Where a new phone begins to read. Its clocks may be wrong, so that rests on a certified page.

use std::ops::RangeInclusive;

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Header, PageNumber};

use super::reading::Reading;

/// A phone that claims to be this much older than its keys had no clock set.
const UNSET_CLOCK_MS: u64 = 30 * 86_400_000;

/// When the phone was set up, as [`crate::report::Start`] has it.
pub(super) struct Birth {
    pub age_ms: RangeInclusive<u64>,
    pub created_ms: u64,
    pub aged_ms: u64,
    pub first_day_ms: Option<u64>,
}

impl Birth {
    /// A time early enough for a new phone to see everything since it was set up. Where its clocks leave
    /// that in doubt, the first day of its keys decides.
    pub fn since_ms(&self, reading: &Reading, newest: &Header) -> u64 {
        let newest_ms = reading.time_ms(newest);
        // Nothing tells a clock that was always slow from one that stood still with the other.
        let slow_ms =
            (reading.timetable.federation_ms(reading.now_ms())).saturating_sub(reading.now_ms());
        let waited_ms = reading.setup.began_ms.saturating_sub(self.aged_ms);
        let oldest_ms = self.age_ms.end().saturating_add(slow_ms + waited_ms);
        let age_ms =
            (self.keys_age_ms(reading, newest_ms, slow_ms)).clamp(*self.age_ms.start(), oldest_ms);
        let back_ms = age_ms + (reading.now_ms() - reading.setup.began_ms);
        newest_ms.saturating_sub(back_ms)
    }

    /// The first day of the keys is by the organizer's clock. If that was fast, they open earlier days too.
    /// The phone's own is taken to have been as slow as it is now, unless it has gone back since, or
    /// the keys are too new to be right.
    fn keys_age_ms(&self, reading: &Reading, newest_ms: u64, slow_ms: u64) -> u64 {
        let Some(first_day_ms) = self.first_day_ms else {
            return 0;
        };
        let keys_ms = newest_ms.saturating_sub(first_day_ms);
        let was_slow = keys_ms >= RATCHET_MS && self.created_ms <= reading.setup.began_ms;
        let created_ms = newest_ms.saturating_sub(self.created_ms + slow_ms * u64::from(was_slow));
        match created_ms <= keys_ms + UNSET_CLOCK_MS {
            true => keys_ms.max(created_ms),
            false => keys_ms,
        }
    }
}

/// The page before the one of `since_ms`, if pages have come as `later` did. They may have come faster,
/// whatever the directory planned, so only the page itself can bear this out.
pub(super) fn count_back(reading: &Reading, later: &Header, since_ms: u64) -> PageNumber {
    let settings = &reading.named_by(later).settings;
    let back_ms = reading.time_ms(later).saturating_sub(since_ms);
    let pages = back_ms.div_ceil(settings.page_rounds() * u64::from(settings.round_ms));
    PageNumber(later.number.0.saturating_sub(pages + 1))
}
