//! How far apart an organizer's columns land in a channel.

use lantern_protocol::Share;
use lantern_protocol::feed::SPAN_PAGES;

use crate::Layout;
use crate::columns::LOOKBACK_PAGES;
use crate::stream::shape::{MAX_COLUMNS, Shape};

/// A quarter of the look-back is left for lost turns, and for alerts that cut in.
const RUN_PAGES: u64 = LOOKBACK_PAGES * 3 / 4;
/// A list is cut to stay within [`SPAN_PAGES`] if its text and proof take one part in so many of each run, or less.
const REPEAT_DIVISOR: usize = 4;

/// It decides where lists and texts are cut, and never what counts as saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spacing {
    /// So many of her columns lie well within a reader's look-back.
    reach: usize,
    /// And so many within the pages that a returning phone gets first.
    near: usize,
}

impl Spacing {
    /// As if all her columns landed in one page.
    pub const NONE: Self = Self {
        reach: MAX_COLUMNS,
        near: MAX_COLUMNS,
    };

    pub fn of(share: Share) -> Self {
        let within = |pages| {
            let fits = |later: &usize| share.rounds(*later as u64) <= pages;
            1 + (1..MAX_COLUMNS).take_while(fits).count()
        };
        Self {
            reach: within(RUN_PAGES),
            near: within(SPAN_PAGES),
        }
    }

    /// For subscribers, whose whole backlog comes as fast as its newest pages.
    pub fn without_lead_ins(self) -> Self {
        Self {
            near: self.reach,
            ..self
        }
    }

    /// The most columns of a run, up to the end of its proof. `alone` is its shape with one record.
    pub(crate) fn run_columns(self, alone: Shape, layout: Layout) -> usize {
        let room = self.near * layout.payload_bytes();
        match REPEAT_DIVISOR * alone.stream_bytes(MAX_COLUMNS, layout) <= room {
            true => self.near,
            false => self.reach,
        }
    }
}
