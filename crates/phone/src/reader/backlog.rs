//! Asking for a backlog in which some pages are read by subscription, each part in its own way.
//!
//! The newest part comes first, and the rest in order, so that the cursor moves and little has to be
//! held. Which pages are asked for depends only on the cursor and on what relays keep.

use std::ops::Range;

use lantern_protocol::feed::RECENT_PAGES;
use lantern_subscription::frames::MAX_FETCH_PAGES;

use super::backoff::Backoff;
use super::held::Held;
use super::paces::{Hint, Paces, may_name};
use super::pull::Pull;
use super::subscribed::{Claim, Claimant, Subscriber, URGENT_PAGES};
use super::visit::Reading;
use crate::consent::Way;
use crate::error::Trouble;
use crate::transport::{Head, Source};

/// How far past the cursor pages are asked for: 340 kB, which fills 10 Mbit/s over 270 ms.
const WINDOW_PAGES: u64 = 6 * MAX_FETCH_PAGES;
/// While the cursor gets no further, for pages that do not extend it or may not be skipped.
const RETRIES: Backoff = Backoff::new(6, 2000, 120_000);

pub(super) struct Mixed {
    pub paces: Paces,
    pub subscriber: Subscriber,
    pull: Pull,
    /// The first page that is said to be kept, until that page has shown whether it can be true.
    edge: Option<(u64, Claimant)>,
    retries: Backoff,
    /// Where the cursor stood at the last of those.
    stuck_at: u64,
}

impl Mixed {
    pub fn new(reading: &Reading) -> Self {
        Self {
            paces: Paces::new(reading),
            subscriber: Subscriber::new(reading),
            pull: Pull::default(),
            edge: None,
            retries: RETRIES,
            stuck_at: 0,
        }
    }

    /// Takes what has come, by subscription or whole.
    pub async fn listen(&mut self, reading: &mut Reading, held: &mut Held) {
        self.subscriber.listen(reading, held);
        let pulled = self.pull.next_page();
        match self.pull.read(reading, held).await {
            Ok(()) => {}
            Err((source, Trouble::NeedsDirectory(version)))
                if reading.directories.version(version).is_some() =>
            {
                let gaps = held.gaps(reading);
                let lacking = gaps
                    .iter()
                    .find(|gap| Some(gap.end) > pulled)
                    .map(|gap| gap.start);
                let page = lacking.unwrap_or(reading.next()).max(pulled.unwrap_or(0));
                self.heed(reading, held, Claim::Page(page, Hint { version, source }));
            }
            Err((source, trouble)) => {
                self.note_failure(reading);
                reading.blame(source, trouble);
            }
        }
        for claim in self.subscriber.take_claims() {
            self.heed(reading, held, claim);
        }
        self.edge.take_if(|(first, _)| *first <= reading.next());
        if let Some((first, claimant)) = self.edge
            && let Some(oldest) = held.from(first).filter(|it| it.number.0 == first)
        {
            self.edge = None;
            if let Err(trouble) = reading.skip_to(&oldest) {
                self.subscriber.distrust(reading, claimant, trouble);
                self.note_failure(reading);
            }
        }
        if let Err((source, trouble)) = held.release(reading) {
            self.subscriber.leave(reading, source, trouble);
        }
    }

    fn heed(&mut self, reading: &mut Reading, held: &Held, claim: Claim) {
        let mut leave = |reading: &mut Reading, liars: &[Source]| {
            (liars.iter()).for_each(|it| self.subscriber.leave(reading, *it, Trouble::WrongPage));
        };
        match claim {
            Claim::Newest(hint) if !self.paces.hint_newest(reading, hint) => {
                leave(reading, &[hint.source])
            }
            Claim::Page(page, hint) if !may_name(reading, held, page, hint.version) => {
                leave(reading, &[hint.source])
            }
            Claim::Page(page, hint) => {
                if let Some(other) = self.paces.hint_page(reading, page, hint) {
                    leave(reading, &[other, hint.source]);
                }
            }
            Claim::Pruned(first, claimant) if first >= held.top(reading) => {
                self.subscriber
                    .distrust(reading, claimant, Trouble::Withheld);
                self.note_failure(reading);
            }
            Claim::Pruned(first, claimant) if self.edge.is_none_or(|(edge, _)| edge < first) => {
                if self.edge.is_some() {
                    reading.widen_the_edge();
                }
                let next = held.top(reading);
                self.edge = Some((reading.past_the_edge(Head { first, next }), claimant));
            }
            _ => {}
        }
    }

