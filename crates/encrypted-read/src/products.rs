//! The product of a part's matrix with many questions, modulo q. This is most of a relay's work.
//!
//! It is done in floating point, which every processor multiplies quickly. Each number is a whole one
//! within 2²³ of zero, so 128 products add up to at most 2⁵³, and nothing is ever rounded. A vector holds
//! the sums of several residues, so no lanes are ever added together.

use std::array::from_fn;
use std::ops::Range;

use aligned_vec::{AVec, avec};
use pulp::{Simd, WithSimd};

use crate::bits::pack;
use crate::modular::{Q, reduced, rounded, zeros};
use crate::processor::Processor;
use crate::question::Question;
use crate::ring::RING;
use crate::shape::{OWN_BITS, Shape, values};

/// The products that are added up before they are reduced.
pub(crate) const EXACT_TERMS: usize = 128;
/// Residues are worked on in bands of so many, which keeps a panel in the first cache.
pub(crate) const BAND: usize = 32;
/// The questions whose sums are in registers together, unless fewer are left.
const TILE: usize = 6;
const SMALL_TILE: usize = 2;
/// The inputs in one line of the cache.
const LINE: usize = 16;

/// Adding this leaves no bits for a fraction, and puts the whole number in the lowest ones.
const ROUNDER: f64 = (3u64 << 51) as f64;

#[inline(always)]
pub(crate) fn nearest(x: f64) -> i32 {
    (x + ROUNDER).to_bits() as i32
}

/// The matrix's factors for one band of one block, and some consecutive inputs.
#[derive(Clone, Copy)]
pub(crate) struct Panel<'a> {
    pub(crate) block: usize,
    pub(crate) band: usize,
    pub(crate) first_input: usize,
    /// They need not be reduced.
    pub(crate) factors: &'a [[i32; BAND]],
}

/// The own halves of one part for some questions, while its panels are added.
pub(crate) struct Sums<'a> {
    shape: Shape,
    processor: Processor,
    part_bytes: usize,
    questions: &'a [&'a Question],
    /// For each block, band and question, a sum for each residue.
    sums: AVec<f64>,
    /// The panel in floating point, in strips of a few vectors.
    strips: AVec<f64>,
    /// The panel's inputs, of each question in a tile.
    numbers: AVec<[f64; EXACT_TERMS]>,
}

impl<'a> Sums<'a> {
    pub(crate) fn new(
        (shape, processor): (Shape, Processor),
        part_bytes: usize,
        questions: &'a [&'a Question],
    ) -> Self {
        Self {
            shape,
            processor,
            part_bytes,
            questions,
            sums: avec![0.0; shape.blocks() * shape.bands(part_bytes) * questions.len() * BAND],
            strips: avec![0.0; EXACT_TERMS * BAND],
            numbers: avec![[0.0; EXACT_TERMS]; TILE],
        }
    }

    /// So many inputs add about 2²³ at most to a sum, and no layout has 100 times as many.
    pub(crate) fn add(&mut self, mut panel: Panel) {
        for factors in panel.factors.chunks(EXACT_TERMS) {
            (self.processor.0).dispatch(Adding(self, Panel { factors, ..panel }));
            panel.first_input += EXACT_TERMS;
        }
    }

    /// Adds each question's bytes to its own half.
    pub(crate) fn finish(self, own: &mut [Vec<u8>]) {
        self.processor.0.dispatch(Finishing(self, own));
    }
}

