//! The pages that a relay can serve, and whether they are current.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::route::Held;
use lantern_feed::{Follower, Pages, Recent, Refusal, Unavailable};
use lantern_front::{Now, Replica};
use lantern_protocol::{Bucket, Directories, PageNumber, RelayId, Shard, Word};
use lantern_replica::MemoryReplica;
use lantern_simulation::{ROUND_MS, START_MS};

use crate::system::now_ms;

pub type Replicas = BTreeMap<Shard, MemoryReplica>;

pub struct Shelf {
    pub me: RelayId,
    pub directories: Arc<Directories>,
    pub follower: Follower,
    pub recent: BTreeMap<Bucket, Recent>,
    copies: BTreeMap<Shard, Copy>,
}

/// How a replica stands.
#[derive(Default)]
struct Copy {
    next: u64,
    /// A replica that has lost touch says so a round later.
    current_until_ms: u64,
    is_copying: bool,
}

impl Shelf {
    pub fn new(me: RelayId, directories: Arc<Directories>) -> Self {
        Self {
            me,
            follower: Follower::new(me, directories.clone()),
            directories,
            recent: BTreeMap::new(),
            copies: BTreeMap::new(),
        }
    }

    pub fn look_at(&mut self, replicas: &Replicas) {
        self.copies.retain(|shard, _| replicas.contains_key(shard));
        for (shard, replica) in replicas {
            let (status, copy) = (replica.status(), self.copies.entry(*shard).or_default());
            (copy.next, copy.is_copying) = (status.next_page.0, status.copying);
            if status.keeps_up() {
                copy.current_until_ms = now_ms() + ROUND_MS;
            }
        }
    }

    pub fn run_follower(&mut self, identity: &lantern_protocol::Identity) {
        let next_held = |shard| self.copies.get(&shard)?.extent();
        (self.follower).handle_time(|shard| Some(next_held(shard)?.0), now_ms());
        self.follower.vouch(identity, next_held, now_ms());
    }

    pub fn servable(&self, bucket: Bucket) -> Result<Held, Refusal> {
        let is_current = Pages::is_current(self, bucket);
        let mut held = Held::new(self.archived(bucket), Some(self.held(bucket)), is_current)?;
        held.is_copying = (self.copies.get(&self.shard(bucket))).is_some_and(|it| it.is_copying);
        Ok(held)
    }

    pub fn archived(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable> {
        let shard = self.shard(bucket);
        let extent = self
            .copies
            .get(&shard)
            .ok_or(Unavailable::NotHeld)?
            .extent();
        let in_force = self.directories.at_time(now_ms());
        let still_follows = !in_force.replicas(shard).contains(&self.me)
            && self.follower.next_page(shard) > extent.map(|it| it.0);
        match extent {
            None | Some((_, false)) if still_follows => Err(Unavailable::NotHeld),
            _ => extent.map(|it| 0..it.0).ok_or(Unavailable::CatchingUp),
        }
    }

    /// From memory, or else from the replica.
    pub fn read(&self, replicas: &Replicas, bucket: Bucket, number: u64) -> Option<Bytes> {
        self.page(bucket, number).or_else(|| {
            let certified = replicas
                .get(&self.shard(bucket))?
                .certified(PageNumber(number))?;
            Some(certified.pages.into_iter().find(|it| it.0 == bucket)?.1)
        })
    }

    /// Returns whether it is the bucket's newest page.
    pub fn put(&mut self, bucket: Bucket, number: u64, page: Bytes) -> bool {
        self.recent.entry(bucket).or_default().insert(number, page);
        self.held(bucket).end == number + 1
    }

    fn shard(&self, bucket: Bucket) -> Shard {
        self.directories.latest().settings.shard_of(bucket).unwrap()
    }
}

impl Copy {
    /// Where it ends, and whether it is current. `None` if it is empty and cannot tell whether it should be.
    fn extent(&self) -> Option<(u64, bool)> {
        let is_current = now_ms() < self.current_until_ms;
        (self.next > 0 || is_current).then_some((self.next, is_current))
    }
}

impl Pages for Shelf {
    fn held(&self, bucket: Bucket) -> Range<u64> {
        self.recent.get(&bucket).map_or(0..0, Recent::held)
    }

    fn page(&self, bucket: Bucket, number: u64) -> Option<Bytes> {
        self.recent.get(&bucket)?.get(number).cloned()
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        let shard = self.shard(bucket);
        let extent = self.copies.get(&shard).and_then(Copy::extent);
        self.follower.is_current(shard, now_ms()) || extent.is_some_and(|it| it.1)
    }

    fn words(&self, bucket: Bucket) -> Vec<Word> {
        self.follower.words(self.shard(bucket), now_ms())
    }
}

impl Replica for Shelf {
    fn now(&self) -> Now {
        Now {
            ms: now_ms() - START_MS,
            unix_ms: now_ms(),
        }
    }

    fn directories(&self) -> &Directories {
        &self.directories
    }

    fn pages(&self, bucket: Bucket) -> Option<Range<u64>> {
        self.archived(bucket).ok()
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        Pages::is_current(self, bucket)
    }

    fn words(&self, bucket: Bucket) -> Vec<Word> {
        Pages::words(self, bucket)
    }

    fn uplink_kbit(&self) -> Option<u64> {
        None
    }

    fn share_bytes(&self) -> usize {
        lantern_front::limits::SHARE_MIB << 20
    }
}
