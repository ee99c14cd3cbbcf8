//! When a run tells its app that the phone is current, or cut off.

use crate::clock::Moment;
use crate::keeper::{Event, State};

/// A run that is still catching up counts as cut off when it has got nowhere for this long.
const CATCH_UP_STALL_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Verdict {
    has_caught_up: bool,
    said_current: Option<bool>,
}

impl Verdict {
    pub fn is_given(&self) -> bool {
        self.said_current.is_some()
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
        let in_time = left_ms > 0;
        let is_complete = self.has_caught_up && !state.has_queue(now);
        let is_news =
            (is_complete || !in_time) && self.said_current.replace(in_time) != Some(in_time);
        match in_time {
            true => (is_news.then_some(Event::Current), left_ms),
            false => (is_news.then_some(Event::CutOff), u64::MAX),
        }
    }
}
