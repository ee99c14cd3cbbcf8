//! Keeping within the link's speed.
//!
//! Left to TCP, thousands of small flows overrun the link's queue, and some of them stall for minutes.
//! So bytes are handed over only as fast as the link takes them, and its queue stays empty.

/// The rest is for what is not counted here: acknowledgements and packets sent again.
pub(crate) const USABLE: f64 = 0.985;
/// Idle time that may be made up in one burst. It covers a thread that wakes late.
const BURST_NS: u64 = 20_000_000;
/// The most of the link that phones yield to the mesh, once that has had this long. A relay that is
/// told too low a speed then still serves.
const MESH_AT_MOST: f64 = 0.9;
const MESH_BURST_NS: u64 = 1_000_000_000;

#[derive(Default)]
pub(crate) struct Uplink {
    /// `None` has no limit.
    pub kbit: Option<u64>,
    /// When the link will have sent all that it was given.
    idle_at_ns: u64,
    /// When the mesh will have had its part of it.
    mesh_done_at_ns: u64,
}

impl Uplink {
    pub fn idle_at_us(&self) -> u64 {
        self.idle_at_ns / 1000
    }

    pub fn bytes_per_s(&self) -> Option<f64> {
        Some(USABLE * self.kbit?.max(1) as f64 * 125.0)
    }

    pub fn send(&mut self, wire_bytes: usize, now_us: u64) {
        let start_ns = (self.idle_at_ns).max((now_us * 1000).saturating_sub(BURST_NS));
        self.idle_at_ns = start_ns + self.time_ns(wire_bytes);
    }

    /// For bytes that have gone without waiting.
    pub fn make_way(&mut self, wire_bytes: usize, now_us: u64) {
        let start_ns = self.mesh_done_at_ns.max(now_us * 1000);
        if start_ns <= now_us * 1000 + MESH_BURST_NS {
            self.mesh_done_at_ns =
                start_ns + (self.time_ns(wire_bytes) as f64 / MESH_AT_MOST) as u64;
            self.send(wire_bytes, now_us);
        }
    }

    fn time_ns(&self, wire_bytes: usize) -> u64 {
        (self.bytes_per_s()).map_or(0, |bytes_per_s| {
            (1e9 * wire_bytes as f64 / bytes_per_s) as u64
        })
    }
}
