//! Certificate and chain checks. A cursor moves only across a verified page that extends it.

mod channels;
mod encrypted;
mod page;

use std::ops::RangeInclusive;

use lantern_notification::{Era, LOOKBACK_PAGES};
use lantern_protocol::{
    Bucket, Directories, DirectoryError, Hash, Header, PageNumber, Round, Shard, SignedDirectory,
};
use serde::{Deserialize, Serialize};

use crate::error::Trouble;
pub(crate) use encrypted::{Answer, Unread};
pub use page::VerifiedPage;
pub(crate) use page::{Followed, WeakPage};

const REREAD_STEP_PAGES: u64 = 2048;

#[derive(Debug)]
struct Checked<T> {
    page: T,
    link: Link,
    directory: SignedDirectory,
    era: Era,
}

/// The verified part of a page that places it in its bucket's chain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Link {
    #[serde(with = "StoredHeader")]
    pub header: Header,
    pub head: Hash,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Header")]
struct StoredHeader {
    bucket: Bucket,
    number: PageNumber,
    round: Round,
    directory: u32,
    previous: Hash,
}

/// Every page from the phone's first up to `next` has been verified and chained.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub next: PageNumber,
    /// The head of the page before `next`, unless the phone starts here.
    pub previous: Option<Hash>,
    /// The page at `next` is from this round or a later one, unless the shard's clocks were ahead. Without
    /// this, relays that have been retired could go on under a round in which they still served.
    pub round: Round,
}

fn shard_of(directories: &Directories, page: &Header) -> Result<Shard, Trouble> {
    (directories.latest().settings.shard_of(page.bucket)).ok_or(Trouble::WrongPage)
}

fn named_by(directories: &Directories, page: &Header) -> Result<(SignedDirectory, Era), Trouble> {
    let shard = shard_of(directories, page)?;
    let directory = directories.named_in(shard, page.directory, page.round)?;
    match directories.is_void(shard, page.number, page.directory) {
        true => Err(Trouble::Void),
        false => Ok((
            directory.clone(),
            Era::of(directories, page.directory, shard),
        )),
    }
}

pub(crate) fn versions_before(
    directories: &Directories,
    version: u32,
) -> Result<Directories, DirectoryError> {
    let earlier = directories.iter().take_while(|it| it.version < version);
    Directories::from_versions(earlier.cloned().map(Ok))
}

impl<T> Checked<T> {
    fn time_ms(&self) -> u64 {
        self.directory
            .settings
            .round_start_ms(self.link.header.round)
    }
}

impl Cursor {
    /// The earliest point to which one of these versions takes the bucket back.
    pub fn repaired(
        directories: &Directories,
        bucket: Bucket,
        versions: RangeInclusive<u32>,
    ) -> Option<Self> {
        let settings = &directories.latest().settings;
        let shard = settings.shard_of(bucket)?;
        let repairs = directories
            .repairs(shard)
            .filter(|(by, _)| versions.contains(&by.version));
        let (_, repair) = repairs.min_by_key(|(_, repair)| repair.page)?;
        let place = settings.buckets_of(shard).position(|each| each == bucket)?;
        Some(Self {
            next: repair.page,
            previous: repair.heads.get(place).copied(),
            round: repair.last_round.map_or(Round(0), Round::next),
        })
    }

    pub fn starting_at(next: PageNumber) -> Self {
        Self {
            next,
            previous: None,
            round: Round(0),
        }
    }

    /// For reading `page` again, with its look-back. A replica learns only roughly which it is.
    pub fn well_before(page: PageNumber) -> Self {
        let step = page.0.saturating_sub(LOOKBACK_PAGES) / REREAD_STEP_PAGES;
        Self::starting_at(PageNumber(step * REREAD_STEP_PAGES))
    }

    pub fn after(link: &Link) -> Self {
        Self {
            next: link.header.number.next(),
            previous: Some(link.head),
            round: link.header.round.next(),
        }
    }

    pub fn advance(&mut self, link: &Link, directories: &Directories) -> Result<(), Trouble> {
        if link.header.number != self.next {
            return Err(Trouble::WrongPage);
        }
        if self
            .previous
            .is_some_and(|head| head != link.header.previous)
        {
            return Err(Trouble::Forked);
        }
        let shard = shard_of(directories, &link.header)?;
        let mut repairs = directories.repairs(shard);
        let last = Round(self.round.0.saturating_sub(1));
        let goes_back = (directories.latest().settings).may_go_back(last, link.header.round)
            && directories
                .named_in(shard, link.header.directory, self.round)
                .is_ok();
        if link.header.round < self.round
            && !goes_back
            && !repairs.any(|(_, it)| it.page == self.next)
        {
            return Err(Trouble::WrongPage);
        }
        *self = Self::after(link);
        Ok(())
    }
}
