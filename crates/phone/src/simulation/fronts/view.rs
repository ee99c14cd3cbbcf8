//! A simulated replica at one moment, as its front and its partner see it.

use std::ops::Range;
use std::rc::Rc;

use lantern_front::{Now, Replica};
use lantern_protocol::{Bucket, Directories, Identity, RelayId, Word};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::is_cut;
use crate::simulation::faults::Fault;
use crate::simulation::replicas::Replicas;
use crate::simulation::world::SHARD;

pub(super) struct View<'a> {
    pub replicas: &'a Replicas,
    pub directories: &'a Directories,
    pub relay: RelayId,
    pub fault: Option<Fault>,
    /// The pages that it admits to having.
    pub held: Range<u64>,
}

/// The versions that replicas have been given so far.
#[derive(Default)]
pub(super) struct Known(Option<Rc<Directories>>);

impl Known {
    pub fn directories(&mut self, replicas: &Replicas) -> Rc<Directories> {
        let latest = replicas.latest_version();
        self.0.take_if(|it| it.latest().version != latest);
        let known = self.0.get_or_insert_with(|| {
            let mut versions = replicas.directories.iter().take(latest as usize).cloned();
            let mut known = Directories::new(versions.next().unwrap()).unwrap();
            versions.for_each(|it| _ = known.add(it).unwrap());
            known.into()
        });
        known.clone()
    }
}

impl<'a> View<'a> {
    pub fn new(replicas: &'a Replicas, directories: &'a Directories, relay: RelayId) -> Self {
        let (fault, mut held) = (replicas.fault(relay, replicas.at_ms), replicas.held(relay));
        if fault == Some(Fault::ClaimsPruning) {
            held = replicas.claimed(relay);
        }
        Self {
            replicas,
            directories,
            relay,
            fault,
            held,
        }
    }

    pub fn identity(&self, relay: RelayId) -> &Identity {
        &self.replicas.identities[usize::from(relay.0)]
    }

    pub fn coins(&self) -> StdRng {
        StdRng::seed_from_u64(self.now().ms << 8 | u64::from(self.relay.0))
    }
}

impl Replica for View<'_> {
    fn now(&self) -> Now {
        let ms = self.replicas.at_ms;
        Now { ms, unix_ms: ms }
    }

    fn directories(&self) -> &Directories {
        self.directories
    }

    fn pages(&self, _: Bucket) -> Option<Range<u64>> {
        Some(self.held.clone())
    }

    fn is_current(&self, _: Bucket) -> bool {
        !matches!(self.fault, Some(Fault::OutOfTouch | Fault::CatchesUp))
    }

    fn words(&self, _: Bucket) -> Vec<Word> {
        use Fault::{CatchesUp, Dead, Frozen, Paused};
        let (replicas, now_ms) = (self.replicas, self.replicas.at_ms);
        let speaks = |it: &&RelayId| match replicas.fault(**it, now_ms) {
            Some(Dead | Paused | Frozen | CatchesUp) => false,
            fault => **it == self.relay || !(is_cut(fault, self.relay) || is_cut(self.fault, **it)),
        };
        let word = |it: &RelayId| {
            let (signer, next) = ((*it, self.identity(*it)), replicas.held(*it).end);
            Word::sign(signer, (self.directories, SHARD), next, now_ms)
        };
        let in_force = self.directories.at_time(now_ms).replicas(SHARD);
        in_force.iter().filter(speaks).map(word).collect()
    }

    fn uplink_kbit(&self) -> Option<u64> {
        None
    }

    fn share_bytes(&self) -> usize {
        usize::MAX
    }
}
