//! A partner's word that it computed the same answer as the front, under a seed that only it and the phone know.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use lantern_encrypted_read::{own_bytes, shared_bytes};
use lantern_protocol::{Directory, Hash, LayoutId, PageNumber, PublicKey};
use rand::{CryptoRng, RngExt};
use sha2::Sha256;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::{Asked, Certified, Ciphertext, QuestionId};
use crate::{Opening, SealError, Sealed, SealingKey, SignedKey, Terms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voucher(pub [u8; 16]);

/// What all vouchers for one run have in common. Its last head covers the bucket, and every header and row.
#[derive(Clone, Copy)]
pub struct Statement(Hash);

impl Statement {
    pub(super) fn of(layout: LayoutId, first: PageNumber, head: &Hash, shared: &[u8]) -> Self {
        let (label, first) = (b"lantern vouched\0", first.0.to_be_bytes());
        Self(Hash::of(&[label, &layout.0, &first, &head.0, shared]))
    }
}

/// It is made for one partner, so a former partner cannot help her front to lie. It says nothing of her channels.
#[derive(Clone)]
pub struct Seed(Box<Zeroizing<[u8; 32]>>);

impl Seed {
    /// Draws one, and seals it to a replica in `directory` that is not of the front's cooperative.
    pub fn seal(
        terms: &Terms,
        (directory, key): (&Directory, &SignedKey),
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Sealed), SealError> {
        key.verify(directory, terms.bucket)?;
        let cooperative = |id| directory.relay(id).map(|it| &it.cooperative);
        let fronts = terms.front.and_then(cooperative);
        if fronts.is_none() || fronts == cooperative(key.relay) {
            return Err(SealError::FrontsOwn);
        }
        let seed = Self(Box::new(Zeroizing::new(rng.random())));
        let sealed = key.seal_bytes(&directory.federation, &context(terms), &seed.0[..], rng);
        Ok((seed, sealed.ok_or(SealError::WeakKey)?))
    }

    pub fn open(
        key: &SealingKey,
        federation: &PublicKey,
        terms: &Terms,
        sealed: &Sealed,
    ) -> Option<Self> {
        SealingKey::open_all(&[(key, sealed)], |_, it| Self::of(&it, federation, terms)).pop()?
    }

    pub fn of(opening: &Opening, federation: &PublicKey, terms: &Terms) -> Option<Self> {
        let plain = opening.bytes(federation, &context(terms))?;
        Some(Self(Box::new(Zeroizing::new(plain[..].try_into().ok()?))))
    }

    /// `own` has the own half of each of the question's slots, in order.
    pub fn vouch(
        &self,
        run: &Statement,
        question: &QuestionId,
        own: &[impl AsRef<[u8]>],
    ) -> Voucher {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0[..]).expect("HMAC takes any key");
        let mac = mac.chain_update(run.0.0).chain_update(question.0);
        let tag = own.iter().fold(mac, Mac::chain_update).finalize();
        Voucher(Hash(tag.into_bytes().into()).start())
    }

    /// The answer, if her partner computed these very halves for her question from these pages.
    pub fn check(
        &self,
        asked: &Asked,
        pages: &Certified,
        (shared, own): (&Bytes, &Bytes),
        voucher: &Voucher,
    ) -> Option<Ciphertext> {
        let (row_bytes, head) = (pages.run_row_bytes(), pages.head());
        let lengths = (shared_bytes(row_bytes), asked.slots * own_bytes(row_bytes));
        let run = Statement::of(pages.layout, pages.pages[0].0.number, &head, shared);
        let expected = self.vouch(&run, &asked.id, &[own]);
        let fits = pages.layout == asked.layout && (shared.len(), own.len()) == lengths;
        (fits && expected.0.ct_eq(&voucher.0).into()).then(|| Ciphertext {
            question: asked.id,
            head,
            pages: pages.pages.len(),
            row_bytes: pages.row_bytes,
            shared: shared.clone(),
            own: own.clone(),
        })
    }
}

/// No share of a light read has this ending, so neither opens as the other.
fn context(terms: &Terms) -> Vec<u8> {
    [&terms.encode()[..], b"lantern voucher seed"].concat()
}
