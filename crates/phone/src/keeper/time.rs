//! What time the keeper takes it to be. The phone's clock may be wrong, and its time since boot drifts.

use super::event::Event;
use super::state::State;
use crate::chain::VerifiedPage;
use crate::clock::Moment;

/// A clock that is out by less than this is taken to be right.
pub(super) const CLOCK_TOLERANCE_MS: u64 = 10_000;
/// A clock that is slower than this could hide a relay that lags by enough to matter.
const TRUSTED_SLOW_MS: u64 = 2000;
/// 200 parts in a million, which is more than a crystal is off by.
const MS_FOR_EACH_OF_DRIFT: u64 = 5000;

impl State {
    pub(super) fn learn_time(&mut self, federation_ms: u64, now: Moment) -> Option<Event> {
        (self.record.time, self.unsaved) = (Some((federation_ms, now)), true);
        self.run.has_time = true;
        self.doubt_blocks_after(federation_ms);
        self.inbox.learn_time(federation_ms);
        (self.clock_ahead_ms(now)).map(|ahead_ms| Event::WrongClock { ahead_ms })
    }

    fn doubt_blocks_after(&mut self, time_ms: u64) {
        (self.member.enrolments.iter_mut()).for_each(|it| it.blocks.doubt_after(time_ms));
    }

    /// A page that is dated before one with a lower number shows that the shard's clocks were ahead.
    pub(super) fn note_newest(&mut self, page: &VerifiedPage, now: Moment) {
        let (next, page_ms) = (page.header().number.next(), page.time_ms());
        let passed = (self.progress.cursor.map(|it| it.next)).zip(self.progress.as_of_ms);
        if let Some((_, last_ms)) = passed.filter(|it| it.0 == page.header().number) {
            let (number, now_ms) = (page.header().number, self.time_ms(now));
            (self.breaks).note(number, [last_ms, page_ms], &self.directories, now_ms);
            if page_ms < last_ms {
                self.doubt_blocks_after(page_ms);
            }
        }
        let last = self.run.furthest.max(passed);
        self.run.furthest = last.max(Some((next, page_ms)));
        if last.is_some_and(|(last, last_ms)| last < next && last_ms > page_ms) {
            self.go_back_in_time(page_ms, now);
            self.run.newest_ms = Some(page_ms);
        }
    }

    /// A time that is ahead of the clock may stem from pages of the future. The reader tells it again.
    pub(super) fn go_back_in_time(&mut self, to_ms: u64, now: Moment) {
        // They may also have given the time at which she blocked or unblocked, or an alert came.
        self.doubt_blocks_after(to_ms);
        self.inbox.note_all_got_by(to_ms.max(now.wall_ms));
        self.run.newest_ms = None;
        if self.time_ms(now) > now.wall_ms {
            (self.record.time, self.run.has_time) = (None, false);
        }
    }

    /// Goes back to the clock, less its known error, if a new page still fits that and uptime has gained on it.
    /// The reader tells the time again too late for that, and behind a cache never.
    pub(super) fn undo_drift(&mut self, page_ms: u64, now: Moment) {
        let clock_ms = self.corrected_clock_ms(now);
        // That error takes in the delay of the page that showed it, and this one may have been quicker.
        let fits = (page_ms.saturating_sub(TRUSTED_SLOW_MS)..page_ms + CLOCK_TOLERANCE_MS)
            .contains(&clock_ms);
        let clock_ms = clock_ms.max(page_ms);
        let may_be_drift = TRUSTED_SLOW_MS..CLOCK_TOLERANCE_MS + self.drift_ms(now);
        let gain_ms = (self.known_time_ms(now).unwrap_or(0)).saturating_sub(clock_ms);
        if self.run.level && fits && may_be_drift.contains(&gain_ms) {
            (self.record.time, self.unsaved) = (Some((clock_ms, now)), true);
        }
    }

    /// The clock, less the error that it had when the time was last learnt.
    pub(super) fn corrected_clock_ms(&self, now: Moment) -> u64 {
        match self.record.time.filter(|_| !self.was_clock_right()) {
            Some((then_ms, then)) => (now.wall_ms + then_ms).saturating_sub(then.wall_ms),
            None => now.wall_ms,
        }
    }

    /// The federation's time, unless no page has shown it since the phone was last restarted.
    pub(super) fn known_time_ms(&self, now: Moment) -> Option<u64> {
        let (then_ms, then) = self.record.time?;
        Some(then_ms + now.since(then)?)
    }

