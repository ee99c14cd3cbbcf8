//! Fetching the receipts that a follower has skipped.
//!
//! A run saves its recipients only if no page that it spans had fakes in her columns, and only the page's
//! receipt shows that. Every agent recalls what it has skipped, or asking would show who is sending.
//! See journal/bugs/missed-receipts.md.

use std::collections::VecDeque;
use std::ops::Range;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{
    Directory, Hash, PageNumber, PublicKey, Receipt, RelayId, Round, Settings, Shard,
};
use lantern_round::ToRelay;
use roaring::RoaringTreemap;

/// So many may always be on their way. A new receipt never waits long behind them, even on a thin link.
const LEAST_WINDOW: usize = 2;
/// An answer that takes so much longer than the quickest has waited in a queue.
const QUEUED_MS: u64 = 100;
/// No run spans more: readers wait for a rest until the end of the next day.
const REACH_MS: u64 = 2 * 24 * 60 * 60 * 1000;
/// Of offers that have no receipt. An older one passes for fakes.
const KEPT_OFFERS: usize = 4096;

/// Times are on a clock that never jumps.
pub(crate) struct Recalls {
    shards: Vec<Recall>,
    /// How many may be on their way at once. It grows while answers meet no queue.
    window: usize,
    quickest_ms: u64,
}

/// One shard's.
#[derive(Clone, Default)]
pub(crate) struct Recall {
    /// From the page after the last that had fakes or was given up, to the newest.
    pages: Range<u64>,
    /// Those of them whose receipts she has not seen.
    lacking: RoaringTreemap,
    /// A receipt is given up so many pages later.
    reach: u64,
    /// Her offers that have no receipt, which are no fakes in the pages of their own rounds. Each is hashed
    /// under the version of its invite, and under the one that pages then named.
    offers: VecDeque<(Round, [Option<Hash>; 2])>,
    /// The version of the newest receipt.
    pub named: u32,
    /// Picks the replica. It moves on when one does not answer.
    choice: usize,
    asked: Option<PageNumber>,
    asked_ms: u64,
}

impl Recalls {
    pub fn new(settings: &Settings, key: &PublicKey) -> Self {
        let recall = Recall {
            reach: reach(settings),
            choice: key.0[0].into(),
            ..Recall::default()
        };
        Self {
            shards: vec![recall; settings.shards.into()],
            window: LEAST_WINDOW,
            quickest_ms: u64::MAX,
        }
    }

    pub fn of(&mut self, shard: Shard) -> Option<&mut Recall> {
        self.shards.get_mut(usize::from(shard.0))
    }

    /// For a verified receipt that she [lacks](Recall::lacks). `held` is the hash of her columns, unless all are absent.
    pub fn handle_recalled(
        &mut self,
        (shard, number, round): (Shard, PageNumber, Round),
        held: Option<Hash>,
        now_ms: u64,
    ) {
        let recall = &mut self.shards[usize::from(shard.0)];
        recall.handle_recalled((number, round), held);
        if recall.asked.take_if(|it| *it == number).is_some() {
            let taken_ms = now_ms.saturating_sub(recall.asked_ms);
            self.quickest_ms = self.quickest_ms.min(taken_ms);
            self.window = LEAST_WINDOW.max(match taken_ms - self.quickest_ms < QUEUED_MS {
                true => self.shards.len().min(self.window + 1),
                false => self.window / 2,
            });
        }
    }

