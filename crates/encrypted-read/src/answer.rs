//! Answering questions from a prepared part.

use aligned_vec::AVec;

use crate::error::Error;
use crate::modular::zeros;
use crate::prepare::prepare;
use crate::processor::Processor;
use crate::products::{BAND, Panel, Sums};
use crate::public::PublicHalves;
use crate::question::Question;
use crate::shape::Shape;
use crate::table::Part;

/// The questions that take a panel of the matrix in turn, while it and their sums are in the cache.
const BATCH: usize = 480;
/// So few take each panel as it is made, and the matrix never leaves the cache. In limbs, more do better with
/// longer panels.
const FEW: usize = 16;

/// One part of a table, ready for any question of its bucket and layout. Threads can share it.
pub struct Prepared {
    shape: Shape,
    seed: [u8; 32],
    processor: Processor,
    part_bytes: usize,
    shared: Vec<u8>,
    /// For each block and band, a row for each input.
    matrix: AVec<i32>,
}

/// The answers to some questions. They are whole once each part of the table has added its bytes, in order.
#[derive(Debug, PartialEq, Eq)]
pub struct Answers {
    pub shared: Vec<u8>,
    /// One for each question.
    pub own: Vec<Vec<u8>>,
}

impl Answers {
    pub fn new(questions: usize) -> Self {
        Self {
            shared: Vec::new(),
            own: vec![Vec::new(); questions],
        }
    }

    pub(crate) fn of<'a>(
        (public, processor): (&PublicHalves, Processor),
        parts: impl Iterator<Item = Part<'a>>,
        questions: &[&Question],
    ) -> Result<Self, Error> {
        check(&public.seed, questions)?;
        let mut answers = Self::new(questions.len());
        let mut room = zeros(0);
        for part in parts {
            if questions.len() <= FEW || !processor.has_limbs() {
                let mut sums = Sums::new((public.shape, processor), part.bytes, questions);
                let shared = prepare((public, processor), &part, &mut |it| sums.add(it));
                answers.shared.extend(shared);
                sums.finish(&mut answers.own);
                continue;
            }
            let prepared = Prepared::within(room, (public, processor), &part);
            prepared.answer(questions, &mut answers)?;
            room = prepared.matrix;
        }
        Ok(answers)
    }
}

fn check(seed: &[u8; 32], questions: &[&Question]) -> Result<(), Error> {
    let fits = questions.iter().all(|it| it.seed == *seed);
    fits.then_some(()).ok_or(Error::OtherLayout)
}

impl Prepared {
    pub(crate) fn of((public, processor): (&PublicHalves, Processor), part: &Part) -> Self {
        Self::within(zeros(0), (public, processor), part)
    }

    /// It uses `matrix` if that has the right length. Every part of a layout writes the same rows of it.
    fn within(
        mut matrix: AVec<i32>,
        (public, processor): (&PublicHalves, Processor),
        part: &Part,
    ) -> Self {
        let shape = public.shape;
        let bands = shape.bands(part.bytes);
        let count = shape.blocks() * bands * shape.inputs() * BAND;
        if matrix.len() != count {
            matrix = zeros(count);
        }
        let mut keep = |it: Panel| {
            for (band, rows) in (it.first_band..).zip(it.bands) {
                let first = (it.block * bands + band) * shape.inputs() + it.first_input;
                matrix.as_chunks_mut().0[first..][..rows.len()].copy_from_slice(rows);
            }
        };
        Self {
            shared: prepare((public, processor), part, &mut keep),
            shape,
            seed: public.seed,
            processor,
            part_bytes: part.bytes,
            matrix,
        }
    }

    /// Adds this part's bytes to `answers`, which must have been made for so many questions.
    /// Each question costs less in a call with many.
    pub fn answer(&self, questions: &[&Question], answers: &mut Answers) -> Result<(), Error> {
        assert_eq!(questions.len(), answers.own.len());
        check(&self.seed, questions)?;
        answers.shared.extend(&self.shared);
        let (shape, bands) = (self.shape, self.shape.bands(self.part_bytes));
        for (questions, own) in questions.chunks(BATCH).zip(answers.own.chunks_mut(BATCH)) {
            let mut sums = Sums::new((shape, self.processor), self.part_bytes, questions);
            let blocks = self.matrix.as_chunks().0.chunks(bands * shape.inputs());
            for (block, rows) in blocks.enumerate() {
                sums.add(Panel {
                    block,
                    first_band: 0,
                    first_input: 0,
                    bands: &Vec::from_iter(rows.chunks(shape.inputs())),
                });
            }
            sums.finish(own);
        }
        Ok(())
    }

    /// Its bytes of the half that all answers share.
    pub fn shared(&self) -> &[u8] {
        &self.shared
    }
}
