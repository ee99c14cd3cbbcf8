//! The phone's two clocks. Its wall clock may be wrong and may be set at any time, so lengths of time
//! come from the time since boot, which nobody sets and which runs on while the phone is suspended.

use lantern_protocol::Hash;
use serde::{Deserialize, Serialize};

/// A reading of both clocks. The default is from no known boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub boot: Hash,
    pub uptime_ms: u64,
    pub wall_ms: u64,
}

/// The phone's time zone: how many seconds it is ahead of UTC at a Unix time in milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct Zone(pub fn(u64) -> i32);

impl Moment {
    /// `None` if the phone has been restarted in between, so that nothing tells.
    pub fn since(self, earlier: Self) -> Option<u64> {
        (self.boot == earlier.boot).then(|| self.uptime_ms.saturating_sub(earlier.uptime_ms))
    }

    /// Time that has surely passed, even so. Where boots have no names, only an uptime that has gone
    /// back proves a restart.
    pub fn at_least_since(self, earlier: Self) -> u64 {
        (self.uptime_ms.checked_sub(earlier.uptime_ms)).unwrap_or(self.uptime_ms)
    }
}

impl Zone {
    pub fn minute_of_day(self, unix_ms: u64) -> u16 {
        let local_s = (unix_ms / 1000) as i64 + i64::from(self.0(unix_ms));
        (local_s.rem_euclid(86_400) / 60) as u16
    }
}

impl Default for Zone {
    fn default() -> Self {
        Self(|_| 0)
    }
}

#[test]
fn a_zone_behind_utc_is_still_in_the_day_before() {
    let half_past_one_ms = 86_400_000 + 90 * 60_000;
    assert_eq!(Zone::default().minute_of_day(half_past_one_ms), 90);
    assert_eq!(
        Zone(|_| -2 * 3600).minute_of_day(half_past_one_ms),
        23 * 60 + 30
    );
}
