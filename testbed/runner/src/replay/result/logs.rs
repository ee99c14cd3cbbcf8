//! What the replicas' logs say: the sizes of pages, and which rounds left no page.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use lantern_protocol::{Bucket, Directory, RelayId, Shard};

use crate::replay::record::PageRow;

#[derive(Default)]
pub struct Logs {
    /// How many distinct pages had each size in bytes.
    pub page_bytes: BTreeMap<usize, u64>,
    /// Of the pages of the run, on all their replicas.
    pub held_bytes: usize,
    /// Rounds of all shards that were to make a page in the run, and those of them that left no page.
    pub rounds: u64,
    pub lost_rounds: u64,
    /// Relays that did not serve all of their logs at the end.
    pub unread_relays: BTreeSet<RelayId>,
}

impl Logs {
    pub fn new(directory: &Directory, pages: &[&PageRow], run_unix_ms: Range<u64>) -> Self {
        let mut logs = Self::default();
        let (mut distinct, mut read) = (HashSet::new(), HashSet::new());
        let mut published: BTreeMap<Shard, HashSet<u64>> = BTreeMap::new();
        let rounds = |shard| {
            let round = |unix_ms| directory.next_round(shard, unix_ms).0;
            round(run_unix_ms.start)..round(run_unix_ms.end)
        };
        for row in pages {
            read.insert((row.relay, row.bucket));
            if !distinct.insert((row.bucket, row.page)) {
                continue;
            }
            *logs.page_bytes.entry(row.bytes).or_default() += 1;
            let shard = directory.settings.shard_of(row.bucket);
            if let Some(shard) = shard.filter(|it| rounds(*it).contains(&row.round)) {
                published.entry(shard).or_default().insert(row.round);
                logs.held_bytes += row.bytes * directory.replicas(shard).len();
            }
        }
        for shard in directory.settings.all_shards() {
            logs.note_unread(directory, shard, &read);
            let due = rounds(shard).count() as u64 / directory.settings.page_rounds();
            let made = published.get(&shard).map_or(0, HashSet::len);
            logs.rounds += due;
            logs.lost_rounds += due.saturating_sub(made as u64);
        }
        logs
    }

    fn note_unread(
        &mut self,
        directory: &Directory,
        shard: Shard,
        read: &HashSet<(RelayId, Bucket)>,
    ) {
        for bucket in directory.settings.buckets_of(shard) {
            let replicas = directory.replicas(shard).iter().copied();
            (self.unread_relays).extend(replicas.filter(|relay| !read.contains(&(*relay, bucket))));
        }
    }
}