struct Adding<'a, 'b>(&'a mut Sums<'b>, Panel<'a>);

impl WithSimd for Adding<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(all, panel) = self;
        let residues = BAND.min(all.shape.residues(all.part_bytes) - panel.band * BAND);
        let first = panel.block * all.shape.inputs() + panel.first_input;
        let mut tile = Tile::<S> {
            inputs: first..first + panel.factors.len(),
            numbers: all.numbers.first_chunk_mut().expect("it has so many"),
            vectors: residues.div_ceil(S::F64_LANES),
            strips: load(simd, panel.factors, residues, &mut all.strips),
        };
        let band = panel.block * all.shape.bands(all.part_bytes) + panel.band;
        let mut questions = all.questions;
        let mut sums = S::as_mut_simd_f64s(&mut all.sums[band * questions.len() * BAND..]).0;
        while !questions.is_empty() {
            let count = match questions.len() {
                TILE.. if !S::IS_SCALAR => TILE,
                left => left.min(SMALL_TILE),
            };
            let (these, theirs);
            (these, questions) = questions.split_at(count);
            (theirs, sums) = sums.split_at_mut(count * BAND / S::F64_LANES);
            match count {
                TILE => tile.add::<TILE>(simd, (these, questions), theirs),
                _ => tile.add::<SMALL_TILE>(simd, (these, questions), theirs),
            }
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

/// For each strip and input, the factors of that strip.
#[inline(always)]
fn load<'a, S: Simd>(
    simd: S,
    factors: &[[i32; BAND]],
    residues: usize,
    room: &'a mut [f64],
) -> &'a [S::f64s] {
    let lanes = strip_width::<S>() * S::F64_LANES;
    let strips = room.chunks_exact_mut(EXACT_TERMS * lanes);
    for (strip, first) in strips.zip((0..residues).step_by(lanes)) {
        for (out, row) in strip.chunks_exact_mut(lanes).zip(factors) {
            let mut numbers = [simd.splat_f64s(0.0); 4];
            let each = bytemuck::cast_slice_mut(&mut numbers).iter_mut();
            (each.zip(&row[first..first + lanes])).for_each(|(out, &it)| *out = f64::from(it));
            for it in &mut numbers[..strip_width::<S>()] {
                *it = remainder(simd, *it);
            }
            out.copy_from_slice(&bytemuck::cast_slice(&numbers)[..lanes]);
        }
    }
    S::as_simd_f64s(room).0
}

struct Tile<'a, S: Simd> {
    /// The panel's, in any question.
    inputs: Range<usize>,
    numbers: &'a mut [[f64; EXACT_TERMS]; TILE],
    /// Those of the band that have residues.
    vectors: usize,
    strips: &'a [S::f64s],
}

impl<S: Simd> Tile<'_, S> {
    #[inline(always)]
    fn add<const SLOTS: usize>(
        &mut self,
        simd: S,
        (questions, next): (&[&Question], &[&Question]),
        sums: &mut [S::f64s],
    ) {
        for (out, question) in self.numbers.iter_mut().zip(questions) {
            for (out, &number) in out.iter_mut().zip(&question.inputs[self.inputs.clone()]) {
                *out = f64::from(number);
            }
        }
        let mut coming = [&questions[0].inputs[self.inputs.clone()]; SLOTS];
        for (coming, question) in coming.iter_mut().zip(next) {
            *coming = &question.inputs[self.inputs.clone()];
        }
        for first in (0..self.vectors).step_by(strip_width::<S>()) {
            let (strip, sums) = (&self.strips[first * EXACT_TERMS..], &mut sums[first..]);
            let coming = (first == 0).then_some(&coming);
            match (self.vectors - first).min(strip_width::<S>()) {
                1 => self.add_strip::<SLOTS, 1>(simd, strip, coming, sums),
                2 => self.add_strip::<SLOTS, 2>(simd, strip, coming, sums),
                3 => self.add_strip::<SLOTS, 3>(simd, strip, coming, sums),
                _ => self.add_strip::<SLOTS, 4>(simd, strip, coming, sums),
            }
        }
    }

    #[inline(always)]
    fn add_strip<const SLOTS: usize, const WIDTH: usize>(
        &self,
        simd: S,
        strip: &[S::f64s],
        coming: Option<&[&[i32]; SLOTS]>,
        sums: &mut [S::f64s],
    ) {
        let mut products = [[simd.splat_f64s(0.0); WIDTH]; SLOTS];
        let stride = strip_width::<S>();
        let lines = strip[..self.inputs.len() * stride].chunks(LINE * stride);
        for (first, line) in (0..EXACT_TERMS).step_by(LINE).zip(lines) {
            for inputs in coming.into_iter().flatten() {
                prefetch(inputs.as_ptr().wrapping_add(first));
            }
            for (input, row) in (first..first + LINE).zip(line.chunks_exact(stride)) {
                let (factors, input): ([_; WIDTH], _) =
                    (from_fn(|nth| row[nth]), input % EXACT_TERMS);
                for (products, numbers) in products.iter_mut().zip(self.numbers.iter()) {
                    let number = simd.splat_f64s(numbers[input]);
                    for (product, factor) in products.iter_mut().zip(factors) {
                        *product = simd.mul_add_e_f64s(factor, number, *product);
                    }
                }
            }
        }
        // Any index that is not a constant would keep the products out of registers.
        for (slot, products) in products.into_iter().enumerate() {
            let Some(sums) = sums.get_mut(slot * BAND / S::F64_LANES..) else {
                break;
            };
            for (sum, product) in sums
                .first_chunk_mut::<WIDTH>()
                .into_iter()
                .flatten()
                .zip(products)
            {
                *sum = simd.add_f64s(*sum, remainder(simd, product));
            }
        }
    }
}

