//! Who may choose a round's pages, and the evidence that they did.
//!
//! All of it is a function of the directory, so that agents and replicas can check what a leader
//! tells them. docs/round.md has the protocol.

use aes::Aes128;
use bytes::Bytes;
use ctr::cipher::{KeyIvInit, StreamCipher};
use serde::{Deserialize, Serialize};

pub use crate::lanes::{MIN_COLUMNS, most_lanes};
use crate::{Directory, Hash, Identity, OrganizerId, RelayId, Round, Selection, Shard, Signature};

/// What relays and `fed` say of a federation that [is on a committee](Directory::is_on_a_committee).
pub const RETIRED: &str = "the federation is on a committee, under which this release makes no pages; \
    its administrator must run `lantern fed set --selection rota`, and publish that";

/// A leader and three helpers.
pub const SEATS: usize = 4;
pub const HELPERS: usize = SEATS - 1;
/// An altered leader picks among these, so each extra one gives a colluding helper more rounds.
/// When a tenth of the relays are down, fewer than three are up in one round of 5,000.
const CANDIDATES: usize = 7;
const PURPOSE: &str = "lantern chosen";
const DUTY_PURPOSE: &str = "lantern seated";

/// The leader, and then the helpers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seats(pub [RelayId; SEATS]);

/// One committee's task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duty {
    pub shard: Shard,
    pub round: Round,
    /// The version of the directory in force in that round.
    pub directory: u32,
    pub seats: Seats,
    /// In each bucket's page.
    pub columns: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedDuty {
    pub duty: Duty,
    pub signature: Signature,
}

/// The key of a stream that hides the pages from one helper until they are published.
pub type Pad = [u8; 16];

/// The organizers whose offers did not count in a round.
///
/// It has a bit for each, in the directory's order, up to the last that is set. So it takes one byte
/// when all counted, and an eighth of a byte for each organizer at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absent(Bytes);

/// The helpers' word that these pages are what the committee chose.
///
/// A helper never sees the pages. It signs them under all three pads, and the two pads that it
/// knows. Only the leader knows all three.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub seats: Seats,
    /// Covers the offers that were counted.
    pub offers: Hash,
    /// Pad `i` is the one that helper `i` lacks.
    pub pads: [Pad; HELPERS],
    pub signatures: [Signature; HELPERS],
    /// `None` only in rounds of release 0.3.0, whose helpers did not sign it.
    pub absent: Option<Absent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DutyError {
    #[error("the round runs under another version of the directory")]
    WrongDirectory,
    #[error("these relays may not form the round's committee")]
    WrongSeats,
    #[error("the pages have a size that the directory does not allow")]
    WrongSize,
    #[error("relay {0} did not sign it")]
    Unsigned(RelayId),
}

impl Absent {
    pub fn of(directory: &Directory, counted: impl Fn(OrganizerId) -> bool) -> Self {
        let mut bits = Vec::new();
        for (place, entry) in directory.organizers.iter().enumerate() {
            if !counted(entry.id) {
                bits.resize(place / 8 + 1, 0);
                bits[place / 8] |= 1 << (place % 8);
            }
        }
        Self(bits.into())
    }

    /// `None` if the directory does not list her.
    pub fn includes(&self, directory: &Directory, organizer: OrganizerId) -> Option<bool> {
        let place = directory
            .organizers
            .binary_search_by_key(&organizer, |it| it.id)
            .ok()?;
        let byte = self.0.get(place / 8).unwrap_or(&0);
        Some(byte >> (place % 8) & 1 == 1)
    }

    /// What a signature covers. `None` adds nothing, so that earlier signatures hold.
    pub(crate) fn signed(absent: Option<&Self>) -> Vec<u8> {
        absent.map_or(Vec::new(), |it| [&b"absent"[..], &it.0].concat())
    }
}

impl Seats {
    pub fn leader(&self) -> RelayId {
        self.0[0]
    }

    pub fn helpers(&self) -> &[RelayId] {
        &self.0[1..]
    }

