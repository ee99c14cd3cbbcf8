//! Where the dates of pages do not run on, and how false that lets a page's date be.
//!
//! A jump forward is an outage, unless something contradicts it. A step back shows that the dates
//! before it were ahead, or that those after it are behind.

use std::collections::BTreeMap;

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Directories, PageNumber};
use serde::{Deserialize, Serialize};

use super::time::CLOCK_TOLERANCE_MS;

/// Beyond so many, the smallest is forgotten.
const MOST: usize = 64;
/// A page that is read within this of its date was not made much earlier.
const FRESH_MS: u64 = 60_000;

/// By the first page after each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Breaks(BTreeMap<PageNumber, Break>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Break {
    due_ms: u64,
    dated_ms: u64,
    /// A shard may be unable to go back over a midnight or a new version, and then waits for its false
    /// time. To a phone that was away, that looks just like an outage.
    may_hide_a_wait: bool,
}

impl Break {
    fn jump_ms(&self) -> u64 {
        self.dated_ms.saturating_sub(self.due_ms)
    }
}

/// How far these step back, less the jumps that follow each step in this order.
fn stepped_back_ms<'a>(breaks: impl Iterator<Item = &'a Break>) -> u64 {
    breaks.fold(0, |ms, it| (ms + it.due_ms).saturating_sub(it.dated_ms))
}

impl Breaks {
    /// Takes the dates of the page before `page`, and of that page.
    pub(super) fn note(
        &mut self,
        page: PageNumber,
        [last_ms, dated_ms]: [u64; 2],
        directories: &Directories,
        now_ms: u64,
    ) {
        let [before, after] = [last_ms, dated_ms].map(|ms| directories.at_time(ms));
        let due_ms = last_ms + before.settings.page_gap_ms();
        if (last_ms..due_ms + CLOCK_TOLERANCE_MS).contains(&dated_ms) {
            return;
        }
        let is_final =
            last_ms / RATCHET_MS < dated_ms / RATCHET_MS || before.version < after.version;
        self.0.entry(page).or_insert(Break {
            due_ms,
            dated_ms,
            may_hide_a_wait: is_final && dated_ms + FRESH_MS < now_ms,
        });
        let sizes = (self.0.iter()).map(|(page, it)| (it.due_ms.abs_diff(it.dated_ms), *page));
        if let Some((_, smallest)) = sizes.min().filter(|_| self.0.len() > MOST) {
            self.0.remove(&smallest);
        }
    }

    /// The most by which that page's date can be ahead. It is `future_ms` after the present, and the
    /// relays' clocks have gained `gain_ms` on the phone's, which counts only as far as dates have jumped.
    pub(super) fn ahead_ms(&self, page: PageNumber, future_ms: u64, gain_ms: u64) -> u64 {
        let proven_ms = stepped_back_ms(self.after(page).rev()).max(future_ms);
        let jumped_ms: u64 = self.up_to(page).map(Break::jump_ms).sum();
        let is_doubted = |it: &&Break| it.may_hide_a_wait || proven_ms > CLOCK_TOLERANCE_MS;
        let doubted = self.up_to(page).filter(is_doubted);
        (proven_ms.max(doubted.map(Break::jump_ms).sum())).max(gain_ms.min(jumped_ms))
    }

    /// The latest time at which a page with that date can have been made. The relays' clocks have gained
    /// or lost so much on the phone's, and each later page took at least `page_ms`.
    pub(super) fn latest_ms(
        &self,
        page: PageNumber,
        [dated_ms, page_ms]: [u64; 2],
        [gain_ms, loss_ms]: [u64; 2],
    ) -> u64 {
        let jumped_ms: u64 = self.after(page).map(Break::jump_ms).sum();
        let room_ms = jumped_ms + loss_ms;
        let behind_ms = (stepped_back_ms(self.up_to(page)) + gain_ms.min(jumped_ms)).min(room_ms);
        let by_later_pages = (self.0.range(page.next()..)).map(|(later, it)| {
            (it.dated_ms + room_ms).saturating_sub((later.0 - page.0).saturating_mul(page_ms))
        });
        by_later_pages.fold(dated_ms + behind_ms, u64::min)
    }

    /// For when the phone is up to date, and has judged every alert.
    pub(super) fn close(&mut self, oldest_ms: u64) {
        self.0.retain(|_, it| {
            it.may_hide_a_wait = false;
            it.due_ms.max(it.dated_ms) > oldest_ms
        });
    }

    pub(super) fn forget_from(&mut self, first: PageNumber) {
        self.0.split_off(&first);
    }

    fn up_to(&self, page: PageNumber) -> impl Iterator<Item = &Break> {
        self.0.range(..=page).map(|it| it.1)
    }

    fn after(&self, page: PageNumber) -> impl DoubleEndedIterator<Item = &Break> {
        self.0.range(page.next()..).map(|it| it.1)
    }
}
