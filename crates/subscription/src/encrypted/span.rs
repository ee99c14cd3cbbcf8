//! What a phone is told of the pages that an encrypted answer is for.

use std::ops::Range;

use lantern_encrypted_read::PART_BYTES;
use lantern_protocol::{
    BodyHash, Bucket, Certificate, Directory, Hash, Header, LayoutId, PageNumber, Round,
};

use crate::frames::MAX_RUN_PAGES;

/// Consecutive pages that name one version of the directory. Nothing in it is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub bucket: Bucket,
    pub first: PageNumber,
    pub directory: u32,
    /// The head of the page before the first.
    pub previous: Hash,
    pub pages: Vec<(Round, BodyHash)>,
    /// The last page's. Its head covers the others.
    pub certificate: Certificate,
}

/// The headers and heads of a span that a majority of its replicas has signed. Following the chain is the
/// reader's job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified {
    pub(super) layout: LayoutId,
    /// In one page.
    pub(super) row_bytes: usize,
    /// At least one.
    pub(super) pages: Vec<(Header, Hash)>,
}

impl Span {
    pub fn numbers(&self) -> Range<u64> {
        self.first.0..self.first.0.saturating_add(self.pages.len() as u64)
    }

    /// `directory` is the version that it names.
    pub fn verify(&self, directory: &Directory) -> Option<Certified> {
        let pages = self.chain(directory)?;
        let shard = pages[0].0.shard(directory)?;
        self.certificate
            .verify(directory, shard, &pages.last()?.1)
            .ok()?;
        Some(Certified {
            layout: directory.layout_id()?,
            row_bytes: lantern_protocol::answer::row_bytes(&directory.settings),
            pages,
        })
    }

    /// Each page's header and head. `None` for no pages, for too many, or for any that is not of `directory`.
    pub(super) fn chain(&self, directory: &Directory) -> Option<Vec<(Header, Hash)>> {
        let mut previous = self.previous;
        let page = |(nth, (round, body)): (u64, &(Round, BodyHash))| {
            let header = Header {
                bucket: self.bucket,
                number: PageNumber(self.first.0.checked_add(nth)?),
                round: *round,
                directory: self.directory,
                previous,
            };
            header.shard(directory)?;
            previous = header.placed_head(directory, directory.settings.pace.into(), body);
            Some((header, previous))
        };
        let is_a_run = (1..=MAX_RUN_PAGES).contains(&self.pages.len());
        is_a_run.then(|| (0..).zip(&self.pages).map(page).collect())?
    }
}

impl Certified {
    /// Each page's header and head, oldest first.
    pub fn pages(&self) -> &[(Header, Hash)] {
        &self.pages
    }

    /// The last page's.
    pub fn head(&self) -> Hash {
        self.pages[self.pages.len() - 1].1
    }

    /// An answer for them has so many, and each is computed from its own piece of the rows.
    pub fn parts(&self) -> usize {
        self.run_row_bytes().div_ceil(PART_BYTES)
    }

    /// A channel's bytes in all the pages.
    pub(super) fn run_row_bytes(&self) -> usize {
        self.pages.len() * self.row_bytes
    }
}
