//! Keeping the store: its settings, erasing old alerts, and clearing damage.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use super::Worker;
use super::backups::{Backups, DAY_MS, Original};
use super::clock::{Clock, Stopwatch};
use crate::outbox::{Outbox, Stored};
use crate::profile::{BackupMark, Credential, Profile};
use crate::store::Store;
use crate::store::backup::Snapshot;
use crate::{AlertId, Error, Preferences};

const ERASE_INTERVAL: Duration = Duration::from_secs(3600);
/// Alerts that one step looks at.
const ERASE_SLICE: usize = 2_000;

#[derive(Default)]
pub struct Upkeep {
    pub backups: Backups,
    pub erasing: Erasing,
    pub compaction: Compaction,
}

/// A pass over the alerts that erases those that are older than the organizer keeps.
#[derive(Default)]
pub struct Erasing {
    next: u32,
    not_before: Option<Instant>,
}

#[derive(Default)]
pub struct Compaction {
    /// Something has been erased, of which pieces may be left in the file.
    pub is_wanted: bool,
    not_before: Option<Instant>,
}

impl Erasing {
    pub fn is_due(&self, profile: &Profile, clock: &Clock) -> bool {
        profile.preferences.erase_after_days.is_some() && clock.has_reached(self.not_before)
    }

    /// Returns whether it has erased any.
    fn step(
        &mut self,
        (store, outbox): (&Store, &mut Outbox),
        profile: &Profile,
        clock: &Clock,
    ) -> Result<bool, Error> {
        let days = profile.preferences.erase_after_days.unwrap_or(u16::MAX);
        let before_ms = clock.now_ms().saturating_sub(u64::from(days) * DAY_MS);
        let (erased, next) = erase_slice((store, outbox), before_ms, self.next)?;
        self.next = next.unwrap_or(0);
        self.not_before = next.is_none().then(|| clock.instant() + ERASE_INTERVAL);
        Ok(erased > 0)
    }
}

impl Compaction {
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.is_wanted && clock.has_reached(self.not_before)
    }

    /// Alerts wait while it runs, so it takes a thousandth of the time at most. It needs room for a
    /// copy of the store, and nothing else stops if there is none.
    pub fn run(&mut self, store: &Store, clock: &Clock) {
        let stopwatch = Stopwatch::start();
        let compacted = store.compact();
        self.is_wanted = compacted.is_err();
        self.not_before = Some(clock.instant() + 1000 * stopwatch.elapsed());
        compacted
            .unwrap_or_else(|error| tracing::warn!(%error, "pieces of erased rows may remain"));
    }
}

impl Worker {
    pub(super) fn step_ratchet(&mut self) -> Result<(), Error> {
        let stepped = (self.ratchet).step(&mut self.roster, &self.store, &self.listing.device);
        stepped.map(|has_erased| self.upkeep.compaction.is_wanted |= has_erased)
    }

    pub(super) fn erase_old_alerts(&mut self) -> Result<(), Error> {
        let rows = (&self.store, &mut self.outbox);
        let stepped = self.upkeep.erasing.step(rows, &self.profile, &self.clock);
        stepped.map(|has_erased| self.upkeep.compaction.is_wanted |= has_erased)
    }

    pub(super) fn compact(&mut self) -> Result<(), Error> {
        self.upkeep.compaction.run(&self.store, &self.clock);
        Ok(())
    }

    pub fn preferences(&self) -> Preferences {
        self.profile.preferences.clone()
    }

    pub fn set_preferences(&mut self, preferences: Preferences) -> Result<(), Error> {
        (self.profile).change(&self.store, |it| it.preferences = preferences)?;
        // What a thread is still doing is for the earlier folder.
        self.upkeep.backups = Backups::default();
        self.upkeep.erasing = Erasing::default();
        Ok(())
    }

