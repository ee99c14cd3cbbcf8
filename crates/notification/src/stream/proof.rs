//! One Schnorr proof of knowledge of the secrets of all of a run's pseudonyms.
//!
//! This is the batch protocol of Gennaro, Leigh, Sundaram and Yerazunis (2004), made
//! non-interactive with a 128-bit challenge `c`: the response is `r + c x1 + c² x2 + ...`. Each
//! pseudonym is the device key times a blind, so both sides fold the blinds into one scalar.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{SigningKey, VerifyingKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};
use zeroize::Zeroizing;

use super::column::{Name, Salt, prefix};
use super::record::Record;
use super::shape::Shape;
use crate::symmetric::{Secret, hash, hasher, mask};

/// The most members of a cohort. Its record encodes this many pseudonyms, whatever its size.
pub const COHORT_MEMBERS: usize = 64;

/// The response (32) and the hash of the commitment (16).
pub(crate) type Proof = [u8; 48];
type Challenge = [u8; 16];
/// Little-endian, and never clamped.
pub(crate) type Blind = [u8; 32];

/// Stands for a recipient in a proof. Only her day key takes the name from this record in this place.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spot {
    pub salt: Salt,
    pub cell: u8,
    /// Zeros for a run's first.
    pub record: Record,
}

/// Everything that a proof is about, as far as the run has got.
#[derive(Clone)]
pub(crate) struct Statement {
    hasher: Sha256,
    pseudonyms: usize,
}

/// Recipients know the blinds, so two answers to one of these would give them the device key.
pub(crate) struct Commitment {
    nonce: Zeroizing<Scalar>,
    hash: [u8; 16],
}

impl Commitment {
    /// `seed` must decide the whole statement.
    pub fn new(device: &SigningKey, seed: &Secret<32>) -> Self {
        let nonce = Sha512::new_with_prefix(b"lantern1 run nonce\0")
            .chain_update(device.as_bytes())
            .chain_update(seed.0);
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&nonce.finalize().into()));
        let hash = point_hash(EdwardsPoint::mul_base(&nonce));
        Self { nonce, hash }
    }

    /// That of the column which its run leads.
    pub fn salt(&self) -> Salt {
        prefix(&self.hash[self.hash.len() - size_of::<Salt>()..])
    }
}

impl Statement {
    /// The body begins with the shape, and so says its own length.
    pub fn new(device: &VerifyingKey, name: &Name, shape: Shape, body: &[u8]) -> Self {
        Self {
            hasher: hasher("run", &[device.as_bytes(), &name.0, body]),
            pseudonyms: shape.pseudonyms_before(shape.records),
        }
    }

    pub fn add(&mut self, spot: &Spot) {
        self.hasher.update(spot.salt);
        self.hasher.update([spot.cell]);
        self.hasher.update(spot.record);
    }

    /// With a commitment that nothing else has had, even if the generator repeats itself.
    pub fn prove(&self, device: &SigningKey, rng: &mut impl CryptoRng) -> Proof {
        let random = Secret::<32>::generate(rng);
        let seed = Secret(prefix(
            &self.hasher.clone().chain_update(random.0).finalize(),
        ));
        self.answer(device, Commitment::new(device, &seed))
    }

    pub fn answer(&self, device: &SigningKey, commitment: Commitment) -> Proof {
        let (secret, (statement, blinds)) = (Zeroizing::new(device.to_scalar()), self.finish());
        let folded = fold(&challenge(&statement, &commitment.hash), &blinds);
        let response = *commitment.nonce + folded * *secret;
        prefix(&[&response.as_bytes()[..], &commitment.hash].concat())
    }

    /// The blinds of the pseudonyms, if the proof holds. `device` must have prime order.
    pub fn verify(&self, device: &VerifyingKey, proof: &Proof) -> Option<Vec<Blind>> {
        let ((statement, blinds), (response, found)) = (self.finish(), proof.split_last_chunk()?);
        let point = commitment(
            device,
            &challenge(&statement, found),
            &blinds,
            prefix(response),
        )?;
        (point_hash(point) == *found).then_some(blinds)
    }

    fn finish(&self) -> ([u8; 32], Vec<Blind>) {
        let statement: [u8; 32] = self.hasher.clone().finalize().into();
        let mut blinds = vec![Blind::default(); self.pseudonyms];
        let key = Secret(hash("run blinds", &[&statement]));
        mask(&key, &[0; 8], blinds.as_flattened_mut());
        (statement, blinds)
    }
}

/// The commitment to which this is the right response, if it is a reduced scalar.
pub(crate) fn commitment(
    device: &VerifyingKey,
    challenge: &Challenge,
    blinds: &[Blind],
    response: [u8; 32],
) -> Option<EdwardsPoint> {
    let response = Scalar::from_canonical_bytes(response).into_option()?;
    let (folded, point) = (-fold(challenge, blinds), device.to_edwards());
    Some(EdwardsPoint::vartime_double_scalar_mul_basepoint(
        &folded, &point, &response,
    ))
}

/// `c b1 + c² b2 + ...`. Eight terms fit 512 bits, and are reduced together.
fn fold(challenge: &Challenge, blinds: &[Blind]) -> Scalar {
    let challenge = Scalar::from(u128::from_le_bytes(*challenge));
    let powers = std::iter::successors(Some(challenge), |it| Some(it * challenge));
    let powers = Vec::from_iter(powers.take(blinds.len().clamp(1, 8)));
    let step = |higher: Scalar, blinds: &[Blind]| {
        let mut sum = [0; 8];
        for (blind, power) in blinds.iter().zip(&powers) {
            add_product(&mut sum, blind, power.as_bytes());
        }
        let sum = prefix(sum.map(u64::to_le_bytes).as_flattened());
        higher * powers[powers.len() - 1] + Scalar::from_bytes_mod_order_wide(&sum)
    };
    blinds.chunks(powers.len()).rfold(Scalar::ZERO, step)
}

/// All are little-endian.
fn add_product(sum: &mut [u64; 8], x: &[u8; 32], y: &[u8; 32]) {
    let limb = |bytes: &[u8; 32], at: usize| {
        (bytes.as_chunks().0.get(at)).map_or(0, |it| u128::from(u64::from_le_bytes(*it)))
    };
    for low in 0..4 {
        let mut carry = 0;
        for (at, place) in sum[low..].iter_mut().enumerate() {
            let total = limb(x, low) * limb(y, at) + u128::from(*place) + carry;
            (*place, carry) = (total as u64, total >> 64);
        }
    }
}

fn challenge(statement: &[u8; 32], commitment: &[u8; 16]) -> Challenge {
    hash("run challenge", &[statement, commitment])
}

fn point_hash(point: EdwardsPoint) -> [u8; 16] {
    hash("run commitment", &[&point.compress().0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folding_eight_at_a_time_is_horners_rule() {
        for count in 1..40 {
            let drawn = Vec::from_iter((0..count).map(|it| hash("test", &[&[it]])));
            for (challenge, blinds) in [
                ([0xff; 16], vec![[0xff; 32]; drawn.len()]),
                (hash("test", &[&[count]]), drawn),
            ] {
                let power = Scalar::from(u128::from_le_bytes(challenge));
                let step = |sum, it: &Blind| (sum + Scalar::from_bytes_mod_order(*it)) * power;
                assert_eq!(
                    fold(&challenge, &blinds),
                    blinds.iter().rfold(Scalar::ZERO, step)
                );
            }
        }
    }
}
