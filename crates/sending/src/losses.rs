//! Finding out that a shard has gone on without pages that it had saved.
//!
//! Replicas whose disks were put back unnoticed give those pages' numbers to later rounds. So whenever a
//! receipt does not follow from her last, an agent asks for that one again. If it has changed, she looks
//! further back for a page that stands. Every agent does so, whatever she sent.

use std::collections::BTreeMap;

use lantern_protocol::{CertifiedReceipt, Directory, PageNumber, Receipt, RelayId, Round, Shard};
use lantern_round::ToRelay;
use serde::{Deserialize, Serialize};

/// A receipt that is asked for so often in vain has been pruned.
const MOST_TRIES: usize = 24;

/// Saved pages are gone, and no repair has said so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub shard: Shard,
    /// No page of this round or an earlier one is gone.
    pub after: Round,
    /// A page of this round is.
    pub round: Round,
}

/// A loss, and the receipt that proves it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Found {
    pub after: Round,
    pub proof: CertifiedReceipt,
}

impl Found {
    pub fn loss(&self) -> Loss {
        let Receipt { shard, round, .. } = self.proof.receipt;
        let after = self.after;
        Loss {
            shard,
            after,
            round,
        }
    }
}

/// Times are on a clock that never jumps.
#[derive(Default)]
pub(crate) struct Searches(BTreeMap<Shard, Search>);

struct Search {
    doubted: CertifiedReceipt,
    wanted: PageNumber,
    /// How far the last step went back. It is 0 until the doubted page is known to be gone.
    step: u64,
    tries: usize,
    due_ms: u64,
}

impl Searches {
    /// The follower has taken `next`, and the receipt before that was `last`.
    pub fn handle_next(&mut self, last: CertifiedReceipt, next: &Receipt) -> Option<Found> {
        let Receipt { number, round, .. } = last.receipt;
        if (next.number, next.previous_round) == (number.next(), round)
            || self.0.contains_key(&next.shard)
        {
            return None;
        }
        let search = Search {
            doubted: last,
            wanted: next.number.min(number),
            step: 0,
            tries: 0,
            due_ms: 0,
        };
        self.0.insert(next.shard, search);
        self.handle_recalled(next)
    }

    pub fn wants(&self, receipt: &Receipt) -> bool {
        (self.0.get(&receipt.shard)).is_some_and(|it| it.wanted == receipt.number)
    }

    /// For a verified receipt.
    pub fn handle_recalled(&mut self, receipt: &Receipt) -> Option<Found> {
        self.wants(receipt).then_some(())?;
        let (shard, search) = (receipt.shard, self.0.get_mut(&receipt.shard)?);
        let Receipt { number, round, .. } = search.doubted.receipt;
        let stands = (receipt.number, receipt.round) == (number, round);
        // What has taken a lost page's number is of a later round than any that was lost.
        if !stands && receipt.previous_round > round {
            search.step = search.step.saturating_mul(2).max(1);
            search.wanted = PageNumber(receipt.number.0.saturating_sub(search.step));
            (search.tries, search.due_ms) = (0, 0);
            return None;
        }
        let (after, proof) = (receipt.previous_round, self.0.remove(&shard)?.doubted);
        (!stands).then_some(Found { after, proof })
    }

    /// The receipt that has yet to be borne out.
    pub fn doubted(&self, shard: Shard) -> Option<&CertifiedReceipt> {
        self.0.get(&shard).map(|it| &it.doubted)
    }

    /// A repair has agents send again by itself.
    pub fn retain(&mut self, stands: impl Fn(&Receipt) -> bool) {
        self.0.retain(|_, it| stands(&it.doubted.receipt));
    }

    /// The requests to make now. `choice` spreads agents over the replicas.
    pub fn poll(
        &mut self,
        directory: &Directory,
        (is_linked, choice): (impl Fn(RelayId) -> bool, usize),
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let due = self.0.iter_mut().filter(|it| it.1.due_ms <= now_ms);
        let ask = |(&shard, search): (&Shard, &mut Search)| {
            let replicas = directory.replicas(shard).iter().copied();
            let linked = Vec::from_iter(replicas.filter(|it| is_linked(*it)));
            let relay = linked[(choice + search.tries).checked_rem(linked.len())?];
            search.tries += 1;
            search.due_ms = now_ms + u64::from(directory.settings.page_lag_ms());
            let number = search.wanted;
            Some((relay, ToRelay::Recall { shard, number }))
        };
        due.filter_map(ask).collect()
    }

    /// Ends the searches that have reached pruned pages. A loss then counts from as far back as pages were kept.
    pub fn give_up(&mut self, directory: &Directory) -> Vec<Found> {
        let kept = directory.settings.retention_rounds.unwrap_or(u64::MAX);
        let ended = self.0.extract_if(.., |_, it| it.tries > MOST_TRIES);
        let found = |(_, search): (_, Search)| Found {
            after: Round(search.doubted.receipt.round.0.saturating_sub(kept)),
            proof: search.doubted,
        };
        ended.filter(|it| it.1.step > 0).map(found).collect()
    }
}
