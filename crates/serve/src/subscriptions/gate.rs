//! Lets requests through no faster than the front can afford them, from one network after another.

use std::sync::Arc;
use std::time::Duration;

use lantern_feed::Network;
use lantern_front::{Cost, FairQueue};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::beat::Beat;

/// Seals go on together, so that replicas open them, and answer their first pages, in batches.
const SEALED_EVERY: Duration = Duration::from_millis(200);
/// How far requests may run ahead of their time.
const AT_ONCE: Duration = Duration::from_millis(500);

/// Some requests wait for a processor while others use the uplink.
pub(super) struct Gates {
    sealed: Beat,
    opening: Gate,
    uplink: Gate,
    upload: Gate,
    handshake: Gate,
}

impl Default for Gates {
    fn default() -> Self {
        Self {
            sealed: Beat::new(SEALED_EVERY),
            opening: Gate::default(),
            uplink: Gate::default(),
            upload: Gate::default(),
            handshake: Gate::default(),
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

    pub async fn pass_handshake(&self, network: Network, time_us: u64) {
        (self.handshake.pass(network, Duration::from_micros(time_us))).await;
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

/// Networks get equal parts of its time.
struct Gate(Arc<Mutex<Line>>);

struct Line {
    waiting: FairQueue<(Duration, oneshot::Sender<()>)>,
    /// When all that has passed will have had its time.
    paid_at: Instant,
}

impl Default for Gate {
    fn default() -> Self {
        let (waiting, paid_at) = (FairQueue::default(), Instant::now());
        Self(Arc::new(Mutex::new(Line { waiting, paid_at })))
    }
}

impl Gate {
    async fn pass(&self, network: Network, cost: Duration) {
        let passed = {
            let (mut line, now) = (self.0.lock(), Instant::now());
            if line.waiting.is_empty() {
                if line.is_open(now) {
                    return line.charge(cost, now);
                }
                tokio::spawn(serve(self.0.clone()));
            }
            let (sender, passed) = oneshot::channel();
            (line.waiting).push(network, cost.as_micros() as u64, (cost, sender));
            passed
        };
        // It fails only once the server is stopping.
        _ = passed.await;
    }
}

/// Until nobody waits.
async fn serve(line: Arc<Mutex<Line>>) {
    loop {
        let opens_at = {
            let (mut line, now) = (line.lock(), Instant::now());
            while line.is_open(now)
                && let Some((cost, waiter)) = line.waiting.pop()
            {
                if waiter.send(()).is_ok() {
                    line.charge(cost, now);
                }
            }
            if line.waiting.is_empty() {
                return;
            }
            line.paid_at - AT_ONCE
        };
        sleep_until(opens_at).await;
    }
}

impl Line {
    fn is_open(&self, now: Instant) -> bool {
        self.paid_at <= now + AT_ONCE
    }

    fn charge(&mut self, cost: Duration, now: Instant) {
        self.paid_at = now.max(self.paid_at) + cost;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// The networks of these requests, each with its microseconds, in the order in which they pass.
    async fn order(requests: &[(u32, u64)]) -> Vec<u32> {
        let (gate, passed) = (Gate::default(), Mutex::new(Vec::new()));
        let ask = async |&(network, us): &_| {
            gate.pass(Network(network), Duration::from_micros(us)).await;
            passed.lock().push(network);
        };
        gate.pass(Network(9), 2 * AT_ONCE).await;
        join_all(requests.iter().map(ask)).await;
        passed.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_network_with_many_requests_holds_up_no_other() {
        let requests = [0, 0, 0, 0, 1, 2].map(|it| (it, 10_000));
        assert_eq!(order(&requests).await, [0, 1, 2, 0, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_one_with_long_requests() {
        let requests = [[(0, 80_000); 3], [(1, 10_000); 3]].concat();
        assert_eq!(order(&requests).await, [0, 1, 1, 1, 0, 0]);
    }
}
