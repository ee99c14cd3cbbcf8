//! The arithmetic of a job for encrypted readings: one block of pages, for all who wait at it.

pub(super) mod matrices;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lantern_encrypted_read::Shape;
use lantern_protocol::answer::row_bytes;
use lantern_protocol::{Bucket, SignedDirectory};
use lantern_subscription::encrypted::{Answers, Basis, Question, Run, Seed, Span, Statement};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{Halves, MAX_BATCH, MAX_FRAME_BYTES, ToFront};

use super::job::{LinkId, Prepared, Reader};
use matrices::{Place, Ready};

/// What all questions of one bucket and layout share. It goes with the last of them.
pub(super) struct Ground {
    /// A version with the layout.
    pub directory: SignedDirectory,
    bucket: Bucket,
    basis: OnceLock<Option<Basis>>,
}

pub(super) struct Decoded {
    pub question: Question,
    pub ground: Arc<Ground>,
}

/// An encrypted subscription that is open.
pub(super) struct Asker {
    pub decoded: Arc<Decoded>,
    /// `None` for the relay's own front, which gets the halves themselves.
    pub seed: Option<Seed>,
    /// The pages in its longest block.
    pub longest: u64,
}

pub(super) struct Block {
    pub pages: Range<u64>,
    /// For its matrices, if they are worth keeping.
    pub kept: Option<Place>,
    pub readers: Vec<(Reader, Arc<Asker>)>,
    pub borrowed: BTreeMap<u64, Arc<Prepared>>,
}

#[derive(Default)]
pub(super) struct Answered {
    pub frames: Vec<(LinkId, ToFront)>,
    /// Their readings end after those frames.
    pub refused: Vec<(Reader, Trouble)>,
}

impl Ground {
    pub fn new(directory: SignedDirectory, bucket: Bucket) -> Arc<Self> {
        Arc::new(Self {
            directory,
            bucket,
            basis: OnceLock::new(),
        })
    }

    pub fn basis(&self) -> Option<&Basis> {
        let basis = || Basis::of(&self.directory, self.bucket);
        self.basis.get_or_init(basis).as_ref()
    }

    /// What the matrices of so many pages take.
    pub fn matrix_bytes(&self, pages: usize) -> usize {
        let settings = &self.directory.settings;
        let shape = Shape::new(settings.pace.into());
        shape.map_or(0, |it| it.matrix_bytes(pages * row_bytes(settings)))
    }
}

impl Asker {
    pub fn slots(&self) -> usize {
        self.decoded.question.slots().len()
    }
}

impl Block {
    /// Fails with the first page that is missing.
    pub fn answer(
        mut self,
        mut prepare: impl FnMut(u64) -> Option<Arc<Prepared>>,
    ) -> Result<Answered, u64> {
        let page = |it| (self.borrowed.remove(&it).or_else(|| prepare(it))).ok_or(it);
        let pages = (self.pages.clone().map(page)).collect::<Result<Vec<_>, _>>()?;
        let mut answered = Answered::default();
        (self.readers).sort_by_key(|((link, ticket), it)| (*link, it.slots(), *ticket));
        for run in pages.chunk_by(|one, next| one.directory.version == next.directory.version) {
            let (header, layout) = (run[0].page.page.header, run[0].directory.layout_id());
            let trouble = Trouble::OtherLayout {
                page: header.number.0,
                directory: header.directory,
            };
            let is_other =
                |(_, it): &mut (_, Arc<Asker>)| it.decoded.ground.directory.layout_id() != layout;
            let others = self.readers.extract_if(.., is_other);
            answered.refused.extend(others.map(|it| (it.0, trouble)));
            if self.answer_run(run, &mut answered.frames).is_none() {
                let all = self.readers.drain(..).map(|it| (it.0, Trouble::Lacking));
                answered.refused.extend(all);
            }
        }
        Ok(answered)
    }

    /// `None` if nobody reads it, or if a repair has come between its pages.
    fn answer_run(
        &self,
        pages: &[Arc<Prepared>],
        frames: &mut Vec<(LinkId, ToFront)>,
    ) -> Option<()> {
        let (span, statement, answers) = self.multiply(pages)?;
        let shared = Bytes::from(answers.shared);
        let mut rest = &answers.own[..];
        let is_alike = |one: &(Reader, Arc<Asker>), other: &(Reader, Arc<Asker>)| {
            (one.0.0, one.1.slots()) == (other.0.0, other.1.slots())
        };
        for readers in self.readers.chunk_by(is_alike) {
            let ((link, _), first) = &readers[0];
            let each_bytes = first.slots() * answers.own[0].len();
            let in_a_frame = (MAX_FRAME_BYTES / 8 / each_bytes).clamp(1, MAX_BATCH);
            for readers in readers.chunks(in_a_frame) {
                let own = rest.split_off(..readers.len() * first.slots())?;
                let vouchers = readers
                    .iter()
                    .zip(own.chunks(first.slots()))
                    .map(|(it, own)| {
                        let (question, seed) = (it.1.decoded.question.id(), it.1.seed.as_ref()?);
                        Some((it.0.1, seed.vouch(&statement, &question, own)))
                    });
                let frame = match vouchers.collect() {
                    Some(vouchers) => ToFront::Vouchers {
                        pages: span.numbers(),
                        vouchers,
                    },
                    None => halves(&span, readers, (&shared, own)),
                };
                frames.push((*link, frame));
            }
        }
        Some(())
    }

    fn multiply(&self, pages: &[Arc<Prepared>]) -> Option<(Span, Statement, Answers)> {
        let ground = &self.readers.first()?.1.decoded.ground;
        let certified = Vec::from_iter(pages.iter().map(|it| &it.page));
        let run = || Run::of(ground.basis()?, &pages[0].directory, &certified);
        let slots = (self.readers.iter()).flat_map(|(_, it)| it.decoded.question.slots());
        let slots = Vec::from_iter(slots);
        let is_whole = pages.len() == self.pages.clone().count();
        let Some(place) = self.kept.as_ref().filter(|_| is_whole) else {
            let run = run()?;
            let answers = run.answer_slots(&slots)?;
            return Some((run.span().clone(), run.statement(&answers.shared), answers));
        };

        let last = certified.last()?.page.header;
        let mut place = place.lock().expect("nothing panics with the lock");
        if place.as_ref().is_none_or(|it| it.last != last) {
            let run = run()?;
            let parts = Vec::from_iter(run.prepare());
            let shared = Vec::from_iter(parts.iter().map(|it| it.shared())).concat();
            *place = Some(Arc::new(Ready {
                last,
                span: run.span().clone(),
                statement: run.statement(&shared),
                parts,
            }));
        }
        let (ready, mut answers) = (place.clone()?, Answers::new(slots.len()));
        drop(place);
        for part in &ready.parts {
            part.answer(&slots, &mut answers).ok()?;
        }
        Some((ready.span.clone(), ready.statement, answers))
    }
}

fn halves(
    span: &Span,
    readers: &[(Reader, Arc<Asker>)],
    (shared, own): (&Bytes, &[Vec<u8>]),
) -> ToFront {
    ToFront::Halves(Halves {
        span: span.clone(),
        tickets: readers.iter().map(|((_, ticket), _)| *ticket).collect(),
        shared: shared.clone(),
        own: own.concat().into(),
    })
}
