//! Products in floating point, which every processor multiplies quickly.
//!
//! Each number is a whole one within 2²³ of zero, so 128 products add up to at most 2⁵³, and nothing is ever rounded.

use std::array::from_fn;

use aligned_vec::AVec;
use bytemuck::{cast_slice, cast_slice_mut};
use pulp::{Simd, WithSimd};

use super::{BAND, LINE, Step, Tile, at_least, prefetch};
use crate::modular::{Q, ROUNDER, nearest};

pub(super) const TERMS: usize = 128;
const MOST_SLOTS: usize = 6;

pub(super) struct Adding<'a, 'b>(pub Step<'a>, pub &'b mut AVec<i32>);

impl WithSimd for Adding<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(mut step, room) = self;
        let (rows, lanes) = (step.rows.len(), strip_width::<S>() * S::F64_LANES);
        let each = rows * BAND;
        let count = MOST_SLOTS * TERMS + step.panel.bands.len() * each;
        let room: &mut [f64] = cast_slice_mut(at_least(room, 2 * count));
        let (numbers, strips) = room.split_at_mut(MOST_SLOTS * TERMS);
        for ((factors, residues), strips) in step.bands().zip(strips.chunks_exact_mut(each)) {
            let strips = strips.chunks_exact_mut(rows * lanes);
            for (strip, first) in strips.zip((0..residues).step_by(lanes)) {
                for (out, row) in strip.chunks_exact_mut(lanes).zip(factors) {
                    let mut numbers = [simd.splat_f64s(0.0); 4];
                    let each = cast_slice_mut(&mut numbers).iter_mut();
                    (each.zip(&row[first..first + lanes]))
                        .for_each(|(out, &it)| *out = f64::from(it));
                    for it in &mut numbers[..strip_width::<S>()] {
                        *it = remainder(simd, *it);
                    }
                    out.copy_from_slice(&cast_slice(&numbers)[..lanes]);
                }
            }
        }
        let vectors = (step.residues.min(step.panel.bands.len() * BAND)).div_ceil(S::F64_LANES);
        let (strips, numbers) = (S::as_simd_f64s(strips).0, numbers.as_chunks_mut().0);
        while !S::IS_SCALAR
            && let Some(tile) = step.next_tile::<MOST_SLOTS>()
        {
            multiply(simd, tile, (strips, rows, vectors), numbers);
        }
        while let Some(tile) = step.next_tile::<2>() {
            multiply(simd, tile, (strips, rows, vectors), numbers);
        }
        if let Some(tile) = step.next_tile::<1>() {
            multiply(simd, tile, (strips, rows, vectors), numbers);
        }
    }
}

/// The vectors in a strip: as many as leave a tile's sums in registers.
const fn strip_width<S: Simd>() -> usize {
    if S::IS_SCALAR || S::REGISTER_COUNT >= 32 {
        4
    } else {
        2
    }
}

/// Each strip has its factors for each of the rows. So many of all their vectors have residues.
#[inline(always)]
fn multiply<S: Simd, const SLOTS: usize>(
    simd: S,
    mut tile: Tile<SLOTS>,
    (strips, rows, vectors): (&[S::f64s], usize, usize),
    numbers: &mut [[f64; TERMS]],
) {
    let numbers = numbers.first_chunk_mut::<SLOTS>().expect("it has room");
    for (out, inputs) in numbers.iter_mut().zip(tile.inputs) {
        for (out, line) in out.as_chunks_mut::<LINE>().0.iter_mut().zip(inputs) {
            *out = from_fn(|it| f64::from(line[it]));
        }
    }
    let (width, coming) = (strip_width::<S>(), tile.coming);
    let mut coming = coming.chunks(SLOTS.div_ceil(vectors.div_ceil(width)));
    for (first, strip) in (0..vectors).step_by(width).zip(strips.chunks(rows * width)) {
        let strip = (strip, first * S::F64_LANES, coming.next().unwrap_or(&[]));
        match (vectors - first).min(width) {
            1 => add_strip::<S, SLOTS, 1>(simd, &mut tile, strip, numbers),
            2 => add_strip::<S, SLOTS, 2>(simd, &mut tile, strip, numbers),
            3 => add_strip::<S, SLOTS, 3>(simd, &mut tile, strip, numbers),
            _ => add_strip::<S, SLOTS, 4>(simd, &mut tile, strip, numbers),
        }
    }
}

#[inline(always)]
fn add_strip<S: Simd, const SLOTS: usize, const WIDTH: usize>(
    simd: S,
    tile: &mut Tile<SLOTS>,
    (strip, first_residue, coming): (&[S::f64s], usize, &[*const [i32; LINE]]),
    numbers: &[[f64; TERMS]; SLOTS],
) {
    let mut products = [[simd.splat_f64s(0.0); WIDTH]; SLOTS];
    let stride = strip_width::<S>();
    for (line, rows) in strip.chunks(LINE * stride).enumerate() {
        prefetch(coming, line);
        for (input, row) in (line * LINE..).zip(rows.chunks_exact(stride)) {
            let factors: [_; WIDTH] = from_fn(|nth| row[nth]);
            for (products, numbers) in products.iter_mut().zip(numbers) {
                let number = simd.splat_f64s(numbers[input % TERMS]);
                for (product, factor) in products.iter_mut().zip(factors) {
                    *product = simd.mul_add_e_f64s(factor, number, *product);
                }
            }
        }
    }
    // Any index that is not a constant would keep the products out of registers.
    let mut remainders = [[simd.splat_f64s(0.0); WIDTH]; SLOTS];
    for (out, products) in remainders.iter_mut().zip(products) {
        for (out, product) in out.iter_mut().zip(products) {
            *out = remainder(simd, product);
        }
    }
    for (slot, remainders) in remainders.iter().enumerate() {
        let remainders: &[f64] = cast_slice(remainders);
        let sums = &mut tile.sums[slot * tile.stride + first_residue..][..remainders.len()];
        for (sum, &it) in sums.iter_mut().zip(remainders) {
            *sum = sum.wrapping_add(nearest(it));
        }
    }
}

/// Modulo q, and within about q/2 of zero.
#[inline(always)]
fn remainder<S: Simd>(simd: S, sums: S::f64s) -> S::f64s {
    let (q, rounder) = (f64::from(Q), simd.splat_f64s(ROUNDER));
    let quotients = simd.sub_f64s(
        simd.mul_add_e_f64s(sums, simd.splat_f64s(q.recip()), rounder),
        rounder,
    );
    simd.mul_add_e_f64s(quotients, simd.splat_f64s(-q), sums)
}
