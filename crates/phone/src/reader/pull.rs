//! Asking for the part of a backlog that no feed brings, on a connection of its own.
//!
//! Its newest part comes first, since it holds what matters most and the texts of new records. The
//! rest comes in order, so that the cursor moves and little has to be held.

use std::ops::Range;
use std::task::Poll;

use lantern_protocol::Header;
use lantern_protocol::feed::{RECENT_PAGES, SPAN_PAGES};

use super::batch::{BATCH_PAGES, Batch};
use super::connections::timed_out;
use super::reading::Reading;
use crate::buffered::BufferedConnection;
use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::transport::{Head, Source};

/// For a first sign of life, which never waits for the uplink.
const CONNECT_MS: u64 = 1500;
/// For the next page, after each timeout in a row. A backlog waits for spare room on the uplink, and
/// a phone that leaves loses its place. Two sources may be faulty, but a third slow one is full.
const PAGE_MS: [u64; 4] = [4000, 8000, 60_000, 120_000];
const FULL_TIMEOUTS: u32 = 2;
/// Or this many times what the last page took.
const SLOWER: u64 = 4;
/// Those that an alert in the next new page may begin in.
const FIRST_RUN_PAGES: u64 = SPAN_PAGES;

/// What the pages are pulled for.
pub(super) trait Sink {
    /// Otherwise a page is broken off unless the member reads its pace whole.
    const TAKES_ANY_PACE: bool = false;

    fn batch(&mut self) -> &mut Batch;
    /// What it lacks from `first` on, if a source that holds nothing earlier was right to refuse it.
    fn edge(&self, first: u64) -> Option<Range<u64>>;
    /// Gives up the pages before `oldest`, if they may have been pruned.
    fn skip_to(&mut self, reading: &mut Reading, oldest: &Header) -> Result<(), Trouble>;
    fn add(
        &mut self,
        reading: &mut Reading,
        source: Source,
        page: VerifiedPage,
    ) -> Result<(), Trouble>;
}

#[derive(Default)]
pub(super) struct Pull {
    open: Option<Open>,
    awaited: u64,
    edge: Option<u64>,
    progress_ms: u64,
    /// How long the last page took.
    page_ms: u64,
    timeouts: u32,
    dead_dials: u32,
    is_within_page: bool,
    /// How many pages the last answer had, if that was fewer than were asked for, and else twice as many.
    run_pages: Option<u64>,
}

struct Open {
    source: Source,
    connection: BufferedConnection,
    asked: Asked,
}

enum Asked {
    Nothing,
    /// Because the source said that pages were pruned.
    Head,
    Pages {
        all: Range<u64>,
        /// They are the oldest that the source says it holds.
        is_edge: bool,
    },
}

impl Pull {
    /// The wait for a page begins afresh.
    pub fn note_progress(&mut self, now_ms: u64) {
        self.progress_ms = now_ms;
    }

    pub fn note_page(&mut self, now_ms: u64) {
        (self.page_ms, self.progress_ms) = (now_ms - self.progress_ms, now_ms);
    }

    /// Whether whoever owes the next page of the backlog has had long enough.
    pub fn has_timed_out(&mut self, reading: &Reading, heard_ms: u64, least_ms: u64) -> bool {
        let usual_ms = PAGE_MS[(self.timeouts as usize).min(PAGE_MS.len() - 1)];
        let timeout_ms = usual_ms
            .max(least_ms)
            .max(SLOWER * self.page_ms.min(PAGE_MS[2]));
        // A page that is crossing a thin link gets as long again.
        let at_ms = heard_ms.clamp(self.progress_ms, self.progress_ms + timeout_ms) + timeout_ms;
        let has_timed_out = reading.clock.has_come(at_ms);
        if has_timed_out {
            (self.timeouts, self.progress_ms) = (self.timeouts + 1, reading.now_ms());
        }
        has_timed_out
    }

    pub fn is_idle(&self) -> bool {
        (self.open.as_ref()).is_none_or(|open| matches!(open.asked, Asked::Nothing))
    }

    /// The page that it waits for, or did when it failed.
    pub fn awaited(&self) -> u64 {
        self.awaited
    }

