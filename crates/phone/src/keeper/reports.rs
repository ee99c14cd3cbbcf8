//! What a run changes: its start, each report from the reader, and its end.
//!
//! Alerts are stored as they come, but the cursor only every [`CHECKPOINT_PAGES`]. After a crash the
//! pages since then are read again, and the inbox keeps their alerts from being shown twice.

use std::ops::Range;

use bytes::Bytes;
use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{CertifiedPage, PageNumber};

use super::event::{Event, Fork};
use super::member::{Found, Pass};
use super::owed::Owed;
use super::record::{Gap, Run};
use super::state::State;
use super::window::Preview;
use crate::chain::{Cursor, VerifiedPage};
use crate::clock::Moment;
use crate::error::Error;
use crate::options::Reads;
use crate::report::{Report, Start};

/// Fewer would wear a phone's flash, and more would cost more data after a crash.
const CHECKPOINT_PAGES: u64 = 512;
/// Enough to prove the point. Replicas that fork at will must not fill the phone.
const MAX_FORKS: usize = 8;
/// After so many, a run reads its backlog from the cursor.
const MAX_STUCK_RUNS: u8 = 2;
/// Less may be no more than one page's luck.
const LEAST_GAIN_MS: i64 = 1000;
/// A busy spell often ends within this, and a phone has left a relay that lags by then.
const LATE_SPELL_MS: u64 = 30_000;

impl State {
    pub fn begin_run(&mut self, reads: Reads, now: Moment) -> Start {
        self.count_run();
        (self.run, self.run_status, self.unsaved) = (Run::default(), None, true);
        (self.run.is_on, self.run.heard) = (true, now);
        self.member.forget_ahead();
        // One who joined at the light pace is asked about a later whole one anyway.
        let joined = self.directories.at_time(self.record.created.wall_ms);
        self.consent.wants_light = matches!(reads, Reads::Light(_)) && joined.layout.is_none();
        self.run.choices = self.choices();
        self.announcements.begin_run();
        self.note_revocations(now, &mut Vec::new());
        self.run.told_revoked = false;
        self.follow_repairs(self.directories.latest().version, now);
        if std::mem::replace(&mut self.record.may_be_ahead, true) {
            let stored = self.record.checkpoint.cursor.map_or(0, |it| it.next.0);
            let next_checkpoint = PageNumber((stored + 1).next_multiple_of(CHECKPOINT_PAGES));
            self.run.told_until = Some((next_checkpoint, now));
        }
        self.record.pause_ms = reads.pause().as_millis() as u64;
        if let Some(page) = self.record.overflow.take() {
            self.progress.cursor = Some(Cursor::well_before(page));
            self.progress.as_of_ms = None;
            self.checkpoint();
        }
        self.go_back_for_owed(now);
        self.start(now)
    }

    /// What a new reader must start from, if reports have just been found missing, or her choices have changed.
    pub fn go_back(&mut self, now: Moment) -> Option<Start> {
        self.run.gap.take_if(|gap| *gap == Gap::Found)?;
        (self.run.gap, self.run.level, self.run.heard) = (Some(Gap::Asked), false, now);
        self.run.preview = Preview::default();
        self.member.forget_ahead();
        self.run.choices = self.choices();
        self.run.gained = None;
        self.follow_repairs(self.directories.latest().version, now);
        self.go_back_for_owed(now);
        Some(self.start(now))
    }

    fn start(&self, now: Moment) -> Start {
        // A virtual machine that is paused stops its time since boot, and then sets its clock.
        let created = self.record.created;
        let by_wall_ms = now.wall_ms.saturating_sub(created.wall_ms);
        Start {
            directories: self.directories.clone(),
            bucket: self.bucket(),
            cursor: self.progress.cursor,
            unsearched: self.pages_to_search(),
            held_to: self.lookback_held_to(),
            since_ms: self.record.owed.since_ms,
            unconfirmed: self.record.unconfirmed,
            choices: self.run.choices.clone(),
            takes_over: self.run.gap.is_some(),
            goes_back: self.run.hides_place,
            oldest_first: self.record.stuck_runs >= MAX_STUCK_RUNS && !self.run.has_moved,
            known_ms: self.earliest_time_ms(now).unwrap_or(0),
            age_ms: (now.since(created)).map_or(0..=u64::MAX, |ms| ms..=ms.max(by_wall_ms)),
            trusts_clock: self.trusts_clock(now),
            created_ms: created.wall_ms,
            aged_ms: now.wall_ms,
            first_day_ms: self.first_owed_ms(),
        }
    }

