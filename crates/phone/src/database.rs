//! A phone's state in SQLite. The cursor, the scan state and the inbox change in one transaction.
//!
//! Other processes may join or block while the phone runs, so each transaction first checks whether
//! the state in memory is still the stored one.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{CertifiedPage, Directories, SignedDirectory, files};
use rusqlite::{Connection, TransactionBehavior, params};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::state::State;
use crate::{Error, Event, VerifiedPage};

const FILE: &str = "phone.db";
const FORMAT: u32 = 1;
const JOURNAL_FILE: &str = "phone.db-journal";
/// The journal holds the secrets as they were before each commit. One that persists is overwritten in
/// place, where every other mode would leave copies in the file system's free blocks.
const PRAGMAS: &str =
    "PRAGMA journal_mode = PERSIST; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;";
/// The most that SQLite takes. Another handle on a slow disk must delay a phone, not end its run.
const LOCK_WAIT: Duration = Duration::from_millis(i32::MAX as u64);
const SCHEMA: &str = "
    CREATE TABLE record (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE directories (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE pages (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE inbox (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE forks (id INTEGER PRIMARY KEY, value BLOB NOT NULL);";

pub(crate) struct Database {
    connection: Connection,
    folder: PathBuf,
    /// SQLite's count of other connections' commits when the state in memory was last right.
    in_step_at: Option<i64>,
}

impl Database {
    pub fn create(folder: &Path, state: &State) -> Result<Self, Error> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        if !folder.join(FILE).exists() {
            files::create(&folder.join(FILE), &[])?;
        }
        let mut database = Self::connect(folder)?;
        let transaction = database
            .connection
            .transaction_with_behavior(TransactionBehavior::Immediate)?;
        if pragma(&transaction, "user_version")? != 0 {
            return Err(Error::AlreadyAPhone(folder.into()));
        }
        transaction.execute_batch(SCHEMA)?;
        transaction.pragma_update(None, "user_version", FORMAT)?;
        let versions: Vec<_> = state
            .directories
            .iter()
            .cloned()
            .map(Event::Directory)
            .collect();
        store(&transaction, state, &versions)?;
        transaction.commit()?;
        Ok(database)
    }

    pub fn open(folder: &Path) -> Result<(Self, State), Error> {
        if !folder.join(FILE).exists() {
            return Err(Error::NoPhone(folder.into()));
        }
        let mut database = Self::connect(folder)?;
        let transaction = database.connection.transaction()?;
        let state = match pragma(&transaction, "user_version")? as u32 {
            0 => return Err(Error::NoPhone(folder.into())),
            FORMAT => load(&transaction)?,
            other => return Err(Error::UnknownFormat(other)),
        };
        database.in_step_at = Some(pragma(&transaction, "data_version")?);
        drop(transaction);
        Ok((database, state))
    }

    fn connect(folder: &Path) -> Result<Self, Error> {
        let connection = Connection::open(folder.join(FILE))?;
        connection.busy_timeout(LOCK_WAIT)?;
        connection.execute_batch(PRAGMAS)?;
        Ok(Self {
            connection,
            folder: folder.into(),
            in_step_at: None,
        })
    }

    /// Keeps a second reader off this phone until the file is dropped.
    pub fn lock(&self) -> Result<File, Error> {
        let file = File::create(self.folder.join("run.lock"))?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(Error::AlreadyRunning),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Brings `state` up to date, changes it, and stores the record and what the events added.
    pub fn update<T>(
        &mut self,
        state: &mut State,
        events: &mut Vec<Event>,
        change: impl FnOnce(&mut State, &mut Vec<Event>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let transaction = self
            .connection
            .transaction_with_behavior(TransactionBehavior::Immediate)?;
        let commits = Some(pragma(&transaction, "data_version")?);
        if self.in_step_at.take() != commits {
            let stale = std::mem::replace(state, load(&transaction)?);
            state.run = stale.run;
        }
        let pairs: Vec<_> = state.record.member.pairs().cloned().collect();
        let value = change(state, events)?;
        store(&transaction, state, events)?;
        transaction.commit()?;
        self.in_step_at = commits;
        if !state.record.member.pairs().eq(&pairs) {
            self.blank_journal()?;
        }
        Ok(value)
    }

    /// SQLite blanks only the header. While we hold the write lock, nobody needs the rest.
    fn blank_journal(&mut self) -> Result<(), Error> {
        let _lock = (self.connection).transaction_with_behavior(TransactionBehavior::Immediate)?;
        let mut journal = (File::options().write(true)).open(self.folder.join(JOURNAL_FILE))?;
        let mut zeros = io::repeat(0).take(journal.metadata()?.len());
        io::copy(&mut zeros, &mut journal)?;
        Ok(journal.sync_data()?)
    }
}

fn store(connection: &Connection, state: &State, events: &[Event]) -> Result<(), Error> {
    let put = |table: &str, id: Option<i64>, value: &[u8]| {
        let mut statement =
            connection.prepare_cached(&format!("REPLACE INTO {table} VALUES (?, ?)"))?;
        statement.execute(params![id, value]).map(drop)
    };
    put("record", Some(0), &encode(&state.record))?;
    for event in events {
        match event {
            Event::Shown(alert) => put("inbox", None, &encode(alert))?,
            Event::Page(page) => put("pages", None, &page.certified().encode())?,
            Event::Fork(fork) => put("forks", None, &encode(fork))?,
            Event::Directory(directory) => put("directories", None, directory.bytes())?,
            Event::CutOff
            | Event::Current
            | Event::Switched { .. }
            | Event::Pruned(_)
            | Event::Overflow => {}
        }
    }
    let trim = "DELETE FROM pages WHERE id <= (SELECT max(id) FROM pages) - ?";
    connection
        .prepare_cached(trim)?
        .execute([LOOKBACK_PAGES as i64])?;
    Ok(())
}

fn load(connection: &Connection) -> Result<State, Error> {
    let versions = rows(connection, "directories")?
        .into_iter()
        .map(|file| SignedDirectory::parse_for_phone(file.into()));
    let directories = Directories::from_versions(versions).or(Err(Error::Damaged))?;
    let record = Zeroizing::new(rows(connection, "record")?.concat());
    let mut state = State::new(directories, decode(&record)?);
    for row in rows(connection, "inbox")? {
        let alert: crate::Alert = decode(&row)?;
        state
            .record
            .member
            .shown
            .insert((alert.organizer, alert.id));
        state.inbox.push(alert);
    }
    for row in rows(connection, "forks")? {
        state.forks.push(decode(&row)?);
    }
    for row in rows(connection, "pages")? {
        let page = CertifiedPage::decode(row.into()).or(Err(Error::Damaged))?;
        let page = VerifiedPage::new(&state.directories, state.bucket(), page);
        state.window.push(page.or(Err(Error::Damaged))?);
    }
    Ok(state)
}

fn rows(connection: &Connection, table: &str) -> rusqlite::Result<Vec<Vec<u8>>> {
    let mut statement = connection.prepare(&format!("SELECT value FROM {table} ORDER BY id"))?;
    statement.query_map([], |row| row.get(0))?.collect()
}

fn pragma(connection: &Connection, name: &str) -> rusqlite::Result<i64> {
    connection.pragma_query_value(None, name, |row| row.get(0))
}

fn encode(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(postcard::to_stdvec(value).expect("stored types have a known length"))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).or(Err(Error::Damaged))
}

#[cfg(test)]
mod tests {
    use lantern_notification::{MemberKey, Pair, RATCHET_MS};
    use lantern_protocol::{OrganizerId, Settings, founding};

    use super::*;
    use crate::Member;
    use crate::state::Record;

    #[test]
    fn yesterdays_key_is_overwritten_in_both_files_and_no_block_is_given_back() {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut rand::rng());
        let addresses = vec![Default::default(); 6];
        let local = founding::local(Settings::sized_for(6, 1), &addresses, &[1], rng).unwrap();
        let key = MemberKey::generate(rng);
        let device = ed25519_dalek::SigningKey::from_bytes(&[1; 32]).verifying_key();
        let pair = Pair::from_shared_secret(&[2; 32], key.public(), &device, 0);
        let mut member = Member::new(key);
        member.add_contact(OrganizerId(0), pair.clone());
        let directories = Directories::new(local.directory).unwrap();
        let mut state = State::new(directories, Record::new(member, None, 0));
        let mut database = Database::create(folder.path(), &state).unwrap();

        let mut copies_after = |time_ms| {
            let ratchet = |state: &mut State, _: &mut _| {
                state.record.member.forget_before(time_ms);
                Ok(())
            };
            (database.update(&mut state, &mut Vec::new(), ratchet)).unwrap();
            let old = encode(&pair);
            [FILE, JOURNAL_FILE].map(|name| {
                let file = std::fs::read(folder.path().join(name)).unwrap();
                assert!(!file.is_empty());
                file.windows(old.len()).filter(|it| *it == *old).count()
            })
        };
        assert_eq!(copies_after(0), [1, 1]);
        assert_eq!(copies_after(RATCHET_MS), [0, 0]);
    }
}
