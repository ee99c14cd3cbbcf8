//! A replica with no thread, file or clock, for simulations of what lies around it.

pub(crate) mod disk;

use std::sync::Arc;

use lantern_protocol::{Directories, Identity, PageNumber, RelayId, Shard, Stretch};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::disk::SharedDisk;
use crate::certified::Certified;
use crate::chain::Chain;
use crate::clock::Now;
use crate::node::{COMPACT_EVERY, Node};
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::setup::Setup;
use crate::status::{Event, Refusal, Status};
use crate::store::{Image, Pages};

/// Give it inputs, and then call [`Self::poll`]. Times are milliseconds since the Unix epoch, and
/// must never go back.
pub struct MemoryReplica {
    setup: Setup,
    disk: SharedDisk,
    node: Node<SharedDisk>,
    rng: ChaCha8Rng,
    /// `None` while it is awake.
    wake_ms: Option<u64>,
}

impl MemoryReplica {
    /// It is founded if the first directory lists it for the shard, and is otherwise a newcomer.
    pub fn new(
        shard: Shard,
        me: RelayId,
        identity: Arc<Identity>,
        directories: Directories,
        seed: u64,
        now_ms: u64,
    ) -> Self {
        let first = directories.version(1).expect("there is always version 1");
        let disk = SharedDisk::new(match first.replicas(shard).contains(&me) {
            true => Image::founding(Chain::founding(first, shard)),
            false => Image::default(),
        });
        disk.0.borrow_mut().sync_ms = 0;
        let setup = Setup {
            shard,
            me,
            identity,
            directories,
            compact_every: COMPACT_EVERY,
        };
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let node = start(&setup, &disk, &mut rng, now_ms);
        Self {
            setup,
            disk,
            node,
            rng,
            wake_ms: None,
        }
    }

    pub fn deliver(&mut self, from: RelayId, message: &[u8], now_ms: u64) {
        self.wake(now_ms);
        self.node.handle_message(from, message, at(now_ms));
    }

    pub fn propose(&mut self, proposal: Proposal, now_ms: u64) -> Result<(), Refusal> {
        self.wake(now_ms);
        self.node.propose(proposal, at(now_ms))
    }

    pub fn set_stretch(&mut self, stretch: Stretch) {
        self.node.set_stretch(stretch);
    }

    pub fn set_behind(&mut self, percent: u8) {
        self.node.set_behind(percent);
    }

    pub fn peer_down(&mut self, peer: RelayId) {
        self.wake_ms = self.wake_ms.and(Some(0));
        self.node.peer_down(peer);
    }

    /// A version that repairs the shard takes effect at the next [`Self::restart`].
    pub fn set_directories(&mut self, directories: Directories) {
        self.setup.directories = directories.clone();
        self.node.set_directories(directories);
    }

    /// Runs the timers, and returns the [`Event::Send`]s, [`Event::Certified`]s and [`Event::Removed`] that are due.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Event> {
        if self.wake_ms.is_some_and(|it| now_ms < it) {
            return Vec::new();
        }
        self.wake(now_ms);
        self.node.handle_time(at(now_ms));
        let mut events = Vec::new();
        let flushed = self.node.flush(at(now_ms), &mut |event| events.push(event));
        flushed.expect("this disk never fails");
        events.extend(self.node.is_removed().then_some(Event::Removed));
        self.wake_ms = Some(self.node.next_wake_ms());
        events
    }

    fn wake(&mut self, now_ms: u64) {
        if self.wake_ms.take().is_some() {
            self.node.handle_wake(at(now_ms));
        }
    }

    /// Starts again from what had been synced, as after a power cut.
    pub fn restart(&mut self, now_ms: u64) {
        self.disk.interrupt(|| false);
        let mut disk = self.disk.0.borrow_mut();
        disk.contents.image.trust_at_most(Trust::Unproven);
        for number in std::mem::take(&mut disk.contents.unsynced) {
            disk.contents.pages.remove(&number);
        }
        drop(disk);
        self.wake_ms = None;
        self.node = start(&self.setup, &self.disk, &mut self.rng, now_ms);
    }

    /// Its next [`Self::restart`] finds an empty disk.
    pub fn wipe(&mut self) {
        self.disk = SharedDisk::new(Image::default());
        self.disk.0.borrow_mut().sync_ms = 0;
    }

    pub fn status(&self) -> Status {
        self.node.status()
    }

    /// One round's pages and receipt.
    pub fn certified(&self, number: PageNumber) -> Option<Certified> {
        self.disk.get(number.0)
    }
}

fn start(setup: &Setup, disk: &SharedDisk, rng: &mut ChaCha8Rng, now_ms: u64) -> Node<SharedDisk> {
    let image = disk.0.borrow().contents.image.clone();
    Node::new(
        setup.clone(),
        disk.clone(),
        image,
        ChaCha8Rng::from_rng(rng),
        at(now_ms),
    )
}

fn at(now_ms: u64) -> Now {
    Now {
        steady_ms: now_ms,
        wall_ms: now_ms,
    }
}
