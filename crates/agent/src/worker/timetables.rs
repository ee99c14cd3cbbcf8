//! Giving an alert its timetables, and with them to the sender.
//!
//! An alert is booked once, from its send time. Restarts, resends and repairs find what it was given.
//! Only the organizer can start it afresh, or the administrator by listing her new device or changing her
//! channels. A repair also moves up one that has yet to begin.

use lantern_notification::AlertId;
use lantern_sending::{Bookings, Channel, Need, Opening, Timetables};

use super::Worker;
use crate::outbox::Stored;
use crate::store::unless_damaged;
use crate::{AlertStatus, Error, State, sending};

impl Worker {
    pub(super) fn enqueue(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        self.enqueue_in(number, alert, |_| true)
    }

    /// In those of its channels that the sender `lacks`.
    pub(super) fn enqueue_in(
        &mut self,
        number: u32,
        alert: &Stored,
        lacks: impl Fn(&Channel) -> bool,
    ) -> Result<(), Error> {
        let channels = self.recipients(number, alert);
        // Time before the directory listed this device is no stall of any relay's, and what was booked
        // for other channels has the wrong length.
        let now_ms = self.clock.wall_ms();
        let since_ms = (self
            .listing
            .joined_ms(now_ms)
            .max(self.listing.rearranged_ms(now_ms)))
        .unwrap_or(0);
        self.outbox.booked.start_no_earlier(since_ms);
        let found = self.resume_timetables(number, alert)?;
        let timetables = match found.filter(|it| it.send_ms >= since_ms) {
            Some(timetables) => timetables,
            None => self.book(number, alert, &channels, alert.send_ms)?,
        };
        if (alert.expires_ms).is_some_and(|it| it <= self.outbox.lapsed_ms)
            || self.dispatch.held_back.get(&number) == Some(&alert.id)
        {
            return Ok(());
        }
        let members = channels
            .values()
            .flat_map(|it| it.values())
            .flat_map(|it| &it.members);
        (self.outbox.doubts).handle_cohorts(number, members.map(|it| it.person).collect());
        for (channel, texts) in channels.into_iter().filter(|it| lacks(&it.0)) {
            (self.dispatch.sender).enqueue(
                (alert.id, alert.priority()),
                channel,
                texts.into_values(),
                &timetables,
            );
        }
        Ok(())
    }

    /// Starts a queued alert's tries afresh, or lets one go that waits after a [handover](super::handover).
    pub fn renew(&mut self, id: AlertId) -> Result<AlertStatus, Error> {
        let (number, alert) = self.outbox.find(&self.store, id)?;
        if alert.id == id && self.outbox.undecided.contains(&(alert.send_ms, number)) {
            self.adopt(number)?;
            return self.alert(id);
        }
        if alert.state() != State::Queued {
            let reason = "only an alert that is being sent can be renewed";
            return Err(Error::Conflict(reason.into()));
        }
        self.rebook(number, &alert)?;
        self.close_up()?;
        self.outbox.flush(&self.store)?;
        self.alert(id)
    }

    /// The organizer has chosen which of a backup's alerts to send.
    pub(super) fn renew_all(&mut self) -> Result<(), Error> {
        self.outbox.booked.start_afresh(self.clock.now_ms());
        self.for_each_queued(Self::rebook)
    }

    /// After a repair. Receipts that were ahead made this machine's clock seem slow, so what was booked
    /// meanwhile begins at a time that has yet to come.
    pub(super) fn rebook_future(&mut self) -> Result<(), Error> {
        self.for_each_queued(|worker, number, alert| {
            match worker.resume_timetables(number, alert)? {
                Some(it) if it.send_ms > worker.booking_ms() => worker.rebook(number, alert),
                _ => Ok(()),
            }
        })?;
        self.close_up()?;
        self.outbox.flush(&self.store)
    }

    /// Moves the timetables that were booked by a clock that has since been set.
    pub(super) fn follow_clock(&mut self) -> Result<(), Error> {
        if !self.outbox.booked.is_outdated(self.clock.setting()) {
            return Ok(());
        }
        self.outbox.booked.forget_setting();
        self.for_each_queued(|worker, number, alert| {
            if let Some(timetables) = worker.resume_timetables(number, alert)? {
                (worker.dispatch.sender).renew(alert.id, &timetables, worker.clock.wall_ms());
            }
            Ok(())
        })
    }

    /// For an alert that the organizer has cancelled or corrected, whatever has become of it.
    pub(super) fn release(&mut self, number: u32) -> Result<(), Error> {
        let alert = (number, self.outbox.get(&self.store, number)?.id);
        let (directory, now_ms) = (self.dispatch.sender.directory(), self.booking_ms());
        (self.outbox.booked).release(&self.store, alert, directory, now_ms)
    }

