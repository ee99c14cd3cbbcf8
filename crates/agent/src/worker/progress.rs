//! An accepted alert's life: started, saved for each recipient, expired or cancelled.

use lantern_notification::AlertId;
use lantern_sending::Notification;
use roaring::RoaringBitmap;

use super::Worker;
use super::clock::Certified;
use super::keys::KEY;
use super::marks::MARK;
use crate::outbox::Stored;
use crate::roster::Roster;
use crate::store::unless_damaged;
use crate::{AlertStatus, AlertsPage, AlertsQuery, Error, Event, State};

impl Worker {
    pub fn alert(&self, id: AlertId) -> Result<AlertStatus, Error> {
        let (number, alert) = self.outbox.find(&self.store, id)?;
        let mut status = self.checker().status(number, &alert)?;
        self.forecast(&mut status)?;
        Ok(status)
    }

    pub fn alerts(&self, query: &AlertsQuery) -> Result<AlertsPage, Error> {
        let mut page = self.checker().page(query)?;
        (page.alerts.iter_mut()).try_for_each(|it| self.forecast(it))?;
        Ok(page)
    }

    /// Stops what is unsent. Columns that are already offered may still be saved.
    pub fn cancel(&mut self, id: AlertId) -> Result<AlertStatus, Error> {
        let (number, alert) = self.checker().find_cancellable(id)?;
        if let Some((State::Expired, ended_ms)) = alert.end {
            // If it expired by false clocks, a repair would otherwise send it.
            let cancel = |it: &mut Stored| it.end = Some((State::Cancelled, ended_ms));
            self.change_alert(number, cancel)?;
        }
        // On disk first, so that what is listed as cancelled never goes after a restart.
        if alert.is_open() {
            let cancelled = Stored {
                end: Some((State::Cancelled, self.ended_ms(&alert))),
                ..alert
            };
            let written = self.outbox.get(&self.store, number).and_then(|_| {
                (self.store).marked_transaction(|| self.store.put(number, &cancelled))
            });
            if written.is_err() && self.dispatch.held_back.insert(number, id) != Some(id) {
                self.dispatch.sender.cancel(id, self.clock.wall_ms());
            }
            written.map_err(|it| {
                it.despite("the alert is held back, and is cancelled once the disk takes writes; until then a restart may send it")
            })?;
        }
        self.dispatch.held_back.remove(&number);
        self.end(number, State::Cancelled)?;
        self.attempt(Self::settle_doubts);
        // It would only narrow who may have it. The next flush reports a failure.
        let _unwritten = self.outbox.flush(&self.store);
        self.alert(id)
    }

    /// For a request: memory changes only once the disk has.
    pub(super) fn change_alert(
        &mut self,
        number: u32,
        change: impl FnOnce(&mut Stored),
    ) -> Result<(), Error> {
        self.outbox.flush(&self.store)?;
        let mut changed = self.outbox.get(&self.store, number)?.clone();
        change(&mut changed);
        (self.store).marked_transaction(|| self.store.put(number, &changed))?;
        self.outbox.change(&self.store, number, |it| *it = changed)
    }

    /// One that has since been edited or corrected is left to that.
    pub(super) fn cancel_held_back(&mut self) {
        for (number, id) in self.dispatch.held_back.clone() {
            if let Err(Error::Conflict(_) | Error::UnknownAlert) = self.cancel(id) {
                self.dispatch.held_back.remove(&number);
            }
        }
    }

    pub(super) fn end(&mut self, number: u32, state: State) -> Result<(), Error> {
        let alert = self.outbox.get(&self.store, number)?;
        if !alert.is_open() {
            return Ok(());
        }
        if state != State::Saved {
            self.dispatch.sender.cancel(alert.id, self.clock.wall_ms());
        }
        let alert = self.outbox.read(&self.store, number)?;
        self.outbox.doubts.handle_end(number, &alert);
        self.dispatch.places.remove(&number);
        let ended_ms = self.ended_ms(&alert);
        if state == State::Expired && !alert.is_notice {
            self.outbox.lately.expired = Some((number, ended_ms));
        }
        let (id, told) = self.outbox.change(&self.store, number, |alert| {
            alert.end = Some((state, ended_ms));
            (
                alert.id,
                alert.is_notice.then(|| alert.recipients().clone()),
            )
        })?;
        match told {
            Some(told) => self.roster.note_told(&self.store, &told, ended_ms)?,
            None => self.announce(Event::Ended { alert: id, state }),
        }
        Ok(())
    }

