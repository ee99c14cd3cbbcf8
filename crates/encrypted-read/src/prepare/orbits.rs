//! How τ moves a polynomial's values. It takes the points of each block round one cycle.

use pulp::Simd;

use crate::modular::{vectors, zeros};
use crate::ring::{N, turned_place};
use crate::shape::Shape;

/// So many columns of a square move together, as one or more vectors.
const STRIP: usize = 16;
type Row = [i32; STRIP];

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

    /// A square has a column for each point x, and a row for each point y. This moves each number to row i
    /// of its column, where i turns take y to x.
    #[inline(always)]
    pub(super) fn points_to_turns<S: Simd>(&self, simd: S, block: usize, square: &mut [i32]) {
        let points = &self.points[block * self.fold..];
        self.reflect(simd, block, square, |turn| points[turn], |turn| turn);
    }

    /// The reverse of [`Self::points_to_turns`].
    #[inline(always)]
    pub(super) fn turns_to_points<S: Simd>(&self, simd: S, block: usize, square: &mut [i32]) {
        let points = &self.points[block * self.fold..];
        self.reflect(simd, block, square, |turn| turn, |turn| points[turn]);
    }

    /// In a column whose point has place m in the cycle, row `to(i)` gets what row `from(m − i)` had.
    ///
    /// Each column turns by another amount, so this is a barrel shifter: one pass for each bit of m.
    #[inline(always)]
    fn reflect<S: Simd>(
        &self,
        simd: S,
        block: usize,
        square: &mut [i32],
        from: impl Fn(usize) -> usize,
        to: impl Fn(usize) -> usize,
    ) {
        let (fold, strips) = (self.fold, self.fold / STRIP);
        let square = square.as_chunks_mut::<STRIP>().0;
        let turns = self.turns[block * fold..][..fold].as_chunks::<STRIP>().0;
        let mut room = zeros(2 * fold * STRIP);
        let (mut rows, mut moved) = room.as_chunks_mut::<STRIP>().0.split_at_mut(fold);
        for (strip, turns) in turns.iter().enumerate() {
            for (index, row) in rows.iter_mut().enumerate() {
                *row = square[from((fold - index) & (fold - 1)) * strips + strip];
            }
            for bit in 0..fold.ilog2() {
                let moves = turns.map(|it| -(it >> bit & 1));
                let (start, end) = rows.split_at(fold - (1 << bit));
                let (out, still) = (moved.split_at_mut(1 << bit), rows.split_at(1 << bit));
                choose(simd, &moves, end, still.0, out.0);
                choose(simd, &moves, start, still.1, out.1);
                std::mem::swap(&mut rows, &mut moved);
            }
            for (index, row) in rows.iter().enumerate() {
                square[to(index) * strips + strip] = *row;
            }
        }
    }
}

/// Takes each number from `moved` where its column's mask is set, and otherwise from `still`.
#[inline(always)]
fn choose<S: Simd>(simd: S, mask: &Row, moved: &[Row], still: &[Row], out: &mut [Row]) {
    let [mask, moved, still] = [mask, moved.as_flattened(), still.as_flattened()]
        .map(|it| S::as_simd_u32s(bytemuck::cast_slice(it)).0);
    let each = STRIP / S::U32_LANES;
    for (index, ((out, &moved), &still)) in vectors::<S>(out.as_flattened_mut())
        .0
        .iter_mut()
        .zip(moved)
        .zip(still)
        .enumerate()
    {
        *out = simd.xor_u32s(
            still,
            simd.and_u32s(simd.xor_u32s(still, moved), mask[index % each]),
        );
    }
}
