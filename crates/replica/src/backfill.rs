//! Finding holes in the archive and filling them from peers, newest first.
//!
//! A replica that was long away takes a snapshot of a few hundred bytes and follows live rounds at
//! once; the pages that it missed are holes. So are records that the disk has damaged. Each peer has
//! one bounded request at a time, and no two are asked for the same page.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::RelayId;
use rangemap::RangeSet;

use crate::message::FETCH_PAGES;

/// Pages that one tick looks up in the archive's tables: a year's take a minute and a half.
const LOOK_UPS: u64 = 8 << 10;
const REPLY_WAIT_MS: u64 = 500;
/// Time spent waiting for an answer earns bytes too, up to this much.
const CREDIT_MS: u64 = 200;
/// The rest before asking again for pages that no peer had.
const RETRY_MS: u64 = 5_000;
const RECHECK_MS: u64 = 1_000;
/// After this many, a page that nobody has no longer keeps a newcomer from voting.
const MAX_FAILED_PASSES: u32 = 12;

#[derive(Default)]
struct Source {
    /// The pages that it has been asked for, and when the answer is due.
    request: Option<(Vec<u64>, u64)>,
    /// What it has failed to give in this pass.
    lacks: RangeSet<u64>,
    /// Requests in a row that it has not answered.
    failures: u32,
}

#[derive(Default)]
pub(crate) struct Backfill {
    /// Pages below this are still to be looked up.
    unknown_below: u64,
    is_looking_up: bool,
    missing: RangeSet<u64>,
    /// Those of `missing` that were stored once.
    damaged: RangeSet<u64>,
    /// Those of `missing` that have come, and are not yet on the disk.
    received: RangeSet<u64>,
    sources: BTreeMap<RelayId, Source>,
    retry_at_ms: u64,
    /// When the pages received so far will have been paid for.
    rest_until_us: u64,
    failed_passes: u32,
    recheck_from: u64,
    recheck_at_ms: u64,
    swept: bool,
    pub repaired: u64,
}

fn each(numbers: &[u64]) -> impl Iterator<Item = Range<u64>> {
    numbers.iter().map(|&number| number..number + 1)
}

impl Backfill {
    /// Looks for every page below `end` again.
    pub fn sweep_below(&mut self, end: u64) {
        self.unknown_below = self.unknown_below.max(end);
        (self.swept, self.failed_passes) = (false, 0);
    }

    /// Whether the holes have been found, and those that peers can fill filled.
    pub fn is_swept(&self) -> bool {
        self.swept
    }

    /// How many pages from `first` on are not known to be here.
    pub fn lacking(&self, first: u64) -> u64 {
        let known = first.max(self.unknown_below);
        let length = |hole: &Range<u64>| hole.end.saturating_sub(hole.start.max(known));
        known - first + self.missing.iter().map(length).sum::<u64>()
    }

    /// Notes a page that could not be read. Returns whether that is news.
    pub fn note_damage(&mut self, number: u64) -> bool {
        let is_news = number >= self.unknown_below && !self.missing.contains(&number);
        if is_news {
            self.missing.insert(number..number + 1);
            self.damaged.insert(number..number + 1);
        }
        is_news
    }

    pub fn is_stored(&self, number: u64) -> bool {
        !self.missing.contains(&number)
    }

    pub fn wants(&self, number: u64) -> bool {
        self.missing.contains(&number) && !self.received.contains(&number)
    }

    pub fn note_received(&mut self, from: RelayId, number: u64) {
        self.received.insert(number..number + 1);
        let source = self.sources.entry(from).or_default();
        source.request.take_if(|it| it.0.contains(&number));
        source.failures = 0;
    }

    /// Returns whether the page replaces a damaged one.
    pub fn note_stored(&mut self, number: u64) -> bool {
        let was_damaged = self.damaged.contains(&number);
        self.repaired += u64::from(was_damaged);
        self.forget(number..number + 1);
        was_damaged
    }