    pub fn position(&self, relay: RelayId) -> Option<usize> {
        self.0.iter().position(|seated| *seated == relay)
    }
}

impl Directory {
    /// Whether an earlier release left the federation on a committee. Its pages are then only served.
    pub fn is_on_a_committee(&self) -> bool {
        self.selection() == Selection::Committee
    }

    /// The relays that may help with this round, first choice first, each of another cooperative.
    ///
    /// Every round shuffles the relays afresh, so that no pair sits together more than others. Within
    /// a round, each relay is a first choice equally often, at evenly spaced times.
    pub fn candidates(&self, shard: Shard, round: Round) -> Vec<RelayId> {
        self.candidates_in(&self.shuffle(round), shard)
    }

    /// The working relays' places in the list, in the round's order.
    pub(crate) fn shuffle(&self, round: Round) -> Vec<usize> {
        let mut places =
            Vec::from_iter((0..self.relays.len()).filter(|at| !self.relays[*at].joining));
        places.sort_by_cached_key(|at| {
            let (round, id) = (round.0.to_be_bytes(), self.relays[*at].id.0.to_be_bytes());
            Hash::of(&[b"lantern candidates\0", &round, &id]).0
        });
        places
    }

    pub(crate) fn candidates_in(&self, shuffle: &[usize], shard: Shard) -> Vec<RelayId> {
        let count = shuffle.len();
        let first = usize::from(shard.0) * count / usize::from(self.settings.shards);
        let offset = |nth: usize| nth % HELPERS * count / HELPERS + nth / HELPERS;
        let mut cooperatives = Vec::new();
        (0..HELPERS * count)
            .map(|nth| &self.relays[shuffle[(first + offset(nth)) % count]])
            .filter(|relay| {
                let is_new = !cooperatives.contains(&&relay.cooperative);
                cooperatives.extend(is_new.then_some(&relay.cooperative));
                is_new
            })
            .map(|relay| relay.id)
            .take(CANDIDATES)
            .collect()
    }

    /// The fewest organizers who fill a page of this many columns by all sending to its bucket at once.
    /// `None` if all of them together cannot.
    pub fn organizers_to_fill(&self, columns: u16) -> Option<usize> {
        let most = most_lanes(columns);
        let mut lanes = Vec::from_iter(self.organizers.iter().map(|it| it.lanes.min(most)));
        lanes.sort_unstable_by(|a, b| b.cmp(a));
        let mut room = columns;
        let last = lanes.into_iter().position(|lanes| {
            room = room.saturating_sub(lanes);
            room == 0
        });
        last.map(|index| index + 1)
    }

    /// Whether both are listed, and different cooperatives run them.
    pub fn are_independent(&self, one: RelayId, other: RelayId) -> bool {
        let pair = self.relay(one).zip(self.relay(other));
        pair.is_some_and(|(one, other)| one.cooperative != other.cooperative)
    }
}

impl Duty {
    /// `directory` is the version in force in the duty's round.
    pub fn check(&self, directory: &Directory) -> Result<(), DutyError> {
        self.check_among(directory, &directory.candidates(self.shard, self.round))
    }

    /// `candidates` are those of the duty's shard and round.
    pub fn check_among(
        &self,
        directory: &Directory,
        candidates: &[RelayId],
    ) -> Result<(), DutyError> {
        if self.directory != directory.version {
            return Err(DutyError::WrongDirectory);
        }
        let pace = directory.settings.pace;
        if !(MIN_COLUMNS.min(pace)..=pace).contains(&self.columns) {
            return Err(DutyError::WrongSize);
        }
        let Seats(seats) = self.seats;
        let may_help = |seat: usize| {
            let is_independent = |other: &RelayId| directory.are_independent(seats[seat], *other);
            candidates.contains(&seats[seat]) && seats[..seat].iter().all(is_independent)
        };
        let may_lead = directory.replicas(self.shard).contains(&seats[0]);
        match may_lead && (1..SEATS).all(may_help) {
            true => Ok(()),
            false => Err(DutyError::WrongSeats),
        }
    }