    /// Alerts are erased by it, so a slow clock must not make it early.
    pub(super) fn ended_ms(&self, alert: &Stored) -> u64 {
        (self.clock.now_ms() + self.clock.lag_ms()).max(alert.started_ms().unwrap_or(0))
    }

    pub(super) fn settle_doubts(&mut self) -> Result<(), Error> {
        self.settle()?;
        match self.health.troubled {
            true => Ok(()),
            false => (self.outbox).settle_doubts(
                &self.store,
                &self.roster,
                self.dispatch.sender.unanswered(),
            ),
        }
    }

    /// Gives up the sender, and with it any answer to the offers that are under way.
    fn close_sender(&mut self) -> Result<(), Error> {
        self.dispatch.sender.close(self.clock.wall_ms());
        if self.health.troubled {
            (self.outbox.doubts).handle_lost_receipts(&self.outbox.open.numbers);
            return Ok(());
        }
        let unsure = [
            self.dispatch.sender.unanswered(),
            self.dispatch.take_unsure(),
        ]
        .concat();
        self.outbox.note_lasting(&self.store, &self.roster, unsure)
    }

    /// Divides the roster as the next sender will. No other may be left, with channels of its own.
    fn follow_layout(&mut self) -> Result<(), Error> {
        let arrangement = self.listing.arrangement(self.clock.wall_ms());
        if arrangement != self.roster.arrangement() {
            self.roster = Roster::load(&self.store, self.settings(), arrangement)?;
            (self.keys).handle_arrangement(&self.roster, self.clock.instant());
        }
        Ok(())
    }

    /// Before the last flush, so that the next start doubts no more people than it must.
    pub(super) fn close(&mut self) -> Result<(), Error> {
        self.close_sender()?;
        self.settle_doubts()?;
        self.outbox.narrow_open(&self.store)
    }

    pub(super) fn start(
        &mut self,
        number: u32,
        alert: &Stored,
        now: Certified,
    ) -> Result<(), Error> {
        let now_ms = now.reached_ms();
        let found = self.checker().looked_up(alert)?;
        let series = self.outbox.series_of(&self.store, alert)?;
        if self.awaits_original(&found, &series) {
            self.outbox.doubts.waiting.insert(number);
            return Ok(());
        }
        let (is_empty, per_minute) = (
            found.recipients().is_empty(),
            self.settings().express_per_minute,
        );
        let dropped = self.checker().named_without_phones(alert)?;
        let started = self.outbox.change(&self.store, number, |alert| {
            *alert = found;
            if !is_empty || dropped > 0 {
                let express = !is_empty && self.dispatch.express.take(alert, per_minute, now_ms);
                alert.start(now_ms);
                alert.progress(|it| (it.express, it.dropped) = (express, dropped));
                series.thread(alert);
                alert.waits.send = None;
                self.dispatch.claims.note(alert);
            }
            alert.clone()
        })?;
        match is_empty {
            true => self.end_unaddressed(number, alert),
            false => self.enqueue(number, &started),
        }
    }

    /// A notice, or a correction that nobody turns out to need, is no cause for a warning.
    fn end_unaddressed(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        if !alert.is_notice && !alert.follows() {
            self.outbox.lately.unaddressed = Some((number, self.clock.now_ms()));
        }
        self.end(number, State::NoRecipients)
    }

    pub(super) fn settle(&mut self) -> Result<(), Error> {
        let unsure = self.dispatch.take_unsure();
        self.outbox
            .note_lasting(&self.store, &self.roster, unsure)?;
        let mut saved = std::mem::take(&mut self.dispatch.saved);
        saved.sort_unstable();
        let kind = |it: &Notification| (it.alert, it.cohort_of().is_some());
        for run in saved.chunk_by(|a, b| kind(a) == kind(b)) {
            match kind(&run[0]) {
                (MARK, _) => self.marks.handle_saved(run),
                (number, _) if number & KEY != 0 => {
                    self.keys.handle_delivered(run, self.clock.instant())
                }
                (number, _) if !self.outbox.has(&self.store, number)? => {}
                (_, true) => self.keys.records_saved += run.len() as u64,
                (number, false) => self.note_saved(number, run.iter().map(|it| it.person))?,
            }
        }
        Ok(())
    }

