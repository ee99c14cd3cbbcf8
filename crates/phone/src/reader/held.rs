//! Pages that came out of order, and the clock on which all pages go to the keeper.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::Header;

use super::pull::Backlog;
use super::visit::Reading;
use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Source;

/// 19 MB by default, and over two hours. If a backlog takes longer, the oldest are read again.
const MAX_HELD_PAGES: usize = 4096;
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

#[derive(Default)]
pub(super) struct Held {
    /// Past the cursor. The keeper has previewed them, and gets them again in order.
    pages: BTreeMap<u64, (Source, VerifiedPage)>,
    pub(super) batch: Batch,
    /// A certified page did not extend the cursor. Until one does, pages are read only in order.
    pub(super) is_contradicted: bool,
    /// The version that the page before the cursor names.
    pub(super) passed: Option<u32>,
}

impl Held {
    /// The page after the newest that the phone has.
    pub(super) fn top(&self, reading: &Reading) -> u64 {
        (self.pages.last_key_value()).map_or(reading.next(), |(number, _)| number + 1)
    }

    /// The runs of pages that are missing below the top, oldest first.
    pub(super) fn gaps(&self, reading: &Reading) -> Vec<Range<u64>> {
        let mut next = reading.cursor.map_or(u64::MAX, |cursor| cursor.next.0);
        let gap = |number: &u64| std::mem::replace(&mut next, number + 1)..*number;
        let gaps = self
            .pages
            .keys()
            .filter(|_| reading.cursor.is_some())
            .map(gap);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// The nearest that it has before `page`.
    pub(super) fn before(&self, page: u64) -> Option<Header> {
        Some(*self.pages.range(..page).next_back()?.1.1.header())
    }

    /// The nearest that it has from `page` on.
    pub(super) fn from(&self, page: u64) -> Option<Header> {
        Some(*self.pages.range(page..).next()?.1.1.header())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Moves the cursor across the pages that now follow it. A failure names the source to blame.
    pub(super) fn release(&mut self, reading: &mut Reading) -> Result<(), (Source, Trouble)> {
        while let Some(cursor) = reading.cursor
            && (self.pages.first_key_value()).is_some_and(|(number, _)| *number <= cursor.next.0)
            && self.batch.has_room(reading)
            && let Some((_, (source, page))) = self.pages.pop_first()
        {
            self.batch.count(&page);
            (self.add(reading, source, page)).map_err(|trouble| (source, trouble))?;
        }
        Ok(())
    }

    fn pass(&mut self, reading: &mut Reading, page: VerifiedPage) -> Result<(), Trouble> {
        let Some(mut cursor) = reading.cursor else {
            return Ok(());
        };
        let extended = reading.extend(&mut cursor, page.link());
        self.is_contradicted = extended.is_err();
        match extended {
            Ok(()) => {
                (reading.cursor, self.passed) = (Some(cursor), Some(page.header().directory));
                if page.header().number.0 >= reading.needed_from {
                    reading.report(Report::Pages(vec![page]));
                }
                return Ok(());
            }
            Err(Trouble::Forked) => {
                reading.report(Report::Contradiction(page));
                // Pages that were read again may be of the other branch.
                reading.cursor = reading
                    .anchor
                    .filter(|it| it.next == cursor.next)
                    .or(reading.cursor);
            }
            Err(_) => {}
        }
        self.pages.clear();
        extended
    }
}

impl Backlog for Held {
    fn batch(&mut self) -> &mut Batch {
        &mut self.batch
    }

    fn edge(&self, reading: &Reading, first: u64) -> Option<Range<u64>> {
        let gap = self
            .gaps(reading)
            .into_iter()
            .find(|it| it.contains(&first));
        (first > reading.next() && first < self.top(reading))
            .then(|| first..gap.map_or(first + 1, |gap| gap.end))
    }

    fn skip_to(&mut self, reading: &mut Reading, oldest: &Header) -> Result<(), Trouble> {
        reading.skip_to(oldest)
    }

    fn add(
        &mut self,
        reading: &mut Reading,
        source: Source,
        page: VerifiedPage,
    ) -> Result<(), Trouble> {
        let number = page.header().number.0;
        if reading.cursor.is_some() && number == reading.next() {
            self.pages.remove(&number);
            return self.pass(reading, page);
        } else if number < reading.next() || self.is_contradicted {
            return Ok(());
        }
        let is_new = self.pages.insert(number, (source, page.clone())).is_none();
        // Pages before the keeper's cursor only fill its look-back. Their alerts may have been deleted.
        if is_new && reading.anchor.is_none_or(|it| it.next.0 <= number) {
            reading.report(Report::Preview(vec![page]));
        }
        if self.pages.len() > MAX_HELD_PAGES {
            self.pages.pop_first();
        }
        Ok(())
    }
}
