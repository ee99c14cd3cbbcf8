//! Starting again what a change of the roster has outdated, and nothing else.
//!
//! A long text takes many rounds, so one that began again at every edit would never end.

use std::collections::BTreeSet;

use lantern_sending::Channel;
use roaring::RoaringBitmap;

use super::Dispatch;
use crate::books::Books;
use crate::outbox::Stored;
use crate::roster::Changes;
use crate::{Result, State};

impl Dispatch {
    /// What is unsaved for these goes to a new phone, or is dropped if there is none.
    fn follow_phones(&mut self, books: &mut Books, changes: &Changes) -> Result<()> {
        let lost = &changes.lost_phone;
        if lost.is_empty() {
            return Ok(());
        }
        self.settle(books)?;
        let mut outdated = Vec::new();
        let former = |it| changes.former_channels.get(&it).copied();
        for number in books.outbox.open.numbers.clone() {
            let Some(alert) = queued(books, number)? else {
                continue;
            };
            // Even if she has it, a record of her cohort's may still be to go.
            let before = (lost & alert.recipients()).into_iter().filter_map(former);
            let due = lost & alert.unsaved();
            let now = due.iter().filter_map(|it| books.roster.channel(it));
            let channels = BTreeSet::from_iter(now.chain(before));
            if !due.is_empty() || !channels.is_empty() {
                let lacking = self.abandon_retired_cohorts(books, &alert, &channels) | due;
                self.withdraw(books, number, &alert, &channels, &(lost | &lacking));
                outdated.push((number, lacking));
            }
        }
        self.doubt_offers_of(books, &outdated.iter().map(|it| it.0).collect())?;
        for (number, lacking) in outdated {
            if let Some(alert) = queued(books, number)? {
                self.resume_for(books, number, alert, &lacking)?;
            }
        }
        Ok(())
    }

    pub fn follow_roster(&mut self, books: &mut Books, changes: &Changes) -> Result<()> {
        (self.keys).handle_roster_change(&changes.lost_phone, books.clock.instant());
        if books.health.troubled || self.paused != books.must_pause() {
            return self.requeue(books);
        }
        // A held text may have lacked only a name, or an entry that opens.
        for (number, held) in &books.outbox.held {
            if !held.is_disjoint(&changes.details) {
                *self.stale_texts.entry(*number).or_default() |= held & &changes.details;
            }
        }
        self.follow_phones(books, changes)
    }

    pub fn has_stale_texts(&self) -> bool {
        !self.stale_texts.is_empty()
    }

    /// Starts an alert again for those for whom a text has been made that is now wrong.
    pub fn remake_stale_texts(&mut self, books: &mut Books) -> Result<()> {
        if !self.has_stale_texts() {
            return Ok(());
        }
        self.settle(books)?;
        let mut outdated = RoaringBitmap::new();
        for (number, people) in std::mem::take(&mut self.stale_texts) {
            let Some(alert) = queued(books, number)?.filter(|_| !self.paused) else {
                continue;
            };
            let (mut stale, mut channels) = (RoaringBitmap::new(), BTreeSet::new());
            for (channel, people) in books.roster.channels_of(&(people & alert.unsaved())) {
                let unread = self.sender.unread(alert.id, channel);
                let unread = RoaringBitmap::from_iter(unread.map(|it| it.person));
                let read = RoaringBitmap::from_iter(people) - unread;
                channels.extend((!read.is_empty()).then_some(channel));
                stale |= read;
            }
            if stale.is_empty() {
                continue;
            }
            self.withdraw(books, number, &alert, &channels, &stale);
            self.enqueue_for(books, number, alert, &stale)?;
            outdated.insert(number);
        }
        self.doubt_offers_of(books, &outdated)
    }

    /// A lost phone may have a retired cohort's key. So the alert is given up wherever such a record is still to
    /// go, to be divided among the cohorts that are left. Returns those who await it there.
    fn abandon_retired_cohorts(
        &mut self,
        books: &Books,
        alert: &Stored,
        channels: &BTreeSet<Channel>,
    ) -> RoaringBitmap {
        let (sender, cohorts) = (&mut self.sender, &self.keys.cohorts);
        let has_retired =
            |at: &Channel| (sender.cohorts(alert.id, *at)).any(|key| !cohorts.has_key(*at, key));
        let channels = BTreeSet::from_iter(channels.iter().copied().filter(has_retired));
        if channels.is_empty() {
            return RoaringBitmap::new();
        }
        sender.abandon(alert.id, &channels, books.clock.wall_ms());
        let is_there =
            |it: &u32| (books.roster.channel(*it)).is_some_and(|it| channels.contains(&it));
        alert.unsaved().iter().filter(is_there).collect()
    }

    /// Takes it from the sender for these people, who were queued in these channels.
    fn withdraw(
        &mut self,
        books: &mut Books,
        number: u32,
        alert: &Stored,
        channels: &BTreeSet<Channel>,
        people: &RoaringBitmap,
    ) {
        let (is_gone, now_ms) = (|it| people.contains(it), books.clock.wall_ms());
        (self.sender).withdraw(alert.id, channels, is_gone, now_ms);
        let held = books.outbox.held.remove(&number).unwrap_or_default() - people;
        (books.outbox.held).extend((!held.is_empty()).then_some((number, held)));
    }

    /// No receipt will save these alerts by the offers that are under way.
    fn doubt_offers_of(&mut self, books: &mut Books, alerts: &RoaringBitmap) -> Result<()> {
        if alerts.is_empty() {
            return Ok(());
        }
        let mut offered = self.sender.unanswered();
        offered.retain(|it| alerts.contains(it.1.alert));
        offered.extend(self.take_unsure());
        books
            .outbox
            .note_lasting(&books.store, &books.roster, offered)
    }
}

fn queued(books: &Books, number: u32) -> Result<Option<Stored>> {
    if !books.outbox.open.numbers.contains(number) {
        return Ok(None);
    }
    let alert = books.sound_alert(number)?;
    Ok(alert.filter(|it| it.state() == State::Queued))
}
