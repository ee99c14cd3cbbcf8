//! By when a subscription must have what it is owed. Only pages move these, and no other reply.

use lantern_subscription::frames::SILENT_WITHIN_MS;

use super::doubts::MAY_BE_FAULTY;
use super::leg::Wants;

/// For a page in the replicas' memory. An honest front names a silent partner, and tries its stand-in, within this.
const PAGE_MS: u64 = SILENT_WITHIN_MS + 700;
/// For older pages. An honest front starts their scan within 8 s, or says that it is full.
const SCAN_MS: u64 = 8300;
/// What each page of a backlog adds to its time, once that is known to be no front's fault.
const SLOW_PAGE_MS: u64 = 1000;
/// The most that a backlog then gets beyond its last page.
const SLOW_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Deadlines {
    /// The next new page, and since when it has been owed.
    page: Option<(u64, u64)>,
    /// Fronts in a row that brought new pages, and not the backlog in its time. After more than can be
    /// faulty, it is the network that is slow.
    slow_fronts: usize,
}

/// Since when one sharing has owed the recent pages of a backlog, and any of it.
#[derive(Default)]
pub(super) struct Backlog {
    recent_ms: Option<u64>,
    since_ms: Option<u64>,
}

impl Deadlines {
    /// For the next new page, whichever sharing is to bring it.
    pub fn of_page(&mut self, wants: &Wants, now_ms: u64) -> u64 {
        self.page.take_if(|(page, _)| *page != wants.next);
        self.page.get_or_insert((wants.next, now_ms)).1 + PAGE_MS
    }

    pub fn forget_page(&mut self) {
        self.page = None;
    }

    /// `None` if there is no backlog.
    pub fn of_backlog(&self, backlog: &mut Backlog, wants: &Wants, now_ms: u64) -> Option<u64> {
        let has_recent = wants.fetches.iter().any(|it| !wants.is_scan(it));
        backlog.recent_ms = has_recent.then(|| backlog.recent_ms.unwrap_or(now_ms));
        backlog.since_ms = (!wants.fetches.is_empty()).then(|| backlog.since_ms.unwrap_or(now_ms));
        let (since_ms, recent_ms) = (backlog.since_ms?, backlog.recent_ms.map(|it| it + PAGE_MS));
        Some(match self.is_network_slow() {
            true => since_ms + SLOW_MS,
            false => recent_ms.unwrap_or(u64::MAX).min(since_ms + SCAN_MS),
        })
    }

    pub fn note_old_page(&self, backlog: &mut Backlog, now_ms: u64) {
        if self.is_network_slow() {
            backlog.since_ms = backlog.since_ms.map(|it| now_ms.min(it + SLOW_PAGE_MS));
        }
    }

    pub fn note_slow_front(&mut self) {
        self.slow_fronts += 1;
    }

    pub fn end_backlog(&mut self) {
        self.slow_fronts = 0;
    }

    fn is_network_slow(&self) -> bool {
        self.slow_fronts >= MAY_BE_FAULTY
    }
}
