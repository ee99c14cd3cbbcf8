//! Replicas' words, passed on by a feed, that a late page does not exist.
//!
//! They are verified only when the phone would otherwise ask the replicas itself.

use std::cmp::Reverse;

use lantern_protocol::Word;

use super::reading::Reading;

/// Two ticks' worth from the largest shard.
const MAX_WORDS: usize = 14;

#[derive(Default)]
pub(super) struct Vouched {
    /// Unverified, oldest first.
    words: Vec<Word>,
    /// By the phone's clock.
    until_ms: u64,
}

impl Vouched {
    pub fn add(&mut self, word: Word) {
        self.words.retain(|it| it.replica != word.replica);
        self.words
            .drain(..self.words.len().saturating_sub(MAX_WORDS - 1));
        self.words.push(word);
    }

    /// Puts `late_ms` off for as long as a majority vouches that there is no page from `top` on.
    pub fn put_off(&mut self, reading: &Reading, top: u64, late_ms: u64) -> u64 {
        let now_ms = reading.now_ms();
        if now_ms >= late_ms.max(self.until_ms) && !self.words.is_empty() {
            let mut words = std::mem::take(&mut self.words);
            words.sort_by_key(|word| Reverse(word.clock_ms));
            let (directories, settings) = (&reading.directories, reading.settings());
            let holds = |it: &Word| {
                it.next <= top
                    && reading
                        .setup
                        .pool
                        .word(directories, reading.setup.shard, it)
            };
            if let Some(oldest) = words.into_iter().filter(holds).nth(settings.majority() - 1) {
                let federation_ms = reading.timetable.federation_ms(now_ms);
                let age_ms = federation_ms.saturating_sub(oldest.clock_ms);
                self.until_ms = now_ms + Word::lasts_ms(settings).saturating_sub(age_ms);
            }
        }
        late_ms.max(self.until_ms)
    }
}
