//! Several Ed25519 signatures on one message, with one scalar between them.
//!
//! Chalkias, Garillot, Kondi and Nikolaenko, "Non-interactive half-aggregation of EdDSA and variants
//! of Schnorr signatures" (CT-RSA 2021). Anyone can make one from ordinary signatures. Each scalar is
//! weighted by a hash of every key and commitment, so no signer can choose hers to cancel another's.

use std::collections::BTreeMap;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use sha2::{Digest, Sha512};

/// A public key, and the commitment that is the first half of its signature.
pub(crate) type Signer = [[u8; 32]; 2];

/// `scalars` are the second halves of the signatures.
pub(crate) fn combine(
    message: &[u8],
    signers: &[Signer],
    scalars: impl Iterator<Item = [u8; 32]>,
) -> [u8; 32] {
    let weighted = weights(message, signers).zip(scalars);
    let terms = weighted.map(|(weight, scalar)| weight * Scalar::from_bytes_mod_order(scalar));
    terms.sum::<Scalar>().to_bytes()
}

/// One aggregated signature, and what it is said to sign.
pub(crate) struct Claim {
    pub message: Vec<u8>,
    pub signers: Vec<Signer>,
    pub scalar: [u8; 32],
}

/// The equation has the cofactor, so it holds for any signatures that verified one by one, and a
/// batch passes only if each of its claims would.
///
/// The claims' equations are added up, each under a factor that hashes them all. A key that several
/// name then costs one term.
pub(crate) fn all_verify(claims: &[Claim]) -> bool {
    let point = |bytes: &[u8; 32]| {
        CompressedEdwardsY(*bytes)
            .decompress()
            .filter(|it| !it.is_small_order())
    };
    let residue = || {
        let (mut base, mut keys, mut commitments) = (Scalar::ZERO, BTreeMap::new(), Vec::new());
        for (claim, factor) in claims.iter().zip(factors(claims)) {
            let (message, signers) = (&claim.message[..], &claim.signers[..]);
            base -= factor * Scalar::from_canonical_bytes(claim.scalar).into_option()?;
            for ([key, commitment], weight) in signers.iter().zip(weights(message, signers)) {
                let weight = factor * weight;
                *keys.entry(key).or_default() += weight * hash(&[commitment, key, message]);
                commitments.push((commitment, weight));
            }
        }
        let (points, scalars): (Vec<_>, Vec<Scalar>) = (keys.into_iter().chain(commitments))
            .map(|(bytes, scalar)| (point(bytes), scalar))
            .chain([(Some(ED25519_BASEPOINT_POINT), base)])
            .unzip();
        EdwardsPoint::optional_multiscalar_mul(scalars, points)
    };
    residue().is_some_and(|residue| residue.is_small_order())
}

/// The first is 1, so a lone claim's equation is as the paper has it.
fn factors(claims: &[Claim]) -> impl Iterator<Item = Scalar> {
    // A weight is a hash of the claim's message and signers.
    let digest = |it: &Claim| {
        let weight = weights(&it.message, &it.signers).next();
        [weight.unwrap_or_default().to_bytes(), it.scalar]
    };
    let all = Vec::from_iter(claims.iter().flat_map(digest)).into_flattened();
    let factor = move |place: u64| hash(&[b"lantern batch\0", &place.to_be_bytes(), &all]);
    [Scalar::ONE].into_iter().chain((1..).map(factor))
}

fn weights(message: &[u8], signers: &[Signer]) -> impl Iterator<Item = Scalar> {
    let all = signers.as_flattened().as_flattened();
    (0..=u8::MAX).map(move |place| hash(&[b"lantern aggregate\0", &[place], message, all]))
}

fn hash(parts: &[&[u8]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new(), Sha512::chain_update);
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}
