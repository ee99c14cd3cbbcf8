//! Replicas' words that a quiet shard has no newer page, which spare phones from asking them.
//!
//! If every phone of every slow shard asked, the handshakes and heads would keep the rounds slow.

use std::collections::BTreeMap;

use lantern_protocol::{Directories, RelayId, Settings, Shard, Word, feed};

#[derive(Default)]
pub(super) struct Words {
    /// Of the shards held: where each ends, and when its next word is due.
    due: BTreeMap<Shard, (u64, u64)>,
    /// Each replica's latest, verified.
    heard: BTreeMap<(Shard, RelayId), Word>,
}

impl Words {
    /// Whether this relay's replica is to give its word now. The first is due with the first tick.
    pub fn is_due(
        &mut self,
        (shard, next): (Shard, u64),
        settings: &Settings,
        now_ms: u64,
    ) -> bool {
        let first = (next, now_ms + feed::tick_after_ms(settings));
        let due = self.due.entry(shard).or_insert(first);
        if due.0 != next || due.1 > first.1 {
            *due = first;
        }
        let is_due = due.1 <= now_ms;
        if is_due {
            due.1 = now_ms + u64::from(settings.round_ms);
        }
        is_due
    }

    pub fn next_due_ms(&self, now_ms: u64) -> Option<u64> {
        let times = self.due.values().map(|(_, at_ms)| *at_ms);
        times.filter(|at_ms| *at_ms > now_ms).min()
    }

    pub fn add(&mut self, directories: &Directories, shard: Shard, word: Word) {
        if word.verifies(directories, shard) {
            self.heard.insert((shard, word.replica), word);
        }
    }

    /// All that still last, if they are a majority's.
    pub fn of(&self, shard: Shard, settings: &Settings, now_ms: u64) -> Vec<Word> {
        let heard = self
            .heard
            .range((shard, RelayId(0))..=(shard, RelayId(u16::MAX)));
        let lasts = |word: &Word| word.clock_ms.abs_diff(now_ms) < Word::lasts_ms(settings);
        let words = Vec::from_iter(heard.map(|(_, word)| *word).filter(lasts));
        match words.len() >= settings.majority() {
            true => words,
            false => Vec::new(),
        }
    }
}
