//! Waits that grow while tries bring nothing, with jitter so that phones do not come back together.

use rand::RngExt;

use super::reading::Reading;

#[derive(Clone, Copy)]
pub(super) struct Backoff {
    /// So many tries in a row cost no wait.
    free_tries: u32,
    first_ms: u64,
    most_ms: u64,
    tries: u32,
    /// When the next try may be made.
    pub at_ms: u64,
}

impl Backoff {
    pub const fn new(free_tries: u32, first_ms: u64, most_ms: u64) -> Self {
        Self {
            free_tries,
            first_ms,
            most_ms,
            tries: 0,
            at_ms: 0,
        }
    }

    /// The wait is between half and all of one that doubles.
    pub fn note_try(&mut self, reading: &mut Reading) {
        if let Some(doublings) = self.tries.checked_sub(self.free_tries) {
            let wait_ms = (self.first_ms << doublings.min(16)).min(self.most_ms);
            self.at_ms = reading.now_ms() + reading.rng.random_range(wait_ms / 2..wait_ms);
        }
        self.tries += 1;
    }

    pub fn tries(&self) -> u32 {
        self.tries
    }

    pub fn reset(&mut self) {
        (self.tries, self.at_ms) = (0, 0);
    }
}
