//! The pages in which releases up to 0.4.0 may have passed by the text of a record that waits.
//!
//! Every upgraded phone searches them when it reads whole pages. If only one with such a record did,
//! a relay would learn that she had had an alert. The cursor goes on meanwhile, so it may pass a piece
//! whose link the search has yet to find. The search therefore follows it for as long as a record waits.

use std::ops::Range;

use lantern_notification::{LOOKBACK_PAGES, RATCHET_MS};
use lantern_protocol::{Hash, PageNumber, Round, Settings};
use serde::{Deserialize, Serialize};

use super::member::Member;
use super::window::Window;
use crate::chain::Cursor;

/// A record waits until the end of the day after its own.
const WAIT_MS: u64 = 2 * RATCHET_MS;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unsearched {
    /// Their start moves only where replicas can foresee it, as the stored cursor does.
    pages: Range<u64>,
    /// Those that waited at the upgrade. Only the member may learn whether there are any.
    records: Vec<Hash>,
    /// From the first to the last page that was pruned before the search came to it.
    pub(super) pruned: Option<Range<u64>>,
}

impl Unsearched {
    /// The pages follow from the cursor, which replicas know. A round makes at most one page.
    pub fn around(cursor: Cursor, settings: &Settings, member: &Member) -> Self {
        let back_ms = match cursor.round {
            Round(0) => WAIT_MS,
            round => RATCHET_MS + settings.round_start_ms(round).saturating_sub(1) % RATCHET_MS,
        };
        let rounds = |ms: u64| ms.div_ceil(settings.round_ms.into()) + 1;
        Self {
            pages: cursor.next.0.saturating_sub(rounds(back_ms))..cursor.next.0 + rounds(WAIT_MS),
            records: member.waiting_records().collect(),
            pruned: None,
        }
    }

    /// Where the pages at hand end, if that is in the look-back of the search's place.
    pub fn held_to(&self, searched: &Window) -> Option<u64> {
        let lookback = self.pages.start.saturating_sub(LOOKBACK_PAGES)..=self.pages.start;
        Some(searched.newest()?.header().number.next().0).filter(|it| lookback.contains(it))
    }

    /// With what the phone lacks of their look-back.
    pub fn pages(&self, searched: &Window) -> Range<u64> {
        let lookback = self.pages.start.saturating_sub(LOOKBACK_PAGES);
        self.held_to(searched).unwrap_or(lookback)..self.pages.end
    }

    pub fn checkpoint(&mut self, next: PageNumber) {
        self.pages.start = self.pages.start.max(next.0);
    }

    /// For when reports were dropped. Going on from there would show where the keeper stood.
    pub fn set_back(&mut self) {
        let start = Cursor::well_before(PageNumber(self.pages.start)).next.0;
        self.pages.start = self.pages.start.min(start + LOOKBACK_PAGES);
    }

    pub fn skip(&mut self, pages: &Range<u64>) {
        let all = self.pruned.get_or_insert(pages.clone());
        *all = all.start.min(pages.start)..all.end.max(pages.end);
    }

    /// Whether a record from before the upgrade waits, and the search may yet find its text.
    pub fn is_awaited_by(&self, member: &Member) -> bool {
        (member.waiting_records()).any(|it| self.records.contains(&it))
    }
}
