//! Who gets one of the limited connections.
//!
//! The last quarter is kept for networks that hold few, so no one client can take them all. Networks
//! are counted under a hash whose key dies with the process, and a count ends with its connections.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lantern_feed::Network;
use parking_lot::Mutex;

use crate::subscriptions::Ticket;

/// Enough that a full relay has under two connections in each.
const COUNTS: usize = 1 << 16;
const FEW_CONNECTIONS: u32 = 64;
/// Phones that are turned away try again well within this.
const LATELY: Duration = Duration::from_secs(30);

pub(crate) struct Admission {
    limit: usize,
    open: AtomicUsize,
    key: RandomState,
    by_network: Vec<AtomicU32>,
    last_refusal: Mutex<Option<Instant>>,
}

/// Held for as long as the connection is open.
pub(crate) struct Place {
    admission: Arc<Admission>,
    network: usize,
    /// If the front has let it in.
    pub ticket: Option<Box<Ticket>>,
}

impl Admission {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            open: AtomicUsize::new(0),
            key: RandomState::new(),
            by_network: (0..COUNTS).map(|_| AtomicU32::new(0)).collect(),
            last_refusal: Mutex::default(),
        }
    }

    pub fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.open() >= self.limit - self.limit / 8
    }

    pub fn has_lately_refused(&self) -> bool {
        (self.last_refusal.lock()).is_some_and(|at| at.elapsed() < LATELY)
    }

    /// Only one task may call this.
    pub fn admit(self: &Arc<Self>, address: IpAddr) -> Option<Place> {
        let network = self.key.hash_one(prefix_of(address)) as usize % COUNTS;
        let kept = match self.by_network[network].load(Relaxed) < FEW_CONNECTIONS {
            true => 0,
            false => self.limit / 4,
        };
        let has_room = self.open() < self.limit - kept;
        if !has_room {
            *self.last_refusal.lock() = Some(Instant::now());
        }
        has_room.then(|| {
            self.open.fetch_add(1, Relaxed);
            self.by_network[network].fetch_add(1, Relaxed);
            let admission = self.clone();
            Place {
                admission,
                network,
                ticket: None,
            }
        })
    }
}

impl Place {
    pub fn network(&self) -> Network {
        Network(self.network as u32)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.admission.open.fetch_sub(1, Relaxed);
        self.admission.by_network[self.network].fetch_sub(1, Relaxed);
    }
}

/// Whether it is of IPv6, and its bits.
pub(crate) type Prefix = (bool, u128);

/// One subscriber has an IPv4 address, or up to 48 bits' prefix of IPv6.
pub(crate) fn prefix_of(address: IpAddr) -> Prefix {
    match address.to_canonical() {
        IpAddr::V4(address) => (false, address.to_bits().into()),
        IpAddr::V6(address) => (true, address.to_bits() >> 80),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use super::*;

    #[test]
    fn one_client_leaves_a_quarter_of_the_connections_to_the_others() {
        let admission = Arc::new(Admission::new(1_000));
        let in_its_prefix = |n| Ipv6Addr::new(0x2001, 0xdb8, 0, n, 0, 0, 0, n).into();
        let greedy = Vec::from_iter((0..2_000).filter_map(|n| admission.admit(in_its_prefix(n))));
        let other = |n: u32| admission.admit(Ipv4Addr::from_bits(n).to_ipv6_mapped().into());
        let others = Vec::from_iter((0..2_000).filter_map(other));
        assert_eq!((greedy.len(), others.len()), (750, 250));
        drop((greedy, others));
        assert_eq!(admission.open(), 0);
    }
}
