//! Promise 5 under overload: bounded memory, fairness, and rounds that go on.

use super::{Finding, Rule};
use crate::record::{Outcome, Overload, Record};

const MEMORY_MIB: u64 = 1024;
/// The longest that a backlogged organizer may go with nothing saved.
const STARVED_MS: u64 = 20_000;
/// From handing in an alert for one person until it is saved.
const LONE_ALERT_MS: u64 = 10_000;
/// The longest that a bucket may go without a page.
const STALLED_MS: u64 = 10_000;

pub fn judge(record: &Record) -> Vec<Finding> {
    let mut running = Finding::new(Rule::Running);
    running.cases = u64::from(record.failures.is_empty() && !record.served.is_empty());
    for failure in &record.failures {
        running.case(false, || failure.clone());
    }
    let mut findings = vec![running];
    if let Some(overload) = &record.overload {
        findings.extend(under_overload(record, overload));
    }
    findings
}

fn under_overload(record: &Record, overload: &Overload) -> [Finding; 5] {
    let mut bounded = Finding::new(Rule::Bounded);
    for &(node, mib) in &overload.memory_mib {
        bounded.case(mib < MEMORY_MIB, || format!("{node} took {mib} MiB"));
    }
    let mut fair = Finding::new(Rule::Fair);
    for (organizer, times) in &overload.progress_ms {
        let gap_ms = longest_gap(overload, times.iter().copied());
        fair.case(gap_ms <= STARVED_MS, || {
            format!("organizer {organizer} waited {gap_ms} ms")
        });
    }
    let mut lone = Finding::new(Rule::Lone);
    for &index in &overload.lone_sends {
        let send = &record.sends[index];
        let outcome = send.recipients[0].outcome;
        let passed = matches!(outcome, Outcome::Saved(at) if at <= send.at_ms + LONE_ALERT_MS);
        lone.case(passed, || {
            format!("send {index} at {}: {outcome:?}", send.at_ms)
        });
    }
    let mut shed = Finding::new(Rule::Shed);
    for &(status, retry_after, count) in overload
        .flood_answers
        .iter()
        .filter(|a| !matches!(a.0, 101 | 200))
    {
        shed.case(status == 503 && retry_after, || {
            format!("{count} answers of {status}")
        });
    }
    let mut flowing = Finding::new(Rule::Flowing);
    for bucket in 0..record.replicas.len() {
        let pages = record.logs.iter().filter(|page| page.bucket == bucket);
        let gap_ms = longest_gap(overload, pages.map(|page| page.round * overload.round_ms));
        flowing.case(gap_ms <= STALLED_MS, || {
            format!("bucket {bucket} stalled for {gap_ms} ms")
        });
    }
    [bounded, fair, lone, shed, flowing]
}

/// The longest part of the overload with none of `times` in it.
fn longest_gap(overload: &Overload, times: impl Iterator<Item = u64>) -> u64 {
    let (from, to) = (overload.from_ms, overload.to_ms);
    let mut times: Vec<u64> = times
        .map(|at| at.clamp(from, to))
        .chain([from, to])
        .collect();
    times.sort_unstable();
    times
        .array_windows()
        .map(|[before, after]| after - before)
        .max()
        .unwrap_or(0)
}
