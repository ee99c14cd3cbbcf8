//! One of the two SQLite files that each hold all of a phone's rows. It is open only while in use,
//! so that any handle can write a damaged one anew.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use lantern_protocol::{files, fresh};
use rand::RngExt;
use rusqlite::ffi::{SQLITE_IOERR_CORRUPTFS, SQLITE_IOERR_SHORT_READ};
use rusqlite::{Connection, ErrorCode, OpenFlags};
use rusqlite_migration::{M, Migrations};
use rustix::io::Errno;

use super::{format_1, format_2, format_3, table};
use crate::error::Error;
use crate::rows::{FORMAT, Rows};

/// The journal holds the secrets as they were before each commit. One that persists is overwritten in
/// place, where every other mode would leave copies in the file system's free blocks.
const JOURNAL_ON_DISK: &str = "PERSIST";
/// It needs no room, but a crash in the middle of a write damages the copy.
const JOURNAL_IN_MEMORY: &str = "MEMORY";
const PRAGMAS: &str = "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;";
/// The most that SQLite takes. Another program on a slow disk must delay a phone, not end its run.
const LOCK_WAIT: Duration = Duration::from_millis(i32::MAX as u64);
/// For the journal's header, and for pages that a write adds.
const JOURNAL_SLACK: u64 = 8192;

pub(super) struct Database(pub PathBuf);

/// What could be read of a database.
#[derive(Default)]
pub(super) struct Contents {
    pub rows: Rows,
    /// SQLite met something that it cannot have written.
    pub corrupt: bool,
    /// The file claims a later release's format.
    pub newer_format: Option<u32>,
}

impl Contents {
    pub fn lost() -> Self {
        Self {
            corrupt: true,
            ..Self::default()
        }
    }
}

impl Database {
    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Whether [`Database::read`] failed through a fault of this copy's files, and no passing shortage.
    pub fn is_unreadable(&self, error: &Error) -> bool {
        let cannot_open = |path: &Path| {
            let opened = File::options().read(true).write(true).open(path);
            opened.is_err_and(|error| is_files_fault(&error))
        };
        let is_bad_block = |it: &rusqlite::Error| {
            (it.sqlite_error()).is_some_and(|it| it.extended_code == SQLITE_IOERR_CORRUPTFS)
        };
        matches!(error, Error::Database(error) if is_bad_block(error))
            || cannot_open(&self.0)
            || cannot_open(&self.journal())
    }

    /// Fails if the disk does. What it gives may be damaged.
    pub fn read(&self) -> Result<Contents, Error> {
        let mut contents = Contents::default();
        if self.exists() {
            match self.read_into(&mut contents) {
                Err(error) if is_damage(&error) => contents.corrupt = true,
                outcome => outcome?,
            }
        }
        Ok(contents)
    }

    fn read_into(&self, contents: &mut Contents) -> Result<(), Error> {
        let mut connection = self.connect()?;
        let format = format_of(&connection)?;
        if format > FORMAT.into() {
            contents.newer_format = Some(format as u32);
            return Ok(());
        } else if format < FORMAT.into() {
            // The file is left to the next write: the disk may be full, or an older release running.
            connection = in_memory(&connection).map_err(|error| match error.into() {
                // Only damage makes a file outgrow the room that it has there.
                error if is_full(&error) => Error::Damaged,
                error => error,
            })?;
            migrate(&mut connection)?;
        }
        Ok(table::read(&connection, false, &mut contents.rows)?)
    }

    fn upgrade(&self, connection: &mut Connection) -> Result<(), Error> {
        if format_of(connection)? < FORMAT.into() {
            migrate(connection)?;
            blank(&self.journal())?;
        }
        Ok(())
    }

    pub fn generation(&self) -> Option<u64> {
        let mut rows = Rows::default();
        table::read(&self.connect().ok()?, true, &mut rows).ok()?;
        rows.generation()
    }

    /// What it replaces stays in the journal until [`Database::blank_journal`].
    pub fn write(&self, old: &Rows, new: &Rows) -> Result<(), Error> {
        match self.commit(old, new) {
            Err(error) if is_damage(&error) || !self.exists() => self.rewrite(new),
            outcome => outcome,
        }
    }

    pub fn blank_journal(&self) -> Result<(), Error> {
        blank(&self.journal())
    }

    /// For a disk that has no room for the journal. The other copy must be whole.
    pub fn write_in_place(&self, old: &Rows, new: &Rows) -> Result<(), Error> {
        blank(&self.journal())?;
        self.commit_on(self.connect_with(JOURNAL_IN_MEMORY)?, old, new)
    }

    /// Starts the file afresh.
    pub fn rewrite(&self, rows: &Rows) -> Result<(), Error> {
        for path in [&self.0, &self.journal()] {
            if path.exists() {
                match blank(path) {
                    Err(Error::Io(error)) if is_files_fault(&error) => {}
                    outcome => outcome?,
                }
                std::fs::remove_file(path)?;
            }
        }
        files::create(&self.0, &[])?;
        migrate(&mut self.connect()?)?;
        self.commit(&Rows::default(), rows)
    }

    fn commit(&self, old: &Rows, new: &Rows) -> Result<(), Error> {
        self.commit_on(self.connect()?, old, new)
    }