    pub fn change_logins(
        &mut self,
        change: impl FnOnce(&mut Vec<Credential>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut logins = self.profile.logins.clone();
        change(&mut logins)?;
        let is_removal = self.profile.logins.iter().any(|it| !logins.contains(it));
        (self.profile).change(&self.store, |it| it.logins = logins)?;
        self.outdate_backups(is_removal)
    }

    pub fn logins(&self) -> Vec<Credential> {
        self.profile.logins.clone()
    }

    pub fn console_key(&self, login: &str) -> [u8; 32] {
        self.store.tag("console", login.as_bytes())
    }

    pub fn wrapped_key(&self) -> Result<Vec<u8>, Error> {
        self.store.wrapped_key()
    }

    fn outdate_backups(&mut self, is_removal: bool) -> Result<(), Error> {
        self.edit(|edit| {
            edit.note_other_change(is_removal);
            Ok(())
        })
    }

    pub fn snapshot(&mut self) -> Result<(Snapshot, BackupMark), Error> {
        self.original().1.snapshot()
    }

    pub fn note_backup(&mut self, mark: BackupMark) -> Result<(), Error> {
        self.original().1.note_backup(mark)
    }

    pub(super) fn back_up(&mut self) -> Result<(), Error> {
        let (backups, original) = self.original();
        backups.step(original);
        Ok(())
    }

    fn original(&mut self) -> (&mut Backups, Original<'_>) {
        let original = Original {
            store: &self.store,
            profile: &mut self.profile,
            outbox: &mut self.outbox,
            roster: &self.roster,
            clock: &self.clock,
        };
        (&mut self.upkeep.backups, original)
    }

    /// Erases these alerts, or none if one is still open.
    pub fn erase(&mut self, ids: &[AlertId]) -> Result<u64, Error> {
        let find = |id: &AlertId| match self.outbox.find(&self.store, *id)? {
            (_, alert) if alert.state.is_open() => Err(Error::Conflict(format!(
                "alert {id} has not ended; cancel it first"
            ))),
            found => Ok(found),
        };
        let alerts: std::collections::BTreeMap<_, _> =
            ids.iter().map(find).collect::<Result<_, _>>()?;
        let erased = self.outbox.erase(&self.store, alerts)?;
        self.outdate_backups(true).map(|()| erased)
    }

    /// For the organizer's own call. Returns how many were erased, and where to go on from.
    pub fn erase_before(&mut self, before_ms: u64, from: u32) -> Result<(u64, Option<u32>), Error> {
        let (erased, next) = erase_slice((&self.store, &mut self.outbox), before_ms, from)?;
        if erased > 0 {
            self.outdate_backups(true)?;
        }
        Ok((erased, next))
    }

    /// Erases every row that cannot be read, so that backups work again.
    pub fn erase_damaged(&mut self) -> Result<(), Error> {
        self.store.find_damage()?;
        for number in self.store.damaged::<Stored>() {
            self.outbox.open.numbers.remove(number);
        }
        self.edit(|edit| edit.erase_damaged())?;
        self.store.transaction(|| {
            self.store.put(0, &self.outbox.open)?;
            self.store.erase_damaged()?;
            self.profile.change(&self.store, |it| it.salvaged = false)
        })?;
        self.upkeep.backups.try_again();
        self.requeue()
    }
}

fn erase_slice(
    (store, outbox): (&Store, &mut Outbox),
    before_ms: u64,
    from: u32,
) -> Result<(u64, Option<u32>), Error> {
    outbox.flush(store)?;
    let (mut old, mut read, mut next) = (Vec::new(), 0, None);
    store.scan(from, |number, alert: Option<Stored>| {
        if read == ERASE_SLICE {
            next = Some(number);
            return ControlFlow::Break(());
        }
        read += 1;
        let is_old = |it: &Stored| it.ended_ms.is_some_and(|ended_ms| ended_ms < before_ms);
        old.extend(alert.filter(is_old).map(|alert| (number, alert)));
        ControlFlow::Continue(())
    })?;
    Ok((outbox.erase(store, old)?, next))
}
