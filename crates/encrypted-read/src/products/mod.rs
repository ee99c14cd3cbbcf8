//! The product of a part's matrix with many questions, modulo q. This is most of a relay's work.
//!
//! It is done in [`limbs`] where the processor has the instructions, and otherwise in [`floats`]. Both are exact.
//! A vector holds the sums of several residues, so no lanes are ever added together.

mod floats;
#[cfg(target_arch = "x86_64")]
pub(crate) mod limbs;

use std::array::from_fn;
use std::ops::Range;

use aligned_vec::AVec;
use pulp::{Simd, WithSimd};

use crate::bits::pack;
use crate::modular::{reduced, rounded, zeros};
use crate::processor::Processor;
use crate::question::Question;
use crate::ring::RING;
use crate::shape::{OWN_BITS, Shape, values};

/// Residues are worked on in bands of so many.
pub(crate) const BAND: usize = 32;
/// The numbers in one line of the cache.
const LINE: usize = 16;

/// The matrix's factors for some consecutive bands and inputs of one block.
#[derive(Clone, Copy)]
pub(crate) struct Panel<'a> {
    pub(crate) block: usize,
    pub(crate) first_band: usize,
    /// A multiple of [`LINE`].
    pub(crate) first_input: usize,
    /// For each band, a row for each input. They need not be reduced.
    pub(crate) bands: &'a [&'a [[i32; BAND]]],
}

/// The own halves of one part for some questions, while its panels are added.
pub(crate) struct Sums<'a> {
    shape: Shape,
    processor: Processor,
    part_bytes: usize,
    questions: &'a [&'a Question],
    /// The residues, up to whole lines.
    width: usize,
    /// For each question and block, a sum for each residue.
    sums: AVec<i32>,
    /// For some of a panel's factors, in the form that is multiplied.
    room: AVec<i32>,
}

/// As many of a panel's inputs as can be added up before they are reduced.
struct Step<'a> {
    panel: Panel<'a>,
    rows: Range<usize>,
    /// From the panel's first to the part's last.
    residues: usize,
    /// Those of the rows in any question, up to whole lines.
    inputs: Range<usize>,
    questions: &'a [&'a Question],
    /// Each question's sums for the panel start so far after those of the one before.
    stride: usize,
    sums: &'a mut [i32],
}

/// The questions whose sums are in registers together.
struct Tile<'a, const SLOTS: usize> {
    inputs: [&'a [[i32; LINE]]; SLOTS],
    /// A step takes too little of each question for the processor to see that more is coming.
    coming: [*const [i32; LINE]; SLOTS],
    stride: usize,
    sums: &'a mut [i32],
}

impl<'a> Sums<'a> {
    pub(crate) fn new(
        (shape, processor): (Shape, Processor),
        part_bytes: usize,
        questions: &'a [&'a Question],
    ) -> Self {
        let width = shape.residues(part_bytes).next_multiple_of(LINE);
        Self {
            shape,
            processor,
            part_bytes,
            questions,
            width,
            sums: zeros(questions.len() * stride(shape, width)),
            room: zeros(0),
        }
    }

    /// Each step adds about 2²⁴ at most to a sum, and no layout has 100 steps.
    pub(crate) fn add(&mut self, panel: Panel) {
        let (shape, first_residue) = (self.shape, panel.first_band * BAND);
        let (rows, terms) = (panel.bands[0].len(), self.terms());
        for row in (0..rows).step_by(terms) {
            let (count, first) = (terms.min(rows - row), panel.first_input + row);
            let first = panel.block * shape.inputs() + first;
            let sums = self
                .sums
                .get_mut(panel.block * self.width + first_residue..);
            let step = Step {
                panel,
                rows: row..row + count,
                residues: shape.residues(self.part_bytes) - first_residue,
                inputs: first..first + count.next_multiple_of(LINE),
                questions: self.questions,
                stride: stride(shape, self.width),
                sums: sums.unwrap_or_default(),
            };
            #[cfg(target_arch = "x86_64")]
            if let Some(limbs) = self.processor.limbs {
                limbs.add(step, &mut self.room);
                continue;
            }
            (self.processor.arch).dispatch(floats::Adding(step, &mut self.room));
        }
    }

    fn terms(&self) -> usize {
        #[cfg(target_arch = "x86_64")]
        if self.processor.limbs.is_some() {
            return limbs::TERMS;
        }
        floats::TERMS
    }

    /// Adds each question's bytes to its own half.
    pub(crate) fn finish(self, own: &mut [Vec<u8>]) {
        self.processor.arch.dispatch(Finishing(self, own));
    }
}

