//! Blocking and unblocking, and finding when that was in the federation's time.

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

/// The federation's time at a moment, as far as the phone can tell.
#[derive(Clone, Copy)]
struct Present {
    now: Moment,
    earliest_ms: u64,
    latest_ms: u64,
}

impl Present {
    /// The earliest and the latest time at which she can have given that word.
    fn bounds_ms(self, noted: Noted) -> [u64; 2] {
        let ago = |ms| [self.earliest_ms, self.latest_ms].map(|it| it.saturating_sub(ms));
        if let Some(ms) = self.now.since(noted.at) {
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
        self.settle_blocks(now);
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

    /// Whether the alert must wait, because a block that is not yet settled may cover it.
    pub(super) fn may_be_blocked(&self, alert: &Alert, now: Moment) -> bool {
        let by_source_ms = (self.run.dated).and_then(|(ms, then)| Some(ms + now.since(then)?));
        let now_ms = (by_source_ms.max(self.run.newest_ms)).unwrap_or(0);
        let guess_ms = |noted: Noted| {
            let by_relays_ms = now.since(noted.at).map(|ms| now_ms.saturating_sub(ms));
            let by_clock_ms = noted.clock_ms.min(self.corrected_clock_ms(now));
            by_clock_ms
                .max(by_relays_ms.unwrap_or(0))
                .max(noted.unread_ms)
        };
        let taken_ms = self.member.taken_ms(alert, self.directories.latest());
        let page_ms = self.judged_ms(alert, now).unwrap_or(taken_ms);
        (self.enrolment_of(alert)).is_some_and(|it| it.blocks.may_hide(page_ms, guess_ms))
    }

    /// Once the time is known, each alert that waited goes to the inbox, or is skipped for good.
    pub(super) fn judge_waiting_alerts(&mut self, now: Moment) {
        if !self.settle_blocks(now) {
            return;
        }
        for alert in std::mem::take(&mut self.unjudged) {
            self.unsaved = true;
            if !self.is_blocked(&alert, now)
                && let Some(alert) = self.member.admit(alert)
            {
                self.add_to_inbox(alert, now);
            }
        }
    }

    pub(super) fn is_blocked(&self, alert: &Alert, now: Moment) -> bool {
        (self.enrolment_of(alert)).is_none_or(|it| {
            self.judged_ms(alert, now)
                .is_some_and(|ms| it.blocks.hide(ms))
        })
    }

    /// A page's own time may be by clocks that were ahead, and so fall in a block that she began afterwards.
    /// `None` until the phone can tell that from a slow clock of its own.
    fn judged_ms(&self, alert: &Alert, now: Moment) -> Option<u64> {
        let taken_ms = self.member.taken_ms(alert, self.directories.latest());
        let is_after = |ms| taken_ms > ms + CLOCK_TOLERANCE_MS;
        if is_after(now.wall_ms) && is_after(self.present(now)?.latest_ms) {
            return self.run.before_future_ms.or(Some(0));
        }
        let gap_ms = |ms| self.directories.at_time(ms).settings.page_gap_ms();
        let by_later_pages_ms = self.run.furthest.and_then(|(next, ms)| {
            let pages = next.0.checked_sub(alert.page.0 + 1)?;
            ms.checked_sub(pages.saturating_mul(gap_ms(ms).min(gap_ms(taken_ms))))
        });
        let slack_ms = CLOCK_TOLERANCE_MS + gap_ms(taken_ms);
        (by_later_pages_ms.filter(|ms| ms + slack_ms < taken_ms)).or(Some(taken_ms))
    }

    fn enrolment_of(&self, alert: &Alert) -> Option<&Enrolment> {
        (self.member.enrolments.iter()).find(|it| it.number == alert.enrolment)
    }

    /// Returns whether the time is known well enough for that.
    fn settle_blocks(&mut self, now: Moment) -> bool {
        let Some(present) = self.present(now) else {
            return false;
        };
        for index in 0..self.member.enrolments.len() {
            let mut blocks = std::mem::take(&mut self.member.enrolments[index].blocks);
            self.unsaved |= blocks.settle(|noted| {
                let [earliest_ms, latest_ms] = present.bounds_ms(noted);
                [earliest_ms.saturating_sub(LATE_OFFER_MS), latest_ms].map(|ms| {
                    ms.saturating_sub(self.offer_phase_ms())
                        .max(noted.unread_ms)
                })
            });
            self.member.enrolments[index].blocks = blocks;
        }
        true
    }

    fn offer_phase_ms(&self) -> u64 {
        self.member.offer_phase_ms(self.directories.latest())
    }

    /// Behind a cache the phone may never be told the time. No alert may wait once it is up to date.
    fn present(&self, now: Moment) -> Option<Present> {
        let (earliest_ms, latest_ms) = match self.earliest_time_ms(now) {
            Some(ms) => (ms, self.latest_time_ms(now)),
            None => {
                let is_current = self.has_caught_up() && self.current_for_ms(now) > 0;
                let page_ms = self.as_of_ms().filter(|_| is_current)?;
                let gap_ms = self.directories.at_time(page_ms).settings.page_gap_ms();
                let next_ms = page_ms + gap_ms + self.offer_phase_ms();
                (page_ms, now.wall_ms.max(next_ms))
            }
        };
        Some(Present {
            now,
            earliest_ms,
            latest_ms,
        })
    }
}
