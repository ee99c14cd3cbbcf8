//! The order in which alerts are listed.

use std::cmp::Reverse;

use super::inbox::{Alert, InboxEntry};
use super::state::State;
use crate::clock::Moment;

/// More than an agent's stamp can be ahead of the page that has it, while the relays' time is true.
const STAMP_SLACK_MS: u64 = 60_000;

impl State {
    /// Newest first.
    pub fn entries(&self, now: Moment) -> Vec<InboxEntry> {
        let mut alerts = Vec::from_iter(self.inbox.iter());
        alerts.sort_by_cached_key(|(it, got_ms)| {
            let redated_ms = self.redated_ms(it, *got_ms);
            let time_ms = redated_ms.unwrap_or(it.sent_ms);
            Reverse((time_ms, it.sent_ms, it.page, it.identity()))
        });
        Vec::from_iter(alerts.into_iter().map(|(it, _)| self.entry(it, now)))
    }

    /// An alert that is dated after it came has its date from void pages, so it is older than their repair.
    fn redated_ms(&self, alert: &Alert, got_ms: u64) -> Option<u64> {
        let came_ms = alert.published_ms?.min(got_ms);
        if alert.sent_ms <= came_ms.saturating_add(STAMP_SLACK_MS) {
            return None;
        }
        let settings = &self.directories.latest().settings;
        let start_ms = |round| settings.round_start_ms(round);
        let mut repairs = self.directories.repairs(settings.shard_of(self.bucket())?);
        let (by, _) = repairs.rfind(|(_, it)| it.last_round.map_or(0, start_ms) <= came_ms)?;
        Some(match alert.corrects {
            // It may be new, since it is never dated before what it corrects.
            Some(_) => came_ms,
            None => came_ms.min(start_ms(by.activation)),
        })
    }
}
