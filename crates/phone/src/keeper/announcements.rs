//! The alerts that are in the inbox, and of which the app has yet to hear.
//!
//! They are stored with the alerts, so a run that dies in between leaves them to the next.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::blocking::Ruling;
use super::event::Event;
use super::inbox::{Alert, Identity};
use super::state::State;
use super::time::CLOCK_TOLERANCE_MS;
use crate::clock::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    alert: Identity,
    silent: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Announcements {
    /// In the order in which the app hears of them.
    due: Vec<Announcement>,
    /// So many of those are on their way to it.
    #[serde(skip)]
    sent: usize,
    /// Silent corrections that came ahead of unread pages, in which a version may be that is not silent.
    held: Vec<Identity>,
    /// Alerts that have been silent so far. Any may turn out to correct one that is not.
    silenced: BTreeSet<Identity>,
}

impl Announcement {
    pub fn of(event: &Event) -> Option<Self> {
        let (entry, silent) = match event {
            Event::Shown(entry) => (entry, false),
            Event::Silent(entry) => (entry, true),
            _ => return None,
        };
        let alert = entry.alert.identity();
        Some(Self { alert, silent })
    }
}

impl Announcements {
    pub(super) fn begin_run(&mut self) {
        self.sent = 0;
    }

    /// The app has heard of this one, and so of all before it.
    pub fn heard(&mut self, announcement: Announcement) {
        if let Some(last) = self.due.iter().position(|it| *it == announcement) {
            self.due.drain(..=last);
            self.sent = self.sent.saturating_sub(last + 1);
        }
    }

    /// For an app that is on the keeper's thread.
    pub fn heard_all(&mut self) {
        self.due.drain(..std::mem::take(&mut self.sent));
    }

    fn add(&mut self, alert: Identity, silent: bool) {
        self.due.push(Announcement { alert, silent });
    }
}

impl State {
    /// A correction is announced if anything that it corrects would be, whichever of them comes first.
    pub(super) fn add_to_inbox(&mut self, alert: Alert, now: Moment) {
        if self.inbox.is_outdated(&self.member, &alert) || self.was_deleted_before_upgrade(&alert) {
            return;
        }
        let ruling = self.ruling(&alert, now);
        if ruling != Ruling::Show {
            // A copy in another page may be outside the block.
            self.member.shown.remove(&alert.identity());
            let waits = ruling == Ruling::Wait && !self.unjudged.contains(&alert);
            return self.unjudged.extend(waits.then_some(alert));
        }
        // Too early a time would have it deleted before she has seen it.
        let by_clock_ms = Some(self.corrected_clock_ms(now))
            .filter(|ms| !self.run.has_time || *ms > self.sure_time_ms(now) + CLOCK_TOLERANCE_MS);
        let got_ms = by_clock_ms.max(alert.published_ms);
        let got_ms = self.sure_time_ms(now).max(got_ms.unwrap_or(0));
        if self.inbox.original_of(&self.member, &alert).is_some() {
            return self.inbox.copies.push((alert, got_ms));
        }
        // Silence is for good, so while these differ it takes both.
        let times_ms = [self.announcing_time_ms(now), self.time_ms(now)];
        let silences_at = |it, ms| (self.preferences).silences(it, ms, self.run.zone);
        let silences = |it| times_ms.iter().all(|ms| silences_at(it, *ms));
        let silent = silences(&alert) && self.inbox.corrected(&self.member, &alert).all(silences);
        let (identity, announcements) = (alert.identity(), &mut self.announcements);
        announcements.silenced.extend(silent.then_some(identity));
        if silent && alert.corrects.is_some() {
            announcements.held.push(identity);
        } else {
            announcements.add(identity, silent);
        }
        for later in self
            .inbox
            .corrections(&self.member, &alert)
            .into_iter()
            .map(Alert::identity)
        {
            if !silent && announcements.silenced.remove(&later) {
                announcements.held.retain(|it| *it != later);
                announcements.add(later, false);
            }
        }
        self.inbox.undated.extend(by_clock_ms.map(|_| identity));
        self.inbox.add(alert, got_ms);
    }

    /// Adds an event for each alert that is due, unless this run has had one.
    pub fn announce(&mut self, now: Moment, events: &mut Vec<Event>) {
        self.judge_waiting_alerts(now);
        let (inbox, announcements) = (&self.inbox, &mut self.announcements);
        let is_passed = |it: &mut Identity| {
            (inbox.get(it)).is_none_or(|alert| alert.published_ms <= self.progress.as_of_ms)
        };
        for alert in Vec::from_iter(announcements.held.extract_if(.., is_passed)) {
            announcements.add(alert, true);
            self.unsaved = true;
        }
        let sent = std::mem::replace(&mut announcements.sent, announcements.due.len());
        events.extend(self.announcements.due[sent..].iter().filter_map(|it| {
            let entry = self.entry(self.inbox.get(&it.alert)?, now);
            Some(match it.silent {
                true => Event::Silent(entry),
                false => Event::Shown(entry),
            })
        }));
    }

    pub(super) fn forget_deleted(&mut self) {
        // Pages that wait to be read again may hold them.
        let read_ms = (self.progress.as_of_ms).filter(|_| !self.must_read_again());
        self.inbox.forget_deleted(read_ms.unwrap_or(0));
        (self.announcements.silenced).retain(|it| self.inbox.get(it).is_some());
    }
}