/// The spare line keeps different questions' sums from the same sets of the cache.
fn stride(shape: Shape, width: usize) -> usize {
    shape.blocks() * width + LINE
}

/// At least so many numbers of the room, whatever they were.
fn at_least(room: &mut AVec<i32>, count: usize) -> &mut [i32] {
    if room.len() < count {
        *room = zeros(count);
    }
    &mut room[..count]
}

impl<'a> Step<'a> {
    /// Each band's rows, and how many residues it has.
    #[inline(always)]
    fn bands(&self) -> impl Iterator<Item = (&'a [[i32; BAND]], usize)> + use<'a> {
        let (rows, residues) = (self.rows.clone(), self.residues);
        (self.panel.bands.iter().enumerate())
            .map(move |(nth, it)| (&it[rows.clone()], BAND.min(residues - nth * BAND)))
    }

    /// `None` if fewer are left.
    #[inline(always)]
    fn next_tile<const SLOTS: usize>(&mut self) -> Option<Tile<'a, SLOTS>> {
        let (questions, rest) = self.questions.split_first_chunk::<SLOTS>()?;
        self.questions = rest;
        let inputs = |it: &'a Question| it.inputs[self.inputs.clone()].as_chunks().0;
        let coming = |nth| rest.get(nth).copied().unwrap_or(questions[nth]);
        Some(Tile {
            inputs: from_fn(|nth| inputs(questions[nth])),
            coming: from_fn(|nth| inputs(coming(nth)).as_ptr()),
            stride: self.stride,
            sums: (self.sums).split_off_mut(..self.sums.len().min(SLOTS * self.stride))?,
        })
    }
}

/// Asks for this line of each of these inputs.
#[inline(always)]
fn prefetch(_coming: &[*const [i32; LINE]], _line: usize) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        for inputs in _coming {
            let line = inputs.wrapping_add(_line).cast();
            sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line);
        }
    }
}

struct Finishing<'a, 'b>(Sums<'b>, &'a mut [Vec<u8>]);

impl WithSimd for Finishing<'_, '_> {
    type Output = ();

    /// Turns each question's sums into the rounded coefficients of its own half.
    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(mut all, own) = self;
        let (blocks, residues) = (all.shape.blocks(), all.shape.residues(all.part_bytes));
        let width = all.width;
        for (sums, own) in all.sums.chunks_mut(stride(all.shape, width)).zip(own) {
            let numbers = &mut sums[..blocks * width];
            numbers.iter_mut().for_each(|it| *it = reduced(*it));
            RING.join(simd, numbers, width, 1);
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
    use crate::modular::{Q, canonical};

    #[test]
    fn the_largest_numbers_multiply_exactly() {
        const TERMS: usize = 512;
        let shape = Shape::new(TERMS).unwrap();
        // The largest in all, and those with the largest limbs of either sign.
        let largest = [0, 1, 3, 2047, 2048, 2049, Q / 2 - 2048, Q / 2 - 2049]
            .map(|it| if it > 4096 { it } else { (1 << 23) - it })
            .map(|it| [it, -it]);
        let largest = largest.as_flattened();
        for (&left, &right) in largest.iter().flat_map(|it| largest.iter().zip([it; 16])) {
            let question = Question {
                seed: [0; 32],
                inputs: vec![right; shape.blocks() * shape.inputs()],
            };
            let exact = i64::from(left) * i64::from(right) * TERMS as i64;
            for (name, processor) in Processor::all() {
                let questions = [&question; 11];
                let mut sums = Sums::new((shape, processor), 1, &questions);
                sums.add(Panel {
                    block: 0,
                    first_band: 0,
                    first_input: 0,
                    bands: &[&[[left; BAND]; TERMS]],
                });
                for sums in sums.sums.chunks(stride(shape, sums.width)) {
                    assert_eq!(
                        i64::from(canonical(sums[0])),
                        exact.rem_euclid(Q.into()),
                        "{name}: {left} × {right}"
                    );
                }
            }
        }
    }
}
