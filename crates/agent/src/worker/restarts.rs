//! Starting again what a change of the roster has outdated, and nothing else.
//!
//! A long text takes many rounds, so one that began again at every edit would never end.

use std::collections::BTreeSet;

use lantern_sending::Channel;
use roaring::RoaringBitmap;

use super::Worker;
use crate::outbox::Stored;
use crate::outbox::kept::Kept;
use crate::outbox::merge::Template;
use crate::roster::{Changes, rows};
use crate::store::unless_damaged;
use crate::{Error, Person, State};

impl Worker {
    /// What is unsaved for these goes to a new phone, or is dropped if there is none.
    pub(super) fn follow_phones(&mut self, changes: &Changes) -> Result<(), Error> {
        let lost = &changes.lost_phone;
        if lost.is_empty() {
            return Ok(());
        }
        self.settle()?;
        let mut outdated = Vec::new();
        let former = |it| changes.former_channels.get(&it).copied();
        for number in self.outbox.open.numbers.clone() {
            let Some(alert) = self.queued(number)? else {
                continue;
            };
            // Even if she has it, a record of her cohort's may still be to go.
            let before = (lost & alert.recipients()).into_iter().filter_map(former);
            let due = lost & alert.unsaved();
            let now = due.iter().filter_map(|it| self.roster.channel(it));
            let channels = BTreeSet::from_iter(now.chain(before));
            if !due.is_empty() || !channels.is_empty() {
                let lacking = self.abandon_retired_cohorts(&alert, &channels) | due;
                self.withdraw(number, &alert, &channels, &(lost | &lacking));
                outdated.push((number, lacking));
            }
        }
        self.doubt_offers_of(&outdated.iter().map(|it| it.0).collect())?;
        for (number, lacking) in outdated {
            if let Some(alert) = self.queued(number)? {
                self.resume_for(number, alert, &lacking)?;
            }
        }
        Ok(())
    }

    pub(super) fn note_stale_texts(&mut self, changes: &Changes) -> Result<(), Error> {
        if changes.details.is_empty() && !changes.has_new_roles {
            return Ok(());
        }
        self.outbox.details_stamp = rand::random();
        for number in self.outbox.merging.clone() {
            let Some(alert) = self.queued(number)? else {
                continue;
            };
            let stale = match changes.has_new_roles {
                true => alert.unsaved().clone(),
                false => self.changed_texts((number, &alert), changes)?,
            };
            if !stale.is_empty() {
                *self.dispatch.stale_texts.entry(number).or_default() |= stale;
            }
        }
        Ok(())
    }

    /// They wait for the end of a list of people, which may change many more.
    pub(super) fn has_stale_texts(&self) -> bool {
        !self.dispatch.stale_texts.is_empty() && !self.is_applying()
    }

    /// Starts an alert again for those for whom a text has been made that is now wrong.
    pub(super) fn remake_stale_texts(&mut self) -> Result<(), Error> {
        if !self.has_stale_texts() {
            return Ok(());
        }
        self.settle()?;
        let mut outdated = RoaringBitmap::new();
        for (number, people) in std::mem::take(&mut self.dispatch.stale_texts) {
            let Some(alert) = self.queued(number)?.filter(|_| !self.dispatch.paused) else {
                continue;
            };
            let (mut stale, mut channels) = (RoaringBitmap::new(), BTreeSet::new());
            for (channel, people) in self.roster.channels_of(&(people & alert.unsaved())) {
                let unread = self.dispatch.sender.unread(alert.id, channel);
                let unread = RoaringBitmap::from_iter(unread.map(|it| it.person));
                let read = RoaringBitmap::from_iter(people) - unread;
                channels.extend((!read.is_empty()).then_some(channel));
                stale |= read;
            }
            if stale.is_empty() {
                continue;
            }
            self.withdraw(number, &alert, &channels, &stale);
            self.enqueue_for(number, alert, &stale)?;
            outdated.insert(number);
        }
        self.doubt_offers_of(&outdated)
    }

    /// A lost phone may have a retired cohort's key. So the alert is given up wherever such a record is still to
    /// go, to be divided among the cohorts that are left. Returns those who await it there.
    fn abandon_retired_cohorts(
        &mut self,
        alert: &Stored,
        channels: &BTreeSet<Channel>,
    ) -> RoaringBitmap {
        let (sender, cohorts) = (&mut self.dispatch.sender, &self.keys.cohorts);
        let has_retired =
            |at: &Channel| (sender.cohorts(alert.id, *at)).any(|key| !cohorts.has_key(*at, key));
        let channels = BTreeSet::from_iter(channels.iter().copied().filter(has_retired));
        if channels.is_empty() {
            return RoaringBitmap::new();
        }
        sender.abandon(alert.id, &channels, self.clock.wall_ms());
        let is_there =
            |it: &u32| (self.roster.channel(*it)).is_some_and(|it| channels.contains(&it));
        alert.unsaved().iter().filter(is_there).collect()
    }

    /// Takes it from the sender for these people, who were queued in these channels.
    fn withdraw(
        &mut self,
        number: u32,
        alert: &Stored,
        channels: &BTreeSet<Channel>,
        people: &RoaringBitmap,
    ) {
        let (is_gone, now_ms) = (|it| people.contains(it), self.clock.wall_ms());
        (self.dispatch.sender).withdraw(alert.id, channels, is_gone, now_ms);
        let held = self.outbox.held.remove(&number).unwrap_or_default() - people;
        (self.outbox.held).extend((!held.is_empty()).then_some((number, held)));
    }

    /// Those who await the alert, and whose text is not what it was.
    fn changed_texts(
        &self,
        (number, alert): (u32, &Stored),
        changes: &Changes,
    ) -> Result<RoaringBitmap, Error> {
        let templates: Vec<_> = alert
            .all_texts()
            .map(Template::parse)
            .collect::<Result<_, _>>()?;
        let (view, mut changed) = (alert.view(&self.store, number)?, RoaringBitmap::new());
        for person in &changes.details & alert.unsaved() {
            let template = &templates[alert.readers().text_of(person)];
            let kept = unless_damaged(Kept::load(&self.store, person))?.unwrap_or_default();
            let details = |it: Person| view.apply(&self.roster.roles, (person, &kept), it);
            let text = |it| details(it).map(|it| template.fill(&it));
            let before = changes.former_details.get(&person).cloned().map(text);
            let now = unless_damaged(rows::record(&self.store, person))?.map(|it| text(it.person));
            changed.extend((before != now).then_some(person));
        }
        Ok(changed)
    }

    /// No receipt will save these alerts by the offers that are under way.
    fn doubt_offers_of(&mut self, alerts: &RoaringBitmap) -> Result<(), Error> {
        if alerts.is_empty() {
            return Ok(());
        }
        let mut offered = self.dispatch.sender.unanswered();
        offered.retain(|it| alerts.contains(it.1.alert));
        offered.extend(self.dispatch.take_unsure());
        self.outbox.note_lasting(&self.store, &self.roster, offered)
    }

    fn queued(&self, number: u32) -> Result<Option<Stored>, Error> {
        if !self.outbox.open.numbers.contains(number) {
            return Ok(None);
        }
        let alert = unless_damaged(self.outbox.read(&self.store, number))?;
        Ok(alert.filter(|it| it.state() == State::Queued))
    }
}
