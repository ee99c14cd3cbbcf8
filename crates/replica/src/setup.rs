//! Who a replica is, and what the directories say of its shard.

use std::sync::Arc;

use lantern_protocol::{Directories, Identity, RelayId, Settings, Shard, SignedDirectory};

use crate::recovery::{Standing, Successor};

#[derive(Clone)]
pub(crate) struct Setup {
    pub shard: Shard,
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub directories: Directories,
    /// The log is compacted every so many entries, and keeps as many again for slow followers.
    pub compact_every: u64,
}

impl Setup {
    /// Only the parts that no directory version can change may be read from here.
    pub fn settings(&self) -> &Settings {
        &self.directories.latest().settings
    }

    /// The shard's replicas in directory `version` and all later ones.
    pub fn listed_since(&self, version: u32) -> impl Iterator<Item = RelayId> {
        self.replicas_in(self.versions_since(version))
    }

    /// The same, without versions that a later one has made void.
    pub fn wanted_since(&self, version: u32) -> impl Iterator<Item = RelayId> {
        let holds = move |it: &&SignedDirectory| it.version == version || self.stands(it);
        self.replicas_in(self.versions_since(version).filter(holds))
    }

    pub fn was_ever_listed(&self, relay: RelayId) -> bool {
        self.listed_since(0).any(|listed| listed == relay)
    }

    /// Those to whom a version after `version` may have given a vote by `now_ms`.
    pub fn successors_of(&self, version: u32, now_ms: u64) -> Vec<Successor> {
        let in_force = self.directories.at_time(now_ms);
        let now = in_force.settings.round_at(now_ms).max(in_force.activation);
        let is_due = |it: &&SignedDirectory| it.version > version && it.activation <= now;
        let mut successors = Vec::new();
        for later in self.versions_since(version).filter(is_due) {
            successors.extend(later.replicas(self.shard).iter().map(|&id| {
                let standing = match in_force.replicas(self.shard).contains(&id) {
                    true => Standing::Listed,
                    false if self.stands(later) => Standing::Replaced,
                    false => Standing::Withdrawn,
                };
                Successor { id, standing }
            }));
        }
        successors
    }

    fn stands(&self, directory: &SignedDirectory) -> bool {
        self.directories.at(directory.activation).version == directory.version
    }

    fn versions_since(&self, version: u32) -> impl Iterator<Item = &SignedDirectory> {
        let newest_first = self.directories.iter().rev();
        newest_first.take_while(move |it| it.version >= version)
    }

    fn replicas_in<'a>(
        &self,
        versions: impl Iterator<Item = &'a SignedDirectory>,
    ) -> impl Iterator<Item = RelayId> {
        versions.flat_map(|it| it.replicas(self.shard)).copied()
    }
}
