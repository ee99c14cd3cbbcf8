//! Whole pages as one table: for a replica that answers, and for a phone that checks an answer.

use bytes::Bytes;
use lantern_encrypted_read::{Answers, Question as Slot, Table};
use lantern_protocol::{CertifiedPage, Directory, Hash, Page};

use super::{Basis, Prepared, Question, Span, Statement};

/// One page, or several that follow one another under one version.
pub struct Run<'a> {
    basis: &'a Basis,
    span: Span,
    /// The last page's.
    head: Hash,
    table: Table<'a>,
}

impl<'a> Run<'a> {
    /// `None` unless the pages make a chain in the basis's bucket, and all name `directory`, which has its layout.
    /// The caller must have checked their certificates.
    pub fn of(basis: &'a Basis, directory: &Directory, pages: &[&CertifiedPage]) -> Option<Self> {
        let (first, last) = (pages.first()?.page.header, pages.last()?);
        let facts = |it: &&CertifiedPage| Some((it.page.header.round, it.page.body_hash()?));
        let span = Span {
            bucket: basis.bucket,
            first: first.number,
            directory: directory.version,
            previous: first.previous,
            pages: pages.iter().map(facts).collect::<Option<_>>()?,
            certificate: last.certificate.clone(),
        };
        let chain = span.chain(directory)?;
        let is_chain = (chain.iter().map(|it| it.0)).eq(pages.iter().map(|it| it.page.header));
        if !is_chain || directory.layout_id() != Some(basis.layout) {
            return None;
        }
        let rows = pages.iter().map(|it| rows(&it.page, basis));
        let rows = rows.collect::<Option<Vec<_>>>()?;
        let (head, rows) = (
            chain.last()?.1,
            Vec::from_iter(rows.iter().map(Vec::as_slice)),
        );
        let table = Table::new(&basis.public, &head.0, basis.row_bytes, &rows).ok()?;
        Some(Self {
            basis,
            span,
            head,
            table,
        })
    }

    pub fn span(&self) -> &Span {
        &self.span
    }

    /// Prepares each part as it is asked for. A part takes milliseconds and megabytes, and serves all questions.
    pub fn prepare(&self) -> impl Iterator<Item = Prepared> {
        self.table.prepare()
    }

    /// Keeps nothing for later questions, and is quicker for that. `None` if one is for another basis.
    pub fn answer_slots(&self, slots: &[&Slot]) -> Option<Answers> {
        self.table.answer(slots).ok()
    }

    /// What every voucher for this run covers, given the shared half of its answers.
    pub fn statement(&self, shared: &[u8]) -> Statement {
        Statement::of(self.basis.layout, self.span.first, &self.head, shared)
    }

    /// The shared half, and the own halves back to back, as any honest replica has them. `None` if the question
    /// is for another basis.
    pub fn answer(&self, question: &Question) -> Option<(Bytes, Bytes)> {
        let answers = self.answer_slots(&Vec::from_iter(question.slots()))?;
        Some((answers.shared.into(), answers.own.concat().into()))
    }
}

/// Each channel's column, and then 1 if it is absent.
pub(super) fn rows(page: &Page, basis: &Basis) -> Option<Vec<u8>> {
    let places = page.places.as_ref()?;
    if usize::from(page.column_bytes) + 1 != basis.row_bytes {
        return None;
    }
    let mut rows = Vec::with_capacity(usize::from(basis.channels) * basis.row_bytes);
    for (channel, column) in page.columns().enumerate() {
        rows.extend_from_slice(column);
        rows.push(places.is_absent(channel).into());
    }
    Some(rows)
}
