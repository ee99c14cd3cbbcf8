//! Light reads: digests, and then a fixed number of columns from two replicas, on a fixed clock.
//!
//! The wanted columns are the one thing that the reader takes from the keeper, and they only pick where
//! two random subsets differ. Everything else follows from public events:
//!
//! - a query goes a fixed time after its digests, whether or not the keeper has answered;
//! - a fetch that nothing wants takes a random column, and is verified just the same;
//! - a wrong answer fails verification whichever column was chosen, and the tick is then made afresh;
//! - a column that repeats another's nonce is read in the open by every phone, so that copies cannot
//!   use up the fetches of the one member whose tag they carry.
//!
//! Nothing moves on until a whole tick has succeeded, so failures cost no column.

mod dialling;
mod pairing;
mod reach;
mod tick;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::PageNumber;
use lantern_protocol::light::{MAX_FOLLOW_PAGES, MAX_RUN_PAGES};
use rand::RngExt;

use super::visit::Reading;
use crate::chain::Cursor;
use crate::consent::Way;
use crate::error::Trouble;
use crate::options::{Light, Reads};
use crate::report::Track;
use crate::transport::{Head, Source};
use dialling::{ANSWER_MS, Dialling};
use pairing::{Blame, Pairing};
use reach::Reach;
use tick::Plan;

/// A phone further behind than this follows the newest pages too while it catches up.
const PREVIEW_BEYOND_PAGES: u64 = MAX_FOLLOW_PAGES;
/// The newest pages, and those in which their texts may lie. A backlog's first tick asks for as many.
const PREVIEW_PAGES: u64 = LOOKBACK_PAGES + MAX_RUN_PAGES;
/// If more sources than this in a row have no recent page, the shard has none. The phone then changes
/// no faster than it would for silent ones, since each change costs two handshakes.
const SUSPECTS: usize = 2;
/// Relays hang up on a reader that is silent for longer.
const LONGEST_SILENCE_MS: u64 = 280_000;

/// The reader's progress, which outlasts a visit.
pub(super) struct Progress {
    /// Indexed by track.
    reach: [Reach; 2],
    next_tick_ms: Option<u64>,
    /// The most pages to ask for. It follows the speed of the link.
    step_pages: u64,
    /// Whether the last visit ended on its source's word that the partner had failed.
    blamed_partner: bool,
    dialling: Dialling,
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            reach: Default::default(),
            next_tick_ms: None,
            step_pages: PREVIEW_PAGES,
            blamed_partner: false,
            dialling: Dialling::default(),
        }
    }
}

impl Reading {
    pub(super) async fn visit_lightly(&mut self, light: Light, progress: &mut Progress) {
        self.begin_visit().await;
        progress.dialling.begin_visit();
        let outcome = match self.read_light(light, progress).await {
            Err(Trouble::NeedsDirectory(version)) => self.fetch_directories(version).await,
            outcome => outcome,
        };
        if let Err(trouble) = outcome {
            self.leave(self.source, trouble).await;
        }
    }

    /// Digests exist only at the whole pace. The keeper's cursor is at the first page that a fetch covers.
    pub(super) fn give_up_digests(&mut self, progress: &Progress) {
        self.reads = (self.reads.dozes_for()).map_or(Reads::Stream, |every| Reads::Doze { every });
        if let Some(first) = progress.reach[Track::InOrder as usize].first() {
            self.cursor = Some(Cursor::starting_at(PageNumber(
                first.saturating_sub(LOOKBACK_PAGES),
            )));
        }
        self.connections.hang_up(None);
    }

    /// `Ok` means that any failure has been dealt with.
    async fn read_light(&mut self, light: Light, progress: &mut Progress) -> Result<(), Trouble> {
        let head = self.find_start(light, progress).await?;
        progress.reach.iter_mut().for_each(Reach::begin_visit);
        let met = self.meet(&progress.dialling).await;
        self.await_opinions().await;
        let mut blamed = match met {
            Ok(mut pairing) => self.ticks(light, head, progress, &mut pairing).await?,
            Err(Blame(blamed)) => blamed,
        };
        // A source could otherwise keep the phone for ever by failing every partner.
        if matches!(blamed[..], [(only, _)] if only != self.source)
            && std::mem::replace(&mut progress.blamed_partner, true)
        {
            progress.blamed_partner = false;
            blamed.push((self.source, Trouble::NoPartner));
        }
        for (source, trouble) in blamed {
            self.leave(source, trouble).await;
        }
        Ok(())
    }

