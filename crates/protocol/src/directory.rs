//! The federation's signed list of relays, organizers, shards and settings.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use crate::{
    Hash, Layout, OrganizerEntry, OrganizerId, PublicKey, RelayEntry, RelayId, Repair, Round,
    Settings, Shard, SignedDirectory,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub name: String,
    /// The key that signed version 1. It names the federation for ever, whichever key signs now.
    pub federation: PublicKey,
    /// From 1, without gaps.
    pub version: u32,
    /// The first round in which this version is in force, unless a later one is by then.
    pub activation: Round,
    pub settings: Settings,
    /// In rising order of id.
    pub relays: Vec<RelayEntry>,
    /// In rising order of id.
    pub organizers: Vec<OrganizerEntry>,
    /// Each shard's replicas. The first is its preferred leader.
    pub shards: Vec<Vec<RelayId>>,
    /// The [`SignedDirectory::id`] of the version before, so that two histories never mix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous: Option<Hash>,
    /// The oldest version that a page may name in a round under this one. Older ones list relays
    /// that have left, whose keys could otherwise certify new pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub oldest_named: Option<u32>,
    /// `None` until the first key is replaced or a recovery key is named: see [`Directory::keys`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keys: Option<Keys>,
    /// Made by this version alone. They hold as soon as it is known, whatever is in force.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repairs: Vec<Repair>,
    /// The repaired shards for which the administrator was shown a fork or a lost disk, and agreed
    /// that certified pages become void. For any other, a relay that holds one refuses the version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voids_pages: Vec<Shard>,
    /// Where the federation serves the member's app. Invitations are links to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub app_address: Option<String>,
    /// Present exactly at the light pace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layout: Option<Layout>,
}

/// Who signed a version, and who may sign the next. Keys pass on by version, whatever is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    pub signed_by: PublicKey,
    pub signing: PublicKey,
    /// Kept apart, for when the signing key is lost or stolen. Once set, only it can replace itself.
    pub recovery: Option<PublicKey>,
}

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("this is not a Lantern directory file, or it needs a newer release")]
    NotADirectory,
    #[error(
        "the federation has moved to record format {0}, which needs a newer release of Lantern"
    )]
    LaterFormat(u8),
    #[error("the directory is over {} bytes", SignedDirectory::MAX_BYTES)]
    TooLarge,
    #[error("the directory is damaged ({0}); get a fresh copy")]
    Malformed(serde_json::Error),
    #[error("the directory's signature is wrong: it is damaged or altered; get a fresh copy")]
    BadSignature,
    #[error("the directory belongs to another federation")]
    OtherFederation,
    #[error(
        "the directory lacks this federation's signature: it is damaged, or belongs to another federation"
    )]
    NotSigned,
    #[error("the directory is invalid: {0}")]
    Invalid(&'static str),
    #[error("directory version {0} is missing, and later versions need it")]
    Missing(u32),
    #[error("there is already a different directory with version {0}")]
    Conflict(u32),
    #[error("directory version {0} follows another version {before} than the one here", before = .0 - 1)]
    OtherHistory(u32),
    #[error("{0}: {1}")]
    Io(std::path::PathBuf, std::io::Error),
}

impl Directory {
    /// Whether a round that ran under one of the two may be published under the other. Every column
    /// then has the same owner and place, and no device or key is listed in only one.
    pub fn differs_only_in_relays(&self, other: &Self) -> bool {
        let keys = |it: &Self| (it.keys().signing, it.keys().recovery);
        let settings = Settings {
            replicas: self.settings.replicas,
            ..other.settings.clone()
        };
        (keys(self), &self.settings, &self.organizers, &self.layout)
            == (keys(other), &settings, &other.organizers, &other.layout)
    }

    pub fn relay(&self, id: RelayId) -> Option<&RelayEntry> {
        let index = self.relays.binary_search_by_key(&id, |relay| relay.id);
        index.ok().map(|index| &self.relays[index])
    }

    pub fn organizer(&self, id: OrganizerId) -> Option<&OrganizerEntry> {
        let index = self.organizers.binary_search_by_key(&id, |entry| entry.id);
        index.ok().map(|index| &self.organizers[index])
    }

    pub fn relay_with_key(&self, key: &PublicKey) -> Option<&RelayEntry> {
        self.relays.iter().find(|relay| relay.card.signing == *key)
    }

    pub fn organizer_with_key(&self, key: &PublicKey) -> Option<&OrganizerEntry> {
        self.organizers
            .iter()
            .find(|entry| entry.card.signing == *key)
    }

    /// Empty if there is no such shard.
    pub fn replicas(&self, shard: Shard) -> &[RelayId] {
        self.shards
            .get(usize::from(shard.0))
            .map_or(&[], Vec::as_slice)
    }

