//! A round without a committee. The page goes to lanes in the order of the directory's turns, whatever they hold,
//! so there is no choice to hide. If all lanes fit, all are published in every round.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{PublicKey, Round, Shard, SignedDirectory};
use lantern_round::Refusal;
use rand::CryptoRng;
use rand::seq::SliceRandom;

pub(crate) struct Rota {
    buckets: usize,
    columns: usize,
    column_bytes: usize,
    lanes: BTreeMap<PublicKey, u16>,
    offers: BTreeMap<PublicKey, Bytes>,
}

impl Rota {
    /// Takes the lanes of `linked` agents from `next_lane` on, and moves that past them.
    pub fn new(
        directory: &SignedDirectory,
        (shard, round): (Shard, Round),
        columns: u16,
        linked: &BTreeSet<PublicKey>,
        next_lane: &mut Option<usize>,
    ) -> Self {
        let columns = usize::from(columns);
        let turns = directory.turns().iter();
        let all = turns.map(|place| &directory.organizers[*place].card.signing);
        let count = all.len();
        // Where a leader that had run every round would be.
        let first = next_lane.unwrap_or(round.0 as usize * columns) % count.max(1);
        let in_order = all.enumerate().cycle().skip(first).take(count);
        let mut lanes = BTreeMap::new();
        for (lane, agent) in in_order.filter(|(_, it)| linked.contains(it)).take(columns) {
            *lanes.entry(*agent).or_default() += 1;
            *next_lane = Some(lane + 1);
        }
        Self {
            buckets: directory.settings.buckets_of(shard).len(),
            columns,
            column_bytes: directory.settings.column_bytes.into(),
            lanes,
            offers: BTreeMap::new(),
        }
    }

    pub fn lanes(&self, agent: &PublicKey) -> Option<u16> {
        self.lanes.get(agent).copied()
    }

    /// An agent may use fewer lanes than it was given.
    pub fn handle_offer(&mut self, agent: &PublicKey, columns: Bytes) -> Result<(), Refusal> {
        let lanes = self.lanes(agent).ok_or(Refusal::NotInvited)?;
        let lane_bytes = self.buckets * self.column_bytes;
        if !columns.len().is_multiple_of(lane_bytes) || columns.len() / lane_bytes > lanes.into() {
            return Err(Refusal::Malformed);
        }
        if self.offers.contains_key(agent) {
            return Err(Refusal::Repeated);
        }
        self.offers.insert(*agent, columns);
        Ok(())
    }

    /// Random columns stand in for those that did not come.
    pub fn pages(&self, rng: &mut impl CryptoRng) -> Vec<Bytes> {
        let page = |bucket: usize| {
            let mut filler = vec![0; self.columns * self.column_bytes];
            rng.fill_bytes(&mut filler);
            let offered = self.offers.values().flat_map(|offer| {
                let bytes = offer.len() / self.buckets;
                offer[bucket * bytes..][..bytes].chunks(self.column_bytes)
            });
            let all = offered.chain(filler.chunks(self.column_bytes));
            let mut columns = Vec::from_iter(all.take(self.columns));
            columns.shuffle(rng);
            Bytes::from(columns.concat())
        };
        (0..self.buckets).map(page).collect()
    }
}
