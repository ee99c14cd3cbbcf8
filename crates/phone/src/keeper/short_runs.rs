//! What keeps short runs from reading the same pages for ever.
//!
//! Pages ahead of the cursor are dropped with their run, and a run may be killed at any moment. So the stored
//! count is always what the next run needs if this one ends now. It follows the reader's reports and their
//! times alone, so no alert decides when it is written.

use lantern_protocol::PageNumber;

use crate::clock::Moment;
use crate::report::BacklogOrder;

/// After a run that was cut short, the cursor and the pages before it may be stored at any multiple of this.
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

    pub fn backlog_order(&self, is_level: bool) -> BacklogOrder {
        match self.stuck_runs {
            _ if is_level => BacklogOrder::Any,
            0 => BacklogOrder::Any,
            2.. if !self.has_moved => BacklogOrder::OldestFirst,
            _ => BacklogOrder::RecentFirst,
        }
    }

    /// The cursor has moved to `next`. Returns whether to store it.
    pub fn note_page(&mut self, next: PageNumber, is_level: bool, now: Moment) -> bool {
        self.has_moved = true;
        self.note_earlier_page(next, is_level, now)
    }

    /// The look-back has been read up to `next`. Returns whether to store it.
    pub fn note_earlier_page(&mut self, next: PageNumber, is_level: bool, now: Moment) -> bool {
        let (ends_block, now_ms) = (next.0.is_multiple_of(BLOCK_PAGES), now.uptime_ms);
        let is_due = self.stuck_runs > 0 && !is_level && ends_block && now_ms >= self.stores_ms;
        if is_due {
            self.stores_ms = now_ms + LEAST_GAP_MS.max(now_ms.saturating_sub(self.began_ms) / 4);
        }
        is_due
    }

    /// The count that should be stored now. `is_ahead` says that the keeper has pages past its cursor.
    pub fn count(&mut self, is_level: bool, is_ahead: bool) -> u8 {
        self.was_ahead |= is_ahead;
        let most = if self.has_lasted { 1 } else { 2 };
        match is_level {
            true => 0,
            false => most.min(self.stuck_runs + u8::from(self.was_ahead)),
        }
    }
}