    /// Moves alerts up into the places that have been released. One that is saved keeps its own, since
    /// a relay decides that. A notice is erased once it is saved, so none does.
    pub(super) fn close_up(&mut self) -> Result<(), Error> {
        if !self.outbox.booked.must_close_up(self.clock.instant()) {
            return Ok(());
        }
        let mut holders = Vec::new();
        for number in self.outbox.booked.holders() {
            if self.outbox.has(&self.store, number)?
                && let Some(alert) = unless_damaged(self.outbox.read(&self.store, number))?
            {
                let is_stopped = matches!(alert.state(), State::Cancelled | State::Replaced);
                let until_ms = (is_stopped || alert.is_notice).then_some(0);
                holders.push(((number, alert.id), until_ms.or(self.lapse_ms(&alert))));
            }
        }
        let now = (self.booking_ms(), self.clock.instant());
        let (booked, sender) = (&mut self.outbox.booked, &mut self.dispatch.sender);
        let moved = booked.close_up(&self.store, holders, sender.directory(), now)?;
        sender.renew_all(moved.iter().map(|it| (it.0, &it.1)), self.clock.wall_ms());
        Ok(())
    }

    /// The time, as timetables count it.
    fn booking_ms(&self) -> u64 {
        self.clock.wall_ms() + self.clock.lag_ms()
    }

    /// When the alert is taken from the sender, as timetables count it.
    fn lapse_ms(&self, alert: &Stored) -> Option<u64> {
        alert.expires_ms.map(|it| it + self.clock.lag_ms())
    }

    fn for_each_queued(
        &mut self,
        mut visit: impl FnMut(&mut Self, u32, &Stored) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for number in self.outbox.open.numbers.clone() {
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            if let Some(alert) = alert.filter(|it| it.state() == State::Queued) {
                visit(self, number, &alert)?;
            }
        }
        Ok(())
    }

    fn resume_timetables(
        &mut self,
        number: u32,
        alert: &Stored,
    ) -> Result<Option<Timetables>, Error> {
        let clock = (self.clock.setting(), self.booking_ms());
        (self.outbox.booked).resume(&self.store, (number, alert.id), clock)
    }

    fn rebook(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        self.release(number)?;
        let channels = self.recipients(number, alert);
        let timetables = self.book(number, alert, &channels, self.clock.now_ms())?;
        self.dispatch
            .sender
            .renew(alert.id, &timetables, self.clock.wall_ms());
        Ok(())
    }

    pub(super) fn needs(
        &self,
        alert: &Stored,
        channels: &sending::Channels,
    ) -> Result<Vec<(Channel, [Need; 2])>, Error> {
        sending::needs(
            alert,
            channels,
            (&self.roster, &self.store),
            &self.dispatch.sender,
        )
    }

    pub(super) fn recipients(&self, number: u32, alert: &Stored) -> sending::Channels {
        sending::recipients(
            number,
            alert,
            &self.roster,
            &self.keys.cohorts,
            self.clock.wall_ms(),
        )
    }

    fn book(
        &mut self,
        number: u32,
        alert: &Stored,
        channels: &sending::Channels,
        send_ms: u64,
    ) -> Result<Timetables, Error> {
        let (directory, now_ms) = (self.dispatch.sender.directory(), self.clock.wall_ms());
        let needs = sending::needs_of_buckets(&self.needs(alert, channels)?);
        // Nothing is offered meanwhile, and it is booked for good once a directory gives her lanes.
        let Some(lanes) = self.listing.entry(now_ms).map(|entry| entry.lanes) else {
            return Ok(Bookings::default().book(directory, 1, (now_ms, Opening::Prompt), needs));
        };
        // Nothing could be sent before the federation was upgraded.
        let usable_ms = self.listing.upgraded_ms().unwrap_or(0);
        // Once a slow clock is set, the alert must not seem to have waited all that time.
        let lag_ms = self.clock.lag_ms();
        let times = (
            send_ms.max(usable_ms.min(now_ms)) + lag_ms,
            opening(alert, send_ms),
            self.lapse_ms(alert),
            self.booking_ms(),
        );
        let unproved = (self.clock.certified().is_none()).then(|| self.clock.setting());
        let (booked, alert) = (&mut self.outbox.booked, (number, alert.id));
        Ok(booked.book(alert, (directory, lanes), times, unproved, needs))
    }
}

/// An alert that goes as it is accepted, or is renewed, starts at the very time that it is booked for.
pub(super) fn opening(alert: &Stored, send_ms: u64) -> Opening {
    match !alert.urgent && send_ms == alert.send_ms && alert.started_ms() != Some(send_ms) {
        true => Opening::Scheduled,
        false => Opening::Prompt,
    }
}
