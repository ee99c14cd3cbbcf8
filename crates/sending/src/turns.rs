//! What became of her turns in one shard of a rota, and so whose invites are worth answering.
//!
//! A receipt shows whether an offer was published. Cover is looked for like any other column, so
//! nothing here follows the alerts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{Receipt, RelayId, Round};

/// The earliest so many offers that have no receipt are kept.
const KEPT_OFFERS: usize = 16;
/// A crash or a lost packet costs one turn, and not so many running.
const TOLERATED_DROPS: u64 = 2;

#[derive(Clone, Default)]
pub(crate) struct Turns {
    unanswered: BTreeMap<Round, Turn>,
    inviters: BTreeMap<RelayId, Inviter>,
}

/// One offer.
#[derive(Clone)]
pub(crate) struct Turn {
    pub to: RelayId,
    /// Each bucket's lanes, one bucket after another.
    pub columns: Bytes,
    pub column_bytes: usize,
}

#[derive(Clone, Default)]
struct Inviter {
    /// Since it last published a whole offer.
    drops: u64,
    invited: Round,
}

impl Turns {
    pub fn handle_invite(&mut self, from: RelayId, round: Round) {
        self.inviters.entry(from).or_default().invited = round;
    }

    pub fn handle_offer(&mut self, round: Round, turn: Turn) {
        self.unanswered.insert(round, turn);
        if self.unanswered.len() > KEPT_OFFERS {
            self.unanswered.pop_last();
        }
    }

    /// Whether columns of hers were dropped, if the receipt settles any offer. All that a stall cost
    /// counts once.
    pub fn handle_receipt(&mut self, receipt: &Receipt) -> Option<bool> {
        let (mut dropped, mut published) = (BTreeSet::new(), None);
        let settled = (self.unanswered).extract_if(..=receipt.round, |_, _| true);
        // She has skipped the receipts of any earlier ones.
        for (round, turn) in settled.filter(|(round, _)| *round > receipt.previous_round) {
            match round == receipt.round && turn.is_in(receipt) {
                true => published = Some(turn.to),
                false => _ = dropped.insert(turn.to),
            }
        }
        for relay in &dropped {
            self.inviters.entry(*relay).or_default().drops += 1;
        }
        if let Some(relay) = published {
            self.inviters.entry(relay).or_default().drops = 0;
            return Some(false);
        }
        (!dropped.is_empty()).then_some(true)
    }

    /// She cannot tell which replica leads, and answers each round once. So one that does not lead could
    /// take all her turns by inviting her first. It gives way to any that has dropped fewer of her
    /// offers, and has invited her in the last `lately` rounds.
    pub fn passes_over(&self, relay: RelayId, round: Round, lately: u64) -> bool {
        let drops = self.inviters.get(&relay).map_or(0, |it| it.drops);
        let is_better = |it: &Inviter| it.drops < drops && it.invited.0.abs_diff(round.0) <= lately;
        drops > TOLERATED_DROPS && self.inviters.values().any(is_better)
    }
}

impl Turn {
    fn is_in(&self, receipt: &Receipt) -> bool {
        let bucket_bytes = self.columns.len() / receipt.buckets.len().max(1);
        let mut buckets = (self.columns.chunks(bucket_bytes.max(1))).zip(&receipt.buckets);
        buckets.all(|(lanes, hashes)| {
            (lanes.chunks(self.column_bytes)).all(|it| hashes.includes(receipt.key, it))
        })
    }
}
