//! Single pages that are fetched only for their certified headers, which show what the log did.
//!
//! They come whole at either pace, since that trusts nobody and shows no channel. A search halves
//! its range with each, so it takes about twenty at most.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::Header;

use super::batch::Batch;
use super::pull::{Pull, Sink};
use super::reading::Reading;
use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::transport::Source;

#[derive(Default)]
pub(super) struct Survey {
    pull: Pull,
    found: Found,
}

#[derive(Default)]
struct Found {
    headers: BTreeMap<u64, (Source, Header)>,
    asked: u64,
    /// It came in place of a page that is said to be pruned.
    oldest: Option<u64>,
    batch: Batch,
}

impl Survey {
    /// Takes what has come. A failure names its source.
    pub async fn listen(&mut self, reading: &mut Reading) -> Result<(), (Source, Trouble)> {
        self.pull.read(reading, &mut self.found).await
    }

    pub fn is_idle(&self) -> bool {
        self.pull.is_idle()
    }

    pub fn ask(&mut self, reading: &mut Reading, page: u64) {
        if self.is_idle() && self.found.batch.has_room(reading) {
            self.found.asked = page;
            self.pull.ask_replica(reading, page..page + 1);
        }
    }

    /// Puts a source's word about a page to the test.
    pub fn of(reading: &mut Reading, source: Source, page: u64) -> Self {
        let mut survey = Self::default();
        survey.found.asked = page;
        survey
            .pull
            .ask_of(reading, source, page..page.saturating_add(1));
        survey
    }

    pub fn hang_up(&mut self) {
        self.pull.hang_up();
    }

    pub fn get(&self, page: u64) -> Option<(Source, Header)> {
        self.found.headers.get(&page).copied()
    }

    /// In order.
    pub fn from(&self, page: u64) -> impl DoubleEndedIterator<Item = Header> {
        self.found.headers.range(page..).map(|(_, it)| it.1)
    }

    /// The oldest page that a source says it holds, if it has said so since the last call.
    pub fn take_claimed_edge(&mut self) -> Option<(u64, Source)> {
        let page = self.found.oldest.take()?;
        Some((page, self.get(page)?.0))
    }
}

impl Sink for Found {
    const TAKES_ANY_PACE: bool = true;

    fn batch(&mut self) -> &mut Batch {
        &mut self.batch
    }

    fn edge(&self, first: u64) -> Option<Range<u64>> {
        (first > self.asked).then(|| first..first.saturating_add(1))
    }

    fn skip_to(&mut self, _: &mut Reading, oldest: &Header) -> Result<(), Trouble> {
        self.oldest = Some(oldest.number.0);
        Ok(())
    }

    fn add(&mut self, _: &mut Reading, source: Source, page: VerifiedPage) -> Result<(), Trouble> {
        (self.headers).insert(page.header().number.0, (source, *page.header()));
        Ok(())
    }
}
