//! How far apart an organizer's columns land in a channel.

use lantern_protocol::Share;
use lantern_protocol::feed::SPAN_PAGES;

use crate::columns::LOOKBACK_PAGES;

/// A text is repeated only after this many times its own columns.
pub(crate) const LOADS_PER_REPEAT: usize = 6;
/// A column may land this many pages later than the one that it was last checked for.
pub(crate) const SLACK_PAGES: u64 = 2;
/// More columns than these are as good as any number.
const MOST_COLUMNS: usize = 1 << 16;

/// It decides the order and the number of an alert's columns, and never what counts as saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spacing {
    /// So many columns after one are sure to land within [`LOOKBACK_PAGES`] of it.
    pub(crate) reach: usize,
    /// And so many within [`SPAN_PAGES`].
    pub(crate) near: usize,
    /// Whether anything goes again for the sake of that span.
    pub(crate) keeps_near: bool,
}

impl Spacing {
    /// As if all her columns landed in one page.
    pub const NONE: Self = Self {
        reach: MOST_COLUMNS,
        near: MOST_COLUMNS,
        keeps_near: true,
    };

    pub fn of(share: Share) -> Self {
        let within = |pages| {
            let fits = |columns: &usize| share.rounds(*columns as u64) <= pages;
            (1..=MOST_COLUMNS).take_while(fits).count()
        };
        Self {
            reach: within(LOOKBACK_PAGES - SLACK_PAGES),
            near: within(SPAN_PAGES),
            keeps_near: true,
        }
    }

    /// A light reader's pages are so short that all which she looks back to are as good as near.
    pub fn for_light_reads(share: Share) -> Self {
        Self {
            near: MOST_COLUMNS,
            keeps_near: false,
            ..Self::of(share)
        }
    }

    /// The most columns of a run up to the end of its proof. A quarter of the reach is left for lost turns and for alerts that cut in.
    pub(crate) fn run_columns(self) -> usize {
        (1 + self.reach * 3 / 4).min(crate::stream::shape::MAX_COLUMNS)
    }

    /// Whether a text with so many tails would be out of reach before it was due to be repeated.
    pub(crate) fn is_wide(self, tails: usize) -> bool {
        (LOADS_PER_REPEAT + 1) * (tails + 1) > self.reach
    }

    /// Whether a text with so many tails is out of reach as soon as it has been sent.
    pub(crate) fn is_exceeded(self, tails: usize) -> bool {
        tails > self.reach
    }
}
