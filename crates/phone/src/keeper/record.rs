//! How far a phone has read, in this run and in all.

use bytes::Bytes;
use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use super::erasure::Erasure;
use super::handed::Handed;
use super::owed::Owed;
use super::short_runs::Headway;
use super::time::{CLOCK_TOLERANCE_MS, Heard};
use super::told::Told;
use super::unsearched::Unsearched;
use super::window::Preview;
use crate::chain::Cursor;
use crate::clock::{Moment, Zone};
use crate::reader::audits::Audits;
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
    pub headway: Headway,
    pub gap: Option<Gap>,
    /// The reader that has been asked for begins past the cursor, so another must follow it.
    pub is_asked_too_late: bool,
    /// Whether the next reader must not show where the keeper stood.
    pub hides_place: bool,
    /// What the reader began with.
    pub choices: Choices,
    pub heard: Moment,
    /// The least lead of uptime over the time of the cursor's page, and the uptime then.
    pub gained: Option<(i64, u64)>,
    pub time: Heard,
    /// One past the highest page that has come, and its time.
    pub furthest: Option<(PageNumber, u64)>,
    /// After a crash, the app may have been told of pages before this one and this moment.
    pub told_until: Option<(PageNumber, Moment)>,
    pub told: Told,
}

impl Run {
    pub fn is_between_readers(&self) -> bool {
        matches!(self.gap, Some(Gap::Found | Gap::Asked))
    }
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
    /// The app has been told of no page from this one on. This and the rest have rows of their own.
    #[serde(skip)]
    pub told_before: PageNumber,
    #[serde(skip)]
    pub unsearched: Option<Unsearched>,
    #[serde(skip)]
    pub erasure: Erasure,
    /// The record format of a version that could not be read, or else 0.
    #[serde(skip)]
    pub needed_format: u8,
    /// It is 1 after a run that ended in its backlog, and 2 if the next did not move the stored cursor either.
    #[serde(skip)]
    pub stuck_runs: u8,
    #[serde(skip)]
    pub owed: Owed,
    #[serde(skip)]
    pub handed: Handed,
    /// The earliest that the phone can have been set up, by a server that answered it in that boot.
    #[serde(skip)]
    pub created_by_relays_ms: Option<u64>,
    /// As the reader last reported them.
    #[serde(skip)]
    pub audits: Audits,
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

impl Progress {
    /// Unless it is further back already. `time_ms` is that of the page before `to`.
    pub(super) fn go_back(&mut self, to: Cursor, time_ms: u64) {
        if self.cursor.is_some_and(|it| it.next >= to.next) {
            (self.cursor, self.last_page) = (Some(to), None);
        }
        self.as_of_ms = self.as_of_ms.min(Some(time_ms));
    }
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

    /// The earliest and the latest that the phone was set up, by its clock and by the federation's.
    pub(super) fn born_ms(&self) -> [u64; 2] {
        let created = self.created;
        let corrected_ms = self.time.map_or(created.wall_ms, |(then_ms, then)| {
            let by_wall_ms = then.wall_ms.saturating_sub(created.wall_ms);
            then_ms.saturating_sub(then.since(created).unwrap_or(by_wall_ms))
        });
        let earliest_ms = created
            .wall_ms
            .min(corrected_ms)
            .saturating_sub(CLOCK_TOLERANCE_MS);
        [earliest_ms, created.wall_ms.max(corrected_ms)]
    }
}
