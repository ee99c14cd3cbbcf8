//! Scheduled alerts that a new device has from a backup, and that fell due while the old one was listed.
//!
//! The old device was to send them, and may have edited or cancelled them since the review. Nothing
//! tells this one, so each waits for its organizer to renew or cancel it.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Worker;
use crate::outbox::Stored;
use crate::status::{Concern, Finding};
use crate::store::{Row, Table, unless_damaged};
use crate::{Error, State};

/// The last review of a restore.
#[derive(Serialize, Deserialize)]
struct Reviewed {
    at_ms: u64,
    /// Alerts from this number on were written here.
    next_number: u32,
    /// Those that were open, until the takeover has settled whom the old device had them for.
    inherited: RoaringBitmap,
}

impl Row for Reviewed {
    const TABLE: Table = Table::Reviewed;
}

impl Worker {
    fn reviewed(&self) -> Result<Option<Reviewed>, Error> {
        Ok(unless_damaged(self.store.find(0))?.flatten())
    }

    /// Before its decisions end any alert.
    pub(super) fn note_review(&self) -> Result<(), Error> {
        let earlier = self.reviewed()?.map(|it| it.inherited).unwrap_or_default();
        let is_listed = self.listing.joined_ms(self.clock.wall_ms()).is_some();
        let reviewed = Reviewed {
            at_ms: self.clock.now_ms(),
            next_number: self.outbox.open.next_number,
            inherited: match is_listed {
                true => earlier,
                false => earlier | &self.outbox.open.numbers,
            },
        };
        self.store.put(0, &reviewed)
    }

    /// The old device looked each audience up when its alert fell due, whatever was decided here. So at
    /// the takeover, whoever has joined such an audience since the review may have the alert too. What
    /// is due later has reached nobody.
    pub(super) fn widen_inherited(&mut self) -> Result<(), Error> {
        let Some(takeover_ms) = self.listing.joined_ms(self.clock.wall_ms()) else {
            return Ok(());
        };
        let Some(mut reviewed) = self.reviewed()?.filter(|it| !it.inherited.is_empty()) else {
            return Ok(());
        };
        for number in std::mem::take(&mut reviewed.inherited) {
            if !self.outbox.has(&self.store, number)? {
                continue;
            }
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            let Some(alert) = alert.filter(|it| it.started_ms.is_none()) else {
                continue;
            };
            if alert.send_ms > takeover_ms {
                self.outbox.doubts.forget(number);
                self.outbox.change(&self.store, number, |alert| {
                    (alert.unsure, alert.former) = Default::default();
                })?;
                continue;
            }
            self.doubt_audience(number, alert)?;
        }
        self.outbox.flush(&self.store)?;
        self.store.put(0, &reviewed)
    }

    /// Notes that whoever is in its audience now may have it from the old device.
    pub(super) fn doubt_audience(&mut self, number: u32, mut alert: Stored) -> Result<(), Error> {
        alert.state = State::Scheduled;
        let audience = self.checker().audience_now(&alert)? & self.roster.enrolled();
        let alert = self.outbox.change(&self.store, number, |alert| {
            alert.address(audience | &alert.recipients);
            alert.unsure = alert.unsaved.clone();
            alert.clone()
        })?;
        self.outbox.doubts.handle_forgotten(number, &alert);
        Ok(())
    }

    /// What was overdue at the review, she chose to send knowing that.
    pub(super) fn was_old_devices(&self, number: u32, alert: &Stored) -> Result<bool, Error> {
        let then = self.listing.directories.at_time(alert.send_ms);
        let listed = self.listing.entry(self.clock.wall_ms()).map(|it| it.id);
        let is_anothers = (listed.or(self.profile.organizer))
            .and_then(|mine| then.organizer(mine))
            .is_some_and(|it| it.card.signing != self.listing.key);
        if alert.state != State::Scheduled || !is_anothers {
            return Ok(false);
        }
        let reviewed = self.reviewed()?;
        Ok(reviewed.is_some_and(|it| number < it.next_number && alert.send_ms > it.at_ms))
    }

    /// It keeps its id, so a phone that has it from the old device drops it.
    pub(super) fn adopt(&mut self, number: u32) -> Result<(), Error> {
        let takeover_ms = self.listing.joined_ms(u64::MAX).unwrap_or(0);
        let send_ms = self.clock.now_ms().max(takeover_ms);
        self.outbox.change(&self.store, number, |alert| {
            (alert.send_ms, alert.waits.send) = (send_ms, None);
        })?;
        self.outbox.flush(&self.store)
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
