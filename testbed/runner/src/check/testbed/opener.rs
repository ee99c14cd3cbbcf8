//! The checker's own reading of a sealed share (docs/subscriptions.md). The product's cannot be printed.

use ctr::cipher::{KeyIvInit, StreamCipher};
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR};
use lantern_judge::sha256;
use lantern_protocol::PublicKey;
use lantern_subscription::{SLOTS, Sealed, SignedKey, Terms};
use rand::CryptoRng;

pub struct Opener(<X25519 as Kem>::PrivateKey);

impl Opener {
    /// The secret of the sealing key that the same coins make.
    pub fn new(rng: &mut impl CryptoRng) -> Self {
        Self(X25519::gen_keypair_with_rng(rng).0)
    }

    /// The seed, and the vector: 8 bytes for each channel, and then each slot's bits.
    pub fn open(
        &self,
        (federation, key): (&PublicKey, &SignedKey),
        (terms, channels): (&Terms, usize),
        sealed: &Sealed,
    ) -> Option<([u8; 32], Vec<u8>)> {
        let signed = [
            &federation.0[..],
            &key.relay.0.to_be_bytes(),
            &key.expires_ms.to_be_bytes(),
            &key.key,
        ]
        .concat();
        let mut bound = [&terms.bucket.0.to_be_bytes()[..], &terms.layout.0].concat();
        bound.extend(terms.front.iter().flat_map(|it| it.0.to_be_bytes()));
        let encapsulated = Deserializable::from_bytes(&sealed.encapsulated).ok()?;
        let plain =
            hpke::single_shot_open::<hpke::aead::ChaCha20Poly1305, hpke::kdf::HkdfSha256, X25519>(
                &OpModeR::Base,
                &self.0,
                &encapsulated,
                &[signed, bound].concat(),
                &sealed.ciphertext,
                &[],
            )
            .ok()?;
        let (seed, long) = plain.split_first_chunk::<32>()?;
        let mut vector = long.to_vec();
        if long.is_empty() {
            vector.resize(8 * channels + SLOTS * channels.div_ceil(8), 0);
            let key: [u8; 16] = *sha256(&[&b"lantern share\0"[..], seed].concat()).first_chunk()?;
            ctr::Ctr32LE::<aes::Aes128Enc>::new(&key.into(), &Default::default())
                .apply_keystream(&mut vector);
        }
        Some((*seed, vector))
    }
}
