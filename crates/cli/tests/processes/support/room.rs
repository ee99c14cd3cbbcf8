//! A bound on the tests that run processes at once.
//!
//! Cargo starts a test for each core, but the cores may be shared with other work. A test takes about
//! half of one, and with far too little its relays lose every round.

use std::sync::{Condvar, Mutex};

use tempfile::TempDir;

/// With more, the longest test would still set the time of the whole.
const MOST_AT_ONCE: usize = 12;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// Each test has a thread of its own, and keeps its permit until that ends.
struct Permit;

thread_local! {
    static PERMIT: Permit = Permit::wait();
}

/// A folder for a test's processes, once there is room for them.
pub fn folder() -> TempDir {
    PERMIT.with(|_| TempDir::new().unwrap())
}

impl Permit {
    fn wait() -> Self {
        let is_full = |running: &mut usize| *running >= MOST_AT_ONCE;
        *ENDED.wait_while(RUNNING.lock().unwrap(), is_full).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
