//! Reading old pages back for ever, so that damage is found while other copies are still good.

use std::ops::Range;

/// The first pass looks for what a crash left, and takes about five minutes for a day's pages.
const FIRST_PAGES_PER_TICK: u64 = 8;
/// Later ones take 36 minutes for a day's.
const PAGES_PER_TICK: u64 = 1;
/// Keeps a short archive from being read without a pause.
const PASS_EVERY_MS: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Scrub {
    /// This pass has yet to read the pages below this one.
    cursor: u64,
    passes: u64,
    next_pass_ms: u64,
    /// The version of the group for which the first pass was made.
    audited: u32,
    has_made_a_pass: bool,
}

impl Scrub {
    /// Starts again with a first pass, unless one has begun for this version of the group.
    pub fn audit(&mut self, version: u32) {
        if self.audited != version {
            *self = Self {
                audited: version,
                ..Self::default()
            };
        }
    }

    /// Whether every page has been read back since then.
    pub fn has_audited(&self, version: u32) -> bool {
        self.audited == version && self.has_made_a_pass
    }

    /// The pages to read at this tick. Each pass goes from the newest of `kept` to the oldest.
    pub fn due(&mut self, kept: Range<u64>, now_ms: u64) -> Range<u64> {
        if self.cursor <= kept.start && now_ms >= self.next_pass_ms {
            (self.cursor, self.next_pass_ms) = (kept.end, now_ms + PASS_EVERY_MS);
            self.passes += 1;
        }
        let step = if self.passes == 1 {
            FIRST_PAGES_PER_TICK
        } else {
            PAGES_PER_TICK
        };
        let end = self.cursor;
        self.cursor = end.saturating_sub(step).max(kept.start);
        self.has_made_a_pass |= self.cursor <= kept.start;
        self.cursor..end
    }
}
