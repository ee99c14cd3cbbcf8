//! The long-term keys of the federation, a relay or an organizer's device.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::fixed_bytes;

/// An Ed25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "fixed_bytes")] pub [u8; 32]);

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "fixed_bytes")] pub [u8; 64]);

/// The public half of an [`Identity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub signing: PublicKey,
    /// Only in what releases up to 0.2.0 signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sealing: Option<PublicKey>,
}

/// A signing key. Wiped on drop.
#[derive(Clone)]
pub struct Identity {
    signing: SigningKey,
}

impl PublicKey {
    /// Strict verification of a signature by [`Identity::sign`].
    #[must_use]
    pub fn verifies(&self, purpose: &str, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&statement(purpose, message), &signature))
            .is_ok()
    }
}

impl From<PublicKey> for Card {
    fn from(signing: PublicKey) -> Self {
        Self {
            signing,
            sealing: None,
        }
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::str::FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl Identity {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(&Zeroizing::new(rng.random()))
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            signing: SigningKey::from_bytes(seed),
        }
    }

    /// The Ed25519 secret key.
    pub fn seed(&self) -> &[u8; 32] {
        self.signing.as_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.signing.verifying_key().to_bytes())
    }

    pub fn card(&self) -> Card {
        self.public_key().into()
    }

    /// Signs `purpose`, a zero byte and `message`, so that no signature serves two purposes.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        Signature(self.signing.sign(&statement(purpose, message)).to_bytes())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({})", self.public_key())
    }
}

pub(crate) fn statement(purpose: &str, message: &[u8]) -> Vec<u8> {
    [purpose.as_bytes(), &[0], message].concat()
}
