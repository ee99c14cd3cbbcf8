//! The alerts that are in the inbox, and of which the app has yet to hear.
//!
//! They are stored with the alerts, so a run that dies in between leaves them to the next.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::alert::{Alert, Identity, InboxEntry};
use super::event::Event;
use super::inbox::{Inbox, is_same_entry};
use super::people::People;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub(super) alert: Identity,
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

    pub(super) fn event(self, entry: InboxEntry) -> Event {
        match self.silent {
            true => Event::Silent(entry),
            false => Event::Shown(entry),
        }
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

    pub(crate) fn is_due(&self, alert: &Identity) -> bool {
        self.due.iter().any(|it| it.alert == *alert) || self.held.contains(alert)
    }

    fn add(&mut self, alert: Identity, silent: bool) {
        self.due.push(Announcement { alert, silent });
    }

    /// For one that was to be silent, or has been.
    fn ring(&mut self, alert: Identity) {
        match self.due[self.sent..]
            .iter_mut()
            .find(|it| it.alert == alert)
        {
            Some(unsent) => unsent.silent = false,
            None => self.add(alert, false),
        }
    }

    /// For an alert that is about to enter the inbox. A correction is announced if anything that it corrects
    /// would be, whichever of them comes first. Likewise it passes a block if that is in the inbox.
    pub(super) fn plan(
        &mut self,
        (inbox, people): (&mut Inbox, &People),
        alert: &Alert,
        silences: impl Fn(&Alert) -> bool,
    ) {
        let silent = silences(alert) && inbox.corrected(people, alert).all(&silences);
        for heir in inbox.unfold(people, alert) {
            if !self.silenced.contains(&heir) {
                self.ring(heir);
            }
        }
        let identity = alert.identity();
        let is_unheard = |it: &Identity| !silent && self.silenced.contains(it);
        let is_repeat = inbox.fold(people, alert, is_unheard);
        self.silenced.extend(silent.then_some(identity));
        if silent && alert.corrects.is_some() {
            self.held.push(identity);
        } else {
            self.add(identity, silent || is_repeat);
        }
        let corrections = inbox.corrections(people, alert).into_iter();
        for later in Vec::from_iter(corrections.map(Alert::identity)) {
            if inbox.blocked.contains(&later) {
                if !is_same_entry(people, later.1, alert.enrolment) {
                    continue;
                }
                inbox.blocked.remove(&later);
                let is_silent = silent && inbox.get(&later).is_some_and(|it| !it.urgent);
                self.silenced.extend(is_silent.then_some(later));
                self.add(later, is_silent);
            } else if !silent && self.silenced.remove(&later) {
                self.held.retain(|it| *it != later);
                self.add(later, false);
            }
        }
    }

    /// For when all pages up to that time have been read. Returns whether any was waiting for that.
    pub(super) fn release(&mut self, inbox: &Inbox, as_of_ms: Option<u64>) -> bool {
        let is_passed = |it: &mut _| inbox.get(it).is_none_or(|it| it.published_ms <= as_of_ms);
        let passed = Vec::from_iter(self.held.extract_if(.., is_passed));
        passed.iter().for_each(|it| self.add(*it, true));
        !passed.is_empty()
    }

    /// Those that are due, unless this run has had them.
    pub(super) fn take_unsent(&mut self) -> Vec<Announcement> {
        self.due[std::mem::replace(&mut self.sent, self.due.len())..].to_vec()
    }

    pub(super) fn forget_deleted(&mut self, inbox: &Inbox) {
        self.silenced.retain(|it| inbox.get(it).is_some());
    }
}
