//! What reading at the light pace trusts and costs, and whether a member's word covers that.
//!
//! Phones ask before they read, and `lantern fed` asks in order to give notice, so the two cannot disagree.

use lantern_protocol::{Directory, Shard, costs};
use serde::{Deserialize, Serialize};

/// Data may grow to this multiple of what a member agreed to, in any number of steps.
const MOST_GROWTH: u64 = 2;

/// The terms that a version offers, or that a member has agreed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadingTerms {
    /// So many cooperatives, acting together, learn which organizers she follows.
    pub colluders: usize,
    /// What one subscription takes. Whole reads grow and shrink with it, for as many channels.
    pub bytes_a_day: u64,
}

impl ReadingTerms {
    /// For the pages that name `pages`, with shares that go to the shard's replicas in `holders`.
    /// `None` if those pages are at the whole pace.
    pub fn of(pages: &Directory, holders: &Directory, shard: Shard) -> Option<Self> {
        pages.layout.as_ref().map(|_| Self {
            colluders: holders.colluders(shard),
            bytes_a_day: costs::phone_bytes_a_day(&pages.settings).ceil() as u64,
        })
    }

    /// The same data, where no share is made.
    pub fn trusting_nobody(self) -> Self {
        Self {
            colluders: usize::MAX,
            ..self
        }
    }

    /// Whether one who has agreed to these need not be asked about `offered`.
    pub fn cover(self, offered: Self) -> bool {
        offered.colluders >= self.colluders && offered.bytes_a_day <= self.most_bytes_a_day()
    }

    pub fn most_bytes_a_day(self) -> u64 {
        Self::grown(self.bytes_a_day)
    }

    /// The most data that her word for so much covers.
    pub fn grown(bytes_a_day: u64) -> u64 {
        bytes_a_day.saturating_mul(MOST_GROWTH)
    }
}
