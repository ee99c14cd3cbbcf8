//! A disk that fails when a test says so.
//!
//! SQLite is linked into the test program, so its calls come here and not to the C library.
#![allow(unsafe_code, reason = "it stands in for the C library")]

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::io::Errno;

static PLANS: Mutex<Vec<Plan>> = Mutex::new(Vec::new());

struct Plan {
    dir: PathBuf,
    failing: Range<u32>,
    error: Errno,
    calls: u32,
    spares_reads: bool,
    freed: Vec<u8>,
}

/// While it lives, the reads, writes, truncations and syncs in a folder are numbered, and some fail.
pub struct BadDisk(PathBuf);

impl BadDisk {
    pub fn new(dir: &Path, failing: Range<u32>, error: Errno) -> Self {
        let dir = dir.canonicalize().unwrap();
        PLANS.lock().push(Plan {
            dir: dir.clone(),
            failing,
            error,
            calls: 0,
            spares_reads: false,
            freed: Vec::new(),
        });
        Self(dir)
    }

    /// Every call fails but reads.
    pub fn unwritable(dir: &Path, error: Errno) -> Self {
        let disk = Self::new(dir, 0..u32::MAX, error);
        for plan in PLANS.lock().iter_mut().filter(|it| it.dir == disk.0) {
            plan.spares_reads = true;
        }
        disk
    }

    /// The bytes that truncations have given back to the file system.
    pub fn freed(&self) -> Vec<u8> {
        let plans = PLANS.lock();
        plans
            .iter()
            .find(|it| it.dir == self.0)
            .unwrap()
            .freed
            .clone()
    }

    pub fn calls(&self) -> u32 {
        let plans = PLANS.lock();
        plans.iter().find(|it| it.dir == self.0).unwrap().calls
    }

    pub fn has_failed(&self) -> bool {
        let has_failed = |it: &Plan| it.dir == self.0 && it.calls > it.failing.start;
        PLANS.lock().iter().any(has_failed)
    }
}

impl Drop for BadDisk {
    fn drop(&mut self) {
        PLANS.lock().retain(|it| it.dir != self.0);
    }
}

fn failure(fd: c_int, is_read: bool, cut_to: Option<usize>) -> Option<Errno> {
    let mut plans = Some(PLANS.lock()).filter(|it| !it.is_empty())?;
    let path = std::fs::read_link(format!("/proc/self/fd/{fd}")).ok()?;
    let plan = plans.iter_mut().find(|it| path.starts_with(&it.dir))?;
    if let Some(length) = cut_to {
        plan.freed
            .extend(std::fs::read(&path).ok()?.iter().skip(length));
    }
    if is_read && plan.spares_reads {
        return None;
    }
    plan.calls += 1;
    (plan.failing.contains(&(plan.calls - 1))).then_some(plan.error)
}

macro_rules! stand_in {
    ($($name:ident($($arg:ident: $kind:ty),*) -> $result:ty = $call:ident, $cut_to:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(fd: c_int, $($arg: $kind),*) -> $result {
            // SAFETY: the arguments are the caller's own, and `errno` is this thread's.
            unsafe {
                let Some(error) = failure(fd, libc::$call == libc::SYS_pread64, $cut_to) else {
                    return libc::syscall(libc::$call, c_long::from(fd), $($arg),*) as $result;
                };
                *libc::__errno_location() = error.raw_os_error();
                -1
            }
        }
    )*};
}

stand_in! {
    pread64(bytes: *mut c_void, length: usize, offset: i64) -> isize = SYS_pread64, None;
    pwrite64(bytes: *const c_void, length: usize, offset: i64) -> isize = SYS_pwrite64, None;
    ftruncate64(length: i64) -> c_int = SYS_ftruncate, Some(length as usize);
    fsync() -> c_int = SYS_fsync, None;
    fdatasync() -> c_int = SYS_fdatasync, None;
}
