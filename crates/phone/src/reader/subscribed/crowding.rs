//! Noticing that the replicas are out of connections, and giving them time.
//!
//! A phone whose pages are late opens more connections and shares afresh. When all phones do that at
//! once, as after every relay has restarted, their tries alone keep the pages late.

use std::collections::HashSet;

use super::doubts::MAY_BE_FAULTY;
use crate::reader::backoff::Backoff;
use crate::reader::reading::Reading;
use crate::transport::Source;

const WAITS: Backoff = Backoff::new(0, 8000, 64_000);

/// Since a page last came on time.
pub(super) struct Crowding {
    /// Those that have turned the phone away since the last wait.
    full: HashSet<Source>,
    /// One of them was certainly running. A proxy in front of a dead relay hangs up just as a full relay does.
    is_certain: bool,
    waits: Backoff,
}

impl Crowding {
    pub fn new() -> Self {
        Self {
            full: HashSet::new(),
            is_certain: false,
            waits: WAITS,
        }
    }

    pub fn turned_away(&mut self, reading: &mut Reading, source: Source, is_running: bool) {
        if self.is_waiting(reading) {
            return;
        }
        self.full.insert(source);
        self.is_certain |= is_running;
        if self.is_certain && self.full.len() > MAY_BE_FAULTY {
            self.full.clear();
            self.waits.note_try(reading);
        }
    }

    /// Meanwhile the phone dials no replica, and keeps one sharing of each subscription.
    pub fn is_waiting(&self, reading: &Reading) -> bool {
        !reading.clock.has_come(self.waits.at_ms)
    }
}
