//! The pages that a relay has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use lantern_feed::route::Held;
use lantern_feed::{Pages, Recent, Refusal, Unavailable};
use lantern_protocol::{Bucket, RelayId, Shard, Word};

use crate::world::World;

pub struct Memory<'a> {
    world: &'a World,
    me: RelayId,
    /// By bucket.
    pub recent: Vec<Recent>,
    /// Where each replica ends, once it has recovered.
    pub archived: BTreeMap<Shard, u64>,
    pub current: BTreeSet<Shard>,
    pub words: BTreeMap<Shard, Vec<Word>>,
}

impl<'a> Memory<'a> {
    pub fn new(world: &'a World, me: RelayId) -> Self {
        Self {
            world,
            me,
            recent: vec![Recent::default(); world.settings().buckets.into()],
            archived: BTreeMap::new(),
            current: BTreeSet::new(),
            words: BTreeMap::new(),
        }
    }

    pub fn servable(&self, bucket: Bucket) -> Result<Held, Refusal> {
        let shard = self.world.shard_of(bucket);
        let archived = match self.archived.get(&shard) {
            Some(next) => Ok(0..*next),
            None if self.world.directory().replicas(shard).contains(&self.me) => {
                Err(Unavailable::CatchingUp)
            }
            None => Err(Unavailable::NotHeld),
        };
        Held::new(archived, Some(self.held(bucket)), self.is_current(bucket))
    }

    pub fn recall(&mut self, bucket: Bucket, numbers: Range<u64>) {
        if self.page(bucket, numbers.start).is_none() {
            for number in numbers.rev() {
                self.recent[usize::from(bucket.0)].insert(number, self.world.page(bucket, number));
            }
        }
    }
}

impl Pages for Memory<'_> {
    fn held(&self, bucket: Bucket) -> Range<u64> {
        self.recent[usize::from(bucket.0)].held()
    }

    fn page(&self, bucket: Bucket, number: u64) -> Option<Bytes> {
        self.recent[usize::from(bucket.0)].get(number).cloned()
    }

    fn words(&self, bucket: Bucket) -> Vec<Word> {
        let words = self.words.get(&self.world.shard_of(bucket));
        words.cloned().unwrap_or_default()
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        self.current.contains(&self.world.shard_of(bucket))
    }
}
