//! How often each peer may make this replica write something that brings no page.
//!
//! Rounds are limited by the clock. New terms, starts, snapshots and all other entries are not, and
//! each costs a sync. An honest peer needs a few for an election, and says again what was dropped.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;

const EVERY_MS: u64 = 250;
const AT_ONCE: u64 = 16;

/// When each peer will have paid for its writes so far.
#[derive(Default)]
pub(crate) struct Allowance(BTreeMap<RelayId, u64>);

impl Allowance {
    /// Returns whether `peer` had a write left.
    pub fn spend(&mut self, peer: RelayId, now_ms: u64) -> bool {
        let paid_ms = self.0.entry(peer).or_default();
        let next_ms = now_ms.max(*paid_ms) + EVERY_MS;
        let is_allowed = next_ms <= now_ms + AT_ONCE * EVERY_MS;
        if is_allowed {
            *paid_ms = next_ms;
        }
        is_allowed
    }
}
