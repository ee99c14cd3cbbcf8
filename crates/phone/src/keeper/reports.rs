//! What each report from the reader changes.

use bytes::Bytes;
use lantern_notification::Era;
use lantern_protocol::{CertifiedPage, PageNumber};

use super::alert::Alert;
use super::cursor::CHECKPOINT_PAGES;
use super::event::{Event, Fork};
use super::handed;
use super::member::{Found, Pass};
use super::owed::Owed;
use super::record::Gap;
use super::state::State;
use super::window::{Preview, Window};
use crate::chain::{Cursor, VerifiedPage};
use crate::clock::Moment;
use crate::error::Error;
use crate::report::Report;

/// Enough to prove the point. Replicas that fork at will must not fill the phone.
const MAX_FORKS: usize = 8;
/// Less may be no more than one page's luck.
const LEAST_GAIN_MS: i64 = 1000;
/// A busy spell often ends within this, and a phone has left a relay that lags by then.
const LATE_SPELL_MS: u64 = 30_000;

impl State {
    pub fn apply(
        &mut self,
        report: Report,
        now: Moment,
        events: &mut Vec<Event>,
    ) -> Result<(), Error> {
        let is_reading = matches!(report, Report::Pages(_) | Report::Level);
        let newest_ms = self.run.time.newest_ms;
        let unseen = newest_ms.and(self.run.furthest).map(|it| it.0);
        self.run.time.newest_ms = report.newest_ms(unseen).or(newest_ms);
        match report {
            Report::Spent(spent) => (self.consent.spent, self.unsaved) = (spent, true),
            Report::Audits(audits) => (self.record.audits, self.unsaved) = (audits, true),
            Report::ReadAgain(from, from_ms) => self.read_again(from, from_ms),
            Report::WentBack => {
                self.run.gap = Some(match std::mem::take(&mut self.run.is_asked_too_late) {
                    true => Gap::Found,
                    false => Gap::Closing,
                });
                self.heed_choices();
            }
            // The next reader brings these again. Unless the keeper is behind, her alerts need not wait for that.
            Report::Pages(pages) | Report::Preview(pages)
                if self.run.is_between_readers() && self.record.overflow.is_none() =>
            {
                let next = self.progress.cursor.map(|it| it.next);
                let unread = (pages.into_iter()).filter(|it| Some(it.header().number) >= next);
                unread.for_each(|it| self.preview(&it, now, events));
            }
            _ if self.run.is_between_readers() => {}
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
            Report::Time { federation_ms } => {
                (self.record.time, self.unsaved) = (Some((federation_ms, now)), true);
                self.run.time.has_time = true;
                self.inbox.learn_time(federation_ms);
                let ahead_ms = self.clock(now).clock_ahead_ms();
                events.extend(ahead_ms.map(|ahead_ms| Event::WrongClock { ahead_ms }));
            }
            Report::Uploading => self.run.heard = now,
            Report::Dated { source_ms } => self.run.time.dated = Some((source_ms, now)),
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
                let next = page.header().number.next();
                self.searched.push(page);
                if next.0.is_multiple_of(CHECKPOINT_PAGES) {
                    self.checkpoint_search();
                }
                let found = self.member.search(&self.searched, Pass::Back);
                self.keep(found, now, events);
            }
            Report::SearchSkipped(pages) => {
                self.unsaved |= self.record.unsearched.is_some();
                (self.record.unsearched.iter_mut()).for_each(|it| it.skip(&pages));
            }
            Report::SearchEnded => self.finish_search(events),
            Report::Declined(until, version) => {
                self.decline(until, version);
                self.run.heard = now;
                self.heed_choices();
            }
            Report::Unplanned(version) => {
                (self.record.owed.unplanned, self.unsaved) = (Some(version), true);
                self.heed_choices();
            }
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
                self.searched = Window::default();
                (self.record.unsearched.iter_mut()).for_each(|it| it.set_back());
                // In case the run ends first.
                let page = self.next_page().unwrap_or_default();
                self.record.overflow = Some(self.record.overflow.unwrap_or(page).min(page));
                self.unsaved = true;
            }
            Report::Level => {
                self.run.level = true;
                self.unsaved |= !std::mem::take(&mut self.kept_pages).is_empty();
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
            Report::Confirmed(version) => {
                self.unsaved |= self.record.handed.confirm(&self.directories, version)
            }
            Report::Rival(rival) => match handed::set_aside(&self.directories, rival)? {
                Some(directories) => {
                    let before = std::mem::replace(&mut self.directories, directories);
                    self.note_handed(&before);
                    self.record.handed.unconfirmed = None;
                }
                None => (self.record.handed.is_disputed, self.unsaved) = (true, true),
            },
            Report::LaterFormat(format) => {
                events.extend((!self.is_too_old()).then_some(Event::TooOld));
                (self.record.needed_format, self.unsaved) = (format, true);
            }
            Report::Left(from, trouble) => events.push(Event::Switched { from, trouble }),
        }
        self.count_run();
        self.announce(now, events);
        // Versions come one by one, and only recent pages show that none is missing.
        if is_reading && self.current_for_ms(now) > 0 {
            self.note_organizers(now, events);
        }
        Ok(())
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
        if self.run.is_between_readers() {
            return;
        }
        self.note_newest(&page, now);
        self.note_gain(&page, now);
        self.window.push(page.clone());
        let number = page.header().number;
        if self.progress.cursor.is_some_and(|it| number < it.next) {
            if (self.run.headway).note_earlier_page(number.next(), self.run.level, now) {
                self.keep_window();
            }
            let found = self.member.search(&self.window, Pass::Back);
            return self.keep(found, now, events);
        }
        if self.run.gap.take().is_some() && std::mem::take(&mut self.run.hides_place) {
            self.record.overflow = None;
            self.checkpoint();
        }
        let found = self.member.search(&self.window, Pass::InOrder);
        self.keep(found, now, events);
        self.unsaved |= self.absences.note_marks(&self.member, &page);
        let undrifted_ms = self.clock(now).without_drift_ms(page.time_ms());
        if let Some(time_ms) = undrifted_ms.filter(|_| self.run.level) {
            (self.record.time, self.unsaved) = (Some((time_ms, now)), true);
        }
        if self.record.handed.is_confirmed(page.header().directory) {
            self.forget_before(&page, now);
        }
        (self.progress.as_of_ms, self.progress.moved) = (Some(page.time_ms()), now);
        self.progress.last_page = page.whole().map(|_| page.encoded());
        self.move_cursor(Cursor::after(page.link()));
        if (self.run.headway).note_page(number.next(), self.run.level, now) {
            self.checkpoint();
            self.keep_window();
        }
        self.unsaved |= self.record.owed.note_page(&page);
        if self.record.owed.is_too_late(&self.directories, &page) {
            self.give_up_declined(events);
        } else if self.run.level && self.paces(now).may_read_declined() {
            self.run.gap = Some(Gap::Found);
        }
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
            && !self.record.owed.has_declined()
        {
            self.record.told_before = number.next();
            events.push(Event::Page(page));
        }
    }

    /// A page that is dated before one with a lower number shows that the shard's clocks were ahead.
    fn note_newest(&mut self, page: &VerifiedPage, now: Moment) {
        let (next, page_ms) = (page.header().number.next(), page.time_ms());
        let passed = (self.progress.cursor.map(|it| it.next)).zip(self.progress.as_of_ms);
        let last = self.run.furthest.max(passed);
        self.run.furthest = last.max(Some((next, page_ms)));
        if last.is_some_and(|(last, last_ms)| last < next && last_ms > page_ms) {
            self.go_back_in_time(page_ms, now);
            self.run.time.newest_ms = Some(page_ms);
        }
    }

    /// A run gets somewhere while its cursor gains on the present. Pages that all come equally late count only for a while.
    fn note_gain(&mut self, page: &VerifiedPage, now: Moment) {
        let lag_ms = now.uptime_ms as i64 - page.time_ms() as i64;
        let follows = self.window.newest().is_some_and(|it| {
            it.header().number < page.header().number && it.time_ms() < page.time_ms()
        });
        (self.run.gained).take_if(|(least_ms, _)| !follows || lag_ms + LEAST_GAIN_MS <= *least_ms);
        let (_, gained_ms) = *self.run.gained.get_or_insert((lag_ms, now.uptime_ms));
        if now.uptime_ms < gained_ms + LATE_SPELL_MS {
            self.run.heard = now;
        }
    }

    /// Erasing cannot be undone, so neither the relays' clock nor the phone's decides it alone.
    fn forget_before(&mut self, page: &VerifiedPage, now: Moment) {
        let (era, mut sure_ms) = (page.era(), page.time_ms());
        let settings = &self.directories.at_time(sure_ms).settings;
        if era == Era::EARLY {
            let (place, gap_ms) = ((page.header().number, sure_ms), settings.page_gap_ms());
            sure_ms = self.record.erasure.sure_ms(&self.member, place, gap_ms);
        }
        // A failed audit has pages read again.
        let sure_ms = self.record.audits.doubted_since_ms(sure_ms, settings);
        self.erase_keys_before(era, sure_ms.min(now.wall_ms));
    }

    pub(crate) fn erase_keys_before(&mut self, era: Era, time_ms: u64) {
        if self.record.overflow.is_some() || self.record.owed.has_declined() {
            return;
        }
        self.unsaved |= self.record.erasure.note(&self.member, era, time_ms);
        match self.awaits_search() {
            true => self.member.forget_keys_before(era, time_ms),
            false => self.member.forget_before(era, time_ms),
        }
    }

    /// A record that still waits may have had its text in the pruned pages.
    fn finish_search(&mut self, events: &mut Vec<Event>) {
        let old = self.record.unsearched.as_ref();
        if let Some(pages) = old.and_then(|it| it.pruned.clone())
            && self.awaits_search()
        {
            // The cursor may have counted some of them.
            self.record.pruned_pages = self.record.pruned_pages.max(pages.end - pages.start);
            events.push(Event::Pruned(pages));
        }
        self.searched = Window::default();
        self.unsaved |= self.record.unsearched.take().is_some();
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

    pub(crate) fn add_to_inbox(&mut self, alert: Alert, now: Moment) {
        let clock = self.clock(now);
        let (inbox, people) = (&mut self.inbox, &self.member.people);
        // Release 0.6.0 dropped one person's second copy of an alert without a trace, so deleting the first covers it.
        let is_old = alert.page < self.record.owed.read_to;
        if inbox.is_outdated(people, &alert) || (is_old && inbox.has_deleted(people, &alert)) {
            return;
        }
        let is_blocked =
            self.member.is_blocked(alert.enrolment) && !inbox.corrects_what_she_has(people, &alert);
        inbox.blocked.extend(is_blocked.then_some(alert.identity()));
        let (got_ms, is_undated) = clock.got_ms(alert.published_ms);
        if inbox.original_of(people, &alert).is_some() {
            return inbox.copies.push((alert, got_ms));
        }
        inbox.undated.extend(is_undated.then_some(alert.identity()));
        if !is_blocked {
            // Silence is for good, so while these differ it takes both.
            let times_ms = [clock.announcing_time_ms(), clock.time_ms()];
            let silences_at = |it: &_, ms| self.preferences.silences(it, ms, self.run.zone);
            let silences = |it: &Alert| times_ms.iter().all(|ms| silences_at(it, *ms));
            self.announcements.plan((inbox, people), &alert, silences);
        }
        inbox.add(alert, got_ms);
    }

    /// Adds an event for each alert that is due, unless this run has had one.
    pub fn announce(&mut self, now: Moment, events: &mut Vec<Event>) {
        self.unsaved |= (self.announcements).release(&self.inbox, self.progress.as_of_ms);
        for it in self.announcements.take_unsent() {
            let alert = self.inbox.get(&it.alert);
            events.extend(alert.map(|alert| it.event(self.entry(alert, now))));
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
            let offered = offered.whole().map(CertifiedPage::encode);
            let (held, offered) = (held.unwrap_or_default(), offered.unwrap_or_default());
            let fork = Fork {
                page,
                held: held.into(),
                offered: offered.into(),
            };
            self.forks.push(fork.clone());
            self.checkpoint();
            events.push(Event::Fork(fork));
        }
    }
}
