//! Pages before the cursor that the member may still be owed.
//!
//! A new phone's first page is a guess until a certified one has borne it out. And the cursor goes on
//! past pages that wait for her word, so that later alerts do not. No key is erased meanwhile, and once
//! she has answered, the cursor goes back.

use std::collections::BTreeSet;

use lantern_notification::RATCHET_MS;
use lantern_protocol::{PageNumber, SignedDirectory};
use serde::{Deserialize, Serialize};

use super::event::Event;
use super::inbox::Alert;
use super::record::Gap;
use super::state::State;
use super::time::CLOCK_TOLERANCE_MS;
use crate::chain::{Cursor, VerifiedPage};
use crate::clock::Moment;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Owed {
    /// The phone's first page has yet to be shown to be no later than this.
    pub(super) since_ms: Option<u64>,
    /// Release 0.6.0 had read up to this page.
    pub(super) read_to: PageNumber,
    pub(super) declined: Option<Declined>,
    /// The version of a page past the cursor that waits for her word too.
    pub(super) unplanned: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Declined {
    /// Where the cursor stood before the first of them.
    pub from: Cursor,
    pub as_of_ms: Option<u64>,
    /// After the last.
    until: Cursor,
    count: u64,
    /// Versions that some of them name.
    versions: BTreeSet<u32>,
}

impl State {
    /// Moves the cursor to `until`, past pages of which the last names `version`.
    pub(super) fn decline(&mut self, until: Cursor, version: u32) {
        let Some(from) = self.progress.cursor.filter(|it| it.next < until.next) else {
            return;
        };
        let declined = self.record.owed.declined.get_or_insert(Declined {
            from,
            as_of_ms: self.progress.as_of_ms,
            until,
            count: 0,
            versions: BTreeSet::new(),
        });
        (declined.until, self.progress.cursor) = (until, Some(until));
        declined.count += until.next.0 - from.next.0;
        declined.versions.insert(version);
        self.record.owed.since_ms = None;
        self.absences.forget_from(PageNumber(0));
        self.checkpoint();
    }

    pub(super) fn note_unplanned(&mut self, version: u32) {
        (self.record.owed.unplanned, self.unsaved) = (Some(version), true);
        self.heed_choices();
    }

    pub(super) fn has_declined(&self) -> bool {
        self.record.owed.declined.is_some()
    }

    pub(super) fn declined_versions(&self) -> impl Iterator<Item = &SignedDirectory> {
        let versions = self.record.owed.declined.iter().flat_map(|it| &it.versions);
        versions
            .chain(&self.record.owed.unplanned)
            .filter_map(|it| self.directories.version(*it))
    }

    /// For each page in order.
    pub(super) fn review_owed(
        &mut self,
        page: &VerifiedPage,
        now: Moment,
        events: &mut Vec<Event>,
    ) {
        self.unsaved |= self.record.owed.since_ms.take().is_some();
        let is_passed = |it: &mut u32| *it <= page.header().directory;
        self.unsaved |= self.record.owed.unplanned.take_if(is_passed).is_some();
        let Some(declined) = &self.record.owed.declined else {
            return;
        };
        let pages = page.header().number.0.saturating_sub(declined.until.next.0);
        let kept = self
            .directories
            .kept_pages(page.directory(), page.header().round);
        if pages >= kept {
            self.give_up_declined(events);
        } else if self.run.level && self.may_read_declined(now) {
            self.run.gap = Some(Gap::Found);
        }
    }

    /// For when relays have pruned them all.
    pub(super) fn give_up_declined(&mut self, events: &mut Vec<Event>) {
        if let Some(Declined {
            from, until, count, ..
        }) = self.record.owed.declined.take()
        {
            let settings = &self.directories.latest().settings;
            self.member
                .people
                .note_missed(settings.round_start_ms(until.round));
            (self.record.pruned_pages, self.unsaved) = (self.record.pruned_pages + count, true);
            events.push(Event::Pruned(from.next.0..until.next.0));
        }
    }

    fn may_read_declined(&self, now: Moment) -> bool {
        let versions = self.record.owed.declined.iter().flat_map(|it| &it.versions);
        (versions.filter_map(|it| self.directories.version(*it)))
            .any(|it| self.way(it, now).is_some())
    }

    /// Call it before a reader begins.
    pub(super) fn go_back_for_owed(&mut self, now: Moment) {
        let (Some(cursor), may_read) = (self.progress.cursor, self.may_read_declined(now)) else {
            return;
        };
        let owed = &mut self.record.owed;
        // A cursor that has gone back further comes to them again.
        owed.declined.take_if(|it| cursor.next <= it.from.next);
        let to = match owed
            .declined
            .take_if(|it| may_read || cursor.next < it.until.next)
        {
            Some(declined) => (declined.from, declined.as_of_ms),
            None if owed.since_ms.is_some() && cursor.previous.is_some() => (
                Cursor::starting_at(PageNumber(cursor.next.0.saturating_sub(1))),
                None,
            ),
            None => return,
        };
        (self.progress.cursor, self.progress.as_of_ms) = (Some(to.0), to.1);
        self.record.overflow = self.record.overflow.map(|page| page.min(to.0.next));
        self.absences.forget_from(to.0.next);
        self.checkpoint();
    }

    /// Release 0.6.0 counted back to a phone's first page at the planned intervals, and so began too late
    /// if pages came faster than those. Such a phone reads the cursor's day again. Earlier days' keys are gone.
    pub(crate) fn doubt_first_page(&mut self) {
        let cursor = self
            .progress
            .cursor
            .filter(|it| it.previous.is_some())
            .map(|it| it.next);
        self.record.owed.read_to = self.record.overflow.or(cursor).unwrap_or_default();
        let interval = |it: &SignedDirectory| it.settings.page_rounds();
        let [one, other] = self
            .born_ms()
            .map(|ms| interval(self.directories.at_time(ms)));
        if self.forks.is_empty()
            && self
                .directories
                .iter()
                .any(|it| interval(it) < one.max(other))
        {
            self.read_all_again();
        }
    }

    /// Release 0.6.0 dropped one person's second copy of an alert without a trace, so deleting the first covers it.
    pub(super) fn was_deleted_before_upgrade(&self, alert: &Alert) -> bool {
        let mut hers = self.member.people.of_same_person(alert.enrolment);
        let is_deleted = |number| {
            (self.inbox.deleted.iter()).any(|it| it.0 == (alert.organizer, number, alert.id))
        };
        alert.page < self.record.owed.read_to && hers.any(is_deleted)
    }

    /// Has the next reader begin with the first page since the phone was set up that its keys still open.
    pub(super) fn read_all_again(&mut self) {
        let day_ms = self
            .progress
            .as_of_ms
            .map_or(u64::MAX, |ms| ms - ms % RATCHET_MS);
        let keys_ms = self.progress.cursor.and(self.member.first_day_ms());
        let since_ms = keys_ms.map(|ms| ms.min(day_ms).max(self.born_ms()[0]));
        self.record.owed.since_ms = since_ms.into_iter().chain(self.record.owed.since_ms).min();
    }

    /// The earliest and the latest that the phone was set up, by its clock and by the federation's.
    fn born_ms(&self) -> [u64; 2] {
        let created = self.record.created;
        let corrected_ms = self.record.time.map_or(created.wall_ms, |(then_ms, then)| {
            let by_wall_ms = then.wall_ms.saturating_sub(created.wall_ms);
            then_ms.saturating_sub(then.since(created).unwrap_or(by_wall_ms))
        });
        let earliest_ms = created
            .wall_ms
            .min(corrected_ms)
            .saturating_sub(CLOCK_TOLERANCE_MS);
        [earliest_ms, created.wall_ms.max(corrected_ms)]
    }
}
