//! Lets requests through no faster than the front can afford them, from one network after another.

use std::time::Duration;

use lantern_feed::Network;
use lantern_front::Cost;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::beat::Beat;

/// Seals go on together, so that replicas open them, and answer their first pages, in batches.
const SEALED_EVERY: Duration = Duration::from_millis(200);
/// Networks that share one wait as one.
const QUEUES: usize = 4096;
/// How far requests may run ahead of their time.
const AT_ONCE: Duration = Duration::from_millis(500);

/// Some requests wait for a processor while others use the uplink.
pub(super) struct Gates {
    sealed: Beat,
    opening: Gate,
    uplink: Gate,
    upload: Gate,
}

impl Default for Gates {
    fn default() -> Self {
        Self {
            sealed: Beat::new(SEALED_EVERY),
            opening: Gate::default(),
            uplink: Gate::default(),
            upload: Gate::default(),
        }
    }
}

impl Gates {
    /// Before a request with seals. `last` is when that phone last passed, so that all she sent together waits once.
    pub async fn gather(&self, last: &mut Option<Instant>) {
        if last.is_none_or(|at| at.elapsed() > SEALED_EVERY) {
            self.sealed.wait().await;
            *last = Some(Instant::now());
        }
    }

    /// Before a question is read, so that a crowd's questions wait in its own sockets.
    pub async fn pass_upload(&self, network: Network, time_us: u64) {
        (self.upload.pass(network, Duration::from_micros(time_us))).await;
    }

    pub async fn pass(&self, network: Network, cost: Cost) {
        for (gate, us) in [
            (&self.opening, cost.opening_us),
            (&self.uplink, cost.uplink_us),
        ] {
            if us > 0 {
                gate.pass(network, Duration::from_micros(us)).await;
            }
        }
    }
}

/// Its locks are fair, and only the first of each network's requests waits for the second.
struct Gate {
    networks: Vec<Mutex<()>>,
    paid_at: Mutex<Instant>,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            networks: (0..QUEUES).map(|_| Mutex::default()).collect(),
            paid_at: Instant::now().into(),
        }
    }
}

impl Gate {
    async fn pass(&self, network: Network, cost: Duration) {
        let _first_of_its_network = self.networks[network.0 as usize % QUEUES].lock().await;
        let mut paid_at = self.paid_at.lock().await;
        if *paid_at > Instant::now() + AT_ONCE {
            sleep_until(*paid_at - AT_ONCE).await;
        }
        *paid_at = Instant::now().max(*paid_at) + cost;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_network_with_many_requests_holds_up_no_other() {
        let (gate, passed) = (Gate::default(), parking_lot::Mutex::new(Vec::new()));
        let ask = async |network| {
            gate.pass(Network(network), Duration::ZERO).await;
            passed.lock().push(network);
        };
        let busy = gate.paid_at.lock().await;
        tokio::join!(biased; join_all([0, 0, 0, 0, 1, 2].map(ask)), async { drop(busy) });
        assert_eq!(*passed.lock(), [0, 1, 2, 0, 0, 0]);
    }
}
