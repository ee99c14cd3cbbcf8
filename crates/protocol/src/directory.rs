//! The federation's signed list of relays, organizers, shards and settings.
//!
//! The file is one line, `lantern-directory-2 SIGNATURE`, and then the JSON that was signed.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::{
    Card, Hash, Identity, Layout, OrganizerId, PublicKey, RecordFormat, RelayId, Repair, Round,
    Selection, Settings, Shard, Signature,
};

/// A committee has four seats, and one more cooperative lets it carry on when one is down.
const COMMITTEE_COOPERATIVES: usize = 5;

/// The two kinds of file. Neither's signature passes for the other's.
pub(crate) struct Edition {
    prefix: &'static [u8],
    purpose: &'static str,
}

/// The JSON of a file.
#[derive(Serialize)]
struct Contents<'a> {
    #[serde(flatten)]
    directory: &'a Directory,
    abridged_signature: Signature,
}

/// What a file has beside the directory. It is read in a pass of its own, since reading a flattened
/// field buffers every unknown value.
#[derive(Deserialize)]
struct Extras {
    abridged_signature: Option<Signature>,
}

/// All that every later release must leave where it is, so that this one can tell that it is too old.
#[derive(Deserialize)]
struct Outline {
    settings: Format,
}

#[derive(Deserialize)]
struct Format {
    record_format: u8,
}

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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayEntry {
    pub id: RelayId,
    pub cooperative: String,
    /// `host:port` for agents and other relays.
    pub mesh_address: String,
    /// `host:port` for phones.
    pub public_address: String,
    pub card: Card,
    /// Unused: see [`Directory::drop_unused`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sealed_key: Option<String>,
    /// It is handing over its shards, and stays listed until it has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retiring: bool,
    /// It may link, and has no duty, since it may not have been started. If it is retiring too, it
    /// was silent, and has been relieved of its duties.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joining: bool,
    /// `None` is the federation's usual uplink: see [`Directory::uplink_kbit`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_kbit: Option<u32>,
    /// What browsers put before `/v1/`. They cannot reach a relay that has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub web_address: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrganizerEntry {
    pub id: OrganizerId,
    pub name: String,
    /// The keys of her current device.
    pub card: Card,
    /// Her columns for each bucket: in every cycle of a rota, or in every round of a committee.
    pub lanes: u16,
    /// The members that she is sized for. Releases up to 0.5.0 listed only her lanes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub roster: Option<u32>,
    /// Unused: see [`Directory::drop_unused`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sealed_key: Option<String>,
}

/// A directory whose signature and rules have been checked, with the bytes that were signed.
#[derive(Clone, Debug)]
pub struct SignedDirectory {
    directory: Arc<Directory>,
    pub(crate) index: Arc<Index>,
    file: Bytes,
    is_abridged: bool,
    abridged_signature: Option<Signature>,
    id: Hash,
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

impl Edition {
    const WHOLE: Self = Self {
        prefix: b"lantern-directory-2 ",
        purpose: "lantern directory",
    };
    /// Before record format 4. Releases that know only this line say that the other needs a newer one.
    const EARLY: Self = Self {
        prefix: b"lantern-directory-1 ",
        ..Self::WHOLE
    };
    pub const ABRIDGED: Self = Self {
        prefix: b"lantern-abridged-directory-1 ",
        purpose: "lantern abridged directory",
    };

    fn whole(format: RecordFormat) -> &'static Self {
        match format < RecordFormat::Revised {
            true => &Self::EARLY,
            false => &Self::WHOLE,
        }
    }

    fn of_whole(file: &[u8]) -> &'static Self {
        match file.starts_with(Self::EARLY.prefix) {
            true => &Self::EARLY,
            false => &Self::WHOLE,
        }
    }

    pub fn file(&self, signature: &Signature, json: &[u8]) -> Bytes {
        let digits = hex::encode(signature.0);
        [self.prefix, digits.as_bytes(), b"\n", json, b"\n"]
            .concat()
            .into()
    }

    /// A file's signature, and the JSON that it covers.
    fn split<'a>(&self, file: &'a [u8]) -> Result<(Signature, &'a [u8]), DirectoryError> {
        if file.len() > SignedDirectory::MAX_BYTES {
            return Err(DirectoryError::TooLarge);
        }
        let (digits, json) = file
            .strip_prefix(self.prefix)
            .and_then(|rest| rest.split_at_checked(128))
            .ok_or(DirectoryError::NotADirectory)?;
        let signature = hex::FromHex::from_hex(digits).or(Err(DirectoryError::BadSignature))?;
        Ok((Signature(signature), json.trim_ascii()))
    }
}

