//! When a run tells its app that the phone is current or cut off.

use std::mem::{Discriminant, discriminant};

use crate::clock::Moment;
use crate::keeper::{Event, State};

/// A run that is still catching up counts as cut off when it has got nowhere for this long.
const CATCH_UP_STALL_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Verdict {
    has_caught_up: bool,
    said: Option<Discriminant<Event>>,
}

impl Verdict {
    pub fn is_given(&self) -> bool {
        self.said.is_some()
    }

    /// Another has told the app so.
    pub fn note_cut_off(&mut self) {
        self.said = Some(discriminant(&Event::CutOff));
    }

    /// When a run that gets nowhere is cut off, as time since boot.
    pub fn stalls_ms(state: &State) -> u64 {
        state.heard().uptime_ms + CATCH_UP_STALL_MS
    }

    /// What to tell the app, and how long that holds without news.
    pub fn review(&mut self, state: &State, now: Moment) -> (Option<Event>, u64) {
        self.has_caught_up |= state.has_caught_up();
        let left_ms = match self.has_caught_up {
            true => state.current_for_ms(now),
            false => Self::stalls_ms(state).saturating_sub(now.uptime_ms),
        };
        let (event, holds_ms) = match self.has_caught_up {
            _ if left_ms == 0 => (Event::CutOff, u64::MAX),
            true => (Event::Current, left_ms),
            false => return (None, left_ms),
        };
        let is_news = self.said.replace(discriminant(&event)) != Some(discriminant(&event));
        (is_news.then_some(event), holds_ms)
    }
}
