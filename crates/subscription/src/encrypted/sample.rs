//! Some parts of an answer, kept to be compared with what whole pages give.

use std::ops::Range;

use bytes::Bytes;
use lantern_encrypted_read::{Answers, PART_BYTES, Table, own_bytes, shared_bytes};
use lantern_protocol::{Hash, Page};
use serde::{Deserialize, Serialize};

use super::run::rows;
use super::{Asked, Basis, Certified, Question};

/// It holds no secret, and neither does the comparison need one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    question: Bytes,
    directory: u32,
    /// Of the run's first page.
    first: u64,
    /// The run's pages before those that the parts depend on, and then the heads of those.
    skipped: usize,
    heads: Vec<Hash>,
    /// The last page's of the whole run.
    head: Hash,
    parts: Range<usize>,
    /// Of those parts of the shared half, and of each own half.
    digest: Hash,
}

impl Sample {
    /// `parts` are some of the [`Certified::parts`]. The halves may have any length.
    pub fn of(
        asked: &Asked,
        pages: &Certified,
        (shared, own): (&Bytes, &Bytes),
        parts: Range<usize>,
    ) -> Self {
        let skipped = parts.start * PART_BYTES / pages.row_bytes;
        let end = (parts.end * PART_BYTES).div_ceil(pages.row_bytes);
        let own = own.chunks(own_bytes(pages.run_row_bytes()));
        let own = own.map(|it| cut(it, own_bytes(PART_BYTES), &parts));
        let first = pages.pages[0].0;
        Self {
            question: asked.bytes.clone(),
            directory: first.directory,
            first: first.number.0,
            skipped,
            heads: (pages.pages.iter().take(end).skip(skipped).map(|it| it.1)).collect(),
            head: pages.head(),
            digest: digest(cut(shared, shared_bytes(PART_BYTES), &parts), own),
            parts,
        }
    }

    /// The version that its pages name.
    pub fn directory(&self) -> u32 {
        self.directory
    }

    /// Those that the comparison needs. One part takes at most four of the usual width.
    pub fn pages(&self) -> Range<u64> {
        let first = self.first + self.skipped as u64;
        first..first + self.heads.len() as u64
    }

    pub fn heads(&self) -> &[Hash] {
        &self.heads
    }

    /// Whether any honest replica would have given these bytes. `pages` must be those with its heads.
    pub fn is_true(&self, basis: &Basis, pages: &[&Page]) -> bool {
        let answers = self.answers(basis, pages);
        answers.is_some_and(|it| digest(&it.shared, it.own.iter().map(|it| &it[..])) == self.digest)
    }

    fn answers(&self, basis: &Basis, pages: &[&Page]) -> Option<Answers> {
        let question = Question::decode(basis, &self.question)?;
        let slots = Vec::from_iter(question.slots());
        let rows = pages.iter().map(|it| rows(it, basis));
        let rows = rows.collect::<Option<Vec<_>>>()?;
        // Any rows will do for the pages that were skipped.
        let all = std::iter::repeat_n(rows.first()?, self.skipped).chain(&rows);
        let all = Vec::from_iter(all.map(Vec::as_slice));
        let table = Table::new(&basis.public, &self.head.0, basis.row_bytes, &all).ok()?;
        let mut answers = Answers::new(slots.len());
        for part in self.parts.clone() {
            (table.prepare_part(part)?.answer(&slots, &mut answers)).ok()?;
        }
        Some(answers)
    }
}

fn cut<'a>(half: &'a [u8], part_bytes: usize, parts: &Range<usize>) -> &'a [u8] {
    let [start, end] = [parts.start, parts.end].map(|it| half.len().min(it * part_bytes));
    &half[start..end]
}

fn digest<'a>(shared: &'a [u8], own: impl Iterator<Item = &'a [u8]>) -> Hash {
    Hash::of(&Vec::from_iter([shared].into_iter().chain(own)))
}
