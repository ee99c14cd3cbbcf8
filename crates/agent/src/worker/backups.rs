//! Copies of the store, and the automatic ones.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::clock::{Clock, Stopwatch};
use crate::Error;
use crate::outbox::Outbox;
use crate::profile::{BackupMark, Profile};
use crate::roster::Roster;
use crate::store::Store;
use crate::store::backup::{self, Snapshot};
use crate::store::folder::{self, Written};

pub const DAY_MS: u64 = 24 * 3600 * 1000;
/// Between automatic backups. A long store waits longer, so that copying takes 1% of the worker.
const BACKUP_PAUSE: Duration = Duration::from_secs(5);
/// One stall of the disk must not put the next backup off for long.
const LONGEST_BACKUP_PAUSE: Duration = Duration::from_secs(30);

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

/// What a backup is made of.
pub struct Original<'a> {
    pub store: &'a Store,
    pub profile: &'a mut Profile,
    pub outbox: &'a mut Outbox,
    pub roster: &'a Roster,
    pub clock: &'a Clock,
}

impl Original<'_> {
    pub fn snapshot(&mut self) -> Result<(Snapshot, BackupMark), Error> {
        // It must not take the place of an older backup that is whole.
        if self.profile.salvaged || self.store.damage().0 > 0 {
            return Err(backup::damage_unresolved());
        }
        self.outbox.flush(self.store)?;
        let mark = BackupMark {
            at_ms: self.clock.now_ms(),
            edits: self.roster.summary.edits,
            removals: self.roster.summary.removals,
        };
        Ok((self.store.snapshot()?, mark))
    }

    pub fn note_backup(&mut self, mark: BackupMark) -> Result<(), Error> {
        (self.profile).change(self.store, |it| it.last_backup = Some(mark))
    }
}

impl Backups {
    pub fn is_due(&self, store: &Store, profile: &Profile, clock: &Clock) -> bool {
        if let Some(thread) = &self.thread {
            return thread.is_finished();
        }
        profile.preferences.backup_folder.is_some()
            && profile.unreviewed.is_none()
            && !store.is_in_doubt()
            && clock.has_reached(self.not_before)
    }

    /// Writes a backup, or looks whether the last is still there. The folder may hang, so a thread
    /// does either. A failure is the backup's own, and stops no other chore.
    pub fn step(&mut self, mut of: Original) {
        let outcome = match self.thread.take() {
            None => self.start(&mut of),
            Some(thread) => self.end(&mut of, thread.join().expect("a backup does not panic")),
        };
        if let Err(error) = outcome {
            self.error = Some(error.to_string());
        }
    }

    fn start(&mut self, of: &mut Original) -> Result<(), Error> {
        let (started, now_ms) = (of.clock.instant(), of.clock.wall_ms());
        let (stopwatch, thread) = (Stopwatch::start(), std::thread::Builder::new());
        self.not_before = Some(started + BACKUP_PAUSE);
        let is_current =
            |it: &Kept| it.mark.edits == of.roster.summary.edits && now_ms < it.written_ms + DAY_MS;
        if let Some(kept) = self.kept.clone().filter(is_current) {
            let look = move || Ok(Some(kept).filter(|it| it.file.is_there()));
            self.thread = Some(thread.spawn(look)?);
            return Ok(());
        }
        self.kept = None;
        let serial = of.profile.backup_serial.unwrap_or_else(rand::random);
        (of.profile).change(of.store, |it| it.backup_serial = Some(serial))?;
        let folder = of
            .profile
            .preferences
            .backup_folder
            .clone()
            .unwrap_or_default();
        let (snapshot, mark) = of.snapshot()?;
        self.not_before =
            Some(started + (100 * stopwatch.elapsed()).clamp(BACKUP_PAUSE, LONGEST_BACKUP_PAUSE));
        let write = move || {
            let file = folder::write(&folder, serial, &mut snapshot.into_backup(mark.at_ms)?);
            Ok(Some(Kept {
                file: file.map_err(|it| Error::Invalid(format!("{}: {it}", folder.display())))?,
                mark,
                written_ms: now_ms,
            }))
        };
        self.thread = Some(thread.spawn(write)?);
        Ok(())
    }

    fn end(
        &mut self,
        of: &mut Original,
        outcome: Result<Option<Kept>, Error>,
    ) -> Result<(), Error> {
        match outcome? {
            None => (self.kept, self.not_before) = (None, None),
            Some(_) if self.kept.is_some() => {}
            Some(kept) => {
                of.note_backup(kept.mark)?;
                (self.kept, self.error) = (Some(kept), None);
            }
        }
        Ok(())
    }

    /// What kept the last from being made has been put right.
    pub fn try_again(&mut self) {
        self.not_before = None;
    }
}
