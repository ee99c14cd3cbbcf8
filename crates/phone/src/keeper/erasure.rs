//! Erasing the keys of past days, and knowing when an earlier record format made that come too soon.

use std::collections::BTreeSet;

use lantern_notification::Era;
use serde::{Deserialize, Serialize};

use super::enrolment::{Enrolment, EnrolmentState};
use super::state::State;
use crate::clock::Moment;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    /// The enrolments that have lost a day's key before record format 4. Another may begin on a day that
    /// has not come, and then does so for the organizer too.
    moved: BTreeSet<u32>,
}

impl State {
    /// Erasing cannot be undone, so neither the relays' clock nor the phone's decides it alone.
    pub(super) fn forget_before(&mut self, era: Era, page_ms: u64, now: Moment) {
        let time_ms = page_ms.min(now.wall_ms);
        if self.record.overflow.is_some() {
            return;
        }
        for enrolment in &self.member.enrolments {
            if enrolment.contact.pair().has_keys_before(era, time_ms) {
                (self.record.erasure.moved).extend((era == Era::EARLY).then_some(enrolment.number));
                self.unsaved = true;
            }
        }
        if self.awaits_search() {
            self.member.forget_keys_before(era, time_ms);
        } else {
            self.forget_unsearched();
            self.member.forget_before(era, time_ms);
        }
    }

    /// Whether today's key is erased, and she has not enrolled again.
    pub(super) fn is_unreadable(&self, enrolment: &Enrolment, now: Moment) -> bool {
        let now_ms = self.time_ms(now).max(self.as_of_ms().unwrap_or(0));
        let in_force = self.directories.at_time(now_ms);
        let shard = in_force.settings.shard_of(self.bucket());
        let era = shard.map_or(Era::EARLY, |it| {
            Era::of(&self.directories, in_force.version, it)
        });
        let lacks_key = |it: &Enrolment| {
            self.record.erasure.moved.contains(&it.number)
                && match era {
                    Era::EARLY => it.contact.pair().first_day_ms() > now_ms,
                    era => it.contact.pair().is_beyond(era),
                }
        };
        self.member.people.state(enrolment.number) == EnrolmentState::Enrolled
            && lacks_key(enrolment)
            && self.member.reaching(enrolment).all(lacks_key)
    }
}
