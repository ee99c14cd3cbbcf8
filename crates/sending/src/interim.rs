//! A page in every round, until the directory can say otherwise.
#![allow(dead_code)]

use lantern_protocol::{Directory, Round, Shard};

pub(crate) trait Due {
    fn page_due(&self, _: Shard, round: Round) -> Round {
        round
    }
    fn next_page_round(&self, shard: Shard, ms: u64) -> Round;
}

impl Due for Directory {
    fn next_page_round(&self, shard: Shard, ms: u64) -> Round {
        self.next_round(shard, ms)
    }
}
