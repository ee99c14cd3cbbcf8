//! What an agent is told about a round: the hash of [her own offer](crate::Offers) in placed pages.
//!
//! Earlier pages have the hashes of all their columns instead. No agent reads those now, but replicas must
//! still sign and verify the same bytes.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::old::committee::{Absent, Attestation, Seats};
use crate::{
    Certificate, CertificateError, Directory, Hash, Offers, Page, PageHashes, PageNumber,
    PublicKey, ReceiptKey, Round, Settings, Shard, SignedDirectory,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub shard: Shard,
    pub number: PageNumber,
    pub round: Round,
    /// The round of the page before, or 0 for page 0. No round in between will ever be published.
    pub previous_round: Round,
    /// The version of the directory under which the round ran.
    pub directory: u32,
    /// The columns of each of the shard's buckets, in order. Empty for placed pages.
    pub buckets: Vec<PageHashes>,
    /// `None` on a rota, among six replicas, and in rounds of releases up to 0.3.0, whose hashes are plain.
    pub key: Option<ReceiptKey>,
    /// The committee that chose the pages, in a round of an earlier release.
    pub seats: Option<Seats>,
    /// Whose offers that committee did not count.
    pub absent: Option<Absent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedReceipt {
    pub receipt: Receipt,
    #[serde(serialize_with = "pack", deserialize_with = "unpack")]
    pub certificate: Certificate,
    /// For placed pages, and no others.
    pub offers: Option<Offers>,
}

impl Receipt {
    /// The receipt for one round's pages and their heads, one for each of the shard's buckets, in order.
    ///
    /// # Panics
    /// If there are no pages.
    pub fn of(
        (settings, shard): (&Settings, Shard),
        previous_round: Round,
        attestation: Option<&Attestation>,
        (pages, heads): (&[Page], &[Hash]),
    ) -> Self {
        let header = pages[0].header;
        let absent = attestation.and_then(|it| it.absent.clone());
        let key = ReceiptKey::of(settings, absent.as_ref(), heads);
        let unplaced = pages.iter().filter(|it| it.places.is_none());
        Self {
            shard,
            number: header.number,
            round: header.round,
            previous_round,
            directory: header.directory,
            buckets: Vec::from_iter(unplaced.map(|it| PageHashes::of(key, it.columns()))),
            key,
            seats: attestation.map(|it| it.seats),
            absent,
        }
    }

    /// The hash that replicas sign.
    pub fn hash_with(&self, directory: &Directory, offers: Option<&Offers>) -> Hash {
        let hash = self.hash(directory);
        offers.map_or(hash, |it| {
            Hash::of(&[b"lantern placed receipt\0", &hash.0, &it.root.0])
        })
    }

    /// The same, for pages that are not placed.
    pub fn hash(&self, directory: &Directory) -> Hash {
        let mut columns = Vec::new();
        for bucket in &self.buckets {
            columns.extend((bucket.each(self.key).len() as u32).to_be_bytes());
            (bucket.each(self.key)).for_each(|hash| columns.extend_from_slice(hash));
        }
        let label: &[u8] = match self.seats {
            Some(_) => b"lantern attested receipt\0",
            None => b"lantern receipt\0",
        };
        let seats = self.seats.iter().flat_map(|seats| seats.0);
        let key = self
            .key
            .map(|key| [&b"lantern keyed\0"[..], &key.0].concat());
        Hash::of(&[
            &key.unwrap_or_default(),
            label,
            &Vec::from_iter(seats.flat_map(|relay| relay.0.to_be_bytes())),
            &directory.federation.0,
            &self.shard.0.to_be_bytes(),
            &self.number.0.to_be_bytes(),
            &self.round.0.to_be_bytes(),
            &self.previous_round.0.to_be_bytes(),
            &self.directory.to_be_bytes(),
            &columns,
            &Absent::signed(self.absent.as_ref()),
        ])
    }
}

impl CertifiedReceipt {
    /// `directory` is the version that the receipt names.
    pub fn verify(&self, directory: &Directory) -> Result<(), CertificateError> {
        let hash = self.receipt.hash_with(directory, self.offers.as_ref());
        self.certificate
            .verify(directory, self.receipt.shard, &hash)
    }

    /// The same for the agent with this key, who may then believe [`Self::own_offer`].
    pub fn verify_for(
        &self,
        directory: &SignedDirectory,
        agent: &PublicKey,
    ) -> Result<(), CertificateError> {
        let is_hers = |it: &Offers| it.are_for(directory.place_in_list(agent), directory);
        match self.offers.as_ref().is_none_or(is_hers) {
            true => self.verify(directory),
            false => Err(CertificateError::OtherOffer),
        }
    }

    /// The [hash](crate::Columns::hash) of all that placed pages hold of hers.
    pub fn own_offer(&self) -> Option<Hash> {
        Some(self.offers.as_ref()?.own.as_ref()?.hash)
    }
}

/// As in a page, so that an aggregated certificate leaves out its zeros.
fn pack<S: Serializer>(certificate: &Certificate, to: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::new();
    certificate.encode(&mut bytes);
    to.serialize_bytes(&bytes)
}

fn unpack<'de, D: Deserializer<'de>>(from: D) -> Result<Certificate, D::Error> {
    let bytes = bytes::Bytes::deserialize(from)?;
    Certificate::decode(&bytes).ok_or_else(|| D::Error::custom("a malformed certificate"))
}
