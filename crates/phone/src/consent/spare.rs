//! The data that her word covers beyond what her subscriptions take.

use serde::{Deserialize, Serialize};

const DAY_MS: u64 = 86_400_000;

/// What whole pages have taken of it on one day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spent {
    day: u64,
    bytes: u64,
}

impl Spent {
    pub const NOTHING: Self = Self { day: 0, bytes: 0 };

    pub(super) fn on(self, now_ms: u64) -> u64 {
        if self.day == now_ms / DAY_MS {
            self.bytes
        } else {
            0
        }
    }

    pub fn and(self, bytes: u64, now_ms: u64) -> Self {
        Self {
            day: now_ms / DAY_MS,
            bytes: self.on(now_ms).saturating_add(bytes),
        }
    }

    pub fn less(self, bytes: u64) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(bytes),
            ..self
        }
    }
}
