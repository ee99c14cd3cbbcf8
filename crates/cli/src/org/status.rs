//! `lantern org status`.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use lantern_agent::http::{Client, ClientError};
use lantern_agent::{Error, Finding, Sending, Status, Traffic};

use crate::terminal::{answer, plain, time};

const SHOWN_OUTAGES: usize = 5;
/// A little longer than the agent waits for its own worker.
const TIMEOUT: Duration = Duration::from_secs(10);

pub fn run(dir: &Path, json: bool) -> Result<ExitCode> {
    let status: Status = match Client::with_timeout(dir, TIMEOUT)?.get("status", &()) {
        Err(ClientError::Transport(_)) => bail!(Error::Unresponsive),
        status => status?,
    };
    answer(&status, json, describe)?;
    Ok(ExitCode::from(u8::from(!status.problems.is_empty())))
}

fn describe(status: &Status) -> String {
    let name = status
        .organizer
        .as_ref()
        .map_or("An unlisted device", |it| &it.name);
    let traffic = &status.traffic;
    let mut lines = vec![
        format!(
            "{} in {} (directory {})",
            plain(name),
            plain(&status.federation),
            status.directory
        ),
        format!(
            "Linked to {} of {} relays{}{}",
            traffic.relays_linked,
            traffic.relays,
            status
                .proxy
                .as_ref()
                .map(|it| plain(&format!(", through {it}")))
                .unwrap_or_default(),
            match traffic.detours {
                0 => String::new(),
                count => format!(", {count} of them only by a detour through another"),
            }
        ),
        format!("{} people, {} enrolled", status.people, status.enrolled),
        format!(
            "{} notifications queued and {} scheduled, of at most {} each",
            status.queued - status.scheduled,
            status.scheduled,
            status.outbox_bound
        ),
    ];
    let keys = status.audience_keys;
    lines.extend((keys.delivering > 0).then(|| {
        let (ready, all) = (keys.cohorts, keys.cohorts + keys.delivering);
        format!("Audience keys, which speed up alerts to groups: {ready} of {all} delivered")
    }));
    lines.extend(
        status
            .backup
            .last_ms
            .map(|it| format!("Last backup: {}", time(it))),
    );
    lines.extend(status.budget.map(|budget| {
        let (spent, cap, lifetime) = (budget.spent, budget.cap, budget.lifetime);
        format!(
            "Privacy budget: ε = {spent:.2} spent of {cap} in these 30 days, {lifetime:.2} in all"
        )
    }));
    lines.extend(refusals(traffic, &status.problems));
    for outage in status.outages.iter().rev().take(SHOWN_OUTAGES) {
        lines.push(format!(
            "Off or offline from {} to {}",
            time(outage.from_ms),
            time(outage.to_ms)
        ));
    }
    if !status.outages.is_empty() {
        lines.push("Relays know that you sent nothing in those times. Keep the agent on.".into());
    }
    lines.extend(status.warnings.iter().map(|it| finding("Warning", it)));
    let label = match status.sending {
        Sending::None => "NOT SENDING",
        Sending::All | Sending::Some => "HELD UP",
    };
    lines.extend(status.problems.iter().map(|it| finding(label, it)));
    lines.join("\n")
}

/// They may explain a problem. Without one, they are over.
fn refusals(traffic: &Traffic, problems: &[Finding]) -> Vec<String> {
    let all = (traffic.offers_refused.iter()).chain(&traffic.receipts_refused);
    let line = |(reason, count)| {
        format!("Refused by a relay since the start, and tried again ({count}): {reason}")
    };
    all.filter(|_| !problems.is_empty()).map(line).collect()
}

fn finding(label: &str, finding: &Finding) -> String {
    let at = finding.at_ms.map(|it| format!(" {}.", time(it)));
    format!(
        "{label}: {}{}",
        plain(&finding.text),
        at.unwrap_or_default()
    )
}

#[test]
fn refusals_are_listed_only_while_there_is_a_problem() {
    let mut traffic = Traffic::new(1, 10_000, 0);
    traffic.offers_refused.insert("too late".into(), 3);
    traffic.receipts_refused.insert("no leader".into(), 1);
    assert!(refusals(&traffic, &[]).is_empty());
    let problem = Finding {
        kind: lantern_agent::Concern::StalledShards,
        text: String::new(),
        at_ms: None,
    };
    let lines = refusals(&traffic, &[problem]);
    let reasons = lines.iter().map(|it| &it[it.find('(').unwrap()..]);
    assert!(reasons.eq(["(3): too late", "(1): no leader"]), "{lines:?}");
}
