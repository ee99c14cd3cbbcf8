//! How a simulated replica can misbehave, and when.

use std::ops::Range;

use lantern_protocol::RelayId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Dead,
    Paused,
    Busy,
    /// Gets no page after the fault begins, and does not say so.
    Stale,
    /// Gets every page this much late.
    Late {
        ms: u64,
    },
    /// Falls further behind with every page, without ever going silent for long.
    Trickles,
    /// Resets the connection in the middle of an answer.
    Cuts,
    FlipsABit,
    SkipsAPage,
    ClaimsPruning,
    ClaimsMorePages,
    /// Says of every fetch that the partner did not answer.
    BlamesPartners,
    /// Sends changes that do not rebuild the signed directory, as they would with a newer setting.
    UnusableChanges,
}

#[derive(Clone)]
pub struct Spell {
    pub relay: RelayId,
    pub during: Range<u64>,
    pub fault: Fault,
}
