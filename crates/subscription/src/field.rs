//! GF(2^64), modulo x^64 + x^4 + x^3 + x + 1. Bit i of a word is the coefficient of x^i.
//!
//! Nothing here branches on its operands.

/// Every fifth bit. The gaps take the carries of an ordinary multiplication.
const COMB: u128 = 0x2108_4210_8421_0842_1084_2108_4210_8421;

/// The product as polynomials. Sums of these need only one [`reduce`].
pub(crate) fn product(one: u64, other: u64) -> u128 {
    let teeth = |word: u64, from: usize| u128::from(word & (COMB << from) as u64);
    (0..5).fold(0, |product, place| {
        let terms = (0..5).map(|from| teeth(one, from) * teeth(other, (5 + place - from) % 5));
        product | terms.fold(0, |sum, term| sum ^ term) & COMB << place
    })
}

pub(crate) fn reduce(product: u128) -> u64 {
    let high = (product >> 64) as u64;
    let over = high ^ high >> 60 ^ high >> 61 ^ high >> 63;
    product as u64 ^ over ^ over << 1 ^ over << 3 ^ over << 4
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn products_are_those_of_shifting_and_adding() {
        let mut rng = StdRng::seed_from_u64(1);
        let pairs = (0..1000).map(|_| rng.random());
        for (one, other) in pairs.chain([(u64::MAX, u64::MAX), (1 << 63, 1 << 63), (0, 5)]) {
            let doubled = |sum: u64| (sum << 1) ^ ((sum >> 63) * 0x1b);
            let slow = (0..64).rfold(0, |sum, bit| doubled(sum) ^ ((other >> bit & 1) * one));
            assert_eq!(reduce(product(one, other)), slow);
        }
    }
}
