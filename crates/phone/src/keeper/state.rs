//! All that a phone knows. Each part owns its facts and knows nothing of the whole. What takes several parts
//! comes in layers: `cursor` and `health` lean on this file, `acts` and `run` on those, and `reports` on all.

use bytes::Bytes;
use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{Bucket, Directories, OrganizerId, PageNumber, Shard, sizing};

use super::absence::Absences;
use super::alert::{Alert, InboxEntry};
use super::announcements::Announcements;
use super::event::{Event, Fork};
use super::inbox::Inbox;
use super::member::Member;
use super::order;
use super::pace::{Offer, Paces};
use super::preferences::Preferences;
use super::record::{Progress, Record, Run, RunStatus};
use super::time::Clock;
use super::window::Window;
use crate::chain::Cursor;
use crate::clock::Moment;
use crate::consent::{Choice, Consent};
use crate::postbag::Postbag;

pub(crate) struct State {
    pub directories: Directories,
    pub member: Member,
    pub preferences: Preferences,
    pub consent: Consent,
    pub offer: Option<Offer>,
    /// The organizers of whose computers she wants to be warned.
    pub watched: Vec<OrganizerId>,
    pub absences: Absences,
    pub postbag: Postbag,
    pub record: Record,
    pub inbox: Inbox,
    pub announcements: Announcements,
    pub forks: Vec<Fork>,
    /// Ahead of the record's checkpoint during a run.
    pub progress: Progress,
    /// The pages up to the cursor, if they are at hand.
    pub window: Window,
    /// The window as it is stored, while runs are being cut short.
    pub kept_pages: Vec<(PageNumber, Bytes)>,
    /// The last pages of the search after an upgrade.
    pub searched: Window,
    /// That of a run in another handle.
    pub run_status: Option<RunStatus>,
    /// Whether something must be stored before the app is told of it.
    pub unsaved: bool,
    /// Why a run's last try at that failed, if it did.
    pub unstored: Option<String>,
    pub(super) run: Run,
}

impl State {
    pub fn new(directories: Directories, member: Member, record: Record) -> Self {
        let (shard, joined_ms) = (member.shard(&directories), record.created.wall_ms);
        Self {
            consent: Consent::on_joining(Choice::ON_JOINING, &directories, shard, joined_ms),
            offer: None,
            directories,
            member,
            preferences: Preferences::default(),
            watched: Vec::new(),
            absences: Absences::default(),
            postbag: Postbag::default(),
            progress: record.checkpoint.clone(),
            record,
            inbox: Inbox::default(),
            announcements: Announcements::default(),
            forks: Vec::new(),
            window: Window::default(),
            kept_pages: Vec::new(),
            searched: Window::default(),
            run_status: None,
            unsaved: false,
            unstored: None,
            run: Run::default(),
        }
    }

    /// A new phone whose member chose light reads as she joined.
    #[cfg(test)]
    pub fn light_reader(directories: Directories, member: Member, record: Record) -> Self {
        let (shard, joined_ms) = (member.shard(&directories), record.created.wall_ms);
        Self {
            consent: Consent::on_joining(Choice::LightReads, &directories, shard, joined_ms),
            ..Self::new(directories, member, record)
        }
    }

    pub fn clock(&self, now: Moment) -> Clock {
        Clock {
            now,
            learnt: self.record.time,
            page_ms: self.progress.as_of_ms,
            moved: self.progress.moved,
            run: self.run.time,
        }
    }

    pub(super) fn time_ms(&self, now: Moment) -> u64 {
        self.clock(now).time_ms()
    }

