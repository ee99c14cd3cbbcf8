//! Arithmetic modulo q, on signed numbers that are reduced only when they might overflow.
//!
//! Nothing here branches on a value or divides one, so secrets may pass through, and loops become vector code.

use aligned_vec::{AVec, avec};
use pulp::{Scalar, Simd};

/// 2²⁴ − 2¹⁴ + 1, a prime with the 2048th roots of unity.
pub(crate) const Q: i32 = 16_760_833;
pub(crate) const Q_BITS: usize = 24;

/// The same residue, within 1.3 × 2²³ of zero. `x` must be under 2³¹ − 2²³.
#[inline(always)]
pub(crate) fn reduced(x: i32) -> i32 {
    x.wrapping_sub((x.wrapping_add(1 << 23) >> Q_BITS).wrapping_mul(Q))
}

/// The same residue, within 2²³ of zero.
#[inline(always)]
pub(crate) fn small(x: i32) -> i32 {
    reduced(reduced(x))
}

/// The same residue from 0 to q − 1, for `x` within q of zero.
#[inline(always)]
pub(crate) fn lifted(x: i32) -> i32 {
    x.wrapping_add((x >> 31) & Q)
}

/// The same residue from 0 to q − 1.
#[inline(always)]
pub(crate) fn canonical(x: i32) -> i32 {
    lifted(reduced(x))
}

/// The whole number that is nearest to `x` × 2^`BITS` / q, modulo 2^`BITS`.
#[inline(always)]
pub(crate) fn rounded<const BITS: usize>(x: i32) -> i32 {
    const { assert!(BITS <= 18, "or the estimate overflows") };
    let scaled = (u64::from(canonical(x) as u32) << BITS).wrapping_add(Q as u64 / 2);
    // Barrett's estimate of the quotient is right, or one too low.
    let estimate = (scaled.wrapping_mul((1 << 45) / Q as u64) >> 45) as i32;
    let rest = (scaled as i32).wrapping_sub(estimate.wrapping_mul(Q));
    estimate.wrapping_sub((Q - 1).wrapping_sub(rest) >> 31) & ((1 << BITS) - 1)
}

/// The whole number that is nearest to `x` × q / 2^`BITS`.
#[inline(always)]
pub(crate) fn widened<const BITS: usize>(x: i32) -> i32 {
    const { assert!(BITS <= 18, "or the product overflows") };
    let short = (x as u32).wrapping_mul((1 << Q_BITS) - Q as u32);
    (x << (Q_BITS - BITS)).wrapping_sub((short.wrapping_add((1 << BITS >> 1) - 1) >> BITS) as i32)
}

/// Adding this leaves no bits for a fraction, and puts the whole number in the lowest ones.
pub(crate) const ROUNDER: f64 = (3u64 << 51) as f64;

#[inline(always)]
pub(crate) fn nearest(x: f64) -> i32 {
    (x + ROUNDER).to_bits() as i32
}

/// `x`⁻¹, for a power of two that divides q − 1.
pub(crate) fn inverse_of_power_of_two(x: usize) -> Factor {
    Factor::new(-(Q - 1) / x as i32)
}

/// A multiple of q that makes any number positive, from −2³⁰ up.
const LIFT: u32 = 65 * Q as u32;

/// A public number with its quotient by q, which makes multiplying by it cheap (Shoup's method).
#[derive(Clone, Copy)]
pub(crate) struct Factor {
    value: u32,
    quotient: u32,
}

impl Factor {
    pub(crate) fn new(x: i32) -> Self {
        let value = canonical(x) as u32;
        let quotient = ((u64::from(value) << 32) / Q as u64) as u32;
        Self { value, quotient }
    }

    /// From 0 to 2q, for `x` from −2³⁰ up.
    #[inline(always)]
    pub(crate) fn times(self, x: i32) -> i32 {
        self.times_each(Scalar, x as u32) as i32
    }

