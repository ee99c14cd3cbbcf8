//! Keeping the store: backups, erasing old alerts, and clearing damage.

use std::ops::ControlFlow;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::Worker;
use crate::outbox::Stored;
use crate::profile::{BackupMark, Credential};
use crate::store::backup::{self, Snapshot};
use crate::store::folder::{self, Written};
use crate::{AlertId, Error, Preferences, now_ms};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// Between automatic backups. A long store waits longer, so that copying takes 1% of the worker.
const BACKUP_PAUSE: Duration = Duration::from_secs(5);
/// One stall of the disk must not put the next backup off for long.
const LONGEST_BACKUP_PAUSE: Duration = Duration::from_secs(30);
const ERASE_INTERVAL: Duration = Duration::from_secs(3600);
/// Alerts that one step looks at.
const ERASE_SLICE: usize = 2_000;

/// Automatic backups follow the roster and the day, and never a send: the folder may be one that
/// is copied over a network.
#[derive(Default)]
pub struct Backups {
    /// Gives the backup that the folder holds, if it has one.
    thread: Option<JoinHandle<Result<Option<Kept>, Error>>>,
    kept: Option<Kept>,
    not_before: Option<Instant>,
    pub error: Option<String>,
}

#[derive(Clone)]
struct Kept {
    file: Written,
    mark: BackupMark,
    written_ms: u64,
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

impl Worker {
    pub(super) fn step_ratchet(&mut self) -> Result<(), Error> {
        self.compaction.is_wanted |=
            self.ratchet
                .step(&mut self.roster, &self.store, &self.device)?;
        Ok(())
    }

    pub(super) fn compaction_is_due(&self) -> bool {
        self.compaction.is_wanted && is_past(self.compaction.not_before)
    }

    /// Alerts wait while it runs, so it takes a thousandth of the time at most. It needs room for a
    /// copy of the store, and nothing else stops if there is none.
    pub(super) fn compact(&mut self) -> Result<(), Error> {
        let started = Instant::now();
        let compacted = self.store.compact();
        self.compaction = Compaction {
            is_wanted: compacted.is_err(),
            not_before: Some(started + 1000 * started.elapsed()),
        };
        compacted
            .unwrap_or_else(|error| tracing::warn!(%error, "pieces of erased rows may remain"));
        Ok(())
    }

    pub fn preferences(&self) -> Preferences {
        self.profile.preferences.clone()
    }

    pub fn set_preferences(&mut self, preferences: Preferences) -> Result<(), Error> {
        (self.profile).change(&self.store, |it| it.preferences = preferences)?;
        // What a thread is still doing is for the earlier folder.
        self.backups = Backups::default();
        self.erasing = Erasing::default();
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
        // It must not take the place of an older backup that is whole.
        if self.profile.salvaged || self.store.damage().0 > 0 {
            return Err(backup::damage_unresolved());
        }
        self.outbox.flush(&self.store)?;
        let mark = BackupMark {
            at_ms: self.clock.now_ms(),
            edits: self.roster.summary.edits,
            removals: self.roster.summary.removals,
        };
        Ok((self.store.snapshot()?, mark))
    }

    pub fn note_backup(&mut self, mark: BackupMark) -> Result<(), Error> {
        (self.profile).change(&self.store, |it| it.last_backup = Some(mark))
    }

    pub(super) fn backup_is_due(&self) -> bool {
        if let Some(thread) = &self.backups.thread {
            return thread.is_finished();
        }
        self.profile.preferences.backup_folder.is_some()
            && self.profile.unreviewed.is_none()
            && !self.store.is_in_doubt()
            && is_past(self.backups.not_before)
    }

    /// Writes a backup, or looks whether the last is still there. The folder may hang, so a thread
    /// does either. A failure is the backup's own, and stops no other chore.
    pub(super) fn back_up(&mut self) -> Result<(), Error> {
        let outcome = match self.backups.thread.take() {
            None => self.start_backup(),
            Some(thread) => self.end_backup(thread.join().expect("a backup does not panic")),
        };
        if let Err(error) = outcome {
            self.backups.error = Some(error.to_string());
        }
        Ok(())
    }

