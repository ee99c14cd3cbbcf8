//! Scheduled alerts that a new device has from a backup.
//!
//! The old device sends those that fall due while it is listed, and may have edited or cancelled them
//! since the review. Nothing tells this one, so each waits for its organizer to renew or cancel it.
//!
//! A plan can be put off, brought forward, withdrawn or published late, also while this device is off.
//! So the alerts stay as they were inherited until a receipt shows the takeover.

use lantern_protocol::SignedDirectory;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Worker;
use crate::outbox::Stored;
use crate::status::{Concern, Finding};
use crate::store::{Row, Store, Table, unless_damaged};
use crate::{AlertId, Error, State};

/// The last review of a restore.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reviewed {
    at_ms: u64,
    /// Alerts from this number on were written here.
    next_number: u32,
    /// Those that were open, until the takeover has settled whom the old device had them for.
    inherited: RoaringBitmap,
    /// Those of them that she has asked to go at the takeover.
    renewed: RoaringBitmap,
    /// The version that lists this device, if that came before its time.
    in_time: Option<u32>,
    /// The old device sent nothing from then on.
    takeover_ms: u64,
}

impl Row for Reviewed {
    const TABLE: Table = Table::Reviewed;
}

impl Reviewed {
    pub fn load(store: &Store) -> Result<Self, Error> {
        Ok(unless_damaged(store.find(0))?.flatten().unwrap_or_default())
    }

    /// Whether it is still unknown which device this alert's time belongs to.
    pub fn is_unsettled(&self, number: u32, alert: &Stored) -> bool {
        self.inherited.contains(number) && alert.started_ms.is_none()
    }
}

impl Worker {
    fn change_reviewed(&mut self, change: impl FnOnce(&mut Reviewed)) -> Result<(), Error> {
        let mut reviewed = self.reviewed.clone();
        change(&mut reviewed);
        self.store.put(0, &reviewed)?;
        self.reviewed = reviewed;
        Ok(())
    }

    /// Before its decisions end any alert.
    pub(super) fn note_review(&mut self) -> Result<(), Error> {
        let now_ms = self.clock.wall_ms();
        let backup_ms = self.profile.unreviewed.and_then(|it| it.backup_ms);
        let was_listed = |time_ms: u64| self.listing.joined_ms(time_ms.min(now_ms)).is_some();
        let mut inherited = self.reviewed.inherited.clone();
        if !was_listed(backup_ms.unwrap_or(now_ms)) {
            inherited |= &self.outbox.open.numbers;
        }
        // Either device may have sent what is overdue, so the takeover's time settles nothing about it.
        if was_listed(now_ms) {
            let overdue = self.outbox.starts.range(..=(now_ms, u32::MAX));
            inherited -= RoaringBitmap::from_iter(overdue.map(|it| it.1));
        }
        let reviewed = Reviewed {
            at_ms: self.clock.now_ms(),
            next_number: self.outbox.open.next_number,
            inherited,
            renewed: RoaringBitmap::new(),
            ..self.reviewed
        };
        self.change_reviewed(|it| *it = reviewed)
    }

    /// Whether a takeover is to come that has yet to be noted.
    pub(super) fn has_new_plan(&self) -> bool {
        let is_new = |it: &SignedDirectory| self.reviewed.in_time != Some(it.version);
        !self.reviewed.inherited.is_empty()
            && self.listing.joining().is_some_and(is_new)
            && self.listing.joined_ms(self.clock.wall_ms()).is_none()
    }

    pub(super) fn note_plan(&mut self) -> Result<(), Error> {
        let version = self.listing.joining().map(|it| it.version);
        self.change_reviewed(|it| it.in_time = version)
    }

    pub(super) fn can_settle_inherited(&self) -> bool {
        !self.reviewed.inherited.is_empty()
            && (self.listing.proved_joined_ms(self.reviewed.in_time)).is_some()
    }

