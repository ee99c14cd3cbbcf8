//! Whole-bucket reads: catching up, newest pages first, and then following.

use std::io::{self, Read};
use std::time::Duration;

use lantern_protocol::page::{self, CONTEXT_BYTES, HEADER_BYTES, WITHOUT_CONTEXT};
use lantern_protocol::{CertifiedPage, PageNumber};

use super::{Head, Reader, Reads, Report, Transport};
use crate::chain::Cursor;
use crate::{Trouble, VerifiedPage};

/// A phone further behind than this reads the newest pages before its backlog.
const NEAR_PAGES: u64 = 16;
const PREVIEW_PAGES: u64 = 5;
/// A backlog comes in batches on a clock, far slower than a phone can scan them. If it came as fast
/// as the keeper took it, the time of a request would tell what the last batch held.
const BATCH_EVERY_MS: u64 = 100;
const FIRST_BATCH_PAGES: u64 = 2;
const MAX_BATCH_PAGES: u64 = 64;
/// Batches grow while they take less than this, so that a slow link still sees the newest pages.
const QUICK_BATCH_MS: u64 = 500;

impl<T: Transport> Reader<'_, T> {
    /// Returns once the cursor is within [`NEAR_PAGES`] of the source's head, or if the link has no
    /// room to spare and a stream would use it better.
    pub(super) fn catch_up(&mut self) -> Result<Head, Trouble> {
        let mut batch_pages = FIRST_BATCH_PAGES;
        // Previewed pages are read twice. On a full link that would stop the backlog altogether.
        let mut has_room = self.newest.is_none() && !self.congestion.is_suspected();
        loop {
            let began_ms = self.transport.now_ms();
            let head = self.head()?;
            let can_go_on = self.cursor.is_some() && head.first <= self.next();
            if can_go_on && head.next.checked_sub(self.next()).ok_or(Trouble::Stale)? <= NEAR_PAGES
            {
                return Ok(head);
            }
            if has_room || !can_go_on {
                self.preview(head)?;
                self.place()?;
                self.skip_pruned(head)?;
            }
            let asked_ms = self.transport.now_ms();
            self.read_in_order(batch_pages.min(head.next.saturating_sub(self.next())))?;
            let took_ms = self.transport.now_ms() - asked_ms;
            has_room = 2 * took_ms < batch_pages * self.directories.latest().settings.page_gap_ms();
            if !has_room && self.reads == Reads::Stream {
                return Ok(head);
            }
            if took_ms < QUICK_BATCH_MS {
                batch_pages = MAX_BATCH_PAGES.min(batch_pages * 2);
            }
            self.transport.sleep_until(began_ms + BATCH_EVERY_MS);
        }
    }

    pub(super) fn preview(&mut self, head: Head) -> Result<(), Trouble> {
        let wanted = if self.cursor.is_some() {
            PREVIEW_PAGES
        } else {
            1
        };
        let unseen = self.newest.map_or(0, |newest| newest.number.next().0);
        let from = head.next.saturating_sub(wanted).max(head.first).max(unseen);
        let (pages, outcome) = self.fetch(from, head.next.saturating_sub(from));
        if let Some(last) = pages.last() {
            self.saw(last.header());
            self.renew_deadline();
            (self.report)(Report::Preview(pages));
        }
        outcome
    }

    /// Starts a new phone early enough to see everything since it was set up. A round makes at most
    /// one page, and only a length of time is taken from the phone's clock.
    pub(super) fn place(&mut self) -> Result<(), Trouble> {
        if self.cursor.is_some() {
            return Ok(());
        }
        // An old page would start the phone needlessly far back.
        let newest = self
            .newest
            .filter(|_| !self.is_overdue() || self.congestion.is_suspected())
            .ok_or(Trouble::Stale)?;
        let age_ms = self.transport.now_ms().saturating_sub(self.created_ms);
        let rounds = age_ms.div_ceil(self.directories.latest().settings.round_ms.into());
        let first = PageNumber(newest.number.0.saturating_sub(rounds + 1));
        self.cursor = Some(Cursor::starting_at(first));
        (self.report)(Report::Placed(first));
        Ok(())
    }

    /// A source's word is not enough to skip pages: its oldest page must be certified, and so much
    /// older than the newest that the signed retention lets everything before it go.
    pub(super) fn skip_pruned(&mut self, head: Head) -> Result<(), Trouble> {
        let missed = self.next()..head.first;
        if missed.is_empty() {
            return Ok(());
        }
        let newest = self.newest.ok_or(Trouble::Withheld)?.round;
        let settings = &self.directories.at(newest).settings;
        let retention = settings.retention_rounds.ok_or(Trouble::Withheld)?;
        let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
        let (pages, outcome) = self.fetch(head.first, 1);
        outcome?;
        let age = pages
            .first()
            .map_or(0, |page| newest.0.saturating_sub(page.header().round.0));
        if age + gap_rounds < retention {
            return Err(Trouble::Withheld);
        }
        self.cursor = Some(Cursor::starting_at(PageNumber(head.first)));
        (self.report)(Report::Pruned(missed));
        Ok(())
    }

    pub(super) fn poll(&mut self) -> Result<(), Trouble> {
        self.at_backlog_pace(|reader| reader.read_in_order(1).map(|()| true))
    }

    pub(super) fn stream(&mut self) -> Result<(), Trouble> {
        if self.context().is_none() {
            self.get(&format!("pages/{}", self.next()))?;
            self.accept_next()?;
        }
        loop {
            self.get(&format!("stream?from={}&chained=1", self.next()))?;
            let version = self.directories.latest().version;
            self.at_backlog_pace(|reader| {
                reader.accept_next()?;
                Ok(reader.directories.latest().version == version)
            })?;
        }
    }

    /// Reads one page after another while `read_page` says so. A source that has more ready than it
    /// admitted to gets no faster a pace than any backlog, or it could fill the keeper's queue.
    fn at_backlog_pace(
        &mut self,
        read_page: impl Fn(&mut Self) -> Result<bool, Trouble>,
    ) -> Result<(), Trouble> {
        loop {
            let began_ms = self.transport.now_ms();
            for _ in 0..MAX_BATCH_PAGES {
                if !read_page(self)? {
                    return Ok(());
                }
            }
            self.transport.sleep_until(began_ms + BATCH_EVERY_MS);
        }
    }

    /// A page under the next directory ends the response, as that must be fetched. The page is kept
    /// meanwhile, because all phones get here together and the uplinks have no room to repeat it.
    fn accept_next(&mut self) -> Result<(), Trouble> {
        let context = self.context();
        let page = read_page(&mut self.transport, context)?;
        let page = page.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
        if page.page.header.directory == self.directories.latest().version + 1 {
            self.fetch_directory(self.source)?;
        }
        self.accept(vec![VerifiedPage::new(
            &self.directories,
            self.bucket,
            page,
        )?])
    }

    /// What the cursor implies about the next page. A forked page that leaves this out fails its
    /// certificate, and comes whole from the next replica.
    fn context(&self) -> Option<Vec<u8>> {
        let Cursor { next, previous } = self.cursor?;
        let column_bytes = self.directories.latest().settings.column_bytes;
        Some(page::context(self.bucket, next, column_bytes, &previous?))
    }

    /// Reads what is left, and sleeps until the next wake-up.
    pub(super) fn doze(&mut self, head: Head, every: Duration) -> Result<(), Trouble> {
        self.read_in_order(head.next - self.next())?;
        if self.is_overdue() {
            return Err(Trouble::Stale);
        }
        // Buckets take turns, so that a relay does not meet all its phones at once.
        let every_ms = (every.as_millis() as u64).max(1);
        let buckets = u64::from(self.directories.latest().settings.buckets);
        let phase_ms = every_ms / buckets * u64::from(self.bucket.0);
        let since_ms = self.transport.now_ms().saturating_sub(phase_ms) % every_ms;
        self.transport
            .doze_until(self.transport.now_ms().saturating_add(every_ms - since_ms));
        Ok(())
    }

    fn read_in_order(&mut self, count: u64) -> Result<(), Trouble> {
        let (pages, outcome) = self.fetch(self.next(), count);
        self.accept(pages).and(outcome)
    }

    /// Moves the cursor across consecutive pages.
    fn accept(&mut self, pages: Vec<VerifiedPage>) -> Result<(), Trouble> {
        let (Some(cursor), Some(first), Some(last)) =
            (&mut self.cursor, pages.first(), pages.last())
        else {
            return Ok(());
        };
        if let Err(trouble) = cursor.advance(first.link()) {
            if matches!(trouble, Trouble::Forked) {
                (self.report)(Report::Contradiction(first.clone()));
            }
            return Err(trouble);
        }
        *cursor = Cursor::after(last.link());
        self.saw(last.header());
        self.renew_deadline();
        (self.report)(Report::Pages(pages));
        self.report_if_level();
        Ok(())
    }

    /// Fetches `count` pages that chain to each other. Those that came before a failure are kept.
    fn fetch(&mut self, from: u64, count: u64) -> (Vec<VerifiedPage>, Result<(), Trouble>) {
        let mut chain = Cursor::starting_at(PageNumber(from));
        let mut pages = Vec::new();
        let mut outcome = Ok(());
        while outcome.is_ok() && (pages.len() as u64) < count {
            outcome = self.fetch_once(&mut chain, count - pages.len() as u64, &mut pages);
        }
        (pages, outcome)
    }

    fn fetch_once(
        &mut self,
        chain: &mut Cursor,
        count: u64,
        pages: &mut Vec<VerifiedPage>,
    ) -> Result<(), Trouble> {
        let from = chain.next;
        match self.reads {
            Reads::Poll => self.get(&format!("pages/{from}"))?,
            _ => self.get(&format!("pages?from={from}&count={count}"))?,
        }
        while let Some(page) = self.receive_page()? {
            if chain.next.0 - from.0 == count {
                return Err(Trouble::WrongPage);
            }
            chain.advance(page.link())?;
            pages.push(page);
        }
        if chain.next == from {
            Err(Trouble::Malformed)
        } else {
            Ok(())
        }
    }

    fn receive_page(&mut self) -> Result<Option<VerifiedPage>, Trouble> {
        let page = read_page(&mut self.transport, None)?;
        page.map(|page| VerifiedPage::new(&self.directories, self.bucket, page))
            .transpose()
    }

    pub(super) fn next(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.next.0)
    }
}

/// Reads the next of a run of pages. `None` at the end of the run.
pub(crate) fn read_page(
    body: &mut impl Read,
    context: Option<Vec<u8>>,
) -> Result<Option<CertifiedPage>, Trouble> {
    let mut header = [0; HEADER_BYTES];
    if body.read(&mut header[..1])? == 0 {
        return Ok(None);
    }
    let mut filled = 1;
    if let (WITHOUT_CONTEXT, Some(context)) = (header[0], context) {
        header[..CONTEXT_BYTES].copy_from_slice(&context);
        filled += CONTEXT_BYTES;
    }
    body.read_exact(&mut header[filled..])?;
    let mut bytes = vec![0; CertifiedPage::framed_bytes(&header)?];
    bytes[..HEADER_BYTES].copy_from_slice(&header);
    body.read_exact(&mut bytes[HEADER_BYTES..])?;
    Ok(Some(CertifiedPage::decode(bytes.into())?))
}
