//! How long notifications waited, by who sent them and who read them.

use std::collections::{BTreeMap, HashSet};

use lantern_notification::{Alert, AlertId, Content, Kind, Layout};
use lantern_protocol::Settings;
use lantern_workload::{Absences, Id, Workload};
use serde::Serialize;

use super::deliveries::{Deliveries, Row};
use crate::replay::cues::unix_ms;

/// Nearest-rank percentiles. `None` is an infinite wait, or no wait at all if the count is 0.
#[derive(Debug, PartialEq, Serialize)]
pub struct Waits {
    pub count: usize,
    pub p50_ms: Option<u64>,
    pub p99_ms: Option<u64>,
    pub max_ms: Option<u64>,
}

impl Waits {
    pub fn new(waits_ms: impl Iterator<Item = Option<u64>>) -> Self {
        let mut waits_ms: Vec<_> = waits_ms.collect();
        waits_ms.sort_unstable_by_key(|wait| wait.unwrap_or(u64::MAX));
        let count = waits_ms.len();
        let at = |percent: usize| waits_ms[(count * percent).div_ceil(100).checked_sub(1)?];
        Self {
            count,
            p50_ms: at(50),
            p99_ms: at(99),
            max_ms: at(100),
        }
    }
}

/// The half of the organizers with the shorter rosters.
pub fn small_organizers(workload: &Workload) -> HashSet<Id> {
    let mut organizers: Vec<Id> = workload.rosters.keys().copied().collect();
    organizers.sort_by_key(|organizer| workload.roster(*organizer).len());
    organizers[..organizers.len() / 2].iter().copied().collect()
}

pub fn waits(
    load: (&Workload, &Absences),
    deliveries: &Deliveries,
    wanted: impl Fn(&Row) -> bool,
) -> Waits {
    let rows = deliveries.offered.iter().filter(|row| wanted(row));
    Waits::new(rows.map(|row| wait_ms(load, row)))
}

/// From the send, or from the phone's return if that was later.
fn wait_ms((workload, absences): (&Workload, &Absences), row: &Row) -> Option<u64> {
    let (shown_ms, sent_ms) = (row.shown?.0, workload.sends[row.send?].at_ms);
    let online_ms = absences.online_since_ms(row.member, shown_ms);
    Some(shown_ms.saturating_sub(sent_ms.max(online_ms)))
}

/// A lone alert is an urgent one for one member.
pub fn is_lone(workload: &Workload, row: &Row) -> bool {
    let send = row.send.map(|send| &workload.sends[send]);
    send.is_some_and(|send| send.urgent && workload.recipients(send).len() == 1)
}

pub fn saved_to_shown(deliveries: &Deliveries, absences: &Absences) -> Waits {
    let waits = deliveries
        .offered
        .iter()
        .filter_map(|row| row.saved_to_shown_ms(absences));
    Waits::new(waits.map(Some))
}

/// For live phones that were online from the save on.
pub fn saved_online_to_shown(
    deliveries: &Deliveries,
    absences: &Absences,
    counts: impl Fn(Id) -> bool,
) -> Waits {
    let wait = |row: &Row| {
        let is_counted = row.live && counts(row.member);
        let (saved_ms, (shown_ms, _)) = row.saved_ms.zip(row.shown).filter(|_| is_counted)?;
        let was_online = absences.online_since_ms(row.member, shown_ms) <= saved_ms;
        was_online.then(|| Some(shown_ms.saturating_sub(saved_ms)))
    };
    Waits::new(deliveries.offered.iter().filter_map(wait))
}

/// The waits of lone alerts to live phones, by the columns that each one's text takes.
pub fn lone_by_columns(
    (workload, absences): (&Workload, &Absences),
    deliveries: &Deliveries,
    settings: &Settings,
) -> BTreeMap<usize, Waits> {
    let columns = |row: &Row| {
        let text = workload.text_for(&workload.sends[row.send?], row.member);
        let content = Content {
            revision: Some(unix_ms()),
            ..Content::new(AlertId(0), Kind::Eviction, unix_ms(), text)
        };
        Some((Alert::new(content).ok()?).estimated_columns(1, Layout::of(settings)))
    };
    let mut all: BTreeMap<usize, Vec<_>> = BTreeMap::new();
    for row in (deliveries.offered.iter()).filter(|row| row.live && is_lone(workload, row)) {
        if let Some(columns) = columns(row) {
            (all.entry(columns).or_default()).push(wait_ms((workload, absences), row));
        }
    }
    let summed = |(columns, waits): (usize, Vec<_>)| (columns, Waits::new(waits.into_iter()));
    all.into_iter().map(summed).collect()
}
