//! Reading passed pages again after an upgrade, while the phone has nothing else to read.
//!
//! It has its own place and connection, and blames no source. So however slow it is, and whatever
//! refuses it, the cursor goes on as on any other phone.

use std::ops::Range;

use lantern_protocol::Header;

use super::backoff::Backoff;
use super::batch::Batch;
use super::edge::Proof;
use super::progress::Progress;
use super::pull::{Pull, Sink};
use super::reading::Reading;
use crate::chain::VerifiedPage;
use crate::consent::Way;
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Source;

/// What the search gets of a run or a wake-up that would otherwise end as soon as the phone is level.
const SHARE_MS: u64 = 5000;
/// Two replicas may be down.
const RETRIES: Backoff = Backoff::new(2, 2000, 600_000);

pub(super) struct Search {
    pull: Pull,
    pages: Pages,
    /// Each takes it to the next replica.
    failures: usize,
    retries: Backoff,
    /// When the phone was first level.
    began_ms: Option<u64>,
}

/// They go straight to the keeper.
struct Pages {
    unsearched: Range<u64>,
    cursor: u64,
    batch: Batch,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outcome {
    /// The run should wait for it.
    Busy,
    Paused,
    Ended,
}

impl Search {
    pub fn new(unsearched: Range<u64>) -> Self {
        Self {
            pull: Pull::default(),
            pages: Pages {
                unsearched,
                cursor: 0,
                batch: Batch::default(),
            },
            failures: 0,
            retries: RETRIES,
            began_ms: None,
        }
    }

    /// Hangs up, and gives it a new share of time.
    pub fn restart(&mut self) {
        *self = Self::new(self.pages.unsearched.clone());
    }

    /// Takes what has come, and asks for more.
    pub async fn go_on(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        is_level: bool,
    ) -> Outcome {
        self.pages.cursor = progress.next();
        let is_late = !reading.timetable.has_told() || reading.is_overdue();
        if progress.is_ahead() || is_late || !(is_level || self.began_ms.is_some()) {
            self.pull.hang_up();
            return Outcome::Paused;
        }
        let began_ms = *self.began_ms.get_or_insert(reading.now_ms());
        let before = self.pages.left().start;
        let outcome = self.pull.read(reading, &mut self.pages).await;
        let left = self.pages.left();
        // No record from before the upgrade has its text at the light pace.
        let is_light = |version| reading.way(version) == Some(Way::Subscription);
        if left.is_empty()
            || matches!(outcome, Err((_, Trouble::NeedsDirectory(it))) if is_light(it))
        {
            reading.report(Report::SearchEnded);
            return Outcome::Ended;
        } else if left.start > before {
            self.retries.reset();
        }
        if outcome.is_err() {
            self.failures += 1;
            self.retries.note_try(reading);
        }
        if !reading.clock.has_come(self.retries.at_ms) {
            return Outcome::Paused;
        }
        if self.pull.is_idle() && self.pages.batch.has_room(reading) {
            let replicas = reading.replicas();
            let source = replicas[self.failures % replicas.len()];
            self.pull.ask_of(reading, source, left);
        }
        match reading.clock.has_come(began_ms + SHARE_MS) {
            true => Outcome::Paused,
            false => Outcome::Busy,
        }
    }
}

impl Pages {
    /// The pass in order deals with those from the cursor on.
    fn left(&self) -> Range<u64> {
        self.unsearched.start..self.unsearched.end.min(self.cursor)
    }
}

impl Sink for Pages {
    fn batch(&mut self) -> &mut Batch {
        &mut self.batch
    }

    fn edge(&self, first: u64) -> Option<Range<u64>> {
        let left = self.left();
        (first > left.start).then(|| first..left.end.max(first.saturating_add(1)))
    }

    fn skip_to(&mut self, reading: &mut Reading, oldest: &Header) -> Result<(), Trouble> {
        if reading.prove_pruned_before(oldest, []) != Proof::Holds {
            return Err(Trouble::Withheld);
        }
        let left = self.left();
        let pruned = left.start..left.end.min(oldest.number.0);
        if !pruned.is_empty() {
            reading.report(Report::SearchSkipped(pruned));
        }
        Ok(())
    }

    fn add(&mut self, reading: &mut Reading, _: Source, page: VerifiedPage) -> Result<(), Trouble> {
        self.unsearched.start = page.header().number.next().0;
        reading.report(Report::Searched(page));
        Ok(())
    }
}
