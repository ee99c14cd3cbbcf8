//! What an agent is told about a round: the hash of [her own offer](crate::Offers) in placed pages.
//!
//! Earlier pages have the hashes of all their columns instead. No agent reads those now, but replicas must
//! still sign and verify the same bytes.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::committee::{Absent, Attestation, Seats};
use crate::{
    Certificate, CertificateError, Directory, Hash, Offers, Page, PageNumber, PublicKey, Round,
    Settings, Shard, SignedDirectory, merkle,
};

/// A rota's leader knows an agent's column and may publish what it likes, so passing off another
/// column must take a second preimage.
const PLAIN_BYTES: usize = 16;
/// In the receipts of a committee's pages.
const KEYED_BYTES: usize = 7;

/// The first half of a column's Merkle leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ColumnHash(pub [u8; PLAIN_BYTES]);

/// The first half of a hash of the round's heads. It changes with every byte of every page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptKey([u8; 16]);

/// One page's hashes, back to back. The receipt's key, or the lack of one, says how long each is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageHashes(bytes::Bytes);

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
    /// The committee whose attestation the replicas checked. `None` if no committee chose the pages.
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

impl ColumnHash {
    pub fn of(column: &[u8]) -> Self {
        Self(half(merkle::leaf(column)))
    }
}

impl PageHashes {
    pub fn of<'a>(key: Option<ReceiptKey>, columns: impl Iterator<Item = &'a [u8]>) -> Self {
        let hashes = columns.flat_map(|column| hash(key, column).into_iter().take(width(key)));
        Self(hashes.collect())
    }

    fn each(&self, key: Option<ReceiptKey>) -> std::slice::ChunksExact<'_, u8> {
        self.0.chunks_exact(width(key))
    }
}

/// For a receipt with no key.
impl FromIterator<ColumnHash> for PageHashes {
    fn from_iter<T: IntoIterator<Item = ColumnHash>>(hashes: T) -> Self {
        Self(hashes.into_iter().flat_map(|hash| hash.0).collect())
    }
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
        // A round from an earlier release's log keeps the receipt that some replicas have signed.
        let key = (absent.is_some() && has_short_hashes(settings)).then(|| {
            let heads = Vec::from_iter(heads.iter().flat_map(|head| head.0));
            ReceiptKey(half(Hash::of(&[b"lantern receipt key\0", &heads])))
        });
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

/// As releases 0.4.0 and 0.5.0 signed them.
fn has_short_hashes(settings: &Settings) -> bool {
    settings.replicas < 6
}

fn hash(key: Option<ReceiptKey>, column: &[u8]) -> [u8; PLAIN_BYTES] {
    match key {
        Some(key) => half(Hash::of(&[b"lantern column\0", &key.0, column])),
        None => ColumnHash::of(column).0,
    }
}

fn width(key: Option<ReceiptKey>) -> usize {
    key.map_or(PLAIN_BYTES, |_| KEYED_BYTES)
}

fn half(hash: Hash) -> [u8; 16] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bucket, Header, RelayId, Signature};

    fn receipt(relays: u16, absent: Option<Absent>, head: u8) -> Receipt {
        let header = Header {
            bucket: Bucket(0),
            number: PageNumber(3),
            round: Round(9),
            directory: 1,
            previous: Hash::default(),
        };
        let page = Page {
            header,
            column_bytes: 4,
            body: (0..80).collect(),
            places: None,
        };
        let attestation = Attestation {
            seats: Seats([0, 1, 2, 3].map(RelayId)),
            offers: Hash::default(),
            pads: Default::default(),
            signatures: [Signature([0; 64]); 3],
            absent,
        };
        let pages = (&[page][..], &[Hash([head; 32])][..]);
        Receipt::of(
            (&Settings::sized_for(relays, 1000), Shard(0)),
            Round(8),
            Some(&attestation),
            pages,
        )
    }

    #[test]
    fn a_receipt_includes_its_columns_and_no_others() {
        let counted = Some(Absent::default());
        for (relays, absent, bytes) in
            [(5, counted.clone(), 140), (5, None, 320), (6, counted, 320)]
        {
            let Receipt { buckets, key, .. } = receipt(relays, absent, 1);
            assert_eq!(buckets[0].0.len(), bytes);
            for first in 0..200u8 {
                let column = [0, 1, 2, 3].map(|nth| first + nth);
                let is_in = first < 80 && first % 4 == 0;
                let wanted = &hash(key, &column)[..width(key)];
                assert_eq!(buckets[0].each(key).any(|it| it == wanted), is_in);
            }
        }
    }
}
