//! How τ moves a polynomial's values. It takes the points of each block round one cycle.

use std::slice;

use bytemuck::{cast_slice, cast_slice_mut};
use pulp::Simd;

use crate::modular::vectors;
use crate::ring::{N, turned_place};
use crate::shape::Shape;

/// So many neighbouring columns of a square make one or more vectors.
const STRIP: usize = 16;

pub(super) struct Orbits {
    fold: usize,
    /// For each point, the next one.
    next: Vec<u16>,
    /// For each block, its points in the order of the cycle.
    points: Vec<usize>,
    /// For each point, its place in the cycle.
    turns: Vec<i32>,
}

impl Orbits {
    pub(super) fn new(shape: Shape) -> Self {
        let fold = shape.fold;
        let next = Vec::from_iter((0..N).map(|it| turned_place(it, shape.power()) as u16));
        let (mut points, mut turns) = (Vec::with_capacity(N), vec![0; N]);
        for mut point in (0..N).step_by(fold) {
            for turn in 0..fold {
                points.push(point % fold);
                turns[point] = turn as i32;
                point = next[point].into();
            }
        }
        Self {
            fold,
            next,
            points,
            turns,
        }
    }

    /// τ of a polynomial, on its values.
    #[inline(always)]
    pub(super) fn turn(&self, values: &[i32], out: &mut [i32]) {
        let values = &values[..N];
        for (out, &next) in out.iter_mut().zip(&self.next) {
            *out = values[usize::from(next) % N];
        }
    }

    /// A square has a column for each point x, and a row for each point y. This puts each number in row i
    /// of its column of `out`, where i turns take y to x.
    #[inline(always)]
    pub(super) fn points_to_turns<S: Simd>(
        &self,
        simd: S,
        block: usize,
        square: &[i32],
        out: &mut [i32],
    ) {
        let points = &self.points[block * self.fold..];
        self.reflect(
            simd,
            block,
            (square, |turn| points[turn]),
            (out, |turn| turn),
        );
    }

    /// The reverse of [`Self::points_to_turns`].
    #[inline(always)]
    pub(super) fn turns_to_points<S: Simd>(
        &self,
        simd: S,
        block: usize,
        square: &[i32],
        out: &mut [i32],
    ) {
        let points = &self.points[block * self.fold..];
        self.reflect(
            simd,
            block,
            (square, |turn| turn),
            (out, |turn| points[turn]),
        );
    }

    /// In a column whose point has place m in the cycle, row `to(i)` gets what row `from(m − i)` has.
    ///
    /// The places of a strip's points are evenly spaced round the cycle. So rows that are so spaced mix only with
    /// each other, and a barrel shifter can turn each column of them in registers.
    #[inline(always)]
    fn reflect<S: Simd>(
        &self,
        simd: S,
        block: usize,
        (square, from): (&[i32], impl Fn(usize) -> usize),
        (out, to): (&mut [i32], impl Fn(usize) -> usize),
    ) {
        let (fold, gap, width) = (self.fold, self.fold / STRIP, self.fold / S::U32_LANES);
        let (square, out) = (S::as_simd_u32s(cast_slice(square)).0, vectors::<S>(out).0);
        let turns = self.turns[block * fold..][..fold].chunks_exact(S::U32_LANES);
        for (column, turns) in turns.enumerate() {
            let mut masks = [simd.splat_u32s(0); STRIP.ilog2() as usize];
            for (bit, mask) in (gap.ilog2()..).zip(&mut masks) {
                for (lane, turn) in cast_slice_mut(slice::from_mut(mask)).iter_mut().zip(turns) {
                    *lane = -(turn >> bit & 1);
                }
            }
            let least = turns[0] as usize % gap;
            for first in 0..gap {
                let mut rows = [masks[0]; STRIP];
                for (nth, row) in rows.iter_mut().enumerate() {
                    let turn = (fold + least - first - gap * nth) & (fold - 1);
                    *row = square[from(turn) * width + column];
                }
                let rows = shifted::<S, 2>(simd, shifted::<S, 1>(simd, rows, masks[0]), masks[1]);
                let rows = shifted::<S, 8>(simd, shifted::<S, 4>(simd, rows, masks[2]), masks[3]);
                for (nth, row) in rows.into_iter().enumerate() {
                    out[to(first + gap * nth) * width + column] = row;
                }
            }
        }
    }
}

/// Moves the columns whose mask is set down by so many rows, round in a circle.
#[inline(always)]
fn shifted<S: Simd, const BY: usize>(
    simd: S,
    rows: [S::u32s; STRIP],
    mask: S::u32s,
) -> [S::u32s; STRIP] {
    let mut out = rows;
    for (nth, out) in out.iter_mut().enumerate() {
        let change = simd.xor_u32s(*out, rows[(nth + STRIP - BY) % STRIP]);
        *out = simd.xor_u32s(*out, simd.and_u32s(change, mask));
    }
    out
}
