//! Whether a majority of her replicas has signed that phones queue for it. Another queue would then be no quicker.

use std::cmp::Reverse;

use lantern_subscription::crowding::{Crowded, MOST_CROWDED_MS, Notice};

use crate::reader::reading::Reading;
use crate::transport::Source;

/// A word from further in the future could be an old one, to a phone whose clock is slow.
const AHEAD_MS: u64 = 5000;
/// Once she is in, nobody tells her how long it goes on.
const REMEMBERED_MS: u64 = 300_000;

#[derive(Default)]
pub(super) struct Crowd {
    /// By the phone's clock.
    until_ms: u64,
    remembered_ms: u64,
}

impl Crowd {
    /// Returns whether the notice bears out a wait.
    pub fn hear(&mut self, reading: &Reading, Notice(words): &Notice) -> bool {
        let (federation_ms, replicas) = (reading.federation_ms(), reading.replicas());
        let left_ms = |word: &Crowded| {
            let age_ms = federation_ms.saturating_sub(word.clock_ms);
            u64::from(word.lasts_ms.min(MOST_CROWDED_MS)).saturating_sub(age_ms)
        };
        let word_of = |source: &Source| words.iter().find(|it| Source::Relay(it.relay) == *source);
        let mut words = Vec::from_iter(replicas.iter().filter_map(word_of));
        words.retain(|it| left_ms(it) > 0 && it.clock_ms <= federation_ms + AHEAD_MS);
        words.sort_by_key(|it| Reverse(left_ms(it)));
        let verifies = |word: &&Crowded| {
            let mut versions = reading.directories.iter().rev();
            (versions.find_map(|it| it.relay(word.relay)))
                .is_some_and(|it| word.verifies(&it.card.signing))
        };
        let last = (words.into_iter().filter(verifies)).nth(reading.settings().majority() - 1);
        if let Some(last) = last {
            self.until_ms = self.until_ms.max(reading.now_ms() + left_ms(last));
            self.remembered_ms = reading.now_ms() + REMEMBERED_MS;
        }
        last.is_some()
    }

    pub fn lasts(&self, reading: &Reading) -> bool {
        !reading.clock.has_come(self.until_ms)
    }

    /// Whether whatever is slow is likely to be slow for all, so that more dials would only make it worse.
    pub fn was_lately(&self, reading: &Reading) -> bool {
        reading.now_ms() < self.remembered_ms
    }

    /// She is served, and is owed her pages in time again.
    pub fn leave(&mut self) {
        self.until_ms = 0;
    }
}
