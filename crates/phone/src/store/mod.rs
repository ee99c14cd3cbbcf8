//! A phone's folder.
//!
//! Everything is kept twice, with checksums, because neither a key nor an alert from an earlier day
//! can be fetched again. A damaged copy is written anew from the other when the phone is next opened.
//! Other processes may join or block while the phone runs, so each change takes the folder's lock and
//! first checks whether the state in memory is still the stored one.
//!
//! A run outlasts a full disk. An alert is what fills it, so a run that ended then would show the
//! relays when one came.

mod bookmark;
mod database;
mod format_1;
mod format_2;
mod format_3;
mod run_lock;
mod table;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use lantern_protocol::files;
use rustix::fs::{FlockOperation, flock};
use rustix::io::retry_on_intr;

use crate::chain::VerifiedPage;
use crate::error::Error;
use crate::keeper::{State, Window};
use crate::rows::{MEMBER, Rows};
pub(crate) use bookmark::Bookmark;
use database::{Contents, Database, is_full};
pub(crate) use run_lock::RunLock;

const COPIES: [&str; 2] = ["phone.db", "mirror.db"];
/// The pages before the cursor at which a run ended. Damage to them is noticed.
const LOOKBACK_FILE: &str = "lookback.pages";
const SEARCHED_FILE: &str = "searched.pages";

pub(crate) struct Store {
    folder: PathBuf,
    copies: [Database; 2],
    /// What both copies held when this handle last read or wrote them.
    rows: Rows,
    /// A write has failed since, so either copy may hold something else.
    in_doubt: bool,
}

