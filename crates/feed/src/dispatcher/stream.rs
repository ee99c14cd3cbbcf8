//! What one phone is still to be sent.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::Bucket;
use lantern_protocol::feed::{MAX_NEWEST, Request, SPAN_PAGES, Signal};
use lantern_protocol::page::{self, CONTEXT_BYTES};

use super::Pages;
use super::lead_in::{Due, LeadIn};
use crate::credit::Credit;
use crate::queue::{Class, Network};

/// While its phone is just back, a feed's first two minutes of backlog pass that of the others.
/// A dozing phone then reads in time beside a crowd that is still catching up.
pub(super) const JUST_BACK_AHEAD_S: f64 = 60.0;
/// Spare room goes to lead-ins before any other backlog.
const LEAD_IN_AHEAD_S: f64 = 3600.0;
/// A page that is hurried passes new pages that have waited for less than this.
pub(super) const HURRIED_AHEAD_S: f64 = 4.0;
/// Until its lead-in has gone, a feed's new pages let others' pass for this long after their publication.
/// The phones that cause the lag then bear more of it, and still too little to make them change relay.
const BEHIND_S: f64 = 1.5;
/// A feed queues one new page at a time. Each counts as queued since its publication, up to this long ago,
/// or the feed would never catch up on a link that lags by a round.
const CATCH_UP_S: f64 = 2.0;

/// A stream has at most one item of each kind in the queue.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Live,
    /// A page of the backlog that is due.
    LeadIn,
    Backlog,
}

pub(super) struct Stream {
    pub bucket: Bucket,
    pub network: Network,
    /// Since when the phone has been able to take pages. Any wait before that was its own.
    pub ready_us: u64,
    /// The relay has just started, and the phone has been trying for a page since before that.
    pub was_cut_off: bool,
    /// The phone says that it does.
    pub dozes: bool,
    /// The page to send next in order.
    pub next: u64,
    /// Pages from this one on go without their context.
    chained_from: u64,
    /// `None` for a plain stream, which is all in order and has no signals.
    pub feed: Option<Feed>,
    pub credit: Credit,
    pub is_queued: [bool; Part::ALL.len()],
    /// Its socket is full.
    pub is_blocked: bool,
}

pub(super) struct Feed {
    /// The pages that the start skipped, and then those that the phone named. Each is sent from its end.
    backlog: [Range<u64>; 2],
    lead_in: LeadIn,
    /// The backlog from this page on passes new pages.
    hurried_from: u64,
    start: Option<Signal>,
    pub tick_due: bool,
    moving: Moving,
}

#[derive(PartialEq)]
enum Moving {
    No,
    ToBeAsked,
    Asked,
}

impl Part {
    pub const ALL: [Self; 3] = [Self::Live, Self::LeadIn, Self::Backlog];

    pub fn class(self) -> Class {
        match self {
            Self::Live | Self::LeadIn => Class::Newest,
            Self::Backlog => Class::Recent,
        }
    }
}

impl Stream {
    pub fn plain(bucket: Bucket, network: Network, next: u64, chained_from: u64) -> Self {
        Self {
            bucket,
            network,
            ready_us: 0,
            was_cut_off: false,
            dozes: false,
            next,
            chained_from,
            feed: None,
            credit: Credit::None,
            is_queued: [false; Part::ALL.len()],
            is_blocked: false,
        }
    }

    pub fn feed(
        (bucket, network): (Bucket, Network),
        request: &Request,
        held: Range<u64>,
        lead_in: LeadIn,
    ) -> Self {
        let newest = held.end.saturating_sub(request.newest.clamp(1, MAX_NEWEST));
        let next = newest.max(held.start).max(request.from.unwrap_or(0));
        let from = request.from.unwrap_or(next);
        let in_memory = |pages: Range<u64>| pages.start.max(held.start)..pages.end.min(held.end);
        let feed = Feed {
            backlog: [from..next, request.back.start..request.back.end.min(from)].map(in_memory),
            lead_in,
            hurried_from: u64::MAX,
            start: Some(Signal::Start {
                first: held.start,
                next: held.end,
            }),
            tick_due: false,
            moving: Moving::No,
        };
        Self {
            feed: Some(feed),
            dozes: request.dozes,
            ..Self::plain(bucket, network, next, next.saturating_add(1))
        }
    }

    pub fn backlog_pages(&self, held: &Range<u64>) -> u64 {
        let in_memory = |pages: &Range<u64>| pages.end.saturating_sub(pages.start.max(held.start));
        match &self.feed {
            Some(feed) => feed.backlog.iter().map(in_memory).sum(),
            None => (held.end.saturating_sub(self.next)).saturating_sub(MAX_NEWEST),
        }
    }

    /// The pages of a feed's backlog from this one on.
    pub fn pages_from(&self, oldest: u64) -> u64 {
        let runs = self.feed.iter().flat_map(|feed| &feed.backlog);
        runs.map(|it| it.end.saturating_sub(it.start.max(oldest)))
            .sum()
    }

