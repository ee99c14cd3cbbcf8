//! The system's clocks and time zone.

use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use lantern_protocol::Hash;
use lantern_protocol::clock::now_ms;
use rustix::time::{ClockId, clock_gettime};

use crate::clock::{Moment, Zone};

#[cfg(any(target_os = "linux", target_os = "android"))]
const UPTIME: ClockId = ClockId::Boottime;
/// Apple's monotonic clock counts sleep.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const UPTIME: ClockId = ClockId::Monotonic;

/// Where the system gives a boot no name, each process counts as a boot of its own.
static BOOT: LazyLock<Hash> = LazyLock::new(|| {
    let name = std::fs::read("/proc/sys/kernel/random/boot_id");
    name.map_or_else(|_| Hash(rand::random()), |name| Hash::of(&[&name]))
});

impl Moment {
    pub fn now() -> Self {
        Self {
            boot: *BOOT,
            uptime_ms: uptime_ms(),
            wall_ms: now_ms(),
        }
    }
}

impl Zone {
    pub const SYSTEM: Self = Self(|unix_ms| {
        let time = Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
        TimeZone::system().to_offset(time).seconds()
    });
}

pub(crate) fn uptime_ms() -> u64 {
    let time = clock_gettime(UPTIME);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}
