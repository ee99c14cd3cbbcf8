//! Asking for a backlog in which some pages are read by subscription, each part in its own way.
//!
//! The newest part comes first, and the rest in order, so that the cursor moves and little has to be
//! held. Encrypted answers all come newest first, since replicas can then prepare them once for all who
//! return together, unless the last run ended in its backlog. Which pages are asked for depends only on that, on the
//! cursor and on what relays keep.

mod stopgap;

use std::ops::Range;

use lantern_protocol::feed::{RECENT_PAGES, SPAN_PAGES};
use lantern_subscription::encrypted::timetable;
use lantern_subscription::frames::MAX_FETCH_PAGES;

use super::skips::{Skips, Step, Teller};
use super::unplanned::Unplanned;
use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::edge::Edge;
use crate::reader::paces::{Hint, Paces, layout, may_name};
use crate::reader::progress::{MAX_HELD_ANSWERS, Progress};
use crate::reader::pull::Pull;
use crate::reader::reading::Reading;
use crate::reader::subscribed::{Claim, Subscriber, URGENT_PAGES};
use crate::reader::time::by_dates::ByDates;
use crate::transport::Head;
use stopgap::Stopgap;

/// How far past the cursor pages are asked for: 340 kB, which fills 10 Mbit/s over 270 ms.
const WINDOW_PAGES: u64 = 6 * MAX_FETCH_PAGES;
/// The same at first, after runs that were too short to move the cursor. It grows with the pages that pass.
/// A page counts only once every subscription has brought it, so none may run far ahead.
const FIRST_WINDOW_PAGES: u64 = 8;
/// How far past the cursor encrypted answers are asked for. The rest of what can be held is for new pages.
const REACH_PAGES: u64 = MAX_HELD_ANSWERS as u64 * 3 / 4;
/// The fetches of them that are out at once. A replica answers each on another core.
const ENCRYPTED_FETCHES: usize = 8;
/// While the cursor gets no further, for pages that do not extend it or may not be skipped.
const RETRIES: Backoff = Backoff::new(6, 2000, 120_000);

pub(super) struct Mixed {
    pub paces: Paces,
    pub subscriber: Subscriber,
    pub time: ByDates,
    /// Those that came while all pages were read whole wait here.
    claims: Vec<Claim>,
    pull: Pull,
    stopgap: Box<Stopgap>,
    skips: Box<Skips>,
    /// The page whose header they need.
    surveys: Option<u64>,
    unplanned: Unplanned,
    retries: Backoff,
    /// Where the cursor stood at the last of those.
    stuck_at: u64,
}

impl Mixed {
    pub fn new(reading: &Reading, progress: &Progress) -> Self {
        Self {
            paces: Paces::new(reading, progress),
            subscriber: Subscriber::new(),
            time: ByDates::new(reading),
            claims: Vec::new(),
            pull: Pull::default(),
            stopgap: Box::default(),
            skips: Box::default(),
            surveys: None,
            unplanned: Unplanned::default(),
            retries: RETRIES,
            stuck_at: 0,
        }
    }

    /// Takes what has come, by subscription or whole.
    pub async fn listen(&mut self, reading: &mut Reading, progress: &mut Progress) {
        self.claims
            .extend(self.subscriber.listen(reading, progress, &self.time));
        match self.pull.read(reading, progress).await {
            Ok(()) => {}
            Err((source, Trouble::NeedsDirectory(version)))
                if reading.directories.version(version).is_some() =>
            {
                if self.pull.awaits_edge() {
                    self.skips.hear_edge(self.pull.awaited(), source);
                }
                let claim = Claim::Page(self.pull.awaited(), Hint { version, source });
                self.heed(reading, progress, claim);
            }
            Err((source, trouble)) => {
                self.note_failure(reading, progress);
                reading.blame(source, trouble);
            }
        }
        for claim in std::mem::take(&mut self.claims) {
            self.heed(reading, progress, claim);
        }
        if !self.skips.survey.is_idle()
            && let Err((source, trouble)) = Box::pin(self.skips.survey.listen(reading)).await
        {
            self.note_failure(reading, progress);
            reading.blame(source, trouble);
        }
        if !self.unplanned.is_idle() {
            Box::pin(self.unplanned.listen(reading, progress)).await;
        }
        if !self.stopgap.is_idle() {
            Box::pin(self.stopgap.listen(reading, progress)).await;
        }
        self.surveys = self.move_cursor(reading, progress);
    }