    /// `has_room` is whether the link can carry whole backlogs in time.
    pub fn due(&self, has_room: bool, now_us: u64) -> Option<Due> {
        let feed = self.feed.as_ref()?;
        let (oldest, at_us) = (0, feed.lead_in.all_due_us);
        let is_all =
            feed.hurried_from == oldest || has_room && self.credit == Credit::All && now_us < at_us;
        Some(if is_all {
            Due { oldest, at_us }
        } else {
            feed.lead_in.due
        })
    }

    pub fn hurry(&mut self, oldest: u64) {
        if let Some(feed) = &mut self.feed {
            feed.hurried_from = feed.hurried_from.min(oldest);
        }
    }

    pub fn is_hurried(&self) -> bool {
        (self.feed.as_ref()).is_some_and(|it| self.pages_from(it.hurried_from) > 0)
    }

    pub fn lacks_lead_in(&self) -> bool {
        (self.feed.as_ref()).is_some_and(|it| self.pages_from(it.lead_in.due.oldest) > 0)
    }

    /// Whether it is a feed that has not been asked to. One with much more than a lead-in due would lose time.
    pub fn may_move(&self, has_room: bool, now_us: u64) -> bool {
        let due = self
            .due(has_room, now_us)
            .map_or(0, |it| self.pages_from(it.oldest));
        (self.feed.as_ref()).is_some_and(|it| {
            it.moving == Moving::No && due <= self.pages_from(it.lead_in.due.oldest) + SPAN_PAGES
        })
    }

    pub fn ask_to_move(&mut self) {
        if let Some(feed) = &mut self.feed {
            feed.moving = Moving::ToBeAsked;
        }
    }

    /// Whether this part goes on its network's credit, and not in that network's turn.
    pub fn is_credited(&self, part: Part) -> bool {
        self.credit > Credit::None
            && (part == Part::LeadIn || part == Part::Backlog && self.lacks_lead_in())
    }

    /// How far before its turn this part goes. The next new page came at `published_us`.
    pub fn ahead_s(&self, part: Part, published_us: u64, now_us: u64) -> f64 {
        let Some(feed) = &self.feed else {
            return 0.0;
        };
        let age_s = now_us.saturating_sub(published_us) as f64 / 1e6;
        match part {
            Part::LeadIn => HURRIED_AHEAD_S,
            Part::Live if feed.start.is_some() && self.was_cut_off => HURRIED_AHEAD_S,
            Part::Live if feed.start.is_some() => 0.0,
            Part::Live if self.lacks_lead_in() => (age_s - BEHIND_S).min(CATCH_UP_S),
            Part::Live => age_s.min(CATCH_UP_S),
            Part::Backlog if self.is_credited(part) => LEAD_IN_AHEAD_S,
            Part::Backlog if feed.lead_in.is_just_back(now_us) => JUST_BACK_AHEAD_S,
            Part::Backlog => 0.0,
        }
    }

    /// Whether this part has something to send. A plain stream that is far behind has only backlog,
    /// apart from the one page that each new page earns it.
    pub fn wants(&self, part: Part, held: &Range<u64>) -> bool {
        match (part, &self.feed) {
            (Part::Live, Some(feed)) => {
                self.next < held.end || feed.start.is_some() || feed.tick_due
            }
            (Part::Live, None) => self.next < held.end && self.backlog_pages(held) == 0,
            (_, Some(Feed { start: Some(_), .. })) => false,
            (Part::LeadIn, _) => self.is_hurried(),
            (Part::Backlog, _) => self.backlog_pages(held) > 0,
        }
    }

    /// The signals and the page to write now. Either may be empty.
    pub fn take(&mut self, part: Part, pages: &impl Pages, majority: usize) -> (Vec<u8>, Bytes) {
        if let (Part::Backlog | Part::LeadIn, Some(feed)) = (part, &mut self.feed) {
            let number = feed.backlog.iter_mut().find_map(Range::next_back);
            let page = number.and_then(|number| pages.page(self.bucket, number));
            return (Vec::new(), page.unwrap_or_default());
        }
        let page = self.take_next(pages);
        let mut signals = Vec::new();
        if let Some(feed) = &mut self.feed {
            signals.extend(feed.start.take());
            if std::mem::take(&mut feed.tick_due) && page.is_none() {
                let next = pages.held(self.bucket).end;
                signals.push(Signal::Tick { next });
                let mut words = pages.words(self.bucket);
                words.retain(|word| word.next <= next);
                words.sort_by_key(|word| std::cmp::Reverse(word.clock_ms));
                signals.extend(words.into_iter().take(majority).map(Signal::Word));
            }
            if feed.moving == Moving::ToBeAsked {
                feed.moving = Moving::Asked;
                signals.push(Signal::Move);
            }
        }
        let signals = signals.into_iter().flat_map(Signal::encode);
        (signals.collect(), page.unwrap_or_default())
    }

    fn take_next(&mut self, pages: &impl Pages) -> Option<Bytes> {
        let (number, page) = (self.next, pages.page(self.bucket, self.next)?);
        self.next += 1;
        // The phone works the context out from the page before, width included.
        let before = number
            .checked_sub(1)
            .filter(|_| number >= self.chained_from);
        let before = before.and_then(|before| pages.page(self.bucket, before));
        match before.is_some_and(|it| page::column_bytes(&it) == page::column_bytes(&page)) {
            true => Some(page.slice(CONTEXT_BYTES..)),
            false => Some(page),
        }
    }
}
