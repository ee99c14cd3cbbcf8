//! What time the keeper takes it to be. The phone's clock may be wrong, and its time since boot drifts.

use crate::clock::Moment;

/// A clock that is out by less than this is taken to be right.
pub(super) const CLOCK_TOLERANCE_MS: u64 = 10_000;
/// A clock that is slower than this could hide a relay that lags by enough to matter.
const TRUSTED_SLOW_MS: u64 = 2000;
/// 200 parts in a million, which is more than a crystal is off by.
const MS_FOR_EACH_OF_DRIFT: u64 = 5000;

/// What a run has heard of the time.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    /// Whether the reader has told it the time.
    pub has_time: bool,
    /// The time by a source's clock at that moment.
    pub dated: Option<(u64, Moment)>,
    /// The time of the newest page that has come, in order or not.
    pub newest_ms: Option<u64>,
}

/// All that bears on the time at one moment.
pub(crate) struct Clock {
    pub(super) now: Moment,
    /// The federation's time, and the moment at which it was learnt.
    pub(super) learnt: Option<(u64, Moment)>,
    /// The time of the page before the cursor, and the moment at which that was passed.
    pub(super) page_ms: Option<u64>,
    pub(super) moved: Moment,
    pub(super) run: Heard,
}

impl Clock {
    /// The clock, less its known error, if a new page still fits that and uptime has gained on it.
    /// The reader tells the time again too late for that, and behind a cache never.
    pub fn without_drift_ms(&self, page_ms: u64) -> Option<u64> {
        let clock_ms = self.corrected_clock_ms();
        // That error takes in the delay of the page that showed it, and this one may have been quicker.
        let fits = (page_ms.saturating_sub(TRUSTED_SLOW_MS)..page_ms + CLOCK_TOLERANCE_MS)
            .contains(&clock_ms);
        let clock_ms = clock_ms.max(page_ms);
        let may_be_drift = TRUSTED_SLOW_MS..CLOCK_TOLERANCE_MS + self.drift_ms();
        let gain_ms = (self.known_time_ms().unwrap_or(0)).saturating_sub(clock_ms);
        (fits && may_be_drift.contains(&gain_ms)).then_some(clock_ms)
    }

    /// The clock, less the error that it had when the time was last learnt.
    fn corrected_clock_ms(&self) -> u64 {
        match self.learnt.filter(|_| !self.was_clock_right()) {
            Some((then_ms, then)) => (self.now.wall_ms + then_ms).saturating_sub(then.wall_ms),
            None => self.now.wall_ms,
        }
    }

    /// The federation's time, unless no page has shown it since the phone was last restarted.
    pub fn known_time_ms(&self) -> Option<u64> {
        let (then_ms, then) = self.learnt?;
        Some(then_ms + self.now.since(then)?)
    }

    /// The earliest that that time can be. Uptime drifts, and the clock may be right unless it was
    /// wrong then and has not been set since.
    pub fn earliest_time_ms(&self) -> Option<u64> {
        let ((then_ms, then), known_ms) = (self.learnt?, self.known_time_ms()?);
        let (unset_ms, drift_ms) = (then.wall_ms + (known_ms - then_ms), self.drift_ms());
        let is_set = unset_ms.abs_diff(self.now.wall_ms) >= CLOCK_TOLERANCE_MS + drift_ms;
        Some(match (self.was_clock_right(), is_set) {
            (true, _) if self.now.wall_ms < known_ms + CLOCK_TOLERANCE_MS => {
                known_ms.min(self.now.wall_ms)
            }
            (_, true) => (known_ms - drift_ms).min(self.now.wall_ms),
            (_, false) => known_ms - drift_ms,
        })
    }

    /// A time that has surely come, whatever the phone's clock says.
    fn sure_time_ms(&self) -> u64 {
        (self.earliest_time_ms().max(self.page_ms)).unwrap_or(0)
    }

    /// The same, for what loses alerts if it is too late. The relays' clocks may be ahead together.
    pub fn reached_time_ms(&self) -> u64 {
        let restarted_ms = self.restarted_time_ms().unwrap_or(0);
        self.sure_time_ms().max(restarted_ms).min(self.now.wall_ms)
    }

    /// After a restart, the last page's time and the uptime since. Nothing shows how long the phone was off.
    fn restarted_time_ms(&self) -> Option<u64> {
        let (page_ms, then, now) = (self.page_ms?, self.moved, self.now);
        let passed_ms = now.at_least_since(then);
        (now.since(then).is_none()).then(|| page_ms + passed_ms - passed_ms / MS_FOR_EACH_OF_DRIFT)
    }

    /// The federation's time if the phone's clock is known to be wrong, and else that clock's.
    pub fn time_ms(&self) -> u64 {
        let is_far_off = |ms: &u64| ms.abs_diff(self.now.wall_ms) >= CLOCK_TOLERANCE_MS;
        (self.known_time_ms().filter(is_far_off)).unwrap_or(self.now.wall_ms)
    }

    /// The time by which an alert is announced. A run finds some before it is told the time.
    /// Unless both of the phone's clocks agree, the time is then in doubt. The newest page may be
    /// stale, and any one clock wrong, so it goes past that page only as far as the phone's clock and
    /// the source's both have.
    pub fn announcing_time_ms(&self) -> u64 {
        let agree = self.known_time_ms().is_some() && self.clock_ahead_ms().is_none();
        let by_page_ms = (self.run.newest_ms).filter(|_| !self.run.has_time && !agree);
        let by_source_ms = (self.run.dated).and_then(|(ms, then)| Some(ms + self.now.since(then)?));
        let by_both_ms = by_source_ms.unwrap_or(0).min(self.time_ms());
        by_page_ms.map_or(self.time_ms(), |ms| ms.max(by_both_ms))
    }

    /// When an alert that is read now came, and whether that rests on the phone's clock. Too early a time
    /// would have it deleted before she has seen it.
    pub fn got_ms(&self, published_ms: Option<u64>) -> (u64, bool) {
        let sure_ms = self.sure_time_ms();
        let by_clock_ms = Some(self.corrected_clock_ms())
            .filter(|ms| !self.run.has_time || *ms > sure_ms + CLOCK_TOLERANCE_MS);
        let got_ms = by_clock_ms.max(published_ms).unwrap_or(0);
        (sure_ms.max(got_ms), by_clock_ms.is_some())
    }

    pub fn trusts_clock(&self) -> bool {
        (self.known_time_ms()).is_some_and(|ms| ms <= self.now.wall_ms + TRUSTED_SLOW_MS)
    }

    pub fn clock_ahead_ms(&self) -> Option<i64> {
        Some(self.now.wall_ms as i64 - self.time_ms() as i64).filter(|ms| *ms != 0)
    }

    /// When the time was last learnt.
    fn was_clock_right(&self) -> bool {
        (self.learnt).is_some_and(|(ms, then)| ms.abs_diff(then.wall_ms) < CLOCK_TOLERANCE_MS)
    }

    /// The most that uptime can have gained since then.
    fn drift_ms(&self) -> u64 {
        let since_ms = self.learnt.and_then(|(_, then)| self.now.since(then));
        since_ms.unwrap_or(0) / MS_FOR_EACH_OF_DRIFT
    }
}