    /// Returns whether new pages are now taken to name that version.
    pub fn hint_newest(&mut self, reading: &mut Reading, page: u64, hint: Hint) -> bool {
        let belied = self.paces.belied_by(reading, hint);
        let is_followed = self.paces.hint_newest(reading, hint);
        if !is_followed {
            self.unplanned.suspect(reading, page, hint);
        } else if let Some(source) = belied {
            self.subscriber.leave(reading, source, Trouble::Stale);
        }
        is_followed
    }

    /// Whether the backlog takes more than whole reads.
    pub fn is_needed(&self, reading: &Reading, progress: &Progress) -> bool {
        self.paces.is_mixed(reading, progress)
            || self.skips.edge.is_some()
            || progress.has_claimed_edge()
            || !self.unplanned.is_idle()
    }

    /// As far as it can go. Returns a page whose header may take it further.
    fn move_cursor(&mut self, reading: &mut Reading, progress: &mut Progress) -> Option<u64> {
        loop {
            if let Err((source, trouble)) = progress.release(reading) {
                self.subscriber.leave(reading, source, trouble);
            }
            match self.skips.step(reading, progress, &self.paces) {
                Step::Again => continue,
                Step::Survey(page) => return Some(page),
                Step::Rest => {}
                Step::Readable(hint) => {
                    if let Some(liar) =
                        self.paces
                            .hint_page(reading, progress, progress.next(), hint)
                    {
                        self.subscriber.leave(reading, liar, Trouble::WrongPage);
                    }
                }
                Step::Withheld(teller) => {
                    // A false claim must not make true pages count as gone.
                    reading.edge = Edge::default();
                    let trouble = reading.withheld();
                    match teller {
                        Teller::Asked(source) => reading.blame(source, trouble),
                        Teller::Subscribed(it) => self.subscriber.distrust(reading, it, trouble),
                    }
                    self.pull.hang_up();
                    self.note_failure(reading, progress);
                }
            }
            return None;
        }
    }

    fn heed(&mut self, reading: &mut Reading, progress: &Progress, claim: Claim) {
        match claim {
            // An honest front may lag, or have met two changes in a row.
            Claim::Newest(page, hint) if !self.hint_newest(reading, page, hint) => {
                self.subscriber.leave(reading, hint.source, Trouble::Stale)
            }
            Claim::Page(page, hint) if !may_name(reading, progress, page, hint.version) => self
                .subscriber
                .leave(reading, hint.source, Trouble::WrongPage),
            Claim::Page(page, hint) => {
                if let Some(other) = self.paces.hint_page(reading, progress, page, hint) {
                    for liar in [other, hint.source] {
                        self.subscriber.leave(reading, liar, Trouble::WrongPage);
                    }
                }
            }
            Claim::Pruned(first, claimant) if first >= progress.top() => {
                self.subscriber
                    .distrust(reading, claimant, reading.withheld());
                self.note_failure(reading, progress);
            }
            Claim::Pruned(first, claimant)
                if self.skips.edge.is_none_or(|(edge, _)| edge < first) =>
            {
                if self.skips.edge.is_some() {
                    reading.edge.widen();
                }
                let next = progress.top();
                let first = reading.edge.first_to_ask(Head { first, next });
                self.skips.edge = Some((first, Teller::Subscribed(claimant)));
            }
            _ => {}
        }
    }

    /// While new pages are read whole: asks for a mixed backlog, and shares for a layout that is coming.
    pub fn stand_by(&mut self, reading: &mut Reading, progress: &mut Progress, is_mixed: bool) {
        (self.subscriber).follow(reading, self.paces.of_newest(reading), progress.top());
        if is_mixed {
            return self.ask(reading, progress);
        }
        self.pull.hang_up();
        self.skips.survey.hang_up();
        self.claims
            .extend(self.subscriber.listen(reading, progress, &self.time));
        self.subscriber.ask(reading, &mut self.time);
    }

    pub fn hang_up(&mut self, reading: &mut Reading) {
        self.subscriber.hang_up(reading);
        *self.stopgap = Stopgap::default();
        self.skips.survey.hang_up();
        self.pull.hang_up();
    }

    fn note_failure(&mut self, reading: &mut Reading, progress: &Progress) {
        self.stuck_at = progress.next();
        self.retries.note_try(reading);
    }

