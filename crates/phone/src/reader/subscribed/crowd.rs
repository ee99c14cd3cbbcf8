//! Whether a majority of her replicas has signed that phones queue for it. Another queue would then be no quicker.
//!
//! Networks take turns, so the crowd may not be in her way, and a liar could show her its words all the same.
//! So they hold her only for as long as any caller would wait, until a second replica has made her wait too.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lantern_protocol::RelayId;
use lantern_subscription::crowding::{Crowded, MOST_CROWDED_MS, Notice};

use super::patience::ENTRY_MS;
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
    /// When she made the first dial that brought word of it.
    since_ms: Option<u64>,
    /// Until when a majority would have kept anybody waiting who dialled then.
    borne_out_ms: u64,
    /// The replicas that have shown her its words instead of letting her in.
    tellers: BTreeSet<RelayId>,
}

impl Crowd {
    /// Returns whether the notice bears out a wait.
    pub fn hear(
        &mut self,
        reading: &Reading,
        (teller, dialled_ms): (RelayId, u64),
        Notice { words, .. }: &Notice,
    ) -> bool {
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
        let majority = reading.settings().majority();
        let words = Vec::from_iter(words.into_iter().filter(verifies).take(majority));
        let Some(last) = words.get(majority - 1) else {
            return false;
        };
        if !self.was_lately(reading) {
            self.leave();
        }
        let until_ms = reading.now_ms() + left_ms(last);
        let wait_ms = (words.iter()).fold(u32::MAX, |ms, it| ms.min(it.least_wait_ms));
        let due_ms = *self.since_ms.get_or_insert(dialled_ms) + ENTRY_MS.max(wait_ms.into());
        self.borne_out_ms = self.borne_out_ms.max(due_ms.min(until_ms));
        self.until_ms = self.until_ms.max(until_ms);
        self.remembered_ms = reading.now_ms() + REMEMBERED_MS;
        self.tellers.insert(teller);
        true
    }

    /// Whether it lasts, and more than one replica bears out that it keeps her waiting.
    pub fn holds(&self, reading: &Reading) -> bool {
        self.lasts(reading)
            && (self.tellers.len() > 1 || !reading.clock.has_come(self.borne_out_ms))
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
        *self = Self {
            remembered_ms: self.remembered_ms,
            ..Self::default()
        };
    }
}
