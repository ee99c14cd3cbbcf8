//! Copies of the store, and the automatic ones.

use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::books::Books;
use crate::books::clock::Stopwatch;
use crate::profile::BackupMark;
use crate::roster::Roster;
use crate::store::backup::{self, Copying, Snapshot};
use crate::store::folder::{self, Written};
use crate::store::row;
use crate::{Error, Result};

pub const DAY_MS: u64 = 24 * 3600 * 1000;
/// Between automatic backups. A long store waits longer, so that copying takes 1% of the worker.
const BACKUP_PAUSE: Duration = Duration::from_secs(5);
/// One stall of the disk must not put the next backup off for long.
const LONGEST_BACKUP_PAUSE: Duration = Duration::from_secs(30);
/// With no sign for this long that the folder's backup is current, it is overdue.
const OVERDUE: Duration = Duration::from_secs(60);
/// Row 0 of its table is the profile.
const MADE: u32 = 1;
/// Enough for several sticks that take turns.
const REMEMBERED: usize = 256;

/// The times of this store's own automatic backups. Any other in its file may be of a later state.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Made {
    written: Vec<u64>,
    begun: u64,
}

row!(Made, Profile);

impl Made {
    /// Until the first is listed, the store knows only the time of its last backup of any kind.
    fn has(&self, made_ms: u64, last_ms: Option<u64>) -> bool {
        let is_unlisted = self.written.is_empty() && Some(made_ms) <= last_ms;
        is_unlisted || self.begun == made_ms || self.written.contains(&made_ms)
    }
}

/// Automatic backups follow the roster and the day, and never a send: the folder may be one that
/// is copied over a network.
pub struct Backups {
    /// With the time that its slices have taken.
    copying: Option<(Copying, Duration)>,
    /// Gives the backup that the folder holds, if it has one.
    thread: Option<JoinHandle<Result<Option<Kept>>>>,
    kept: Option<Kept>,
    not_before: Option<Instant>,
    /// When the folder was last seen to hold a current backup.
    confirmed: Instant,
    pub error: Option<String>,
}

impl Default for Backups {
    fn default() -> Self {
        Self {
            copying: None,
            thread: None,
            kept: None,
            not_before: None,
            confirmed: Instant::now(),
            error: None,
        }
    }
}

#[derive(Clone)]
struct Kept {
    file: Written,
    mark: BackupMark,
    written_ms: u64,
}

impl Kept {
    fn is_current(&self, roster: &Roster, now_ms: u64) -> bool {
        self.mark.edits == roster.summary.edits && now_ms < self.written_ms + DAY_MS
    }
}

pub type Copied = (Snapshot, BackupMark);

impl Backups {
    pub fn is_due(&self, Books { profile, clock, .. }: &Books) -> bool {
        if let Some(thread) = &self.thread {
            return thread.is_finished();
        }
        profile.preferences.backup_folder.is_some()
            && profile.unreviewed.is_none()
            && (self.copying.is_some() || clock.has_reached(self.not_before))
    }

    /// Whatever holds it up: a folder that hangs, a review, or a worker that is never idle.
    pub fn is_overdue(&self, books: &Books) -> bool {
        let (profile, roster, clock) = (&books.profile, &books.roster, &books.clock);
        let is_current = |it: &Kept| it.is_current(roster, clock.wall_ms());
        profile.preferences.backup_folder.is_some()
            && clock.has_reached(Some(self.confirmed + OVERDUE))
            && (self.thread.as_ref().is_some_and(|it| !it.is_finished())
                || !self.kept.as_ref().is_some_and(is_current))
    }

    /// Writes a backup, or looks whether the last is still there. The folder may hang, so a thread
    /// does either. A failure is the backup's own, and stops no other chore.
    pub fn step(&mut self, books: &mut Books) -> Result<()> {
        let outcome = match (self.copying.take(), self.thread.take()) {
            (None, None) => self.start(books),
            (Some((copying, took)), _) => self.copy(books, copying, took),
            (_, Some(thread)) => self.end(books, thread.join().expect("a backup does not panic")),
        };
        outcome.unwrap_or_else(|error| self.error = Some(error.to_string()));
        Ok(())
    }

    fn start(&mut self, books: &mut Books) -> Result<()> {
        let (started, now_ms) = (books.clock.instant(), books.clock.wall_ms());
        self.not_before = Some(started + BACKUP_PAUSE);
        let is_current = |it: &Kept| it.is_current(&books.roster, now_ms);
        if let Some(kept) = self.kept.clone().filter(is_current) {
            let look = move || Ok(Some(kept).filter(|it| it.file.is_there()));
            self.thread = Some(Builder::new().spawn(look)?);
            return Ok(());
        }
        self.kept = None;
        if books.profile.backup_serial.is_none() {
            (books.profile).change(&books.store, |it| it.backup_serial = Some(rand::random()))?;
        }
        let copying = begin_copy(books);
        self.copy(books, copying, Duration::ZERO)
    }

