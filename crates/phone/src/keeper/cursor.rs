//! Moving the cursor, and all that must follow when it goes back.
//!
//! Alerts are stored as they come, but the cursor only every [`CHECKPOINT_PAGES`]. After a crash the
//! pages since then are read again, and the inbox keeps their alerts from being shown twice.

use std::ops::Range;

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Directories, PageNumber, SignedDirectory};

use super::event::Event;
use super::record::{Gap, Progress};
use super::state::State;
use super::unsearched::Unsearched;
use super::window::Window;
use crate::chain::{Cursor, VerifiedPage};
use crate::clock::Moment;

/// Fewer would wear a phone's flash, and more would cost more data after a crash.
pub(super) const CHECKPOINT_PAGES: u64 = 512;

impl State {
    /// Only at points that replicas could work out themselves.
    pub fn checkpoint(&mut self) {
        (self.record.checkpoint, self.unsaved) = (self.progress.clone(), true);
        self.run.headway.note_checkpoint();
        // Pages that wait to be read again may hold deleted alerts.
        let read_ms = (self.progress.as_of_ms).filter(|_| !self.must_read_again());
        self.inbox.forget_deleted(read_ms.unwrap_or(0));
        self.announcements.forget_deleted(&self.inbox);
    }

    /// So that the next run need not read these pages again, however this one ends.
    pub(super) fn keep_window(&mut self) {
        let encode = |it: &VerifiedPage| (it.header().number, it.encoded());
        (self.kept_pages, self.unsaved) = (self.window.pages.iter().map(encode).collect(), true);
    }

    /// Takes up those pages, unless the window gets further.
    pub(super) fn resume_window(&mut self) {
        let (held_to, mut kept) = (self.lookback_held_to(), Window::default());
        for (_, page) in &self.kept_pages {
            match VerifiedPage::decode_own(&self.directories, self.bucket(), &mut &page[..]) {
                Ok(page) => kept.push(page),
                Err(_) => return,
            }
        }
        let own = std::mem::replace(&mut self.window, kept);
        if self.lookback_held_to() <= held_to {
            self.window = own;
        }
    }

    pub(super) fn checkpoint_search(&mut self) {
        if let Some((search, newest)) = self.record.unsearched.as_mut().zip(self.searched.newest())
        {
            search.checkpoint(newest.header().number.next());
            self.unsaved = true;
        }
    }

    pub(super) fn move_cursor(&mut self, to: Cursor) {
        if self.progress.cursor.is_none_or(|it| it.next < to.next) {
            self.progress.cursor = Some(to);
        }
        let step = |cursor: Option<Cursor>| cursor.map(|it| it.next.0 / CHECKPOINT_PAGES);
        if step(self.progress.cursor) > step(self.record.checkpoint.cursor) {
            self.checkpoint();
        }
    }

    pub(super) fn skip(&mut self, pruned: Range<u64>, events: &mut Vec<Event>) {
        self.move_cursor(Cursor::starting_at(PageNumber(pruned.end)));
        self.absences.forget_from(PageNumber(0));
        self.record.pruned_pages += pruned.end - pruned.start;
        self.checkpoint();
        events.push(Event::Pruned(pruned));
    }

    /// Moves the cursor to `until`, past pages of which the last names `version`.
    pub(super) fn decline(&mut self, until: Cursor, version: u32) {
        let Some(from) = self.progress.cursor.filter(|it| it.next < until.next) else {
            return;
        };
        (self.record.owed).decline([from, until], self.progress.as_of_ms, version);
        self.progress.cursor = Some(until);
        self.absences.forget_from(PageNumber(0));
        self.checkpoint();
    }

    /// For when relays have pruned them all.
    pub(super) fn give_up_declined(&mut self, events: &mut Vec<Event>) {
        if let Some(it) = self.record.owed.declined.take() {
            let until_ms = (self.directories.latest().settings).round_start_ms(it.until.round);
            self.member.people.note_missed(until_ms);
            (self.record.pruned_pages, self.unsaved) = (self.record.pruned_pages + it.count, true);
            events.push(Event::Pruned(it.from.next.0..it.until.next.0));
        }
    }

    /// Call it before a reader begins.
    pub(super) fn go_back_for_owed(&mut self, now: Moment) {
        let (cursor, may_read) = (self.progress.cursor, self.paces(now).may_read_declined());
        if let Some((to, as_of_ms)) = cursor.and_then(|it| self.record.owed.go_back(it, may_read)) {
            (self.progress.cursor, self.progress.as_of_ms) = (Some(to), as_of_ms);
            self.record.overflow = self.record.overflow.map(|page| page.min(to.next));
            self.absences.forget_from(to.next);
            self.checkpoint();
        }
    }

