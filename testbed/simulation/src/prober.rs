//! The adversary's organizer. She fills her lanes with columns that she knows, and counts those that
//! get in.

use std::collections::BTreeSet;

use lantern_protocol::{Bucket, Directories, RelayId, Round};
use lantern_round::{Invite, Offer, Task, ToAgent, ToRelay};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::Frame;

pub(crate) struct Prober {
    pub agent: usize,
    answered: BTreeSet<Task>,
}

impl Prober {
    pub fn new(agent: usize) -> Self {
        let answered = BTreeSet::new();
        Self { agent, answered }
    }

    /// She takes every turn, and offers at once.
    pub fn answer(
        &mut self,
        (from, frame): (RelayId, Frame),
        directories: &Directories,
    ) -> Vec<(RelayId, ToRelay)> {
        let Frame::ToAgent(ToAgent::Invite(Invite { task, .. })) = frame else {
            return Vec::new();
        };
        if !self.answered.insert(task) {
            return Vec::new();
        }
        let (shard, round, directory) = (task.shard(), task.round(), directories.at(task.round()));
        let width = usize::from(directory.settings.column_bytes);
        let buckets = directory.settings.buckets_of(shard);
        let all = Vec::from_iter(buckets.map(|it| columns(it, round, task.lanes.into(), width)));
        let offer = Offer::Columns(all.concat().into());
        vec![(
            from,
            ToRelay::Offer {
                shard,
                round,
                offer,
            },
        )]
    }
}

/// How many of her columns are in `page`.
pub(crate) fn found(bucket: Bucket, round: Round, page: &[u8], width: usize) -> usize {
    let hers = columns(bucket, round, page.len() / width, width);
    let hers = BTreeSet::from_iter(hers.chunks(width));
    page.chunks(width).filter(|it| hers.contains(it)).count()
}

fn columns(bucket: Bucket, round: Round, count: usize, width: usize) -> Vec<u8> {
    let mut columns = vec![0; count * width];
    StdRng::seed_from_u64(round.0 << 16 | u64::from(bucket.0)).fill_bytes(&mut columns);
    columns
}
