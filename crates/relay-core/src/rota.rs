//! A round without a committee. Every column of the page has a fixed owner, whatever it holds, so there
//! is no choice to hide.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::{Columns, Places, PublicKey, Settings, Shard, SignedDirectory};
use lantern_replica::Placing;
use lantern_round::Refusal;

use crate::turns::Turn;

pub(crate) struct Rota {
    directory: SignedDirectory,
    shard: Shard,
    turn: Turn,
    /// Each agent's columns of the page.
    owners: BTreeMap<PublicKey, Vec<usize>>,
    offers: BTreeMap<PublicKey, Columns>,
}

impl Rota {
    pub fn new(directory: &SignedDirectory, shard: Shard, turn: Turn) -> Self {
        let owners = directory.owners(turn.first, turn.columns).into_iter();
        let key = |listed: usize| directory.organizers[listed].card.signing;
        Self {
            directory: directory.clone(),
            shard,
            turn,
            owners: owners.map(|(listed, hers)| (key(listed), hers)).collect(),
            offers: BTreeMap::new(),
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.directory.settings
    }

    pub fn lanes(&self, agent: &PublicKey) -> Option<u16> {
        Some(self.owners.get(agent)?.len() as u16)
    }

    /// An agent may fill fewer columns than she has.
    pub fn handle_offer(&mut self, agent: &PublicKey, columns: Columns) -> Result<(), Refusal> {
        let owned = self.owners.get(agent).ok_or(Refusal::NotInvited)?;
        if !columns.fits(self.settings(), self.shard, owned.len()) {
            return Err(Refusal::Malformed);
        }
        if self.offers.contains_key(agent) {
            return Err(Refusal::Repeated);
        }
        self.offers.insert(*agent, columns);
        Ok(())
    }

    /// `is_awaiting` says that an agent who was invited has not answered.
    pub fn pages(&self, is_awaiting: bool) -> (Vec<Bytes>, Placing) {
        let (settings, turn) = (self.settings(), self.turn);
        let width = usize::from(settings.column_bytes);
        let empty = |bucket| (bucket, vec![0; turn.columns * width]);
        let mut pages = BTreeMap::from_iter(settings.buckets_of(self.shard).map(empty));
        let mut absent = vec![true; turn.columns];
        for (agent, offer) in &self.offers {
            let hers = &self.owners[agent];
            for ((bucket, place), bytes) in offer.each(settings, self.shard) {
                let column = hers[usize::from(place)];
                let page = pages.get_mut(&bucket).expect("a bucket of this shard");
                page[column * width..][..width].copy_from_slice(bytes);
                absent[column] = false;
            }
        }
        let placing = Placing {
            places: Places::new(turn.first, absent),
            is_repeated: turn.is_taken_over && is_awaiting
                || turn.is_early && self.offers.len() < self.owners.len(),
        };
        (pages.into_values().map(Bytes::from).collect(), placing)
    }
}