    pub fn paces(&self, now: Moment) -> Paces<'_> {
        Paces {
            directories: &self.directories,
            consent: self.consent,
            joining: None,
            member: &self.member,
            owed: &self.record.owed,
            now_ms: self.time_ms(now),
            as_of_ms: self.as_of_ms().unwrap_or(0),
        }
    }

    pub fn bucket(&self) -> Bucket {
        self.member.bucket(self.directories.latest())
    }

    pub(super) fn shard(&self) -> Shard {
        self.member.shard(&self.directories)
    }

    pub fn next_page(&self) -> Option<PageNumber> {
        let running = self.run_status.map(|it| PageNumber(it.next_page));
        running.or(self.progress.cursor.map(|cursor| cursor.next))
    }

    pub(super) fn as_of_ms(&self) -> Option<u64> {
        if let Some(declined) = &self.record.owed.declined {
            return declined.as_of_ms;
        }
        let running_ms = self.run_status.map(|it| it.as_of_ms);
        running_ms.or(self.progress.as_of_ms)
    }

    /// None while the storage fails: other handles would call an inbox current that lacks alerts.
    pub fn own_run_status(&self) -> Option<RunStatus> {
        if self.unstored.is_some() {
            return None;
        }
        Some(RunStatus {
            next_page: self.progress.cursor?.next.0,
            as_of_ms: self.progress.as_of_ms?,
            moved_uptime_ms: self.progress.moved.uptime_ms,
        })
    }

    /// The version that it cannot read may have made any page void, so it can vouch for none.
    pub fn is_too_old(&self) -> bool {
        self.record.needed_format > sizing::FORMAT as u8
    }

    /// Whether the window ends at the cursor, with all that the phone has read of the look-back.
    pub fn has_lookback(&self) -> bool {
        let newest = self.window.newest().map(|page| Cursor::after(page.link()));
        newest.is_some() && newest == self.progress.cursor
    }

    /// Where the window ends, if that is in the look-back. Short runs may each read only a part of that.
    pub fn lookback_held_to(&self) -> Option<PageNumber> {
        let cursor = self.progress.cursor?.next;
        let end = self.window.newest()?.header().number.next();
        let is_part = end < cursor && end.0 + LOOKBACK_PAGES > cursor.0;
        (is_part || self.has_lookback()).then_some(end)
    }

    /// The same for the search after an upgrade.
    pub fn searched_to(&self) -> Option<u64> {
        self.record.unsearched.as_ref()?.held_to(&self.searched)
    }

    pub(super) fn awaits_search(&self) -> bool {
        (self.record.unsearched.iter()).any(|it| it.is_awaited_by(&self.member))
    }

    /// Whether an alert may lie in pages that the cursor has passed.
    pub(super) fn must_read_again(&self) -> bool {
        self.has_overflowed() || self.record.owed.has_declined()
    }

    /// The same, of pages that a run reads without asking the member.
    pub(super) fn has_overflowed(&self) -> bool {
        self.record.overflow.is_some() || self.awaits_search()
    }

    /// The notice with a person's name may come after her first alerts.
    pub(super) fn name_alerts(&mut self) {
        for enrolment in &self.member.enrolments {
            (self.inbox).name(enrolment.number, &self.member.people.name(enrolment.number));
        }
    }

    pub fn entry(&self, alert: &Alert, now: Moment) -> InboxEntry {
        let is_ahead = self.next_page() < Some(alert.page) || self.must_read_again();
        let now_ms = self.clock(now).announcing_time_ms();
        (self.inbox).entry(&self.member.people, alert, is_ahead, now_ms)
    }

    /// Newest first.
    pub fn entries(&self, now: Moment) -> Vec<InboxEntry> {
        self.listed(false, now)
    }

    pub fn blocked_entries(&self, now: Moment) -> Vec<InboxEntry> {
        self.listed(true, now)
    }

    fn listed(&self, blocked: bool, now: Moment) -> Vec<InboxEntry> {
        let alerts = order::listed(
            (&self.inbox, &self.member.people),
            (&self.directories, self.shard()),
            blocked,
        );
        alerts.into_iter().map(|it| self.entry(it, now)).collect()
    }

    /// A later page of a batch may have corrected an alert of which these tell.
    pub fn renew_entries(&self, events: &mut [Event], now: Moment) {
        for event in events {
            if let Event::Shown(entry) | Event::Silent(entry) = event {
                *entry = self.entry(&entry.alert, now);
            }
        }
    }
}
