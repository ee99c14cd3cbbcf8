//! The order in which a light reader fetches the columns that it wants.
//!
//! The oldest columns come first, since they leave the reader's reach first. But each lets some of so
//! many later pages pass: an alert that one fetch finishes, and whatever is likelier to hold anything.

use lantern_notification::{LOOKBACK_PAGES, PartOdds, Want};
use lantern_protocol::PageNumber;

const TEXT_PAGES: u64 = LOOKBACK_PAGES + 8;

/// A page, and then a linked column's distance from it.
type Order = (u64, u64);

/// All the reasons to fetch one column.
#[derive(Clone, Copy, Default)]
pub(super) struct Rank {
    /// The most urgent, of those that stem from her own key.
    own: Option<Order>,
    cohort: Option<Order>,
}

impl Rank {
    pub fn add(&mut self, PageNumber(page): PageNumber, want: Want) {
        let after = |pages| (page.saturating_add(pages), 0);
        let order = match want {
            Want::Cohort => return self.cohort = Some(after(0)),
            Want::Record { slot: 0 } => after(0),
            Want::Part(PartOdds::Sure) => after(TEXT_PAGES),
            Want::Linked { from_page } => (
                from_page.saturating_add(TEXT_PAGES),
                from_page.abs_diff(page),
            ),
            Want::Record { .. } => after(TEXT_PAGES + 8),
            Want::Part(PartOdds::Unknown) => after(TEXT_PAGES + LOOKBACK_PAGES),
            Want::Part(PartOdds::Remote) => after(TEXT_PAGES + 4 * LOOKBACK_PAGES),
        };
        self.own = Some(self.own.unwrap_or(order).min(order));
    }

    /// Any member of a cohort can forge its tag, and her own record follows, so that is never missed.
    pub fn is_needed(self) -> bool {
        self.own.is_some()
    }

    /// Unless `cohorts_first`, a cohort's tag gets only a fetch that nothing else wants.
    pub fn order(self, cohorts_first: bool) -> (bool, Option<Order>) {
        let first = [self.own, self.cohort.filter(|_| cohorts_first)];
        let first = first.into_iter().flatten().min();
        (first.is_none(), first.or(self.cohort))
    }
}
