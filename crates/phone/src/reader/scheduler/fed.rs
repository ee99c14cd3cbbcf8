//! Asking for a backlog that is all read whole. Feeds bring its newest part, and a replica the rest.

use std::ops::Range;

use lantern_protocol::feed::RECENT_PAGES;
use rand::RngExt;

use crate::consent::Way;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::paces::Hint;
use crate::reader::progress::Progress;
use crate::reader::pull::Pull;
use crate::reader::reading::Reading;
use crate::reader::time::by_pages::ByPages;
use crate::reader::whole::{News, Prospect, Whole};

/// What a feed that brings new pages gets for each page of the backlog. When many phones return
/// together, their first pages leave no room for any.
const WITHHELD_MS: Range<u64> = 30_000..60_000;
/// How long a backlog waits for a link that cannot keep up, before it shares that with new pages.
/// A crowd of returning phones has passed by then.
const STARVED_MS: u64 = 300_000;
/// For feeds that are opened only to ask for another part of the backlog.
const RENEWALS: Backoff = Backoff::new(2, 2000, 30_000);

pub(super) struct Fed {
    pub whole: Whole,
    pull: Pull,
    /// Behind a cache, for the pages at the cursor while `pull` is on newer ones.
    cursor_pull: Option<Box<Pull>>,
    renewals: Backoff,
    /// Drawn from [`WITHHELD_MS`].
    withheld_ms: u64,
    /// When the present backlog first had to wait for new pages that were late.
    starved_ms: Option<u64>,
}

impl Fed {
    pub fn new(reading: &mut Reading) -> Self {
        Self {
            whole: Whole::new(reading),
            pull: Pull::default(),
            cursor_pull: None,
            renewals: RENEWALS,
            withheld_ms: reading.rng.random_range(WITHHELD_MS),
            starved_ms: None,
        }
    }

    /// Takes what has come. Returns the versions of a feed's page and of a pulled one that are not to be read whole.
    pub async fn listen(
        &mut self,
        reading: &mut Reading,
        progress: &mut Progress,
        time: &mut ByPages,
    ) -> (Option<(u64, Hint)>, Option<Hint>) {
        let (mut other_pace, mut pulled) = (None, None);
        for news in self.whole.listen(reading, progress, time).await {
            match news {
                News::Answered { at_ms } => self.pull.note_progress(at_ms),
                News::BroughtBacklog { at_ms } => self.pull.note_page(at_ms),
                News::OtherPace(page, hint) => other_pace = Some((page, hint)),
            }
        }
        self.release(reading, progress);
        for pull in std::iter::once(&mut self.pull).chain(self.cursor_pull.as_deref_mut()) {
            match pull.read(reading, progress).await {
                Ok(()) => {}
                Err((source, Trouble::NeedsDirectory(version)))
                    if reading.way(version) != Some(Way::Whole) =>
                {
                    pulled = Some(Hint { version, source })
                }
                Err((source, trouble)) => reading.blame(source, trouble),
            }
        }
        self.release(reading, progress);
        (other_pace, pulled)
    }

    /// Moves the cursor as far as it can go.
    pub fn release(&mut self, reading: &mut Reading, progress: &mut Progress) {
        let was_contradicted = progress.is_contradicted();
        if let Err((source, trouble)) = progress.release(reading) {
            self.whole.suspect_repair(source);
            reading.blame(source, trouble);
        }
        // The pages that were dropped would not come again.
        if progress.is_contradicted() && (!was_contradicted || !self.pull.is_idle()) {
            self.whole.close_feeds(reading);
            self.pull.hang_up();
            self.cursor_pull = None;
        }
    }

    /// While another part asks for the backlog.
    pub fn stand_by(&mut self) {
        self.pull.hang_up();
        self.cursor_pull = None;
    }

    pub fn ask(&mut self, reading: &mut Reading, progress: &mut Progress) {
        if self.pull.is_idle() {
            self.ask_for_newest(reading, progress);
        }
        self.ask_at_cursor(reading, progress);
    }

    fn ask_for_newest(&mut self, reading: &mut Reading, progress: &mut Progress) {
        let (gaps, top, now_ms) = (progress.gaps(), progress.top(), reading.now_ms());
        let Some((oldest, newest)) = gaps.first().zip(gaps.last()) else {
            (self.pull, self.renewals, self.starved_ms) = (Pull::default(), RENEWALS, None);
            return self.pull.note_progress(now_ms);
        };
        if progress.is_oldest_first() {
            if progress.batch.has_room(reading) {
                self.pull.ask_replica(reading, oldest.clone());
            }
            return;
        }
        let is_on_its_way = self.cursor_pull.as_ref().is_some_and(|it| !it.is_idle())
            && newest.end <= top.saturating_sub(RECENT_PAGES).max(oldest.start + 1);
        match self.whole.prospect(reading, newest, top) {
            // If that lasts, old alerts must get their part of the link.
            Prospect::NoRoom { is_thin } => {
                self.pull.note_progress(now_ms);
                let since_ms = *self.starved_ms.get_or_insert(now_ms);
                if is_thin && !self.whole.owes(oldest.start, top) && now_ms >= since_ms + STARVED_MS
                {
                    self.pull.ask_for_oldest(reading, oldest, top);
                }
            }
            Prospect::Owed => {
                self.pull.hang_up();
                let least_ms = self.withheld_ms * u64::from(newest.end - newest.start > 1);
                if self.pull.has_timed_out(reading, 0, least_ms) {
                    self.whole.move_on(reading, progress);
                }
            }
            Prospect::FromNewFeed(source) => {
                self.pull.hang_up();
                if reading.clock.has_come(self.renewals.at_ms) {
                    self.whole.renew(reading, progress, source);
                    self.renewals.note_try(reading);
                }
            }
            Prospect::None if !is_on_its_way && progress.batch.has_room(reading) => {
                self.pull.ask(reading, &gaps, top)
            }
            Prospect::None | Prospect::Unsettled => {}
        }
    }

    /// A cache takes a round trip for each page, and a run's end drops those that are ahead of the
    /// cursor. So short runs would read the newest part again and again, and never the rest.
    fn ask_at_cursor(&mut self, reading: &mut Reading, progress: &Progress) {
        if !reading.setup.cached || self.cursor_pull.as_ref().is_some_and(|it| !it.is_idle()) {
            return;
        }
        let oldest = progress.gaps().first().map(|gap| gap.start);
        match oldest.filter(|page| self.pull.is_ahead_of(*page) && !reading.is_overdue()) {
            Some(page) => {
                let top = progress.top();
                (self.cursor_pull.get_or_insert_default()).ask_for(reading, page..page + 1, top);
            }
            None => self.cursor_pull = None,
        }
    }
}
