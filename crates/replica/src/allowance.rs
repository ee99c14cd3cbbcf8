//! How often each peer may cause something that an honest one needs now and then.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;

/// Once in `EVERY_MS`, and `AT_ONCE` in a row. It holds when each peer will have paid for those so far.
#[derive(Default)]
pub(crate) struct Allowance<const EVERY_MS: u64, const AT_ONCE: u64>(BTreeMap<RelayId, u64>);

impl<const EVERY_MS: u64, const AT_ONCE: u64> Allowance<EVERY_MS, AT_ONCE> {
    pub fn has_left(&self, peer: RelayId, now_ms: u64) -> bool {
        (self.0.get(&peer)).is_none_or(|paid_ms| *paid_ms <= now_ms + (AT_ONCE - 1) * EVERY_MS)
    }

    /// Returns whether `peer` had one left.
    pub fn spend(&mut self, peer: RelayId, now_ms: u64) -> bool {
        let is_allowed = self.has_left(peer, now_ms);
        if is_allowed {
            let paid_ms = self.0.entry(peer).or_default();
            *paid_ms = now_ms.max(*paid_ms) + EVERY_MS;
        }
        is_allowed
    }

    pub fn refill(&mut self, peer: RelayId) {
        self.0.remove(&peer);
    }
}