    fn copy(&mut self, books: &mut Books, mut copying: Copying, took: Duration) -> Result<()> {
        let (stopwatch, now_ms) = (Stopwatch::start(), books.clock.wall_ms());
        let copied = copy_slice(books, &mut copying)?;
        let took = took + stopwatch.elapsed();
        let Some((snapshot, mark)) = copied else {
            self.copying = Some((copying, took));
            return Ok(());
        };
        let pause = (100 * took).clamp(BACKUP_PAUSE, LONGEST_BACKUP_PAUSE);
        self.not_before = Some(books.clock.instant() + pause);
        let serial = books.profile.backup_serial.unwrap_or_default();
        let folder = (books.profile.preferences.backup_folder.clone()).unwrap_or_default();
        let mut made = books.store.sound_or_default::<Made>(MADE)?;
        let (known, last_ms) = (made.clone(), books.profile.last_backup.map(|it| it.at_ms));
        // Until relays have answered this may be an old copy, which must not replace a newer backup.
        let is_sure = !books.store.is_in_doubt();
        let may_replace =
            move |made_ms: Option<u64>| is_sure || made_ms.is_some_and(|it| known.has(it, last_ms));
        made.begun = mark.at_ms;
        books.store.put(MADE, &made)?;
        let write = move || {
            let backup = &mut snapshot.into_backup(mark.at_ms)?;
            let file = folder::write(&folder, serial, backup, may_replace);
            let file = file.map_err(|it| Error::Invalid(format!("{}: {it}", folder.display())))?;
            Ok(file.map(|file| Kept {
                file,
                mark,
                written_ms: now_ms,
            }))
        };
        self.thread = Some(Builder::new().spawn(write)?);
        Ok(())
    }

    fn end(&mut self, books: &mut Books, outcome: Result<Option<Kept>>) -> Result<()> {
        match outcome? {
            None if self.kept.is_none() => {
                (books.profile).change(&books.store, |it| it.backup_serial = None)?;
                self.not_before = None;
            }
            None => (self.kept, self.not_before) = (None, None),
            Some(_) if self.kept.is_some() => self.confirmed = books.clock.instant(),
            Some(kept) => {
                let mut made = books.store.sound_or_default::<Made>(MADE)?;
                made.written.insert(0, kept.mark.at_ms);
                made.written.truncate(REMEMBERED);
                books.store.put(MADE, &made)?;
                self.confirmed = books.clock.instant();
                note_backup(books, kept.mark)?;
                (self.kept, self.error) = (Some(kept), None);
            }
        }
        Ok(())
    }

    /// No slice is copied while the store cannot be written, and it may lack the very room that the copy has.
    pub fn drop_copy(&mut self) {
        self.copying = None;
    }

    /// What kept the last from being made has been put right.
    pub fn try_again(&mut self) {
        self.not_before = None;
    }
}

pub fn begin_copy(books: &mut Books) -> Copying {
    // On a full disk the backup lacks only what a crash would lose.
    let _unwritten = books.flush();
    Copying::default()
}

/// Alerts go out between the slices.
pub fn copy_slice(books: &Books, copying: &mut Copying) -> Result<Option<Copied>> {
    // It must not take the place of an older backup that is whole.
    if books.profile.salvaged || books.store.damage().0 > 0 {
        return Err(backup::damage_unresolved());
    }
    let mark = || BackupMark {
        at_ms: books.clock.now_ms(),
        edits: books.roster.summary.edits,
        removals: books.roster.summary.removals,
    };
    Ok(books.store.copy_slice(copying)?.map(|it| (it, mark())))
}

pub fn note_backup(books: &mut Books, mark: BackupMark) -> Result<()> {
    // One that took long to save may have been overtaken.
    if (books.profile.last_backup).is_some_and(|last| last.edits > mark.edits) {
        return Ok(());
    }
    // The backup is made though the disk is full. The next change of the settings stores that.
    books.profile.last_backup = Some(mark);
    let _unwritten = books.profile.change(&books.store, |_| ());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_with_no_list_owns_a_backup_from_before_its_last_and_none_from_after() {
        let owns = |made_ms| Made::default().has(made_ms, Some(20));
        assert_eq!([10, 20, 30].map(owns), [true, true, false]);
    }
}
