//! One Schnorr proof of knowledge of the secrets of all of a segment's pseudonyms.
//!
//! This is the batch protocol of Gennaro, Leigh, Sundaram and Yerazunis (2004), made
//! non-interactive with a 128-bit challenge `c`: the response is `r + c x1 + c² x2 + ...`. Each
//! pseudonym is the device key times a blind that its record encodes, so both sides fold the blinds
//! into one scalar. journal/short-records-security.md has the argument.
//!
//! A proof is the response and 16 bytes of hash. Usually those are `c`, and double as the segment's
//! name. In a leading segment they are a hash of the commitment, and half of them double as the salt.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{SigningKey, VerifyingKey};
use rand::CryptoRng;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::COHORT_MEMBERS;
use crate::old::layout::RECORD_BYTES;
use crate::old::segment::{Commitment, Name, Response, Signed};
use crate::symmetric::{Salt, Secret, hash, mask};

/// A record without the name that it carries. It comes from a day key, the salt and the slot.
pub(crate) type Pad = Secret<RECORD_BYTES>;

const BLIND_BYTES: usize = 32;

/// Everything that a proof is about.
pub(crate) struct Statement<'a> {
    pub salt: &'a Salt,
    pub segment: &'a Signed,
    /// One for each of the segment's slots.
    pub pads: &'a [Pad],
}

/// The nonce of a leading segment, which is drawn before the statement since the salt comes from it.
pub(crate) struct Lead {
    nonce: Zeroizing<Scalar>,
    pub salt: Salt,
    pub commitment: Commitment,
}

impl Lead {
    /// `planned` must decide the whole statement, once the salt is known.
    pub fn new(device: &SigningKey, planned: &[u8], rng: &mut impl CryptoRng) -> Self {
        let secret = Zeroizing::new(device.to_scalar());
        let nonce = Zeroizing::new(nonce(b"lantern1 leading nonce\0", &secret, planned, rng));
        let (salt, commitment) = commit(device.as_ref(), EdwardsPoint::mul_base(&nonce));
        Self {
            nonce,
            salt,
            commitment,
        }
    }
}

impl Statement<'_> {
    /// Returns the name of a leading segment, and the response. It uses up the nonce.
    pub fn prove_leading(&self, device: &SigningKey, lead: Lead) -> (Name, Response) {
        let secret = Zeroizing::new(device.to_scalar());
        let response = *lead.nonce + self.fold(&self.leading_challenge(device.as_ref())) * *secret;
        (self.pads[0].clone(), response.to_bytes())
    }

    /// Returns the challenge, which is the segment's name, and the response.
    pub fn prove(&self, device: &SigningKey, rng: &mut impl CryptoRng) -> (Name, Response) {
        let (secret, bytes) = (Zeroizing::new(device.to_scalar()), self.bytes());
        let nonce = Zeroizing::new(nonce(b"lantern1 segment nonce\0", &secret, &bytes, rng));
        let name = challenge(device.as_ref(), EdwardsPoint::mul_base(&nonce), &bytes);
        let response = *nonce + self.fold(&name) * *secret;
        (name, response.to_bytes())
    }

    /// `device` must have prime order.
    pub fn holds(&self, device: &VerifyingKey, name: &Name, response: Response) -> bool {
        let Some(response) = Scalar::from_canonical_bytes(response).into_option() else {
            return false;
        };
        let commitment = |challenge: &Name| {
            let (folded, point) = (-self.fold(challenge), device.to_edwards());
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&folded, &point, &response)
        };
        match self.segment.commitment {
            None => challenge(device, commitment(name), &self.bytes()) == *name,
            Some(rest) => {
                let found = commit(device, commitment(&self.leading_challenge(device)));
                found == (*self.salt, rest) && self.pads.first() == Some(name)
            }
        }
    }

    fn leading_challenge(&self, device: &VerifyingKey) -> Name {
        Secret(hash("leading segment", &[device.as_bytes(), &self.bytes()]))
    }

    /// The body starts with the slots, and says its own length.
    fn bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new([&self.salt[..], &self.segment.body()].concat());
        bytes.extend(self.pads.iter().flat_map(|pad| pad.0));
        bytes
    }

    /// `c b1 + c² b2 + ...` over the blinds of all pseudonyms, in order.
    fn fold(&self, challenge: &Name) -> Scalar {
        let challenge = Scalar::from(u128::from_le_bytes(challenge.0));
        let mut sum = Scalar::ZERO;
        for (index, pad) in self.pads.iter().enumerate().rev() {
            let count = if index < self.segment.cohorts {
                COHORT_MEMBERS
            } else {
                1
            };
            for blind in blinds(pad, self.salt, count).into_iter().rev() {
                sum = (sum + Scalar::from_bytes_mod_order(blind)) * challenge;
            }
        }
        sum
    }
}

/// The first `count` blinds that a record encodes. They are never clamped.
pub(crate) fn blinds(pad: &Pad, salt: &Salt, count: usize) -> Vec<[u8; BLIND_BYTES]> {
    let mut blinds = vec![[0; BLIND_BYTES]; count];
    let key = Secret(hash("blinds", &[&pad.0]));
    mask(&key, salt, blinds.as_flattened_mut());
    blinds
}

/// Recipients know the blinds, so one repeated nonce would give them the device key. Hashing in all
/// that the challenge depends on rules that out even if the generator repeats itself.
fn nonce(label: &[u8], secret: &Scalar, statement: &[u8], rng: &mut impl CryptoRng) -> Scalar {
    let mut hasher = Sha512::new_with_prefix(label);
    hasher.update(secret.as_bytes());
    hasher.update(Secret::<32>::generate(rng).0);
    hasher.update(statement);
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}

fn challenge(device: &VerifyingKey, commitment: EdwardsPoint, statement: &[u8]) -> Name {
    let commitment = commitment.compress();
    Secret(hash(
        "segment",
        &[device.as_bytes(), &commitment.0, statement],
    ))
}

fn commit(device: &VerifyingKey, commitment: EdwardsPoint) -> (Salt, Commitment) {
    let hash: [u8; 16] = hash("commitment", &[device.as_bytes(), &commitment.compress().0]);
    let halves = hash.as_chunks().0;
    (halves[0], halves[1])
}
