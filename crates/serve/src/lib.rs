//! Serves pages to phones over HTTPS, on threads of its own so that phones cannot starve a round.
//!
//! `listen` admits connections and `routes` answers requests. A stream that has caught up leaves
//! the async runtime for `fanout`, where a page costs each phone one encryption and one write.
//! Both take turns on the `uplink`.
//! Nothing here keeps or logs a phone's address.

mod fanout;
mod light;
mod listen;
mod routes;
mod shelf;
mod uplink;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use lantern_link::Credentials;
use lantern_protocol::{Bucket, Directories, PageNumber};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::fanout::Fanout;
use crate::light::Light;
use crate::shelf::Shelf;
pub use crate::uplink::Share;
use crate::uplink::Uplink;

/// What the relay gives the server to serve.
pub trait Source: Send + Sync + 'static {
    fn directories(&self) -> Arc<Directories>;
    /// Takes a new version of the directory, or says why not. May block.
    fn accept_directory(&self, file: Bytes) -> Result<(), String>;
    fn status(&self) -> serde_json::Value;
    /// The numbers of the bucket's certified pages. Must not block.
    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable>;
    /// Whether this replica is in touch with its shard, so that new pages will come. Must not block.
    fn is_current(&self, bucket: Bucket) -> bool;
    /// One certified page in its wire form. May block.
    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unavailable {
    /// This relay is not a replica of the bucket.
    NotHeld,
    /// The replica has not recovered yet.
    CatchingUp,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Phones past this are told to come back later.
    pub connections: usize,
    /// Threads for handshakes and pulls. Streams have one more.
    pub threads: usize,
    /// What the relay's link carries, packet headers included. `None` if that is more than enough.
    pub uplink_bits_per_s: Option<u64>,
}

/// Counts since the start. None depends on what is real.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Open now, streams included.
    pub connections: u64,
    /// Bytes of response bodies.
    pub served_bytes: u64,
    /// Connections and requests turned away for lack of room, and streams that fell behind.
    pub shed: u64,
    /// Streams that were ended so that their phones would try a replica with more room.
    pub moved_on: u64,
    pub share: Share,
}

/// Dropping it closes the listener and every connection.
pub struct Server {
    shared: Arc<Shared>,
    runtime: Option<Runtime>,
}

struct Shared {
    shelf: Arc<Shelf>,
    fanout: Fanout,
    uplink: Arc<Uplink>,
    light: Light,
    counters: Arc<Counters>,
    limits: Limits,
    room: Arc<Semaphore>,
    /// Bodies that are not shared with other phones, in KiB.
    buffers_kib: Arc<Semaphore>,
}

#[derive(Default)]
struct Counters {
    served_bytes: AtomicU64,
    shed: AtomicU64,
    moved_on: AtomicU64,
}

impl Default for Limits {
    fn default() -> Self {
        // Leave files for agents, peers, logs and the phones that are being turned away.
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            connections: files.saturating_sub(2500).clamp(64, 100_000) as usize,
            threads: 2,
            uplink_bits_per_s: None,
        }
    }
}

impl Server {
    pub fn start(
        listener: std::net::TcpListener,
        credentials: &Credentials,
        source: Arc<dyn Source>,
        limits: Limits,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(limits.threads)
            .max_blocking_threads(4)
            .thread_name("serve")
            .on_thread_start(yield_to_rounds)
            .enable_all()
            .build()?;
        let shelf = Arc::new(Shelf::new(source));
        let counters = Arc::<Counters>::default();
        let uplink = Arc::new(Uplink::new(limits.uplink_bits_per_s));
        let shared = Arc::new(Shared {
            fanout: Fanout::start(shelf.clone(), uplink.clone(), counters.clone())?,
            uplink,
            light: Light::new(&shelf),
            shelf,
            counters,
            limits,
            room: Arc::new(Semaphore::new(limits.connections)),
            buffers_kib: Arc::new(Semaphore::new(routes::BUFFERS_KIB)),
        });
        let listener = {
            let _inside = runtime.enter();
            listen::prepare(listener)?
        };
        let tls = credentials.public_server().into();
        runtime.spawn(listen::accept(listener, tls, shared.clone()));
        Ok(Self {
            shared,
            runtime: Some(runtime),
        })
    }

    /// Call it for every newly certified page. It does not block.
    pub fn publish(&self, bucket: Bucket, number: PageNumber, page: Bytes) {
        self.shared.shelf.put(bucket, number, page);
        self.shared.fanout.published(bucket, number);
    }

    pub fn stats(&self) -> Stats {
        let shared = &self.shared;
        Stats {
            connections: (shared.limits.connections - shared.room.available_permits()) as u64,
            served_bytes: shared.counters.served_bytes.load(Relaxed),
            shed: shared.counters.shed.load(Relaxed),
            moved_on: shared.counters.moved_on.load(Relaxed),
            share: shared.uplink.share(),
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Counters {
    fn count_served(&self, bytes: usize) {
        self.served_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn count_shed(&self) {
        self.shed.fetch_add(1, Relaxed);
    }
}

/// On Linux a nice value belongs to one thread, so a flood of handshakes slows only phones.
fn yield_to_rounds() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(5) {
        tracing::debug!(%error, "serving threads keep their priority");
    }
}
