//! What can go wrong, in words that say what to do next.

mod questions;

use std::path::PathBuf;

use lantern_protocol::OrganizerId;
use rusqlite::ErrorCode;
use rusqlite::ffi::SQLITE_IOERR_SHORT_READ;
use serde::{Deserialize, Serialize};

pub use questions::{Affected, Departure, DepartureKind, Flagged, NamedBy, Naming};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The alert is sound, but the outbox cannot take it now. Nothing of it will be sent.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The request breaks a stated rule or limit, and changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The request would be sound in another state of things, and changed nothing.
    #[error("{0}")]
    Conflict(String),
    #[error("the text cannot be filled in for {0}")]
    Unmergeable(Affected),
    #[error("that phone is shared with {0}; say whether to cut them off too")]
    SharedPhone(Affected),
    #[error(
        "nothing was changed, because a name is new for {0}; say whether that is the same person or someone new"
    )]
    Renamed(Affected),
    #[error("nothing was changed, because {}", questions::departures(.0))]
    Departures(Vec<Departure>),
    #[error("only the agent's own passphrase allows that")]
    Forbidden,
    #[error("this token may not {0}")]
    NotGranted(String),
    #[error(
        "that token is wrong, has been revoked, or was ended by a restore; ask the agent's owner for a new one"
    )]
    BadToken,
    #[error(
        "the agent has heard from too few relays since it started, so it cannot be sure that this token has not been revoked; try again"
    )]
    Unheard,
    #[error(
        "this was cut short, because its login ended or the agent's token changed; see how much was done, and try again"
    )]
    LoggedOut,
    #[error("that file cannot be restored: {0}")]
    BadBackup(&'static str),
    #[error(
        "the agent is not answering, so alerts may not be going out; check its disk, or restart it"
    )]
    Unresponsive,
    #[error("{}", unknown_person(.0))]
    UnknownPerson(String),
    #[error("{0:?} has not enrolled yet; invite them first")]
    NotEnrolled(String),
    #[error("nobody on the roster is in the group {0:?}")]
    UnknownGroup(String),
    #[error("no alert has that id")]
    UnknownAlert,
    #[error("that idempotency key was already used for a different alert")]
    KeyReused,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("too many tries; wait {0} seconds")]
    TooManyTries(u64),
    #[error(
        "only its owner can unlock the agent now, since it cannot be sure that it has her latest changes"
    )]
    OwnerMustUnlock,
    #[error("there is no agent in {0}; make one with `lantern org init`")]
    NoAgent(PathBuf),
    #[error(
        "this agent has no directory yet; get one from the administrator and run `lantern org join`"
    )]
    NoDirectory,
    #[error(
        "this user may not use {0}; run this as the agent's user, or if another made that, give it to the agent's with `chown -R`"
    )]
    AnothersFile(PathBuf),
    #[error("there is already an agent in {0}")]
    Exists(PathBuf),
    #[error("this agent is already running")]
    AlreadyRunning,
    #[error("the agent is waiting for its passphrase, and sends nothing; run `lantern org unlock`")]
    Locked,
    #[error("the agent has stopped")]
    Stopped,
    #[error("the agent's store is in format {0}, which this version cannot read")]
    UnknownFormat(u32),
    #[error("the agent's store is damaged, in {0}; restore it from a backup")]
    Damaged(&'static str),
    /// SQLite reports a read that failed and a broken file alike.
    #[error(
        "the agent's store cannot be read: its disk has failed, or the file is damaged; if that goes on, restore it from a backup"
    )]
    Unreadable,
    #[error("the last change may or may not have been made, so look before you repeat it: {0}")]
    InDoubt(String),
    /// The request did what `done` says, and no more.
    #[error("{cause}. But part of that was done: {done}")]
    PartlyDone { done: String, cause: Box<Error> },
    #[error("the agent cannot use its disk: {0}")]
    Storage(String),
}

impl Error {
    pub(crate) fn despite(self, done: impl Into<String>) -> Self {
        let (done, cause) = (done.into(), Box::new(self));
        Self::PartlyDone { done, cause }
    }

    /// The same, for someone who may read no alert.
    pub(crate) fn without_alerts_texts(mut self) -> Self {
        if let Self::Departures(all) = &mut self {
            (all.iter_mut().flat_map(|it| &mut it.alert)).for_each(|it| it.text.clear());
        }
        self
    }

    /// For a request in slices, which has already done this to `count` things.
    pub(crate) fn after(self, count: u64, done: &str) -> Self {
        match count {
            0 => self,
            _ => self.despite(format!("{count} {done}")),
        }
    }
}

/// Why an alert was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Refusal {
    #[error(
        "the outbox holds {queued} notifications and its bound is {bound}; wait for it to drain, or cancel an alert"
    )]
    OutboxFull { queued: u64, bound: u64 },
    #[error(
        "this device is not in the federation's directory at the time of sending; the status says more, or ask the administrator"
    )]
    NotInDirectory,
    #[error(
        "this token may send {per_hour} in an hour, and as many corrections; try again in {wait_s} seconds"
    )]
    OverRate { per_hour: u16, wait_s: u64 },
    #[error("this machine's disk is full; free some space")]
    DiskFull,
    #[error(
        "this agent cannot be sure that it has your latest changes (it was restored from a backup, copied, or upgraded from before 0.5.0, its disk lost a write, or another device had its place), so it sends nothing until you have reviewed it; use the console or `lantern org review`"
    )]
    NeedsReview,
    #[error(
        "the directory lists this device as a new organizer, {listed}, but your members' phones follow organizer {expected}; ask the administrator for `lantern fed replace-organizer {expected}`, or cut off every phone and invite everyone again"
    )]
    WrongEntry {
        expected: OrganizerId,
        listed: OrganizerId,
    },
}

fn unknown_person(id: &str) -> String {
    match id.starts_with("uid:") {
        true => "the person whom you chose is no longer on the roster".into(),
        false => format!("nobody on the roster has the id {id:?}"),
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Refused(Refusal::DiskFull),
            Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt) => Self::Unreadable,
            // The file ends in the middle of a long row.
            _ if error.sqlite_extended_error_code() == Some(SQLITE_IOERR_SHORT_READ) => {
                Self::Unreadable
            }
            // SQLite takes neither a used-up quota nor a sync with no room for a full disk. Its own
            // `sqlite3_system_errno` reads the same value.
            Some(ErrorCode::SystemIoFailure | ErrorCode::CannotOpen)
                if is_full(&std::io::Error::last_os_error()) =>
            {
                Self::Refused(Refusal::DiskFull)
            }
            _ => Self::Storage(error.to_string()),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match is_full(&error) {
            true => Self::Refused(Refusal::DiskFull),
            false => Self::Storage(error.to_string()),
        }
    }
}

fn is_full(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}
