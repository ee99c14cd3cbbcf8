//! The daily pass that erases old days' keys, and binds pairs to a new device.

use ed25519_dalek::SigningKey;
use lantern_notification::RATCHET_MS;

use super::edit::Edit;
use super::index::Roster;
use super::{rows, told};
use crate::error::Error;
use crate::store::{Store, unless_damaged};

/// Pairs that one step looks at.
const SLICE: u32 = 500;

#[derive(Default)]
pub struct Ratchet {
    /// The start of yesterday. A pair begins a day early, so keeping
    /// that day means that nobody's row is rewritten on the day they enrol.
    pub keep_from_ms: u64,
    /// When the latest pass fell due.
    began_ms: u64,
    /// The next person, while a pass is under way.
    next: Option<u32>,
}

impl Ratchet {
    /// Erasing cannot be undone, so it waits for both clocks: this machine's may be wrong, and one
    /// altered leader can get a far-off round certified.
    pub fn handle_receipt(&mut self, certified_ms: u64, now_ms: u64) {
        let began_ms = certified_ms.min(now_ms);
        let keep_from_ms = (began_ms / RATCHET_MS).saturating_sub(1) * RATCHET_MS;
        if keep_from_ms > self.keep_from_ms {
            *self = Self {
                keep_from_ms,
                began_ms,
                next: Some(0),
            };
        }
    }

    pub fn is_due(&self) -> bool {
        self.next.is_some()
    }

    /// Returns whether any key was erased. A failure ends the pass.
    pub fn step(
        &mut self,
        roster: &mut Roster,
        store: &Store,
        device: &SigningKey,
    ) -> Result<bool, Error> {
        let Some(first) = self.next.take() else {
            return Ok(false);
        };
        let end = roster.end().min(first + SLICE);
        let mut moved = Vec::new();
        for number in roster.enrolled().range(first..end) {
            if let Some(old) = unless_damaged(rows::pair(store, number))? {
                let mut pair = old.clone();
                pair.forget_before(self.keep_from_ms);
                let bound = pair.bind_as_organizer(device);
                bound.expect("enrolment refuses member keys of small order");
                moved.extend((pair != old).then_some((number, pair)));
            }
        }
        let mut has_erased = !moved.is_empty();
        if has_erased {
            let mut edit = Edit::new(roster, store);
            for (number, pair) in moved {
                edit.record(number)?.pair = Some(pair);
            }
            edit.commit()?;
        }
        if first == 0 {
            has_erased |= told::age(store, self.began_ms, self.keep_from_ms)?;
        }
        self.next = Some(end).filter(|end| *end < roster.end());
        Ok(has_erased)
    }
}
