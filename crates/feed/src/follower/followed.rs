//! Following one shard that the relay does not hold.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lantern_protocol::feed::{MAX_NEWEST, RECENT_PAGES};
use lantern_protocol::{RelayId, Shard};

use super::message::{Message, Output};
use super::span::{Span, Verified};

/// How long the usual source gets, once another replica has announced a page.
const GRACE_MS: u64 = 200;
/// How long a replica gets to answer, before another is asked.
const ANSWER_MS: u64 = 600;
/// A wider gap is jumped, and filled afterwards from the newest page back.
pub(super) const MAX_WANTED: u64 = 8;
/// Older pages fetched for each new one, until memory is full. That triples the shard's traffic to a
/// relay that has just started, for under two minutes.
const BACKFILL_PAGES: u64 = 2;
/// A follower that has gone this many page intervals without a page may be on a dead branch.
const STUCK_GAPS: u64 = 3;

#[derive(Default)]
pub(super) struct Followed {
    span: Option<Span>,
    /// Pages that came out of order.
    early: BTreeMap<u64, Verified>,
    replicas: BTreeMap<RelayId, Replica>,
    /// Since when a replica has had more than the span.
    behind_since_ms: Option<u64>,
    asked: Option<(RelayId, u64)>,
    advanced_at_ms: u64,
    /// The usual source has sent nothing since it last missed a page.
    is_source_late: bool,
    /// It then keeps its branch until a repair, for which that may be the only evidence.
    pub is_forked: bool,
}

#[derive(Default)]
struct Replica {
    /// `None` once it has been asked and has not delivered, until it speaks again.
    next: Option<u64>,
    heard_at_ms: u64,
    failed_at_ms: u64,
    asked_at_ms: u64,
}

