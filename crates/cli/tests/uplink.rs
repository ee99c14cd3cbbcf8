//! Relays whose phones need more than their uplinks carry.
//!
//! This counts rounds without a page, and other tests beside it would add to those. So it is a program of its own.

use std::path::Path;
use std::process::Command;

use lantern_protocol::{CertifiedPage, Places};
use serde_json::Value;

fn command(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    command.args(line.split_whitespace()).current_dir(folder);
    command
}

#[test]
fn relays_that_are_short_of_uplink_skip_at_most_half_the_rounds_and_lose_nothing() {
    // At the full pace each relay's 60 phones would take 3.6 Mbit/s, and its rounds 0.9.
    let uplink_mbit = "3.7";
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path();
    let workload = "workload trickle --members 2000 --organizers 4 --over 6 --out .";
    assert!(command(root, workload).status().unwrap().success());
    let settings = "--relays 6 --buckets 6 --round-ms 500 --peak 20000 --pace 15 --column-bytes 224 --phones 360 --cold";
    let line = format!("replay . --out result {settings}");
    let mut replay = command(root, &line);
    let output = replay
        .env("LANTERN_UPLINK_MBIT", uplink_mbit)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    let summary = std::fs::read(root.join("result/summary.json")).unwrap();
    let summary: Value = serde_json::from_slice(&summary).unwrap();
    assert_eq!(summary["saved"], 600, "{summary}");
    assert_eq!(summary["wait_all"]["count"], 600, "{summary}");
    let settings = serde_json::from_value(summary["settings"].clone()).unwrap();
    let places = Places::wire_bytes(15);
    let full = (CertifiedPage::wire_bytes(&settings, 15) + places).to_string();
    let sizes = summary["page_bytes"].as_object().unwrap();
    assert!(sizes.keys().eq([&full]), "{summary}");
    let [rounds, skipped] = ["rounds", "lost_rounds"].map(|name| summary[name].as_u64().unwrap());
    assert!((rounds / 8..=rounds / 2).contains(&skipped), "{summary}");
}
