//! All that passes between the reader and the keeper.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use lantern_protocol::{Bucket, Directories, PageNumber, SignedDirectory};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::chain::{Cursor, Followed, VerifiedPage};
use crate::consent::{Consent, Spent};
use crate::error::Trouble;
use crate::reader::audits::Audits;
use crate::transport::Source;

/// What a run starts from. None of it depends on what the phone has found.
#[derive(Serialize, Deserialize)]
pub(crate) struct Start {
    #[serde(serialize_with = "write_files", deserialize_with = "read_files")]
    pub directories: Directories,
    /// The first of them that no relay has been seen to have.
    pub unconfirmed: Option<u32>,
    pub bucket: Bucket,
    pub choices: Choices,
    pub audits: Audits,
    pub cursor: Option<Cursor>,
    /// The pages that whole reads fetch again after an upgrade, as far as the cursor has passed them.
    pub unsearched: Option<Range<u64>>,
    /// How far the keeper has the pages before the cursor, in which a record's text may lie.
    pub held_to: Option<PageNumber>,
    /// The page at the cursor is the phone's first, unless it is later than this.
    pub since_ms: Option<u64>,
    /// Whether it takes over from another reader of the same run.
    pub takes_over: bool,
    /// Whether it must start well before the cursor, which would show how far the keeper had got.
    pub goes_back: bool,
    pub backlog_order: BacklogOrder,
    /// The earliest that the federation's time can be, if pages have shown it since the phone was last restarted, and else 0.
    pub known_ms: u64,
    /// Whether pages have borne its wall clock out since it was last restarted.
    pub trusts_clock: bool,
    /// How long ago the phone was set up, as far as its clocks can tell.
    pub age_ms: RangeInclusive<u64>,
    /// When that was, by its wall clock.
    pub created_ms: u64,
    /// When the phone had that age. A reader that replaces another begins later.
    pub aged_ms: u64,
    /// No earlier page can be opened with the phone's keys. `None` if it has joined nobody.
    pub first_day_ms: Option<u64>,
}

/// The shorter her runs have been, the sooner one reads from the cursor.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum BacklogOrder {
    /// As suits the replicas. The cursor may then move only at the very end.
    Any,
    /// The last few minutes, and then from the cursor.
    RecentFirst,
    OldestFirst,
}

/// Only the member's own acts change these, and a new reader then takes over. The reader adds to what is spent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Choices {
    /// One slot each, whether she is listed, blocked or neither.
    pub followed: Vec<Followed>,
    pub consent: Consent,
}

/// What the reader tells the keeper, in order.
pub(crate) enum Report {
    /// Where a new phone starts, or one whose branch of a fork was given up, and the time from which it must read.
    /// It comes again if that page proves to be too late.
    Placed(PageNumber, u64),
    /// The time, as certified pages bear it out.
    Time {
        federation_ms: u64,
    },
    /// The time by the first source that has dated an answer, on its word alone.
    Dated {
        source_ms: u64,
    },
    /// Her front has called for her question, or has had more of it.
    Uploading,
    /// The next pages in order. A run may begin with some from before the cursor.
    Pages(Vec<VerifiedPage>),
    /// The newest pages, while there is still a backlog before them.
    Preview(Vec<VerifiedPage>),
    /// The next of [`Start::unsearched`] that is not pruned.
    Searched(VerifiedPage),
    /// Those of them that are.
    SearchSkipped(Range<u64>),
    SearchEnded,
    /// Pages from the cursor on that are past the federation's retention, and the time of the next.
    Pruned(Range<u64>, u64),
    /// The pages from the cursor up to this one wait for the member's word. The last names this version.
    Declined(Cursor, u32),
    /// A new page waits for her word. It names this version, which by the plan has ended or never began.
    Unplanned(u32),
    /// A certified page that does not extend the cursor.
    Contradiction(VerifiedPage),
    /// For the first time in this run, the cursor has reached a source's newest page, and it is recent.
    Level,
    /// The keeper was too far behind, so reports are missing here.
    Dropped,
    /// What follows is from the reader that has gone back for them.
    WentBack,
    Directory(SignedDirectory),
    /// A relay has the same versions as the phone, up to this one.
    Confirmed(u32),
    /// More relays than may be faulty have this in the place of one of the phone's.
    Rival(SignedDirectory),
    /// The federation has signed the next version in this record format, which this release does not know.
    LaterFormat(u8),
    /// Light pages are being read whole, and this is what that has taken.
    Spent(Spent),
    /// All that the next run must know of them.
    Audits(Audits),
    /// An audit has failed, so the pages from this one on, which is of that time, come again.
    ReadAgain(PageNumber, u64),
    Left(Source, Trouble),
}

impl Choices {
    /// Whether these differ only by further organizers.
    pub fn adds_to(&self, earlier: &Self) -> bool {
        let mut consent = earlier.consent;
        consent.spent = self.consent.spent;
        self.consent.following(0) == consent.following(0)
            && self.followed.len() > earlier.followed.len()
            && earlier.followed.iter().all(|it| self.followed.contains(it))
    }
}

impl Report {
    pub fn has_pages(&self) -> bool {
        matches!(self, Self::Pages(_) | Self::Preview(_))
    }

    /// The time of the newest page that it brings.
    pub fn newest_ms(&self, from: Option<PageNumber>) -> Option<u64> {
        match self {
            Self::Pages(pages) | Self::Preview(pages) => pages
                .last()
                .filter(|it| Some(it.header().number) >= from)
                .map(VerifiedPage::time_ms),
            _ => None,
        }
    }
}

fn write_files<S: Serializer>(directories: &Directories, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(directories.stored())
}

fn read_files<'de, D: Deserializer<'de>>(from: D) -> Result<Directories, D::Error> {
    Directories::restore(Vec::<Bytes>::deserialize(from)?, true).map_err(serde::de::Error::custom)
}
