//! DHKEM(X25519, HKDF-SHA256) for a replica, which must open four shares for each phone that returns.
//!
//! The `hpke` crate's own works out the public key again for each, and its ladder uses no vector
//! instructions. See journal/bugs/restart-storm.md.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::traits::IsIdentity;
use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Plain};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use rand::CryptoRng;
use subtle::{Choice, ConstantTimeEq};

type PublicKey = <Plain as Kem>::PublicKey;
type Secret = <Plain as Kem>::PrivateKey;

/// It only opens, and only in base mode. It leaves secrets on the stack, for the caller to wipe.
pub(crate) struct Opening;

#[derive(Clone)]
pub(crate) struct Pair(Secret, PublicKey);

impl Kem for Opening {
    type PublicKey = PublicKey;
    type PrivateKey = Pair;
    type EncappedKey = <Plain as Kem>::EncappedKey;
    type NSecret = <Plain as Kem>::NSecret;

    const KEM_ID: u16 = Plain::KEM_ID;

    fn sk_to_pk(pair: &Pair) -> PublicKey {
        pair.1.clone()
    }

    fn derive_keypair(seed: &[u8]) -> (Pair, PublicKey) {
        let (secret, public) = Plain::derive_keypair(seed);
        (Pair(secret, public.clone()), public)
    }

    /// It refuses a point on the curve's twist, which is nobody's public key.
    fn decap(
        Pair(secret, public): &Pair,
        sender: Option<&PublicKey>,
        encapsulated: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let point = MontgomeryPoint(encapsulated.to_bytes().into()).to_edwards(0);
        let agreed = (point.map(|it| it.mul_clamped(secret.to_bytes().into()).to_montgomery()))
            .filter(|it| !it.is_identity() && sender.is_none())
            .ok_or(HpkeError::DecapError)?;
        let suite = [&b"KEM"[..], &Self::KEM_ID.to_be_bytes()].concat();
        let context = [encapsulated.to_bytes(), public.to_bytes()].concat();
        let mut shared = SharedSecret::<Self>::default();
        HkdfSha256::extract_and_expand(&agreed.0, &suite, &context, &mut shared.0)?;
        Ok(shared)
    }

    fn encap_with_rng(
        _: &PublicKey,
        _: Option<(&Pair, &PublicKey)>,
        _: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        Err(HpkeError::EncapError)
    }
}

impl ConstantTimeEq for Pair {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.0.ct_eq(&other.0)
    }
}

impl Serializable for Pair {
    type OutputSize = <Secret as Serializable>::OutputSize;

    fn write_exact(&self, bytes: &mut [u8]) {
        self.0.write_exact(bytes);
    }
}

impl Deserializable for Pair {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let secret = Secret::from_bytes(bytes)?;
        let public = Plain::sk_to_pk(&secret);
        Ok(Self(secret, public))
    }
}

#[test]
fn it_agrees_with_the_plain_one_on_every_point_of_the_curve() {
    use rand::{RngExt, SeedableRng};
    let rng = &mut rand::rngs::StdRng::seed_from_u64(0);
    let (pair, _) = Opening::gen_keypair_with_rng(rng);
    let weak = curve25519_dalek::constants::EIGHT_TORSION.map(|it| it.to_montgomery().0);
    for point in weak.into_iter().chain((0..100).map(|_| rng.random())) {
        let encapsulated = Deserializable::from_bytes(&point).unwrap();
        let plain = Plain::decap(&pair.0, None, &encapsulated).ok();
        let plain = plain.filter(|_| MontgomeryPoint(point).to_edwards(0).is_some());
        let own = Opening::decap(&pair, None, &encapsulated).ok();
        assert_eq!(own.map(|it| it.0), plain.map(|it| it.0));
    }
}
