//! Fetching the receipts that a follower has skipped.
//!
//! A run saves its recipients only if no page that it spans had fakes in her columns, and only the page's
//! receipt shows that. Every agent recalls what it has skipped, or asking would show who is sending.
//! See journal/bugs/missed-receipts.md.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{Directory, Hash, PageNumber, PublicKey, RelayId, Round, Shard};
use lantern_round::ToRelay;

/// So few are on their way at once that a new receipt never waits long behind them, even on a thin link.
const MOST_ASKED: usize = 2;

/// Times are on a clock that never jumps.
pub(crate) struct Recalls(Vec<Recall>);

/// One shard's.
#[derive(Clone, Default)]
pub(crate) struct Recall {
    /// From the page after the last that had fakes or was given up, to the newest.
    pages: Range<u64>,
    /// Those of them whose receipts she has not seen.
    lacking: BTreeSet<u64>,
    /// Her last offers, which are no fakes in the pages of their own rounds. Each is hashed under the
    /// version of its invite, and under the one that pages then named.
    offers: VecDeque<(Round, [Option<Hash>; 2])>,
    /// The version of the newest receipt.
    pub named: u32,
    /// Picks the replica. It moves on when one does not answer.
    choice: usize,
    asked: Option<PageNumber>,
    asked_ms: u64,
}

impl Recalls {
    pub fn new(shards: u16, key: &PublicKey) -> Self {
        let recall = Recall {
            choice: key.0[0].into(),
            ..Recall::default()
        };
        Self(vec![recall; shards.into()])
    }

    pub fn of(&mut self, shard: Shard) -> Option<&mut Recall> {
        self.0.get_mut(usize::from(shard.0))
    }

    /// The requests to make now, each for its shard's oldest page. Shards take turns.
    pub fn poll(
        &mut self,
        directory: &Directory,
        is_linked: impl Fn(RelayId) -> bool,
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let settings = &directory.settings;
        for recall in &mut self.0 {
            let is_overdue = now_ms >= recall.asked_ms + u64::from(settings.page_lag_ms());
            recall.choice += usize::from(recall.asked.take_if(|_| is_overdue).is_some());
        }
        let room = MOST_ASKED - self.0.iter().filter(|it| it.asked.is_some()).count();
        let all = settings.all_shards().zip(&mut self.0);
        let mut due =
            Vec::from_iter(all.filter(|(_, it)| it.asked.is_none() && !it.lacking.is_empty()));
        due.sort_by_key(|(_, it)| it.asked_ms);
        let ask = |(shard, recall): (Shard, &mut Recall)| {
            let linked = Vec::from_iter(
                directory
                    .replicas(shard)
                    .iter()
                    .filter(|it| is_linked(**it)),
            );
            let relay = *linked[recall.choice.checked_rem(linked.len())?];
            let number = PageNumber(*recall.lacking.first()?);
            (recall.asked, recall.asked_ms) = (Some(number), now_ms);
            Some((relay, ToRelay::Recall { shard, number }))
        };
        due.into_iter().filter_map(ask).take(room).collect()
    }
}

impl Recall {
    pub fn handle_offer(&mut self, round: Round, hashes: [Option<Hash>; 2]) {
        self.offers.push_front((round, hashes));
        self.offers.truncate(LOOKBACK_PAGES as usize);
    }

    /// The follower has taken this page's receipt. Returns the [checked](crate::Outcome::checked) pages.
    pub fn handle_newest(&mut self, PageNumber(page): PageNumber, has_fakes: bool) -> Range<u64> {
        let (skipped, oldest) = (self.pages.end..page, page.saturating_sub(LOOKBACK_PAGES));
        self.pages.end = page + 1;
        if has_fakes {
            self.begin_at(page + 1);
        } else if (oldest.max(1)..=page).contains(&skipped.start) {
            self.lacking.extend(skipped);
            if let Some(too_old) = self.lacking.range(..oldest).next_back() {
                self.begin_at(too_old + 1);
            }
        } else {
            // She has just started or been away for long, or a repair has taken the numbers back.
            self.begin_at(page);
        }
        self.pages.start..self.lacking.first().copied().unwrap_or(self.pages.end)
    }

    pub fn lacks(&self, PageNumber(page): PageNumber) -> bool {
        self.lacking.contains(&page)
    }

    /// For a verified receipt that she [lacks](Self::lacks). `held` is the hash of her columns, unless all are absent.
    pub fn handle_recalled(&mut self, (number, round): (PageNumber, Round), held: Option<Hash>) {
        self.asked.take_if(|it| *it == number);
        self.lacking.remove(&number.0);
        let mut offers = self.offers.iter();
        if held.is_some() && !offers.any(|it| it.0 == round && it.1.contains(&held)) {
            self.begin_at(number.0 + 1);
        }
    }

    fn begin_at(&mut self, page: u64) {
        self.pages.start = page;
        (self.lacking).retain(|it| (page..self.pages.end - 1).contains(it));
    }
}