/// A panel takes too little of each question for the processor to see that more is coming.
#[inline(always)]
fn prefetch(_number: *const i32) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_number.cast());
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

struct Finishing<'a, 'b>(Sums<'b>, &'a mut [Vec<u8>]);

impl WithSimd for Finishing<'_, '_> {
    type Output = ();

    /// Turns each question's sums into the rounded coefficients of its own half.
    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(all, own) = self;
        let (blocks, residues) = (all.shape.blocks(), all.shape.residues(all.part_bytes));
        let (width, sums) = (
            residues.next_multiple_of(BAND),
            all.sums.as_chunks::<BAND>().0,
        );
        let mut numbers = zeros(blocks * width);
        for (slot, own) in own.iter_mut().enumerate() {
            let bands = sums[slot..].iter().step_by(all.questions.len());
            for (out, sums) in numbers.chunks_mut(BAND).zip(bands) {
                for (out, &sum) in out.iter_mut().zip(sums) {
                    *out = reduced(nearest(sum));
                }
            }
            RING.join(simd, &mut numbers, width, 1);
            (numbers.iter_mut()).for_each(|it| *it = rounded::<OWN_BITS>(*it));
            for step in (1..blocks).filter(|_| residues < width) {
                numbers.copy_within(step * width..step * width + residues, step * residues);
            }
            pack::<OWN_BITS>(&numbers[..values(all.part_bytes)], own);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::modular::canonical;

    #[test]
    fn the_largest_numbers_multiply_exactly() {
        let shape = Shape::new(EXACT_TERMS).unwrap();
        let largest = [-1 << 23, 1 - (1 << 23), (1 << 23) - 3, (1 << 23) - 1];
        let pairs = largest
            .iter()
            .flat_map(|&it| largest.map(|other| (it, other)));
        for (left, right) in pairs {
            let question = Question {
                seed: [0; 32],
                inputs: avec![right; shape.blocks() * shape.inputs()],
            };
            let exact = i64::from(left) * i64::from(right) * EXACT_TERMS as i64;
            for (name, processor) in Processor::all() {
                let questions = [&question; TILE + 1];
                let mut sums = Sums::new((shape, processor), 1, &questions);
                sums.add(Panel {
                    block: 0,
                    first_input: 0,
                    band: 0,
                    factors: &[[left; BAND]; EXACT_TERMS],
                });
                for sums in sums.sums.chunks(BAND).take(questions.len()) {
                    let found = i64::from(canonical(nearest(sums[0])));
                    assert_eq!(
                        found,
                        exact.rem_euclid(Q.into()),
                        "{name}: {left} × {right}"
                    );
                }
            }
        }
    }
}
