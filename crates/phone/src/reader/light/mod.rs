//! Light reads: digests, and then a fixed number of columns from two replicas, on a fixed clock.
//!
//! [`Wanted`] is the one thing that the reader takes from the keeper, and it only picks which bit
//! differs between two random queries. Everything else follows from public events:
//!
//! - a query goes a fixed time after its digests, whether or not the keeper has answered;
//! - a fetch that nothing wants takes a random column, and is verified just the same;
//! - a wrong answer fails verification whichever column was chosen, and the tick is then made afresh;
//! - a column that repeats another's salt is read in the open by every phone, so that copies cannot
//!   use up the fetches of the one member whose tag they carry.
//!
//! Nothing moves on until a whole tick has succeeded, so failures cost no column.

mod rate;
mod reach;
mod tick;

use std::sync::Arc;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::PageNumber;
use lantern_protocol::light::{MAX_RUN_PAGES, Seed};
use parking_lot::Mutex;
use rand::RngExt;

use super::{Head, Reader, Source, Transport};
use crate::Trouble;
use crate::chain::Cursor;
pub use rate::Light;
use reach::Reach;
pub(crate) use tick::read_reply;

/// A phone further behind than this follows the newest pages too while it catches up.
const PREVIEW_BEYOND_PAGES: u64 = 12 * MAX_RUN_PAGES;
/// What a replica gets for an answer. A tick and two silent replicas fit in the promised 10 s.
const ANSWER_MS: u64 = 2000;
/// If more sources than this in a row have no recent page, the shard has none. The phone then changes
/// no faster than it would for silent ones, since each change costs two handshakes.
const SUSPECTS: usize = 2;
/// Room in a run for pages that came sooner than expected.
const SPARE_PAGES: u64 = 3;

/// A phone that is far behind reads in two places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    InOrder,
    Preview,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ColumnId {
    pub page: PageNumber,
    pub index: usize,
}

/// The columns that the keeper would like next, in order, for each lane.
pub(crate) type Wanted = Arc<Mutex<[Vec<ColumnId>; 2]>>;

/// The reader's progress, which outlasts a visit.
#[derive(Default)]
pub(super) struct Progress {
    reach: [Reach; 2],
    /// The stored cursor, which the digests before it must lead up to.
    anchor: Option<Cursor>,
    next_tick_ms: u64,
    /// The one that the source used last.
    seed: Option<Seed>,
}

/// What a tick asks its source for. All of it is public.
struct Plan {
    lane: Lane,
    from: Cursor,
    pages: u64,
    fetches: u8,
    back_pages: usize,
}

/// A failure, and the sources to leave for it.
struct Blame(Vec<(Source, Trouble)>);

impl<T: Transport> Reader<'_, T> {
    /// One visit. `Ok` means that any failure has been dealt with.
    pub(super) fn read_light(&mut self, light: Light) -> Result<(), Trouble> {
        let head = self.find_start(light)?;
        self.light.reach.iter_mut().for_each(Reach::begin_visit);
        let (mut more, mut hurried) = (false, false);
        loop {
            let far_behind = head.next.saturating_sub(self.next()) > PREVIEW_BEYOND_PAGES;
            let previewing = far_behind && self.transport.now_ms() >= self.light.next_tick_ms;
            let lane = if previewing {
                Lane::Preview
            } else {
                Lane::InOrder
            };
            let plan = self.plan(lane, light, head, more);
            let digests = self.follow(&plan)?;
            let (pages, current) = (digests.new as u64, digests.current);
            if let Err(Blame(sources)) = self.finish_tick(&plan, digests) {
                sources
                    .into_iter()
                    .for_each(|(source, trouble)| self.leave(source, trouble));
                return Ok(());
            }
            more = !previewing && pages == plan.pages;
            if more {
                continue;
            }
            if !current || self.is_overdue() || (!previewing && self.next() < head.next) {
                if self.patience.failures() >= SUSPECTS {
                    (self.transport).sleep_until(self.transport.now_ms() + ANSWER_MS);
                }
                return Err(Trouble::Stale);
            }
            self.report_if_level();
            // The last source may have cost most of a tick, with an alert's text still to fetch.
            if !previewing && !std::mem::replace(&mut hurried, true) {
                continue;
            }
            while self.light.next_tick_ms <= self.transport.now_ms() {
                self.light.next_tick_ms += light.tick_ms();
            }
            if !previewing && !self.transport.sleep_until(self.light.next_tick_ms) {
                return Ok(());
            }
        }
    }

    /// The first time, steps back from the cursor, since a record's text may come before it.
    fn find_start(&mut self, light: Light) -> Result<Head, Trouble> {
        self.allow_one_answer();
        let head = self.head()?;
        if self.cursor.is_none() || head.first > self.next() {
            self.preview(head)?;
            self.place()?;
            self.skip_pruned(head)?;
            self.light.reach[Lane::InOrder as usize] = Reach::default();
        }
        if self.light.anchor.is_none() {
            self.light.anchor = self.cursor;
            let prunes = self
                .directories
                .latest()
                .settings
                .retention_rounds
                .is_some();
            let oldest = if prunes { head.first } else { 0 };
            let first = self.next().saturating_sub(LOOKBACK_PAGES).max(oldest);
            self.cursor = Some(Cursor::starting_at(PageNumber(first)));
            // Phones that start together must not tick together.
            let phase_ms = self.rng.random_range(0..light.tick_ms());
            self.light.next_tick_ms = self.transport.now_ms().saturating_sub(phase_ms);
        }
        Ok(head)
    }

    /// A source gets to send few more pages than the fetches are meant for, or it could push wanted
    /// columns out of reach. `more` is whether the last run was as long as it could be.
    fn plan(&self, lane: Lane, light: Light, head: Head, more: bool) -> Plan {
        let reach = &self.light.reach[lane as usize];
        let from = match (reach.digests.last(), lane, self.cursor) {
            (Some(last), ..) => Cursor::after(last.link()),
            (None, Lane::InOrder, Some(cursor)) => cursor,
            _ => Cursor::starting_at(PageNumber(head.next.saturating_sub(MAX_RUN_PAGES))),
        };
        let round_ms = u64::from(self.directories.latest().settings.round_ms);
        let now_ms = self.transport.now_ms();
        let away_ms = now_ms - reach.read_ms.unwrap_or(now_ms);
        let behind = head.next.saturating_sub(from.next.0);
        let expected = match more && behind == 0 {
            true => MAX_RUN_PAGES,
            false => behind.max(away_ms / round_ms).min(MAX_RUN_PAGES),
        };
        Plan {
            lane,
            from,
            pages: (expected + SPARE_PAGES).min(MAX_RUN_PAGES),
            fetches: light.fetches(expected, round_ms),
            back_pages: light.back_pages(round_ms),
        }
    }

    fn allow_one_answer(&mut self) {
        let at_ms = self.transport.now_ms() + ANSWER_MS;
        self.transport.set_deadline(self.congestion.deadline(at_ms));
    }
}
