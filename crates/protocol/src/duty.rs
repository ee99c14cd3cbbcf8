//! When each shard's offers are due.

use crate::{Directory, Round, Shard};

impl Directory {
    /// When agents offer. Shards are spread over the round, so that a relay's uplink carries one
    /// shard's pages at a time.
    pub fn offer_time_ms(&self, shard: Shard, round: Round) -> u64 {
        let start_ms = self.settings.round_start_ms(round);
        start_ms.saturating_add(self.phase_ms(shard))
    }

    /// The first round of the shard whose offer time is after `unix_ms`.
    pub fn next_round(&self, shard: Shard, unix_ms: u64) -> Round {
        let shifted_ms = unix_ms.saturating_sub(self.phase_ms(shard));
        self.settings.round_at(shifted_ms).next()
    }

    /// The last round up to `round` in which a page of the shard was due. Neighbouring shards take turns,
    /// so that all are spread evenly between two pages.
    ///
    /// The rounds from there until the next is due are a *period*, which has one page at most. A page that
    /// is lost is made up in a later round of its period.
    pub fn page_due(&self, shard: Shard, round: Round) -> Round {
        let page_rounds = self.settings.page_rounds();
        let since = (round.0 % page_rounds + u64::from(shard.0)) % page_rounds;
        Round(round.0.saturating_sub(since))
    }

    /// The first round in which a page of the shard is due, and whose offer time is after `unix_ms`.
    pub fn next_page_round(&self, shard: Shard, unix_ms: u64) -> Round {
        let next = self.next_round(shard, unix_ms).0;
        self.page_due(shard, Round(next + self.settings.page_rounds() - 1))
    }

    fn phase_ms(&self, shard: Shard) -> u64 {
        u64::from(shard.0) * u64::from(self.settings.round_ms) / u64::from(self.settings.shards)
    }

    pub(crate) fn cooperatives_holding(&self, shard: Shard) -> impl Iterator<Item = &str> {
        self.replicas(shard)
            .iter()
            .filter_map(|id| self.relay(*id))
            .map(|relay| relay.cooperative.as_str())
    }
}
