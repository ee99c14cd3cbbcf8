//! The hash, the stream cipher and the secret type that everything else is built from.

use std::fmt;

use aes::Aes128Enc;
use aes::cipher::{KeyInit, KeyIvInit, StreamCipher};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

/// Drawn afresh for every column. Every tag, mask and blind in the column depends on it.
pub(crate) type Salt = [u8; 8];

/// Key material that wipes itself and prints nothing.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(bound(
    serialize = "[u8; N]: Serialize",
    deserialize = "[u8; N]: Deserialize<'de>"
))]
pub(crate) struct Secret<const N: usize>(pub [u8; N]);

impl<const N: usize> Secret<N> {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; N]);
        rng.fill_bytes(&mut secret.0);
        secret
    }
}

impl<const N: usize> PartialEq for Secret<N> {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl<const N: usize> Eq for Secret<N> {}

impl<const N: usize> fmt::Debug for Secret<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// The first `N` bytes of SHA-256 over `"lantern1 " || label || 0 || fields`.
///
/// Under one label at most one field may vary in length, or two inputs could share an encoding.
pub(crate) fn hash<const N: usize>(label: &str, fields: &[&[u8]]) -> [u8; N] {
    const { assert!(N <= 32) };
    let digest = hasher(label, fields).finalize();
    std::array::from_fn(|index| digest[index])
}

/// The start of a [`hash`].
pub(crate) fn hasher(label: &str, fields: &[&[u8]]) -> Sha256 {
    let mut hasher = Sha256::new();
    for field in [b"lantern1 ", label.as_bytes(), &[0]].iter().chain(fields) {
        hasher.update(field);
    }
    hasher
}

pub(crate) fn block_cipher(key: &Secret<16>) -> Aes128Enc {
    Aes128Enc::new((&key.0).into())
}

/// The counter block `salt || index` of AES-CTR.
pub(crate) fn counter_block(salt: &Salt, index: u64) -> aes::Block {
    let mut block = aes::Block::default();
    block[..8].copy_from_slice(salt);
    block[8..].copy_from_slice(&index.to_be_bytes());
    block
}

/// XORs `bytes` with the AES-128-CTR stream of `key` and `salt`.
pub(crate) fn mask(key: &Secret<16>, salt: &Salt, bytes: &mut [u8]) {
    ctr::Ctr64BE::<Aes128Enc>::new((&key.0).into(), &counter_block(salt, 0)).apply_keystream(bytes);
}

pub(crate) fn xor(target: &mut [u8], other: &[u8]) {
    for (byte, other) in target.iter_mut().zip(other) {
        *byte ^= other;
    }
}
