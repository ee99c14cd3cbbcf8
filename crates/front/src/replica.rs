//! What the front and the partner ask of the relay around them.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::{Bucket, Directories, LayoutId, RelayEntry, RelayId, SignedDirectory, Word};

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// By a clock that is never set.
    pub ms: u64,
    pub unix_ms: u64,
}

/// The relay at one moment. No method may block.
pub trait Replica {
    fn now(&self) -> Now;
    fn directories(&self) -> &Directories;
    /// The certified pages that it has as a replica. `None` if it is none, or has not recovered yet.
    fn pages(&self, bucket: Bucket) -> Option<Range<u64>>;
    /// Whether it is in touch with the bucket's shard. It vouches only for pages that are read after it.
    fn is_current(&self, bucket: Bucket) -> bool;
    fn words(&self, bucket: Bucket) -> Vec<Word>;
    /// `None` has no limit.
    fn uplink_kbit(&self) -> Option<u64>;
    /// The memory that its long shares may take.
    fn share_bytes(&self) -> usize;
    /// The memory that encrypted reads' questions may take. A city's relay has 5 GB of them.
    fn question_bytes(&self) -> usize {
        12 << 30
    }
    /// The processors that it may use.
    fn cores(&self) -> usize {
        1
    }
}

/// Each version's layout, whose id takes a hash of all its organizers.
#[derive(Default)]
pub(crate) struct Layouts(Vec<Option<LayoutId>>);

impl Layouts {
    /// A version with this layout.
    pub fn find<'a>(
        &mut self,
        id: LayoutId,
        replica: &'a impl Replica,
    ) -> Option<&'a SignedDirectory> {
        let mut versions = replica.directories().iter();
        self.0
            .extend(versions.clone().skip(self.0.len()).map(|it| it.layout_id()));
        versions.nth(self.0.iter().rposition(|it| *it == Some(id))?)
    }
}

/// Whether `relay` holds the bucket, or is about to.
pub(crate) fn holds(replica: &impl Replica, relay: RelayId, bucket: Bucket) -> bool {
    let directories = replica.directories();
    let mut versions = directories.current_and_coming(replica.now().unix_ms);
    (directories.latest().settings.shard_of(bucket))
        .is_some_and(|shard| versions.any(|it| it.replicas(shard).contains(&relay)))
}

/// The other relays with which `me` shares a shard, or is about to. None if no page ever had a layout.
pub fn fellow_replicas(
    directories: &Directories,
    me: RelayId,
    unix_ms: u64,
) -> BTreeMap<RelayId, &RelayEntry> {
    let mut fellows = BTreeMap::new();
    if directories.iter().all(|it| it.layout.is_none()) {
        return fellows;
    }
    let versions = directories.current_and_coming(unix_ms);
    for shard in versions.clone().flat_map(|it| it.shards_held_by(me)) {
        for version in versions.clone() {
            let replicas = version.replicas(shard).iter();
            // A later entry may have an address that is only planned.
            let entry = |id| versions.clone().find_map(|it| it.relay(id));
            fellows.extend(replicas.filter_map(|id| Some((*id, entry(*id)?))));
        }
    }
    fellows.remove(&me);
    fellows
}
