//! Whole-bucket reads: catching up, newest pages first, and then following.

use std::io;
use std::time::Duration;

use lantern_protocol::page;

use super::visit::Reading;
use crate::chain::{Cursor, VerifiedPage};
use crate::error::Trouble;
use crate::options::Reads;
use crate::report::Report;
use crate::transport::Head;

/// A phone further behind than this reads the newest pages before its backlog.
const NEAR_PAGES: u64 = 16;
/// A backlog comes in batches on a clock, far slower than a phone can scan them. If it came as fast
/// as the keeper took it, the time of a request would tell what the last batch held.
const BATCH_EVERY_MS: u64 = 100;
const FIRST_BATCH_PAGES: u64 = 2;
/// At the default pace, as many as a relay puts in one answer.
const MAX_BATCH_PAGES: u64 = 56;
/// Batches grow while they take less than this, so that a slow link still sees the newest pages.
const QUICK_BATCH_MS: u64 = 500;

impl Reading {
    pub(super) async fn read_whole(&mut self) -> Result<(), Trouble> {
        let head = self.catch_up().await?;
        match self.reads {
            Reads::Poll => self.poll(head).await,
            Reads::Doze { every } => self.doze(head, every).await,
            _ => self.stream(head).await,
        }
    }

    /// Returns once the cursor is within [`NEAR_PAGES`] of the source's head, or if the link has no
    /// room to spare and a stream would use it better.
    pub(super) async fn catch_up(&mut self) -> Result<Head, Trouble> {
        let mut batch_pages = FIRST_BATCH_PAGES;
        // Previewed pages are read twice. On a full link that would stop the backlog altogether.
        let mut has_room = !self.congestion.is_suspected();
        let (mut head, mut head_ms) = (Head { first: 0, next: 0 }, 0);
        loop {
            let began_ms = self.now_ms();
            let gap_ms = self.directories.latest().settings.page_gap_ms();
            // Between new pages, asking again would only leave the link idle.
            if head.next <= self.next() + NEAR_PAGES || began_ms >= head_ms + gap_ms {
                (head, head_ms) = (self.head().await?, began_ms);
                self.check_clock(head).await?;
            }
            let can_go_on = self.cursor.is_some() && head.first <= self.next();
            if can_go_on && head.next.checked_sub(self.next()).ok_or(Trouble::Stale)? <= NEAR_PAGES
            {
                return Ok(head);
            }
            if has_room || !can_go_on {
                self.preview(head).await?;
                self.place()?;
                self.skip_pruned(head).await?;
            }
            let asked_ms = self.now_ms();
            self.read_in_order(batch_pages.min(head.next.saturating_sub(self.next())))
                .await?;
            let took_ms = self.now_ms() - asked_ms;
            has_room = self.has_room(batch_pages, took_ms);
            if !has_room && self.reads == Reads::Stream {
                return Ok(head);
            }
            if took_ms < QUICK_BATCH_MS {
                batch_pages = MAX_BATCH_PAGES.min(batch_pages * 2);
            }
            self.clock.sleep_until(began_ms + BATCH_EVERY_MS).await;
        }
    }

    /// Whether the link carries at least twice the rate of pages.
    fn has_room(&self, pages: u64, took_ms: u64) -> bool {
        2 * took_ms < pages * self.directories.latest().settings.page_gap_ms()
    }

    pub(super) async fn poll(&mut self, head: Head) -> Result<(), Trouble> {
        self.at_backlog_pace(head, async |reader| {
            reader.read_in_order(1).await.map(|()| true)
        })
        .await
        .map(drop)
    }

    pub(super) async fn stream(&mut self, head: Head) -> Result<(), Trouble> {
        if self.context().is_none() {
            self.await_next().await?;
        }
        while !self.must_check_clock_again() {
            self.get(&format!("stream?from={}&chained=1", self.next()));
            let version = self.directories.latest().version;
            let can_catch_up = self
                .at_backlog_pace(head, async |reader| {
                    reader.accept_next().await?;
                    Ok(reader.directories.latest().version == version)
                })
                .await?;
            if can_catch_up {
                break;
            }
        }
        Ok(())
    }

    /// Reads one page after another while `read_page` says so. A source that has more ready than it
    /// admitted to gets no faster a pace than any backlog, or it could fill the keeper's queue.
    /// Returns true if the link has cleared while the phone is still far behind `head`.
    async fn at_backlog_pace(
        &mut self,
        head: Head,
        read_page: impl AsyncFn(&mut Self) -> Result<bool, Trouble>,
    ) -> Result<bool, Trouble> {
        loop {
            let began_ms = self.now_ms();
            for _ in 0..MAX_BATCH_PAGES {
                if !read_page(self).await? || self.must_check_clock_again() {
                    return Ok(false);
                }
            }
            let took_ms = self.now_ms() - began_ms;
            self.clock.sleep_until(began_ms + BATCH_EVERY_MS).await;
            if head.next > self.next() + NEAR_PAGES && self.has_room(MAX_BATCH_PAGES, took_ms) {
                return Ok(true);
            }
        }
    }

    async fn await_next(&mut self) -> Result<(), Trouble> {
        self.get(&format!("pages/{}", self.next()));
        self.accept_next().await
    }

    async fn accept_next(&mut self) -> Result<(), Trouble> {
        let context = self.context();
        let page = self.lines.page(context.as_deref()).await?;
        let page = self
            .verify(page.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?)
            .await?;
        self.accept(vec![page])
    }

    /// What the cursor implies about the next page. A forked page that leaves this out fails its
    /// certificate, and comes whole from the next replica.
    fn context(&self) -> Option<Vec<u8>> {
        let (Cursor { next, previous, .. }, column_bytes) = self.cursor.zip(self.column_bytes)?;
        Some(page::context(self.bucket, next, column_bytes, &previous?))
    }

    /// Reads what is left, and sleeps until the next wake-up.
    pub(super) async fn doze(&mut self, head: Head, every: Duration) -> Result<(), Trouble> {
        self.read_in_order(head.next - self.next()).await?;
        if !self.timetable.has_told() {
            self.await_next().await?;
        }
        if self.is_overdue() {
            return Err(Trouble::Stale);
        }
        self.lines.hang_up(None);
        self.await_push((every.as_millis() as u64).max(1)).await;
        Ok(())
    }

    async fn read_in_order(&mut self, count: u64) -> Result<(), Trouble> {
        let (pages, outcome) = self.fetch(self.next(), count).await;
        self.accept(pages).and(outcome)
    }

    /// Moves the cursor across consecutive pages.
    fn accept(&mut self, pages: Vec<VerifiedPage>) -> Result<(), Trouble> {
        self.heed_repair()?;
        let (Some(mut cursor), Some(last)) = (self.cursor, pages.last()) else {
            return Ok(());
        };
        for page in &pages {
            let extended = self.extend(&mut cursor, page.link());
            if let Err(Trouble::Forked) = extended {
                self.report(Report::Contradiction(page.clone()));
                // Pages that were read again may be of the other branch.
                self.cursor = self
                    .anchor
                    .filter(|it| it.next == cursor.next)
                    .or(self.cursor);
            }
            extended?;
        }
        self.cursor = Some(cursor);
        self.column_bytes = Some(last.certified().page.column_bytes);
        self.saw(last.header());
        self.renew_deadline();
        self.report(Report::Pages(pages));
        self.report_if_level();
        Ok(())
    }
}
