//! The shard's time, kept beside the bookmark for the next process on this machine.
//!
//! A replica whose wall clock is behind goes by what it has learned from its peers. With one peer left
//! it could not learn that again, so a restart would stop the shard.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};

pub(crate) struct ClockNote(PathBuf);

impl ClockNote {
    pub fn beside(bookmark: &Path) -> Self {
        Self(bookmark.with_extension("time"))
    }

    /// How late it is at least.
    pub fn read(&self) -> Option<u64> {
        let (then_ms, wall_ms): (u64, u64) = postcard::from_bytes(&fs::read(&self.0).ok()?).ok()?;
        wall_ms.checked_add(uptime_ms().checked_sub(then_ms)?)
    }

    /// A note that is missing or cut short says nothing, which is safe.
    pub fn write(&self, wall_ms: u64) {
        _ = fs::write(&self.0, crate::encoding::encode(&(uptime_ms(), wall_ms)));
    }
}

/// Unlike an `Instant`, it means the same to another process.
fn uptime_ms() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000 + time.tv_nsec as u64 / 1_000_000
}
