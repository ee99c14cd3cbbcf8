//! A run's numbers as bytes in the lock file, for systems whose range locks cannot carry them.
//!
//! They are never synced, and count only while the file is locked.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::Numbers;

/// Twice, so that a read in the middle of a write shows.
type Twice = [[[u8; 8]; 3]; 2];
const TRIES: usize = 3;

pub(super) fn publish(file: &File, numbers: Numbers) -> io::Result<()> {
    let twice: Twice = [numbers.map(u64::to_le_bytes); 2];
    file.write_all_at(twice.as_flattened().as_flattened(), 0)
}

pub(super) fn read(file: &File) -> Option<Numbers> {
    if flock(file, FlockOperation::NonBlockingLockShared) != Err(Errno::WOULDBLOCK) {
        return None;
    }
    (0..TRIES).find_map(|_| {
        let mut twice = Twice::default();
        let bytes = twice.as_flattened_mut().as_flattened_mut();
        file.read_exact_at(bytes, 0).ok()?;
        (twice[0] == twice[1]).then(|| twice[0].map(u64::from_le_bytes))
    })
}

#[cfg(test)]
mod tests {
    use super::super::{FILE, RunLock};
    use super::*;

    #[test]
    fn written_numbers_count_only_during_the_run_that_wrote_them() {
        let folder = tempfile::tempdir().unwrap();
        let seen = || read(&File::open(folder.path().join(FILE)).unwrap());
        let numbers = [0, 1 << 41, u64::MAX];
        for _ in 0..2 {
            let lock = RunLock::take(folder.path()).unwrap();
            assert_eq!(seen(), None);
            publish(&lock.0, numbers).unwrap();
            assert_eq!(seen(), Some(numbers));
            drop(lock);
            assert_eq!(seen(), None);
        }
    }
}
