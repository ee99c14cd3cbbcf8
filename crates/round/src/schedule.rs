//! The deadlines of one round of one shard, as eighths of a round before and after its offer time.

use lantern_protocol::{Directory, Round, Shard};

/// In Unix milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// The leader invites the agents whose turn it is.
    pub start_ms: u64,
    /// After this, an agent on a slow link may have sent her offer already.
    pub late_start_ms: u64,
    /// After this, agents would not be invited in time.
    pub last_start_ms: u64,
    /// Offers are due to arrive.
    pub offer_ms: u64,
    /// A relay stops waiting for a few stragglers. This leaves time to resend one lost packet.
    pub close_ms: u64,
    /// It stops waiting even if many offers are missing.
    pub last_close_ms: u64,
    /// It does so even if it has yet to take in what has arrived.
    pub slow_close_ms: u64,
    /// A leader that has stood still gives the round up.
    pub expiry_ms: u64,
    pub eighth_ms: u64,
}

impl Schedule {
    /// How far a relay's clock may be from the others' without costing rounds.
    pub fn clock_tolerance_ms(directory: &Directory) -> u64 {
        u64::from(directory.settings.round_ms / 4)
    }

    pub fn of(directory: &Directory, shard: Shard, round: Round) -> Self {
        let offer_ms = directory.offer_time_ms(shard, round);
        let eighth_ms = directory.settings.round_ms / 8;
        let at = |eighths: i64| offer_ms.saturating_add_signed(eighths * i64::from(eighth_ms));
        Self {
            start_ms: at(-6),
            late_start_ms: at(-4),
            last_start_ms: at(-1),
            offer_ms,
            close_ms: at(1),
            last_close_ms: at(6),
            slow_close_ms: at(13),
            expiry_ms: at(16),
            eighth_ms: eighth_ms.into(),
        }
    }

    /// Nothing of the round happens before this, even by a clock that is a little ahead.
    pub fn earliest_ms(&self) -> u64 {
        self.start_ms.saturating_sub(4 * self.eighth_ms)
    }
}
