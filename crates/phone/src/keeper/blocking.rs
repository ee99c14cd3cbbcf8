//! Blocking and unblocking, and finding when that was in the federation's time.
//!
//! An alert is skipped only if a block surely held for all the time in which it can have been saved.
//! It is shown as soon as that is in doubt, and skipped only once the phone is up to date.

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Directory, OrganizerId, Round};

use super::blocks::Noted;
use super::enrolment::Enrolment;
use super::inbox::Alert;
use super::member::Member;
use super::state::State;
use super::time::CLOCK_TOLERANCE_MS;
use crate::clock::Moment;
use crate::error::Error;

/// A leader may ask for a page's alerts this late.
const LATE_OFFER_MS: u64 = 2000;
/// Older pages cannot be opened again.
const REMEMBERED_MS: u64 = 2 * RATCHET_MS;

#[derive(PartialEq)]
pub(super) enum Ruling {
    Show,
    Wait,
    Skip,
}

/// The federation's time at a moment, as far as the phone can tell.
#[derive(Clone, Copy)]
struct Present {
    now: Moment,
    earliest_ms: u64,
    latest_ms: u64,
}

impl Present {
    /// A cache may lag.
    fn up_to_wall(self) -> Self {
        Self {
            latest_ms: self.latest_ms.max(self.now.wall_ms),
            ..self
        }
    }

    /// The earliest and the latest time at which she can have given that word.
    fn bounds_ms(self, noted: Noted) -> [u64; 2] {
        let ago = |ms| [self.earliest_ms, self.latest_ms].map(|it| it.saturating_sub(ms));
        let has_run_on = self.now.uptime_ms >= noted.at.uptime_ms;
        if let Some(ms) = self.now.since(noted.at).filter(|_| has_run_on) {
            return ago(ms);
        }
        // Only the wall clock spans a restart. It counts if its error was the same before and after.
        let surely_by_ms = ago(self.now.at_least_since(noted.at))[1].max(noted.unread_ms);
        let by_wall_ms = self.now.wall_ms.checked_sub(noted.at.wall_ms).map(ago);
        let is_borne_out = |[earliest_ms, latest_ms]: &[u64; 2]| {
            noted.unread_ms.max(*earliest_ms) < noted.clock_ms + CLOCK_TOLERANCE_MS
                && noted.clock_ms < latest_ms + CLOCK_TOLERANCE_MS
        };
        by_wall_ms.filter(is_borne_out).unwrap_or([0, surely_by_ms])
    }

    /// What the relays' clocks have gained and lost on the phone's, since they said `then_ms` at her word.
    fn shift_ms(self, noted: Noted, then_ms: u64) -> [u64; 2] {
        let expected_ms = (then_ms + self.now.wall_ms).saturating_sub(noted.at.wall_ms);
        let counts = noted.at != Moment::default()
            && expected_ms.abs_diff(self.earliest_ms) > CLOCK_TOLERANCE_MS;
        [
            (self.earliest_ms, expected_ms),
            (expected_ms, self.earliest_ms),
        ]
        .map(|(one, other)| one.saturating_sub(other) * u64::from(counts))
    }
}

impl Member {
    /// Her pages take alerts until this long after their own time.
    fn offer_phase_ms(&self, directory: &Directory) -> u64 {
        let shard = directory.settings.shard_of(self.bucket(directory));
        let start_ms = directory.settings.round_start_ms(Round(0));
        shard.map_or(0, |it| directory.offer_time_ms(it, Round(0)) - start_ms)
    }

    /// The time by which blocks judge an alert: its page's, or a little later if that took it late.
    pub(super) fn taken_ms(&self, alert: &Alert, directory: &Directory) -> u64 {
        let page_ms = alert.published_ms.unwrap_or(0);
        (alert.sent_ms.saturating_sub(self.offer_phase_ms(directory)))
            .clamp(page_ms, page_ms + LATE_OFFER_MS)
    }
}

impl State {
    /// For the person whom enrolment `only` is for, or for everyone who has joined the organizer.
    pub fn set_blocked_for(
        &mut self,
        id: OrganizerId,
        only: Option<u32>,
        blocked: bool,
        now: Moment,
    ) -> Result<(), Error> {
        let noted = Noted {
            at: now,
            clock_ms: self.corrected_clock_ms(now),
            unread_ms: self.as_of_ms().map_or(0, |ms| ms + 1),
        };
        (self.member).change_blocks(id, only, |blocks| blocks.set(blocked, noted))?;
        self.date_blocks(now);
        Ok(())
    }

    pub fn set_blocked(
        &mut self,
        id: OrganizerId,
        blocked: bool,
        now: Moment,
    ) -> Result<(), Error> {
        self.set_blocked_for(id, None, blocked, now)
    }