    pub fn shards_held_by(&self, relay: RelayId) -> impl Iterator<Item = Shard> + '_ {
        self.settings
            .all_shards()
            .filter(move |shard| self.replicas(*shard).contains(&relay))
    }

    /// All organizers' lanes together.
    pub fn total_lanes(&self) -> usize {
        self.organizers
            .iter()
            .map(|entry| usize::from(entry.lanes))
            .sum()
    }

    /// The same lists and settings, for another version. Repairs are made once, and are left out.
    pub fn taking_effect(&self, activation: Round) -> Self {
        let mut copy = Self {
            activation,
            repairs: Vec::new(),
            voids_pages: Vec::new(),
            ..self.clone()
        };
        copy.drop_unused();
        copy
    }

    /// Removes what only the rounds of releases up to 0.2.0 needed. Their versions keep those fields,
    /// because phones rebuild the JSON that was signed.
    pub fn drop_unused(&mut self) {
        (self.settings.parcel_buckets, self.settings.ticket_format) = (None, None);
        for relay in &mut self.relays {
            if relay.sealed_key.is_some() || relay.card.sealing.is_some() {
                (relay.sealed_key, relay.card.sealing) = (None, None);
            }
        }
        for entry in &mut self.organizers {
            if entry.sealed_key.is_some() || entry.card.sealing.is_some() {
                (entry.sealed_key, entry.card.sealing) = (None, None);
            }
        }
    }

    pub fn keys(&self) -> Keys {
        self.keys.unwrap_or(Keys {
            signed_by: self.federation,
            signing: self.federation,
            recovery: None,
        })
    }

    /// The relays that can be given a duty in a round.
    pub fn working_relays(&self) -> impl Iterator<Item = &RelayEntry> {
        self.relays.iter().filter(|relay| !relay.joining)
    }

    /// What a relay's link carries, if the directory says.
    pub fn uplink_kbit(&self, relay: &RelayEntry) -> Option<u64> {
        let usual = self.settings.uplink_mbit.map(|mbit| u64::from(mbit) * 1000);
        relay.uplink_kbit.map(u64::from).or(usual)
    }

    /// How many cooperatives run the working relays.
    pub fn cooperatives(&self) -> usize {
        let names = self
            .working_relays()
            .map(|relay| relay.cooperative.as_str());
        names.collect::<HashSet<_>>().len()
    }

    /// Whether both are listed, and different cooperatives run them.
    pub fn are_independent(&self, one: RelayId, other: RelayId) -> bool {
        let pair = self.relay(one).zip(self.relay(other));
        pair.is_some_and(|(one, other)| one.cooperative != other.cooperative)
    }

    /// How many of an organizer's `listed` lanes can count in one round at the full pace.
    pub fn counted_lanes(&self, listed: u16) -> u16 {
        listed.min(self.settings.pace)
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        self.settings.check()?;
        self.check_layout()?;
        if self.version == 0 {
            return Err("versions start at 1");
        }
        if self.version == 1 && self.keys().signed_by != self.federation {
            return Err("the key that names the federation must sign version 1");
        }
        if self.oldest_named > Some(self.version) {
            return Err("a version cannot close itself");
        }
        if !self.relays.is_sorted_by(|a, b| a.id < b.id)
            || !self.organizers.is_sorted_by(|a, b| a.id < b.id)
        {
            return Err("ids must be distinct and in rising order");
        }
        let mut keys = HashSet::new();
        let relay_cards = self.relays.iter().map(|relay| relay.card);
        let mut cards = relay_cards.chain(self.organizers.iter().map(|entry| entry.card));
        if !cards.all(|card| keys.insert(card.signing)) {
            return Err("one key is listed twice");
        }
        if self.relays.iter().any(|relay| relay.uplink_kbit == Some(0)) {
            return Err("a relay's uplink cannot be zero");
        }
        if self.organizers.iter().any(|entry| entry.lanes == 0) {
            return Err("each organizer needs a lane");
        }
        if self.settings.budget.is_some() && self.cooperatives() < 2 {
            return Err("a budget needs two cooperatives, to share its sums");
        }
        let fits = |repair: &Repair| {
            let buckets = self.settings.buckets_of(repair.shard).len();
            (buckets > 0 && repair.heads.len() == buckets)
                && repair.last_round.is_some() == (repair.page.0 > 0)
                && repair.last_round < Some(self.activation)
        };
        if !self.repairs.iter().all(fits) || !self.repairs.is_sorted_by(|a, b| a.shard < b.shard) {
            return Err(
                "a repair must name a shard once, and an earlier page of each of its buckets",
            );
        }
        if self.shards.len() != usize::from(self.settings.shards) {
            return Err("every shard needs a list of replicas");
        }
        self.settings
            .all_shards()
            .try_for_each(|shard| self.check_shard(shard))
    }

    fn check_shard(&self, shard: Shard) -> Result<(), &'static str> {
        let wanted = usize::from(self.settings.replicas);
        let cooperatives: HashSet<&str> = self.cooperatives_holding(shard).collect();
        // A federation of one cooperative needs a second copy too.
        let is_pair = matches!(*self.replicas(shard), [one, other] if one != other)
            && self.cooperatives_holding(shard).count() == 2;
        if self.replicas(shard).len() != wanted || cooperatives.len() != wanted && !is_pair {
            return Err("a shard's replicas must be listed relays of different cooperatives");
        }
        Ok(())
    }
}
