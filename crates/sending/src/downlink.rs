//! What the followers of all shards share: the agent's one link from the relays.
//!
//! A replica that is asked for receipts sends them at once, and one that is left has often sent them
//! already. On a full link that makes more receipts late. So every request draws on one budget, and
//! when many replicas are late together the link is blamed and they get longer. See journal/thin-links.md.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, Settings};

/// Requests may add one receipt for every so many that come anyway.
const SPARE_DIVISOR: u16 = 4;
/// In a round, so that a liar cannot use up a small federation's budget.
const LEAST_SPARE_RECEIPTS: u16 = 4;
/// The link is crowded when one relay is late for every so many shards.
const CROWD_DIVISOR: u16 = 8;
/// More than a liar and a dead relay.
const LEAST_CROWD: u16 = 3;
/// How long a relay's lateness counts.
const LATE_ROUNDS: u64 = 4;

#[derive(Default)]
pub struct Downlink {
    /// When the requests so far will have been paid for.
    spent_until_ms: u64,
    /// Until when each relay counts as late.
    late: BTreeMap<RelayId, u64>,
    pub(crate) is_crowded: bool,
    /// Shards whose receipts nobody is sending. Their part of the link is spare too.
    pub(crate) idle_shards: u64,
}

impl Downlink {
    /// Relays count, and not shards: one liar may be followed in many.
    pub(crate) fn judge(
        &mut self,
        late: impl Iterator<Item = RelayId>,
        settings: &Settings,
        now_ms: u64,
    ) {
        let until_ms = now_ms + LATE_ROUNDS * u64::from(settings.round_ms);
        self.late.retain(|_, until_ms| *until_ms > now_ms);
        self.late.extend(late.map(|relay| (relay, until_ms)));
        self.is_crowded =
            self.late.len() >= LEAST_CROWD.max(settings.shards / CROWD_DIVISOR).into();
    }

    /// How much longer than usual a replica gets.
    pub(crate) fn extra_wait_ms(&self, settings: &Settings) -> u64 {
        u64::from(self.is_crowded) * u64::from(settings.round_ms)
    }

    /// Whether so many receipts may be asked for now. Up to a round's budget may be spent ahead.
    pub(crate) fn spend(&mut self, receipts: u64, settings: &Settings, now_ms: u64) -> bool {
        let round_ms = u64::from(settings.round_ms);
        let each_round = LEAST_SPARE_RECEIPTS.max(settings.shards / SPARE_DIVISOR);
        let is_allowed = receipts == 0 || self.spent_until_ms < now_ms + round_ms;
        if is_allowed {
            let cost_ms = (receipts * round_ms).div_ceil(u64::from(each_round) + self.idle_shards);
            self.spent_until_ms = self.spent_until_ms.max(now_ms) + cost_ms;
        }
        is_allowed
    }
}
