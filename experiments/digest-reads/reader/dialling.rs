//! How long a replica gets to take a connection.
//!
//! Two of five may fall silent together, and the promised 10 s have room to wait for only one. But a
//! machine that is up takes a connection in one round trip, however busy its relay is. So after a
//! failure the phone allows little more than that, and a whole answer's time from then on.

use crate::reader::visit::Reading;

/// What a replica gets for an answer.
pub(super) const ANSWER_MS: u64 = 2000;
const SLACK_MS: u64 = 150;
/// A link that has become slower costs the phone so many replicas, and then gets the usual time.
const HURRIED_VISITS: u32 = 2;

#[derive(Default)]
pub(super) struct Dialling {
    /// The least time from digests to columns in the last visit that had any. That is the keeper's
    /// 100 ms and over a round trip. A dial's own time would be swollen by whoever dialled with it.
    fetch_ms: Option<u64>,
    visits_since_tick: u32,
}

impl Dialling {
    pub fn begin_visit(&mut self) {
        self.visits_since_tick = self.visits_since_tick.saturating_add(1);
    }

    pub fn handle_tick(&mut self, fetch_ms: u64) {
        let before_ms = self.fetch_ms.filter(|_| self.visits_since_tick == 0);
        self.fetch_ms = Some(before_ms.unwrap_or(fetch_ms).min(fetch_ms));
        self.visits_since_tick = 0;
    }
}

impl Reading {
    /// For a request on a new connection.
    pub(super) fn allow_dial(&mut self, dialling: &Dialling) {
        self.allow(ANSWER_MS);
        // Without a failure there is no hurry, and the radio may still be waking.
        let is_hurried = self.timetable.failures() > 0
            && dialling.visits_since_tick <= HURRIED_VISITS
            && !self.congestion.is_suspected();
        if let Some(fetch_ms) = dialling.fetch_ms.filter(|_| is_hurried) {
            let at_ms = self.now_ms() + ANSWER_MS.min(fetch_ms + SLACK_MS);
            let deadline = &mut self.connections.deadline;
            (deadline.at_ms, deadline.silence_ms) = (at_ms, deadline.silence_ms.max(ANSWER_MS));
        }
    }
}