    /// Returns those to leave, unless that is the source alone.
    async fn ticks(
        &mut self,
        light: Light,
        head: Head,
        progress: &mut Progress,
        pairing: &mut Pairing,
    ) -> Result<Vec<(Source, Trouble)>, Trouble> {
        while self.now_ms() < pairing.ends_ms
            && !self.clock.has_new_network.get()
            && (self.newest).is_none_or(|it| self.way(it.directory) == Some(Way::Whole))
        {
            let mut plan = self.plan(light, head, progress);
            let (reach, began_ms) = (&mut progress.reach[plan.track as usize], self.now_ms());
            progress.step_pages = (plan.pages / 2).max(MAX_RUN_PAGES);
            let followed = self.follow(&plan, reach, pairing).await?;
            let (took_ms, pages) = (self.now_ms() - began_ms, followed.new.len() as u64);
            match followed.more {
                true => plan.next_ms = None,
                false => self.announce((plan.from.next.0 + pages).max(head.next)),
            }
            if let Err(Blame(blamed)) = self.finish_tick(&plan, reach, pairing, followed.new).await
            {
                return Ok(blamed);
            }
            let fitting = pages * ANSWER_MS / 2 / took_ms.max(1);
            progress.step_pages = fitting.clamp(plan.pages, MAX_FOLLOW_PAGES);
            progress.blamed_partner = false;
            (progress.dialling).handle_tick(self.now_ms() - began_ms - took_ms);
            if followed.more {
                reach.owed_ticks = reach.owed_ticks.max(1);
                continue;
            }
            if !followed.current || self.is_overdue() || plan.from.next.0 + pages < head.next {
                if self.timetable.failures() >= SUSPECTS {
                    self.clock.sleep_until(self.now_ms() + ANSWER_MS).await;
                }
                return Err(Trouble::Stale);
            }
            if !self.is_behind_source() {
                self.report_if_level();
            }
            if plan.track == Track::InOrder && reach.owed_ticks == 0 {
                if let Err(Blame(blamed)) = self.fetch_before_dozing(plan, reach, pairing).await {
                    return Ok(blamed);
                }
                if !self.await_tick(light, progress).await || self.must_check_clock_again() {
                    break;
                }
            }
        }
        // The source may still push digests, which the next visit would take for its answer.
        self.connections.hang_up(None);
        Ok(Vec::new())
    }

    async fn find_start(&mut self, light: Light, progress: &mut Progress) -> Result<Head, Trouble> {
        self.allow_dial(&progress.dialling);
        let head = self.head().await?;
        self.tell_the_date(self.connections.lead());
        if self.must_check_clock() && head.next > head.first {
            let newest = self.newest_page(head).await?;
            let (lead, is_link_full) = (self.connections.lead(), self.congestion.is_suspected());
            self.check_clock(newest, lead, is_link_full).await;
        }
        let [reach, preview] = &mut progress.reach;
        // A query covers pages before the cursor, which are pruned first.
        if self.cursor.is_none() || head.first > reach.first().unwrap_or(self.next()) {
            self.await_opinions().await;
            self.allow(ANSWER_MS);
            self.preview(head).await?;
            // An old page would start the phone needlessly far back.
            if self.cursor.is_none() && self.is_overdue() && !self.congestion.is_suspected() {
                return Err(Trouble::Stale);
            }
            self.place()?;
            if head.first > reach.first().unwrap_or(self.next()) {
                let (oldest, outcome) = self.fetch(head.first, 1).await;
                outcome?;
                self.skip_to(oldest[0].header())?;
            }
            reach.forget_before(head.first);
        }
        let newest_from = head.next.saturating_sub(PREVIEW_BEYOND_PAGES);
        if (preview.first()).is_some_and(|first| first < head.first.max(newest_from)) {
            *preview = Reach::default();
        }
        // Phones that start together must not tick together.
        let (now_ms, phase_ms) = (self.now_ms(), self.rng.random_range(0..light.tick_ms()));
        progress
            .next_tick_ms
            .get_or_insert(now_ms.saturating_sub(phase_ms));
        Ok(head)
    }

    /// A phone that is far behind gives the ticks that are due to the newest pages.
    fn plan(&self, light: Light, head: Head, progress: &mut Progress) -> Plan {
        let far_behind = head.next.saturating_sub(self.next()) > PREVIEW_BEYOND_PAGES;
        let is_due = progress.pass_ticks(self.now_ms(), light);
        let preview = &mut progress.reach[Track::Preview as usize];
        if !far_behind {
            *preview = Reach::default();
        }
        let track = match far_behind && (is_due || preview.owed_ticks > 0) {
            true => Track::Preview,
            false => Track::InOrder,
        };
        let from = match (
            progress.reach[track as usize].digests.last(),
            track,
            self.cursor,
        ) {
            (Some(last), ..) => Cursor::after(last.link()),
            (None, Track::InOrder, Some(cursor)) => cursor,
            _ => Cursor::starting_at(PageNumber(head.next.saturating_sub(PREVIEW_PAGES))),
        };
        Plan {
            track,
            from,
            pages: progress.step_pages,
            light,
            next_ms: (progress.next_tick_ms).filter(|_| !far_behind && !light.doze),
        }
    }

    /// Returns whether the visit can go on.
    async fn await_tick(&mut self, light: Light, progress: &mut Progress) -> bool {
        let keeps_connection = light.tick_ms() <= LONGEST_SILENCE_MS;
        if !keeps_connection {
            self.connections.hang_up(None);
        }
        match light.doze && self.timetable.has_told() {
            true => self.await_push(light.tick_ms()).await,
            // A dozing phone whose clock is in doubt waits for the page that settles it.
            false if light.doze => self.clock.sleep_until(self.now_ms() + ANSWER_MS).await,
            false => {
                self.clock
                    .sleep_until(progress.next_tick_ms.unwrap_or(0))
                    .await
            }
        }
        keeps_connection
    }
}

impl Progress {
    /// Moves the next tick past `now_ms`, and returns whether one was due.
    fn pass_ticks(&mut self, now_ms: u64, light: Light) -> bool {
        let next_ms = self.next_tick_ms.get_or_insert(now_ms);
        let late_ms = now_ms.checked_sub(*next_ms);
        *next_ms += late_ms.map_or(0, |ms| (ms / light.tick_ms() + 1) * light.tick_ms());
        late_ms.is_some()
    }
}
