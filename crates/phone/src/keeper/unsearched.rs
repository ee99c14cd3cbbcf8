//! The pages in which releases up to 0.4.0 may have passed by the text of a record that waits.
//!
//! Every upgraded phone searches them when it reads whole pages. If only one with such a record did,
//! a relay would learn that she had had an alert. The cursor goes on meanwhile, so it may pass a piece
//! whose link the search has yet to find. The search therefore follows it for as long as a record waits.

use std::ops::Range;

use lantern_notification::{LOOKBACK_PAGES, RATCHET_MS};
use lantern_protocol::{Hash, PageNumber, Round};
use serde::{Deserialize, Serialize};

use super::event::Event;
use super::member::{Found, Pass};
use super::state::State;
use super::window::Window;
use crate::chain::{Cursor, VerifiedPage};

/// A record waits until the end of the day after its own.
const WAIT_MS: u64 = 2 * RATCHET_MS;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unsearched {
    /// Their start moves only where replicas can foresee it, as the stored cursor does.
    pages: Range<u64>,
    /// Those that waited at the upgrade. Only the member may learn whether there are any.
    records: Vec<Hash>,
    /// From the first to the last page that was pruned before the search came to it.
    pruned: Option<Range<u64>>,
}

impl State {
    /// The pages follow from the cursor, which replicas know. A round makes at most one page.
    pub fn note_upgrade(&mut self) {
        let Some(cursor) = self.progress.cursor else {
            return;
        };
        let settings = &self.directories.latest().settings;
        let back_ms = match cursor.round {
            Round(0) => WAIT_MS,
            round => RATCHET_MS + settings.round_start_ms(round).saturating_sub(1) % RATCHET_MS,
        };
        let rounds = |ms: u64| ms.div_ceil(settings.round_ms.into()) + 1;
        if let Some(page_ms) = self.progress.as_of_ms {
            self.record.erasure.count_from(cursor.next, page_ms);
        }
        self.record.told_before = self.record.overflow.unwrap_or(cursor.next);
        self.record.unsearched = self.progress.as_of_ms.map(|_| Unsearched {
            pages: cursor.next.0.saturating_sub(rounds(back_ms))..cursor.next.0 + rounds(WAIT_MS),
            records: self.member.waiting_records().collect(),
            pruned: None,
        });
    }

    /// Where the pages at hand end, if that is in the look-back of the search's place.
    pub fn searched_to(&self) -> Option<u64> {
        let start = self.record.unsearched.as_ref()?.pages.start;
        let next = self.searched.newest()?.header().number.next().0;
        (start.saturating_sub(LOOKBACK_PAGES)..=start)
            .contains(&next)
            .then_some(next)
    }

    /// With what the phone lacks of their look-back.
    pub(super) fn pages_to_search(&self) -> Option<Range<u64>> {
        let pages = &self.record.unsearched.as_ref()?.pages;
        let lookback = pages.start.saturating_sub(LOOKBACK_PAGES);
        Some(self.searched_to().unwrap_or(lookback)..pages.end)
    }

    pub(super) fn search(&mut self, page: VerifiedPage, checkpoint_pages: u64) -> Vec<Found> {
        let next = page.header().number.next();
        self.searched.push(page);
        if next.0.is_multiple_of(checkpoint_pages) {
            self.checkpoint_search();
        }
        self.member.search(&self.searched, Pass::Back)
    }

    pub(super) fn checkpoint_search(&mut self) {
        let (unsearched, newest) = (self.record.unsearched.as_mut(), self.searched.newest());
        if let Some((Unsearched { pages, .. }, newest)) = unsearched.zip(newest) {
            pages.start = pages.start.max(newest.header().number.next().0);
            self.unsaved = true;
        }
    }

    /// For when reports were dropped. Going on from there would show where the keeper stood.
    pub(super) fn set_search_back(&mut self) {
        self.searched = Window::default();
        if let Some(Unsearched { pages, .. }) = &mut self.record.unsearched {
            let start = Cursor::well_before(PageNumber(pages.start)).next.0;
            pages.start = pages.start.min(start + LOOKBACK_PAGES);
        }
    }

    pub(super) fn skip_in_search(&mut self, pages: Range<u64>) {
        if let Some(Unsearched { pruned, .. }) = &mut self.record.unsearched {
            let all = pruned.get_or_insert(pages.clone());
            *all = all.start.min(pages.start)..all.end.max(pages.end);
            self.unsaved = true;
        }
    }

    /// A record that still waits may have had its text in the pruned pages.
    pub(super) fn finish_search(&mut self, events: &mut Vec<Event>) {
        let old = self.record.unsearched.as_ref();
        if let Some(pages) = old.and_then(|it| it.pruned.clone())
            && self.awaits_search()
        {
            // The cursor may have counted some of them.
            self.record.pruned_pages = self.record.pruned_pages.max(pages.end - pages.start);
            events.push(Event::Pruned(pages));
        }
        self.searched = Window::default();
        self.unsaved |= self.record.unsearched.take().is_some();
    }

    /// Whether a record from before the upgrade waits, and the search may yet find its text.
    pub(super) fn awaits_search(&self) -> bool {
        (self.record.unsearched.as_ref())
            .is_some_and(|old| (self.member.waiting_records()).any(|it| old.records.contains(&it)))
    }

    /// Whether an alert may lie in pages that the cursor has passed.
    pub(super) fn must_read_again(&self) -> bool {
        self.has_overflowed() || self.has_declined()
    }

    /// The same, of pages that a run reads without asking the member.
    pub(super) fn has_overflowed(&self) -> bool {
        self.record.overflow.is_some() || self.awaits_search()
    }
}