    fn note_saved(&mut self, number: u32, people: impl Iterator<Item = u32>) -> Result<(), Error> {
        let at_ms = self.clock.wall_ms();
        let (alert, people, finished) = self.outbox.change(&self.store, number, |alert| {
            let mut saved = Vec::new();
            alert.progress(|it| {
                saved.extend(people.filter(|person| it.unsaved.remove(*person)));
                it.unsure -= RoaringBitmap::from_iter(&saved);
                it.first_saved_ms.get_or_insert(at_ms);
            });
            let id = Some(alert.id).filter(|_| !alert.is_notice);
            (id, saved, alert.unsaved().is_empty())
        })?;
        if let Some(alert) = alert.filter(|_| self.options.events.is_some()) {
            let ids = people.into_iter().filter_map(|it| self.roster.id(it));
            let people = ids.map(str::to_owned).collect();
            self.announce(Event::Saved {
                alert,
                people,
                at_ms,
            });
        }
        match finished {
            true => self.end(number, State::Saved),
            false => Ok(()),
        }
    }

    fn announce(&self, event: Event) {
        if let Some(events) = &self.options.events {
            let _unheard = events.send(event);
        }
    }

    /// Forgets all work in progress, and queues every unsaved notification again.
    pub(super) fn requeue(&mut self) -> Result<(), Error> {
        self.close_sender()?;
        self.health.troubled = true;
        self.follow_layout()?;
        let paused = self.must_pause();
        self.dispatch
            .reset(&self.listing, paused, self.clock.wall_ms());
        self.keys.cohorts.handle_reset();
        self.marks.handle_reset();
        self.outbox.too_soon = self.too_soon();
        self.outbox.lapsed = (self.clock.now_ms(), u32::MAX);
        for number in self.outbox.reset() {
            let Some(alert) = unless_damaged(self.outbox.read(&self.store, number))? else {
                continue;
            };
            self.outbox.count(number, &alert);
            let alert = self.doubt_if_restored(number, alert)?;
            if alert.state() == State::Queued {
                self.resume(number, alert)?;
            }
        }
        self.health.troubled = false;
        if std::mem::take(&mut self.outbox.behind.at_start) {
            self.outbox.flush_ahead(&self.store)?;
        }
        Ok(())
    }

    /// An older copy of the store cannot know whom an alert has reached since, nor can one that
    /// took no writes. Nor can a new device while the old one is still listed, since that sends what is due.
    fn doubt_if_restored(&mut self, number: u32, alert: Stored) -> Result<Stored, Error> {
        let now_ms = self.clock.wall_ms();
        let is_to_come = alert.state() == State::Scheduled && alert.send_ms > now_ms;
        let is_hers_alone = is_to_come && !self.is_unsettled(number, &alert);
        if is_hers_alone && !alert.unsure().is_empty() {
            self.outbox.doubts.forget(number);
            return self.outbox.change(&self.store, number, |alert| {
                alert.replan(|it| it.doubted.clear());
                alert.clone()
            });
        }
        let is_behind = self.outbox.behind.at_start && !is_to_come;
        if !is_behind && (self.check_reviewed().is_ok() || is_hers_alone) {
            return Ok(alert);
        }
        let mut audience = self.checker().audience_now(&alert)?;
        // A store that only took no writes enrolled nobody meanwhile.
        if self.check_reviewed().is_ok() {
            audience &= self.roster.enrolled();
        }
        let alert = self.outbox.change(&self.store, number, |alert| {
            alert.doubt(audience, self.roster.enrolled());
            alert.clone()
        })?;
        self.outbox.doubts.handle_forgotten(number, &alert);
        Ok(alert)
    }

    pub(super) fn resume(&mut self, number: u32, alert: Stored) -> Result<(), Error> {
        let all = alert.unsaved().clone();
        self.resume_for(number, alert, &all)
    }

    /// Drops those who have no phone, and queues the rest of those whom the sender `lacks`.
    pub(super) fn resume_for(
        &mut self,
        number: u32,
        mut alert: Stored,
        lacks: &RoaringBitmap,
    ) -> Result<(), Error> {
        let gone = self.roster.unreachable(alert.unsaved());
        if !gone.is_empty() {
            let shown = (self.outbox.doubts).lasting_among(number, &gone & alert.unsure());
            alert = self.outbox.change(&self.store, number, |alert| {
                alert.progress(|it| it.drop_people(&gone, shown));
                alert.clone()
            })?;
        }
        match (alert.recipients().is_empty(), alert.unsaved().is_empty()) {
            (true, _) => self.end_unaddressed(number, &alert)?,
            (_, true) => self.end(number, State::Saved)?,
            _ if self.dispatch.paused => {}
            _ => self.enqueue_for(number, alert, lacks)?,
        }
        Ok(())
    }
}
