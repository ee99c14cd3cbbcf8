//! Why a relay cannot start or go on.

use std::io;
use std::path::PathBuf;

use lantern_protocol::{DirectoryError, Shard};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read the relay's key {0} ({1}); make one with `lantern relay init`")]
    NoIdentity(PathBuf, io::Error),
    #[error("{0} is missing; get the `directories` folder from the administrator")]
    NoDirectory(PathBuf),
    #[error(
        "cannot write to {0} ({1}), so this relay would miss every change to the directory; make \
         the relay's user its owner"
    )]
    DirectoriesReadOnly(PathBuf, io::Error),
    #[error(
        "{0} belongs to user {1}, who could not use files that root made there; run this as that \
         user, as in `sudo -u lantern lantern relay ...`"
    )]
    NotForRoot(PathBuf, u32),
    #[error(
        "this user may not use {0}; run this as the relay's user, or if another made those files, \
         give them to the relay's with `chown -R`"
    )]
    Forbidden(PathBuf),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("the directory does not list this relay; ask the administrator for one that does")]
    NotListed,
    #[error("{0} holds another relay's key; choose an empty folder")]
    OtherIdentity(PathBuf),
    #[error(
        "{0} holds the directories of another federation, such as a trial; choose an empty folder"
    )]
    OtherFederation(PathBuf),
    #[error("another relay is running in {0}")]
    InUse(PathBuf),
    #[error("{0} exists, so this relay has already been founded; just run it")]
    AlreadyFounded(PathBuf),
    #[error("this federation is past its founding; just run the relay, and it will catch up")]
    PastFounding,
    #[error("the directory has given this relay other ports")]
    Moved,
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
    #[error("shard {0}: {1}")]
    Replica(Shard, lantern_replica::Error),
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}
