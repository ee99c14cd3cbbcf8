//! Starting and stopping the public listener.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lantern_feed::{Counts, Load};
use lantern_link::Credentials;
use lantern_protocol::{Bucket, PageNumber};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Runtime;

use crate::admission::Admission;
use crate::beat::Watcher;
use crate::fanout::{Fanout, FanoutThread};
use crate::listen::{self, Listener};
use crate::routes::Routes;
use crate::shared::{Shared, lower_priority};
use crate::source::Source;
use crate::subscriptions::{News, SubscriptionCounts, Subscriptions};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Phones past this are told to come back later.
    pub connections: usize,
    /// Those that it is the front of. It is a partner in as many for each other share of a sharing.
    pub subscriptions: usize,
    /// What their long shares may take.
    pub share_mib: usize,
    /// Threads for handshakes and pulls. Streams have one more.
    pub threads: usize,
    /// What the relay's link carries, packet headers included. `None` takes the directory's figure.
    pub uplink_bits_per_s: Option<u64>,
    /// All the long bodies that slow phones may keep in memory.
    pub room_kib: usize,
}

/// None depends on what is real.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Open now, streams included.
    pub connections: u64,
    /// Connections and requests turned away for lack of room, and streams that fell behind.
    pub shed: u64,
    pub counts: Counts,
    pub load: Load,
    pub subscriptions: SubscriptionCounts,
}

/// Dropping it closes the listener and every connection.
pub struct Server {
    listener: Arc<Listener>,
    _fanout_thread: FanoutThread,
    _door: Watcher,
    serving: Option<Runtime>,
}

impl Default for Limits {
    fn default() -> Self {
        // Leave files for agents, peers, logs and the phones that are being turned away.
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            connections: files.saturating_sub(2500).clamp(64, 100_000) as usize,
            subscriptions: lantern_front::limits::SUBSCRIPTIONS,
            share_mib: lantern_front::limits::SHARE_MIB,
            threads: 2,
            uplink_bits_per_s: None,
            room_kib: 128 << 10,
        }
    }
}

impl Server {
    pub fn start(
        socket: std::net::TcpListener,
        credentials: &Credentials,
        source: Arc<dyn Source>,
        limits: Limits,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(limits.threads)
            .max_blocking_threads(4)
            .thread_name("serve")
            .on_thread_start(|| lower_priority(5))
            .enable_all()
            .build()?;
        let door = Watcher::start("door")?;
        let shared = Arc::new(Shared::new(
            source,
            limits.uplink_bits_per_s.map(|it| it / 1000),
            (limits.room_kib, limits.share_mib),
        ));
        let admission = Arc::new(Admission::new(limits.connections));
        let (fanout, _fanout_thread) = Fanout::start(shared.clone())?;
        let socket = {
            let _inside = door.runtime.enter();
            listen::prepare(socket)?
        };
        let identity = credentials.identity().clone();
        let subscriptions = Subscriptions::new(shared.clone(), identity, limits.subscriptions)?;
        let listener = Arc::new(Listener {
            tls: credentials.public_server(),
            admission,
            routes: Routes::new(shared, subscriptions),
            fanout,
            serving: runtime.handle().clone(),
        });
        door.runtime.spawn(listener.clone().accept(socket));
        let starting = listener.clone();
        runtime.spawn(async move { starting.routes.subscriptions.start_when_needed().await });
        Ok(Self {
            listener,
            _fanout_thread,
            _door: door,
            serving: Some(runtime),
        })
    }

    /// Call it for every newly certified page, and for an older one that leads up to those in
    /// memory. It does not block.
    pub fn publish(&self, bucket: Bucket, number: PageNumber, page: Bytes) {
        if self.listener.routes.shared.cache.put(bucket, number, page) {
            (self.listener.routes.subscriptions).tell(News::Published(bucket));
            self.listener.fanout.published(bucket);
        }
    }

    /// One page, from memory or else from the relay's replica. May block.
    pub fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes> {
        self.listener.routes.shared.cache.read(bucket, number.0)
    }

    /// Call it when a repair has made pages of these buckets void, before publishing their successors.
    pub fn forget(&self, buckets: impl Iterator<Item = Bucket>) {
        for bucket in buckets {
            self.listener.routes.shared.cache.forget(bucket);
            self.listener.fanout.forget(bucket);
            self.listener.routes.subscriptions.tell(News::Void(bucket));
        }
    }

    /// Call it for what the relay sends to relays and agents. Pages then wait until the uplink has
    /// carried those bytes. It does not block.
    pub fn make_way(&self, wire_bytes: usize) {
        self.listener.routes.shared.uplink.make_way(wire_bytes);
    }

    /// As last measured, without waiting for the threads that serve.
    pub fn load(&self) -> Load {
        *self.listener.routes.shared.load.lock()
    }

    /// The percentage of rounds that the federation's uplinks carry at the full pace. It does not block.
    pub fn carried_percent(&self) -> u8 {
        self.listener.routes.shared.carried_percent.load(Relaxed)
    }

    /// Whether it has lately had no connection left for a phone.
    pub fn lacks_connections(&self) -> bool {
        self.listener.admission.has_lately_refused()
    }

    pub fn subscriptions(&self) -> SubscriptionCounts {
        self.listener.routes.subscriptions.counts()
    }

    pub fn stats(&self) -> Stats {
        let shared = &self.listener.routes.shared;
        let mut counts = shared.uplink.dispatcher().counts();
        let subscriptions = self.subscriptions();
        counts.handshakes += shared.uplink.callers_handshakes.load(Relaxed);
        counts.served_bytes += subscriptions.phone_bytes;
        Stats {
            subscriptions,
            connections: self.listener.admission.open() as u64,
            shed: shared.shed.load(Relaxed) + counts.dropped,
            counts,
            load: self.load(),
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.listener.routes.subscriptions.stop();
        if let Some(serving) = self.serving.take() {
            serving.shutdown_background();
        }
    }
}
