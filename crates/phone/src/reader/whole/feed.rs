//! One source of new pages: a relay's feed, or requests for one page after another that act as one.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::task::{Poll, ready};

use lantern_protocol::feed::{self, Signal};
use lantern_protocol::{CertifiedPage, Header, Settings, page, sizing};

use crate::buffered::BufferedConnection;
use crate::chain::{Cursor, VerifiedPage};
use crate::error::Trouble;
use crate::reader::reading::Reading;
use crate::transport::{Fed, Head, Source};

/// With the 300 ms that a relay waits before it ticks, 1 s after a page was due.
const TICK_GRACE_MS: u64 = 700;
/// A poll gets no tick, so it outwaits a lost round.
const POLL_GRACE_MS: u64 = 2700;
/// The least time from one poll to the next for the same page.
const POLL_AGAIN_MS: u64 = 1000;
/// What a feed that has just answered gets before lateness counts against it.
pub(super) const NEW_FEED_MS: u64 = 2500;
/// With its header and certificate.
const MAX_PAGE_BYTES: usize = Settings::MAX_PAGE_COLUMN_BYTES + (64 << 10);

pub(super) struct Feed {
    pub source: Source,
    /// Absent only while a request is being made.
    connection: Option<BufferedConnection>,
    asked: feed::Request,
    way: Way,
    pub opened_ms: u64,
    /// The page that is still to come, as the source last said or showed. `None` until it answers.
    pub next: Option<u64>,
    started_ms: u64,
    was_last_a_page: bool,
    /// When its last signal came.
    pub signal_ms: u64,
    /// No earlier page will come.
    first: u64,
    /// How many pages as large as its newest a relay keeps in memory.
    in_memory: u64,
    /// After the highest page that it sent, with that page's width.
    highest: Option<(Cursor, u16)>,
    highest_ms: u64,
    lowest: u64,
    /// It is to take over as soon as it answers, from a feed that still works.
    pub is_successor: bool,
}

#[derive(Clone, Copy)]
enum Way {
    Pushed,
    AskedHead,
    WillAsk { page: u64, at_ms: u64 },
    Asked { page: u64 },
}

impl Feed {
    pub fn open(
        reading: &mut Reading,
        (source, kept): (Source, Option<BufferedConnection>),
        asked: feed::Request,
        polls: bool,
    ) -> Self {
        let (way, path) = match polls {
            true => (Way::AskedHead, "head".to_owned()),
            false => (
                Way::Pushed,
                format!("feed?{asked}&format={}", sizing::FORMAT as u8),
            ),
        };
        Self {
            source,
            connection: Some(reading.get_on(kept, source, &path)),
            asked,
            way,
            opened_ms: reading.now_ms(),
            next: None,
            started_ms: 0,
            was_last_a_page: false,
            signal_ms: 0,
            first: u64::MAX,
            in_memory: feed::RECENT_PAGES,
            highest: None,
            highest_ms: 0,
            lowest: u64::MAX,
            is_successor: false,
        }
    }

    pub fn connection(&self) -> &BufferedConnection {
        self.connection.as_ref().expect("a feed has a connection")
    }

    pub fn close(self, reading: &mut Reading) {
        (self.connection.into_iter())
            .for_each(|connection| reading.connections.put_back(self.source, connection));
    }

    /// How long a feed that works can go without a byte.
    pub fn usual_silence_ms(&self, settings: &Settings) -> u64 {
        match self.way {
            Way::Pushed => feed::tick_after_ms(settings) + TICK_GRACE_MS,
            _ if self.is_sending_pages() => settings.page_gap_ms() + POLL_GRACE_MS,
            _ => 2 * settings.page_gap_ms() + TICK_GRACE_MS,
        }
    }

    /// How many pages before `top` it would send again. One that is to bring a backlog counts none.
    pub fn repeats(&self, top: u64) -> u64 {
        let from = self.asked.from.filter(|_| self.asked.back.is_empty());
        from.map_or(0, |from| top.saturating_sub(from))
    }

    /// Whether it has yet to have the time to show its pages.
    pub fn is_new(&self, reading: &Reading) -> bool {
        self.highest.is_none() && !reading.clock.has_come(self.started_ms + NEW_FEED_MS)
    }

    /// Whether a page, or part of one, has come since its last signal.
    pub fn is_sending_pages(&self) -> bool {
        self.next.is_some() && (self.was_last_a_page || self.connection().is_within_item)
    }

    /// Whether it is a poll that has waited for as long as a feed takes to tick.
    pub fn would_have_ticked(&self, reading: &Reading) -> bool {
        let tick_ms = self.connection().active_ms() + feed::tick_after_ms(reading.settings());
        !matches!(self.way, Way::Pushed) && reading.clock.has_come(tick_ms)
    }

    /// Whether this page of the backlog is still to come, while `top` is the newest's successor.
    pub fn owes(&self, page: u64, top: u64) -> bool {
        self.holds(page, top) && self.was_asked_for(page) && page < self.lowest
    }

    /// Whether the relay would send this page of the backlog to a feed that asked for it.
    pub fn could_send(&self, page: u64, top: u64) -> bool {
        self.holds(page, top) && !self.was_asked_for(page)
    }

    /// How many of these pages the relay lacks, although they are recent enough to be in memory.
    pub fn lacks_recent(&self, pages: &Range<u64>, top: u64) -> u64 {
        let oldest = pages.start.max(top.saturating_sub(self.in_memory));
        u64::from(matches!(self.way, Way::Pushed))
            * pages.end.min(self.first).saturating_sub(oldest)
    }

    fn holds(&self, page: u64, top: u64) -> bool {
        let first = self.first.max(top.saturating_sub(feed::RECENT_PAGES));
        matches!(self.way, Way::Pushed) && page >= first
    }