    /// A few of the missing pages are read again each second, since a read may fail for a passing cause.
    pub fn recheck(&mut self, now_ms: u64) -> Option<Vec<u64>> {
        (now_ms >= self.recheck_at_ms).then_some(())?;
        let (from, missing) = (self.recheck_from, self.missing.iter());
        let later = missing.flat_map(|hole| hole.start.max(from)..hole.end);
        let numbers = Vec::from_iter(later.take(FETCH_PAGES));
        self.recheck_at_ms = now_ms + RECHECK_MS;
        self.recheck_from = numbers.get(FETCH_PAGES - 1).map_or(0, |last| last + 1);
        (!numbers.is_empty()).then_some(numbers)
    }

    pub fn note_intact(&mut self, number: u64) {
        if self.wants(number) {
            self.forget(number..number + 1);
        }
    }

    /// Puts the next request off until these bytes have been earned at this speed.
    pub fn rest_after(&mut self, bytes: usize, kbit_per_s: u64, now_ms: u64) {
        let from_us = (self.rest_until_us).max(now_ms.saturating_sub(CREDIT_MS) * 1_000);
        self.rest_until_us = from_us + bytes as u64 * 8_000 / kbit_per_s.max(1);
    }

    /// The next pages to look up, of those from `first` on.
    pub fn sweep(&mut self, first: u64) -> Option<Range<u64>> {
        if first > 0 {
            self.forget(0..first);
        }
        if self.unknown_below <= first {
            self.swept |= self.missing.is_empty()
                || self.failed_passes >= MAX_FAILED_PASSES && self.received.is_empty();
            return None;
        }
        let start = first.max(self.unknown_below.saturating_sub(LOOK_UPS));
        (!std::mem::replace(&mut self.is_looking_up, true)).then_some(start..self.unknown_below)
    }

    pub fn note_absent(&mut self, looked_up: Range<u64>, absent: &[u64]) {
        self.is_looking_up = false;
        if self.unknown_below == looked_up.end {
            self.missing.extend(each(absent));
            self.unknown_below = looked_up.start;
        }
    }

    /// The requests that are due. `peers` are those in touch, best first, of whom `at_once` may be asked.
    pub fn requests(
        &mut self,
        mut peers: Vec<RelayId>,
        at_once: usize,
        (now_ms, transfer_ms): (u64, u64),
    ) -> Vec<(RelayId, Vec<u64>)> {
        let (mut taken, mut asked) = (self.received.clone(), 0);
        for source in self.sources.values_mut() {
            if let Some((numbers, _)) = source.request.take_if(|it| now_ms >= it.1) {
                source.lacks.extend(each(&numbers));
                source.failures += 1;
                self.retry_at_ms = now_ms + RETRY_MS;
            }
            asked += usize::from(source.request.is_some());
            taken.extend(source.request.iter().flat_map(|it| each(&it.0)));
        }
        let mut requests = Vec::new();
        if now_ms < self.rest_until_us / 1_000 || peers.is_empty() {
            return requests;
        }
        peers.sort_by_key(|peer| self.sources.get(peer).map_or(0, |it| it.failures));
        for peer in peers {
            let source = self.sources.entry(peer).or_default();
            if asked >= at_once || source.request.is_some() {
                continue;
            }
            let barred = &taken | &source.lacks;
            let parts = |hole| Vec::from_iter(barred.gaps(hole)).into_iter().rev();
            let open = self.missing.iter().rev().flat_map(parts);
            let numbers = Vec::from_iter(open.flat_map(Iterator::rev).take(FETCH_PAGES));
            if !numbers.is_empty() {
                asked += 1;
                taken.extend(each(&numbers));
                source.request = Some((numbers.clone(), now_ms + REPLY_WAIT_MS + transfer_ms));
                requests.push((peer, numbers));
            }
        }
        if asked == 0 && self.missing != self.received && now_ms >= self.retry_at_ms {
            self.sources.clear();
            self.failed_passes += 1;
        }
        requests
    }

    pub fn has_holes(&self) -> bool {
        !self.missing.is_empty()
    }

    fn forget(&mut self, numbers: Range<u64>) {
        let lacks = self.sources.values_mut().map(|it| &mut it.lacks);
        for set in lacks.chain([&mut self.missing, &mut self.damaged, &mut self.received]) {
            set.remove(numbers.clone());
        }
        if self.missing.is_empty() {
            self.sources.clear();
        }
    }
}
