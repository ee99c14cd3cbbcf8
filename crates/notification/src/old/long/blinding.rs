//! Ed25519 key blinding, as in the CFRG draft "Key Blinding for Signature Schemes".
//!
//! The draft assumes a private blind. Here the recipient knows it, but cannot choose it: it is a
//! hash of a salt that the organizer draws.

use curve25519_dalek::Scalar;
use ed25519_dalek::VerifyingKey;
use sha2::{Digest, Sha512};
use zeroize::ZeroizeOnDrop;

use crate::symmetric::Secret;

/// The organizer's key, blinded for one notification.
pub(crate) type Pseudonym = [u8; 32];

/// Never clamped.
#[derive(ZeroizeOnDrop)]
pub(crate) struct Blind(Scalar);

impl Blind {
    pub fn new(key: &Secret<32>, context: &[u8]) -> Self {
        let digest = Sha512::new().chain_update(key.0).chain_update([0]);
        let digest = digest.chain_update(context).finalize();
        Self(Scalar::from_bytes_mod_order(std::array::from_fn(|index| {
            digest[index]
        })))
    }

    pub fn pseudonym(&self, device: &VerifyingKey) -> Pseudonym {
        (device.to_edwards() * self.0).compress().0
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use ed25519_dalek::SigningKey;

    use super::*;

    /// The draft's `BlindKeySign`, which checks the blinded secret against its signatures.
    fn sign(seed: &[u8], blind_input: &[u8], secret: Scalar, message: &[u8]) -> Vec<u8> {
        let reduce = |fields: &[&[u8]]| {
            Scalar::from_bytes_mod_order_wide(&Sha512::digest(fields.concat()).into())
        };
        let public = |scalar| EdwardsPoint::mul_base(scalar).compress().0;
        let nonce = reduce(&[
            &Sha512::digest(seed)[32..],
            &Sha512::digest(blind_input)[32..],
            message,
        ]);
        let response = nonce + reduce(&[&public(&nonce), &public(&secret), message]) * secret;
        [public(&nonce), response.to_bytes()].concat()
    }

    #[test]
    fn reproduces_the_cfrg_vectors() {
        let file = include_str!("../../../old-vectors/cfrg-ed25519-blinding.json");
        let file: serde_json::Value = serde_json::from_str(file).unwrap();
        let vectors = file["vectors"].as_array().unwrap();
        assert_eq!(vectors.len(), 4);
        for vector in vectors {
            let field = |name: &str| hex::decode(vector[name].as_str().unwrap()).unwrap();
            let device = SigningKey::from_bytes(&field("skS").try_into().unwrap());
            let blind = Blind::new(&Secret(field("bk").try_into().unwrap()), &field("context"));
            assert_eq!(blind.pseudonym(&device.verifying_key())[..], field("pkR"));
            let blind_input = [field("bk"), vec![0], field("context")].concat();
            let secret = blind.0 * device.to_scalar();
            let signature = sign(&field("skS"), &blind_input, secret, &field("message"));
            assert_eq!(signature, field("signature"));
        }
    }
}
