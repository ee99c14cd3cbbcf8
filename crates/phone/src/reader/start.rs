//! How a visit finds its footing: a new phone's first page, and pages that were pruned.
//!
//! A head is unsigned and the phone's clock may be wrong, so each of these rests on certified pages.

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Header, PageNumber, Round};

use super::visit::Reading;
use crate::chain::Cursor;
use crate::error::Trouble;
use crate::report::Report;

/// A phone that claims to be this much older than its keys had no clock set.
const UNSET_CLOCK_MS: u64 = 30 * 86_400_000;

impl Reading {
    /// Starts a new phone early enough to see everything since it was set up. Where its clocks leave
    /// that in doubt, the first day of its keys decides. An interval has at most one page.
    pub(super) fn place(&mut self) -> Result<(), Trouble> {
        if self.cursor.is_some() || self.opinions.is_some() {
            return Ok(());
        }
        let newest = self.newest.ok_or(Trouble::Stale)?;
        let settings = &self.directories.at(newest.round).settings;
        let newest_ms = settings.round_start_ms(newest.round);
        // Nothing tells a clock that was always slow from one that stood still with the other.
        let slow_ms = (self.timetable.federation_ms(self.now_ms())).saturating_sub(self.now_ms());
        let oldest_ms = self.age_ms.end().saturating_add(slow_ms);
        let age_ms = (self.keys_age_ms(newest_ms, slow_ms)).clamp(*self.age_ms.start(), oldest_ms);
        let back_ms = age_ms + (self.now_ms() - self.began_ms);
        let versions = (self.directories).current_and_coming(newest_ms.saturating_sub(back_ms));
        let page_rounds = versions
            .map(|it| it.settings.page_rounds())
            .min()
            .unwrap_or(1);
        let pages = back_ms.div_ceil(page_rounds * u64::from(settings.round_ms));
        let first = PageNumber(newest.number.0.saturating_sub(pages + 1));
        self.cursor = Some(Cursor::starting_at(first));
        self.report(Report::Placed(first));
        Ok(())
    }

    /// The first day of the keys is by the organizer's clock. If that was fast, they open earlier days too.
    /// The phone's own is taken to have been as slow as it is now, unless it has gone back since, or
    /// the keys are too new to be right.
    fn keys_age_ms(&self, newest_ms: u64, slow_ms: u64) -> u64 {
        let Some(first_day_ms) = self.first_day_ms else {
            return 0;
        };
        let keys_ms = newest_ms.saturating_sub(first_day_ms);
        let was_slow = keys_ms >= RATCHET_MS && self.created_ms <= self.began_ms;
        let created_ms = newest_ms.saturating_sub(self.created_ms + slow_ms * u64::from(was_slow));
        match created_ms <= keys_ms + UNSET_CLOCK_MS {
            true => keys_ms.max(created_ms),
            false => keys_ms,
        }
    }

    /// Whether some version's retention, in the last round under it, let the pages before `oldest` go.
    fn may_be_pruned_before(&self, oldest: Round, newest: Round) -> bool {
        let starts = self.directories.iter().map(|it| it.activation);
        let last_rounds = starts.filter_map(|round| round.0.checked_sub(1).map(Round));
        last_rounds
            .filter(|round| *round < newest)
            .chain([newest])
            .any(|round| {
                let settings = &self.directories.at(round).settings;
                let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
                let reach = round.0 + gap_rounds * (1 + self.edge_pages);
                (settings.retention_rounds)
                    .is_some_and(|kept| oldest.0.saturating_add(kept) <= reach)
            })
    }

    /// A source's word is not enough to skip pages: its oldest page must be certified, and so old
    /// that a signed retention has let everything before it go.
    pub(super) fn check_pruned_before(&self, oldest: &Header) -> Result<(), Trouble> {
        let newest = self.newest.ok_or(Trouble::Withheld)?.round;
        match self.may_be_pruned_before(oldest.round, newest) {
            true => Ok(()),
            false => Err(Trouble::Withheld),
        }
    }

    pub(super) fn skip_to(&mut self, oldest: &Header) -> Result<(), Trouble> {
        self.check_pruned_before(oldest)?;
        let missed = self.next().max(self.anchor.map_or(0, |it| it.next.0))..oldest.number.0;
        if self.next() < missed.end {
            self.cursor = Some(Cursor::starting_at(oldest.number));
        }
        if !missed.is_empty() {
            self.report(Report::Pruned(
                missed,
                self.settings().round_start_ms(oldest.round),
            ));
        }
        Ok(())
    }
}
