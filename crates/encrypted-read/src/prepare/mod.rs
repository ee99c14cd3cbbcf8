//! The work on a part that no question changes.
//!
//! An own half is linear in the question, so this makes its matrix, with one block for each value of X^fold.
//! The selector's columns are the rows themselves. Multiplying by them leaves a ciphertext under every
//! τⁱ(s). The key's columns then switch those, one after another, to s. That leaves the shared half.

mod orbits;

use std::cell::Cell;

use aligned_vec::AVec;
use pulp::{Simd, WithSimd};

use crate::bits::pack;
use crate::modular::{
    Q, canonical, inverse_of_power_of_two, lifted, nearest, reduced, rounded, vectors, zeros,
};
use crate::processor::Processor;
use crate::products::{BAND, Panel};
use crate::public::PublicHalves;
use crate::ring::{N, RING};
use crate::shape::{SHARED_BITS, Shape};
use crate::table::Part;
use orbits::Orbits;

/// Of the tiles in which tables are transposed.
const SIDE: usize = 16;

/// Gives each panel of the matrix to `take`, and returns the shared half.
pub(crate) fn prepare(
    (public, processor): (&PublicHalves, Processor),
    part: &Part,
    take: &mut dyn FnMut(Panel),
) -> Vec<u8> {
    let (shape, residues) = (public.shape, public.shape.residues(part.bytes));
    let room = ROOM.take().filter(|it| it.shape == shape);
    let mut room = room.unwrap_or_else(|| Room::new(shape));
    let shared = processor.arch.dispatch(Work {
        public,
        part,
        shape,
        residues,
        room: &mut room,
        take,
    });
    ROOM.set(Some(room));
    shared
}

thread_local! {
    /// It has 1.8 MB in a city, and getting that afresh from the system can take a tenth of a night's time.
    static ROOM: Cell<Option<Room>> = const { Cell::new(None) };
}

/// What parts can use in turn.
struct Room {
    shape: Shape,
    orbits: Orbits,
    /// One for each digit. The first two hold the masks until then.
    squares: Vec<Squares>,
    /// One group's rows, and the masks, for one band of residues. Each has a line for each value.
    rows: AVec<i32>,
    masks: AVec<i32>,
    /// One block's square of one digit.
    square: AVec<i32>,
}

impl Room {
    fn new(shape: Shape) -> Self {
        Self {
            shape,
            orbits: Orbits::new(shape),
            squares: Vec::from_iter((0..shape.digits()).map(|_| Squares::new(shape.fold))),
            rows: zeros(N * BAND),
            masks: zeros(N * BAND),
            square: zeros(shape.fold * shape.fold),
        }
    }
}

struct Work<'a> {
    public: &'a PublicHalves,
    part: &'a Part<'a>,
    shape: Shape,
    residues: usize,
    room: &'a mut Room,
    take: &'a mut dyn FnMut(Panel),
}

/// The values of as many polynomials as the fold. Each block has a square, with a row for each polynomial.
struct Squares {
    fold: usize,
    numbers: AVec<i32>,
}

impl Squares {
    fn new(fold: usize) -> Self {
        Self {
            fold,
            numbers: zeros(fold * N),
        }
    }

    #[inline(always)]
    fn each(&mut self) -> impl Iterator<Item = &mut [i32]> {
        self.numbers.chunks_exact_mut(self.fold * self.fold)
    }

    #[inline(always)]
    fn get(&mut self, row: usize, polynomial: &mut [i32]) {
        let fold = self.fold;
        for (square, values) in self.each().zip(polynomial.chunks_exact_mut(fold)) {
            values.copy_from_slice(&square[row * fold..][..fold]);
        }
    }

    #[inline(always)]
    fn set(&mut self, row: usize, polynomial: &[i32]) {
        let fold = self.fold;
        for (square, values) in self.each().zip(polynomial.chunks_exact(fold)) {
            square[row * fold..][..fold].copy_from_slice(values);
        }
    }
}