    /// The same for each lane of a vector, which holds signed numbers.
    #[inline(always)]
    pub(crate) fn times_each<S: Simd>(self, simd: S, x: S::u32s) -> S::u32s {
        product(
            simd,
            simd.splat_u32s(self.value),
            simd.splat_u32s(self.quotient),
            x,
        )
    }
}

#[inline(always)]
fn product<S: Simd>(simd: S, value: S::u32s, quotient: S::u32s, x: S::u32s) -> S::u32s {
    let x = simd.add_u32s(x, simd.splat_u32s(LIFT));
    let multiple = simd.mul_u32s(
        simd.widening_mul_u32s(x, quotient).1,
        simd.splat_u32s(Q as u32),
    );
    simd.sub_u32s(simd.mul_u32s(x, value), multiple)
}

/// They start at a line of the cache, so that no vector lies across two.
pub(crate) fn zeros(count: usize) -> AVec<i32> {
    avec![0; count]
}

/// Whole vectors, and the numbers that are left over.
#[inline(always)]
pub(crate) fn vectors<S: Simd>(numbers: &mut [i32]) -> (&mut [S::u32s], &mut [u32]) {
    S::as_mut_simd_u32s(bytemuck::cast_slice_mut(numbers))
}

/// A polynomial's values as factors, laid out for vector code.
pub(crate) struct Factors {
    values: AVec<u32>,
    quotients: AVec<u32>,
}

impl Factors {
    pub(crate) fn new(values: &[i32], scale: Factor) -> Self {
        let factors = Vec::from_iter(values.iter().map(|&it| Factor::new(scale.times(it))));
        Self {
            values: AVec::from_iter(0, factors.iter().map(|it| it.value)),
            quotients: AVec::from_iter(0, factors.iter().map(|it| it.quotient)),
        }
    }

    #[inline(always)]
    pub(crate) fn at(&self, point: usize) -> Factor {
        Factor {
            value: self.values[point],
            quotient: self.quotients[point],
        }
    }

    /// Adds the product with `other`, value by value.
    #[inline(always)]
    pub(crate) fn add_product<S: Simd>(&self, simd: S, other: &[i32], sums: &mut [i32]) {
        let [values, quotients, other] = [
            &self.values[..],
            &self.quotients,
            bytemuck::cast_slice(other),
        ]
        .map(|it| S::as_simd_u32s(it).0);
        for (((sum, &value), &quotient), &x) in vectors::<S>(sums)
            .0
            .iter_mut()
            .zip(values)
            .zip(quotients)
            .zip(other)
        {
            *sum = simd.add_u32s(*sum, product(simd, value, quotient, x));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_is_exact_for_every_residue() {
        let exact = |x: i32, bits| {
            let nearest = ((i64::from(x) << bits) + i64::from(Q / 2)) / i64::from(Q);
            nearest as i32 % (1 << bits)
        };
        for x in 0..Q {
            let found = [rounded::<6>(x), rounded::<12>(x), rounded::<18>(x)];
            assert_eq!(found, [6, 12, 18].map(|bits| exact(x, bits)), "{x}");
        }
    }

    #[test]
    fn widening_is_exact_for_every_number() {
        for x in 0..1 << 18 {
            let exact = (i64::from(x) * i64::from(Q) + (1 << 17)) >> 18;
            assert_eq!(i64::from(widened::<18>(x)), exact);
        }
    }

    #[test]
    fn reductions_and_products_keep_their_stated_ranges() {
        let factors = [1, -1, Q / 2, -Q / 2, 1_234_567].map(Factor::new);
        for x in (-1 << 30..i32::MAX - (1 << 23)).step_by(4093) {
            assert_eq!(canonical(x), x.rem_euclid(Q));
            assert!(small(x).abs() <= 1 << 23 && lifted(small(x)) == canonical(x));
            for factor in factors {
                let product = factor.times(x);
                let exact = (i64::from(x) * i64::from(factor.value)).rem_euclid(Q.into());
                assert!((0..2 * Q).contains(&product));
                assert_eq!(i64::from(canonical(product)), exact);
            }
        }
    }
}
