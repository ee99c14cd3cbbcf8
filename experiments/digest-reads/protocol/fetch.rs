//! A private fetch, which the reader sends to one replica and that replica passes on to another.
//!
//! The reader shares a [`Key`] with each. It gives that replica its seeds, and a mask for its answer.
//! The *source* adds the *partner's* answer to its own, and the mask keeps it from seeing the columns.

use aes::Aes128;
use bytes::Bytes;
use ctr::cipher::{KeyIvInit, StreamCipher};
use serde::{Deserialize, Serialize};

use super::point::{Scratch, Tree};
use crate::Hash;

/// A secret between a reader and one replica, for one visit.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub [u8; 16]);

/// The same for both replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    pub first: u64,
    pub pages: u16,
    pub fetches: u8,
    /// For each column to fetch, back to back.
    pub corrections: Bytes,
}

/// One replica's part in one fetch.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub key: Key,
    /// The fetches before this one under the key. A reader must never use a number twice.
    pub counter: u64,
    pub is_partner: bool,
}

impl Fetch {
    /// Asks for the `chosen` ones of the so many `columns` in these pages.
    pub fn new(
        shares: [Share; 2],
        first: u64,
        pages: u16,
        columns: usize,
        chosen: &[usize],
    ) -> Self {
        let corrections = |(index, chosen): (usize, &usize)| {
            Tree::shortest(columns).corrections(shares.map(|share| share.seed(index)), *chosen)
        };
        Self {
            first,
            pages,
            fetches: chosen.len() as u8,
            corrections: chosen.iter().enumerate().flat_map(corrections).collect(),
        }
    }
}

impl Share {
    /// The source's and the partner's.
    pub fn both(source: Key, partner: Key, counter: u64) -> [Self; 2] {
        [(source, false), (partner, true)].map(|(key, is_partner)| Self {
            key,
            counter,
            is_partner,
        })
    }

    /// This replica's subsets. `None` if the corrections do not fit so many columns.
    pub(super) fn subsets(
        self,
        fetch: &Fetch,
        columns: usize,
        scratch: &mut Scratch,
    ) -> Option<Vec<u8>> {
        let (bytes, fetches) = (fetch.corrections.len(), usize::from(fetch.fetches));
        let each_bytes = bytes
            .checked_div(fetches)
            .filter(|each| each * fetches == bytes)?;
        let (tree, mut bits) = (Tree::with_corrections_of(each_bytes, columns)?, Vec::new());
        for (index, corrections) in fetch.corrections.chunks(each_bytes).enumerate() {
            let root = (self.seed(index), self.is_partner);
            tree.subset(root, corrections, scratch, &mut bits);
        }
        Some(bits)
    }

    /// Puts the mask on an answer, or takes it off. `head` is that of the fetch's last page.
    ///
    /// An answer to any other fetch, or from another branch, stays masked, so it fails whichever
    /// columns were chosen.
    pub fn mask(self, fetch: &Fetch, head: &Hash, answer: &mut [u8]) {
        let (first, pages) = (fetch.first.to_be_bytes(), fetch.pages.to_be_bytes());
        let about = [
            &head.0[..],
            &first,
            &pages,
            &[fetch.fetches],
            &fetch.corrections,
        ];
        let key = self.derive(b"lantern mask\0", &Hash::of(&about).0);
        ctr::Ctr64BE::<Aes128>::new(&key.into(), &[0; 16].into()).apply_keystream(answer);
    }

    fn seed(self, index: usize) -> u128 {
        u128::from_le_bytes(self.derive(b"lantern seed\0", &[index as u8]))
    }

    fn derive(self, label: &[u8], input: &[u8]) -> [u8; 16] {
        let hash = Hash::of(&[label, &self.key.0, &self.counter.to_be_bytes(), input]);
        *hash.0.first_chunk().expect("a hash has 32 bytes")
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key")
    }
}
