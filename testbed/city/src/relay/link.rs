//! The uplink itself, which carries what it is given in order, whatever the dispatcher reckons.

use crate::packet::CONDITIONS;

pub struct Link {
    kbit: u64,
    idle_at_ns: u64,
    pub wire_bytes: u64,
}

impl Link {
    pub fn new(kbit: u64) -> Self {
        Self {
            kbit,
            idle_at_ns: 0,
            wire_bytes: 0,
        }
    }

    /// Returns when they have left, with the packets that had to be sent again.
    pub fn carry(&mut self, wire_bytes: usize, now_ms: u64) -> u64 {
        let bytes = (wire_bytes as f64 * (1.0 + CONDITIONS.resent)) as u64;
        self.wire_bytes += bytes;
        self.idle_at_ns = self.idle_at_ns.max(now_ms * 1_000_000) + bytes * 8_000_000 / self.kbit;
        self.idle_at_ns / 1_000_000
    }
}
