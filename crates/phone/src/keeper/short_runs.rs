//! What keeps short runs from reading the same pages for ever.
//!
//! Pages ahead of the cursor are dropped with their run, and a run may be killed at any moment. So the stored
//! count is always what the next run needs if this one ends now. It follows the reader's reports and their
//! times alone, so no alert decides when it is written.

use super::state::State;
use crate::clock::Moment;
use crate::report::BacklogOrder;

/// After a run that was cut short, the cursor may be stored at any multiple of this.
const BLOCK_PAGES: u64 = 32;
/// It then waits for this long, or for a quarter of the run so far. More writes would wear the flash, and
/// give a kill more chances to show how fast the keeper is.
const LEAST_GAP_MS: u64 = 1000;

/// One run's part.
#[derive(Default)]
pub(super) struct Headway {
    /// The stored count when it began.
    stuck_runs: u8,
    began_ms: u64,
    stores_ms: u64,
    was_ahead: bool,
    has_moved: bool,
    /// The stored cursor has moved too.
    has_lasted: bool,
}

impl Headway {
    pub fn new(stuck_runs: u8, now: Moment) -> Self {
        Self {
            stuck_runs: stuck_runs.min(2),
            began_ms: now.uptime_ms,
            ..Self::default()
        }
    }

    pub fn note_checkpoint(&mut self) {
        self.has_lasted = self.has_moved;
    }
}

impl State {
    pub(super) fn backlog_order(&self) -> BacklogOrder {
        match self.run.headway.stuck_runs {
            _ if self.run.level => BacklogOrder::Any,
            0 => BacklogOrder::Any,
            2.. if !self.run.headway.has_moved => BacklogOrder::OldestFirst,
            _ => BacklogOrder::RecentFirst,
        }
    }

    /// The cursor has just passed a page.
    pub(super) fn note_headway(&mut self, now: Moment) {
        let ends_block = (self.next_page()).is_some_and(|it| it.0.is_multiple_of(BLOCK_PAGES));
        let (it, now_ms) = (&mut self.run.headway, now.uptime_ms);
        it.has_moved = true;
        if it.stuck_runs > 0 && !self.run.level && ends_block && now_ms >= it.stores_ms {
            it.stores_ms = now_ms + LEAST_GAP_MS.max(now_ms.saturating_sub(it.began_ms) / 4);
            self.checkpoint();
        }
    }

    pub(super) fn count_run(&mut self) {
        let it = &mut self.run.headway;
        it.was_ahead |= self.run.preview.newest().is_some();
        let count = match it.was_ahead {
            _ if self.run.level => 0,
            _ if it.has_lasted => 1.min(it.stuck_runs + u8::from(it.was_ahead)),
            true => 2.min(it.stuck_runs + 1),
            false => return,
        };
        self.unsaved |= std::mem::replace(&mut self.record.stuck_runs, count) != count;
    }
}
