//! What passes between the halves, as bytes. Both ends are of one build, so this is no format.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{PageNumber, SignedDirectory};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::chain::{Cursor, VerifiedPage};
use crate::consent::Spent;
use crate::error::Trouble;
use crate::keeper::State;
use crate::report::Report;

/// A [`Report`] with one page at most.
#[derive(Serialize, Deserialize)]
pub(super) enum Sent {
    Placed(PageNumber, u64),
    Time(u64),
    Dated(u64),
    Page(Bytes),
    Preview(Bytes),
    Searched(Bytes),
    SearchSkipped(Range<u64>),
    SearchEnded,
    Pruned(Range<u64>, u64),
    Declined(Cursor, u32),
    Unplanned(u32),
    Contradiction(Bytes),
    Level,
    Spent(Spent),
    Dropped,
    WentBack,
    Directory(Bytes),
    Confirmed(u32),
    Rival(Bytes),
    LaterFormat(u8),
}

impl Sent {
    pub fn of(report: Report) -> Vec<Self> {
        let each = |pages: Vec<VerifiedPage>, sent: fn(Bytes) -> Self| {
            Vec::from_iter(pages.iter().map(|page| sent(page.encoded())))
        };
        vec![match report {
            Report::Pages(pages) => return each(pages, Self::Page),
            Report::Preview(pages) => return each(pages, Self::Preview),
            Report::Left(..) => return Vec::new(),
            Report::Placed(first, since_ms) => Self::Placed(first, since_ms),
            Report::Declined(until, version) => Self::Declined(until, version),
            Report::Time { federation_ms } => Self::Time(federation_ms),
            Report::Dated { source_ms } => Self::Dated(source_ms),
            Report::Searched(page) => Self::Searched(page.encoded()),
            Report::SearchSkipped(pages) => Self::SearchSkipped(pages),
            Report::SearchEnded => Self::SearchEnded,
            Report::Pruned(pages, next_ms) => Self::Pruned(pages, next_ms),
            Report::Contradiction(page) => Self::Contradiction(page.encoded()),
            Report::LaterFormat(format) => Self::LaterFormat(format),
            Report::Unplanned(version) => Self::Unplanned(version),
            Report::Confirmed(version) => Self::Confirmed(version),
            Report::Rival(directory) => Self::Rival(directory.file()),
            Report::Spent(spent) => Self::Spent(spent),
            Report::Level => Self::Level,
            Report::Dropped => Self::Dropped,
            Report::WentBack => Self::WentBack,
            Report::Directory(directory) => Self::Directory(directory.file()),
        }]
    }

    pub fn into_report(self, state: &State) -> Result<Report, Trouble> {
        let page = |bytes: Bytes| {
            VerifiedPage::decode_own(&state.directories, state.bucket(), &mut &bytes[..])
        };
        Ok(match self {
            Self::Placed(first, since_ms) => Report::Placed(first, since_ms),
            Self::Declined(until, version) => Report::Declined(until, version),
            Self::Time(federation_ms) => Report::Time { federation_ms },
            Self::Dated(source_ms) => Report::Dated { source_ms },
            Self::Page(bytes) => Report::Pages(vec![page(bytes)?]),
            Self::Preview(bytes) => Report::Preview(vec![page(bytes)?]),
            Self::Searched(bytes) => Report::Searched(page(bytes)?),
            Self::SearchSkipped(pages) => Report::SearchSkipped(pages),
            Self::SearchEnded => Report::SearchEnded,
            Self::Pruned(pages, next_ms) => Report::Pruned(pages, next_ms),
            Self::Contradiction(bytes) => Report::Contradiction(page(bytes)?),
            Self::LaterFormat(format) => Report::LaterFormat(format),
            Self::Unplanned(version) => Report::Unplanned(version),
            Self::Confirmed(version) => Report::Confirmed(version),
            Self::Rival(file) => Report::Rival(SignedDirectory::parse_for_phone(file)?),
            Self::Spent(spent) => Report::Spent(spent),
            Self::Level => Report::Level,
            Self::Dropped => Report::Dropped,
            Self::WentBack => Report::WentBack,
            Self::Directory(file) => Report::Directory(SignedDirectory::parse_for_phone(file)?),
        })
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("what is sent has a known length")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the other half wrote it")
}
