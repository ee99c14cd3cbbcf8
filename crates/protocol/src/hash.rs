//! SHA-256.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fixed_bytes;

/// A SHA-256 hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "fixed_bytes")] pub [u8; 32]);

impl Hash {
    /// SHA-256 of the parts, joined.
    pub fn of(parts: &[&[u8]]) -> Self {
        let hasher = parts.iter().fold(Sha256::new(), Sha256::chain_update);
        Self(hasher.finalize().into())
    }

    /// Its first `N` bytes.
    pub fn start<const N: usize>(&self) -> [u8; N] {
        *self.0.first_chunk().expect("a hash has 32 bytes")
    }
}
