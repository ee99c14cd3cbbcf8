//! The order in which alerts are listed.

use std::cmp::Reverse;

use lantern_protocol::{Directories, Shard};

use super::alert::Alert;
use super::inbox::Inbox;
use super::people::People;

/// More than an agent's stamp can be ahead of the page that has it, while the relays' time is true.
const STAMP_SLACK_MS: u64 = 60_000;

/// The blocked alerts or the others, newest first.
pub(super) fn listed<'a>(
    (inbox, people): (&'a Inbox, &People),
    place: (&Directories, Shard),
    blocked: bool,
) -> Vec<&'a Alert> {
    let mut alerts = Vec::from_iter(inbox.iter());
    alerts.retain(|(it, _)| {
        inbox.is_blocked(it) == blocked && inbox.listed_under(people, it).is_none()
    });
    alerts.sort_by_cached_key(|(it, got_ms)| {
        let time_ms = redated_ms(place, it, *got_ms).unwrap_or(it.sent_ms);
        Reverse((time_ms, it.sent_ms, it.page, it.identity()))
    });
    alerts.into_iter().map(|it| &it.0).collect()
}

/// An alert that is dated after it came has its date from void pages, so it is older than their repair.
fn redated_ms(
    (directories, shard): (&Directories, Shard),
    alert: &Alert,
    got_ms: u64,
) -> Option<u64> {
    let came_ms = alert.published_ms?.min(got_ms);
    if alert.sent_ms <= came_ms.saturating_add(STAMP_SLACK_MS) {
        return None;
    }
    let settings = &directories.latest().settings;
    let start_ms = |round| settings.round_start_ms(round);
    let mut repairs = directories.repairs(shard);
    let (by, _) = repairs.rfind(|(_, it)| it.last_round.map_or(0, start_ms) <= came_ms)?;
    Some(match alert.corrects {
        // It may be new, since it is never dated before what it corrects.
        Some(_) => came_ms,
        None => came_ms.min(start_ms(by.activation)),
    })
}