    /// No alert for her is older. The first day of her keys would show relays when her slip was printed,
    /// so it counts only if they have not dated her join.
    fn first_owed_ms(&self) -> Option<u64> {
        let is_new = self.progress.cursor.is_none() && !self.record.damaged;
        let by_relays_ms = self.record.created_by_relays_ms.filter(|_| is_new);
        Some(self.member.first_day_ms()?.max(by_relays_ms.unwrap_or(0)))
    }

    /// Whether the window ends at the cursor, with all that the phone has read of the look-back.
    pub fn has_lookback(&self) -> bool {
        let newest = self.window.newest().map(|page| Cursor::after(page.link()));
        newest.is_some() && newest == self.progress.cursor
    }

    /// Where the window ends, if that is in the look-back. Short runs may each read only a part of that.
    pub fn lookback_held_to(&self) -> Option<PageNumber> {
        let (cursor, end) = (
            self.progress.cursor?.next,
            self.window.newest()?.header().number.next(),
        );
        let is_part = end < cursor && end.0 + LOOKBACK_PAGES > cursor.0;
        (is_part || self.has_lookback()).then_some(end)
    }

    /// Replicas see a run end, so the next may start there.
    pub fn end_run(&mut self) {
        self.record.may_be_ahead = self.run.told_until.is_some();
        self.count_run();
        self.checkpoint_search();
        self.run = Run::default();
        self.checkpoint();
    }

    /// Pages ahead of the cursor are dropped with their run, so short ones could read the same for ever.
    /// Call it only as a run ends, or an alert would decide whether the count is stored.
    fn count_run(&mut self) {
        let stuck = self.record.stuck_runs;
        self.record.stuck_runs = match self.run.preview.newest() {
            _ if self.run.level => 0,
            _ if self.run.has_moved => stuck.saturating_sub(1),
            Some(_) => MAX_STUCK_RUNS.min(stuck.saturating_add(1)),
            None => stuck,
        };
    }

    /// When the run began or last got anywhere.
    pub fn heard(&self) -> Moment {
        self.run.heard
    }

    /// Whether this run has dealt with all that was there when it began.
    pub fn has_caught_up(&self) -> bool {
        self.run.level
    }

    pub fn apply(
        &mut self,
        report: Report,
        now: Moment,
        events: &mut Vec<Event>,
    ) -> Result<(), Error> {
        let is_reading = matches!(report, Report::Pages(_) | Report::Level);
        let unseen = self.run.furthest.filter(|_| self.run.newest_ms.is_some());
        self.run.newest_ms = (report.newest_ms(unseen.map(|it| it.0))).or(self.run.newest_ms);
        match report {
            Report::Spent(spent) => (self.consent.spent, self.unsaved) = (spent, true),
            Report::WentBack => {
                self.run.gap = Some(Gap::Closing);
                self.heed_choices();
            }
            // The next reader brings these again. Unless the keeper is behind, her alerts need not wait for that.
            Report::Pages(pages) | Report::Preview(pages)
                if self.is_between_readers() && self.record.overflow.is_none() =>
            {
                let next = self.progress.cursor.map(|it| it.next);
                let unread = pages
                    .into_iter()
                    .filter(|it| Some(it.header().number) >= next);
                unread.for_each(|it| self.preview(&it, now, events));
            }
            _ if self.is_between_readers() => {}
            Report::Placed(first, since_ms) => {
                self.record.owed = Owed {
                    since_ms: Some(since_ms),
                    read_to: self.record.owed.read_to,
                    ..Owed::default()
                };
                self.progress.cursor = Some(Cursor::starting_at(first));
                (self.progress.as_of_ms, self.progress.last_page) = (None, None);
                self.forget_pages_from(first);
                self.run.heard = now;
            }
            Report::Time { federation_ms } => events.extend(self.learn_time(federation_ms, now)),
            Report::Dated { source_ms } => self.run.dated = Some((source_ms, now)),
            Report::Pages(pages) => {
                (pages.into_iter()).for_each(|it| self.advance(it, now, events))
            }
            Report::Preview(pages) => {
                for page in pages {
                    // Only the backlog's progress puts off the warning that the phone is cut off, and a
                    // new phone's first page.
                    let newest = self.run.preview.newest();
                    let is_first = newest.is_none() && self.progress.cursor.is_none();
                    if is_first || newest > Some(page.header().number.0) {
                        self.run.heard = now;
                    }
                    self.preview(&page, now, events);
                }
            }
            Report::Searched(page) => {
                let found = self.search(page, CHECKPOINT_PAGES);
                self.keep(found, now, events);
            }
            Report::SearchSkipped(pages) => self.skip_in_search(pages),
            Report::SearchEnded => self.finish_search(events),
            Report::Declined(until, version) => {
                self.decline(until, version);
                self.run.heard = now;
                self.heed_choices();
            }
            Report::Unplanned(version) => self.note_unplanned(version),
            Report::Pruned(pages, next_ms) => {
                self.give_up_declined(events);
                self.record.owed.since_ms = None;
                let missed = pages.start.max(self.record.owed.read_to.0)..pages.end;
                if missed.is_empty() {
                    self.move_cursor(Cursor::starting_at(PageNumber(pages.end)));
                } else {
                    self.member.people.note_missed(next_ms);
                    self.skip(missed, events);
                }
            }
            Report::Dropped => {
                (self.run.gap, self.run.hides_place) = (Some(Gap::Found), true);
                self.set_search_back();
                // In case the run ends first.
                let page = self.next_page().unwrap_or_default();
                self.record.overflow = Some(self.record.overflow.unwrap_or(page).min(page));
                self.unsaved = true;
            }
            Report::Level => {
                self.run.level = true;
                events.extend(self.awaits_search().then_some(Event::Overflow));
            }
            Report::Contradiction(offered) => self.keep_evidence(&offered, events),
            Report::Directory(directory) => {
                let is_new = self.directories.add(directory.clone())?;
                self.record.needed_format = 0;
                self.follow_repairs(directory.version, now);
                self.heed_choices();
                self.unsaved = true;
                events.extend(is_new.then_some(Event::Directory(directory)));
            }
            Report::Confirmed(version) => self.confirm(version),
            Report::Rival(directory) => self.set_aside_for(directory)?,
            Report::LaterFormat(format) => {
                events.extend((!self.is_too_old()).then_some(Event::TooOld));
                (self.record.needed_format, self.unsaved) = (format, true);
            }
            Report::Left(from, trouble) => events.push(Event::Switched { from, trouble }),
        }
        self.announce(now, events);
        // Versions come one by one, and only recent pages show that none is missing.
        if is_reading && self.current_for_ms(now) > 0 {
            self.note_revocations(now, events);
            self.note_unreadable(now, events);
            self.note_absences(now, events);
        }
        Ok(())
    }

