//! Erasing the keys of past days, and knowing when that came too soon.

use std::collections::BTreeSet;

use lantern_notification::LogTime;
use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use super::enrolment::{Enrolment, EnrolmentState};
use super::state::State;
use crate::clock::Moment;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    log: LogTime,
    /// The enrolments that have lost a day's key. Another may begin on a day that has not come, and
    /// then does so for the organizer too.
    moved: BTreeSet<u32>,
}

impl State {
    /// Erasing cannot be undone, so neither the relays' clock nor the phone's decides it alone.
    pub(super) fn forget_before(&mut self, page: PageNumber, page_ms: u64, now: Moment) {
        let gap_ms = self.directories.at_time(page_ms).settings.page_gap_ms();
        let log = &mut self.record.erasure.log;
        let time_ms = log.follow(page, page_ms, gap_ms).min(now.wall_ms);
        if self.record.overflow.is_some() {
            return;
        }
        for enrolment in &self.member.enrolments {
            if enrolment.contact.pair().has_keys_before(time_ms) {
                self.record.erasure.moved.insert(enrolment.number);
                self.unsaved = true;
            }
        }
        if self.awaits_search() {
            self.member.forget_keys_before(time_ms);
        } else {
            self.forget_unsearched();
            self.member.forget_before(time_ms);
        }
    }

    /// Whether today's key is erased, and she has not enrolled again.
    pub(super) fn is_unreadable(&self, enrolment: &Enrolment, now: Moment) -> bool {
        let now_ms = self.time_ms(now).max(self.as_of_ms().unwrap_or(0));
        let lacks_key = |it: &Enrolment| {
            self.record.erasure.moved.contains(&it.number)
                && it.contact.pair().first_day_ms() > now_ms
        };
        self.member.people.state(enrolment.number) == EnrolmentState::Enrolled
            && lacks_key(enrolment)
            && self.member.reaching(enrolment).all(lacks_key)
    }
}
