//! Judges the result of `lantern replay` against its workload, from the files alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result};
use lantern_workload::{Absences, FaultKind, Id, Kind, Workload};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::record::{Node, Outage, OutageKind, Outcome, Page, Recipient, Record, Send, Shown};
use crate::rules::reach::majority_windows;
use crate::{Rule, Run, sha256};

/// What the judge takes from summary.json.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Facts {
    pub epsilon: f64,
    /// The relays of each bucket. Without it they are taken from the pages.
    pub replicas: Option<Vec<Vec<usize>>>,
    pub live_phones: Option<usize>,
    pub phone_sleep_ms: u64,
    /// The live members whose phones sleep so long, unless all do.
    pub dozing_members: Option<BTreeSet<Id>>,
    pub alarms: Vec<String>,
    /// Pages that were made ahead of the clock. Logs are judged from the next one on.
    pub past_pages: u64,
}

#[derive(Deserialize)]
struct DeliveryRow {
    send: Option<usize>,
    member: Id,
    outcome: Option<String>,
    saved_ms: Option<u64>,
    shown_ms: Option<u64>,
    text_sha256: Option<String>,
    live: Option<u8>,
    bucket: Option<usize>,
    kind: Option<Kind>,
    /// It tells apart the copies of a send that is passed on, which share its line.
    organizer: Option<Id>,
}

#[derive(Deserialize)]
struct PageRow {
    relay: usize,
    bucket: usize,
    page: u64,
    round: u64,
    bytes: usize,
    #[serde(with = "hex")]
    sha256: [u8; 32],
    directory: Option<u32>,
}

