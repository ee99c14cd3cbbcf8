//! The clock on which pages go to the keeper.

use super::reading::Reading;
use crate::chain::VerifiedPage;

/// Pages move in batches on a clock, far slower than a phone can scan them. If they came as fast as
/// the keeper took them, the time of a request would tell what the last batch held.
const BATCH_EVERY_MS: u64 = 100;
/// At the default pace, as many as a relay puts in one answer.
pub(super) const BATCH_PAGES: u64 = 56;
/// A page that came by subscription has few columns, so this many count as one.
const PARTS_OF_A_PAGE: u64 = 8;

#[derive(Default)]
pub(super) struct Batch {
    ends_ms: u64,
    parts: u64,
}

impl Batch {
    /// Whether the present batch has room for one more frame.
    pub fn has_room(&mut self, reading: &Reading) -> bool {
        if reading.now_ms() >= self.ends_ms {
            (self.ends_ms, self.parts) = (reading.now_ms() + BATCH_EVERY_MS, 0);
        }
        self.parts < BATCH_PAGES * PARTS_OF_A_PAGE || reading.clock.has_come(self.ends_ms)
    }

    pub fn count_frame(&mut self) {
        self.parts += PARTS_OF_A_PAGE;
    }

    pub fn count(&mut self, page: &VerifiedPage) {
        self.parts += page.whole().map_or(1, |_| PARTS_OF_A_PAGE);
    }
}
