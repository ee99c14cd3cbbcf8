//! Checking the rounds that a committee chose, in the logs of releases 0.3.0 to 0.5.0.
//!
//! No committee sits any more. But such a log may end in rounds that some replicas have yet to copy and
//! certify. experiments/committee has the design.

use aes::Aes128;
use bytes::Bytes;
use ctr::cipher::{KeyIvInit, StreamCipher};
use serde::{Deserialize, Serialize};

use crate::lanes::MIN_COLUMNS;
use crate::{Directory, Hash, Identity, RelayId, Round, Selection, Shard, Signature};

/// What relays and `fed` say of a federation that [is on a committee](Directory::is_on_a_committee).
pub const RETIRED: &str = "the federation is on a committee, under which this release makes no pages; \
    its administrator must run `lantern fed set --selection rota`, and publish that";

/// A leader and three helpers.
const SEATS: usize = 4;
pub const HELPERS: usize = SEATS - 1;
/// The leader picked its helpers among so many.
const CANDIDATES: usize = 7;
const PURPOSE: &str = "lantern chosen";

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
    /// What a signature covers. `None` adds nothing, so that earlier signatures hold.
    pub(crate) fn signed(absent: Option<&Self>) -> Vec<u8> {
        absent.map_or(Vec::new(), |it| [&b"absent"[..], &it.0].concat())
    }
}

impl Seats {
    fn helpers(&self) -> &[RelayId] {
        &self.0[1..]
    }
}

impl Directory {
    /// Whether an earlier release left the federation on a committee. Its pages are then only served.
    pub fn is_on_a_committee(&self) -> bool {
        self.selection() == Selection::Committee
    }

    /// The relays that may help with this round, first choice first, each of another cooperative.
    pub fn candidates(&self, shard: Shard, round: Round) -> Vec<RelayId> {
        let mut places =
            Vec::from_iter((0..self.relays.len()).filter(|at| !self.relays[*at].joining));
        places.sort_by_cached_key(|at| {
            let (round, id) = (round.0.to_be_bytes(), self.relays[*at].id.0.to_be_bytes());
            Hash::of(&[b"lantern candidates\0", &round, &id]).0
        });
        let count = places.len();
        let first = usize::from(shard.0) * count / usize::from(self.settings.shards);
        let offset = |nth: usize| nth % HELPERS * count / HELPERS + nth / HELPERS;
        let mut cooperatives = Vec::new();
        (0..HELPERS * count)
            .map(|nth| &self.relays[places[(first + offset(nth)) % count]])
            .filter(|relay| {
                let is_new = !cooperatives.contains(&&relay.cooperative);
                cooperatives.extend(is_new.then_some(&relay.cooperative));
                is_new
            })
            .map(|relay| relay.id)
            .take(CANDIDATES)
            .collect()
    }
}

impl Duty {
    /// `directory` is the version in force in the duty's round.
    pub fn check(&self, directory: &Directory) -> Result<(), DutyError> {
        let candidates = directory.candidates(self.shard, self.round);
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

    fn hash(&self) -> Hash {
        let encoded = postcard::to_stdvec(self).expect("a duty is a few numbers");
        Hash::of(&[b"lantern duty\0", &encoded])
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

/// Puts a pad's AES-128-CTR stream on, or takes it off.
pub fn apply(pad: &Pad, bytes: &mut [u8]) {
    ctr::Ctr64BE::<Aes128>::new(pad.into(), &[0; 16].into()).apply_keystream(bytes);
}
