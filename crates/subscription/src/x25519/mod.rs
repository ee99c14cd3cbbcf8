//! X25519 (RFC 7748) for many pairs at once, since a returning crowd has each replica open thousands of seals a second.
//!
//! See journal/returning-crowds.md. It leaves secrets on the stack, for the caller to wipe.

#[cfg(target_arch = "x86_64")]
mod ifma;

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::constants::X25519_BASEPOINT;
use zeroize::Zeroizing;

pub(crate) const BASE: &[u8; 32] = &X25519_BASEPOINT.0;

/// Fewer pairs are quicker one by one.
#[cfg(target_arch = "x86_64")]
const WORTH_LANES: usize = 3;

/// A secret, and a point that is public.
pub(crate) type Pair<'a> = (&'a [u8; 32], &'a [u8; 32]);

/// Each point times its secret.
pub(crate) fn multiply(pairs: &[Pair]) -> Zeroizing<Vec<[u8; 32]>> {
    let mut products = Zeroizing::new(vec![[0; 32]; pairs.len()]);
    #[cfg(target_arch = "x86_64")]
    if pairs.len() >= WORTH_LANES && ifma::multiply(pairs, &mut products) {
        return products;
    }
    (products.iter_mut().zip(pairs)).for_each(|(product, pair)| *product = multiply_one(*pair));
    products
}

/// The library has vector instructions and tables only for the Edwards form, which a point on the twist lacks.
fn multiply_one((secret, point): Pair) -> [u8; 32] {
    if point == BASE {
        return MontgomeryPoint::mul_base_clamped(*secret).0;
    }
    match MontgomeryPoint(*point).to_edwards(0) {
        Some(point) => point.mul_clamped(*secret).to_montgomery().0,
        None => MontgomeryPoint(*point).mul_clamped(*secret).0,
    }
}

#[test]
fn both_ways_agree_with_the_plain_ladder_on_any_bytes() {
    use rand::{RngExt, SeedableRng};
    let rng = &mut rand::rngs::StdRng::seed_from_u64(0);
    let weak = curve25519_dalek::constants::EIGHT_TORSION.map(|it| it.to_montgomery().0);
    // From just under the prime to the greatest that can be written, with the unused bit and without.
    let edges = (0xe8..=0xff).flat_map(|low| {
        [0x7f, 0xff].map(|high| {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low, high);
            bytes
        })
    });
    let mut points = Vec::from_iter(weak.into_iter().chain(edges).chain([*BASE]));
    points.extend((0..500).map(|_| rng.random::<[u8; 32]>()));
    let mut secrets = Vec::from_iter(points.iter().map(|_| rng.random::<[u8; 32]>()));
    (secrets[100], secrets[101]) = ([0; 32], [0xff; 32]);
    let pairs = Vec::from_iter(secrets.iter().zip(&points));
    for (pair @ (secret, point), product) in pairs.iter().zip(multiply(&pairs).iter()) {
        let plain = MontgomeryPoint(**point).mul_clamped(**secret).0;
        assert_eq!([*product, multiply_one(*pair)], [plain; 2], "{point:?}");
    }
}