/// What every step needs.
pub(super) struct Step<'a> {
    pub shard: Shard,
    pub source: RelayId,
    pub page_gap_ms: u64,
    pub now_ms: u64,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Followed {
    pub fn next_page(&self) -> Option<u64> {
        self.span.as_ref().map(|span| span.next)
    }

    /// By the word of two replicas, so that one liar cannot raise it.
    pub fn next_heard_of(&self) -> Option<u64> {
        let mut told = Vec::from_iter(self.replicas.values().filter_map(|it| it.next));
        told.sort_unstable();
        told.into_iter().nth_back(1)
    }

    /// A branch of a fork stays, as evidence.
    pub fn drop_pages(&mut self, step: &mut Step) {
        if self.span.take_if(|_| !self.is_forked).is_some() {
            self.early.clear();
            step.outputs.push_back(Output::Void(step.shard));
        }
    }

    /// How many replicas have said, since this time, that they have no more than the span.
    pub fn confirmations(&self, since_ms: u64) -> usize {
        let next = self.span.as_ref().map_or(0, |span| span.next);
        // The page that they announce is on its way.
        let next = next + u64::from(self.span.is_some());
        let confirms =
            |it: &&Replica| it.heard_at_ms >= since_ms && it.next.is_some_and(|it| it <= next);
        self.replicas.values().filter(confirms).count()
    }

    /// The clock has been set back, so what was heard would stay fresh, and no wait would end.
    pub fn forget_times(&mut self) {
        self.replicas.clear();
        (self.behind_since_ms, self.asked, self.advanced_at_ms) = (None, None, 0);
    }

    pub fn handle_has(&mut self, from: RelayId, next: u64, now_ms: u64) {
        let replica = self.replicas.entry(from).or_default();
        (replica.next, replica.heard_at_ms) = (Some(next), now_ms);
    }

    pub fn handle_pages(&mut self, from: RelayId, pages: Verified, step: &mut Step) {
        self.is_source_late &= from != step.source;
        let is_newer = (self.span.as_ref()).is_none_or(|span| pages.number >= span.next);
        if is_newer {
            let claimed = self.replicas.get(&from).and_then(|replica| replica.next);
            let next = pages.number.saturating_add(1).max(claimed.unwrap_or(0));
            self.handle_has(from, next, step.now_ms);
        }
        let Some(span) = &mut self.span else {
            return self.restart(pages, step);
        };
        if span.contradicts(&pages) {
            self.is_forked = true;
        } else if !is_newer {
            if span.extend(&pages) {
                (step.outputs).push_back(Output::Publish(step.shard, pages.number, pages.pages));
            }
        } else if pages.number - span.next > MAX_WANTED {
            if !self.is_forked {
                self.restart(pages, step);
            }
        } else {
            self.early.insert(pages.number, pages);
            self.take_early(from, step);
        }
    }

    /// Asks for what is missing. Returns when to look again.
    pub fn handle_time(&mut self, step: &mut Step) -> Option<u64> {
        if let Some((asked, at_ms)) = self.asked {
            if step.now_ms < at_ms + ANSWER_MS {
                return Some(at_ms + ANSWER_MS);
            }
            let replica = self.replicas.entry(asked).or_default();
            (replica.next, replica.failed_at_ms, self.asked) = (None, step.now_ms, None);
        }
        let (next, is_stuck) = (
            self.span.as_ref().map(|span| span.next),
            self.is_stuck(step),
        );
        let has_news = |theirs: u64| {
            theirs > next.unwrap_or(0) || is_stuck && Some(theirs) != next && theirs > 0
        };
        let Some((relay, theirs)) = self.choose(has_news) else {
            self.behind_since_ms = None;
            return None;
        };
        let grace_ms = if self.is_source_late || next.is_none() {
            0
        } else {
            GRACE_MS
        };
        let ask_at_ms = *self.behind_since_ms.get_or_insert(step.now_ms) + grace_ms;
        if step.now_ms < ask_at_ms {
            return Some(ask_at_ms);
        }
        let near = next.filter(|next| (1..=MAX_WANTED).contains(&theirs.saturating_sub(*next)));
        let early = self.early.keys().next().copied();
        let wanted = near.map_or(theirs - 1..theirs, |next| {
            next..theirs.min(early.unwrap_or(theirs))
        });
        self.ask(relay, wanted, step);
        self.asked = Some((relay, step.now_ms));
        Some(step.now_ms + ANSWER_MS)
    }

    fn is_stuck(&self, step: &Step) -> bool {
        step.now_ms > self.advanced_at_ms + STUCK_GAPS * step.page_gap_ms
    }

    /// Replicas take turns, and one that has failed comes last.
    fn choose(&self, fits: impl Fn(u64) -> bool) -> Option<(RelayId, u64)> {
        let fitting = (self.replicas.iter()).filter(|(_, it)| it.next.is_some_and(&fits));
        let (relay, replica) = fitting.min_by_key(|(_, it)| (it.failed_at_ms, it.asked_at_ms))?;
        Some((*relay, replica.next?))
    }

    fn ask(&mut self, relay: RelayId, numbers: Range<u64>, step: &mut Step) {
        self.replicas.entry(relay).or_default().asked_at_ms = step.now_ms;
        (step.outputs).push_back(Output::Send(relay, step.shard, Message::Want(numbers)));
    }

    fn restart(&mut self, pages: Verified, step: &mut Step) {
        self.span = Some(Span::of(&pages));
        self.early.clear();
        self.advance(pages, step);
        self.backfill(MAX_NEWEST, step);
    }

    fn take_early(&mut self, from: RelayId, step: &mut Step) {
        let mut has_advanced = false;
        while let Some(span) = &mut self.span
            && let Some(pages) = self.early.remove(&span.next)
        {
            if !span.extend(&pages) {
                self.is_forked = true;
                break;
            }
            has_advanced = true;
            self.advance(pages, step);
        }
        if has_advanced {
            self.is_source_late = from != step.source;
            self.backfill(BACKFILL_PAGES, step);
        }
    }

    fn advance(&mut self, pages: Verified, step: &mut Step) {
        (self.advanced_at_ms, self.behind_since_ms, self.asked) = (step.now_ms, None, None);
        (step.outputs).push_back(Output::Publish(step.shard, pages.number, pages.pages));
    }

    /// An answer that is lost is asked for again with the next page.
    fn backfill(&mut self, count: u64, step: &mut Step) {
        let Some(Span { first, next, .. }) = self.span else {
            return;
        };
        let oldest = first
            .saturating_sub(count)
            .max(next.saturating_sub(RECENT_PAGES));
        if oldest < first
            && let Some((relay, _)) = self.choose(|theirs| theirs.saturating_add(1) >= next)
        {
            self.ask(relay, oldest..first, step);
        }
    }
}