impl Facts {
    pub fn read(result: &Path) -> Result<Self> {
        let path = result.join("summary.json");
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Reads deliveries.csv and pages.csv in `result`.
pub fn judge(workload: &Workload, result: &Path, facts: Facts) -> Result<Run> {
    let page = |row: PageRow| Page {
        relay: row.relay,
        bucket: row.bucket,
        number: row.page.wrapping_sub(facts.past_pages),
        round: row.round,
        directory: row.directory.unwrap_or(1),
        bytes: row.bytes,
        sha256: row.sha256,
        authentic: None,
    };
    let logs: Vec<Page> = (rows(&result.join("pages.csv"))?.into_iter().map(page)).collect();
    let versions = logs.iter().map(|page| page.directory);
    let mut record = Record {
        replicas: facts.replicas.unwrap_or_else(|| replicas(&logs)),
        budgeted: versions.filter(|_| facts.epsilon > 0.0).collect(),
        phone_sleep_ms: facts.phone_sleep_ms,
        dozing: facts.dozing_members,
        alarms: Some(facts.alarms),
        outages: outages(workload),
        absences: Absences::of(workload),
        logs,
        ..Record::default()
    };
    anyhow::ensure!(
        (record.logs.iter()).all(|page| page.bucket < record.replicas.len()),
        "pages.csv has a bucket that summary.json lacks"
    );
    read_deliveries(workload, result, &mut record)?;
    let mut rules = vec![Rule::Agreed, Rule::Unbroken, Rule::Whole, Rule::PageSizes];
    if (workload.sends.iter()).any(|send| workload.audience(send).next().is_some()) {
        rules.extend([Rule::Settled, Rule::Shown, Rule::Once, Rule::Genuine]);
        rules.extend((facts.live_phones != Some(0)).then_some(Rule::Timely));
    }
    Ok(Run::judged("replay", &record, &rules))
}

/// The last time that these replicas had a majority again after losing it, if they did.
pub fn majority_regained_ms(workload: &Workload, replicas: &[usize]) -> Option<u64> {
    let (from_ms, _) = *majority_windows(&outages(workload), replicas).last()?;
    (from_ms > 0).then_some(from_ms)
}

fn replicas(pages: &[Page]) -> Vec<Vec<usize>> {
    let mut relays: BTreeMap<usize, BTreeSet<usize>> = BTreeMap::new();
    for page in pages.iter().filter(|page| page.bucket <= u16::MAX.into()) {
        relays.entry(page.bucket).or_default().insert(page.relay);
    }
    let buckets = relays.keys().last().map_or(0, |last| last + 1);
    (0..buckets)
        .map(|bucket| relays.remove(&bucket).into_iter().flatten().collect())
        .collect()
}

/// The recipients come from the workload, so that a row left out of the result is noticed.
fn read_deliveries(workload: &Workload, result: &Path, record: &mut Record) -> Result<()> {
    let mut places = HashMap::new();
    for (place, send) in workload.sends.iter().enumerate() {
        places.insert((send.line, Some(send.organizer)), place);
        places.entry((send.line, None)).or_insert(place);
    }
    let mut reported = HashMap::new();
    for row in rows::<DeliveryRow>(&result.join("deliveries.csv"))? {
        let outcome = match (row.outcome.as_deref(), row.saved_ms) {
            (Some("saved"), Some(at_ms)) => Outcome::Saved(at_ms),
            (Some("refused"), _) => Outcome::Refused,
            _ => Outcome::Pending,
        };
        let send = (row.send).and_then(|line| places.get(&(line, row.organizer)).copied());
        let bucket = row.bucket.filter(|&bucket| bucket < record.replicas.len());
        (reported.entry((send, row.member))).or_insert((outcome, bucket));
        if let Some(hash) = row.text_sha256 {
            record.shown.push(Shown {
                send,
                member: row.member,
                organizer: None,
                kind: row.kind,
                text_sha256: hex::FromHex::from_hex(hash).context("a bad text_sha256")?,
                at_ms: row.shown_ms.filter(|_| row.live == Some(1)),
            });
        }
    }
    for (index, send) in workload.sends.iter().enumerate() {
        let recipient = |&member: &Id| {
            let row = reported.get(&(Some(index), member)).copied();
            let (outcome, bucket) = row.unwrap_or((Outcome::Unanswered, None));
            let varies = send.merge || !send.translations.is_empty();
            let merged = varies.then(|| workload.text_for(send, member));
            Recipient {
                merged_sha256: merged.map(|text| sha256(text.as_bytes())),
                ..Recipient::new(member, bucket, outcome)
            }
        };
        record.sends.push(Send {
            organizer: send.organizer,
            at_ms: send.at_ms,
            kind: send.kind,
            text_sha256: sha256(send.text.as_bytes()),
            recipients: workload.recipients(send).iter().map(recipient).collect(),
        });
    }
    Ok(())
}

fn outages(workload: &Workload) -> Vec<Outage> {
    let mut outages: Vec<Outage> = Vec::new();
    for fault in &workload.faults {
        let relays: Vec<Node> = fault.relays.iter().copied().map(Node::Relay).collect();
        let begin = |kind, nodes| Outage {
            nodes,
            kind,
            from_ms: fault.at_ms,
            to_ms: u64::MAX,
        };
        let each = |kind| relays.iter().map(move |&relay| begin(kind, vec![relay]));
        let ends: &[OutageKind] = match fault.fault {
            FaultKind::Restart => &[OutageKind::Wiped, OutageKind::Killed, OutageKind::Stalled],
            FaultKind::Resume => &[OutageKind::Stalled],
            FaultKind::Heal => &[OutageKind::Hindered],
            _ => &[],
        };
        for open in outages.iter_mut().filter(|outage| outage.to_ms == u64::MAX) {
            let named = open.kind == OutageKind::Hindered || relays.contains(&open.nodes[0]);
            if named && ends.contains(&open.kind) {
                open.to_ms = fault.at_ms;
            }
        }
        match fault.fault {
            FaultKind::Kill | FaultKind::Silence | FaultKind::PowerLoss => {
                outages.extend(each(OutageKind::Killed))
            }
            FaultKind::Wipe | FaultKind::Rollback => outages.extend(each(OutageKind::Wiped)),
            FaultKind::Pause => outages.extend(each(OutageKind::Stalled)),
            FaultKind::Partition => outages.push(begin(OutageKind::Hindered, relays.clone())),
            FaultKind::Restart | FaultKind::Resume | FaultKind::Heal => {}
        }
    }
    outages
}

fn rows<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let read = || -> csv::Result<_> { csv::Reader::from_path(path)?.deserialize().collect() };
    read().with_context(|| format!("cannot read {}", path.display()))
}