    /// Asks for the next parts of the backlog, and for whatever else the subscriptions want.
    pub fn ask(&mut self, reading: &mut Reading, progress: &mut Progress) {
        if progress.next() > self.stuck_at {
            self.retries.reset();
        }
        match self.surveys {
            Some(page) if reading.clock.has_come(self.retries.at_ms) => {
                self.skips.survey.ask(reading, page)
            }
            Some(_) => {}
            None => self.skips.survey.hang_up(),
        }
        self.stopgap.ask(reading, progress, &mut self.subscriber);
        let (recent, oldest) = self.lacking(reading, progress);
        if oldest.is_empty() {
            self.pull = Pull::default();
        } else if reading.clock.has_come(self.retries.at_ms) {
            for pages in recent {
                self.ask_for(reading, progress, pages);
            }
            _ = oldest
                .into_iter()
                .all(|pages| self.ask_for(reading, progress, pages));
        }
        self.subscriber.ask(reading, &mut self.time);
    }

    /// The missing parts of the recent pages, newest first, and of those from the cursor on.
    fn lacking(
        &self,
        reading: &Reading,
        progress: &Progress,
    ) -> (Vec<Range<u64>>, Vec<Range<u64>>) {
        let (mut gaps, top) = (progress.gaps(), progress.top());
        if progress.is_contradicted() {
            gaps.push(top..top + 1);
        } else if progress.is_placed() && reading.way(self.paces.of_newest(reading)).is_none() {
            // No new page shows where the backlog ends.
            gaps.push(top..(top + 1).next_multiple_of(MAX_FETCH_PAGES));
        } else if let Some(newest) = reading.newest().filter(|_| progress.is_placed()) {
            // Pages that came during a contradiction were not held, and no later one may come to show that.
            gaps.push(top..newest.number.next().0);
        }
        let first = self.skips.edge.map_or(progress.next(), |(first, _)| first);
        let full = (first + WINDOW_PAGES) / MAX_FETCH_PAGES * MAX_FETCH_PAGES;
        let (recent_pages, end) = match progress.is_oldest_first() {
            true => (
                SPAN_PAGES,
                full.min(first + FIRST_WINDOW_PAGES.max(progress.count())),
            ),
            false => (RECENT_PAGES, full),
        };
        let [recent, urgent] = [recent_pages, recent_pages.min(URGENT_PAGES)]
            .map(|pages| top.saturating_sub(pages).max(first));
        let recent = [cut(&gaps, recent..urgent), cut(&gaps, urgent..top)].concat();
        let rest = match self.goes_backwards(reading, progress, first) {
            true => {
                let reach = (first + REACH_PAGES) / MAX_FETCH_PAGES * MAX_FETCH_PAGES;
                let mut parts = Vec::from_iter(cut(&gaps, first..reach).into_iter().rev());
                if self.subscriber.is_in_a_crowd() {
                    let (bucket, unix_ms) = (reading.setup.bucket, reading.federation_ms());
                    parts.sort_by_key(|it| timetable::place_in_turn(bucket, it.start, unix_ms));
                }
                parts.truncate(ENCRYPTED_FETCHES);
                parts
            }
            false => cut(&gaps, first..end),
        };
        (recent.into_iter().rev().collect(), rest)
    }

    /// Only in order do pages show where a layout ends, so the backlog must be thought to have one.
    fn goes_backwards(&self, reading: &Reading, progress: &Progress, first: u64) -> bool {
        if !progress.is_ahead() || !progress.may_go_backwards() {
            return false;
        }
        let oldest = self.paces.of_page(reading, progress, first);
        (oldest..=self.paces.of_newest(reading)).all(|it| {
            reading.way(it) == Some(Way::Encrypted)
                && layout(reading, it) == layout(reading, oldest)
        })
    }

    /// Returns whether later pages can be asked for beside these.
    fn ask_for(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        pages: Range<u64>,
    ) -> bool {
        if (self.subscriber.fetches()).any(|it| it.start < pages.end && pages.start < it.end) {
            return true;
        }
        let version = self.paces.of_page(reading, progress, pages.start);
        let way = reading.way(version);
        match way {
            Some(way) if way.is_subscribed() => self.subscriber.fetch(reading, version, pages),
            Some(Way::Whole) if self.pull.is_idle() && progress.batch.has_room(reading) => {
                self.pull.ask_replica(reading, pages)
            }
            _ => return false,
        }
        if progress.is_contradicted() {
            self.note_failure(reading, progress);
        }
        way.is_some_and(Way::is_subscribed)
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
