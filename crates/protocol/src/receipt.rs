//! What every agent is told about a round: the hashes of all the columns that it published.

use serde::{Deserialize, Serialize};

use crate::committee::{Absent, Attestation, Seats};
use crate::{
    Certificate, CertificateError, Directory, Hash, OrganizerId, Page, PageNumber, Round, Shard,
    fixed_bytes, merkle,
};

/// The first half of a column's Merkle leaf. An agent compares it with columns of its own making,
/// so passing off another column takes a second preimage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnHash(#[serde(with = "fixed_bytes")] pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub shard: Shard,
    pub number: PageNumber,
    pub round: Round,
    /// The round of the page before, or 0 for page 0. No round in between will ever be published.
    pub previous_round: Round,
    /// The version of the directory under which the round ran.
    pub directory: u32,
    /// The columns of each of the shard's buckets, in order.
    pub buckets: Vec<Vec<ColumnHash>>,
    /// The committee whose attestation the replicas checked. `None` if no committee chose the pages.
    pub seats: Option<Seats>,
    /// Whose offers that committee did not count. Read it through [`Self::counted`].
    pub absent: Option<Absent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedReceipt {
    pub receipt: Receipt,
    pub certificate: Certificate,
}

impl ColumnHash {
    pub fn of(column: &[u8]) -> Self {
        let leaf = merkle::leaf(column);
        Self(*leaf.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Receipt {
    /// The receipt for one round's pages, one for each of the shard's buckets, in order.
    ///
    /// # Panics
    /// If there are no pages.
    pub fn of<'a>(
        shard: Shard,
        previous_round: Round,
        attestation: Option<&Attestation>,
        pages: impl IntoIterator<Item = &'a Page>,
    ) -> Self {
        let mut pages = pages.into_iter().peekable();
        let header = pages.peek().expect("a shard has a bucket").header;
        Self {
            shard,
            number: header.number,
            round: header.round,
            previous_round,
            directory: header.directory,
            buckets: pages
                .map(|page| page.columns().map(ColumnHash::of).collect())
                .collect(),
            seats: attestation.map(|it| it.seats),
            absent: attestation.and_then(|it| it.absent.clone()),
        }
    }

    /// Whether the organizer's offer competed for these pages. `directory` is the version that the
    /// receipt names. `None` if that does not list her, or no committee has said.
    pub fn counted(&self, directory: &Directory, organizer: OrganizerId) -> Option<bool> {
        Some(!self.absent.as_ref()?.includes(directory, organizer)?)
    }

    /// The hash that replicas sign.
    pub fn hash(&self, directory: &Directory) -> Hash {
        let mut columns = Vec::new();
        for bucket in &self.buckets {
            columns.extend((bucket.len() as u32).to_be_bytes());
            columns.extend(bucket.iter().flat_map(|hash| hash.0));
        }
        let label: &[u8] = match self.seats {
            Some(_) => b"lantern attested receipt\0",
            None => b"lantern receipt\0",
        };
        let seats = self.seats.iter().flat_map(|seats| seats.0);
        Hash::of(&[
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
        let hash = self.receipt.hash(directory);
        self.certificate
            .verify(directory, self.receipt.shard, &hash)
    }
}
