//! When the next page is due, and so when to give up on a source.
//!
//! A timer that every page resets would let a replica fall ever further behind by sending each page
//! just in time. The deadline therefore follows the round of the newest page, not its arrival. The
//! phone's clock may be wrong, so its error is learnt. That falls with any page that would be from the
//! future, and rises only when a majority has nothing newer.
//!
//! That error also takes in any lag that all sources share. It is good for deadlines, but only the
//! replicas' own clocks can show that the phone's is fast.

use std::ops::RangeInclusive;

use lantern_protocol::{Directory, Header, Shard};

use crate::buffered::Lead;

/// How late a page may be. One lost round of 2 s must not send a whole shard's phones elsewhere.
const GRACE_MS: i64 = 2500;
/// The keeper is told the time again when the clock's error has changed by this much, and no more often.
pub(in crate::reader) const RETELL_MS: u64 = 2000;

/// A page's place on the federation's clock.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::reader) struct Schedule {
    offers_ms: i64,
    /// From its round's offers until it usually has come.
    lag_ms: i64,
    /// Until the next page.
    gap_ms: i64,
}

#[derive(Default)]
pub(in crate::reader) struct Timetable {
    /// The newest page seen since the run began or the shard was repaired.
    header: Option<Header>,
    newest: Option<Schedule>,
    /// When it came.
    seen_ms: u64,
    /// Of the phone's clock over the federation's.
    ahead_ms: i64,
    /// The error that the keeper was last told of, and when.
    told: Option<(i64, u64)>,
    /// That error was in doubt, so the keeper was not told after all.
    is_in_doubt: bool,
    /// The errors that fit the newest page of a majority, when one was last asked.
    by_majority: Option<RangeInclusive<i64>>,
    /// The most that the clocks of that majority allow.
    most_ahead_ms: Option<i64>,
    /// If not, a relay that lags by as much as the clock is slow would seem to be on time.
    trusts_clock: bool,
    /// The federation's time when the run began, as earlier runs since the last restart knew it, or 0.
    known_ms: u64,
    /// A time that has come, whatever the phone's clock says.
    past_ms: Option<u64>,
    has_date: bool,
}

impl Schedule {
    pub fn of(directory: &Directory, shard: Shard, page: &Header) -> Self {
        Self {
            offers_ms: signed(directory.offer_time_ms(shard, page.round)),
            lag_ms: directory.settings.page_lag_ms().into(),
            gap_ms: signed(directory.settings.page_gap_ms()),
        }
    }

    /// Whether this can be a healthy shard's newest page at `now_ms`.
    pub fn fits(self, now_ms: u64) -> bool {
        (-GRACE_MS..self.gap_ms + self.lag_ms + GRACE_MS).contains(&self.age_ms(now_ms))
    }

    pub fn age_ms(self, now_ms: u64) -> i64 {
        signed(now_ms) - self.offers_ms
    }
}

impl Timetable {
    pub fn new(trusts_clock: bool, known_ms: u64, past_ms: Option<u64>) -> Self {
        Self {
            trusts_clock,
            known_ms,
            past_ms,
            ..Self::default()
        }
    }

    /// Void pages may have been from the future, so the time is learnt again.
    pub fn forget_pages(&mut self, began_ms: u64, past_ms: Option<u64>) {
        *self = Self {
            has_date: self.has_date,
            ..Self::new(self.trusts_clock, self.known_ms.min(began_ms), past_ms)
        };
    }

    pub fn newest(&self) -> Option<Header> {
        self.header
    }

    pub fn trusts_clock(&self) -> bool {
        self.trusts_clock
    }

    pub fn trust_clock(&mut self) {
        self.trusts_clock = true;
    }

    pub fn known_ms(&self) -> u64 {
        self.known_ms
    }

    /// The earliest that the time can be. Until a page has shown it, the phone's clock could be anything.
    pub fn earliest_ms(&self, now_ms: u64) -> u64 {
        (self.past_ms.filter(|_| !self.has_told())).unwrap_or(self.federation_ms(now_ms))
    }