    /// The requests to make now, one for a shard at most. Shards take turns, and recent pages go first.
    pub fn poll(
        &mut self,
        directory: &Directory,
        is_linked: impl Fn(RelayId) -> bool,
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let settings = &directory.settings;
        for recall in &mut self.shards {
            let is_overdue = now_ms >= recall.asked_ms + u64::from(settings.page_lag_ms());
            if recall.asked.take_if(|_| is_overdue).is_some() {
                recall.choice += 1;
                self.window = LEAST_WINDOW;
            }
            recall.reach = reach(settings);
        }
        if self.shards.iter().all(|it| it.lacking.is_empty()) {
            // She may be on another link by the next outage.
            (self.window, self.quickest_ms) = (LEAST_WINDOW, u64::MAX);
        }
        let asked = self.shards.iter().filter(|it| it.asked.is_some()).count();
        let room = self.window.saturating_sub(asked);
        let all = settings.all_shards().zip(&mut self.shards);
        let mut due =
            Vec::from_iter(all.filter(|(_, it)| it.asked.is_none() && !it.lacking.is_empty()));
        due.sort_by_cached_key(|(_, it)| (it.first_recent().is_none(), it.asked_ms));
        let ask = |(shard, recall): (Shard, &mut Recall)| {
            let linked = Vec::from_iter(
                directory
                    .replicas(shard)
                    .iter()
                    .filter(|it| is_linked(**it)),
            );
            let relay = *linked[recall.choice.checked_rem(linked.len())?];
            let number = PageNumber(recall.first_recent().or(recall.lacking.min())?);
            (recall.asked, recall.asked_ms) = (Some(number), now_ms);
            Some((relay, ToRelay::Recall { shard, number }))
        };
        due.into_iter().filter_map(ask).take(room).collect()
    }
}

/// In pages. Nobody answers for one that relays have pruned.
fn reach(settings: &Settings) -> u64 {
    let kept = (settings.retention_rounds).map_or(u64::MAX, |it| it / settings.page_rounds());
    (REACH_MS / u64::from(settings.round_ms)).min(kept.saturating_sub(1))
}

impl Recall {
    pub fn handle_offer(&mut self, round: Round, hashes: [Option<Hash>; 2]) {
        self.offers.push_front((round, hashes));
        self.offers.truncate(KEPT_OFFERS);
    }

    /// The follower has taken this receipt. Returns the pages that are [checked](crate::Outcome::checked), and
    /// [checked lately](crate::Outcome::checked_lately).
    pub fn handle_newest(&mut self, receipt: &Receipt, has_fakes: bool) -> [Range<u64>; 2] {
        let PageNumber(page) = receipt.number;
        let (skipped, oldest) = (self.pages.end..page, page.saturating_sub(self.reach));
        self.pages.end = page + 1;
        if has_fakes {
            self.begin_at(page + 1);
        } else if (oldest.max(1)..=page).contains(&skipped.start) {
            self.lacking.insert_range(skipped);
            if let Some(too_old) = self.last_lacking_before(oldest) {
                self.begin_at(too_old + 1);
            }
        } else {
            // She has just started or been away for days, or a repair has taken the numbers back.
            self.begin_at(page);
        }
        let lacks_any = !self.lacking.is_empty();
        (self.offers)
            .retain(|it| it.0 > receipt.round || (lacks_any && it.0 <= receipt.previous_round));
        let Range { start, end } = self.pages;
        let last_old = self.last_lacking_before(self.recent_from());
        [
            start..self.lacking.min().unwrap_or(end),
            last_old.map_or(start, |it| it + 1)..self.first_recent().unwrap_or(end),
        ]
    }

    pub fn lacks(&self, PageNumber(page): PageNumber) -> bool {
        self.lacking.contains(page)
    }

    fn handle_recalled(&mut self, (number, round): (PageNumber, Round), held: Option<Hash>) {
        self.lacking.remove(number.0);
        let mut offers = self.offers.iter();
        if held.is_some() && !offers.any(|it| it.0 == round && it.1.contains(&held)) {
            self.begin_at(number.0 + 1);
        }
    }

    fn begin_at(&mut self, page: u64) {
        self.pages.start = page;
        self.lacking.remove_range(..page);
        self.lacking.remove_range(self.pages.end - 1..);
    }

    /// Only a run with a rest can span an earlier page and the newest.
    fn recent_from(&self) -> u64 {
        self.pages.end.saturating_sub(LOOKBACK_PAGES + 1)
    }

    fn first_recent(&self) -> Option<u64> {
        (self.lacking).select(self.count_before(self.recent_from()))
    }

    fn last_lacking_before(&self, page: u64) -> Option<u64> {
        self.lacking.select(self.count_before(page).checked_sub(1)?)
    }

    fn count_before(&self, page: u64) -> u64 {
        page.checked_sub(1).map_or(0, |it| self.lacking.rank(it))
    }
}

#[cfg(test)]
mod tests;
