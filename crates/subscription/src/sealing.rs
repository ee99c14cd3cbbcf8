//! Sealing a share to a key that its replica signs and soon erases, with HPKE (RFC 9180).

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use lantern_protocol::{
    Bucket, Directory, Hash, Identity, LayoutId, PublicKey, RelayId, Signature,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::kem::{Agreed, Batched};
use crate::share::{Share, vector_bytes};
use crate::wipe::wiping_stack;
use crate::x25519;

const PURPOSE: &str = "lantern sealing key";
const REMEMBERED_KEYS: usize = 1024;
/// A key is erased this long after it was made, with every share that it opened.
pub const KEY_LIFE_MS: u64 = 4 * 60 * 60 * 1000;
/// Every phone is given the same key for this long, so one that is on offer has the rest of its life left.
pub const KEY_OFFERED_MS: u64 = KEY_LIFE_MS / 8;

/// What a sharing is for. A share opens under no others.
///
/// They have no time, which would show the phone's clock. A share lasts as long as its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub bucket: Bucket,
    pub layout: LayoutId,
    /// `None` if she asks each replica herself.
    pub front: Option<RelayId>,
}

/// A replica's secret. It is wiped on drop, and cannot be printed or stored.
pub struct SealingKey {
    secret: Box<Zeroizing<[u8; 32]>>,
    signed: SignedKey,
}

/// A seal whose key agreement has been made. See [`SealingKey::open_all`].
pub struct Opening<'a> {
    key: &'a SignedKey,
    sealed: &'a Sealed,
    product: &'a [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedKey {
    pub relay: RelayId,
    pub key: [u8; 32],
    /// By its replica's own clock, which may be wrong. So nothing is decided by it.
    pub expires_ms: u64,
    pub signature: Signature,
}

/// The start of a key, by which its replica finds it.
pub type KeyId = [u8; 4];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub key: KeyId,
    pub encapsulated: [u8; 32],
    /// Of the seed, and then of the vector if it is the long share.
    pub ciphertext: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the key was not signed by one of the bucket's replicas")]
    NotAReplica,
    #[error("nothing can be sealed to the key")]
    WeakKey,
    #[error("the relay's cooperative has had another share")]
    SecondShare,
    #[error("only another cooperative can vouch for a front")]
    FrontsOwn,
}

impl SealingKey {
    pub fn generate(
        federation: &PublicKey,
        (relay, identity): (RelayId, &Identity),
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (secret, public) = wiping_stack(|| {
            let (secret, public) = X25519::gen_keypair_with_rng(rng);
            (Box::new(Zeroizing::new(secret.to_bytes().into())), public)
        });
        let mut signed = SignedKey {
            relay,
            key: public.to_bytes().into(),
            expires_ms: now_ms + KEY_LIFE_MS,
            signature: Signature([0; 64]),
        };
        signed.signature = identity.sign(PURPOSE, &signed.message(federation));
        Self { secret, signed }
    }

    pub fn signed(&self) -> &SignedKey {
        &self.signed
    }

    /// `directory` is any version with the terms' layout.
    pub fn open(&self, directory: &Directory, terms: &Terms, sealed: &Sealed) -> Option<Share> {
        Self::open_all(&[(self, sealed)], |_, it| it.share(directory, terms)).pop()?
    }

    /// Gives `open` each seal, with its place. Eight may take no longer than one.
    pub fn open_all<T>(
        seals: &[(&Self, &Sealed)],
        mut open: impl FnMut(usize, Opening) -> T,
    ) -> Vec<T> {
        let pairs = (seals.iter()).map(|(key, sealed)| (&**key.secret, &sealed.encapsulated));
        wiping_stack(|| {
            let products = x25519::multiply(&Vec::from_iter(pairs));
            let openings =
                (seals.iter().zip(products.iter())).map(|((key, sealed), product)| Opening {
                    key: &key.signed,
                    sealed,
                    product,
                });
            Vec::from_iter(openings.enumerate().map(|(place, it)| open(place, it)))
        })
    }
}

