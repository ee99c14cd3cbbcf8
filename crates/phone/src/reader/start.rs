//! How a visit finds its footing: the time, a new phone's first page, and pages that were pruned.
//!
//! A head is unsigned and the phone's clock may be wrong, so each of these rests on certified pages.

use lantern_protocol::{Header, PageNumber};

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

impl Reading {
    /// Once in a run, compares the phone's clock with the source's newest page. If they disagree,
    /// either may be wrong, and the newest page of a majority decides.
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
        while !self.schedule(&best.0).fits(best.1)
            && !is_link_full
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
        self.source = visited;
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
        let keys_ms = (self.first_day_ms).map_or(0, |day_ms| newest_ms.saturating_sub(day_ms));
        let age_ms = keys_ms.clamp(*self.age_ms.start(), *self.age_ms.end());
        let back_ms = age_ms + (self.now_ms() - self.began_ms);
        let rounds = back_ms.div_ceil(settings.round_ms.into());
        let first = PageNumber(newest.number.0.saturating_sub(rounds + 1));
        self.cursor = Some(Cursor::starting_at(first));
        self.report(Report::Placed(first));
        Ok(())
    }

    /// A source's word is not enough to skip pages: its oldest page must be certified, and so much
    /// older than the newest that the signed retention lets everything before it go.
    pub(super) fn skip_to(&mut self, oldest: &Header) -> Result<(), Trouble> {
        let newest = self.newest.ok_or(Trouble::Withheld)?.round;
        let settings = &self.directories.at(newest).settings;
        let retention = settings.retention_rounds.ok_or(Trouble::Withheld)?;
        let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
        let age_rounds = newest.0.saturating_sub(oldest.round.0);
        if age_rounds + gap_rounds * (1 + self.edge_pages) < retention {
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
