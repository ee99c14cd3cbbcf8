//! Where the answer to a request waits.
//!
//! A phone that polls asks for one thing after another. If each answer waited out the lag
//! that a crowd causes, the waits would add up to over 10 s.

use lantern_protocol::egress;

use super::stream::{HURRIED_AHEAD_S, JUST_BACK_AHEAD_S};
use super::{Dispatcher, Waiter, What};
use crate::allowance::Allowance;
use crate::queue::{Class, SMALL_BYTES};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Haste {
    None,
    /// Its network keeps asking for lead-ins, so the link idles for a while after it.
    Heavy,
    /// A head. The next request waits for it, and it delays nobody by much.
    Small,
    /// It goes on its network's credit, as a feed's does, but behind those of feeds that are due.
    LeadIn,
    /// Backlog that is level with that of feeds which have just begun.
    JustBack,
}

impl Haste {
    pub fn ahead_s(self) -> f64 {
        match self {
            Self::None | Self::Heavy => 0.0,
            Self::LeadIn => HURRIED_AHEAD_S / 2.0,
            Self::Small => HURRIED_AHEAD_S,
            Self::JustBack => JUST_BACK_AHEAD_S,
        }
    }
}

impl<W: Waiter> Dispatcher<W> {
    /// An answer of this many bytes is ready. Returns the waiter if it need not wait.
    pub fn handle_answer(
        &mut self,
        allowance: &mut Allowance,
        (wanted, bytes): (Class, usize),
        waiter: W,
        now_us: u64,
    ) -> Option<W> {
        let (class, haste) = self.place_answer(allowance, (wanted, bytes), now_us);
        let what = What::Answer(waiter, bytes, haste);
        self.wait(what, (class, allowance.network), bytes, now_us)
    }

    fn place_answer(
        &mut self,
        allowance: &mut Allowance,
        (wanted, bytes): (Class, usize),
        now_us: u64,
    ) -> (Class, Haste) {
        let pull @ (network, wire_bytes) = (allowance.network, egress::with_packets(bytes));
        let (uplink, stream_bytes_per_s) = (&self.uplink, self.stream_bytes_per_s);
        let is_just_back = allowance.is_just_back(now_us);
        let is_lead_in = wanted == Class::LeadIn;
        let is_heavy = is_lead_in && self.demand.pulls_mostly_lead_ins(network);
        if is_lead_in
            && is_just_back
            && !is_heavy
            && !self.queue.greedy.contains(&network)
            && (self.demand).hurries_lead_in(pull, uplink, stream_bytes_per_s)
        {
            return (Class::Newest, Haste::LeadIn);
        }
        match allowance.class((wanted, bytes), stream_bytes_per_s, now_us) {
            Class::Newest => {
                self.demand.add_pull(network, wire_bytes, is_lead_in);
                let haste = match bytes {
                    _ if is_heavy => Haste::Heavy,
                    ..=SMALL_BYTES => Haste::Small,
                    _ => Haste::None,
                };
                (Class::Newest, haste)
            }
            _ if wanted == Class::Recent
                && (self.demand).hurries_pull(pull, uplink, stream_bytes_per_s) =>
            {
                (Class::Newest, Haste::None)
            }
            Class::Recent if is_just_back => (Class::Recent, Haste::JustBack),
            class => (class, Haste::None),
        }
    }
}
