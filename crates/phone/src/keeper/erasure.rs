//! Erasing the keys of past days, and knowing when an earlier record format made that come too soon.

use std::collections::BTreeSet;

use lantern_notification::{Era, RATCHET_MS};
use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use super::enrolment::{Enrolment, EnrolmentState};
use super::member::Member;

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
    pub fn count_from(&mut self, page: PageNumber, page_ms: u64) {
        self.covered = Some(Covered {
            page,
            page_ms,
            sure_ms: page_ms,
        });
    }

    /// How much of the time of a page before record format 4 is sure.
    pub fn sure_ms(
        &mut self,
        member: &Member,
        (page, page_ms): (PageNumber, u64),
        gap_ms: u64,
    ) -> u64 {
        // The first page may be false too, and so may an invitation: the count starts from the oldest key.
        let sure_ms = member.first_day_ms().unwrap_or(page_ms);
        (self.covered).take_if(|it| it.sure_ms >= sure_ms + RATCHET_MS);
        let covered = self.covered.get_or_insert(Covered {
            page,
            page_ms,
            sure_ms,
        });
        covered.move_to(page, page_ms, gap_ms)
    }

    /// Call it before keys are erased. Returns whether there are any to erase.
    pub fn note(&mut self, member: &Member, era: Era, time_ms: u64) -> bool {
        let has_keys = |it: &&Enrolment| it.contact.pair().has_keys_before(era, time_ms);
        let mut holders = member.enrolments.iter().filter(has_keys);
        if era == Era::EARLY {
            self.moved.extend(holders.clone().map(|it| it.number));
        }
        holders.next().is_some()
    }

    /// Whether the key for that era and time is erased, and she has not enrolled again.
    pub fn is_unreadable(
        &self,
        member: &Member,
        enrolment: &Enrolment,
        (era, now_ms): (Era, u64),
    ) -> bool {
        let lacks_key = |it: &Enrolment| {
            self.moved.contains(&it.number)
                && match era {
                    Era::EARLY => it.contact.pair().first_day_ms() > now_ms,
                    era => it.contact.pair().is_beyond(era),
                }
        };
        member.people.state(enrolment.number) == EnrolmentState::Enrolled
            && lacks_key(enrolment)
            && member.reaching(enrolment).all(lacks_key)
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