    /// Whether its source has said that it holds nothing before that page.
    pub fn awaits_edge(&self) -> bool {
        self.edge == Some(self.awaited)
    }

    /// Whether a part of that page has come.
    pub fn is_within_page(&self) -> bool {
        self.is_within_page
    }

    pub fn hang_up(&mut self) {
        self.open = None;
    }

    /// Takes what has come. A failure names its source.
    pub async fn read(
        &mut self,
        reading: &mut Reading,
        backlog: &mut impl Sink,
    ) -> Result<(), (Source, Trouble)> {
        let Some(mut open) = self.open.take() else {
            return Ok(());
        };
        let outcome = match open.asked {
            Asked::Head => match open.connection.body(Head::MAX_BYTES, reading.now_ms()) {
                Poll::Pending => self.check_time(&open, reading),
                Poll::Ready(body) => match body.and_then(|body| edge(reading, backlog, &body)) {
                    Ok(all) => {
                        self.request(reading, (open.source, Some(open.connection)), all, true);
                        return Ok(());
                    }
                    Err(trouble) => Err(trouble),
                },
            },
            _ => self.take(&mut open, reading, backlog).await,
        };
        self.is_within_page = open.connection.is_within_item;
        if let (Err(Trouble::Status(410)), Asked::Pages { is_edge, .. }) = (&outcome, &open.asked) {
            if *is_edge {
                reading.edge.widen();
            } else {
                let connection = reading.get_on(Some(open.connection), open.source, "head");
                self.open = Some(Open {
                    connection,
                    asked: Asked::Head,
                    ..open
                });
                return Ok(());
            }
        }
        match outcome {
            Ok(()) => self.open = Some(open),
            Err(trouble) => {
                reading.connections.put_back(open.source, open.connection);
                return Err((open.source, trouble));
            }
        }
        Ok(())
    }

    /// Asks for some of `gaps`, which are oldest first.
    pub fn ask(&mut self, reading: &mut Reading, gaps: &[Range<u64>], top: u64) {
        let (Some(oldest), Some(newest)) = (gaps.first(), gaps.last()) else {
            return;
        };
        let recent = top.saturating_sub(RECENT_PAGES);
        let run_pages = self.run_pages.unwrap_or(FIRST_RUN_PAGES).min(BATCH_PAGES);
        let all = match newest.end > recent {
            true if reading.setup.cached => newest.end - 1..newest.end,
            true => {
                newest
                    .start
                    .max(recent)
                    .max(newest.end.saturating_sub(run_pages))..newest.end
            }
            false => run_from(reading, oldest.clone()),
        };
        self.ask_for(reading, all, top);
    }

    /// The link is known to be full, so it asks for few pages and gives each as long as a full one needs.
    pub fn ask_for_oldest(&mut self, reading: &mut Reading, gap: &Range<u64>, top: u64) {
        self.timeouts = self.timeouts.max(FULL_TIMEOUTS);
        let pages = if reading.setup.cached {
            1
        } else {
            FIRST_RUN_PAGES
        };
        self.ask_for(reading, gap.start..gap.end.min(gap.start + pages), top);
    }

    /// Whether it is busy with pages after `page`, as it is with the newest part of a backlog.
    pub fn is_ahead_of(&self, page: u64) -> bool {
        let asked = self.open.as_ref().map(|open| &open.asked);
        matches!(asked, Some(Asked::Pages { all, is_edge: false, .. }) if all.start > page)
    }

    /// Asks `source` for the first of `pages`.
    pub fn ask_of(&mut self, reading: &mut Reading, source: Source, pages: Range<u64>) {
        let kept = self.open.take().filter(|it| it.source == source);
        let all = run_from(reading, pages);
        self.request(reading, (source, kept.map(|it| it.connection)), all, false);
    }

    pub fn ask_for(&mut self, reading: &mut Reading, all: Range<u64>, top: u64) {
        let recent = top.saturating_sub(RECENT_PAGES);
        // Every relay keeps the recent pages, but may have been started since.
        let needs_replica = all.start < recent + FIRST_RUN_PAGES && recent > 0;
        self.ask_best(reading, all, needs_replica);
    }

