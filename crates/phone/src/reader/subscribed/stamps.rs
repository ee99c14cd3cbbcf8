//! Reading the replicas' clocks through a front, so that the others do not see the phone's address.

use std::task::Poll;

use lantern_protocol::Hash;
use lantern_subscription::frames::Request;
use lantern_subscription::time::{Nonce, Stamp, root_of};
use rand::RngExt;

use super::line::{LineId, Lines};
use super::patience::ENTRY_MS;
use crate::buffered::Lead;
use crate::reader::reading::Reading;
use crate::transport::Source;

/// A front that holds the stamps back can make the time seem earlier, by no more than this.
const ANSWER_MS: u64 = 2000;
/// Clocks that are as near as this are the same, as they are by dates in whole seconds.
const SLACK_MS: i64 = 500;

#[derive(Default)]
pub(super) enum Stamps {
    #[default]
    Unwanted,
    Wanted {
        since_ms: u64,
    },
    Asked {
        line: LineId,
        nonce: Nonce,
        at_ms: u64,
    },
    Answered(Vec<Lead>),
}

impl Stamps {
    pub fn poll(&mut self, reading: &mut Reading, lines: &mut Lines) -> Poll<Vec<Lead>> {
        let now_ms = reading.now_ms();
        *self = match std::mem::take(self) {
            Self::Unwanted => {
                *self = Self::Wanted { since_ms: now_ms };
                return self.poll(reading, lines);
            }
            Self::Wanted { .. } if let Some((id, line)) = lines.best_linked() => {
                let nonce = reading.rng.random();
                line.send(&Request::Time { nonce });
                Self::Asked {
                    line: id,
                    nonce,
                    at_ms: now_ms,
                }
            }
            wanted @ Self::Wanted { since_ms }
                if lines.await_first_keys(reading)
                    || lines.are_keys_awaited() && !reading.clock.has_come(since_ms + ENTRY_MS) =>
            {
                wanted
            }
            asked @ Self::Asked { line, at_ms, .. }
                if lines.open.contains_key(&line) && !reading.clock.has_come(at_ms + ANSWER_MS) =>
            {
                asked
            }
            Self::Wanted { .. } | Self::Asked { .. } => return Poll::Ready(Vec::new()),
            Self::Answered(leads) => return Poll::Ready(leads),
        };
        Poll::Pending
    }

    /// Each of the shard's replicas counts once.
    pub fn hear(&mut self, reading: &Reading, from: LineId, path: &[Hash], stamps: &[Stamp]) {
        let now_ms = reading.now_ms();
        if let Self::Asked { line, nonce, at_ms } = *self
            && line == from
            && now_ms < at_ms + ANSWER_MS
        {
            let root = root_of(&nonce, path);
            let lead = |source| {
                let stamp = stamps.iter().find(|it| Source::Relay(it.relay) == source)?;
                let mut versions = reading.directories.iter().rev();
                let signer = versions.find_map(|it| it.relay(stamp.relay))?;
                let clock_ms = stamp.clock_ms.min(1 << 60) as i64;
                stamp.verifies(&signer.card.signing, &root).then_some(Lead {
                    least_ms: at_ms as i64 - clock_ms - SLACK_MS,
                    most_ms: now_ms as i64 - clock_ms + SLACK_MS,
                })
            };
            *self = Self::Answered(reading.replicas().into_iter().filter_map(lead).collect());
            // The next pass takes them.
            reading.clock.has_come(now_ms + 1);
        }
    }
}
