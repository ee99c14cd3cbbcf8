//! What one connection has had lately, so that a client that asks without a pause reads as backlog.

use crate::queue::{Class, Network};

/// A connection's answers count as the newest while they take no more than this many streams would,
/// over this time.
const STREAMS: f64 = 2.0;
const AT_ONCE_US: u64 = 6_000_000;
/// At a small pace, enough for polling a head.
const LEAST_BYTES_PER_S: f64 = 5000.0;
/// With the promised 10 s, dozing phones that only just missed them would wait behind all who came later.
pub(crate) const JUST_BACK_US: u64 = 30_000_000;

/// The most that one phone needs to stay level.
pub(crate) fn usual_bytes_per_s(stream_bytes_per_s: f64) -> f64 {
    LEAST_BYTES_PER_S.max(STREAMS * stream_bytes_per_s)
}

pub struct Allowance {
    pub network: Network,
    paid_off_at_us: u64,
    heads_in_a_row: u32,
    first_answer_us: Option<u64>,
}

impl Allowance {
    pub fn new(network: Network) -> Self {
        Self {
            network,
            paid_off_at_us: 0,
            heads_in_a_row: 0,
            first_answer_us: None,
        }
    }

    /// Notes a request. Returns whether the connection only asks for heads, as it does for a phone that
    /// has its feed elsewhere. A relay that is nearly out of connections gives its place to another.
    pub fn only_watches(&mut self, is_head: bool) -> bool {
        self.heads_in_a_row = u32::from(is_head) * self.heads_in_a_row.saturating_add(1);
        self.heads_in_a_row > 1
    }

    /// Notes an answer. Returns whether the connection's first was lately.
    pub(crate) fn is_just_back(&mut self, now_us: u64) -> bool {
        now_us < *self.first_answer_us.get_or_insert(now_us) + JUST_BACK_US
    }

    /// The class in which an answer waits.
    pub(crate) fn class(
        &mut self,
        (wanted, bytes): (Class, usize),
        stream_bytes_per_s: f64,
        now_us: u64,
    ) -> Class {
        match wanted {
            Class::Newest | Class::LeadIn if self.paid_off_at_us > now_us + AT_ONCE_US => {
                Class::Recent
            }
            Class::Newest | Class::LeadIn => {
                let time_s = bytes as f64 / usual_bytes_per_s(stream_bytes_per_s);
                self.paid_off_at_us = self.paid_off_at_us.max(now_us) + (1e6 * time_s) as u64;
                Class::Newest
            }
            backlog => backlog,
        }
    }
}
