//! The lock that keeps a second run off a phone, and shows other handles how far the first has got.
//!
//! Writing that down for every page would wear the flash. So the run holds three byte ranges of the
//! empty lock file, whose lengths are the three numbers. They cost no write and end with the process,
//! and a run that hangs leaves them to go stale.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

#[cfg(not(any(target_os = "linux", target_os = "android")))]
use nix::fcntl::FcntlArg::{F_GETLK as Get, F_SETLK as Set};
#[cfg(any(target_os = "linux", target_os = "android"))]
use nix::fcntl::FcntlArg::{F_OFD_GETLK as Get, F_OFD_SETLK as Set};
use nix::fcntl::fcntl;
use nix::libc;

use crate::error::Error;
use crate::keeper::RunStatus;

const FILE: &str = "run.lock";
/// Each number has this much of the file's offsets.
const RANGE: i64 = 1 << 60;

pub(crate) struct RunLock(File);

impl RunLock {
    pub(super) fn take(folder: &Path) -> Result<Self, Error> {
        let mut options = File::options();
        let file = options.append(true).create(true).open(folder.join(FILE))?;
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(Error::AlreadyRunning),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    pub fn publish(&self, run_status: RunStatus) -> io::Result<()> {
        let numbers = [
            run_status.next_page,
            run_status.as_of_ms,
            run_status.moved_uptime_ms,
        ];
        for (start, number) in (0..).map(|index| index * RANGE).zip(numbers) {
            let length = number.min(RANGE as u64 / 2) as i64 + 1;
            fcntl(&self.0, Set(&range(libc::F_WRLCK, start, length)))?;
            fcntl(
                &self.0,
                Set(&range(libc::F_UNLCK, start + length, RANGE - length)),
            )?;
        }
        Ok(())
    }

    /// `None` unless a run has published one.
    pub(super) fn run_status(folder: &Path) -> Option<RunStatus> {
        let file = File::open(folder.join(FILE)).ok()?;
        let number = |index: i64| {
            let mut held = range(libc::F_RDLCK, index * RANGE, 1);
            fcntl(&file, Get(&mut held)).ok()?;
            (held.l_type != range(libc::F_UNLCK, 0, 0).l_type).then(|| held.l_len as u64 - 1)
        };
        Some(RunStatus {
            next_page: number(0)?,
            as_of_ms: number(1)?,
            moved_uptime_ms: number(2)?,
        })
    }
}

fn range(kind: impl Into<i32>, start: i64, length: i64) -> libc::flock {
    libc::flock {
        l_type: kind.into() as _,
        l_whence: libc::SEEK_SET as _,
        l_start: start as _,
        l_len: length as _,
        l_pid: 0,
    }
}
