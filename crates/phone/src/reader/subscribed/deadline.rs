//! By when a subscription must have what it is owed. Only pages move these, and no other reply.

use lantern_subscription::encrypted::timetable;
use lantern_subscription::frames::SILENT_WITHIN_MS;

use super::doubts::MAY_BE_FAULTY;
use super::leg::Wants;
use super::patience::PATIENT_MS;
use crate::consent::Way;

/// For a page in the replicas' memory. An honest front names a silent partner, and tries its stand-in, within this.
const PAGE_MS: u64 = SILENT_WITHIN_MS + 700;
/// For older pages. An honest front starts their scan within 8 s, or says that it is full.
const SCAN_MS: u64 = 8300;
/// What each page of a backlog adds to its time, once that is known to be no front's fault.
const SLOW_PAGE_MS: u64 = 1000;
/// The most that a slow backlog of encrypted answers gets beyond its last page. An honest front ends a fetch within 60 s.
const SLOW_ENCRYPTED_MS: u64 = 65_000;
/// What each of those adds to a backlog's time from the start, since even an idle pair takes 20 s for a night.
const ENCRYPTED_PAGE_MS: u64 = 3;

pub(super) struct Deadlines {
    is_encrypted: bool,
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
    /// Since its last page.
    put_off_ms: u64,
    /// When she joined the circular scan.
    joined_ms: Option<u64>,
}

impl Deadlines {
    pub fn new(way: Way) -> Self {
        Self {
            is_encrypted: way == Way::Encrypted,
            page: None,
            slow_fronts: 0,
        }
    }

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
        backlog.joined_ms.take_if(|_| wants.fetches.is_empty());
        let (since_ms, recent_ms) = (backlog.since_ms?, backlog.recent_ms.map(|it| it + PAGE_MS));
        Some(match self.is_network_slow() {
            true if self.is_encrypted => since_ms + SLOW_ENCRYPTED_MS + backlog.put_off_ms,
            true => since_ms + PATIENT_MS,
            false => recent_ms.unwrap_or(u64::MAX).min(since_ms + SCAN_MS),
        })
    }

    pub fn note_old_page(&self, backlog: &mut Backlog, now_ms: u64) {
        let page_ms = match self.is_network_slow() {
            true => SLOW_PAGE_MS,
            false if self.is_encrypted => ENCRYPTED_PAGE_MS,
            false => return,
        };
        backlog.since_ms = backlog.since_ms.map(|it| now_ms.min(it + page_ms));
        backlog.put_off_ms = 0;
    }

    pub fn note_slow_front(&mut self) {
        self.slow_fronts += 1;
    }

    /// No other front would bring this backlog sooner.
    pub fn note_crowd(&mut self) {
        self.slow_fronts = MAY_BE_FAULTY;
    }

    pub fn end_backlog(&mut self) {
        self.slow_fronts = 0;
    }

    /// Whether her backlog goes by the timetable, and no longer newest first.
    pub fn is_in_a_crowd(&self) -> bool {
        self.is_encrypted && self.is_network_slow()
    }

    /// A pair is left whole, so one move gets away from one liar. More would only lose her place in a crowd.
    fn is_network_slow(&self) -> bool {
        self.slow_fronts >= if self.is_encrypted { 1 } else { MAY_BE_FAULTY }
    }
}

impl Backlog {
    /// Her blocks keep the order that they had then. A scan that is behind the clock would otherwise leave her
    /// some for its next turn.
    pub fn joined_ms(&mut self, now_ms: u64) -> u64 {
        *self.joined_ms.get_or_insert(now_ms)
    }

    /// A replica has told her to come back for it then, which loses her place.
    pub fn put_off(&mut self, until_ms: u64) {
        self.joined_ms = Some(until_ms);
        let put_off_ms = until_ms.saturating_sub(self.since_ms.unwrap_or(until_ms));
        self.put_off_ms = put_off_ms.clamp(self.put_off_ms, timetable::TURN_MS);
    }
}
