//! Reading old pages back for ever, so that damage is found while other copies are still good.

use std::ops::Range;

/// The first pass looks for what a crash left, and takes about five minutes for a day's pages.
const FIRST_PAGES_PER_TICK: u64 = 8;
/// Later ones take 36 minutes for a day's.
const PAGES_PER_TICK: u64 = 1;
/// A round counts as one page for every so many bytes, so the light pace's take longer and cost the same.
const PAGE_BYTES: usize = 32 << 10;
/// Keeps a short archive from being read without a pause.
const PASS_EVERY_MS: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Scrub {
    /// This pass has yet to read the pages below this one.
    cursor: u64,
    passes: u64,
    /// Pages that have been read and that later ticks must pay for.
    owed: u64,
    /// What each of the last rounds counted for.
    weight: u64,
    /// How many rounds are being read.
    reading: u64,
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
                reading: self.reading,
                ..Self::default()
            };
        }
    }

    /// Whether every page has been read back since then.
    pub fn has_audited(&self, version: u32) -> bool {
        self.audited == version && self.has_made_a_pass
    }

    /// The rounds to read now. Each pass goes from the newest of `kept` to the oldest.
    pub fn tick(&mut self, kept: Range<u64>, now_ms: u64) -> Option<Range<u64>> {
        (self.reading == 0).then_some(())?;
        self.has_made_a_pass |= self.passes > 0 && self.cursor <= kept.start;
        if self.cursor <= kept.start && now_ms >= self.next_pass_ms {
            (self.cursor, self.next_pass_ms) = (kept.end, now_ms + PASS_EVERY_MS);
            self.passes += 1;
        }
        let step = match self.passes {
            1 => FIRST_PAGES_PER_TICK,
            _ => PAGES_PER_TICK,
        };
        self.owed = self.owed.saturating_sub(step);
        let affordable = step.saturating_sub(self.owed).div_ceil(self.weight.max(1));
        self.reading = affordable.min(self.cursor.saturating_sub(kept.start));
        self.cursor -= self.reading;
        (self.reading > 0).then_some(self.cursor..self.cursor + self.reading)
    }

    /// Those rounds have been read, and the largest had these bytes.
    pub fn note_read(&mut self, bytes: usize) {
        self.weight = (bytes / PAGE_BYTES).max(1) as u64;
        self.owed += self.weight * std::mem::take(&mut self.reading);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_rounds_are_read_at_the_same_bytes_a_second() {
        for (round_bytes, rounds) in [(200, 8000), (27_000, 8000), (660_000, 400)] {
            let (mut scrub, mut read) = (Scrub::default(), Vec::new());
            for tick in 0..1000 {
                if let Some(numbers) = scrub.tick(0..10_000, tick * 50) {
                    read.extend(numbers.rev());
                    scrub.note_read(round_bytes);
                }
            }
            assert!(read.into_iter().eq((10_000 - rounds..10_000).rev()));
        }
    }
}