impl WithSimd for Work<'_> {
    /// The shared half.
    type Output = Vec<u8>;

    #[inline(always)]
    fn with_simd<S: Simd>(mut self, simd: S) -> Vec<u8> {
        let (fold, blocks) = (self.shape.fold, self.shape.blocks());
        let bands = self.shape.bands(self.part.bytes);
        for band in 0..bands {
            self.select(simd, band);
            let masks = self.room.masks.chunks_exact(fold * BAND);
            for (square, masks) in self.room.squares[1].each().zip(masks) {
                transpose(masks, BAND, &mut square[band * BAND * fold..]);
            }
        }
        let (turned, masks) = self.room.squares.split_at_mut(1);
        for (block, (square, out)) in masks[0].each().zip(turned[0].each()).enumerate() {
            square[bands * BAND * fold..].fill(0);
            RING.split(simd, square, fold, blocks + block);
            self.room.orbits.points_to_turns(simd, block, square, out);
        }

        let mut shared = self.switch(simd);
        let Room {
            orbits,
            squares,
            rows,
            square,
            ..
        } = self.room;
        for (digit, squares) in squares.iter_mut().enumerate() {
            for (block, turns) in squares.each().enumerate() {
                orbits.turns_to_points(simd, block, turns, square);
                RING.join(simd, square, fold, blocks + block);
                // The room for rows holds as many bands as there are blocks.
                let groups = square[..bands * BAND * fold].chunks(rows.len());
                for (first_band, group) in (0..).step_by(blocks).zip(groups) {
                    let rows = &mut rows[..group.len()];
                    for (band, out) in group.chunks(BAND * fold).zip(rows.chunks_mut(BAND * fold)) {
                        transpose(band, fold, out);
                    }
                    (self.take)(Panel {
                        block,
                        first_band,
                        first_input: self.shape.padded_channels() + digit * fold,
                        bands: &Vec::from_iter(rows.as_chunks().0.chunks(fold)),
                    });
                }
            }
        }
        shared
            .iter_mut()
            .for_each(|it| *it = rounded::<SHARED_BITS>(*it));
        let mut bytes = Vec::new();
        pack::<SHARED_BITS>(&shared, &mut bytes);
        bytes
    }
}

/// Both sides of the table must be multiples of [`SIDE`].
#[inline(always)]
fn transpose(table: &[i32], width: usize, out: &mut [i32]) {
    /// Four such shuffles transpose a tile, and a compiler makes vector code of them.
    #[inline(always)]
    fn riffle(tile: &Tile, out: &mut Tile) {
        let (low, high) = tile.0.as_flattened().split_at(SIDE * SIDE / 2);
        let pairs = out.0.as_flattened_mut().as_chunks_mut().0;
        for ((pair, &low), &high) in pairs.iter_mut().zip(low).zip(high) {
            *pair = [low, high];
        }
    }
    #[repr(align(64))]
    struct Tile([[i32; SIDE]; SIDE]);

    let (across, down) = (width / SIDE, table.len() / width / SIDE);
    let (table, out) = (table.as_chunks().0, out.as_chunks_mut().0);
    let [mut tile, mut other] = [(); 2].map(|()| Tile([[0; SIDE]; SIDE]));
    for (row, column) in (0..down).flat_map(|row| (0..across).map(move |it| (row, it))) {
        for (nth, line) in tile.0.iter_mut().enumerate() {
            *line = table[(row * SIDE + nth) * across + column];
        }
        for _ in 0..SIDE.ilog2() / 2 {
            riffle(&tile, &mut other);
            riffle(&other, &mut tile);
        }
        for (nth, line) in tile.0.iter().enumerate() {
            out[(column * SIDE + nth) * down + row] = *line;
        }
    }
}

