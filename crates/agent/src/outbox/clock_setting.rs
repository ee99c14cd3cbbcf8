//! Telling that the wall clock has been set.

use lantern_protocol::Hash;
use lantern_sending::CLOCK_TOLERANCE_MS;
use serde::{Deserialize, Serialize};

/// How the wall clock stands to the machine's uptime.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockSetting {
    pub boot: Hash,
    /// When the machine started, by the wall clock.
    pub booted_ms: u64,
}

impl ClockSetting {
    /// How far the clock has been put forward since, if that is known and is enough to matter.
    pub fn step_ms(self, now: Self) -> Option<i64> {
        let step_ms = now.booted_ms.wrapping_sub(self.booted_ms).cast_signed();
        (self.boot == now.boot && step_ms.unsigned_abs() > CLOCK_TOLERANCE_MS).then_some(step_ms)
    }
}
