//! Giving an alert its timetables, and with them to the sender.
//!
//! An alert is booked once, from its send time. Restarts, resends and repairs find what it was given.
//! Only the organizer can start it afresh, or the administrator by listing her new device.

use lantern_notification::AlertId;
use lantern_sending::{Opening, Timetables};

use super::Worker;
use crate::outbox::Stored;
use crate::{AlertStatus, Error, State, sending};

impl Worker {
    pub(super) fn enqueue(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        let buckets = self.recipients(number, alert);
        // Time before the directory listed this device is no stall of any relay's.
        let joined_ms = self.listing.joined_ms(self.clock.wall_ms()).unwrap_or(0);
        self.outbox.booked.start_no_earlier(joined_ms);
        let found = self.resume_timetables(number, alert)?;
        let timetables = match found.filter(|it| it.send_ms >= joined_ms) {
            Some(timetables) => timetables,
            None => self.book(number, alert, &buckets, alert.send_ms)?,
        };
        if (alert.expires_ms).is_some_and(|it| it <= self.outbox.lapsed_ms) {
            return Ok(());
        }
        let members = buckets
            .values()
            .flat_map(|it| it.values())
            .flat_map(|it| &it.members);
        (self.outbox.doubts).handle_cohorts(number, members.map(|it| it.person).collect());
        for (bucket, texts) in buckets {
            (self.dispatch.sender).enqueue(
                (alert.id, alert.priority()),
                bucket,
                texts.into_values(),
                &timetables,
            );
        }
        Ok(())
    }

    /// Starts a queued alert's tries afresh.
    pub fn renew(&mut self, id: AlertId) -> Result<AlertStatus, Error> {
        let (number, alert) = self.outbox.find(&self.store, id)?;
        if alert.state != State::Queued {
            let reason = "only an alert that is being sent can be renewed";
            return Err(Error::Conflict(reason.into()));
        }
        self.rebook(number, &alert)?;
        self.outbox.flush(&self.store)?;
        self.alert(id)
    }

    /// The organizer has chosen which of a backup's alerts to send.
    pub(super) fn renew_all(&mut self) -> Result<(), Error> {
        self.outbox.booked.start_afresh(self.clock.now_ms());
        self.for_each_queued(Self::rebook)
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
        (self.outbox.booked).release(&self.store, alert, self.dispatch.sender.directory())
    }

    /// Says when what is left of a queued alert will go.
    pub(super) fn forecast(&self, status: &mut AlertStatus) {
        let forecast = self
            .dispatch
            .sender
            .forecast(status.alert, self.clock.wall_ms());
        if let Some(forecast) = forecast.filter(|_| status.state == State::Queued) {
            (status.expected_ms, status.slowed) = (Some(forecast.offered_ms), forecast.is_slowed);
        }
    }

    fn for_each_queued(
        &mut self,
        mut visit: impl FnMut(&mut Self, u32, &Stored) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for number in self.outbox.open.numbers.clone() {
            let alert = crate::store::unless_damaged(self.outbox.read(&self.store, number))?;
            if let Some(alert) = alert.filter(|it| it.state == State::Queued) {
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
        let clock = (
            self.clock.setting(),
            self.clock.wall_ms() + self.clock.lag_ms(),
        );
        (self.outbox.booked).resume(&self.store, (number, alert.id), clock)
    }

    fn rebook(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        (self.outbox.booked).release(
            &self.store,
            (number, alert.id),
            self.dispatch.sender.directory(),
        )?;
        let buckets = self.recipients(number, alert);
        let timetables = self.book(number, alert, &buckets, self.clock.now_ms())?;
        self.dispatch
            .sender
            .renew(alert.id, &timetables, self.clock.wall_ms());
        Ok(())
    }

    fn recipients(&self, number: u32, alert: &Stored) -> sending::Buckets {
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
        buckets: &sending::Buckets,
        send_ms: u64,
    ) -> Result<Timetables, Error> {
        let (directory, now_ms) = (self.dispatch.sender.directory(), self.clock.wall_ms());
        let needs = sending::needs(alert, buckets, &directory.settings)?;
        let lanes = self.listing.entry(now_ms).map_or(1, |entry| entry.lanes);
        // No agent could send before the federation had short records.
        let usable_ms = self.listing.short_records_ms().unwrap_or(0);
        // Once a slow clock is set, the alert must not seem to have waited all that time.
        let lag_ms = self.clock.lag_ms();
        let times = (
            send_ms.max(usable_ms.min(now_ms)) + lag_ms,
            opening(alert, send_ms),
            now_ms + lag_ms,
        );
        let unproved = (self.clock.certified().is_none()).then(|| self.clock.setting());
        let (booked, alert) = (&mut self.outbox.booked, (number, alert.id));
        Ok(booked.book(alert, (directory, lanes), times, unproved, needs))
    }
}

/// An alert that goes as it is accepted, or is renewed, starts at the very time that it is booked for.
pub(super) fn opening(alert: &Stored, send_ms: u64) -> Opening {
    match !alert.urgent && send_ms == alert.send_ms && alert.started_ms != Some(send_ms) {
        true => Opening::Scheduled,
        false => Opening::Prompt,
    }
}