    /// The earliest that that time can be. Uptime drifts, and the clock may be right unless it was
    /// wrong then and has not been set since.
    pub(super) fn earliest_time_ms(&self, now: Moment) -> Option<u64> {
        let ((then_ms, then), known_ms) = (self.record.time?, self.known_time_ms(now)?);
        let (unset_ms, drift_ms) = (then.wall_ms + (known_ms - then_ms), self.drift_ms(now));
        let is_set = unset_ms.abs_diff(now.wall_ms) >= CLOCK_TOLERANCE_MS + drift_ms;
        Some(match (self.was_clock_right(), is_set) {
            (true, _) if now.wall_ms < known_ms + CLOCK_TOLERANCE_MS => known_ms.min(now.wall_ms),
            (_, true) => (known_ms - drift_ms).min(now.wall_ms),
            (_, false) => known_ms - drift_ms,
        })
    }

    /// The latest that it can be, as far as the phone can tell. Uptime may have stood still.
    pub(super) fn latest_time_ms(&self, now: Moment) -> u64 {
        match self.known_time_ms(now) {
            Some(known_ms) if self.was_clock_right() => known_ms.max(now.wall_ms),
            known_ms => known_ms.unwrap_or(now.wall_ms),
        }
    }

    /// A time that has surely come, whatever the phone's clock says.
    pub(super) fn sure_time_ms(&self, now: Moment) -> u64 {
        (self.earliest_time_ms(now).max(self.progress.as_of_ms)).unwrap_or(0)
    }

    /// The same, for what loses alerts if it is too late. The relays' clocks may be ahead together.
    pub(super) fn reached_time_ms(&self, now: Moment) -> u64 {
        (self
            .sure_time_ms(now)
            .max(self.restarted_time_ms(now).unwrap_or(0)))
        .min(now.wall_ms)
    }

    /// After a restart, the last page's time and the uptime since. Nothing shows how long the phone was off.
    fn restarted_time_ms(&self, now: Moment) -> Option<u64> {
        let (page_ms, then) = (self.progress.as_of_ms?, self.progress.moved);
        let passed_ms = now.at_least_since(then);
        (now.since(then).is_none()).then(|| page_ms + passed_ms - passed_ms / MS_FOR_EACH_OF_DRIFT)
    }

    /// The federation's time if the phone's clock is known to be wrong, and else that clock's.
    pub fn time_ms(&self, now: Moment) -> u64 {
        let is_far_off = |ms: &u64| ms.abs_diff(now.wall_ms) >= CLOCK_TOLERANCE_MS;
        (self.known_time_ms(now).filter(is_far_off)).unwrap_or(now.wall_ms)
    }

    /// The time by which an alert is announced. A run finds some before it is told the time.
    /// Unless both of the phone's clocks agree, the time is then in doubt. The newest page may be
    /// stale, and any one clock wrong, so it goes past that page only as far as the phone's clock and
    /// the source's both have.
    pub(super) fn announcing_time_ms(&self, now: Moment) -> u64 {
        let agree = self.known_time_ms(now).is_some() && self.clock_ahead_ms(now).is_none();
        let by_page_ms = (self.run.newest_ms).filter(|_| !self.run.has_time && !agree);
        let by_source_ms = (self.run.dated).and_then(|(ms, then)| Some(ms + now.since(then)?));
        let by_both_ms = by_source_ms.unwrap_or(0).min(self.time_ms(now));
        by_page_ms.map_or(self.time_ms(now), |ms| ms.max(by_both_ms))
    }

    pub(super) fn trusts_clock(&self, now: Moment) -> bool {
        (self.known_time_ms(now)).is_some_and(|ms| ms <= now.wall_ms + TRUSTED_SLOW_MS)
    }

    pub fn clock_ahead_ms(&self, now: Moment) -> Option<i64> {
        Some(now.wall_ms as i64 - self.time_ms(now) as i64).filter(|ms| *ms != 0)
    }

    /// When the time was last learnt.
    fn was_clock_right(&self) -> bool {
        (self.record.time).is_some_and(|(ms, then)| ms.abs_diff(then.wall_ms) < CLOCK_TOLERANCE_MS)
    }

    /// The most that uptime can have gained since then.
    fn drift_ms(&self, now: Moment) -> u64 {
        let since_ms = self.record.time.and_then(|(_, then)| now.since(then));
        since_ms.unwrap_or(0) / MS_FOR_EACH_OF_DRIFT
    }
}
