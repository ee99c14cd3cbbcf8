//! Finding holes in the archive and filling them from peers, newest first.
//!
//! A replica that was long away takes a snapshot of a few hundred bytes and follows live rounds at
//! once; the pages that it missed are holes. So are records that the disk has damaged. One bounded
//! request is out at a time.

use std::ops::Range;

use lantern_protocol::RelayId;
use rangemap::RangeSet;

use crate::message::FETCH_PAGES;

/// Pages that one tick looks up in the archive's tables: a year's take a minute and a half.
const LOOK_UPS_PER_TICK: u64 = 8 << 10;
/// Old pages go ahead of phones on the uplink of the peer that sends them, so they get this much of it.
const UPLINK_PERCENT: u64 = 4;
const REPLY_WAIT_MS: u64 = 500;
/// The rest before asking again for pages that no peer had.
const RETRY_MS: u64 = 5_000;
const RECHECK_MS: u64 = 1_000;
/// After this many, a page that nobody has no longer keeps a newcomer from voting.
const MAX_FAILED_PASSES: u32 = 12;

#[derive(Default)]
pub(crate) struct Backfill {
    /// Pages below this are still to be looked up.
    unknown_below: u64,
    missing: RangeSet<u64>,
    /// Those of `missing` that were stored once.
    damaged: RangeSet<u64>,
    /// Those of `missing` that every peer has been asked for in this pass.
    unanswered: RangeSet<u64>,
    /// Picks the peer to ask. It moves on only when one fails to help.
    asked: usize,
    unhelpful: usize,
    reply_due_ms: Option<u64>,
    retry_at_ms: u64,
    /// When the pages received so far will have been paid for.
    rest_until_us: u64,
    failed_passes: u32,
    recheck_from: u64,
    recheck_at_ms: u64,
    filled_any: bool,
    swept: bool,
    pub repaired: u64,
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
        let holes = self
            .missing
            .iter()
            .map(|hole| hole.end.saturating_sub(hole.start.max(known)));
        known - first + holes.sum::<u64>()
    }

    /// Notes a page that could not be read. Returns whether that is news.
    pub fn note_damage(&mut self, number: u64) -> bool {
        let is_news = number >= self.unknown_below && !self.wants(number);
        if is_news {
            self.missing.insert(number..number + 1);
            self.damaged.insert(number..number + 1);
        }
        is_news
    }

    pub fn wants(&self, number: u64) -> bool {
        self.missing.contains(&number)
    }

    /// Returns whether the page replaces a damaged one.
    pub fn filled(&mut self, number: u64) -> bool {
        let was_damaged = self.damaged.contains(&number);
        self.repaired += u64::from(was_damaged);
        self.forget(number..number + 1);
        (self.unhelpful, self.reply_due_ms, self.filled_any) = (0, None, true);
        was_damaged
    }

    /// Reads a few of the missing pages again each second, since a read may fail for a passing cause.
    pub fn recheck(&mut self, now_ms: u64, is_intact: impl Fn(u64) -> bool) {
        if now_ms < self.recheck_at_ms {
            return;
        }
        let (from, missing) = (self.recheck_from, self.missing.iter());
        let later = missing.flat_map(|hole| hole.start.max(from)..hole.end);
        let numbers = Vec::from_iter(later.take(FETCH_PAGES));
        self.recheck_at_ms = now_ms + RECHECK_MS;
        self.recheck_from = numbers.get(FETCH_PAGES - 1).map_or(0, |last| last + 1);
        for number in numbers.into_iter().filter(|it| is_intact(*it)) {
            self.forget(number..number + 1);
        }
    }

    /// Puts the next request off until an uplink of this speed has earned these bytes.
    pub fn rest_after(&mut self, bytes: usize, uplink_mbit: u32, now_ms: u64) {
        let rest_us = bytes as u64 * 8 * 100 / (UPLINK_PERCENT * u64::from(uplink_mbit));
        self.rest_until_us = self.rest_until_us.max(now_ms * 1_000) + rest_us;
    }

    /// Looks up more of the pages from `first` on. Returns whether the last hole has just been filled.
    pub fn sweep(&mut self, first: u64, absent: impl Fn(Range<u64>) -> Vec<u64>) -> bool {
        if first > 0 {
            self.forget(0..first);
        }
        if self.unknown_below > first {
            let start = first.max(self.unknown_below.saturating_sub(LOOK_UPS_PER_TICK));
            let holes = absent(start..self.unknown_below).into_iter();
            self.missing.extend(holes.map(|number| number..number + 1));
            self.unknown_below = start;
        }
        if self.unknown_below > first || self.askable().next().is_some() {
            return false;
        }
        self.swept |= self.missing.is_empty() || self.failed_passes >= MAX_FAILED_PASSES;
        std::mem::take(&mut self.filled_any)
    }

    /// The next request, if one is due. `peers` are those in touch.
    pub fn request(
        &mut self,
        peers: &[RelayId],
        now_ms: u64,
        transfer_ms: u64,
    ) -> Option<(RelayId, Vec<u64>)> {
        let is_resting = now_ms < self.rest_until_us / 1_000;
        if is_resting || peers.is_empty() || self.reply_due_ms.is_some_and(|due_ms| now_ms < due_ms)
        {
            return None;
        }
        let numbers: Vec<u64> = self.askable().take(FETCH_PAGES).collect();
        if numbers.is_empty() {
            if !self.unanswered.is_empty() && now_ms >= self.retry_at_ms {
                self.unanswered.clear();
                self.failed_passes += 1;
            }
            return None;
        }
        if self.reply_due_ms.take().is_some() {
            self.asked += 1;
            self.unhelpful += 1;
        }
        if self.unhelpful >= peers.len() {
            self.unanswered
                .extend(numbers.iter().map(|&number| number..number + 1));
            (self.unhelpful, self.retry_at_ms) = (0, now_ms + RETRY_MS);
            return None;
        }
        self.reply_due_ms = Some(now_ms + REPLY_WAIT_MS + transfer_ms);
        Some((peers[self.asked % peers.len()], numbers))
    }

    /// Newest first.
    fn askable(&self) -> impl Iterator<Item = u64> {
        let parts = |hole| Vec::from_iter(self.unanswered.gaps(hole)).into_iter().rev();
        self.missing
            .iter()
            .rev()
            .flat_map(parts)
            .flat_map(Iterator::rev)
    }

    fn forget(&mut self, numbers: Range<u64>) {
        for set in [&mut self.missing, &mut self.damaged, &mut self.unanswered] {
            set.remove(numbers.clone());
        }
    }
}
