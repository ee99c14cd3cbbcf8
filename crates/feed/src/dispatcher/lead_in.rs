//! The part of a backlog that cannot wait for spare room.
//!
//! An alert that is saved after a phone's return may begin [`SPAN_PAGES`] earlier, and the phone must not
//! show whether it has one. So every feed gets those pages, its *lead-in*, ahead of all backlog. They take
//! room from new pages, so each goes as late as it safely can. journal/returning-phones.md has the figures.

use lantern_protocol::feed::{MAX_NEWEST, Request, SPAN_PAGES};

/// From a phone's dial to its request, if the relay does not keep it waiting.
const DIAL_US: u64 = 500_000;
/// A phone asks for a newest page for each interval since it woke. One that has been trying for longer
/// than this many had no network, and the pages that it starts with hold its lead-in.
const MOST_TRYING_GAPS: u64 = 2;
/// With the promised 10 s, dozing phones that only just missed them would wait behind all who came later.
const JUST_BACK_US: u64 = 30_000_000;
/// From the return until the oldest page is due. The rest of the 10 s is for its way.
const OLDEST_DUE_US: u64 = 8_000_000;
/// Each newer page is due this much sooner, so that the link has time to work off the lag.
const STEP_US: u64 = 2_500_000;
/// A page that is due passes new pages that have waited for less than this.
pub(super) const AHEAD_S: f64 = 4.0;
/// Until the last has gone, the feed's own new pages let others' pass for this long. The phones that
/// cause the lag then bear more of it, and still too little to make them change relay.
pub(super) const BEHIND_S: f64 = 1.5;

#[derive(Clone, Copy)]
pub(super) struct LeadIn {
    oldest: u64,
    oldest_due_us: u64,
}

impl LeadIn {
    /// `end` is the page to come, and `ages_us` are those of the pages before it.
    pub fn new(
        (request, waited_us): (&Request, u64),
        (end, ages_us): (u64, impl Iterator<Item = u64>),
        gap_us: u64,
        now_us: u64,
    ) -> Self {
        let trying_gaps = match request.back.is_empty() {
            true => request.newest.saturating_sub(1).min(MOST_TRYING_GAPS),
            // It may have left another relay before that had sent the lead-in.
            false => request.newest.min(MAX_NEWEST),
        };
        let back_us = DIAL_US + waited_us + trying_gaps * gap_us;
        let new_pages = ages_us.filter(|age_us| *age_us < back_us).count() as u64;
        Self {
            oldest: end.saturating_sub(new_pages + SPAN_PAGES),
            oldest_due_us: (now_us + OLDEST_DUE_US).saturating_sub(back_us),
        }
    }

    pub fn is_just_back(self, now_us: u64) -> bool {
        now_us + OLDEST_DUE_US < self.oldest_due_us + JUST_BACK_US
    }

    /// `None` for a page that is no part of it.
    pub fn due_us(self, page: u64) -> Option<u64> {
        let sooner_us = page.checked_sub(self.oldest)?.saturating_mul(STEP_US);
        Some(self.oldest_due_us.saturating_sub(sooner_us))
    }
}
