//! Reading passed pages again after an upgrade, while the phone has nothing else to read.
//!
//! It has its own place and connection, and blames no source. So however slow it is, and whatever
//! refuses it, the cursor goes on as on any other phone.

use std::ops::Range;

use lantern_protocol::Header;

use super::backoff::Backoff;
use super::held::Batch;
use super::pull::{Backlog, Pull};
use super::visit::Reading;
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

/// They go straight to the keeper, and [`Reading::unsearched`] says which are left.
#[derive(Default)]
struct Pages(Batch);

impl Search {
    pub fn new() -> Self {
        Self {
            pull: Pull::default(),
            pages: Pages::default(),
            failures: 0,
            retries: RETRIES,
            began_ms: None,
        }
    }

    /// Takes what has come, and asks for more. Returns whether the run should wait for it.
    pub async fn go_on(&mut self, reading: &mut Reading, is_level: bool, has_gaps: bool) -> bool {
        let is_late = !reading.timetable.has_told() || reading.is_overdue();
        if has_gaps || is_late || !(is_level || self.began_ms.is_some()) {
            self.pull.hang_up();
            return false;
        }
        let began_ms = *self.began_ms.get_or_insert(reading.now_ms());
        let before = left(reading).start;
        let outcome = self.pull.read(reading, &mut self.pages).await;
        let left = left(reading);
        // No record from before the upgrade has its text at the light pace.
        let is_light = |version| reading.way(version) == Some(Way::Subscription);
        if left.is_empty()
            || matches!(outcome, Err((_, Trouble::NeedsDirectory(it))) if is_light(it))
        {
            reading.unsearched = None;
            reading.report(Report::SearchEnded);
            return false;
        } else if left.start > before {
            self.retries.reset();
        }
        if outcome.is_err() {
            self.failures += 1;
            self.retries.note_try(reading);
        }
        if !reading.clock.has_come(self.retries.at_ms) {
            return false;
        }
        if self.pull.is_idle() && self.pages.0.has_room(reading) {
            let replicas = reading.replicas();
            let source = replicas[self.failures % replicas.len()];
            self.pull.ask_of(reading, source, left);
        }
        !reading.clock.has_come(began_ms + SHARE_MS)
    }
}

/// The pass in order deals with those from the cursor on.
fn left(reading: &Reading) -> Range<u64> {
    let pages = reading.unsearched.clone().unwrap_or_default();
    pages.start..pages.end.min(reading.next())
}

impl Backlog for Pages {
    fn batch(&mut self) -> &mut Batch {
        &mut self.0
    }

    fn edge(&self, reading: &Reading, first: u64) -> Option<Range<u64>> {
        let left = left(reading);
        (first > left.start).then(|| first..left.end.max(first.saturating_add(1)))
    }

    fn skip_to(&mut self, reading: &mut Reading, oldest: &Header) -> Result<(), Trouble> {
        reading.check_pruned_before(oldest)?;
        let left = left(reading);
        let pruned = left.start..left.end.min(oldest.number.0);
        if !pruned.is_empty() {
            reading.report(Report::SearchSkipped(pruned));
        }
        Ok(())
    }

    fn add(&mut self, reading: &mut Reading, _: Source, page: VerifiedPage) -> Result<(), Trouble> {
        if let Some(pages) = &mut reading.unsearched {
            pages.start = page.header().number.next().0;
        }
        reading.report(Report::Searched(page));
        Ok(())
    }
}
