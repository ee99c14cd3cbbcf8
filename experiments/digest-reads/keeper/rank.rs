//! The order in which a light reader fetches the columns that it wants.
//!
//! The oldest columns come first, since they leave the reader's reach first. But each lets some of so
//! many later pages pass: an alert that one fetch finishes, and whatever is likelier to hold anything.

use lantern_notification::{LOOKBACK_PAGES, PartOdds, Want};
use lantern_protocol::PageNumber;

const TEXT_PAGES: u64 = LOOKBACK_PAGES + 8;
/// More than any reach, so that an organizer who is blocked gets only fetches that no other needs.
const BLOCKED_PAGES: u64 = 1 << 32;
/// What unlikely and likely marks may waste of a dozing phone's fetches within a reach. A member of
/// many cohorts soon meets the first by chance, and only a forger brings about the second.
const MAX_WASTED: [usize; 2] = [2, 5];

/// A page, and then a linked column's distance from it.
type Order = (u64, u64);

/// All the reasons to fetch one column.
#[derive(Clone, Copy, Default)]
pub(super) struct Rank {
    /// The most urgent, of those that stem from her own key.
    own: Option<Order>,
    /// By whether a cohort's mark is likely to be true.
    cohort: [Option<Order>; 2],
}

/// The columns within the reach that were fetched for a cohort's mark and held nothing new, as in [`Rank`].
#[derive(Default)]
pub(super) struct Wasted([Vec<PageNumber>; 2]);

impl Rank {
    pub fn add(&mut self, PageNumber(page): PageNumber, want: Want, is_blocked: bool) {
        let after = |pages| (page.saturating_add(pages), 0);
        let order = match want {
            Want::Cohort { likely } => return self.cohort[usize::from(likely)] = Some(after(0)),
            Want::Record { likely: true } => after(0),
            Want::Part(PartOdds::Sure) => after(TEXT_PAGES),
            Want::Linked { from_page } => (
                from_page.saturating_add(TEXT_PAGES),
                from_page.abs_diff(page),
            ),
            Want::Record { likely: false } => after(TEXT_PAGES + 8),
            Want::Part(PartOdds::Unknown) => after(TEXT_PAGES + LOOKBACK_PAGES),
            Want::Part(PartOdds::Remote) => after(TEXT_PAGES + 4 * LOOKBACK_PAGES),
        };
        let order = match is_blocked {
            true => (order.0.saturating_add(BLOCKED_PAGES), order.1),
            false => order,
        };
        self.own = Some(self.own.unwrap_or(order).min(order));
    }

    /// Any member of a cohort can forge its tag, and her own record follows, so that is never missed.
    pub fn is_needed(self) -> bool {
        self.own.is_some()
    }

    /// A cohort's mark gets only a fetch that nothing else wants, unless marks of its kind go `first`.
    pub fn order(self, first: [bool; 2]) -> (bool, Option<Order>) {
        let cohort = (self.cohort.into_iter().zip(first)).map(|(it, first)| it.filter(|_| first));
        let first = cohort.chain([self.own]).flatten().min();
        let spare = || self.cohort.into_iter().flatten().min();
        (first.is_none(), first.or_else(spare))
    }
}

impl Wasted {
    pub fn note(&mut self, page: PageNumber, rank: Rank) {
        for (pages, mark) in self.0.iter_mut().zip(rank.cohort) {
            pages.extend((mark.is_some() && !rank.is_needed()).then_some(page));
        }
    }

    pub fn forget_before(&mut self, oldest: PageNumber) {
        (self.0.iter_mut()).for_each(|pages| pages.retain(|page| *page >= oldest));
    }

    /// The kinds of mark that may still go first.
    pub fn is_bearable(&self) -> [bool; 2] {
        [0, 1].map(|likely| self.0[likely].len() < MAX_WASTED[likely])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_a_blocked_organizer_sent_comes_after_all_that_others_sent_later() {
        let orders = |page, is_blocked| {
            let wants = [
                Want::Record { likely: true },
                Want::Record { likely: false },
                Want::Linked { from_page: page },
                Want::Part(PartOdds::Sure),
                Want::Part(PartOdds::Remote),
            ];
            wants.map(|want| {
                let mut rank = Rank::default();
                rank.add(PageNumber(page), want, is_blocked);
                assert!(rank.is_needed());
                rank.order([true; 2])
            })
        };
        assert!(orders(5, true).iter().min() > orders(500, false).iter().max());
    }
}
