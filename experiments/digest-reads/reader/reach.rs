//! The pages that a query covers, and how far they can be trusted.

use std::collections::HashSet;

use lantern_notification::Starts;
use lantern_protocol::PageNumber;

use crate::chain::{ChainedDigest, ColumnId};
use crate::options::BARE_PAGES;

/// The most fetches, one after another, that an alert takes: its record, its head and its tails.
pub(super) const STEPS: usize = 3;

/// One track's latest digests. Each is certified, or two replicas have vouched for it.
#[derive(Default)]
pub(super) struct Reach {
    /// Consecutive.
    pub digests: Vec<ChainedDigest>,
    /// How many of them, from the end, have no certificate yet.
    bare_pages: usize,
    /// Pages since this visit's last certificate, counting a tick without any as one.
    since_check: Option<u64>,
    /// The pages that the latest ticks brought, the last first.
    latest: [usize; STEPS - 1],
    /// Ticks that are to follow at once.
    pub owed_ticks: usize,
}

/// The columns of consecutive pages, numbered as a query has them.
pub(super) struct Span<'a> {
    pages: &'a [ChainedDigest],
    pub columns: Vec<ColumnId>,
}

impl Reach {
    /// A new source must show that it is on the phone's branch. The last may have cost a tick or two.
    pub fn begin_visit(&mut self) {
        self.since_check = None;
        self.owed_ticks = if self.digests.is_empty() { 0 } else { STEPS };
    }

    pub fn first(&self) -> Option<u64> {
        self.digests.first().map(|digest| digest.number().0)
    }

    pub fn forget_before(&mut self, page: u64) {
        self.digests.retain(|digest| digest.number().0 >= page);
        self.bare_pages = self.bare_pages.min(self.digests.len());
    }

    /// The most pages that this tick or one of the latest brought, whose alerts may be half fetched.
    pub fn most_pages(&self, new: usize) -> u64 {
        self.latest.into_iter().fold(new, usize::max) as u64
    }

    /// Whether a certificate is due, or would be after so many more pages without.
    pub fn needs_check(&self, more_pages: usize) -> bool {
        let bare_pages = |since: u64| since.max(self.bare_pages as u64) + more_pages as u64;
        (self.since_check).is_none_or(|since| bare_pages(since) >= BARE_PAGES)
    }

    /// `digests` are those held and then `new` more.
    pub fn advance(&mut self, digests: Vec<ChainedDigest>, new: usize, back_pages: usize) {
        match digests.last().is_some_and(ChainedDigest::is_certified) {
            true => (self.bare_pages, self.since_check) = (0, Some(0)),
            false => {
                self.bare_pages += new;
                self.since_check = self.since_check.map(|since| since + new.max(1) as u64);
            }
        }
        self.latest.rotate_right(1);
        self.latest[0] = new;
        let kept = back_pages + self.latest.iter().sum::<usize>();
        self.digests = digests;
        self.digests
            .drain(..self.digests.len().saturating_sub(kept));
    }

    /// Two replicas that lie together can vouch for pages that were never certified.
    pub fn drop_bare_pages(&mut self) {
        let bare_pages = std::mem::take(&mut self.bare_pages);
        self.digests.truncate(self.digests.len() - bare_pages);
    }
}

impl<'a> Span<'a> {
    /// `None` if there is no column.
    pub fn new(pages: &'a [ChainedDigest]) -> Option<Self> {
        let columns: Vec<_> = pages.iter().flat_map(ChainedDigest::columns).collect();
        (!columns.is_empty()).then_some(Self { pages, columns })
    }

    pub fn first(&self) -> PageNumber {
        self.pages[0].number()
    }

    pub fn last(&self) -> &'a ChainedDigest {
        &self.pages[self.pages.len() - 1]
    }

    /// The columns, from page `from` on, whose nonce an earlier one has. An honest column does only by chance.
    pub fn repeats(&self, from: PageNumber) -> Vec<usize> {
        let mut nonces = HashSet::with_capacity(self.columns.len());
        let repeats = self.columns.iter().enumerate().filter(|(_, id)| {
            !nonces.insert(Starts::nonce(self.page(id).digest().start(id.index))) && id.page >= from
        });
        repeats.map(|(place, _)| place).collect()
    }

    pub fn page_count(&self) -> u16 {
        self.pages.len() as u16
    }

    pub fn block_bytes(&self) -> usize {
        let blocks = self.pages.iter().map(|page| page.digest().block_bytes());
        blocks.max().unwrap_or(0)
    }

    /// `None` unless `blocks` are exactly those of the `chosen` columns.
    pub fn open(&self, chosen: &[usize], blocks: &[u8]) -> Option<Vec<(ColumnId, Vec<u8>)>> {
        let block_bytes = self.block_bytes();
        if blocks.len() != chosen.len() * block_bytes {
            return None;
        }
        let open = |(place, block): (&usize, &[u8])| {
            let id = self.columns[*place];
            Some((id, self.page(&id).digest().open(id.index, block)?))
        };
        chosen
            .iter()
            .zip(blocks.chunks(block_bytes))
            .map(open)
            .collect()
    }

    fn page(&self, id: &ColumnId) -> &ChainedDigest {
        &self.pages[(id.page.0 - self.first().0) as usize]
    }
}
