//! One question, whose answers must be vouched for and be exactly its channels' columns.

use bytes::Bytes;
use lantern_protocol::{Bucket, RelayId};
use lantern_serve::Source;
use lantern_subscription::encrypted::{Asked, Secrets, Seed, ask};
use lantern_subscription::frames::{Reply, Request, SharingNumber};
use lantern_subscription::{SignedKey, Terms};
use rand::{CryptoRng, RngExt};

use crate::Archive;

pub struct Asker {
    pub asked: Asked,
    bucket: Bucket,
    secrets: Secrets,
    /// Of her latest `Ask`.
    sharing: Option<(SharingNumber, Seed)>,
}

impl Asker {
    /// For so many random channels of the latest layout.
    pub fn new(archive: &Archive, bucket: Bucket, slots: usize, rng: &mut impl CryptoRng) -> Self {
        let pace = archive.directories().latest().settings.pace;
        let channels = Vec::from_iter((0..slots).map(|_| rng.random_range(0..pace)));
        let (asked, secrets) = ask(&archive.basis(bucket), &channels, rng).unwrap();
        Self {
            asked,
            bucket,
            secrets,
            sharing: None,
        }
    }

    /// It has the question's bytes, unless those have been forgotten.
    pub fn ask(
        &mut self,
        archive: &Archive,
        (number, front): (u8, RelayId),
        partner: &SignedKey,
        rng: &mut impl CryptoRng,
    ) -> Request {
        let terms = Terms {
            bucket: self.bucket,
            layout: self.asked.layout,
            front: Some(front),
        };
        let (seed, sealed) =
            Seed::seal(&terms, (archive.directories().latest(), partner), rng).unwrap();
        self.sharing = Some((SharingNumber(number), seed));
        Request::Ask {
            sharing: SharingNumber(number),
            terms,
            question: self.asked.id,
            slots: self.asked.slots as u8,
            partner: (partner.relay, sealed),
            bytes: Some(self.asked.bytes.clone()).filter(|it| !it.is_empty()),
        }
    }

    /// From now on she names it by its hash.
    pub fn forget_bytes(&mut self) -> Bytes {
        std::mem::take(&mut self.asked.bytes)
    }

    /// The numbers of the pages that a reply answers for her latest `Ask`.
    ///
    /// # Panics
    /// If an answer is wrong.
    pub fn check(&self, archive: &Archive, reply: &Reply) -> Vec<u64> {
        let (Reply::Vouched(it), Some((number, seed))) = (reply, &self.sharing) else {
            return Vec::new();
        };
        if it.sharing != *number {
            return Vec::new();
        }
        let pages = archive.verify(&it.span);
        let answer = seed.check(&self.asked, &pages, (&it.shared, &it.own), &it.voucher);
        let read = self.secrets.read(&answer.expect("the voucher fits"));
        for (columns, (header, _)) in read.unwrap().iter().zip(pages.pages()) {
            let page = archive.page(self.bucket, header.number).unwrap();
            for (channel, column) in columns {
                assert_eq!(column.as_deref(), page.columns().nth((*channel).into()));
            }
        }
        it.span.numbers().collect()
    }
}
