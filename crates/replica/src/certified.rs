//! The unit in which pages are archived, and copied between replicas.

use bytes::Bytes;
use lantern_protocol::{
    Bucket, CertifiedPage, CertifiedReceipt, Directories, Hash, OfferTree, PageNumber, PublicKey,
    RelayId, Round, Shard, SignedDirectory,
};
use serde::{Deserialize, Serialize};

/// One round of one shard, as it is served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    pub number: PageNumber,
    pub round: Round,
    /// Each bucket's [`CertifiedPage`], encoded.
    pub pages: Vec<(Bucket, Bytes)>,
    /// The [`CertifiedReceipt`] in postcard, with no organizer's own part.
    pub receipt: Bytes,
}

/// One round's receipt, for any agent.
pub struct Receipts {
    shared: CertifiedReceipt,
    tree: Option<OfferTree>,
    directory: SignedDirectory,
}

impl Receipts {
    pub fn number(&self) -> PageNumber {
        self.shared.receipt.number
    }

    pub fn of(&self, agent: &PublicKey) -> CertifiedReceipt {
        let listed = self.directory.place_in_list(agent);
        CertifiedReceipt {
            offers: self.tree.as_ref().map(|tree| tree.offers(listed)),
            ..self.shared.clone()
        }
    }
}

impl Certified {
    /// It hashes every column. `None` if the round's directory is not among these.
    pub fn receipts(&self, directories: &Directories) -> Option<Receipts> {
        let shared: CertifiedReceipt = postcard::from_bytes(&self.receipt).ok()?;
        let directory = directories.version(shared.receipt.directory)?.clone();
        let page = |(_, bytes): &(_, Bytes)| Some(CertifiedPage::decode(bytes.clone()).ok()?.page);
        let pages: Vec<_> = self.pages.iter().map(page).collect::<Option<_>>()?;
        Some(Receipts {
            shared,
            tree: OfferTree::of(&pages, &directory),
            directory,
        })
    }

    pub fn bytes(&self) -> usize {
        self.receipt.len() + self.pages.iter().map(|(_, page)| page.len()).sum::<usize>()
    }

    /// The version of the directory that the pages name.
    pub(crate) fn directory(&self) -> Option<u32> {
        let certified: CertifiedReceipt = postcard::from_bytes(&self.receipt).ok()?;
        Some(certified.receipt.directory)
    }

    /// The heads that its pages claim to follow.
    pub(crate) fn previous(&self) -> Option<Vec<Hash>> {
        let page = |(_, bytes): &(_, Bytes)| CertifiedPage::decode(bytes.clone()).ok();
        let previous = |it| Some(page(it)?.page.header.previous);
        self.pages.iter().map(previous).collect()
    }

    pub(crate) fn signers(&self) -> Vec<RelayId> {
        let certified = postcard::from_bytes::<CertifiedReceipt>(&self.receipt);
        let signatures = certified.into_iter().flat_map(|it| it.certificate.0);
        signatures.map(|(signer, _)| signer).collect()
    }

    /// Each bucket's head, if a peer's copy is what it claims to be.
    pub(crate) fn verify(&self, directories: &Directories, shard: Shard) -> Option<Vec<Hash>> {
        let certified: CertifiedReceipt = postcard::from_bytes(&self.receipt).ok()?;
        let receipt = &certified.receipt;
        let directory = directories
            .named_in(shard, receipt.directory, receipt.round)
            .ok()?;
        let head = |(bucket, bytes): &(Bucket, Bytes)| {
            let page = CertifiedPage::decode(bytes.clone()).ok()?;
            let header = page.page.header;
            let placed = (header.bucket, header.number) == (*bucket, self.number);
            page.verify(directory).ok().filter(|_| placed)
        };
        let sound = (receipt.number, receipt.round) == (self.number, self.round)
            && (directory.settings.buckets_of(shard)).eq(self.pages.iter().map(|page| page.0))
            && receipt_stands(directories, shard, &certified);
        sound.then(|| self.pages.iter().map(head).collect())?
    }
}

/// Whether it is this shard's, certified and not void.
pub(crate) fn receipt_stands(
    directories: &Directories,
    shard: Shard,
    certified: &CertifiedReceipt,
) -> bool {
    let receipt = &certified.receipt;
    receipt.shard == shard
        && !directories.is_void(shard, receipt.number, receipt.directory)
        && (directories.named_in(shard, receipt.directory, receipt.round))
            .is_ok_and(|directory| certified.verify(directory).is_ok())
}
