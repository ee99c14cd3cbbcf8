//! How long Raft waits for its peers. A vote or an acknowledgement comes only after a sync, so on slow
//! disks no fixed wait is long enough, and one that is long enough for all is too slow for most.
//!
//! The wait doubles with each term that brings no page, and falls back to what the peers need.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, Stretch};

use crate::membership::majority;

const MOST_FACTOR: u64 = 8;

/// Time is counted in ticks, so that a replica blames nobody for its own pauses.
#[derive(Default)]
pub(crate) struct Patience {
    doublings: u32,
    /// For slow processors, which are measured and need no failed term to show them.
    pub stretch: Stretch,
    ticks: u64,
    /// The tick at which each peer last spoke as our leader, or answered us as its.
    heard: BTreeMap<RelayId, u64>,
    /// The term, and the number of pages at its start.
    began: Option<(u64, u64)>,
    began_at: u64,
    window_start: u64,
    longest_silence: u64,
}

impl Patience {
    pub fn note_heard(&mut self, peer: RelayId) {
        self.heard.insert(peer, self.ticks);
    }

    pub fn silence_of(&self, peer: RelayId) -> u64 {
        self.ticks - self.heard.get(&peer).unwrap_or(&0)
    }

    /// For how long `me` has not been in touch with a majority of `voters`.
    pub fn silence_of_majority(&self, me: RelayId, voters: &[RelayId]) -> u64 {
        let silence = |id: &RelayId| if *id == me { 0 } else { self.silence_of(*id) };
        let mut silences = Vec::from_iter(voters.iter().map(silence));
        silences.sort_unstable();
        *silences.get(majority(voters.len()) - 1).unwrap_or(&0)
    }

    /// By how much the usual waits are stretched.
    pub fn factor(&self) -> u64 {
        self.stretch.factor().max(1 << self.doublings)
    }

    /// `silence` is how long the leader, or a leader's majority, has kept us waiting, and `None` with no
    /// leader. `usual` is the wait before it is stretched. Returns whether this tick counts towards it.
    pub fn tick(
        &mut self,
        (term, pages): (u64, u64),
        silence: Option<u64>,
        (usual, window): (u64, u64),
    ) -> bool {
        self.ticks += 1;
        if self.began.is_none_or(|(known, _)| known != term) {
            // A longer wait would not have saved a term that a peer cut short.
            let lasted = self.ticks - std::mem::replace(&mut self.began_at, self.ticks);
            let has_failed = lasted >= usual && self.began.is_some_and(|(_, then)| then == pages);
            // The term in which we start is not ours to judge.
            let pages = self.began.map_or(u64::MAX, |_| pages);
            self.began = Some((term, pages));
            self.doublings += u32::from(has_failed && 1 << self.doublings < MOST_FACTOR);
        }
        self.longest_silence = self.longest_silence.max(silence.unwrap_or(0));
        if silence.is_none() || self.ticks - self.window_start >= window {
            while silence.is_some()
                && self.doublings > 0
                && 4 * self.longest_silence < usual << self.doublings
            {
                self.doublings -= 1;
            }
            (self.window_start, self.longest_silence) = (self.ticks, 0);
        }
        self.ticks.is_multiple_of(self.factor())
    }
}
