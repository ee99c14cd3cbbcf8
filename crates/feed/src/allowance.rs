//! What one connection has had lately, so that a client that asks without a pause reads as backlog.

use crate::queue::{Class, Network};

/// A connection's answers count as the newest while they take no more than this many streams would,
/// over this time.
const STREAMS: f64 = 2.0;
const AT_ONCE_US: u64 = 6_000_000;
/// At a small pace, enough for a light reader or for polling a head.
const LEAST_BYTES_PER_S: f64 = 5000.0;

/// The most that one phone needs to stay level.
pub(crate) fn usual_bytes_per_s(stream_bytes_per_s: f64) -> f64 {
    LEAST_BYTES_PER_S.max(STREAMS * stream_bytes_per_s)
}

pub struct Allowance {
    pub network: Network,
    paid_off_at_us: u64,
    heads_in_a_row: u32,
}

impl Allowance {
    pub fn new(network: Network) -> Self {
        Self {
            network,
            paid_off_at_us: 0,
            heads_in_a_row: 0,
        }
    }

    /// Notes a request. Returns whether the connection only asks for heads, as it does for a phone that
    /// has its feed elsewhere. A relay that is nearly out of connections gives its place to another.
    pub fn only_watches(&mut self, is_head: bool) -> bool {
        self.heads_in_a_row = u32::from(is_head) * self.heads_in_a_row.saturating_add(1);
        self.heads_in_a_row > 1
    }

    /// The class in which an answer waits.
    pub(crate) fn class(
        &mut self,
        (wanted, bytes): (Class, usize),
        stream_bytes_per_s: f64,
        now_us: u64,
    ) -> Class {
        match wanted {
            Class::Newest if self.paid_off_at_us > now_us + AT_ONCE_US => Class::Recent,
            Class::Newest => {
                let time_s = bytes as f64 / usual_bytes_per_s(stream_bytes_per_s);
                self.paid_off_at_us = self.paid_off_at_us.max(now_us) + (1e6 * time_s) as u64;
                wanted
            }
            backlog => backlog,
        }
    }
}