    /// Goes back to where a repair has the shard go on from. Alerts that are sent again are repeats.
    pub(super) fn follow_repairs(&mut self, version: u32, now: Moment) {
        let versions = self.progress.repaired + 1..=version;
        self.progress.repaired = self.progress.repaired.max(version);
        let Some(repaired) = Cursor::repaired(&self.directories, self.bucket(), versions) else {
            return;
        };
        let repaired_ms = (self.directories.latest().settings).round_start_ms(repaired.round);
        self.progress.go_back(repaired, repaired_ms);
        self.record.owed.read_to = self.record.owed.read_to.min(repaired.next);
        (self.member.enrolments.iter_mut()).for_each(|it| it.contact.forget_audience_keys());
        self.go_back_in_time(repaired_ms, now);
        self.forget_pages_from(repaired.next);
    }

    /// Goes back as the reader has, over pages whose columns may have been false. Their alerts then come late.
    pub(super) fn read_again(&mut self, from: PageNumber, from_ms: u64) {
        self.progress.go_back(Cursor::starting_at(from), from_ms);
        self.run.is_asked_too_late |= self.run.gap == Some(Gap::Asked);
        self.forget_pages_from(from);
    }

    /// For when other pages may come under the same numbers.
    pub(super) fn forget_pages_from(&mut self, first: PageNumber) {
        self.forks.retain(|fork| fork.page < first);
        self.absences.forget_from(first);
        (self.record.owed.declined).take_if(|it| first <= it.from.next);
        self.record.overflow = self.record.overflow.map(|page| page.min(first));
        self.record.told_before = self.record.told_before.min(first);
        (
            self.window,
            self.kept_pages,
            self.run.preview,
            self.run.furthest,
        ) = Default::default();
        self.member.forget_ahead();
        self.checkpoint();
    }

    /// A time that is ahead of the clock may stem from pages of the future. The reader tells it again.
    pub(super) fn go_back_in_time(&mut self, to_ms: u64, now: Moment) {
        // They may also have given the time at which an alert came.
        self.inbox.note_all_got_by(to_ms.max(now.wall_ms));
        self.run.time.newest_ms = None;
        if self.time_ms(now) > now.wall_ms {
            (self.record.time, self.run.time.has_time) = (None, false);
        }
    }

    /// For when the directories have changed from `before`, and not by a report of the next version.
    pub(super) fn note_handed(&mut self, before: &Directories) {
        if let Some(first) = self.record.handed.note(before, &self.directories) {
            self.progress.repaired = self.progress.repaired.min(first - 1);
            (self.window, self.run.preview, self.record.owed.unplanned) = Default::default();
            self.kept_pages.clear();
            self.run.gap = Some(Gap::Found);
            self.read_all_again();
            self.checkpoint();
        }
    }

    /// Has the next reader begin with the first page since the phone was set up that its keys still open.
    fn read_all_again(&mut self) {
        let day_ms = (self.progress.as_of_ms).map_or(u64::MAX, |ms| ms - ms % RATCHET_MS);
        let keys_ms = self.progress.cursor.and(self.member.first_day_ms());
        let since_ms = keys_ms.map(|ms| ms.min(day_ms).max(self.record.born_ms()[0]));
        self.record.owed.since_ms = since_ms.into_iter().chain(self.record.owed.since_ms).min();
    }

    /// A row was lost. The reader starts at the first day of the keys, whichever it was.
    pub fn note_damage(&mut self) {
        (self.record.checkpoint, self.progress) = <(Progress, Progress)>::default();
        (self.record.created, self.record.damaged) = (Default::default(), true);
        self.kept_pages.clear();
    }

    /// Release 0.6.0 counted back to a phone's first page at the planned intervals, and so began too late
    /// if pages came faster than those. Such a phone reads the cursor's day again. Earlier days' keys are gone.
    pub(crate) fn doubt_first_page(&mut self) {
        let cursor = (self.progress.cursor).and_then(|it| it.previous.and(Some(it.next)));
        self.record.owed.read_to = self.record.overflow.or(cursor).unwrap_or_default();
        let interval = |it: &SignedDirectory| it.settings.page_rounds();
        let [one, other] = (self.record.born_ms()).map(|ms| interval(self.directories.at_time(ms)));
        let was_faster = (self.directories.iter()).any(|it| interval(it) < one.max(other));
        if self.forks.is_empty() && was_faster {
            self.read_all_again();
        }
    }

    /// For what releases up to 0.4.0 stored.
    pub fn note_upgrade(&mut self) {
        let Some(cursor) = self.progress.cursor else {
            return;
        };
        let settings = &self.directories.latest().settings;
        self.record.told_before = self.record.overflow.unwrap_or(cursor.next);
        self.record.unsearched = self.progress.as_of_ms.map(|page_ms| {
            self.record.erasure.count_from(cursor.next, page_ms);
            Unsearched::around(cursor, settings, &self.member)
        });
    }
}
