//! What all connections draw on: the pages, the uplink and the memory for long bodies.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lantern_feed::{Conditions, Load, Outlook, Refusal};
use lantern_protocol::CertifiedPage;
use lantern_protocol::clock::now_ms;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::cache::PageCache;
use crate::source::Source;
use crate::uplink::Uplink;

/// Between the requests of one connection.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// A body up to this size is its connection's own, like its TLS buffers, and needs no room.
pub(crate) const OWN_BYTES: usize = 16 << 10;

pub(crate) struct Shared {
    pub cache: Arc<PageCache>,
    pub uplink: Uplink,
    /// The volunteer's figure, which overrides the directory's.
    own_uplink_kbit: Option<u64>,
    pub load: Mutex<Load>,
    pub carried_percent: AtomicU8,
    /// Connections and requests turned away for lack of room.
    pub shed: AtomicU64,
    room_kib: Arc<Semaphore>,
    /// For subscriptions' long shares.
    pub share_bytes: usize,
}

/// Memory for one body, until it is dropped.
#[derive(Default)]
pub(crate) struct Room(Option<OwnedSemaphorePermit>);

impl Shared {
    pub fn new(
        source: Arc<dyn Source>,
        own_uplink_kbit: Option<u64>,
        (room_kib, share_mib): (usize, usize),
    ) -> Self {
        let directories = source.directories();
        let conditions = Conditions {
            settings: &directories.at_time(now_ms()).settings,
            uplink_kbit: own_uplink_kbit.or(source.uplink_kbit()),
            outlook: Outlook::default(),
        };
        Self {
            uplink: Uplink::new(&conditions),
            own_uplink_kbit,
            cache: Arc::new(PageCache::new(source)),
            load: Mutex::default(),
            carried_percent: 100.into(),
            shed: 0.into(),
            room_kib: Arc::new(Semaphore::new(room_kib)),
            share_bytes: share_mib.saturating_mul(1 << 20),
        }
    }

    /// Tells the dispatcher the time, and what it needs of the directory and the other relays.
    pub fn review(&self) {
        let (source, own) = (&self.cache.source, *self.load.lock());
        let (directories, outlook) = (source.directories(), source.outlook(own));
        let settings = &directories.at_time(now_ms()).settings;
        self.carried_percent.store(outlook.carried_percent, Relaxed);
        let conditions = Conditions {
            settings,
            uplink_kbit: self.uplink_kbit(),
            outlook,
        };
        let mut dispatcher = self.uplink.dispatcher();
        dispatcher.handle_time(&conditions, &*self.cache, self.uplink.now_us());
        *self.load.lock() = dispatcher.load();
    }

    /// `None` has no limit.
    pub fn uplink_kbit(&self) -> Option<u64> {
        (self.own_uplink_kbit).or_else(|| self.cache.source.uplink_kbit())
    }

    /// Memory for a run of pages that should end at `run_bytes`, with the bytes at which it must. When
    /// slow readers hold all the room, the others get shorter runs, or none if one page is too long.
    pub fn reserve_run(&self, run_bytes: usize) -> Result<(Room, usize), Refusal> {
        let directories = self.cache.source.directories();
        let settings = &directories.at_time(now_ms()).settings;
        let page_bytes = CertifiedPage::wire_bytes(settings, settings.pace);
        match self.try_reserve(run_bytes.max(page_bytes)) {
            Some(room) => Ok((room, run_bytes)),
            None => Ok((self.reserve(page_bytes)?, OWN_BYTES)),
        }
    }

    pub fn count_shed(&self) {
        self.shed.fetch_add(1, Relaxed);
    }

    pub fn try_reserve(&self, bytes: usize) -> Option<Room> {
        if bytes <= OWN_BYTES {
            return Some(Room::default());
        }
        let kib = bytes.div_ceil(1024) as u32;
        let permit = self.room_kib.clone().try_acquire_many_owned(kib).ok()?;
        Some(Room(Some(permit)))
    }

    pub fn reserve(&self, bytes: usize) -> Result<Room, Refusal> {
        self.try_reserve(bytes).ok_or_else(|| {
            self.count_shed();
            Refusal::Overloaded
        })
    }
}

impl Room {
    /// A body that keeps as much of the room as it fills, until the phone has taken it.
    pub fn holding(self, bytes: Vec<u8>) -> Bytes {
        let filled =
            |mut all: OwnedSemaphorePermit| all.split((bytes.len() >> 10).min(all.num_permits()));
        let _room = Self(self.0.and_then(filled));
        Bytes::from_owner(Held { bytes, _room })
    }
}

struct Held {
    bytes: Vec<u8>,
    _room: Room,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// On Linux a nice value belongs to one thread, so a flood of handshakes slows only phones.
pub(crate) fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, "serving threads keep their priority");
    }
}
