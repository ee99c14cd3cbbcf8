//! The hashes of all columns, which a receipt has before record format 4.

use serde::{Deserialize, Serialize};

use super::committee::Absent;
use super::head;
use crate::{Hash, Settings};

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
pub struct ReceiptKey(pub(crate) [u8; 16]);

/// One page's hashes, back to back. The receipt's key, or the lack of one, says how long each is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageHashes(bytes::Bytes);

impl ColumnHash {
    pub fn of(column: &[u8]) -> Self {
        Self(half(head::leaf(column)))
    }
}

impl PageHashes {
    pub fn of<'a>(key: Option<ReceiptKey>, columns: impl Iterator<Item = &'a [u8]>) -> Self {
        let hashes = columns.flat_map(|column| hash(key, column).into_iter().take(width(key)));
        Self(hashes.collect())
    }

    pub(crate) fn each(&self, key: Option<ReceiptKey>) -> std::slice::ChunksExact<'_, u8> {
        self.0.chunks_exact(width(key))
    }
}

/// For a receipt with no key.
impl FromIterator<ColumnHash> for PageHashes {
    fn from_iter<T: IntoIterator<Item = ColumnHash>>(hashes: T) -> Self {
        Self(hashes.into_iter().flat_map(|hash| hash.0).collect())
    }
}

impl ReceiptKey {
    /// A round from an earlier release's log keeps the receipt that some replicas have signed. Releases
    /// 0.4.0 and 0.5.0 named the absent, and keyed the hashes unless there were six replicas.
    pub(crate) fn of(settings: &Settings, absent: Option<&Absent>, heads: &[Hash]) -> Option<Self> {
        (absent.is_some() && settings.replicas < 6).then(|| {
            let heads = Vec::from_iter(heads.iter().flat_map(|head| head.0));
            Self(half(Hash::of(&[b"lantern receipt key\0", &heads])))
        })
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::old::committee::{Attestation, Seats};
    use crate::{Bucket, Header, Page, PageNumber, Receipt, RelayId, Round, Shard, Signature};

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