    /// The old device looked each audience up when its alert fell due, whatever was decided here. So at
    /// the takeover, whoever has joined such an audience since the review may have the alert too. What
    /// is due later has reached nobody.
    pub(super) fn settle_inherited(&mut self) -> Result<(), Error> {
        let Some(takeover_ms) = self.listing.proved_joined_ms(self.reviewed.in_time) else {
            return Ok(());
        };
        self.change_reviewed(|it| it.takeover_ms = takeover_ms)?;
        for number in self.reviewed.inherited.clone() {
            if !self.outbox.has(&self.store, number)? {
                continue;
            }
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            let Some(alert) = alert.filter(|it| it.started_ms.is_none()) else {
                continue;
            };
            // After a crash here, a renewed one has its new time already.
            let is_renewed = self.reviewed.renewed.contains(number);
            if alert.send_ms > takeover_ms && !is_renewed {
                self.outbox.doubts.forget(number);
                self.outbox.change(&self.store, number, |alert| {
                    (alert.unsure, alert.former) = Default::default();
                })?;
                continue;
            }
            let is_to_go = is_renewed && alert.state.is_open();
            self.doubt_audience(number, alert)?;
            if is_to_go {
                self.make_due(number)?;
            }
        }
        self.outbox.flush(&self.store)?;
        self.change_reviewed(|it| (it.inherited, it.renewed) = Default::default())
    }

    /// Notes that whoever is in its audience now may have it from the old device.
    fn doubt_audience(&mut self, number: u32, mut alert: Stored) -> Result<(), Error> {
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

    /// Keeps back a due alert that waits for her word or for the takeover, and returns whether it did.
    /// What was overdue at the review, she chose to send knowing that.
    pub(super) fn hold_inherited(&mut self, number: u32, alert: &Stored) -> bool {
        let reviewed = &self.reviewed;
        let was_to_come = number < reviewed.next_number && alert.send_ms > reviewed.at_ms;
        if !was_to_come {
            return false;
        }
        let needs_word = self.is_anothers(alert.send_ms) && !reviewed.renewed.contains(number);
        if needs_word {
            self.outbox.undecided.insert((alert.send_ms, number));
        }
        let is_held = needs_word || reviewed.is_unsettled(number, alert);
        if is_held {
            self.outbox.starts.remove(&(alert.send_ms, number));
        }
        is_held
    }

    /// Whether another device may have been this organizer's at that time.
    fn is_anothers(&self, time_ms: u64) -> bool {
        if time_ms < self.reviewed.takeover_ms && self.listing.joined_ms(time_ms).is_some() {
            return true;
        }
        let listed = self.listing.entry(self.clock.wall_ms()).map(|it| it.id);
        (listed.or(self.profile.organizer))
            .and_then(|mine| self.listing.directories.at_time(time_ms).organizer(mine))
            .is_some_and(|it| it.card.signing != self.listing.key)
    }

    /// It keeps its id, so a phone that has it from the old device drops it.
    pub(super) fn adopt(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        if !self.reviewed.is_unsettled(number, alert) {
            self.make_due(number)?;
            return self.outbox.flush(&self.store);
        }
        self.change_reviewed(|it| _ = it.renewed.insert(number))?;
        self.outbox.undecided.remove(&(alert.send_ms, number));
        Ok(())
    }

    fn make_due(&mut self, number: u32) -> Result<(), Error> {
        let send_ms = self.clock.now_ms().max(self.reviewed.takeover_ms);
        self.outbox.change(&self.store, number, |alert| {
            (alert.send_ms, alert.waits.send) = (send_ms, None);
        })
    }

    /// When an alert that she renewed before the takeover is to go, if that is planned.
    pub(super) fn renewed_ms(&self, id: AlertId) -> Option<u64> {
        let is_it = |number| {
            let alert = self.outbox.read(&self.store, number);
            alert.is_ok_and(|it| it.id == id && it.state.is_open())
        };
        let is_renewed = self.reviewed.renewed.iter().any(is_it);
        is_renewed.then(|| self.listing.joined_ms(u64::MAX))?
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