    /// Asks a replica for the first of `pages`.
    pub fn ask_replica(&mut self, reading: &mut Reading, pages: Range<u64>) {
        self.ask_best(reading, run_from(reading, pages), true);
    }

    fn ask_best(&mut self, reading: &mut Reading, all: Range<u64>, needs_replica: bool) {
        let replicas = reading.replicas();
        let kept = (self.open.take()).filter(|it| !needs_replica || replicas.contains(&it.source));
        let best = (reading.order).best(reading.now_ms(), |it| it.is_replica || !needs_replica);
        let (source, kept) = match (kept, best) {
            (Some(open), _) => (open.source, Some(open.connection)),
            (None, Some((source, at_ms))) if reading.clock.has_come(at_ms) => (source, None),
            _ => return,
        };
        self.request(reading, (source, kept), all, false);
    }

    fn request(
        &mut self,
        reading: &mut Reading,
        (source, kept): (Source, Option<BufferedConnection>),
        all: Range<u64>,
        is_edge: bool,
    ) {
        let path = reading.pages_path(all.start, all.end - all.start);
        self.edge = is_edge.then_some(all.start);
        (self.awaited, self.progress_ms) = (all.start, reading.now_ms());
        self.open = Some(Open {
            source,
            connection: reading.get_on(kept, source, &path),
            asked: Asked::Pages { all, is_edge },
        });
    }

    async fn take<S: Sink>(
        &mut self,
        open: &mut Open,
        reading: &mut Reading,
        backlog: &mut S,
    ) -> Result<(), Trouble> {
        loop {
            let (now_ms, next) = (reading.now_ms(), self.awaited);
            let Asked::Pages { all, is_edge } = &mut open.asked else {
                return Ok(());
            };
            if !backlog.batch().has_room(reading) {
                return Ok(());
            }
            let page = match open.connection.page(now_ms)? {
                Poll::Pending => {
                    if !S::TAKES_ANY_PACE {
                        reading.admit_begun(&open.connection)?;
                    }
                    return self.check_time(open, reading);
                }
                Poll::Ready(Some(page)) if page.page.header.number.0 == next && next < all.end => {
                    page
                }
                Poll::Ready(Some(_)) => return Err(Trouble::WrongPage),
                Poll::Ready(None) if next == all.start => return Err(Trouble::Malformed),
                Poll::Ready(None) => {
                    self.run_pages = Some((next - all.start) << u32::from(next == all.end));
                    open.asked = Asked::Nothing;
                    return Ok(());
                }
            };
            let page = match S::TAKES_ANY_PACE {
                true => reading.verify_at_any_pace(open.source, page).await?,
                false => reading.verify(open.source, page).await?,
            };
            if *is_edge && next == all.start {
                backlog.skip_to(reading, page.header())?;
            }
            self.awaited += 1;
            self.note_page(now_ms);
            backlog.batch().count_frame();
            backlog.add(reading, open.source, page)?;
        }
    }

    fn check_time(&mut self, open: &Open, reading: &Reading) -> Result<(), Trouble> {
        let connection = &open.connection;
        let is_dead = connection.heard_ms == 0
            && reading
                .clock
                .has_come(connection.active_ms() + (CONNECT_MS << (self.dead_dials / 2).min(2)));
        self.dead_dials += u32::from(is_dead);
        match is_dead
            || reading.connections.is_stuck(connection)
            || (!connection.is_excused() && self.has_timed_out(reading, connection.heard_ms, 0))
        {
            true => Err(timed_out()),
            false => Ok(()),
        }
    }
}

/// The pages to ask of a source that has answered 410 and then sent this head.
fn edge(reading: &Reading, backlog: &impl Sink, head: &[u8]) -> Result<Range<u64>, Trouble> {
    let first = reading.edge.first_to_ask(Head::parse(head)?);
    let pages = backlog.edge(first).ok_or_else(|| reading.withheld())?;
    Ok(run_from(reading, pages))
}

/// The first of `pages`, as many as one request takes.
fn run_from(reading: &Reading, pages: Range<u64>) -> Range<u64> {
    let count = if reading.setup.cached { 1 } else { BATCH_PAGES };
    pages.start..pages.end.min(pages.start.saturating_add(count))
}
