//! The agent's clocks.

/// How far the agent's clock may be from the relays' before it stops offering.
pub const CLOCK_TOLERANCE_MS: u64 = 10_000;

/// One reading of both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub unix_ms: u64,
    /// It never jumps.
    pub steady_ms: u64,
}
