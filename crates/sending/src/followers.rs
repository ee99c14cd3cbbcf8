//! The followers of all shards, which take their turns on one [`Downlink`].

use lantern_protocol::{Directory, PublicKey, RelayId, Settings, Shard, Stretch};
use lantern_round::ToRelay;
use rand::Rng;

use crate::Downlink;
use crate::Follower;

/// Every shard's [`Follower`]. Times are on a clock that never jumps.
pub struct Followers {
    pub(super) shards: Vec<Follower>,
    pub(super) downlink: Downlink,
}

/// That of the slowest replica that a majority needs, so that no minority can make her wait longer.
pub(crate) fn stretch_of(
    directory: &Directory,
    shard: Shard,
    (is_linked, stretch): (impl Fn(RelayId) -> bool, impl Fn(RelayId) -> Stretch),
) -> Stretch {
    let replicas = directory.replicas(shard).iter().copied();
    let all = replicas.filter(|it| is_linked(*it)).map(stretch);
    Stretch::of_quickest(directory.settings.majority(), all)
}

impl Followers {
    pub fn new(settings: &Settings, key: PublicKey) -> Self {
        Self {
            shards: settings
                .all_shards()
                .map(|it| Follower::new(it, key))
                .collect(),
            downlink: Downlink::default(),
        }
    }

    pub fn of(&mut self, shard: Shard) -> Option<&mut Follower> {
        self.shards.get_mut(usize::from(shard.0))
    }

    /// The link to `relay` has ended.
    pub fn handle_loss(&mut self, relay: RelayId, settings: &Settings) {
        (self.shards.iter_mut()).for_each(|it| it.handle_loss(relay, settings));
    }

    /// Whether many replicas were late together at the last poll.
    pub fn is_crowded(&self) -> bool {
        self.downlink.is_crowded
    }

    /// The frames that move to other replicas. The shard that has waited longest has the budget first.
    pub fn poll(
        &mut self,
        directory: &Directory,
        (is_linked, stretch): (impl Fn(RelayId) -> bool, impl Fn(RelayId) -> Stretch),
        now_ms: u64,
        rng: &mut impl Rng,
    ) -> Vec<(RelayId, ToRelay)> {
        let settings = &directory.settings;
        for (shard, follower) in settings.all_shards().zip(&mut self.shards) {
            if follower.is_waiting(now_ms) {
                let stretch = stretch_of(directory, shard, (&is_linked, &stretch));
                follower.allow_for(stretch, settings);
            }
        }
        let late = self.shards.iter().filter_map(|it| it.late_source(now_ms));
        self.downlink.judge(late, settings, now_ms);
        self.downlink.idle_shards = self.shards.iter().filter(|it| it.is_idle()).count() as u64;
        let mut shards = Vec::from_iter(settings.all_shards().zip(&mut self.shards));
        shards.sort_by_key(|(_, follower)| follower.heard_ms());
        let mut frames = Vec::new();
        for (shard, follower) in shards {
            let replicas = directory.replicas(shard).iter().copied();
            let linked = replicas.filter(|relay| is_linked(*relay));
            frames.extend(follower.poll_switch(linked, &mut self.downlink, settings, now_ms, rng));
        }
        frames
    }
}