impl Opening<'_> {
    /// `context` is what else the sender bound it to.
    pub(crate) fn bytes(
        &self,
        federation: &PublicKey,
        context: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        let (product, public) = (*self.product, self.key.key);
        let plain = hpke::single_shot_open::<Aead, Kdf, Batched>(
            &OpModeR::Base,
            &Agreed { product, public },
            &Deserializable::from_bytes(&self.sealed.encapsulated).ok()?,
            &[&self.key.message(federation), context].concat(),
            &self.sealed.ciphertext,
            &[],
        );
        plain.ok().map(Zeroizing::new)
    }

    /// `directory` is any version with the terms' layout.
    pub fn share(&self, directory: &Directory, terms: &Terms) -> Option<Share> {
        let plain = self.bytes(&directory.federation, &terms.encode())?;
        let (seed, vector) = plain.split_first_chunk()?;
        let long_bytes = vector_bytes(directory.settings.pace.into());
        let fits = vector.is_empty()
            || vector.len() == long_bytes && directory.layout_id() == Some(terms.layout);
        fits.then(|| Share {
            bucket: terms.bucket,
            layout: terms.layout,
            seed: Box::new(Zeroizing::new(*seed)),
            vector: (!vector.is_empty()).then(|| vector.to_vec().into()),
        })
    }
}

impl SignedKey {
    pub fn id(&self) -> KeyId {
        *self.key.first_chunk().expect("a key has 32 bytes")
    }

    /// Checks that one of the bucket's replicas in `directory` signed it.
    pub fn verify(&self, directory: &Directory, bucket: Bucket) -> Result<(), SealError> {
        let shard = directory.settings.shard_of(bucket);
        let message = self.message(&directory.federation);
        let is_replicas = shard.is_some_and(|it| directory.replicas(it).contains(&self.relay))
            && (directory.relay(self.relay))
                .is_some_and(|it| is_signed(&it.card.signing, &message, &self.signature));
        is_replicas.then_some(()).ok_or(SealError::NotAReplica)
    }

    pub(crate) fn seal(
        &self,
        federation: &PublicKey,
        terms: &Terms,
        share: &Share,
        rng: &mut impl CryptoRng,
    ) -> Option<Sealed> {
        let vector = share.vector.as_ref().map_or(&[][..], |it| it);
        let plain = Zeroizing::new([&share.seed[..], vector].concat());
        self.seal_bytes(federation, &terms.encode(), &plain, rng)
    }

    pub(crate) fn seal_bytes(
        &self,
        federation: &PublicKey,
        context: &[u8],
        plain: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Option<Sealed> {
        let (encapsulated, ciphertext) = wiping_stack(|| {
            let (key, info) = (
                Deserializable::from_bytes(&self.key)?,
                [&self.message(federation), context].concat(),
            );
            hpke::single_shot_seal_with_rng::<Aead, Kdf, Batched>(
                &OpModeS::Base,
                &key,
                &info,
                plain,
                &[],
                rng,
            )
        })
        .ok()?;
        Some(Sealed {
            key: self.id(),
            encapsulated: encapsulated.to_bytes().into(),
            ciphertext: ciphertext.into(),
        })
    }

    fn message(&self, federation: &PublicKey) -> Vec<u8> {
        let (relay, expires) = (self.relay.0.to_be_bytes(), self.expires_ms.to_be_bytes());
        [&federation.0[..], &relay, &expires, &self.key].concat()
    }
}

/// Every sharing of half an hour has the same keys, so the process remembers the signatures that have passed.
fn is_signed(signer: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    static PASSED: Mutex<BTreeSet<[u8; 32]>> = Mutex::new(BTreeSet::new());
    let passed = || PASSED.lock().unwrap_or_else(PoisonError::into_inner);
    let id = Hash::of(&[&signer.0, &signature.0, message]).0;
    if passed().contains(&id) {
        return true;
    }
    let verifies = signer.verifies(PURPOSE, message, signature);
    if verifies {
        let mut passed = passed();
        if passed.len() >= REMEMBERED_KEYS {
            passed.clear();
        }
        passed.insert(id);
    }
    verifies
}

impl Sealed {
    /// The length of a seed's ciphertext.
    pub const SEED_BYTES: usize = 32 + 16;

    /// The length of the long share's, for so many channels.
    pub fn long_bytes(channels: u16) -> usize {
        Self::SEED_BYTES + vector_bytes(channels.into())
    }
}

impl Terms {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = [&self.bucket.0.to_be_bytes()[..], &self.layout.0].concat();
        bytes.extend(self.front.iter().flat_map(|it| it.0.to_be_bytes()));
        bytes
    }
}
