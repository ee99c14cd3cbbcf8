//! Reading what earlier releases stored. Up to 0.2.0 rounds have no attestation, and in 0.3.0 it does
//! not say whose offers counted. Up to 0.5.0 nothing is placed, and the log has no turn. Up to 0.6.0 it has no locks.

use bytes::Bytes;
use lantern_protocol::old::committee::{Attestation, HELPERS, Pad, Seats};
use lantern_protocol::{
    Certificate, CertifiedReceipt, ColumnHash, Hash, Offers, PageNumber, Receipt, RelayId, Round,
    Shard, Signature,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::image::{Image, Promises, Update};
use crate::chain::{Chain, Command};
use crate::encoding::encode;
use crate::lock::Pledges;
use crate::log::{Entry, Log};
use crate::membership::{Change, Membership};
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::starts::{Incarnation, Incarnations};

/// A field that releases up to 0.2.0 did not write, and so takes no bytes.
#[derive(Deserialize)]
struct Missing;

#[derive(Deserialize)]
struct OldPromises {
    term: u64,
    _unsigned_starts: Vec<(RelayId, Incarnation)>,
    trust: Trust,
}

impl OldPromises {
    /// Any committed page may have been signed. Starts matter only for messages in flight, and none
    /// of an earlier release is read.
    fn upgrade(self, commit: u64) -> Promises {
        Promises {
            term: self.term,
            incarnations: Incarnations::default(),
            trust: self.trust,
            pledges: Pledges::up_to(commit),
        }
    }
}

/// Of release 0.6.0.
#[derive(Deserialize)]
struct PromisesWithoutLocks {
    term: u64,
    incarnations: Incarnations,
    trust: Trust,
    pledged: u64,
}

impl PromisesWithoutLocks {
    /// An odd number of replicas signed with no pledge, so any committed page may have been signed.
    fn upgrade(self, commit: u64) -> Promises {
        Promises {
            term: self.term,
            incarnations: self.incarnations,
            trust: self.trust,
            pledges: Pledges::up_to(self.pledged.max(commit)),
        }
    }
}

#[derive(Deserialize)]
struct OldImage<Base, Attested> {
    promises: OldPromises,
    commit: u64,
    base: Base,
    entries: Vec<OldEntry<Attested>>,
}

#[derive(Deserialize)]
struct OldChain {
    applied: Position,
    membership: Membership,
    first_page: u64,
    next_page: u64,
    last_round: Option<Round>,
    heads: Vec<Hash>,
}

/// Of releases 0.3.0 to 0.5.0.
#[derive(Deserialize)]
struct ChainWithoutTurn {
    start: OldChain,
    directory: u32,
    repaired_by: u32,
    predates_committees: bool,
}

#[derive(Deserialize)]
struct OldUpdate<Attested> {
    promises: OldPromises,
    commit: u64,
    after: u64,
    entries: Vec<OldEntry<Attested>>,
}

#[derive(Deserialize)]
struct OldEntry<Attested> {
    term: u64,
    command: OldCommand<Attested>,
}

#[derive(Deserialize)]
enum OldCommand<Attested> {
    Nothing,
    Publish(Round, u32, Vec<Bytes>, Attested),
    Membership(Change),
}

#[derive(Deserialize)]
struct OldAttestation {
    seats: Seats,
    offers: Hash,
    pads: [Pad; HELPERS],
    signatures: [Signature; HELPERS],
}

#[derive(Deserialize)]
struct OldReceipt<Seated> {
    shard: Shard,
    number: PageNumber,
    round: Round,
    previous_round: Round,
    directory: u32,
    buckets: Vec<Vec<[u8; 16]>>,
    seats: Seated,
    certificate: Certificate,
}

/// A field that is optional now.
trait Optional<T>: DeserializeOwned {
    fn get(self) -> Option<T>;
}

impl<T> Optional<T> for Missing {
    fn get(self) -> Option<T> {
        None
    }
}

impl<T, Old: DeserializeOwned + Into<T>> Optional<T> for Option<Old> {
    fn get(self) -> Option<T> {
        self.map(Old::into)
    }
}

impl From<OldAttestation> for Attestation {
    fn from(old: OldAttestation) -> Self {
        Self {
            seats: old.seats,
            offers: old.offers,
            pads: old.pads,
            signatures: old.signatures,
            absent: None,
        }
    }
}

impl From<ChainWithoutTurn> for Chain {
    fn from(old: ChainWithoutTurn) -> Self {
        Self {
            directory: old.directory,
            repaired_by: old.repaired_by,
            predates_committees: old.predates_committees,
            ..old.start.into()
        }
    }
}

impl From<OldChain> for Chain {
    fn from(old: OldChain) -> Self {
        Self {
            applied: old.applied,
            membership: old.membership,
            first_page: old.first_page,
            next_page: old.next_page,
            last_round: old.last_round,
            heads: old.heads,
            predates_committees: true,
            ..Self::default()
        }
    }
}

impl<Base: Into<Chain>, Attested: Optional<Attestation>> OldImage<Base, Attested> {
    fn upgrade(self) -> Image {
        let mut log = Log::starting_at(self.base.into());
        log.replace_after(log.base.applied.index, entries(self.entries));
        Image {
            promises: self.promises.upgrade(self.commit),
            commit: self.commit,
            log,
        }
    }
}

/// The first frame of a log of this version: its federation, if it names one, and its image.
pub(super) fn image(version: u8, body: &[u8]) -> Option<(Option<Hash>, Image)> {
    Some(match version {
        1 => (None, read::<OldImage<OldChain, Missing>>(body)?.upgrade()),
        2 => {
            let (id, old) =
                read::<(Hash, OldImage<ChainWithoutTurn, Option<OldAttestation>>)>(body)?;
            (Some(id), old.upgrade())
        }
        3 => {
            let (id, old) = read::<(Hash, OldImage<ChainWithoutTurn, Option<Attestation>>)>(body)?;
            (Some(id), old.upgrade())
        }
        4 => {
            let (id, old, commit, log) = read::<(Hash, PromisesWithoutLocks, u64, Log)>(body)?;
            let promises = old.upgrade(commit);
            (
                Some(id),
                Image {
                    promises,
                    commit,
                    log,
                },
            )
        }
        _ => read(body).map(|(id, image)| (Some(id), image))?,
    })
}

/// A later frame of a log of this version.
pub(super) fn update(version: u8, body: &[u8]) -> Option<Update> {
    fn upgrade(old: OldUpdate<impl Optional<Attestation>>) -> Update {
        Update {
            promises: old.promises.upgrade(old.commit),
            commit: old.commit,
            after: old.after,
            entries: entries(old.entries),
        }
    }
    match version {
        1 => read::<OldUpdate<Missing>>(body).map(upgrade),
        2 => read::<OldUpdate<Option<OldAttestation>>>(body).map(upgrade),
        3 => read::<OldUpdate<Option<Attestation>>>(body).map(upgrade),
        4 => {
            let (old, commit, after, entries) = read::<(PromisesWithoutLocks, _, _, _)>(body)?;
            Some(Update {
                promises: old.upgrade(commit),
                commit,
                after,
                entries,
            })
        }
        _ => read(body),
    }
}

/// The receipt of a record that ends in `format`. It has the hash that it always had, so its
/// signatures hold.
pub(super) fn receipt(format: &[u8], old: &[u8]) -> Option<Bytes> {
    fn upgrade(old: OldReceipt<impl Optional<Seats>>) -> Bytes {
        let plain = |hashes: Vec<[u8; 16]>| hashes.into_iter().map(ColumnHash).collect();
        let receipt = Receipt {
            shard: old.shard,
            number: old.number,
            round: old.round,
            previous_round: old.previous_round,
            directory: old.directory,
            buckets: old.buckets.into_iter().map(plain).collect(),
            key: None,
            seats: old.seats.get(),
            absent: None,
        };
        let certificate = old.certificate;
        encode(&CertifiedReceipt {
            receipt,
            certificate,
            offers: None,
        })
        .into()
    }
    match format {
        [] => read::<OldReceipt<Missing>>(old).map(upgrade),
        [2] => read::<OldReceipt<Option<Seats>>>(old).map(upgrade),
        [3] => Some([old, &encode(&None::<Offers>)].concat().into()),
        _ => None,
    }
}

fn entries(old: Vec<OldEntry<impl Optional<Attestation>>>) -> Vec<Entry> {
    let entries = old.into_iter().map(|OldEntry { term, command }| {
        let command = match command {
            OldCommand::Nothing => Command::Nothing,
            OldCommand::Publish(round, directory, columns, attested) => {
                Command::Publish(Proposal {
                    round,
                    directory,
                    columns,
                    attestation: attested.get().map(Box::new),
                    placing: None,
                })
            }
            OldCommand::Membership(change) => Command::Membership(change),
        };
        Entry { term, command }
    });
    entries.collect()
}

fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
