//! Keeping the store: its settings, erasing old alerts, and clearing damage.

mod deputies;

use lantern_budget::Ledger;

use super::Worker;
use super::backups::{Backups, Copied, Original};
use super::erasing::{Erasing, old_slice};
use crate::outbox::{Outbox, Stored};
use crate::profile::BackupMark;
use crate::roster::{Edit, TooSoon};
use crate::sending::budget;
use crate::store::Store;
use crate::store::backup::Copying;
use crate::store::unless_damaged;
use crate::{AlertId, Error, Preferences};

impl Worker {
    pub(super) fn step_ratchet(&mut self) -> Result<(), Error> {
        let stepped = (self.ratchet).step(&mut self.roster, &self.store, &self.listing.device);
        stepped.map(|has_erased| self.upkeep.compaction.is_wanted |= has_erased)
    }

    pub(super) fn too_soon(&self) -> Option<TooSoon> {
        self.ratchet.too_soon(&self.listing.directories)
    }

    pub(super) fn erase_old_alerts(&mut self) -> Result<(), Error> {
        let rows = (&self.store, &mut self.outbox);
        let old = (self.upkeep.erasing).step(rows, &self.profile, &self.clock)?;
        if !old.is_empty() {
            self.catch_up_follow_ups()?;
            (self.store).transaction(|| self.outbox.erase(&self.store, old))?;
            self.upkeep.compaction.is_wanted = true;
        }
        Ok(())
    }

    /// An alert for another's recipients has only its own row once that is erased.
    fn catch_up_follow_ups(&mut self) -> Result<(), Error> {
        for number in self.outbox.starts.clone().into_iter().map(|it| it.1) {
            if let Some(alert) = unless_damaged(self.outbox.read(&self.store, number))?
                && let Some(now) = self.checker().caught_up(&alert)?
            {
                self.outbox.change(&self.store, number, |it| *it = now)?;
            }
        }
        self.outbox.flush(&self.store)
    }

    /// The last run may have stopped between an erasure and the compaction that it called for.
    pub fn want_compaction(&mut self) {
        self.upkeep.compaction.is_wanted = true;
    }

    pub(super) fn compact(&mut self) -> Result<(), Error> {
        if self.renew_key().is_ok() {
            self.upkeep.compaction.run(&self.store, &self.clock);
        }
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

    pub fn console_key(&self, login: &str) -> [u8; 32] {
        self.store.key_for("console", login.as_bytes())
    }

    pub fn note_rebuilt(&mut self) -> Result<(), Error> {
        self.store.note_mended();
        Ok(())
    }

    pub fn wrapped_key(&self) -> Result<Vec<u8>, Error> {
        self.store.wrapped_key()
    }

    /// Commits a change outside the roster, and with it the note that backups lack it.
    fn commit_other(
        &mut self,
        is_removal: bool,
        write: impl FnOnce(&Store, &Outbox) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let note = |edit: &mut Edit| {
            edit.note_other_change(is_removal);
            Ok(())
        };
        self.edit_with(note, write)
    }

    pub fn begin_copy(&mut self) -> Result<Copying, Error> {
        Ok(self.original().1.begin_copy())
    }

    pub fn copy_slice(&mut self, copying: &mut Copying) -> Result<Option<Copied>, Error> {
        self.original().1.copy_slice(copying)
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
            (_, alert) if alert.is_open() => Err(Error::Conflict(format!(
                "alert {id} has not ended; cancel it first"
            ))),
            found => Ok(found),
        };
        let alerts: std::collections::BTreeMap<_, _> =
            ids.iter().map(find).collect::<Result<_, _>>()?;
        self.erase_found(alerts.into_iter().collect())
    }

    fn erase_found(&mut self, alerts: Vec<(u32, Stored)>) -> Result<u64, Error> {
        let count = alerts.len() as u64;
        if count > 0 {
            self.catch_up_follow_ups()?;
            self.commit_other(true, |store, outbox| outbox.erase(store, alerts))?;
        }
        Ok(count)
    }

    /// For the organizer's own call. Returns how many were erased, and where to go on from.
    pub fn erase_before(&mut self, before_ms: u64, from: u32) -> Result<(u64, Option<u32>), Error> {
        let (old, next) = old_slice((&self.store, &mut self.outbox), before_ms, from)?;
        Ok((self.erase_found(old)?, next))
    }

    /// Erases every row that cannot be read, so that backups work again.
    pub fn erase_damaged(&mut self) -> Result<(), Error> {
        self.store.find_damage()?;
        let (mut open, mut profile) = (self.outbox.open.clone(), self.profile.clone());
        for number in self.store.damaged::<Stored>() {
            open.numbers.remove(number);
        }
        let has_gap =
            std::mem::take(&mut profile.salvaged) || !self.store.damaged::<Ledger>().is_empty();
        self.edit_with(
            |edit| edit.erase_damaged(),
            |store, _| {
                if has_gap {
                    budget::note_gap(store, None)?;
                }
                store.put(0, &open)?;
                store.put(0, &profile)?;
                store.erase_damaged()
            },
        )
        // Rows that were written and then undone are damaged again.
        .inspect_err(|_| drop(self.store.find_damage()))?;
        (self.outbox.open.numbers, self.profile) =
            (&self.outbox.open.numbers & open.numbers, profile);
        if has_gap {
            self.dispatch.claims.handle_gap();
        }
        self.store.forget_damage();
        self.upkeep.backups.try_again();
        self.attempt(Self::requeue);
        Ok(())
    }
}
