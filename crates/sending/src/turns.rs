//! What became of her turns in one shard of a rota, and so whose invites are worth answering.
//!
//! A receipt shows whether an offer was published. Cover is looked for like any other column, so
//! nothing here follows the alerts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{
    CertifiedReceipt, Columns, Directory, Hash, OrganizerId, PublicKey, RelayId, Round, Shard,
    SignedDirectory,
};
use lantern_round::Offer;

/// So many offers that have no receipt are kept: the earliest, which a stalled shard may have in its log,
/// and the latest.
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
    to: RelayId,
    /// The version under which she was invited.
    directory: SignedDirectory,
    shard: Shard,
    organizer: OrganizerId,
    columns: Columns,
    pub hash: Hash,
}

/// What a receipt settles.
pub enum Fate {
    /// With the offer's columns for each bucket.
    Published(Vec<Bytes>),
    Dropped,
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
            let middle = self.unanswered.keys().nth(KEPT_OFFERS / 2).copied();
            middle.map(|it| self.unanswered.remove(&it));
        }
    }

    /// `None` if the receipt settles no offer. All that a stall cost counts once.
    pub fn handle_receipt(
        &mut self,
        certified: &CertifiedReceipt,
        named: &Directory,
    ) -> Option<Fate> {
        let receipt = &certified.receipt;
        let (mut dropped, mut published) = (BTreeSet::new(), None);
        let settled = (self.unanswered).extract_if(..=receipt.round, |_, _| true);
        // She has skipped the receipts of any earlier ones.
        let first = receipt.round.min(receipt.previous_round.next());
        for (round, turn) in settled.filter(|(round, _)| *round >= first) {
            match round == receipt.round && turn.is_in(certified, named) {
                true => published = Some(turn),
                false => _ = dropped.insert(turn.to),
            }
        }
        for relay in &dropped {
            self.inviters.entry(*relay).or_default().drops += 1;
        }
        if let Some(turn) = published {
            self.inviters.entry(turn.to).or_default().drops = 0;
            return Some(Fate::Published(turn.buckets()));
        }
        (!dropped.is_empty()).then_some(Fate::Dropped)
    }

    /// She cannot tell which replica leads, and answers each round once. So one that does not lead could
    /// take all her turns by inviting her last. It gives way to any that has dropped fewer of her
    /// offers, and has invited her in the last `lately` rounds.
    pub fn passes_over(&self, relay: RelayId, round: Round, lately: u64) -> bool {
        let drops = self.inviters.get(&relay).map_or(0, |it| it.drops);
        let is_better = |it: &Inviter| it.drops < drops && it.invited.0.abs_diff(round.0) <= lately;
        drops > TOLERATED_DROPS && self.inviters.values().any(is_better)
    }
}

impl Turn {
    /// For the device with this key. `None` if it is not listed.
    pub fn of(
        (to, offer): (RelayId, &Offer),
        (directory, shard): (&SignedDirectory, Shard),
        key: &PublicKey,
    ) -> Option<Self> {
        let settings = &directory.settings;
        let columns = match offer {
            Offer::Columns(bytes) => Columns::first(bytes.clone(), settings, shard),
            Offer::Channels(columns) => columns.clone(),
        };
        let organizer = directory.organizer_with_key(key)?.id;
        Some(Self {
            to,
            directory: directory.clone(),
            shard,
            organizer,
            hash: columns.hash(directory, shard, organizer),
            columns,
        })
    }

    /// Each bucket's columns.
    fn buckets(self) -> Vec<Bytes> {
        let count = self.directory.settings.buckets_of(self.shard).len();
        let (each, mut rest) = (self.columns.bytes.len() / count, self.columns.bytes);
        (0..count).map(|_| rest.split_to(each)).collect()
    }

    /// Whether the pages have all of it, with each column in its place. They name an earlier version than
    /// her invite did while their shard puts off a change of relays.
    fn is_in(&self, certified: &CertifiedReceipt, named: &Directory) -> bool {
        (self.hash_under(named)).is_some_and(|it| certified.own_offer() == Some(it))
    }

    /// What a receipt that names this version has for it. `None` if no such page can hold it.
    pub fn hash_under(&self, named: &Directory) -> Option<Hash> {
        if named.version == self.directory.version {
            return Some(self.hash);
        }
        (named.differs_only_in_relays(&self.directory))
            .then(|| self.columns.hash(named, self.shard, self.organizer))
    }
}