    /// Goes back to where a repair has the shard go on from. Alerts that are sent again are repeats.
    fn follow_repairs(&mut self, version: u32, now: Moment) {
        let versions = self.progress.repaired + 1..=version;
        self.progress.repaired = self.progress.repaired.max(version);
        let Some(repaired) = Cursor::repaired(&self.directories, self.bucket(), versions) else {
            return;
        };
        if self
            .progress
            .cursor
            .is_some_and(|it| it.next >= repaired.next)
        {
            (self.progress.cursor, self.progress.last_page) = (Some(repaired), None);
        }
        let repaired_ms = self
            .directories
            .latest()
            .settings
            .round_start_ms(repaired.round);
        self.progress.as_of_ms = self.progress.as_of_ms.min(Some(repaired_ms));
        self.record.owed.read_to = self.record.owed.read_to.min(repaired.next);
        (self.member.enrolments.iter_mut()).for_each(|it| it.contact.forget_audience_keys());
        self.go_back_in_time(repaired_ms, now);
        self.forget_pages_from(repaired.next);
    }

    /// For when other pages may come under the same numbers.
    fn forget_pages_from(&mut self, first: PageNumber) {
        self.forks.retain(|fork| fork.page < first);
        self.absences.forget_from(first);
        self.breaks.forget_from(first);
        (self.record.owed.declined).take_if(|it| first <= it.from.next);
        self.record.overflow = self.record.overflow.map(|page| page.min(first));
        self.record.told_before = self.record.told_before.min(first);
        (self.window, self.run.preview, self.run.furthest) = Default::default();
        self.member.forget_ahead();
        self.checkpoint();
    }

    /// Only at points that replicas could work out themselves.
    pub fn checkpoint(&mut self) {
        (self.record.checkpoint, self.unsaved) = (self.progress.clone(), true);
        self.forget_deleted();
    }

    fn preview(&mut self, page: &VerifiedPage, now: Moment, events: &mut Vec<Event>) {
        self.note_newest(page, now);
        self.run.preview.add(page);
        let (preview, passed) = (&self.run.preview, &self.window);
        let near = preview.near(page.header().number, passed);
        let found = (self.member).scan_page(&preview.devices, page, near, Pass::Ahead);
        self.keep(found, now, events);
    }