    /// While new pages are read whole: asks for a mixed backlog, and shares for a layout that is coming.
    pub fn stand_by(&mut self, reading: &mut Reading, held: &mut Held, is_mixed: bool) {
        (self.subscriber).follow(reading, self.paces.of_newest(reading), held.top(reading));
        if is_mixed {
            return self.ask(reading, held);
        }
        self.pull.hang_up();
        self.subscriber.listen(reading, held);
        self.subscriber.ask(reading);
    }

    pub fn hang_up(&mut self) {
        self.subscriber.hang_up();
        self.pull.hang_up();
    }

    fn note_failure(&mut self, reading: &mut Reading) {
        self.stuck_at = reading.next();
        self.retries.note_try(reading);
    }

    /// Asks for the next parts of the backlog, and for whatever else the subscriptions want.
    pub fn ask(&mut self, reading: &mut Reading, held: &mut Held) {
        if reading.next() > self.stuck_at {
            self.retries.reset();
        }
        let (recent, oldest) = self.lacking(reading, held);
        if oldest.is_empty() {
            self.pull = Pull::default();
        } else if reading.clock.has_come(self.retries.at_ms) {
            for pages in recent {
                self.ask_for(reading, held, pages);
            }
            _ = oldest
                .into_iter()
                .all(|pages| self.ask_for(reading, held, pages));
        }
        self.subscriber.ask(reading);
    }

    /// The missing parts of the recent pages, newest first, and of those from the cursor on.
    fn lacking(&self, reading: &Reading, held: &Held) -> (Vec<Range<u64>>, Vec<Range<u64>>) {
        let (mut gaps, top) = (held.gaps(reading), held.top(reading));
        if held.is_contradicted {
            gaps.push(top..top + 1);
        } else if reading.cursor.is_some() && reading.way(self.paces.of_newest(reading)).is_none() {
            // No new page shows where the backlog ends.
            gaps.push(top..(top + 1).next_multiple_of(MAX_FETCH_PAGES));
        } else if let Some(newest) = reading.cursor.and(reading.newest) {
            // Pages that came during a contradiction were not held, and no later one may come to show that.
            gaps.push(top..newest.number.next().0);
        }
        let first = self.edge.map_or(reading.next(), |(first, _)| first);
        let [recent, urgent] =
            [RECENT_PAGES, URGENT_PAGES].map(|pages| top.saturating_sub(pages).max(first));
        let recent = [cut(&gaps, recent..urgent), cut(&gaps, urgent..top)].concat();
        let end = (first + WINDOW_PAGES) / MAX_FETCH_PAGES * MAX_FETCH_PAGES;
        (recent.into_iter().rev().collect(), cut(&gaps, first..end))
    }

    /// Returns whether later pages can be asked for beside these.
    fn ask_for(&mut self, reading: &mut Reading, held: &mut Held, pages: Range<u64>) -> bool {
        if (self.subscriber.fetches()).any(|it| it.start < pages.end && pages.start < it.end) {
            return true;
        }
        let version = self.paces.of_page(reading, held, pages.start);
        let way = reading.way(version);
        match way {
            Some(Way::Subscription) => self.subscriber.fetch(reading, version, pages),
            Some(Way::Whole) if self.pull.is_idle() && held.batch.has_room(reading) => {
                self.pull.ask_replica(reading, pages)
            }
            _ => return false,
        }
        if held.is_contradicted {
            self.note_failure(reading);
        }
        way == Some(Way::Subscription)
    }
}

/// The parts of `gaps` that are `within` those pages. All phones cut at the same places, so that a
/// replica can scan once for many.
fn cut(gaps: &[Range<u64>], within: Range<u64>) -> Vec<Range<u64>> {
    let mut parts = Vec::new();
    for gap in gaps {
        let (mut start, end) = (gap.start.max(within.start), gap.end.min(within.end));
        while start < end {
            let cut = (start + 1).next_multiple_of(MAX_FETCH_PAGES).min(end);
            parts.push(std::mem::replace(&mut start, cut)..cut);
        }
    }
    parts
}