impl Store {
    pub fn create(folder: &Path, state: &State) -> Result<Self, Error> {
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700).create(folder)?;
        let mut store = Self::at(folder);
        let _lock = store.lock()?;
        match store.load() {
            Err(Error::NoPhone(_)) => store.rows = Rows::of(state, 0),
            outcome => return outcome.and(Err(Error::AlreadyAPhone(folder.into()))),
        }
        (store.copies.iter()).try_for_each(|copy| copy.rewrite(&store.rows))?;
        // The disk may be full by the first run.
        RunLock::take(folder)?;
        Ok(store)
    }

    pub fn open(folder: &Path) -> Result<(Self, State), Error> {
        let mut store = Self::at(folder);
        if !store.copies.iter().any(Database::exists) {
            return Err(match folder.read_dir() {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => error.into(),
                _ => Error::NoPhone(folder.into()),
            });
        }
        let _lock = store.lock()?;
        let mut state = store.load()?;
        state.run_status = RunLock::run_status(folder);
        Ok((store, state))
    }

    fn at(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            copies: COPIES.map(|name| Database(folder.join(name))),
            rows: Rows::default(),
            in_doubt: false,
        }
    }

    /// The standard library's locks are unsupported on Android.
    fn lock(&self) -> Result<File, Error> {
        let folder = File::open(&self.folder).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NoPhone(self.folder.clone()),
            _ => error.into(),
        })?;
        retry_on_intr(|| flock(&folder, FlockOperation::LockExclusive)).map_err(io::Error::from)?;
        Ok(folder)
    }

    pub fn lock_for_run(&self) -> Result<RunLock, Error> {
        let _lock = self.lock()?;
        RunLock::take(&self.folder).inspect(|_| files::sweep(&self.folder))
    }

    #[cfg(test)]
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark::open(&self.folder)
    }

    #[cfg(test)]
    pub fn update<T>(
        &mut self,
        state: &mut State,
        running: bool,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.update_then(state, running, change, |_, _| {})
    }

    /// Brings `state` up to date and changes it. It is stored only if the change says that it must be.
    /// `running` is whether this handle has read pages past the stored cursor. If so, a failure of
    /// the disk is only noted in `state`, and the next call tries again.
    ///
    /// It calls `on_stored` as soon as one copy holds the change for good, which is after five syncs of twelve.
    pub fn update_then<T>(
        &mut self,
        state: &mut State,
        running: bool,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
        on_stored: impl FnOnce(&State, &mut T),
    ) -> Result<T, Error> {
        let carry_on = |outcome| match outcome {
            Err(Error::Database(cause)) if running => Ok(Some(cause.to_string())),
            Err(Error::Io(cause)) if running => Ok(Some(cause.to_string())),
            outcome => outcome.map(|()| None),
        };
        let mut _lock = None;
        let mut failure = carry_on(self.lock().and_then(|lock| {
            _lock = Some(lock);
            self.refresh(state, running)
        }))?;
        if !running {
            state.run_status = RunLock::run_status(&self.folder);
        }
        let mut value = change(state)?;
        if state.unsaved && failure.is_none() {
            failure = carry_on(self.save(state, || on_stored(state, &mut value)))?;
            state.unsaved = failure.is_some();
        }
        state.unstored = failure;
        Ok(value)
    }

    fn refresh(&mut self, state: &mut State, running: bool) -> Result<(), Error> {
        if self.in_doubt || self.copies[0].generation() != self.rows.generation() {
            match (self.load()?, running) {
                (stored, true) => state.adopt(stored),
                (stored, false) => *state = stored,
            }
        }
        Ok(())
    }

    fn save(&mut self, state: &State, on_stored: impl FnOnce()) -> Result<(), Error> {
        let mut on_stored = Some(on_stored);
        let new = Rows::of(state, self.rows.generation().map_or(0, |it| it + 1));
        let was_in_doubt = std::mem::replace(&mut self.in_doubt, true);
        for copy in &self.copies {
            let read = was_in_doubt.then(|| copy.read()).transpose()?;
            let old = read.as_ref().map_or(&self.rows, |it| &it.rows);
            let erases = old.0.get(&MEMBER) != new.0.get(&MEMBER)
                || old.0.keys().any(|key| !new.0.contains_key(key));
            self.write(copy, old, &new, erases)?;
            on_stored.take().into_iter().for_each(|it| it());
            if erases {
                copy.blank_journal()?;
            }
        }
        (self.rows, self.in_doubt) = (new, false);
        Ok(())
    }

    fn write(&self, copy: &Database, old: &Rows, new: &Rows, erases: bool) -> Result<(), Error> {
        let is_whole =
            |it: &Database| (it.read()).is_ok_and(|it| !it.corrupt && it.rows.is_whole());
        let has_twin = || self.copies.iter().any(|it| it.0 != copy.0 && is_whole(it));
        match copy.write(old, new) {
            // Older releases kept no room for erasing.
            Err(error) if erases && is_full(&error) && has_twin() => copy.write_in_place(old, new),
            outcome => outcome,
        }
    }

    /// A copy that the disk cannot read counts as damaged. If that is so of both, the disk may come back.
    fn read_both(&self) -> Result<[Contents; 2], Error> {
        let or_lost = |read: Result<_, _>, copy: &Database| {
            read.or_else(|error| match copy.is_unreadable(&error) {
                true => Ok(Contents::lost()),
                false => Err(error),
            })
        };
        let [first, second] = &self.copies;
        match (first.read(), second.read()) {
            (Err(error), Err(_)) => Err(error),
            (Err(error), Ok(other)) | (Ok(other), Err(error)) if other.rows.0.is_empty() => {
                Err(error)
            }
            (one, other) => Ok([or_lost(one, first)?, or_lost(other, second)?]),
        }
    }

    /// Leaves both copies whole and equal, if the disk allows.
    fn load(&mut self) -> Result<State, Error> {
        let found = self.read_both()?;
        let whole = found
            .iter()
            .map(|it| &it.rows)
            .filter(|rows| rows.is_whole());
        let rows = match whole.max_by_key(|rows| rows.generation()) {
            Some(rows) => rows.clone(),
            None => self.salvage(&found)?,
        };
        let mut state = rows.state()?;
        if !rows.is_whole() {
            state.note_damage();
        }
        // A crash can leave the second copy a write behind, or not yet made.
        let is_damaged = |copy: &Contents| {
            let is_unmade = copy.rows.0.is_empty() && rows.generation() == Some(0);
            copy.corrupt || copy.newer_format.is_some() || !(copy.rows.is_whole() || is_unmade)
        };
        let damaged = found.each_ref().map(is_damaged);
        self.rows = rows;
        if damaged.contains(&true) {
            state.record.repairs += 1;
            self.rows = Rows::of(&state, self.rows.generation().map_or(0, |it| it + 1));
        }
        // The damaged go first, so that a crash always leaves one copy.
        let mut copies: Vec<_> = self.copies.iter().zip(&found).zip(damaged).collect();
        copies.sort_by_key(|((_, held), damaged)| (!damaged, held.rows.0.len()));
        let mend = |((copy, held), damaged): ((&Database, &Contents), bool)| match damaged {
            true => copy.rewrite(&self.rows),
            false if held.rows != self.rows => {
                (self.write(copy, &held.rows, &self.rows, true)).and_then(|()| copy.blank_journal())
            }
            false => Ok(()),
        };
        let mended = copies.into_iter().try_for_each(mend);
        self.in_doubt = mended.is_err();
        // With no whole copy on the disk, what was salvaged is here alone.
        if !found.iter().any(|it| it.rows.is_whole()) {
            mended?;
        }
        Ok(state)
    }

    /// Every good row of two copies, neither of which is whole.
    fn salvage(&self, found: &[Contents; 2]) -> Result<Rows, Error> {
        if let Some(format) = found.iter().filter_map(|copy| copy.newer_format).min() {
            return Err(Error::UnknownFormat(format));
        } else if found.iter().all(|it| it.rows.0.is_empty() && !it.corrupt) {
            return Err(Error::NoPhone(self.folder.clone()));
        }
        let mut copies = found.each_ref().map(|copy| copy.rows.clone());
        copies.sort_by_key(Rows::generation);
        Ok(Rows(copies.into_iter().flat_map(|rows| rows.0).collect()))
    }

    pub fn save_lookback(&self, window: &Window) {
        self.save_pages(LOOKBACK_FILE, window);
    }

    pub fn lookback(&self, state: &State) -> Option<Window> {
        self.pages(LOOKBACK_FILE, state)
    }

    /// The next run will not search these pages again, so what they held must have been stored.
    pub fn save_searched(&self, state: &State) {
        if state.record.unsearched.is_none() {
            _ = fs::remove_file(self.folder.join(SEARCHED_FILE));
        } else if state.searched_to().is_some() && !state.unsaved {
            self.save_pages(SEARCHED_FILE, &state.searched);
        }
    }

    pub fn load_searched(&self, state: &mut State) {
        if state.record.unsearched.is_some() && state.searched_to().is_none() {
            state.searched = self.pages(SEARCHED_FILE, state).unwrap_or_default();
            if state.searched_to().is_none() {
                state.searched = Window::default();
            }
        }
    }

    /// It only saves data, so a full disk is no failure.
    fn save_pages(&self, name: &str, window: &Window) {
        let pages: Vec<_> = window.pages.iter().map(VerifiedPage::encoded).collect();
        _ = files::replace(&self.folder.join(name), &pages.concat());
    }

    /// `None` if the file is missing or damaged. The reader then fetches the pages again.
    fn pages(&self, name: &str, state: &State) -> Option<Window> {
        let file = fs::read(self.folder.join(name)).ok()?;
        let (mut rest, mut window) = (&file[..], Window::default());
        while !rest.is_empty() {
            window.push(
                VerifiedPage::decode_own(&state.directories, state.bucket(), &mut rest).ok()?,
            );
        }
        Some(window)
    }
}

#[test]
fn a_run_deletes_the_partial_files_that_a_crash_left() {
    let folder = tempfile::tempdir().unwrap();
    let left = folder.path().join(format!(".tmpAbCdEf{}", files::PARTIAL));
    fs::write(&left, "pages").unwrap();
    Store::at(folder.path()).lock_for_run().unwrap();
    assert!(!left.exists());
}
