//! How a visit finds its footing: the time, a new phone's first page, and pages that were pruned.
//!
//! A head is unsigned and the phone's clock may be wrong, so each of these rests on certified pages.

use lantern_protocol::{Header, PageNumber, Round};

use super::visit::Reading;
use crate::chain::Cursor;
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::Head;

const PREVIEW_PAGES: u64 = 5;
/// What a replica gets to show its newest page to a phone that is reading from another.
const OPINION_MS: u64 = 1500;
/// Without a majority's opinion the phone may be following a replica that lags, so it asks again.
pub(super) const RECHECK_MS: u64 = 6000;

/// A phone that claims to be this much older than its keys had no clock set.
const UNSET_CLOCK_MS: u64 = 30 * 86_400_000;

impl Reading {
    /// Once in a run, compares the phone's clock with the source's newest page. If they disagree,
    /// either may be wrong, and the newest page of a majority decides. So it does if both may be.
    pub(super) async fn check_clock(&mut self, head: Head) -> Result<(), Trouble> {
        if self.must_check_clock() && head.next > head.first {
            let newest = self.newest_page(head).await?;
            self.judge_clock(newest, self.congestion.is_suspected())
                .await;
        }
        Ok(())
    }

    pub(super) fn must_check_clock(&self) -> bool {
        self.alive_from.is_none() || self.must_check_clock_again()
    }

    /// `best` is the source's newest page, and when it came. On a full link it is late for that
    /// reason, and each opinion would cost a handshake.
    pub(super) async fn judge_clock(&mut self, mut best: (Header, u64), is_link_full: bool) {
        let (visited, replicas) = (self.source, self.replicas());
        let mut opinions = usize::from(replicas.contains(&visited));
        let mut others = replicas.iter().copied();
        while !(is_link_full || (self.trusts_clock && self.schedule(&best.0).fits(best.1)))
            && opinions <= replicas.len() / 2
            && let Some(other) = others.find(|other| *other != visited)
        {
            self.source = other;
            self.allow(OPINION_MS);
            if let Ok(head) = self.ask_for_head().await
                && let Ok(newest) = self.newest_page(head).await
            {
                opinions += 1;
                best = std::cmp::max_by_key(newest, best, |(page, _)| page.round);
            }
            self.visit_began_ms = self.now_ms();
        }
        (self.source, self.trusts_clock) = (visited, true);
        let (page, seen_ms) = best;
        self.alive_from = Some(page.number.next());
        let (now_ms, fits) = (self.now_ms(), self.schedule(&page).fits(seen_ms));
        let wait_ms = RECHECK_MS.max((now_ms - self.began_ms) / 8);
        self.recheck_ms = (!fits && opinions <= replicas.len() / 2).then_some(now_ms + wait_ms);
        match self.schedule(&page) {
            _ if fits => self.tell_the_time(),
            schedule => self.timetable.set_error(schedule.age_ms(seen_ms)),
        }
        self.renew_deadline();
    }

    /// With the time at which it came.
    async fn newest_page(&mut self, head: Head) -> Result<(Header, u64), Trouble> {
        let (pages, outcome) = self.fetch(head.next.saturating_sub(1), 1).await;
        outcome?;
        Ok((*pages[0].header(), self.now_ms()))
    }

    pub(super) async fn preview(&mut self, head: Head) -> Result<(), Trouble> {
        let wanted = self.cursor.map_or(1, |_| PREVIEW_PAGES);
        let unseen = self.newest.map_or(0, |newest| newest.number.next().0);
        let from = head.next.saturating_sub(wanted).max(head.first).max(unseen);
        let (pages, outcome) = self.fetch(from, head.next.saturating_sub(from)).await;
        if let Some(last) = pages.last() {
            self.saw(last.header());
            self.renew_deadline();
            self.report(Report::Preview(pages));
        }
        outcome
    }

    /// Starts a new phone early enough to see everything since it was set up. Where its clocks leave
    /// that in doubt, the first day of its keys decides. A round makes at most one page.
    pub(super) fn place(&mut self) -> Result<(), Trouble> {
        if self.cursor.is_some() {
            return Ok(());
        }
        let newest = self.newest.ok_or(Trouble::Stale)?;
        let settings = &self.directories.at(newest.round).settings;
        let newest_ms = settings.round_start_ms(newest.round);
        // Nothing tells a clock that was always slow from one that stood still with the other.
        let slow_ms = (self.timetable.federation_ms(self.now_ms())).saturating_sub(self.now_ms());
        let oldest_ms = self.age_ms.end().saturating_add(slow_ms);
        let age_ms = (self.keys_age_ms(newest_ms)).clamp(*self.age_ms.start(), oldest_ms);
        let back_ms = age_ms + (self.now_ms() - self.began_ms);
        let rounds = back_ms.div_ceil(settings.round_ms.into());
        let first = PageNumber(newest.number.0.saturating_sub(rounds + 1));
        self.cursor = Some(Cursor::starting_at(first));
        self.report(Report::Placed(first));
        Ok(())
    }

    /// The first day of the keys is by the organizer's clock. If that was fast, they open earlier days too.
    fn keys_age_ms(&self, newest_ms: u64) -> u64 {
        let age_ms = |since_ms| newest_ms.saturating_sub(since_ms);
        let (keys_ms, created_ms) = (self.first_day_ms.map(age_ms), age_ms(self.created_ms));
        keys_ms.map_or(0, |keys_ms| match created_ms <= keys_ms + UNSET_CLOCK_MS {
            true => keys_ms.max(created_ms),
            false => keys_ms,
        })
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
    pub(super) fn skip_to(&mut self, oldest: &Header) -> Result<(), Trouble> {
        let newest = self.newest.ok_or(Trouble::Withheld)?.round;
        if !self.may_be_pruned_before(oldest.round, newest) {
            return Err(Trouble::Withheld);
        }
        let missed = self.next().max(self.anchor.map_or(0, |it| it.next.0))..oldest.number.0;
        if self.next() < missed.end {
            self.cursor = Some(Cursor::starting_at(oldest.number));
        }
        if !missed.is_empty() {
            self.report(Report::Pruned(missed));
        }
        Ok(())
    }
}
