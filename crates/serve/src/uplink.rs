//! Waiting for the uplink, from any thread. The [`Dispatcher`] decides, and `fanout` drives it.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Instant;

use lantern_feed::{Allowance, Class, Conditions, Dispatcher, MAX_HANDSHAKES_OUT, Network, Waiter};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

pub(crate) struct Uplink {
    dispatcher: Mutex<Dispatcher<Waiting>>,
    /// Sent by the mesh, and not yet counted. The mesh must never wait for the lock.
    mesh_bytes: AtomicUsize,
    /// The part of those that subscriptions did not send, and have yet to make way for.
    ahead_bytes: AtomicUsize,
    /// Of new pages for whole readers, since the start. The pacer must not wait for the lock either.
    newest_bytes: AtomicU64,
    /// Those of phones that came to subscribe, which do not wait for the dispatcher.
    pub callers_handshakes: AtomicU64,
    pub driver: Arc<Driver>,
    started: Instant,
}

#[derive(Default)]
pub(crate) struct Driver {
    /// The one that polls the dispatcher.
    pub thread: OnceLock<Thread>,
    /// Not yet counted.
    handshakes_begun: AtomicUsize,
    all_handshakes_begun: AtomicUsize,
}

/// With the driver if it waits for a handshake.
pub(crate) struct Waiting(oneshot::Sender<Turn>, Option<Arc<Driver>>);

/// A handshake's is dropped once its task runs, or has ended without.
pub(crate) struct Turn(Option<Arc<Driver>>);

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(driver) = &self.0 {
            driver.handshakes_begun.fetch_add(1, Relaxed);
            // Nobody waits for this unless all that may be out are. So it is woken twice before they have begun.
            let all = driver.all_handshakes_begun.fetch_add(1, Relaxed);
            if all.is_multiple_of(MAX_HANDSHAKES_OUT / 2) {
                driver.thread.get().inspect(|thread| thread.unpark());
            }
        }
    }
}

impl Waiter for Waiting {
    fn is_gone(&self) -> bool {
        self.0.is_closed()
    }
}

impl Waiting {
    pub fn grant(self) {
        _ = self.0.send(Turn(self.1));
    }
}

impl Uplink {
    pub fn new(conditions: &Conditions) -> Self {
        Self {
            dispatcher: Dispatcher::new(conditions, 0).into(),
            mesh_bytes: 0.into(),
            ahead_bytes: 0.into(),
            newest_bytes: 0.into(),
            callers_handshakes: 0.into(),
            driver: Arc::default(),
            started: Instant::now(),
        }
    }

    pub fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    pub fn dispatcher(&self) -> MutexGuard<'_, Dispatcher<Waiting>> {
        let mut dispatcher = self.dispatcher.lock();
        if let bytes @ 1.. = self.mesh_bytes.swap(0, Relaxed) {
            dispatcher.handle_mesh(bytes, self.now_us());
        }
        dispatcher.handle_handshakes_begun(self.driver.handshakes_begun.swap(0, Relaxed));
        let counts = dispatcher.counts();
        (self.newest_bytes).store(counts.served_bytes - counts.backlog_bytes, Relaxed);
        dispatcher
    }

    pub fn newest_bytes(&self) -> u64 {
        self.newest_bytes.load(Relaxed)
    }

    pub fn wake_driver(&self) {
        self.driver.thread.get().inspect(|thread| thread.unpark());
    }

    /// Counts bytes that have gone to a relay or an agent, with their packets' headers.
    pub fn make_way(&self, wire_bytes: usize) {
        self.mesh_bytes.fetch_add(wire_bytes, Relaxed);
        self.ahead_bytes.fetch_add(wire_bytes, Relaxed);
    }

    /// The same for subscriptions' bytes. Returns what the mesh has sent since the last call.
    pub fn make_way_for_subscriptions(&self, wire_bytes: usize) -> usize {
        self.mesh_bytes.fetch_add(wire_bytes, Relaxed);
        self.ahead_bytes.swap(0, Relaxed)
    }

    /// One of [`Self::callers_handshakes`]. Backlogs and whole pages make way for it.
    pub fn count_handshake(&self, wire_bytes: usize) {
        self.callers_handshakes.fetch_add(1, Relaxed);
        self.make_way(wire_bytes);
    }

    pub async fn handshake(&self, network: Network) -> Option<Turn> {
        let enqueue = |dispatcher: &mut Dispatcher<_>, waiting, now_us| {
            dispatcher.handle_handshake(network, waiting, now_us)
        };
        self.wait(Some(self.driver.clone()), enqueue).await
    }

    /// Waits until an answer of this many bytes may be sent.
    pub async fn answer(&self, allowance: &mut Allowance, class: Class, bytes: usize) {
        let enqueue = |dispatcher: &mut Dispatcher<_>, waiting, now_us| {
            dispatcher.handle_answer(allowance, (class, bytes), waiting, now_us)
        };
        self.wait(None, enqueue).await;
    }

    async fn wait(
        &self,
        driver: Option<Arc<Driver>>,
        enqueue: impl FnOnce(&mut Dispatcher<Waiting>, Waiting, u64) -> Option<Waiting>,
    ) -> Option<Turn> {
        let (waiting, granted) = oneshot::channel();
        let (was_idle, may_go) = {
            let mut dispatcher = self.dispatcher();
            let was_idle = dispatcher.due_us().is_none();
            (
                was_idle,
                enqueue(&mut dispatcher, Waiting(waiting, driver), self.now_us()),
            )
        };
        match may_go {
            Some(waiting) => waiting.grant(),
            None if was_idle => self.wake_driver(),
            None => {}
        }
        // It fails only once the server is stopping.
        granted.await.ok()
    }
}
