//! The ring Z_q[X]/(X¹⁰²⁴ + 1), and its number-theoretic transform.
//!
//! The transform is a binary tree. Node 1 is the whole ring, and node n splits into 2n and 2n + 1 by the
//! square roots of its constant. The leaves are a polynomial's values, in the order that `tfhe-ntt` has.

use std::sync::LazyLock;

use pulp::{Scalar, Simd};
use tfhe_ntt::prime32::Plan;

use crate::modular::{Factor, Q, canonical, reduced, vectors};

pub(crate) const N: usize = 1024;

pub(crate) static RING: LazyLock<Ring> = LazyLock::new(Ring::new);

pub(crate) struct Ring {
    plan: Plan,
    /// For each node, the root by which it splits.
    roots: Vec<Factor>,
    inverse_roots: Vec<Factor>,
}

fn bit_reversed(index: usize) -> usize {
    index.reverse_bits() >> (usize::BITS - N.ilog2())
}

/// Where a polynomial f has the value that f(X^`power`) has at `place`.
pub(crate) fn turned_place(place: usize, power: usize) -> usize {
    bit_reversed((2 * bit_reversed(place) + 1) * power % (2 * N) / 2)
}

/// The coefficient of X^`exponent`, which may be negative down to −N.
pub(crate) fn coefficient(polynomial: &[i32], exponent: isize) -> i32 {
    match usize::try_from(exponent) {
        Ok(exponent) => polynomial[exponent],
        Err(_) => polynomial[N - exponent.unsigned_abs()].wrapping_neg(),
    }
}

impl Ring {
    fn new() -> Self {
        let plan = Plan::try_new(N, Q as u32).expect("q has the roots");
        // The first value of X is the root of unity that the library chose.
        let mut x = [0; N];
        x[1] = 1;
        plan.fwd(&mut x);
        let root = Factor::new(x[0] as i32);
        let powers = std::iter::successors(Some(1), |&it| Some(canonical(root.times(it))));
        let powers = Vec::from_iter(powers.take(2 * N).map(Factor::new));
        let exponents = (0..N).map(bit_reversed);
        Self {
            plan,
            roots: exponents.clone().map(|it| powers[it]).collect(),
            inverse_roots: exponents.map(|it| powers[(2 * N - it) % (2 * N)]).collect(),
        }
    }

    /// Coefficients to values, both from 0 to q − 1. Its time may depend on them, so it is not for secrets.
    pub(crate) fn to_values(&self, polynomial: &mut [i32]) {
        self.plan.fwd(bytemuck::cast_slice_mut(polynomial));
    }

    /// The reverse of [`Self::to_values`], times N.
    pub(crate) fn to_coefficients(&self, polynomial: &mut [i32]) {
        self.plan.inv(bytemuck::cast_slice_mut(polynomial));
    }

    /// Transforms each column of a table that is `width` wide, from `node` down. The library has no such
    /// partial transform. Secrets may pass through. Each level can add 2q to a number's size.
    #[inline(always)]
    pub(crate) fn split<S: Simd>(&self, simd: S, table: &mut [i32], width: usize, node: usize) {
        for level in 0..(table.len() / width).ilog2() {
            let pairs = table.chunks_exact_mut(table.len() >> level);
            for (pair, &root) in pairs.zip(&self.roots[node << level..]) {
                butterflies::<S, false>(simd, pair, root);
            }
        }
    }

    /// The reverse of [`Self::split`], times the number of rows. Numbers must come within 2²⁵ of zero, and
    /// leave within 2²⁹.
    #[inline(always)]
    pub(crate) fn join<S: Simd>(&self, simd: S, table: &mut [i32], width: usize, node: usize) {
        for (done, level) in (0..(table.len() / width).ilog2()).rev().enumerate() {
            let pairs = table.chunks_exact_mut(table.len() >> level);
            for (pair, &root) in pairs.zip(&self.inverse_roots[node << level..]) {
                butterflies::<S, true>(simd, pair, root);
            }
            // Sums double at each level.
            if done % 5 == 4 {
                table.iter_mut().for_each(|it| *it = reduced(*it));
            }
        }
    }
}

/// Mixes each number in the first half with its fellow in the second.
#[inline(always)]
fn butterflies<S: Simd, const JOINS: bool>(simd: S, pair: &mut [i32], root: Factor) {
    #[inline(always)]
    fn run<S: Simd, const JOINS: bool>(
        simd: S,
        low: &mut [S::u32s],
        high: &mut [S::u32s],
        root: Factor,
    ) {
        for (low, high) in low.iter_mut().zip(high) {
            let other = if JOINS {
                *high
            } else {
                root.times_each(simd, *high)
            };
            let difference = simd.sub_u32s(*low, other);
            *low = simd.add_u32s(*low, other);
            *high = if JOINS {
                root.times_each(simd, difference)
            } else {
                difference
            };
        }
    }
    let (low, high) = pair.split_at_mut(pair.len() / 2);
    let (low, high) = (vectors::<S>(low), vectors::<S>(high));
    run::<S, JOINS>(simd, low.0, high.0, root);
    run::<Scalar, JOINS>(Scalar, low.1, high.1, root);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_transforms_agree_even_on_the_largest_numbers() {
        let ramp = Vec::from_iter((0..N as i32).map(|it| it * 16_301 % Q));
        for polynomial in [ramp, vec![Q - 1; N], vec![(1 << 25) - 1; N]] {
            let canonicals = |it: &[i32]| Vec::from_iter(it.iter().copied().map(canonical));
            let (mut ours, mut theirs) = (polynomial.clone(), canonicals(&polynomial));
            RING.split(Scalar, &mut ours, 1, 1);
            RING.to_values(&mut theirs);
            assert_eq!(canonicals(&ours), theirs);
            let (mut ours, mut theirs) = (polynomial.clone(), canonicals(&polynomial));
            RING.join(Scalar, &mut ours, 1, 1);
            RING.to_coefficients(&mut theirs);
            assert_eq!(canonicals(&ours), theirs);
        }
    }
}
