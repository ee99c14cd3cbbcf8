//! Erasing the keys of past days, and knowing when an earlier record format made that come too soon.

use std::collections::BTreeSet;

use lantern_notification::{Era, RATCHET_MS};
use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use super::enrolment::{Enrolment, EnrolmentState};
use super::state::State;
use crate::clock::Moment;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    /// The enrolments that have lost a day's key before record format 4. Another may begin on a day that
    /// has not come, and then does so for the organizer too.
    moved: BTreeSet<u32>,
    covered: Option<Covered>,
}

/// Before record format 4 a repair begins no era, so keys that void pages erased would be needed again.
/// False clocks can make the log's time jump, but cannot add pages. So only time that pages cover counts.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Covered {
    page: PageNumber,
    page_ms: u64,
    /// That page's time, less all jumps. An outage looks like one.
    sure_ms: u64,
}

impl Erasure {
    /// Releases up to 0.4.0 erased by each page's time, and kept no count.
    pub(super) fn count_from(&mut self, page: PageNumber, page_ms: u64) {
        self.covered = Some(Covered {
            page,
            page_ms,
            sure_ms: page_ms,
        });
    }
}

impl Covered {
    /// `gap_ms` is the most that lies between two pages of a shard that runs well. A repair goes back.
    fn move_to(&mut self, page: PageNumber, page_ms: u64, gap_ms: u64) -> u64 {
        let most_ms = page.0.abs_diff(self.page.0).saturating_mul(gap_ms);
        let sure_ms = match page >= self.page {
            true => self.sure_ms + page_ms.saturating_sub(self.page_ms).min(most_ms),
            false => {
                (self.sure_ms).saturating_sub(self.page_ms.saturating_sub(page_ms).min(most_ms))
            }
        };
        (self.page, self.page_ms, self.sure_ms) = (page, page_ms, sure_ms.min(page_ms));
        self.sure_ms
    }
}

impl State {
    /// Erasing cannot be undone, so neither the relays' clock nor the phone's decides it alone.
    pub(super) fn forget_before(&mut self, era: Era, page: PageNumber, page_ms: u64, now: Moment) {
        let sure_ms = if era == Era::EARLY {
            let gap_ms = self.directories.at_time(page_ms).settings.page_gap_ms();
            // The first page may be false too, and so may an invitation: the count starts from the oldest key.
            let first_ms = self.member.first_day_ms().unwrap_or(page_ms);
            let covered = &mut self.record.erasure.covered;
            covered.take_if(|it| it.sure_ms >= first_ms + RATCHET_MS);
            let covered = covered.get_or_insert(Covered {
                page,
                page_ms,
                sure_ms: first_ms,
            });
            covered.move_to(page, page_ms, gap_ms)
        } else {
            page_ms
        };
        self.erase_keys_before(era, sure_ms.min(now.wall_ms));
    }

    pub(crate) fn erase_keys_before(&mut self, era: Era, time_ms: u64) {
        if self.record.overflow.is_some() || self.has_declined() {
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