    fn was_asked_for(&self, page: u64) -> bool {
        self.asked.from.is_some_and(|from| from <= page) || self.asked.back.contains(&page)
    }

    /// `in_order` keeps a poll from skipping to the newest pages.
    pub fn read(&mut self, reading: &mut Reading, in_order: bool) -> Poll<Result<Fed, Trouble>> {
        let fed = ready!(self.next_frame(reading, in_order))?;
        match (&fed, self.next) {
            (Fed::Signal(Signal::Start { first, next }), None) => {
                (self.first, self.next, self.started_ms) = (*first, Some(*next), reading.now_ms());
            }
            (_, None) | (Fed::Signal(Signal::Start { .. }), _) => Err(Trouble::Malformed)?,
            (Fed::Signal(Signal::Tick { next }), _) => self.next = Some(*next),
            _ => {}
        }
        self.was_last_a_page = matches!(fed, Fed::Page(_));
        if !self.was_last_a_page {
            self.signal_ms = reading.now_ms();
        }
        Poll::Ready(Ok(fed))
    }

    /// Call it before [`Self::note`]. A feed that skips pages starts with the oldest of the newest that it
    /// was asked for. One that skips to a later page has made backlog of new pages, and is not waited for.
    pub fn check_start(&mut self, reading: &Reading, header: &Header) {
        let has_skipped =
            self.highest.is_none() && self.asked.from.is_some_and(|from| from < header.number.0);
        let least_age_ms =
            self.asked.newest.saturating_sub(2) * u64::from(reading.settings().round_ms);
        let now_ms = reading.timetable.federation_ms(reading.now_ms());
        let age_ms = reading.schedule(header).age_ms(now_ms).max(0) as u64;
        if has_skipped && age_ms < least_age_ms {
            self.first = self.first.max(header.number.0);
        }
    }

    /// New pages must come in order, and the backlog in reverse. For a new page that follows another
    /// from the round before, returns the time between them.
    pub fn note(&mut self, page: &VerifiedPage, now_ms: u64) -> Result<Option<u64>, Trouble> {
        let Header { number, round, .. } = *page.header();
        let follows = (self.highest).is_some_and(|(it, _)| (it.next, it.round) == (number, round));
        let waited_ms = follows.then_some(now_ms - self.highest_ms);
        let is_new = match self.highest {
            Some((after, _)) => number == after.next,
            None => self.asked.from.is_none_or(|from| from <= number.0),
        };
        if is_new {
            let column_bytes = page.directory().settings.column_bytes;
            self.highest = Some((Cursor::after(page.link()), column_bytes));
            self.highest_ms = now_ms;
            // It may have pushed one that was announced out of the relay's memory.
            self.in_memory = feed::pages_in_memory(page.bytes());
            self.first = self
                .first
                .max(number.next().0.saturating_sub(self.in_memory));
        } else if number.0 >= self.lowest {
            return Err(Trouble::WrongPage);
        }
        self.lowest = self.lowest.min(number.0);
        if is_new {
            // A source that claimed pages which it does not have would never let the phone be current.
            let (next, claimed) = (number.next().0, self.next.unwrap_or(0));
            self.next = Some(claimed.clamp(next, next + feed::MAX_NEWEST));
        }
        Ok(waited_ms)
    }

    fn next_frame(&mut self, reading: &mut Reading, in_order: bool) -> Poll<Result<Fed, Trouble>> {
        if let Way::WillAsk { page, at_ms } = self.way {
            if !reading.clock.has_come(at_ms) {
                return Poll::Pending;
            }
            let connection = reading.get_on(
                self.connection.take(),
                self.source,
                &format!("pages/{page}"),
            );
            (self.connection, self.way) = (Some(connection), Way::Asked { page });
        }
        let (now_ms, highest) = (reading.now_ms(), self.highest);
        let connection = self.connection.as_mut().expect("a feed has a connection");
        Poll::Ready(Ok(match self.way {
            Way::Pushed | Way::WillAsk { .. } => {
                // A forked page that leaves this out fails its certificate.
                let context = || {
                    let (after, column_bytes) = highest?;
                    Some(page::context(
                        reading.setup.bucket,
                        after.next,
                        column_bytes,
                        &after.previous?,
                    ))
                };
                ready!(connection.fed(context, now_ms))?
                    .ok_or(io::Error::from(ErrorKind::UnexpectedEof))?
            }
            Way::AskedHead => {
                let Head { first, next } =
                    Head::parse(&ready!(connection.body(Head::MAX_BYTES, now_ms))?)?;
                let newest = next.saturating_sub(self.asked.newest).max(first);
                let page = match self.asked.from {
                    Some(from) if in_order || from > newest => from,
                    _ => newest,
                };
                self.way = Way::WillAsk { page, at_ms: 0 };
                Fed::Signal(Signal::Start { first, next })
            }
            Way::Asked { page } => match ready!(connection.body(MAX_PAGE_BYTES, now_ms)) {
                Err(Trouble::Status(404)) if Some(page) >= self.next => {
                    let at_ms = connection.asked_ms + POLL_AGAIN_MS;
                    self.way = Way::WillAsk { page, at_ms };
                    let next = self.next.unwrap_or(page);
                    Fed::Signal(Signal::Tick { next })
                }
                body => {
                    let got = CertifiedPage::decode(body?.into())?;
                    if got.page.header.number.0 != page {
                        Err(Trouble::WrongPage)?;
                    }
                    self.way = Way::WillAsk {
                        page: page + 1,
                        at_ms: 0,
                    };
                    Fed::Page(got)
                }
            },
        }))
    }
}