impl Directory {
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
        // Left unnamed, a rota would give way to a committee as the federation grew.
        if self.selection() == Selection::Rota {
            copy.settings.selection = Some(Selection::Rota);
        }
        copy
    }

    /// Removes what only the rounds of releases up to 0.2.0 needed. Their versions keep those fields,
    /// because phones rebuild the JSON that was signed.
    pub fn drop_unused(&mut self) {
        (self.settings.parcel_buckets, self.settings.ticket_format) = (None, None);
        for relay in &mut self.relays {
            (relay.sealed_key, relay.card.sealing) = (None, None);
        }
        for entry in &mut self.organizers {
            (entry.sealed_key, entry.card.sealing) = (None, None);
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

    /// The selection in force: the one that the settings name, or else a committee if one can sit.
    pub fn selection(&self) -> Selection {
        match self.settings.selection {
            Some(selection) => selection,
            None if self.can_seat_a_committee() => Selection::Committee,
            None => Selection::Rota,
        }
    }

    /// How many of an organizer's `listed` lanes can count in one round at the full pace.
    pub fn counted_lanes(&self, listed: u16) -> u16 {
        match self.selection() {
            Selection::Committee => listed.min(crate::committee::most_lanes(self.settings.pace)),
            Selection::Rota => listed.min(self.settings.pace),
        }
    }

    pub(crate) fn can_seat_a_committee(&self) -> bool {
        self.settings.replicas >= 3 && self.cooperatives() >= COMMITTEE_COOPERATIVES
    }

    /// Checks the rules and signs.
    pub fn sign(&self, federation: &Identity) -> Result<SignedDirectory, DirectoryError> {
        let abridged = serde_json::to_vec(&self.abridged()).map_err(DirectoryError::Malformed)?;
        let signature = federation.sign(Edition::ABRIDGED.purpose, &abridged);
        let contents = Contents {
            directory: self,
            abridged_signature: signature,
        };
        let json = serde_json::to_vec(&contents).map_err(DirectoryError::Malformed)?;
        let signature = federation.sign(Edition::WHOLE.purpose, &json);
        SignedDirectory::parse(Edition::whole(self.settings.record_format).file(&signature, &json))
    }

    fn check(&self) -> Result<(), &'static str> {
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
        if self.selection() == Selection::Committee && !self.can_seat_a_committee() {
            return Err("a committee needs five cooperatives and three replicas");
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

impl SignedDirectory {
    pub const MAX_BYTES: usize = 16 << 20;

    /// Checks the file against the key that it names as its signer. Only [`crate::Directories::add`]
    /// can tell whether that key may sign.
    pub fn parse(file: Bytes) -> Result<Self, DirectoryError> {
        Self::parse_as(Edition::of_whole(&file), file)
    }

    /// Takes the abridged edition too. A relay must not, as it could not pass on its changes.
    pub fn parse_for_phone(file: Bytes) -> Result<Self, DirectoryError> {
        match file.starts_with(Edition::ABRIDGED.prefix) {
            true => Self::parse_as(&Edition::ABRIDGED, file),
            false => Self::parse(file),
        }
    }

    /// Parses nothing unless one of `keys` signed the file.
    pub fn parse_signed_by(file: Bytes, keys: &[PublicKey]) -> Result<Self, DirectoryError> {
        let (signature, json) = Edition::of_whole(&file).split(&file)?;
        let signed = |key: &PublicKey| key.verifies(Edition::WHOLE.purpose, json, &signature);
        match keys.iter().any(signed) {
            true => Self::parse(file),
            false => Err(DirectoryError::NotSigned),
        }
    }

    fn parse_as(edition: &Edition, file: Bytes) -> Result<Self, DirectoryError> {
        let (signature, json) = edition.split(&file)?;
        let directory: Directory = serde_json::from_slice(json).map_err(|error| {
            later_format(json).map_or(
                DirectoryError::Malformed(error),
                DirectoryError::LaterFormat,
            )
        })?;
        if !(directory.keys().signed_by).verifies(edition.purpose, json, &signature) {
            return Err(DirectoryError::BadSignature);
        }
        let is_abridged = edition.prefix == Edition::ABRIDGED.prefix;
        if !is_abridged && edition.prefix != Edition::whole(directory.settings.record_format).prefix
        {
            return Err(DirectoryError::NotADirectory);
        }
        let Extras { abridged_signature } =
            serde_json::from_slice(json).map_err(DirectoryError::Malformed)?;
        directory.check().map_err(DirectoryError::Invalid)?;
        Ok(Self {
            index: Index::new(
                directory.selection(),
                directory.organizers.iter().map(|it| it.card.signing),
            )
            .into(),
            directory: Arc::new(directory),
            is_abridged,
            id: Hash::of(&[&abridged_signature.unwrap_or(signature).0]),
            abridged_signature,
            file,
        })
    }

    /// The file, for storing or passing on.
    pub fn bytes(&self) -> &Bytes {
        &self.file
    }

    /// Names this version, alike in both editions: the hash of the abridged edition's signature, or
    /// of the file's if there is no such edition.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// A copy to edit into the next version, which can follow only this one.
    pub fn successor(&self, activation: Round) -> Directory {
        self.successor_with(self.taking_effect(activation))
    }

    /// The next version, with the activation and the lists and settings of `contents`.
    pub fn successor_with(&self, contents: Directory) -> Directory {
        Directory {
            version: self.version + 1,
            previous: Some(self.id),
            keys: self.keys.map(|keys| Keys {
                signed_by: keys.signing,
                ..keys
            }),
            ..contents
        }
    }

    pub(crate) fn abridged_signature(&self) -> Option<Signature> {
        self.abridged_signature
    }

    /// Whether the two say the same, as far as both go.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        match self.is_abridged || other.is_abridged {
            true => self.abridged() == other.abridged(),
            false => self.directory == other.directory,
        }
    }
}

fn later_format(json: &[u8]) -> Option<u8> {
    let outline: Outline = serde_json::from_slice(json).ok()?;
    Some(outline.settings.record_format).filter(|it| *it > crate::sizing::FORMAT as u8)
}

impl std::ops::Deref for SignedDirectory {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}
