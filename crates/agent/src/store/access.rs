//! Every read and write of the file, and what a failure means for the caller's memory.
//!
//! A write that returns an error has not happened, unless the store then has a *fault*. A failed
//! read gives it one too. With a fault it refuses everything, so that nothing is built on a wrong
//! picture, until its owner has forgotten what it knew: see journal/bugs/failed-sync.md.

use rusqlite::Connection;

use super::Store;
use super::proof::Proof;
use super::tally::{self, Tally};
use crate::error::{Error, Result};

impl Store {
    /// Why what was read from the store may no longer be what it holds.
    pub fn fault(&self) -> Option<Error> {
        self.fault.borrow().clone()
    }

    pub(super) fn lift_fault(&self) {
        self.fault.take();
        self.proof.borrow_mut().is_current = false;
    }

    pub fn set_fault(&self, error: Error) -> Error {
        self.fault.borrow_mut().get_or_insert(error).clone()
    }

    /// How many transactions have been committed since it was opened.
    pub fn commits(&self) -> u64 {
        self.commits.get()
    }

    /// Why the disk refused a write, unless it has taken one since.
    pub fn write_failure(&self) -> Option<Error> {
        self.write_failure.borrow().clone()
    }

    /// Finds out whether the disk takes writes again, by a commit that changes no row.
    pub fn try_writing(&self) -> Result<()> {
        self.begin()?;
        self.end(Ok(()), true)
    }

    fn note_failure(&self, error: &Error) {
        self.write_failure.replace(Some(error.clone()));
    }

    /// Runs `work` as one transaction, which is on disk when this returns.
    pub fn transaction<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.begin()?;
        self.finish(work())
    }

    /// Starts a transaction for a caller that cannot put its work in a closure.
    pub fn begin(&self) -> Result<()> {
        self.read_tally()?;
        self.read(|db| Ok(db.execute_batch("BEGIN")?))?;
        self.open.replace(Some(Ok(self.db.total_changes())));
        Ok(())
    }

    /// Commits if the work went well, and otherwise undoes it.
    pub fn finish<T>(&self, work: Result<T>) -> Result<T> {
        // An answer that rests on unsynced rows, such as a repeat's, waits for a sync too.
        self.end(work, self.is_unsynced.get())
    }

    fn end<T>(&self, work: Result<T>, must_commit: bool) -> Result<T> {
        let open = self.open.take();
        let outcome = work.and_then(|value| {
            self.fault().map_or(Ok(()), Err)?;
            let is_changed = open.transpose()? != Some(self.db.total_changes());
            if is_changed || must_commit {
                self.commit().inspect_err(|it| self.note_failure(it))?;
            }
            Ok(value)
        });
        self.roll_back();
        self.proof.borrow_mut().roll_back();
        outcome
    }

    fn commit(&self) -> Result<()> {
        let (before, mut tally) = (self.header()?, self.proof.borrow().tally.clone());
        tally.commits += 1;
        tally.witnessed = (tally.witnessed).wrapping_add(self.witness.get().is_some().into());
        (self.commit_as(&tally)).or_else(|error| self.settle(before, &tally, error))?;
        let must_sync = self.syncs_witness.take();
        (self.witness.get()).inspect(|it| it.tell(tally.witnessed, must_sync));
        self.proof.borrow_mut().handle_commit(tally);
        self.commits.update(|it| it + 1);
        self.write_failure.take();
        Ok(())
    }

    /// SQLite can report a failure after the transaction has taken effect, from the last sync. The
    /// header tells, since each commit changes it.
    fn settle(&self, before: i32, tally: &Tally, error: Error) -> Result<()> {
        self.roll_back();
        let was_unsynced = self.is_unsynced.replace(true);
        if self.header().is_ok_and(|it| it == before) {
            self.is_unsynced.set(was_unsynced);
            return Err(error);
        }
        // Another commit makes this one last.
        let synced = self.read(|db| {
            db.execute_batch("BEGIN")?;
            self.commit_as(tally)
        });
        synced.map_err(|error| {
            self.lift_fault();
            self.set_fault(Error::InDoubt(error.to_string()))
        })
    }

    fn commit_as(&self, tally: &Tally) -> Result<()> {
        tally.write(&self.db, &self.vault)?;
        self.db.execute_batch("COMMIT")?;
        self.is_unsynced.set(false);
        Ok(())
    }

    /// The next commit must be witnessed through a power cut too.
    pub fn sync_witness_next(&self) {
        self.syncs_witness.set(true);
    }

    fn header(&self) -> Result<i32> {
        self.read(|db| Ok(tally::header(db)?))
    }

    fn roll_back(&self) {
        if !self.db.is_autocommit()
            && let Err(error) = self.db.execute_batch("ROLLBACK")
        {
            self.set_fault(error.into());
        }
    }

    pub(super) fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.fault().map_or(Ok(()), Err)?;
        work(&self.db).map_err(|error| self.set_fault(error))
    }

    /// Joins the open transaction, or is one by itself.
    pub(super) fn write(&self, work: &dyn Fn(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        let Some(open) = self.open.borrow().clone() else {
            return self.transaction(|| self.write(work));
        };
        self.fault().map_or(open, Err)?;
        // SQLite may have ended the transaction, and would commit each later write by itself.
        work(&self.db).map_err(|error| {
            let error = Error::from(error);
            self.note_failure(&error);
            self.open.replace(Some(Err(error.clone())));
            match error {
                Error::Unreadable => self.set_fault(error),
                error => error,
            }
        })
    }

    pub(super) fn read_tally(&self) -> Result<()> {
        self.read(|db| {
            let mut proof = self.proof.borrow_mut();
            if !proof.is_current {
                *proof = Proof::new(Tally::read(db, &self.vault, &proof.tally)?);
            }
            Ok(())
        })
    }
}
