//! What a phone remembers of the pairs of relays that have vouched for its encrypted answers.
//!
//! The reader writes it and the keeper stores it. Otherwise a pair could stall an audit until the app is
//! closed. None of it depends on a channel, or on anything that was decrypted.

use std::collections::VecDeque;

use lantern_notification::RATCHET_MS;
use lantern_protocol::{PageNumber, RelayId, Settings};
use lantern_subscription::encrypted::{PAGES_AN_AUDIT, Sample};
use serde::{Deserialize, Serialize};

/// A page's keys are kept for so many more, in which a pair that always lies escapes once in 150 times.
const DOUBTED_PAGES: u64 = 5 * PAGES_AN_AUDIT;
const DROPPED_MS: u64 = 86_400_000;
/// Far more than a day's lies among one shard's replicas, unless all of them lie.
const MAX_DROPPED: usize = 32;

/// What a pending audit counts for against its relays. That is more than others get for having no room for it.
const AUDITED_STRIKES: usize = 3;

/// A front and its partner.
pub(crate) type Pair = [RelayId; 2];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Audits {
    stretches: Vec<Stretch>,
    /// Oldest first.
    pub pending: VecDeque<Audit>,
    dropped: Vec<Dropped>,
    /// The one that vouched last, in order of their ids.
    #[serde(skip)]
    last_pair: Option<Pair>,
}

/// The first page that two relays have vouched for, among those of one day's keys.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// In order of their ids.
    pair: Pair,
    pub from: PageNumber,
    pub from_ms: u64,
}

/// An answer that has yet to be compared with whole pages.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Audit {
    pub pair: Pair,
    pub sample: Sample,
    pub page_ms: u64,
    /// Otherwise its voucher was wrong, and she has taken nothing from it.
    pub was_vouched: bool,
    /// How often new pages have come while its own were withheld.
    pub waits: u32,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Dropped {
    pair: Pair,
    fault: Fault,
    at_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Fault {
    /// A voucher did not fit its answer.
    Either,
    /// Whole pages have shown that this answer was false.
    Front,
    /// An answer that was vouched for has failed its audit.
    Both,
}

impl Audits {
    /// Returns whether that is news.
    pub fn note_vouched(&mut self, pair: Pair, from: PageNumber, from_ms: u64) -> bool {
        let pair = sorted(pair);
        self.last_pair = Some(pair);
        let is_same = |it: &Stretch| it.pair == pair && day(it.from_ms) == day(from_ms);
        let is_news = !(self.stretches.iter()).any(|it| is_same(it) && it.from <= from);
        if is_news {
            self.stretches.retain(|it| !is_same(it));
            self.stretches.push(Stretch {
                pair,
                from,
                from_ms,
            });
        }
        is_news
    }

    /// The earliest page that may have to be read again is of this time, once the cursor is at `cursor_ms`.
    pub fn doubted_since_ms(&self, cursor_ms: u64, settings: &Settings) -> u64 {
        if self.stretches.is_empty() {
            return cursor_ms;
        }
        let oldest_ms = (self.pending.iter()).fold(cursor_ms, |ms, it| ms.min(it.page_ms));
        // An audit that her link never carries must not keep old keys for a thief.
        (oldest_ms.saturating_sub(DOUBTED_PAGES * settings.page_gap_ms()))
            .max(cursor_ms.saturating_sub(RATCHET_MS))
    }

    /// Forgets the days whose keys are gone. Returns whether there were any.
    pub fn forget_old(&mut self, cursor_ms: u64, settings: &Settings) -> bool {
        let first_day = day(self.doubted_since_ms(cursor_ms, settings));
        let old = (self.stretches).extract_if(.., |it| day(it.from_ms) < first_day);
        old.count() > 0
    }

    pub fn drop_pair(&mut self, pair: Pair, fault: Fault, now_ms: u64) {
        self.dropped.retain(|it| it.holds(now_ms));
        let too_many = (self.dropped.len() + 1).saturating_sub(MAX_DROPPED);
        self.dropped.drain(..too_many);
        self.dropped.push(Dropped {
            pair,
            fault,
            at_ms: now_ms,
        });
    }

    pub fn clear_partner(&mut self, pair: Pair) {
        let is_open = |it: &&mut Dropped| (it.pair, it.fault) == (pair, Fault::Either);
        if let Some(dropped) = self.dropped.iter_mut().rfind(is_open) {
            dropped.fault = Fault::Front;
        }
    }

    /// Drops a pair whose audit has failed. Returns the first page to read again, if its keys remain.
    pub fn convict(&mut self, pair: Pair, now_ms: u64) -> Option<Stretch> {
        self.drop_pair(pair, Fault::Both, now_ms);
        self.pending.retain(|it| sorted(it.pair) != sorted(pair));
        let theirs = (self.stretches).extract_if(.., |it| it.pair == sorted(pair));
        theirs.min_by_key(|it| it.from)
    }

    /// Whether the pair that vouched last has an audit pending.
    pub fn awaits_last_pair(&self) -> bool {
        self.audited().any(|it| Some(sorted(it)) == self.last_pair)
    }

    fn audited(&self) -> impl Iterator<Item = Pair> {
        let vouched = self.pending.iter().filter(|it| it.was_vouched);
        vouched.map(|it| it.pair)
    }

    /// How often it has been dropped in the last day, and some more while its word awaits an audit.
    /// So two liars gain nothing by stalling one until the run ends.
    pub fn strikes(&self, relay: RelayId, now_ms: u64) -> usize {
        let is_against = |it: &&Dropped| match it.fault {
            Fault::Front => it.pair[0] == relay,
            Fault::Either | Fault::Both => it.pair.contains(&relay),
        };
        let recent = self.dropped.iter().filter(|it| it.holds(now_ms));
        recent.filter(is_against).count()
            + AUDITED_STRIKES * usize::from(self.audited().any(|it| it.contains(&relay)))
    }

    /// Whether the two have failed an audit together in the last day.
    pub fn have_colluded(&self, pair: Pair, now_ms: u64) -> bool {
        (self.dropped.iter()).any(|it| {
            it.fault == Fault::Both && sorted(it.pair) == sorted(pair) && it.holds(now_ms)
        })
    }
}

impl Dropped {
    /// A clock may have been put back since.
    fn holds(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.at_ms) < DROPPED_MS
    }
}

fn sorted([one, other]: Pair) -> Pair {
    [one.min(other), one.max(other)]
}

fn day(ms: u64) -> u64 {
    ms / RATCHET_MS
}
