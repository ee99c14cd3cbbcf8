//! DHKEM(X25519, HKDF-SHA256) in base mode, on [`crate::x25519`]. The `hpke` crate's own takes one product at a time.

use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Plain};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use rand::{CryptoRng, RngExt};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::x25519::{self, BASE};

type PublicKey = <Plain as Kem>::PublicKey;
type Encapsulated = <Plain as Kem>::EncappedKey;

/// Keys are made by the plain one. It leaves secrets on the stack, for the caller to wipe.
pub(crate) struct Batched;

/// What stands for a private key in opening one seal.
#[derive(Clone, Default)]
pub(crate) struct Agreed {
    /// The private key times that seal's `enc`.
    pub product: [u8; 32],
    pub public: [u8; 32],
}

impl Kem for Batched {
    type PublicKey = PublicKey;
    type PrivateKey = Agreed;
    type EncappedKey = Encapsulated;
    type NSecret = <Plain as Kem>::NSecret;

    const KEM_ID: u16 = Plain::KEM_ID;

    fn sk_to_pk(agreed: &Agreed) -> PublicKey {
        PublicKey::from_bytes(&agreed.public).expect("any 32 bytes are a key")
    }

    /// One that opens nothing.
    fn derive_keypair(_: &[u8]) -> (Agreed, PublicKey) {
        (Agreed::default(), Self::sk_to_pk(&Agreed::default()))
    }

    fn decap(
        agreed: &Agreed,
        sender: Option<&PublicKey>,
        encapsulated: &Encapsulated,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        (agreed.secret(encapsulated).filter(|_| sender.is_none())).ok_or(HpkeError::DecapError)
    }

    fn encap_with_rng(
        public: &PublicKey,
        sender: Option<(&Agreed, &PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Encapsulated), HpkeError> {
        let (secret, public) = (Zeroizing::new(rng.random()), public.to_bytes().into());
        let products = x25519::multiply(&[(&secret, BASE), (&secret, &public)]);
        let (encapsulated, product) = (Encapsulated::from_bytes(&products[0])?, products[1]);
        let shared =
            (Agreed { product, public }.secret(&encapsulated)).filter(|_| sender.is_none());
        Ok((shared.ok_or(HpkeError::EncapError)?, encapsulated))
    }
}

impl Agreed {
    /// `None` if either point was of small order.
    fn secret(&self, encapsulated: &Encapsulated) -> Option<SharedSecret<Batched>> {
        let suite = [&b"KEM"[..], &Batched::KEM_ID.to_be_bytes()].concat();
        let context = [&encapsulated.to_bytes()[..], &self.public].concat();
        let mut shared = SharedSecret::<Batched>::default();
        HkdfSha256::extract_and_expand(&self.product, &suite, &context, &mut shared.0).ok()?;
        bool::from(self.product.ct_ne(&[0; 32])).then_some(shared)
    }
}

impl ConstantTimeEq for Agreed {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.product.ct_eq(&other.product)
    }
}

impl Serializable for Agreed {
    type OutputSize = <<Plain as Kem>::PrivateKey as Serializable>::OutputSize;

    fn write_exact(&self, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.product);
    }
}

impl Deserializable for Agreed {
    fn from_bytes(_: &[u8]) -> Result<Self, HpkeError> {
        Err(HpkeError::ValidationError)
    }
}

#[test]
fn it_agrees_with_the_plain_one_both_ways_and_refuses_the_same_points() {
    use rand::SeedableRng;
    let rng = &mut rand::rngs::StdRng::seed_from_u64(0);
    let (secret, public) = Plain::gen_keypair_with_rng(rng);
    let weak = curve25519_dalek::constants::EIGHT_TORSION.map(|it| it.to_montgomery().0);
    for point in weak.into_iter().chain(rng.random::<[_; 100]>()) {
        let encapsulated = Deserializable::from_bytes(&point).unwrap();
        let agreed = Agreed {
            product: x25519::multiply(&[(&secret.to_bytes().into(), &point)])[0],
            public: public.to_bytes().into(),
        };
        let plain = Plain::decap(&secret, None, &encapsulated).ok();
        let own = Batched::decap(&agreed, None, &encapsulated).ok();
        let sealed = Batched::encap_with_rng(&PublicKey::from_bytes(&point).unwrap(), None, rng);
        assert_eq!(sealed.is_ok(), plain.is_some());
        assert_eq!(own.map(|it| it.0), plain.map(|it| it.0));
    }
    let (own, encapsulated) = Batched::encap_with_rng(&public, None, rng).unwrap();
    assert_eq!(own.0, Plain::decap(&secret, None, &encapsulated).unwrap().0);
}