impl Work<'_> {
    /// Gives the selector's panels for one band. For each of its residues, it leaves the values of the
    /// polynomial whose product with s masks it.
    ///
    /// Every residue has a lane, so the transforms shuffle nothing, and their first levels are the panels.
    #[inline(always)]
    fn select<S: Simd>(&mut self, simd: S, band: usize) {
        let (fold, blocks) = (self.shape.fold, self.shape.blocks());
        let (Room { rows, masks, .. }, scale) = (&mut *self.room, inverse_of_power_of_two(fold));
        let residues = BAND.min(self.residues - band * BAND);
        masks.fill(0);
        for (group, half) in self.public.of_groups().iter().enumerate() {
            let channels = fold.min(self.shape.channels - group * fold);
            for channel in 0..fold {
                let steps = rows.as_chunks_mut().0[channel..].iter_mut().step_by(fold);
                for (step, out) in steps.enumerate() {
                    let first = step * self.residues + band * BAND;
                    let wanted = first..first + if channel < channels { residues } else { 0 };
                    self.part.copy_values(group * fold + channel, wanted, out);
                }
            }
            RING.split(simd, rows, fold * BAND, 1);
            let panels = (rows.chunks_exact_mut(fold * BAND)).zip(masks.chunks_mut(fold * BAND));
            for (block, (panel, masks)) in panels.enumerate() {
                (self.take)(Panel {
                    block,
                    first_band: band,
                    first_input: group * fold,
                    bands: &[&panel.as_chunks().0[..channels]],
                });
                RING.split(simd, panel, BAND, blocks + block);
                let points = panel
                    .chunks_exact_mut(BAND)
                    .zip(masks.chunks_exact_mut(BAND));
                for (point, (values, masks)) in (block * fold..).zip(points) {
                    let factor = half.at(point);
                    for (mask, value) in
                        vectors::<S>(masks).0.iter_mut().zip(vectors::<S>(values).0)
                    {
                        *mask = simd.add_u32s(*mask, factor.times_each(simd, *value));
                    }
                }
            }
        }
        for it in vectors::<S>(masks).0 {
            *it = scale.times_each(simd, *it);
        }
    }

    /// Row i of the first squares is a mask that is turned back by τⁱ, and so are the sums here. Each step then
    /// uses the same public halves. It leaves the values of each step's digits, and returns the shared half's
    /// coefficients.
    #[inline(always)]
    fn switch<S: Simd>(&mut self, simd: S) -> AVec<i32> {
        let (fold, digits) = (self.shape.fold, &mut self.room.squares);
        let [mut sum, mut rest, mut digit] = [(); 3].map(|()| zeros(N));
        digits[0].get(fold - 1, &mut sum);
        digits.iter_mut().for_each(|it| it.set(fold - 1, &digit));
        for step in (0..fold - 1).rev() {
            self.room.orbits.turn(&sum, &mut rest);
            rest.iter_mut().for_each(|it| *it = canonical(*it));
            RING.to_coefficients(&mut rest);
            rest.iter_mut()
                .for_each(|it| *it = lifted(reduced(it.wrapping_add(Q / 2))).wrapping_sub(Q / 2));
            digits[0].get(step, &mut sum);
            let halves = self.public.of_digits().iter().zip(self.shape.digit_worths);
            for (squares, (half, &worth)) in digits.iter_mut().zip(halves) {
                let inverse = f64::from(worth).recip();
                for (digit, rest) in digit.iter_mut().zip(rest.iter_mut()) {
                    let quotient = nearest(f64::from(*rest) * inverse);
                    (*digit, *rest) = (
                        lifted(quotient),
                        rest.wrapping_sub(quotient.wrapping_mul(worth)),
                    );
                }
                RING.to_values(&mut digit);
                half.add_product(simd, &digit, &mut sum);
                squares.set(step, &digit);
            }
        }
        sum.iter_mut().for_each(|it| *it = canonical(*it));
        RING.to_coefficients(&mut sum);
        sum
    }
}
