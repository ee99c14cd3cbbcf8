//! Ed25519 key blinding, as in the CFRG draft "Key Blinding for Signature Schemes".
//!
//! The draft assumes a private blind. Here the recipient knows it, but cannot choose it: it is a
//! hash of a salt that the organizer draws. The nonce depends on the blind, because two signatures
//! with one nonce would give the device key to a recipient.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::hazmat::ExpandedSecretKey;
use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use sha2::{Digest, Sha512};
use zeroize::ZeroizeOnDrop;

use crate::symmetric::Secret;

#[derive(ZeroizeOnDrop)]
pub(crate) struct Blind {
    /// Never clamped.
    scalar: Scalar,
    prefix: [u8; 32],
}

impl Blind {
    pub fn new(key: &Secret<32>, context: &[u8]) -> Self {
        let digest = Sha512::new().chain_update(key.0).chain_update([0]);
        let digest = digest.chain_update(context).finalize();
        Self {
            scalar: Scalar::from_bytes_mod_order(std::array::from_fn(|index| digest[index])),
            prefix: std::array::from_fn(|index| digest[32 + index]),
        }
    }

    pub fn public_key(&self, device: &VerifyingKey) -> VerifyingKey {
        (device.to_edwards() * self.scalar).into()
    }

    /// Returns the blinded key and an ordinary Ed25519 signature under it.
    pub fn sign(&self, device: &SigningKey, message: &[u8]) -> ([u8; 32], Signature) {
        let reduce = |fields: &[&[u8]]| {
            let hasher = fields.iter().fold(Sha512::new(), Digest::chain_update);
            Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
        };
        let device = ExpandedSecretKey::from(device.as_bytes());
        let secret = device.scalar * self.scalar;
        let nonce = reduce(&[&device.hash_prefix, &self.prefix, message]);
        let points = [&secret, &nonce].map(EdwardsPoint::mul_base);
        let [pseudonym, commitment] = EdwardsPoint::compress_batch(&points).map(|point| point.0);
        let response = nonce + reduce(&[&commitment, &pseudonym, message]) * secret;
        let signature = Signature::from_components(commitment, response.to_bytes());
        (pseudonym, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reproduces_the_cfrg_vectors() {
        let file = include_str!("../../crates/notification/old-vectors/cfrg-ed25519-blinding.json");
        let file: serde_json::Value = serde_json::from_str(file).unwrap();
        let vectors = file["vectors"].as_array().unwrap();
        assert_eq!(vectors.len(), 4);
        for vector in vectors {
            let field = |name: &str| hex::decode(vector[name].as_str().unwrap()).unwrap();
            let device = SigningKey::from_bytes(&field("skS").try_into().unwrap());
            let blind = Blind::new(&Secret(field("bk").try_into().unwrap()), &field("context"));
            let (pseudonym, signature) = blind.sign(&device, &field("message"));
            assert_eq!(pseudonym[..], field("pkR"));
            assert_eq!(
                blind.public_key(&device.verifying_key()).to_bytes(),
                pseudonym
            );
            assert_eq!(signature.to_bytes()[..], field("signature"));
        }
    }
}
