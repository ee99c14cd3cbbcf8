//! How far apart an organizer's columns land in a channel.

use lantern_protocol::Share;

use crate::columns::LOOKBACK_PAGES;
use crate::stream::shape::MAX_COLUMNS;

/// A quarter of the look-back is left for lost turns, and for alerts that cut in.
const RUN_PAGES: u64 = LOOKBACK_PAGES * 3 / 4;

/// It decides where lists and texts are cut, and never what counts as saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spacing(usize);

impl Spacing {
    /// As if all her columns landed in one page.
    pub const NONE: Self = Self(MAX_COLUMNS);

    pub fn of(share: Share) -> Self {
        let fits = |later: &usize| share.rounds(*later as u64) <= RUN_PAGES;
        Self(1 + (1..MAX_COLUMNS).take_while(fits).count())
    }

    /// The most columns of a run, up to the end of its proof.
    pub(crate) fn run_columns(self) -> usize {
        self.0
    }
}
