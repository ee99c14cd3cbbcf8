//! One Schnorr proof of knowledge of the secrets of several pseudonyms.
//!
//! This is the batch protocol of Gennaro, Leigh, Sundaram and Yerazunis (2004), made
//! non-interactive with a 128-bit challenge `c`: the response is `r + c x1 + c² x2 + ...`.
//! journal/record-security.md has the argument.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::blinding::Pseudonym;
use super::part::Link;
use crate::symmetric::hash;

pub(crate) type Challenge = [u8; 16];
pub(crate) type Response = [u8; 32];

pub(crate) struct Proof {
    pub challenge: Challenge,
    pub response: Response,
}

impl Proof {
    /// The caller must have checked that the pseudonym that it relies on has prime order. Torsion
    /// in the others gains a forger nothing, since the equation also holds with it cleared.
    pub fn holds(&self, pseudonyms: &[Pseudonym], link: &Link) -> bool {
        let Some(response) = Scalar::from_canonical_bytes(self.response).into_option() else {
            return false;
        };
        let scalars = Vec::from_iter(
            powers(&self.challenge)
                .take(pseudonyms.len())
                .chain([response]),
        );
        let negated = |pseudonym: &Pseudonym| Some(-CompressedEdwardsY(*pseudonym).decompress()?);
        let points = pseudonyms
            .iter()
            .map(negated)
            .chain([Some(ED25519_BASEPOINT_POINT)]);
        EdwardsPoint::optional_multiscalar_mul(scalars, points)
            .is_some_and(|point| challenge(link, &point.compress(), pseudonyms) == self.challenge)
    }
}

fn challenge(link: &Link, commitment: &CompressedEdwardsY, pseudonyms: &[Pseudonym]) -> Challenge {
    hash("proof", &[link, &commitment.0, pseudonyms.as_flattened()])
}

/// `c, c², c³, ...`
fn powers(challenge: &Challenge) -> impl Iterator<Item = Scalar> + use<> {
    let first = Scalar::from(u128::from_le_bytes(*challenge));
    std::iter::successors(Some(first), move |power| Some(power * first))
}