    fn commit_on(&self, mut connection: Connection, old: &Rows, new: &Rows) -> Result<(), Error> {
        self.upgrade(&mut connection)?;
        let transaction = connection.transaction()?;
        table::write(&transaction, old, new)?;
        transaction.commit()?;
        let _no_room = self.reserve_journal();
        Ok(())
    }

    /// Erasing journals every page, and must work once the disk is full.
    fn reserve_journal(&self) -> io::Result<()> {
        let bytes = self.0.metadata()?.len();
        let mut journal = File::options().append(true).open(self.journal())?;
        let lacking =
            (bytes + bytes / 16 + JOURNAL_SLACK).saturating_sub(journal.metadata()?.len());
        io::copy(&mut io::repeat(0).take(lacking), &mut journal).map(drop)
    }

    fn connect(&self) -> rusqlite::Result<Connection> {
        self.connect_with(JOURNAL_ON_DISK)
    }

    fn connect_with(&self, journal_mode: &str) -> rusqlite::Result<Connection> {
        let connection = Connection::open_with_flags(&self.0, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        connection.busy_timeout(LOCK_WAIT)?;
        connection.pragma_update(None, "journal_mode", journal_mode)?;
        connection.execute_batch(PRAGMAS)?;
        Ok(connection)
    }

    fn journal(&self) -> PathBuf {
        self.0.with_extension("db-journal")
    }
}

fn format_of(connection: &Connection) -> rusqlite::Result<i64> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

fn in_memory(connection: &Connection) -> rusqlite::Result<Connection> {
    let name = format!("file:/{:x}?vfs=memdb", fresh::rng().random::<u128>());
    let copy = Connection::open(&name)?;
    connection.execute("VACUUM INTO ?", [name])?;
    Ok(copy)
}

fn migrate(connection: &mut Connection) -> Result<(), Error> {
    let steps = vec![
        M::up(format_1::SCHEMA),
        M::up_with_hook(table::SCHEMA, format_1::migrate),
        M::up_with_hook("", format_2::migrate),
        M::up_with_hook("", format_3::migrate),
        // `Rows::state` reads the rows of formats 4 and 5.
        M::up(""),
        M::up(""),
    ];
    (Migrations::new(steps).to_latest(connection)).map_err(|error| match error {
        rusqlite_migration::Error::RusqliteError { err, .. } => err.into(),
        _ => Error::Damaged,
    })
}

pub(super) fn is_full(error: &Error) -> bool {
    matches!(error, Error::Database(it) if it.sqlite_error_code() == Some(ErrorCode::DiskFull))
}

/// A full disk, for one, is no reason to give a copy up.
fn is_damage(error: &Error) -> bool {
    use ErrorCode::*;
    match error {
        // The file ends in the middle of a long row.
        Error::Database(rusqlite::Error::SqliteFailure(it, _))
            if it.extended_code == SQLITE_IOERR_SHORT_READ =>
        {
            true
        }
        Error::Database(error) => !matches!(
            error.sqlite_error_code(),
            Some(CannotOpen | DiskFull | OutOfMemory | PermissionDenied | SystemIoFailure)
        ),
        other => matches!(other, Error::Damaged),
    }
}

fn is_files_fault(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::ACCESS)
    )
}

/// SQLite blanks only a journal's header.
fn blank(path: &Path) -> Result<(), Error> {
    let mut file = File::options().write(true).open(path)?;
    let mut zeros = io::repeat(0).take(file.metadata()?.len());
    io::copy(&mut zeros, &mut file)?;
    Ok(file.sync_data()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(numbers: std::ops::Range<i64>) -> Rows {
        let row = |number| ((5, number), vec![7; 900].into());
        Rows(numbers.map(row).collect())
    }

    #[test]
    fn erasing_needs_no_more_room() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database(folder.path().join("phone.db"));
        database.rewrite(&rows(0..0)).unwrap();
        for count in 1..=60 {
            (database.write(&rows(0..count - 1), &rows(0..count))).unwrap();
        }
        let size = |path: &Path| path.metadata().unwrap().len();
        let sizes = || [size(&database.0), size(&database.journal())];
        let before = sizes();
        database.write(&rows(0..60), &rows(1..60)).unwrap();
        database.blank_journal().unwrap();
        assert_eq!(sizes(), before);
    }

    #[test]
    fn a_file_that_ends_inside_a_long_row_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database(folder.path().join("phone.db"));
        let long = Rows([((5, 0), vec![7; 20_000].into())].into());
        database.rewrite(&long).unwrap();
        database.connect().unwrap().execute("VACUUM", []).unwrap();
        let file = File::options().write(true).open(&database.0).unwrap();
        file.set_len(file.metadata().unwrap().len() - 4000).unwrap();
        assert!(database.read().unwrap().corrupt);
    }

    #[test]
    fn reading_leaves_an_older_releases_file_as_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database(folder.path().join("phone.db"));
        database.rewrite(&rows(0..2)).unwrap();
        let connection = database.connect().unwrap();
        connection.pragma_update(None, "user_version", 2).unwrap();
        assert!(database.read().unwrap().rows == rows(0..2));
        assert_eq!(format_of(&connection).unwrap(), 2);
        database.write(&rows(0..2), &rows(0..3)).unwrap();
        assert_eq!(format_of(&connection).unwrap(), i64::from(FORMAT));
    }
}