    /// How many of an organizer's lanes count in this round, so that she cannot fill a page alone.
    pub fn lanes(&self, listed: u16) -> u16 {
        listed.min(most_lanes(self.columns))
    }

    pub fn hash(&self) -> Hash {
        let encoded = postcard::to_stdvec(self).expect("a duty is a few numbers");
        Hash::of(&[b"lantern duty\0", &encoded])
    }

    /// The leader's signature, by which any relay can show another that it seated this committee.
    pub fn sign(self, leader: &Identity) -> SignedDuty {
        SignedDuty {
            duty: self,
            signature: leader.sign(DUTY_PURPOSE, &self.hash().0),
        }
    }

    /// A helper's signature. `padded` is the hash of the pages under all three pads, and `known` the
    /// other helpers' pads, in order.
    pub fn attest(
        &self,
        helper: &Identity,
        (offers, absent): (&Hash, &Absent),
        padded: &Hash,
        known: [Pad; 2],
    ) -> Signature {
        let statement = self.statement((offers, Some(absent)), padded, known);
        helper.sign(PURPOSE, &statement)
    }

    fn statement(
        &self,
        (offers, absent): (&Hash, Option<&Absent>),
        padded: &Hash,
        known: [Pad; 2],
    ) -> Vec<u8> {
        let absent = Absent::signed(absent);
        [
            &self.hash().0,
            &offers.0,
            &padded.0,
            known.as_flattened(),
            &absent,
        ]
        .concat()
    }
}

impl SignedDuty {
    /// `directory` is the version in force in the duty's round.
    pub fn verify(&self, directory: &Directory) -> Result<(), DutyError> {
        self.duty.check(directory)?;
        let (leader, hash) = (self.duty.seats.leader(), self.duty.hash());
        let key = directory.relay(leader).map(|relay| relay.card.signing);
        let signed = key.is_some_and(|key| key.verifies(DUTY_PURPOSE, &hash.0, &self.signature));
        signed.then_some(()).ok_or(DutyError::Unsigned(leader))
    }
}

impl Attestation {
    /// `directory` is the version that the pages name, and `pages` each bucket's columns.
    pub fn verify(
        &self,
        directory: &Directory,
        shard: Shard,
        round: Round,
        pages: &[Bytes],
    ) -> Result<(), DutyError> {
        let column_bytes = usize::from(directory.settings.column_bytes);
        let columns = pages.first().map_or(0, |page| page.len() / column_bytes);
        if pages.len() != directory.settings.buckets_of(shard).len()
            || pages.iter().any(|it| it.len() != columns * column_bytes)
        {
            return Err(DutyError::WrongSize);
        }
        let duty = Duty {
            shard,
            round,
            directory: directory.version,
            seats: self.seats,
            columns: columns.try_into().or(Err(DutyError::WrongSize))?,
        };
        duty.check(directory)?;
        let mut padded = pages.concat();
        self.pads.iter().for_each(|pad| apply(pad, &mut padded));
        let padded = Hash::of(&[&padded]);
        let [a, b, c] = self.pads;
        let helpers = self.seats.helpers().iter().zip([[b, c], [a, c], [a, b]]);
        (helpers.zip(&self.signatures)).try_for_each(|((helper, known), signature)| {
            let statement = duty.statement((&self.offers, self.absent.as_ref()), &padded, known);
            let key = directory.relay(*helper).map(|relay| relay.card.signing);
            let signed = key.is_some_and(|key| key.verifies(PURPOSE, &statement, signature));
            signed.then_some(()).ok_or(DutyError::Unsigned(*helper))
        })
    }
}

/// The AES-128-CTR stream of `key` that starts at the counter block `label ‖ 0`.
pub fn stream(key: &[u8; 16], label: u64) -> impl StreamCipher + use<> {
    let start = (u128::from(label) << 64).to_be_bytes();
    ctr::Ctr64BE::<Aes128>::new(key.into(), &start.into())
}

/// Puts a pad on, or takes it off.
pub fn apply(pad: &Pad, bytes: &mut [u8]) {
    stream(pad, 0).apply_keystream(bytes);
}
