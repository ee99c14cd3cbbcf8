//! Dialling replicas out of turn, while a page is late and other relays refuse.
//!
//! The waits after those refusals would keep the phone from a majority for too long. But all relays may
//! be restarting, and every handshake that the phone spares then gets another its pages.

use super::feed::Feed;
use crate::reader::order::Listed;
use crate::reader::reading::Reading;
use crate::transport::Source;

/// Two replicas may be faulty. The third is then dialled 7 s after a page was due.
const DIALS: u32 = 3;
const EVERY_MS: u64 = 1500;
/// An older refusal may be from before all relays came back.
const FRESH_MS: u64 = 300;

/// Since the last new page.
#[derive(Default)]
pub(super) struct Rush {
    dials: u32,
    at_ms: u64,
    failed_ms: u64,
    failed_replicas: Vec<Source>,
}

impl Rush {
    pub fn note_failure(&mut self, reading: &Reading, source: Source) {
        self.failed_ms = reading.now_ms();
        if reading.replicas().contains(&source) && !self.failed_replicas.contains(&source) {
            self.failed_replicas.push(source);
            self.at_ms = 0;
        }
    }

    /// Whom to dial now, beside those that are `open`.
    pub fn next(&mut self, reading: &Reading, open: &[Feed]) -> Option<Source> {
        let (replicas, now_ms) = (reading.replicas(), reading.now_ms());
        let may_have_majority = 2 * self.failed_replicas.len() < replicas.len();
        (may_have_majority && self.dials < DIALS && reading.clock.has_come(self.at_ms))
            .then_some(())?;
        // Once a replica has failed too, a follower must show first that relays are still refusing.
        let to_replica = self.failed_replicas.is_empty() || now_ms < self.failed_ms + FRESH_MS;
        if to_replica {
            (self.dials, self.at_ms) = (self.dials + 1, now_ms + EVERY_MS);
        } else if open.iter().any(|feed| !replicas.contains(&feed.source)) {
            return None;
        }
        let is_free = |it: Listed| {
            it.is_replica == to_replica && open.iter().all(|feed| feed.source != it.source)
        };
        let (source, at_ms) = reading.order.best(now_ms, is_free)?;
        (at_ms <= now_ms).then_some(source)
    }
}
