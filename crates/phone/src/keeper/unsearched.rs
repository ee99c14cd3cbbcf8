//! The pages in which releases up to 0.4.0 may have passed by the text of a record that waits.
//!
//! Every upgraded phone searches them when it reads whole pages. If only one with such a record did,
//! a relay would learn that she had had an alert.

use lantern_notification::RATCHET_MS;
use lantern_protocol::{PageNumber, Round};
use serde::{Deserialize, Serialize};

use super::state::State;
use crate::chain::Cursor;

/// A record waits until the end of the day after its own.
const WAIT_MS: u64 = 2 * RATCHET_MS;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unsearched {
    /// They end at the cursor.
    from: PageNumber,
    /// The cursor at the upgrade.
    upgraded_at: PageNumber,
    /// Whether a record waited then. Only the member may learn of it.
    had_record: bool,
}

impl State {
    /// Where it starts follows from the cursor, which replicas know. A round makes at most one page.
    pub fn note_upgrade(&mut self) {
        let Some(cursor) = self.progress.cursor else {
            return;
        };
        let settings = &self.directories.latest().settings;
        let back_ms = match cursor.round {
            Round(0) => WAIT_MS,
            round => RATCHET_MS + settings.round_start_ms(round).saturating_sub(1) % RATCHET_MS,
        };
        let rounds = back_ms.div_ceil(settings.round_ms.into());
        self.record.told_before = self.record.overflow.unwrap_or(cursor.next);
        self.record.unsearched = self.progress.as_of_ms.map(|_| Unsearched {
            from: PageNumber(cursor.next.0.saturating_sub(rounds + 1)),
            upgraded_at: cursor.next,
            had_record: self.member.waits_since_ms().is_some(),
        });
    }

    /// Where the reader starts, if that is before the cursor.
    pub(super) fn search_start(&self) -> Option<Cursor> {
        let unsearched = self.record.unsearched.filter(|_| self.run.is_whole)?;
        let start = Cursor::well_before(unsearched.from);
        (start.next < self.progress.cursor?.next).then_some(start)
    }

    /// For each page that is read whole and in order. It is stored only where replicas can foresee it.
    pub(super) fn note_searched(&mut self, page: PageNumber, checkpoint_pages: u64) {
        let Some(unsearched) = &mut self.record.unsearched else {
            return;
        };
        if page.next() >= unsearched.upgraded_at {
            (self.record.unsearched, self.unsaved) = (None, true);
        } else if page > unsearched.from && page.0.is_multiple_of(checkpoint_pages) {
            (unsearched.from, self.unsaved) = (page, true);
        }
    }

    /// Once light reads have outlasted any record of that time, there is nothing to search for.
    pub(super) fn forget_unsearched(&mut self) {
        let rounds = WAIT_MS / u64::from(self.directories.latest().settings.round_ms);
        let next = self.progress.cursor.map_or(0, |it| it.next.0);
        let is_over = |it: &mut Unsearched| next > it.upgraded_at.0 + rounds;
        self.unsaved |= self.record.unsearched.take_if(is_over).is_some();
    }

    /// Whether an alert may lie in pages that only a run with whole reads goes back for.
    pub(super) fn needs_whole_reads(&self) -> bool {
        let had_record = self.record.unsearched.is_some_and(|it| it.had_record);
        self.record.overflow.is_some()
            || (had_record && !self.run.is_whole && self.member.waits_since_ms().is_some())
    }
}
