//! The wall clock of this crate's unit tests, so that none depends on when it is run.

use std::sync::LazyLock;
use std::time::Instant;

use lantern_notification::RATCHET_MS;

/// Ten past noon UTC. A test meets a midnight, when keys change, only by skipping to it.
const BEGINS_MS: u64 = 20_826 * RATCHET_MS + RATCHET_MS / 2 + 600_000;

/// It starts at the first reading in the process, and runs at the real rate.
pub fn now_ms() -> u64 {
    static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
    BEGINS_MS + BEGAN.elapsed().as_millis() as u64
}