    pub(super) fn ruling(&self, alert: &Alert, now: Moment) -> Ruling {
        let Some(blocks) = self.enrolment_of(alert).map(|it| &it.blocks) else {
            return Ruling::Skip;
        };
        if blocks.is_empty() {
            return Ruling::Show;
        }
        let (present, is_up_to_date) = (self.present(now), self.is_up_to_date(now));
        let mut blocks = blocks.clone();
        // The time may never be known. These dates are not kept, so they only make an alert wait or come.
        if let Some(rough) = self.present_by_pages(now).filter(|_| present.is_none()) {
            blocks.date(|noted| {
                // Her clock is probably fast, and by itself would put the block off for as long.
                let [earliest_ms, latest_ms] = self.bounds_ms(rough.up_to_wall(), noted);
                [earliest_ms, latest_ms.min(self.bounds_ms(rough, noted)[1])]
            });
        }
        let dated_ms = self.member.taken_ms(alert, self.directories.latest());
        let now_ms = present.map_or(self.corrected_clock_ms(now), |it| it.latest_ms);
        let future_ms = Some(dated_ms.saturating_sub(now_ms.max(now.wall_ms)))
            .filter(|ms| *ms > CLOCK_TOLERANCE_MS);
        let shift_ms = |noted, ms| present.map_or([0; 2], |it| it.shift_ms(noted, ms));
        let is_after = |noted, start_ms| {
            let [gain_ms, _] = shift_ms(noted, start_ms);
            let ahead_ms = (self.breaks).ahead_ms(alert.page, future_ms.unwrap_or(0), gain_ms);
            start_ms <= dated_ms.saturating_sub(ahead_ms)
        };
        let round_ms = self.directories.latest().settings.round_ms.into();
        let is_before = |noted: Noted, end_ms| {
            let gain_ms = u64::saturating_sub(end_ms, noted.clock_ms);
            let shift_ms = [gain_ms, shift_ms(noted, end_ms)[1]];
            self.breaks
                .latest_ms(alert.page, [dated_ms, round_ms], shift_ms)
                < end_ms
        };
        let is_final = is_up_to_date && present.is_some();
        match blocks.surely_cover(is_after, is_before) {
            true if is_final => Ruling::Skip,
            true => Ruling::Wait,
            // The pages around it will say when it was saved.
            false if future_ms.is_some() && present.is_some() && self.has_backlog() => Ruling::Wait,
            false if blocks.may_cover(dated_ms, |it| self.likeliest_ms(it, now)) => Ruling::Wait,
            false => Ruling::Show,
        }
    }

    /// Of a word that has yet to be dated.
    fn likeliest_ms(&self, noted: Noted, now: Moment) -> u64 {
        if now.uptime_ms < noted.at.uptime_ms && now.wall_ms < noted.at.wall_ms {
            return noted.unread_ms;
        }
        let by_source_ms = (self.run.dated).and_then(|(ms, then)| Some(ms + now.since(then)?));
        let now_ms = (by_source_ms.max(self.run.newest_ms)).unwrap_or(0);
        let by_relays_ms = now.since(noted.at).map(|ms| now_ms.saturating_sub(ms));
        let by_clock_ms = noted.clock_ms.min(self.corrected_clock_ms(now));
        by_clock_ms
            .max(by_relays_ms.unwrap_or(0))
            .max(noted.unread_ms)
    }

    pub(super) fn judge_waiting_alerts(&mut self, now: Moment) {
        self.date_blocks(now);
        for alert in std::mem::take(&mut self.unjudged) {
            let ruling = self.ruling(&alert, now);
            self.unsaved |= ruling != Ruling::Wait;
            if ruling == Ruling::Wait {
                self.unjudged.push(alert);
            } else if ruling == Ruling::Show
                && let Some(alert) = self.member.admit(alert)
            {
                self.add_to_inbox(alert, now);
            }
        }
        if self.unjudged.is_empty() && self.is_up_to_date(now) && !self.must_read_again() {
            let read_ms = self.as_of_ms().unwrap_or(0).min(now.wall_ms);
            let oldest_ms = read_ms.saturating_sub(REMEMBERED_MS);
            (self.member.enrolments.iter_mut()).for_each(|it| it.blocks.forget_before(oldest_ms));
            self.breaks.close(oldest_ms);
        }
    }

    fn has_backlog(&self) -> bool {
        self.run.furthest.map(|it| it.0) > self.next_page()
    }

    /// Until then, a page may yet show that earlier dates were false.
    fn is_up_to_date(&self, now: Moment) -> bool {
        !self.has_backlog() && self.current_for_ms(now) > 0
    }

    fn enrolment_of(&self, alert: &Alert) -> Option<&Enrolment> {
        (self.member.enrolments.iter()).find(|it| it.number == alert.enrolment)
    }

    fn date_blocks(&mut self, now: Moment) {
        let Some(present) = self.present(now) else {
            return;
        };
        for index in 0..self.member.enrolments.len() {
            let mut blocks = std::mem::take(&mut self.member.enrolments[index].blocks);
            self.unsaved |= blocks.date(|noted| self.bounds_ms(present, noted));
            self.member.enrolments[index].blocks = blocks;
        }
    }

    /// The earliest and the latest time of the first page on which that word bears.
    fn bounds_ms(&self, present: Present, noted: Noted) -> [u64; 2] {
        let [earliest_ms, latest_ms] = present.bounds_ms(noted);
        [earliest_ms.saturating_sub(LATE_OFFER_MS), latest_ms]
            .map(|ms| (ms.saturating_sub(self.offer_phase_ms())).max(noted.unread_ms))
    }

    fn offer_phase_ms(&self) -> u64 {
        self.member.offer_phase_ms(self.directories.latest())
    }

    /// Behind a cache the phone may never be told the time. No alert may wait once it is up to date.
    fn present(&self, now: Moment) -> Option<Present> {
        match self.earliest_time_ms(now) {
            Some(earliest_ms) => Some(Present {
                now,
                earliest_ms,
                latest_ms: self.latest_time_ms(now),
            }),
            None => (self.present_by_pages(now))
                .filter(|_| self.current_for_ms(now) > 0)
                .map(Present::up_to_wall),
        }
    }

    fn present_by_pages(&self, now: Moment) -> Option<Present> {
        let page_ms = self.as_of_ms().filter(|_| self.has_caught_up())?;
        let gap_ms = self.directories.at_time(page_ms).settings.page_gap_ms();
        Some(Present {
            now,
            earliest_ms: page_ms,
            latest_ms: page_ms + gap_ms + self.offer_phase_ms(),
        })
    }
}
