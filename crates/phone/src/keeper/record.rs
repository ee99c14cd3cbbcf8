//! How far a phone has read, in this run and in all.

use std::collections::BTreeSet;

use bytes::Bytes;
use lantern_protocol::{OrganizerId, PageNumber};
use serde::{Deserialize, Serialize};

use super::erasure::Erasure;
use super::owed::Owed;
use super::pace::Pace;
use super::unsearched::Unsearched;
use super::window::Preview;
use crate::chain::Cursor;
use crate::clock::{Moment, Zone};
use crate::report::Choices;

/// What lasts for one run and is never stored.
#[derive(Default)]
pub(super) struct Run {
    pub is_on: bool,
    /// The newest pages, while the cursor is far behind them. They come again in order.
    pub preview: Preview,
    /// For quiet hours.
    pub zone: Zone,
    pub level: bool,
    pub has_moved: bool,
    pub gap: Option<Gap>,
    /// Whether the next reader must not show where the keeper stood.
    pub hides_place: bool,
    /// What the reader began with.
    pub choices: Choices,
    pub heard: Moment,
    /// The least lead of uptime over the time of the cursor's page, and the uptime then.
    pub gained: Option<(i64, u64)>,
    /// Whether the reader has told it the time.
    pub has_time: bool,
    /// The time by a source's clock at that moment.
    pub dated: Option<(u64, Moment)>,
    /// The time of the newest page that has come, in order or not.
    pub newest_ms: Option<u64>,
    /// One past the highest page that has come, and its time.
    pub furthest: Option<(PageNumber, u64)>,
    /// After a crash, the app may have been told of pages before this one and this moment.
    pub told_until: Option<(PageNumber, Moment)>,
    /// The versions of the directory, in force and latest, by which `revoked` are so.
    pub versions: (u32, u32),
    pub revoked: Vec<OrganizerId>,
    /// Whether this run has told the app of those.
    pub told_revoked: bool,
    /// Those whose alerts the app has been told that it cannot open.
    pub unreadable: Vec<OrganizerId>,
    /// Those whose computers the app has been told are off.
    pub off: BTreeSet<OrganizerId>,
    /// What the app was last asked about.
    pub asked: Option<Pace>,
    /// The app has been told that the storage fails.
    pub told_unstored: bool,
}

/// How far a run has got in replacing a reader whose reports were dropped, or that lacks a choice of hers.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gap {
    Found,
    /// A new reader has been asked for. Until it begins, nothing that comes follows the cursor.
    Asked,
    /// It has yet to bring the page at the cursor.
    Closing,
}

/// What the phone has noted about its reading.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub created: Moment,
    /// Where the next run starts. It moves only at points that replicas could work out themselves,
    /// or a restart after a crash would show them where the last alert was.
    pub checkpoint: Progress,
    /// A run has begun, and may have passed pages after the checkpoint.
    pub may_be_ahead: bool,
    /// The federation's time at that moment.
    pub time: Option<(u64, Moment)>,
    pub pruned_pages: u64,
    /// The first page that has to be read again, because reports were dropped, or release 0.5.0 left columns unfetched.
    pub overflow: Option<PageNumber>,
    /// How long the last run went between reads on purpose.
    pub pause_ms: u64,
    /// How often a damaged copy of the storage was written anew from the other.
    pub repairs: u32,
    /// Both copies were damaged in the same place, so alerts from earlier days may be gone.
    pub damaged: bool,
    /// The app has been told of no page from this one on. It has a row of its own.
    #[serde(skip)]
    pub told_before: PageNumber,
    /// So has this.
    #[serde(skip)]
    pub unsearched: Option<Unsearched>,
    /// And this.
    #[serde(skip)]
    pub erasure: Erasure,
    /// And the record format of a version that could not be read, or else 0.
    #[serde(skip)]
    pub needed_format: u8,
    /// And how many runs have lately ended with pages ahead of a cursor that had not moved.
    #[serde(skip)]
    pub stuck_runs: u8,
    /// And this.
    #[serde(skip)]
    pub owed: Owed,
    /// And the first version of the directory that no relay has been seen to have.
    #[serde(skip)]
    pub unconfirmed: Option<u32>,
    /// And whether relays have another in the place of one that cannot give way, since it changed a key.
    #[serde(skip)]
    pub is_disputed: bool,
    /// And the earliest that the phone can have been set up, by the relays to which it posted in that boot.
    #[serde(skip)]
    pub created_by_relays_ms: Option<u64>,
}

/// The part of the state that changes with every page.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// `None` until the phone has seen a first page.
    pub cursor: Option<Cursor>,
    /// The time of the newest page up to which nothing is missing.
    pub as_of_ms: Option<u64>,
    /// When that last changed.
    pub moved: Moment,
    /// The newest version of the directory whose repairs the cursor has followed.
    pub repaired: u32,
    /// The last page that was read whole, which is half the evidence of a fork.
    pub last_page: Option<Bytes>,
}

/// What a status needs of a run's [`Progress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RunStatus {
    pub next_page: u64,
    pub as_of_ms: u64,
    /// When that last changed.
    pub moved_uptime_ms: u64,
}

impl Record {
    pub fn new(cursor: Option<Cursor>, created: Moment) -> Self {
        let checkpoint = Progress {
            cursor,
            ..Progress::default()
        };
        Self {
            created,
            checkpoint,
            ..Self::default()
        }
    }
}
