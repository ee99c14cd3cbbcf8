//! A run's numbers as the lengths of byte ranges that it holds of the empty lock file.
//!
//! That costs no write, where one for every page would wear the flash. It needs 64-bit offsets, and
//! range locks that belong to an open file and are apart from `flock`.

use std::fs::File;
use std::io;

use nix::fcntl::FcntlArg::{F_OFD_GETLK, F_OFD_SETLK};
use nix::fcntl::fcntl;
use nix::libc;

use super::Numbers;

/// Each number has this much of the file's offsets.
const RANGE: i64 = 1 << 60;

pub(super) fn publish(file: &File, numbers: Numbers) -> io::Result<()> {
    for (start, number) in (0..).map(|index| index * RANGE).zip(numbers) {
        let length = number.min(RANGE as u64 / 2) as i64 + 1;
        let rest = range(libc::F_UNLCK, start + length, RANGE - length);
        fcntl(file, F_OFD_SETLK(&range(libc::F_WRLCK, start, length)))?;
        fcntl(file, F_OFD_SETLK(&rest))?;
    }
    Ok(())
}

pub(super) fn read(file: &File) -> Option<Numbers> {
    let mut numbers = Numbers::default();
    for (index, number) in (0..).zip(&mut numbers) {
        let mut held = range(libc::F_RDLCK, index * RANGE, 1);
        fcntl(file, F_OFD_GETLK(&mut held)).ok()?;
        let is_held = i32::from(held.l_type) != libc::F_UNLCK;
        *number = (held.l_len as u64).checked_sub(1).filter(|_| is_held)?;
    }
    Some(numbers)
}

fn range(kind: i32, start: i64, length: i64) -> libc::flock {
    libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: start,
        l_len: length,
        l_pid: 0,
    }
}
