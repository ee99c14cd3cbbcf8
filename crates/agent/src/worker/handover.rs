//! Scheduled alerts that a new device has from a backup.
//!
//! The old device sends those that fall due while it is listed, and may have edited or cancelled them
//! since the review. Nothing tells this one, so each waits for its organizer to renew or cancel it.
//!
//! A plan can be put off, brought forward, withdrawn or published late, also while this device is off.
//! So the alerts stay as they were inherited until a receipt shows the takeover. The old device may even
//! get its place back after that, and then they wait for the next takeover in the same way.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Worker;
use super::listing::Takeover;
use crate::outbox::Stored;
use crate::outbox::series::Version;
use crate::status::{Concern, Finding};
use crate::store::{Row, Store, Table, unless_damaged};
use crate::{AlertId, Error, State};

/// The last review of a restore.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reviewed {
    at_ms: u64,
    /// Alerts from this number on were written here.
    next_number: u32,
    /// Those that were open, and that the old device has too.
    inherited: RoaringBitmap,
    /// Those of them that she has asked to go at the takeover.
    renewed: RoaringBitmap,
    /// The version that lists this device, if a relay sent it before its time.
    in_time: Option<u32>,
    /// The old device sent nothing from then on.
    takeover_ms: u64,
    settled: Option<Settled>,
}

/// The last takeover that settled whom the old device had the inherited alerts for.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Settled {
    version: u32,
    /// The version that receipts named then. If that is earlier, the takeover's may be unpublished and
    /// the old device may come back, so this holds only until they name another.
    named: u32,
}

impl Row for Reviewed {
    const TABLE: Table = Table::Reviewed;
}

impl Reviewed {
    pub fn load(store: &Store) -> Result<Self, Error> {
        Ok(unless_damaged(store.find(0))?.flatten().unwrap_or_default())
    }
}

impl Worker {
    /// Whether it is unknown which device this alert's time belongs to.
    pub(super) fn is_unsettled(&self, number: u32, alert: &Stored) -> bool {
        self.reviewed.inherited.contains(number) && alert.started_ms.is_none() && !self.is_settled()
    }

    /// Whether that is unknown of any version of it.
    pub(super) fn is_series_unsettled(&self, number: u32, alert: &Stored) -> Result<bool, Error> {
        let is_unsettled =
            |it: &Version| (it.row.iter()).any(|row| self.is_unsettled(it.number, row));
        let series = self.outbox.series(&self.store, number, alert)?;
        Ok(series.versions.iter().any(is_unsettled))
    }

    fn is_settled(&self) -> bool {
        let Some(Settled { version, named }) = self.reviewed.settled else {
            return false;
        };
        self.takeover().is_some_and(|it| it.version == version)
            && (named >= version || named == self.listing.named())
    }

    fn takeover(&self) -> Option<Takeover> {
        self.listing.takeover(self.clock.wall_ms())
    }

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
        let (mut inherited, mut settled) = (self.reviewed.inherited.clone(), self.reviewed.settled);
        if !was_listed(backup_ms.unwrap_or(now_ms)) {
            // That was the old device's own takeover.
            if settled.take().is_some() {
                inherited.clear();
            }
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
            settled,
            ..self.reviewed
        };
        self.change_reviewed(|it| *it = reviewed)
    }

    /// Releases before 0.5.0 noted no review. If the old device is still listed, or was when a scheduled
    /// alert fell due, any open alert may be from its backup.
    pub(super) fn assume_review(&mut self) {
        let Some(&(first_ms, _)) = self.outbox.starts.first() else {
            return;
        };
        let time_ms = first_ms.min(self.clock.wall_ms());
        let is_unnoted = self.reviewed.at_ms == 0 && self.profile.unreviewed.is_none();
        if is_unnoted && self.listing.joined_ms(time_ms).is_none() && self.is_anothers(time_ms) {
            self.reviewed.at_ms = time_ms.saturating_sub(1);
            self.reviewed.next_number = self.outbox.open.next_number;
            self.reviewed.inherited = self.outbox.open.numbers.clone();
            // The next start would assume the same.
            let _unwritten = self.store.put(0, &self.reviewed);
        }
    }

    /// Whether a relay has told of a takeover that has yet to be noted, and is to come by both clocks.
    pub(super) fn has_new_plan(&self) -> bool {
        let may_inherit = !self.reviewed.inherited.is_empty() || self.profile.unreviewed.is_some();
        let Some(now) = self.clock.certified().filter(|_| may_inherit) else {
            return false;
        };
        let now_ms = now.present_ms().max(self.clock.wall_ms());
        self.takeover().is_some_and(|it| {
            it.planned_ms > now_ms
                && self.listing.is_published(it.version)
                && self.reviewed.in_time != Some(it.version)
        })
    }

    pub(super) fn note_plan(&mut self) -> Result<(), Error> {
        let version = self.takeover().map(|it| it.version);
        self.change_reviewed(|it| it.in_time = version)
    }

    /// The takeover's version, and the latest that it can have come.
    fn proved_takeover(&self) -> Option<(u32, u64)> {
        let takeover = self.takeover()?;
        let proved_ms = self.listing.proved_ms(takeover, self.reviewed.in_time)?;
        // A plan that is void before its time has given no other device a turn since the last takeover.
        let past = self.listing.past_takeover(self.clock.wall_ms())?.version;
        let covers = |it: Settled| past <= it.version.min(it.named);
        Some(match self.reviewed.settled.is_some_and(covers) {
            true => (takeover.version, self.reviewed.takeover_ms),
            false => (takeover.version, proved_ms),
        })
    }

    pub(super) fn can_settle_inherited(&self) -> bool {
        !self.reviewed.inherited.is_empty()
            && !self.is_settled()
            && self.proved_takeover().is_some()
    }

    /// The old device looked each audience up when its alert fell due, whatever was decided here. So at
    /// the takeover, whoever has joined such an audience since the review may have the alert too. What
    /// is due later has reached nobody. Corrections that waited to know this may now start.
    pub(super) fn settle_inherited(&mut self) -> Result<(), Error> {
        let Some((version, takeover_ms)) = self.proved_takeover() else {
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
            let series = self.outbox.series_of(&self.store, &alert)?;
            for version in series.versions {
                let scheduled = version.row.filter(|it| it.state == State::Scheduled);
                (self.outbox.starts).extend(scheduled.map(|it| (it.send_ms, version.number)));
            }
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
        let named = self.listing.named();
        let settled = Some(Settled { version, named });
        self.change_reviewed(|it| (it.settled, it.renewed) = (settled, RoaringBitmap::new()))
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
    pub(super) fn hold_inherited(&mut self, number: u32, alert: &Stored) -> Result<bool, Error> {
        let reviewed = &self.reviewed;
        let is_own = number >= reviewed.next_number;
        if !is_own && alert.send_ms <= reviewed.at_ms {
            return Ok(false);
        }
        let needs_word =
            !is_own && self.is_anothers(alert.send_ms) && !reviewed.renewed.contains(number);
        if needs_word {
            self.outbox.undecided.insert((alert.send_ms, number));
        }
        let is_held = match is_own {
            true => self.is_series_unsettled(number, alert)?,
            false => needs_word || self.is_unsettled(number, alert),
        };
        if is_held {
            self.outbox.starts.remove(&(alert.send_ms, number));
        }
        Ok(is_held)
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
        if !self.is_unsettled(number, alert) {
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
        is_renewed.then(|| self.takeover().map(|it| it.planned_ms))?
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
