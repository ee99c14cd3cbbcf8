//! What can go wrong, split by who can put it right.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use lantern_protocol::{DirectoryError, NamingError, OrganizerId, PageError};

use crate::keeper::{EnrolmentStatus, EntryId};

/// A failure that the member or the app must deal with.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no phone in {0}; join an organizer first")]
    NoPhone(PathBuf),
    #[error("there is already a phone in {0}")]
    AlreadyAPhone(PathBuf),
    #[error("this phone is already running")]
    AlreadyRunning,
    #[error("the phone's storage has format {0}, which this release cannot read")]
    UnknownFormat(u32),
    #[error(
        "both copies of the phone's storage are damaged; move its folder away, and ask each \
         organizer for a new invitation"
    )]
    Damaged,
    #[cfg(unix)]
    #[error("the phone's storage failed")]
    Database(#[from] rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("the invitation cannot be used: {0}")]
    Invitation(lantern_notification::Error),
    #[error("the invitation is for another federation")]
    OtherFederation,
    #[error("the link's address did not give the directory of the invitation's federation")]
    NoDirectory,
    #[error(
        "organizer {0} is not in the federation's directory as this phone has it; let the phone catch \
         up, or ask her for the `directories` folder or a new invitation"
    )]
    UnknownOrganizer(OrganizerId),
    #[error(
        "this phone has others with that organizer; say whether the invitation is for one of them"
    )]
    WhoIsIt,
    #[error("this invitation was used before you left; ask the organizer for a new one")]
    SpentInvitation,
    #[error(
        "several people on this phone have joined that organizer; name one as enrolment {}",
        Vec::from_iter(.0.iter().map(|it| it.number.to_string())).join(" or ")
    )]
    ForWhom(Vec<EnrolmentStatus>),
    #[error("this phone has not joined organizer {0}")]
    NotJoined(OrganizerId),
    #[error("organizer {0} has no enrolment {1} on this phone")]
    NoSuchEnrolment(OrganizerId, u32),
    #[error(
        "this phone has not heard of that pace in its federation; if it has been announced, run the phone first"
    )]
    NoSuchPace,
    #[error(
        "the terms have become worse since you may have read them; read them, and answer again"
    )]
    TermsChanged,
    #[error("there is no alert {0} in the inbox")]
    NoSuchAlert(EntryId),
    #[error(
        "several people on this phone have an alert with that id; name one as {}",
        Vec::from_iter(.0.iter().map(EntryId::to_string)).join(" or ")
    )]
    WhoseAlert(Vec<EntryId>),
    #[error("a cache is given as http://HOST[:PORT][/PATH], or the same with https")]
    BadCache,
    #[error("a cache serves only whole pages, and the member has not agreed to whole reads")]
    CacheNeedsWholeReads,
    #[cfg(unix)]
    #[error(transparent)]
    BadProxy(#[from] lantern_link::dial::BadProxy),
    #[error("quiet hours are two different times of day, as in 22:00-07:00")]
    BadQuietHours,
}

/// Why the phone left a source. It tries another by itself.
#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error(transparent)]
    Unreachable(#[from] io::Error),
    #[error("it is busy for {} s", .0.as_secs())]
    Busy(Duration),
    #[error("it answered with HTTP status {0}")]
    Status(u16),
    #[error("it has no recent page")]
    Stale,
    #[error("its answer is malformed")]
    Malformed,
    #[error("it served an altered page")]
    Altered(#[from] PageError),
    #[error("it served another page than the one asked for")]
    WrongPage,
    #[error("it, or a replica asked with it, gave a wrong answer to a query")]
    WrongColumn,
    #[error("it served a certified page that contradicts the page before")]
    Forked,
    #[error("it withholds pages that it must keep")]
    Withheld,
    #[error("its page needs directory version {0}")]
    NeedsDirectory(u32),
    #[error("it served a page that a repair has made void")]
    Void,
    #[error("it has no signed key that is good at this time")]
    NoKey,
    #[error(transparent)]
    Refused(lantern_subscription::frames::Trouble),
    #[error("it served a bad directory")]
    BadDirectory(#[source] DirectoryError),
    #[error("the federation has moved to record format {0}, which needs a newer release")]
    TooOld(u8),
}

impl From<DirectoryError> for Trouble {
    fn from(error: DirectoryError) -> Self {
        match error {
            DirectoryError::LaterFormat(format) => Self::TooOld(format),
            error => Self::BadDirectory(error),
        }
    }
}

impl From<NamingError> for Trouble {
    fn from(error: NamingError) -> Self {
        match error {
            NamingError::Unknown(version) => Self::NeedsDirectory(version),
            NamingError::Closed(_) => Self::Altered(PageError::WrongDirectory),
        }
    }
}

impl Trouble {
    /// What an HTTP status other than 200 means, with its `Retry-After`.
    pub fn of_status(status: u16, retry_s: Option<u64>) -> Self {
        match (status, retry_s) {
            (429 | 503, Some(seconds)) => Self::Busy(Duration::from_secs(seconds)),
            _ => Self::Status(status),
        }
    }

    /// Whether a replica that merely crashed, lagged or was overloaded could not have caused this.
    pub fn is_lie(&self) -> bool {
        use Trouble::*;
        matches!(
            self,
            Altered(_) | WrongPage | WrongColumn | Forked | Withheld | BadDirectory(_)
        )
    }
}
