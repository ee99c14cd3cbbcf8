//! The lock that keeps a second run off a phone, and shows other handles how far the first has got.
//!
//! What a run shows ends with its process, and a run that hangs leaves it to go stale.

#[cfg(all(
    any(target_os = "linux", target_os = "android"),
    target_pointer_width = "64"
))]
mod ranges;
#[cfg(any(
    test,
    not(all(
        any(target_os = "linux", target_os = "android"),
        target_pointer_width = "64"
    ))
))]
mod written;

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::error::Error;
use crate::keeper::RunStatus;
#[cfg(all(
    any(target_os = "linux", target_os = "android"),
    target_pointer_width = "64"
))]
use ranges as way;
#[cfg(not(all(
    any(target_os = "linux", target_os = "android"),
    target_pointer_width = "64"
)))]
use written as way;

const FILE: &str = "run.lock";

type Numbers = [u64; 3];

/// Take it, and ask for its status, only under the folder's lock.
pub(crate) struct RunLock(File);

impl RunLock {
    pub(super) fn take(folder: &Path) -> Result<Self, Error> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false);
        let file = options.open(folder.join(FILE))?;
        match flock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => return Err(Error::AlreadyRunning),
            outcome => outcome.map_err(io::Error::from)?,
        }
        // An earlier run may have written its numbers.
        _ = file.set_len(0);
        Ok(Self(file))
    }

    /// If that fails, other handles go by older numbers and call the phone cut off.
    pub fn publish(&self, status: RunStatus) {
        let numbers = [status.next_page, status.as_of_ms, status.moved_uptime_ms];
        _ = way::publish(&self.0, numbers);
    }

    /// `None` unless a run has published one.
    pub(super) fn run_status(folder: &Path) -> Option<RunStatus> {
        let file = File::open(folder.join(FILE)).ok()?;
        let [next_page, as_of_ms, moved_uptime_ms] = way::read(&file)?;
        Some(RunStatus {
            next_page,
            as_of_ms,
            moved_uptime_ms,
        })
    }
}
