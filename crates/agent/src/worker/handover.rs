//! Scheduled alerts that a new device has from a backup.
//!
//! Nothing tells it what the old device did with them. So those that are overdue at its first receipt
//! wait for the organizer to renew or cancel them, and the others are its own from then on.

use roaring::RoaringBitmap;

use super::Worker;
use crate::outbox::Stored;
use crate::outbox::inherited::Inherited;
use crate::outbox::series::Version;
use crate::status::{Concern, Finding};
use crate::store::unless_damaged;
use crate::{AlertId, AlertStatus, Error, State};

impl Worker {
    /// Whether the old device may yet send this alert.
    pub(super) fn is_unsettled(&self, number: u32, alert: &Stored) -> bool {
        self.inherited.awaits_takeover()
            && self.inherited.numbers.contains(number)
            && alert.started_ms().is_none()
    }

    /// Fails while the device that the backup came from may send a version of the alert. An edit, or a
    /// correction in its place, would go to today's audience and forget who may have the old text.
    pub(super) fn check_is_hers(&self, number: u32, alert: &Stored) -> Result<(), Error> {
        let is_unsettled =
            |it: &Version| (it.row.iter()).any(|row| self.is_unsettled(it.number, row));
        let series = self.outbox.series(&self.store, number, alert)?;
        let reason = if series.versions.iter().any(is_unsettled) {
            "until this device has taken over, the old one may send that alert, or a correction of it, as it was; change it then, or cancel it on both and write a new one"
        } else if alert.state() == State::Scheduled && !alert.reached().is_empty() {
            "that alert may have gone out as it was, from the device that the backup came from; cancel it, and then correct it"
        } else {
            return Ok(());
        };
        Err(Error::Conflict(reason.into()))
    }

    /// What is overdue at a review, she decides there. What she cancels, the other device may still have sent.
    pub(super) fn inherited_after_review(&self, cancelled: &RoaringBitmap) -> Inherited {
        let overdue = self.outbox.starts.range(..=(self.clock.now_ms(), u32::MAX));
        let mut inherited = self.inherited.clone();
        inherited.numbers -= RoaringBitmap::from_iter(overdue.map(|it| it.1)) - cancelled;
        inherited
    }

    /// A recovery of the federation's key can give a device its place back. It takes over like a new one,
    /// after a review, since its roster is as stale as a backup's.
    pub(super) fn note_return(&mut self) -> Result<(), Error> {
        let rival = self
            .listing
            .last_rival(self.inherited.takeover_ms.is_some());
        if let Some(rival) = rival.filter(|it| *it > self.inherited.rival) {
            // This comes first, so that a crash in between finds the return again.
            self.ask_for_review(None)?;
            // The other device still has those that were cancelled here.
            let shared = &self.inherited.numbers | &self.outbox.open.numbers;
            self.inherited.share(&shared);
            self.inherited.rival = rival;
            // The next start would find the same.
            let _unwritten = self.store.put(0, &self.inherited);
        }
        Ok(())
    }

    /// The time, once a receipt has shown the takeover that alerts are waiting for.
    pub(super) fn takeover_ms(&self) -> Option<u64> {
        let has_come =
            self.inherited.awaits_takeover() && self.listing.is_proved() && !self.dispatch.paused;
        Some(self.clock.certified().filter(|_| has_come)?.reached_ms())
    }

    /// The old device looked each audience up when its alert fell due, whatever was decided here. So
    /// whoever is in an overdue one's audience now may have it. What is due later has reached nobody.
    pub(super) fn take_over(&mut self, takeover_ms: u64) -> Result<(), Error> {
        for number in self.inherited.numbers.clone() {
            if !self.outbox.has(&self.store, number)? {
                continue;
            }
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            match alert.filter(|it| it.started_ms().is_none()) {
                Some(alert) if alert.send_ms <= takeover_ms => {
                    self.doubt_audience(number, alert)?
                }
                Some(_) => {
                    self.outbox.doubts.forget(number);
                    self.outbox.change(&self.store, number, |alert| {
                        alert.replan(|it| it.doubted.clear())
                    })?;
                }
                None => {}
            }
        }
        self.inherited.takeover_ms = Some(takeover_ms);
        self.inherited.rival = (self.listing.last_rival(true))
            .unwrap_or(0)
            .max(self.inherited.rival);
        // A full disk must not stop what was accepted. The next start would only hold more.
        let flushed = self.outbox.flush(&self.store);
        let _unwritten = flushed.and_then(|()| self.store.put(0, &self.inherited));
        Ok(())
    }

    /// Notes that whoever is in its audience now may have it from the old device.
    fn doubt_audience(&mut self, number: u32, mut alert: Stored) -> Result<(), Error> {
        alert.end = None;
        let audience = self.checker().audience_now(&alert)?;
        let alert = self.outbox.change(&self.store, number, |alert| {
            alert.doubt(audience, self.roster.enrolled());
            alert.clone()
        })?;
        self.outbox.doubts.handle_forgotten(number, &alert);
        Ok(())
    }

    /// Keeps back a due alert that waits for her word, and returns whether it did.
    pub(super) fn hold_inherited(&mut self, number: u32, alert: &Stored) -> bool {
        let is_inherited = self.inherited.was_overdue(number, alert.send_ms);
        if is_inherited {
            self.outbox.undecided.insert((alert.send_ms, number));
        }
        let is_held = is_inherited || self.is_orphan(number, alert);
        if is_held {
            self.outbox.starts.remove(&(alert.send_ms, number));
        }
        is_held
    }

    /// Lets an alert go that waits for her word. One that is queued goes as soon as it can anyway.
    pub fn renew(&mut self, id: AlertId) -> Result<AlertStatus, Error> {
        let (number, alert) = self.outbox.find(&self.store, id)?;
        if alert.id == id && self.outbox.undecided.contains(&(alert.send_ms, number)) {
            self.adopt(number)?;
        } else if alert.state() != State::Queued {
            let reason =
                "only an alert that is being sent, or waits after a handover, can be renewed";
            return Err(Error::Conflict(reason.into()));
        }
        self.alert(id)
    }

    /// It keeps its id, so a phone that has it from the old device drops it.
    fn adopt(&mut self, number: u32) -> Result<(), Error> {
        let after_ms = self.inherited.takeover_ms.map_or(0, |it| it + 1);
        let send_ms = self.clock.now_ms().max(after_ms);
        self.change_alert(number, |it| (it.send_ms, it.waits.send) = (send_ms, None))
    }

    pub(super) fn undecided(&self) -> Option<Finding> {
        let (_, number) = self.outbox.undecided.first()?;
        let alert = self.outbox.read(&self.store, *number).ok()?;
        let text = format!(
            "Scheduled alerts that fell due before this device took over, and wait for you: {}. The old device may have sent, edited or cancelled them, so ask, and cancel or renew each. The first, {}, was due on",
            self.outbox.undecided.len(),
            alert.id,
        );
        Some(Finding::new(Concern::Handover, text).at(Some(alert.send_ms)))
    }
}
