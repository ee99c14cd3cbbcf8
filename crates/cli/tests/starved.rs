//! Relays that are paused for most of the time.
//!
//! Other tests beside this one would starve its agents too. So it is a program of its own.

#[allow(dead_code, reason = "the other programs use the rest")]
#[path = "processes/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde_json::{Value, json};

#[track_caller]
fn succeed(folder: &Path, line: &str) {
    let output = support::command(folder, line).output().unwrap();
    let printed = [output.stdout, output.stderr].concat();
    let printed = String::from_utf8_lossy(&printed);
    assert!(output.status.success(), "{printed}");
}

/// Each relay runs for 150 ms in every second, and no two together. Unlike a quota, that needs no rights.
#[test]
fn relays_that_get_a_seventh_of_the_processor_go_on_saving_alerts() {
    const STARVED_S: u64 = 36;
    let folder = support::folder();
    let root = folder.path();
    let recipe = "--members 2000 --organizers 20 --probes 40 --probes-over 16";
    succeed(root, &format!("workload silence {recipe} --out ."));
    let turns = (0..STARVED_S).flat_map(|second| (0..6).map(move |relay| (second, relay)));
    let faults = turns.flat_map(|(second, relay)| {
        let at_ms = 1000 * second + 166 * relay;
        [(at_ms, "pause", relay), (at_ms + 850, "resume", relay)]
    });
    let mut faults = Vec::from_iter(faults);
    faults.sort_unstable();
    let fault = |(at_ms, fault, relay)| json!({"at_ms": at_ms, "fault": fault, "relays": [relay]});
    let faults = Vec::from_iter(faults.into_iter().map(fault));
    let lines = Vec::from_iter(faults.iter().map(Value::to_string));
    fs::write(root.join("faults.jsonl"), lines.join("\n")).unwrap();
    let options = "--relays 6 --buckets 6 --peak 20000 --phones 40 --cold --reads light";
    succeed(root, &format!("replay . --out result {options}"));

    let rows = csv::Reader::from_path(root.join("result/deliveries.csv")).unwrap();
    let rows: Vec<BTreeMap<String, String>> = rows.into_deserialize().map(Result::unwrap).collect();
    let saved_ms = Vec::from_iter(rows.iter().map(|it| it["saved_ms"].parse::<u64>().unwrap()));
    assert_eq!(saved_ms.len(), 40);
    assert!(
        saved_ms.iter().all(|it| *it < 1000 * STARVED_S),
        "{saved_ms:?}"
    );
}