    /// The time by a source's clock, if it is the first to have dated an answer.
    pub fn first_date_ms(&mut self, lead: Lead, now_ms: u64) -> Option<u64> {
        (!std::mem::replace(&mut self.has_date, true))
            .then(|| now_ms.saturating_add_signed(-lead.most_ms))
    }

    pub fn set_error(&mut self, ahead_ms: i64) {
        self.ahead_ms = ahead_ms;
    }

    pub fn federation_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_add_signed(-self.ahead_ms)
    }

    /// The same, less any lag that was taken for the clock's error.
    pub fn proven_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_add_signed(-self.ahead_ms.min(self.most_ahead_ms.unwrap_or(i64::MAX)))
    }

    /// Notes a page newer than any before. Returns whether it came on time.
    pub fn saw_page(&mut self, header: Header, page: Schedule, now_ms: u64) -> bool {
        // The shard's clocks were ahead, and may be all that made the phone's seem slow.
        if let Some(back_ms @ 1..) = self.newest.map(|it| it.offers_ms - page.offers_ms) {
            self.ahead_ms = page.age_ms(now_ms) - page.lag_ms;
            self.known_ms = self.known_ms.saturating_add_signed(-back_ms);
            (self.told, self.by_majority, self.most_ahead_ms) = Default::default();
        }
        (self.header, self.newest, self.seen_ms) = (Some(header), Some(page), now_ms);
        self.ahead_ms = self.ahead_ms.min(page.age_ms(now_ms));
        now_ms < self.overdue_ms()
    }

    /// For when a majority has no newer page. If the newest seemed late, the clock must be fast.
    pub fn excuse_newest_page(&mut self) {
        let excuse_ms = self
            .newest
            .map(|page| page.age_ms(self.seen_ms) - page.lag_ms);
        self.ahead_ms = self.ahead_ms.max(excuse_ms.unwrap_or(i64::MIN));
    }

    /// Whether the error is one that a stalled shard or a full link would also explain.
    pub fn seems_fast(&self) -> bool {
        self.ahead_ms > GRACE_MS
    }

    pub fn saw_majority(&mut self, newest: Schedule, seen_ms: u64, leads: &[Lead]) {
        let surely_ahead = leads.iter().filter(|it| it.least_ms > GRACE_MS);
        let is_fast = surely_ahead.count() > leads.len() / 2;
        let most_ms = leads.iter().map(|it| it.most_ms).max();
        self.most_ahead_ms = most_ms.map(|ms| if is_fast { ms } else { 0 });
        let most_ms = newest.age_ms(seen_ms) + GRACE_MS;
        self.by_majority = Some(most_ms - newest.gap_ms - newest.lag_ms - 2 * GRACE_MS..=most_ms);
    }

    /// Whether a source's lag cannot be what the error is made of.
    pub fn is_borne_out(&self) -> bool {
        !self.seems_fast() || (self.by_majority.iter()).any(|it| it.contains(&self.ahead_ms))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    pub fn has_told(&self) -> bool {
        self.told.is_some()
    }

    /// Whether the keeper should be told the time now. It is taken to be.
    pub fn tell(&mut self, now_ms: u64, is_sure: bool) -> bool {
        let was_in_doubt = std::mem::replace(&mut self.is_in_doubt, !is_sure);
        let is_news = was_in_doubt
            || self.told.is_none_or(|(ahead_ms, at_ms)| {
                ahead_ms.abs_diff(self.ahead_ms) > RETELL_MS && now_ms >= at_ms + RETELL_MS
            });
        if is_news {
            self.told = Some((self.ahead_ms, now_ms));
        }
        is_news
    }

    /// When the next page would usually have come, on the phone's clock.
    pub fn due_ms(&self) -> u64 {
        let due_ms = |page: Schedule| page.offers_ms + page.gap_ms + page.lag_ms + self.ahead_ms;
        self.newest.map_or(0, due_ms).max(0) as u64
    }

    /// When the next page is too late.
    pub fn overdue_ms(&self) -> u64 {
        self.due_ms() + GRACE_MS as u64
    }
}

/// Leaves room for the sums above, whatever round a page claims.
fn signed(ms: u64) -> i64 {
    ms.min(1 << 60) as i64
}