    fn start_backup(&mut self) -> Result<(), Error> {
        let (started, thread) = (Instant::now(), std::thread::Builder::new());
        self.backups.not_before = Some(started + BACKUP_PAUSE);
        let is_current = |it: &Kept| {
            it.mark.edits == self.roster.summary.edits && now_ms() < it.written_ms + DAY_MS
        };
        if let Some(kept) = self.backups.kept.clone().filter(is_current) {
            let look = move || Ok(Some(kept).filter(|it| it.file.is_there()));
            self.backups.thread = Some(thread.spawn(look)?);
            return Ok(());
        }
        self.backups.kept = None;
        let serial = self.profile.backup_serial.unwrap_or_else(rand::random);
        (self.profile).change(&self.store, |it| it.backup_serial = Some(serial))?;
        let folder = self.preferences().backup_folder.unwrap_or_default();
        let (snapshot, mark) = self.snapshot()?;
        self.backups.not_before =
            Some(started + (100 * started.elapsed()).clamp(BACKUP_PAUSE, LONGEST_BACKUP_PAUSE));
        let write = move || {
            let file = folder::write(&folder, serial, &mut snapshot.into_backup(mark.at_ms)?);
            Ok(Some(Kept {
                file: file.map_err(|it| Error::Invalid(format!("{}: {it}", folder.display())))?,
                mark,
                written_ms: now_ms(),
            }))
        };
        self.backups.thread = Some(thread.spawn(write)?);
        Ok(())
    }

    fn end_backup(&mut self, outcome: Result<Option<Kept>, Error>) -> Result<(), Error> {
        match outcome? {
            None => (self.backups.kept, self.backups.not_before) = (None, None),
            Some(_) if self.backups.kept.is_some() => {}
            Some(kept) => {
                self.note_backup(kept.mark)?;
                (self.backups.kept, self.backups.error) = (Some(kept), None);
            }
        }
        Ok(())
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
        let (erased, next) = self.erase_slice(before_ms, from)?;
        if erased > 0 {
            self.outdate_backups(true)?;
        }
        Ok((erased, next))
    }

    fn erase_slice(&mut self, before_ms: u64, from: u32) -> Result<(u64, Option<u32>), Error> {
        self.outbox.flush(&self.store)?;
        let (mut old, mut read, mut next) = (Vec::new(), 0, None);
        self.store.scan(from, |number, alert: Option<Stored>| {
            if read == ERASE_SLICE {
                next = Some(number);
                return ControlFlow::Break(());
            }
            read += 1;
            let is_old = |it: &Stored| it.ended_ms.is_some_and(|ended_ms| ended_ms < before_ms);
            old.extend(alert.filter(is_old).map(|alert| (number, alert)));
            ControlFlow::Continue(())
        })?;
        Ok((self.outbox.erase(&self.store, old)?, next))
    }

    pub(super) fn erasing_is_due(&self) -> bool {
        self.profile.preferences.erase_after_days.is_some() && is_past(self.erasing.not_before)
    }

    pub(super) fn erase_old_alerts(&mut self) -> Result<(), Error> {
        let days = self
            .profile
            .preferences
            .erase_after_days
            .unwrap_or(u16::MAX);
        let before_ms = (self.clock.now_ms()).saturating_sub(u64::from(days) * DAY_MS);
        let (erased, next) = self.erase_slice(before_ms, self.erasing.next)?;
        self.compaction.is_wanted |= erased > 0;
        self.erasing = Erasing {
            next: next.unwrap_or(0),
            not_before: next.is_none().then(|| Instant::now() + ERASE_INTERVAL),
        };
        Ok(())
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
        self.backups.not_before = None;
        self.requeue()
    }
}

fn is_past(time: Option<Instant>) -> bool {
    time.is_none_or(|time| time <= Instant::now())
}