    fn advance(&mut self, page: VerifiedPage, now: Moment, events: &mut Vec<Event>) {
        if (self.member.followed(page.directory())).any(|it| page.lacks(it)) {
            self.run.gap = Some(Gap::Found);
        }
        if self.is_between_readers() {
            return;
        }
        self.note_newest(&page, now);
        self.note_gain(&page, now);
        self.window.push(page.clone());
        let number = page.header().number;
        if self.progress.cursor.is_some_and(|it| number < it.next) {
            let found = self.member.search(&self.window, Pass::Back);
            return self.keep(found, now, events);
        }
        if self.run.gap.take().is_some() && std::mem::take(&mut self.run.hides_place) {
            self.record.overflow = None;
            self.checkpoint();
        }
        let found = self.member.search(&self.window, Pass::InOrder);
        self.keep(found, now, events);
        self.note_marks(&page);
        self.undo_drift(page.time_ms(), now);
        if self.is_confirmed(page.header().directory) {
            self.forget_before(page.era(), number, page.time_ms(), now);
        }
        (self.progress.as_of_ms, self.progress.moved) = (Some(page.time_ms()), now);
        self.progress.last_page = page.whole().map(|_| page.encoded());
        self.move_cursor(Cursor::after(page.link()));
        self.run.has_moved = true;
        self.review_owed(&page, now, events);
        if (self.run.preview.newest()).is_some_and(|newest| newest <= number.0) {
            self.run.preview = Preview::default();
            self.member.forget_ahead();
        }
        self.announce(now, events);
        // Late pages make the estimate low, and a slow clock the other, so neither decides alone.
        let (time_ms, level) = (self.time_ms(now).max(now.wall_ms), self.run.level);
        self.run.told_until.take_if(|(end, began)| {
            number >= *end || (level && page.time_ms() + now.since(*began).unwrap_or(0) > time_ms)
        });
        if self.run.told_until.is_none()
            && number >= self.record.told_before
            && !self.has_declined()
        {
            self.record.told_before = number.next();
            events.push(Event::Page(page));
        }
    }

    /// A run gets somewhere while its cursor gains on the present. Pages that all come equally late count only for a while.
    fn note_gain(&mut self, page: &VerifiedPage, now: Moment) {
        let lag_ms = now.uptime_ms as i64 - page.time_ms() as i64;
        let follows = self.window.newest().is_some_and(|it| {
            it.header().number < page.header().number && it.time_ms() < page.time_ms()
        });
        self.run
            .gained
            .take_if(|(least_ms, _)| !follows || lag_ms + LEAST_GAIN_MS <= *least_ms);
        let (_, gained_ms) = *self.run.gained.get_or_insert((lag_ms, now.uptime_ms));
        if now.uptime_ms < gained_ms + LATE_SPELL_MS {
            self.run.heard = now;
        }
    }

    fn skip(&mut self, pruned: Range<u64>, events: &mut Vec<Event>) {
        self.move_cursor(Cursor::starting_at(PageNumber(pruned.end)));
        self.absences.forget_from(PageNumber(0));
        self.record.pruned_pages += pruned.end - pruned.start;
        self.checkpoint();
        events.push(Event::Pruned(pruned));
    }

    fn move_cursor(&mut self, to: Cursor) {
        if self.progress.cursor.is_none_or(|it| it.next < to.next) {
            self.progress.cursor = Some(to);
        }
        let step = |cursor: Option<Cursor>| cursor.map(|it| it.next.0 / CHECKPOINT_PAGES);
        if step(self.progress.cursor) > step(self.record.checkpoint.cursor) {
            self.checkpoint();
        }
    }

    fn keep(&mut self, found: Vec<Found>, now: Moment, events: &mut Vec<Event>) {
        for found in found {
            self.unsaved = true;
            match found {
                Found::Alert(alert) => {
                    self.add_to_inbox(alert, now);
                    self.announce(now, events);
                }
                Found::Standing {
                    organizer,
                    organizer_name,
                    news,
                } => {
                    self.name_alerts();
                    events.extend(news.map(|enrolment| Event::Enrolment {
                        organizer,
                        organizer_name,
                        enrolment,
                    }));
                }
            }
        }
    }

    fn keep_evidence(&mut self, offered: &VerifiedPage, events: &mut Vec<Event>) {
        let page = offered.header().number;
        let is_new = self.forks.len() < MAX_FORKS && self.forks.iter().all(|f| f.page != page);
        let comes_before = |held: &_| {
            CertifiedPage::decode(Bytes::clone(held))
                .is_ok_and(|it| it.page.header.number.next() == page)
        };
        let held = self.progress.last_page.clone().filter(comes_before);
        let is_at_cursor =
            (self.progress.cursor).is_some_and(|it| it.next == page && it.previous.is_some());
        if is_new && (held.is_some() || (is_at_cursor && offered.whole().is_none())) {
            let fork = Fork {
                page,
                held: held.unwrap_or_default().into(),
                offered: offered
                    .whole()
                    .map(CertifiedPage::encode)
                    .unwrap_or_default()
                    .into(),
            };
            self.forks.push(fork.clone());
            self.checkpoint();
            events.push(Event::Fork(fork));
        }
    }
}
