//! The database as a file: finding, making, opening and checking it.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, ErrorCode, OpenFlags};
use rustix::fs::Access;
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

use super::vault::Vault;
use super::{spares, staging};
use crate::error::{Error, Result};

pub(super) const NAME: &str = "agent.db";
/// SQLite would apply any of these to a new database of the same name.
const SIDE_FILES: [&str; 2] = ["agent.db-wal", "agent.db-journal"];

pub fn find(dir: &Path) -> Result<PathBuf> {
    let path = dir.join(NAME);
    match path.metadata().map_err(|it| it.kind()) {
        Ok(_) => Ok(path),
        Err(ErrorKind::PermissionDenied) => Err(Error::AnothersFile(dir.into())),
        Err(_) => Err(Error::NoAgent(dir.into())),
    }
}

/// Lets `make` fill an empty file, which becomes the database of `dir` only if it succeeds.
pub fn install<T>(dir: &Path, make: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    if find(dir).is_ok() {
        return Err(Error::Exists(dir.into()));
    }
    let holds_data = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 0);
    if let Some(left) = SIDE_FILES.iter().map(|it| dir.join(it)).find(holds_data) {
        return Err(Error::Invalid(format!(
            "{} is left from another agent; use an empty folder",
            left.display()
        )));
    }
    staging::sweep(dir);
    let file = staging::stage(dir)?;
    let made = make(file.path())?;
    file.as_file().sync_all()?;
    match lantern_protocol::files::name_new(file, &dir.join(NAME)) {
        Err(it) if it.kind() == ErrorKind::AlreadyExists => Err(Error::Exists(dir.into())),
        named => Ok(named.map(|()| made)?),
    }
}

/// Copies the database and its side files to `folder`, under names that a sweep knows.
pub(super) fn copy(dir: &Path, folder: &Path) -> io::Result<(TempPath, Vec<NamedTempFile>)> {
    let locked = staging::stage_locked(folder)?;
    let (mut database, mut side_files) = (staging::stage_beside(locked.path())?, vec![locked]);
    io::copy(&mut File::open(dir.join(NAME))?, &mut database)?;
    for name in SIDE_FILES {
        // Even if it stays empty, so that what SQLite writes there is deleted too.
        let mut copy = tempfile::Builder::new()
            .prefix(database.path().file_name().expect("it is a file"))
            .rand_bytes(0)
            .suffix(&name[NAME.len()..])
            .tempfile_in(folder)?;
        match File::open(dir.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            original => _ = io::copy(&mut original?, &mut copy)?,
        }
        side_files.push(copy);
    }
    Ok((database.into_temp_path(), side_files))
}

/// The exclusive lock lasts as long as the connection, so two agents cannot share an outbox.
///
/// With a rollback journal, all that is committed is in the one file, and the journal is emptied
/// at each commit. One flipped bit in a write-ahead log silently drops every later commit: see
/// journal/agent-damage.md.
pub fn connect(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let db =
        Connection::open_with_flags(path, flags).map_err(|error| {
            match rustix::fs::access(path, Access::READ_OK) {
                Err(Errno::ACCESS) => Error::AnothersFile(path.into()),
                _ => error.into(),
            }
        })?;
    db.busy_timeout(std::time::Duration::ZERO)?;
    db.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;
         PRAGMA journal_mode = DELETE; PRAGMA journal_size_limit = 0; BEGIN EXCLUSIVE; COMMIT;",
    )
    .map_err(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy) => Error::AlreadyRunning,
        // A header or a schema that makes no sense.
        Some(ErrorCode::Unknown) => Error::Unreadable,
        _ => error.into(),
    })?;
    // One bit of the header can forbid writing.
    match db.is_readonly("main")? && rustix::fs::access(path, Access::WRITE_OK).is_ok() {
        true => Err(Error::Unreadable),
        false => Ok(db),
    }
}

/// `what` is a table's name, or for the whole file the number of faults to stop at.
pub fn check_integrity(db: &Connection, what: &str) -> Result<()> {
    let sql = format!("PRAGMA integrity_check({what})");
    let verdict: String = db.query_row(&sql, [], |row| row.get(0))?;
    (verdict == "ok").then_some(()).ok_or(Error::Unreadable)
}

pub(super) fn delete_rows(db: &Connection, places: RangeInclusive<i64>) -> rusqlite::Result<()> {
    (spares::ROW_TABLES.iter()).try_for_each(|table| {
        let sql = format!("DELETE FROM {table} WHERE place BETWEEN ? AND ?");
        (db.prepare_cached(&sql)?
            .execute(places.clone().into_inner()))
        .map(drop)
    })
}

pub(super) fn write_row(db: &Connection, place: i64, sealed: &[u8]) -> rusqlite::Result<()> {
    let sql = "INSERT INTO rows VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2";
    db.prepare_cached(sql)?.execute((place, sealed)).map(drop)
}

pub(super) fn wrapped_key(db: &Connection) -> Result<Vec<u8>> {
    let wrapped = db.query_row("SELECT * FROM vault", [], |row| row.get(0));
    wrapped.or(Err(Error::Unreadable))
}

pub(super) fn sound_table(db: &Connection) -> Option<&'static str> {
    (spares::ROW_TABLES.into_iter()).find(|table| is_sound(db, table))
}

/// SQLite's own check does not read the end of a long row.
pub(super) fn is_sound(db: &Connection, table: &str) -> bool {
    let read_all = format!("SELECT max(sealed) FROM {table}");
    check_integrity(db, table).is_ok() && db.query_row(&read_all, [], |_| Ok(())).is_ok()
}

pub(super) fn seal_row(
    db: &Connection,
    vault: &Vault,
    place: i64,
    plain: Vec<u8>,
) -> rusqlite::Result<()> {
    write_row(db, place, &vault.seal(&place.to_be_bytes(), plain))
}
