//! Promise 2: one order for each bucket, on every relay and for all time.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{Finding, Rule};
use crate::record::{Node, OutageKind, Page, Record};

/// The last pull takes a while, and the cluster goes on meanwhile. A replica's log may end this many
/// pages before the longest.
const PULL_SKEW_PAGES: usize = 15;

pub fn judge(record: &Record) -> Vec<Finding> {
    let mut agreed = Finding::new(Rule::Agreed);
    let mut authentic = Finding::new(Rule::Authentic);
    let mut first_seen: HashMap<(usize, u64), &Page> = HashMap::new();
    for page in record.served.iter().chain(&record.logs) {
        let first = *first_seen.entry((page.bucket, page.number)).or_insert(page);
        let same = (first.sha256, first.round) == (page.sha256, page.round);
        agreed.case(same, || {
            format!("{} differs from relay {}'s", name(page), first.relay)
        });
        if let Some(holds) = page.authentic {
            authentic.case(holds, || name(page));
        }
    }

    let mut forward = Finding::new(Rule::Forward);
    for (member, runs) in &record.cursors {
        // A phone that is killed may have stored a step that it never reported.
        let mut last = None;
        for (index, &page) in runs.iter().flat_map(|run| run.iter().enumerate()) {
            let follows = last.is_none_or(|last| page == last + 1 || (index == 0 && page > last));
            forward.case(follows, || format!("phone {member}: {last:?}, then {page}"));
            last = Some(page);
        }
    }
    let mut detected = Finding::new(Rule::Detected);
    for tampering in &record.tamperings {
        detected.case(tampering.detected, || tampering.what.clone());
    }
    let mut calm = Finding::new(Rule::Calm);
    if let Some(alarms) = &record.alarms {
        calm.cases = u64::from(alarms.is_empty());
        alarms
            .iter()
            .for_each(|one| calm.case(false, || one.clone()));
    }
    let mut findings = vec![
        agreed,
        authentic,
        forward,
        detected,
        calm,
        caught_up(record),
        followed(record),
    ];
    if !record.logs.is_empty() {
        findings.extend(whole_logs(record));
    }
    findings
}

/// Whatever any replica had announced before a relay started, that relay has when it answers.
fn caught_up(record: &Record) -> Finding {
    let mut finding = Finding::new(Rule::CaughtUp);
    for crash in record
        .outages
        .iter()
        .filter(|outage| matches!(outage.kind, OutageKind::Wiped | OutageKind::Killed))
    {
        let mut announced: HashMap<usize, u64> = HashMap::new();
        for head in record
            .heads
            .iter()
            .filter(|head| head.answered_ms < crash.to_ms)
        {
            let next = announced.entry(head.bucket).or_default();
            *next = head.next.max(*next);
        }
        let its_own = record
            .heads
            .iter()
            .filter(|head| crash.nodes.contains(&Node::Relay(head.relay)));
        for head in its_own.filter(|head| head.asked_ms > crash.to_ms) {
            let Some(announced) = announced.remove(&head.bucket) else {
                continue;
            };
            finding.case(head.next >= announced, || {
                let (relay, bucket, next, at_ms) =
                    (head.relay, head.bucket, head.next, head.asked_ms);
                format!("at {at_ms} relay {relay} ended bucket {bucket} at {next}, not {announced}")
            });
        }
    }
    finding
}

/// Any relay serves any bucket. What a follower serves is held to the rules for every page.
fn followed(record: &Record) -> Finding {
    let mut finding = Finding::new(Rule::Followed);
    let mut ends: BTreeMap<usize, HashMap<usize, usize>> = BTreeMap::new();
    for page in record.served.iter().filter(|_| !record.has_no_followers) {
        let end = ends.entry(page.bucket).or_default().entry(page.relay);
        let end = end.or_default();
        *end = (*end).max(page.number as usize + 1);
    }
    let out = out_at_the_end(record);
    let mut relays: BTreeSet<usize> = record.replicas.iter().flatten().copied().collect();
    relays.retain(|&relay| !out.contains(&Node::Relay(relay)));
    for (bucket, ends) in ends {
        let newest = ends.values().copied().max().unwrap_or(0);
        let follows = |relay: &&usize| !record.replicas[bucket].contains(relay);
        for relay in relays.iter().filter(follows) {
            let end = ends.get(relay).copied().unwrap_or(0);
            finding.case(end + PULL_SKEW_PAGES >= newest, || {
                format!("relay {relay} served bucket {bucket} up to page {end} of {newest}")
            });
        }
    }
    finding
}

fn out_at_the_end(record: &Record) -> Vec<Node> {
    let lasting = (record.outages.iter()).filter(|outage| outage.to_ms == u64::MAX);
    lasting.flat_map(|outage| outage.nodes.clone()).collect()
}

fn whole_logs(record: &Record) -> [Finding; 3] {
    let mut logs: BTreeMap<(usize, usize), Vec<&Page>> = BTreeMap::new();
    for page in &record.logs {
        logs.entry((page.bucket, page.relay))
            .or_default()
            .push(page);
    }
    let mut unbroken = Finding::new(Rule::Unbroken);
    for log in logs.values_mut() {
        log.sort_by_key(|page| page.number);
        for (index, page) in log.iter().enumerate() {
            let rises = index == 0 || log[index - 1].round < page.round;
            unbroken.case(page.number == index as u64 && rises, || name(page));
        }
    }

    let last = |bucket, relay| logs.get(&(bucket, relay)).and_then(|log| log.last());
    let held = |bucket, relay| last(bucket, relay).map_or(0, |page| page.number as usize + 1);
    let longest = |bucket: usize| {
        record.replicas[bucket]
            .iter()
            .map(|&r| held(bucket, r))
            .max()
    };
    let mut kept = Finding::new(Rule::Kept);
    for page in &record.served {
        kept.case(longest(page.bucket) > Some(page.number as usize), || {
            name(page)
        });
    }
    let mut whole = Finding::new(Rule::Whole);
    let out = out_at_the_end(record);
    for (bucket, replicas) in record.replicas.iter().enumerate() {
        for &relay in replicas
            .iter()
            .filter(|&&relay| !out.contains(&Node::Relay(relay)))
        {
            let (held, longest) = (held(bucket, relay), longest(bucket).unwrap_or(0));
            whole.case(held > 0 && held + PULL_SKEW_PAGES >= longest, || {
                format!("relay {relay} has {held} of bucket {bucket}'s {longest} pages")
            });
        }
    }
    [unbroken, kept, whole]
}

fn name(page: &Page) -> String {
    format!(
        "page {} of bucket {} on relay {}",
        page.number, page.bucket, page.relay
    )
}
