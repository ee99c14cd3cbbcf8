//! One round of a shard's pages, verified, and the run of them that a follower holds.

use bytes::Bytes;
use lantern_protocol::{CertifiedPage, Directories, Hash, Round, Shard};

/// A page of each of the shard's buckets, all of one number and round, each certified.
pub(super) struct Verified {
    pub number: u64,
    pub round: Round,
    pub pages: Vec<Bytes>,
    previous: Vec<Hash>,
    heads: Vec<Hash>,
}

/// The ends of a run of pages that chain to each other.
pub(super) struct Span {
    pub first: u64,
    pub next: u64,
    /// Of the newest page.
    pub round: Round,
    /// Of any page, which is later if the shard's clocks were ahead.
    latest: Round,
    before_first: Vec<Hash>,
    heads: Vec<Hash>,
}

impl Verified {
    pub fn new(directories: &Directories, shard: Shard, pages: Vec<Bytes>) -> Option<Self> {
        let header = CertifiedPage::decode(pages.first()?.clone())
            .ok()?
            .page
            .header;
        let directory = directories
            .named_in(shard, header.directory, header.round)
            .ok()?;
        let buckets = directory.settings.buckets_of(shard);
        if buckets.len() != pages.len()
            || directories.is_void(shard, header.number, header.directory)
        {
            return None;
        }
        let decode = |(bucket, bytes): (_, &Bytes)| {
            CertifiedPage::decode(bytes.clone()).ok().filter(|it| {
                let own = it.page.header;
                (own.bucket, own.number, own.round) == (bucket, header.number, header.round)
            })
        };
        let decoded: Vec<_> = buckets.zip(&pages).map(decode).collect::<Option<_>>()?;
        let heads = CertifiedPage::verify_all(&decoded, directory).ok()?;
        let previous = decoded.iter().map(|it| it.page.header.previous).collect();
        Some(Self {
            number: header.number.0,
            round: header.round,
            pages,
            previous,
            heads,
        })
    }
}

impl Span {
    pub fn of(only: &Verified) -> Self {
        Self {
            first: only.number,
            next: only.number.saturating_add(1),
            round: only.round,
            latest: only.round,
            before_first: only.previous.clone(),
            heads: only.heads.clone(),
        }
    }

    /// Takes the pages if they chain to either end.
    pub fn extend(&mut self, pages: &Verified) -> bool {
        if pages.number == self.next && pages.previous == self.heads {
            self.latest = self.latest.max(pages.round);
            (self.next, self.round) = (self.next.saturating_add(1), pages.round);
            self.heads.clone_from(&pages.heads);
        } else if Some(pages.number) == self.first.checked_sub(1)
            && pages.heads == self.before_first
        {
            (self.first, self.latest) = (pages.number, self.latest.max(pages.round));
            self.before_first.clone_from(&pages.previous);
        } else {
            return false;
        }
        true
    }

    /// Whether a majority has certified both these pages and the span's, which cannot both be right.
    pub fn contradicts(&self, pages: &Verified) -> bool {
        (self.first..self.next).contains(&pages.number) && pages.round > self.latest
            || pages.number == self.next && pages.previous != self.heads
            || pages.number.saturating_add(1) == self.next && pages.heads != self.heads
    }
}
