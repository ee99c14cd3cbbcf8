//! `lantern replay` on small federations of real processes, read back through its files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::process::{Output, Stdio};
use std::time::UNIX_EPOCH;

use lantern_cluster::{Family, ReservedPort};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::command;

const SMALL: &str = "--relays 6 --buckets 6 --round-ms 500 --peak 20000 --duration 1";
const WHOLE: &str = "--pace-for whole";
const LIGHT_PACE: &str = "--reads light --page-seconds 1";
/// Of "hello", by sha256sum.
const HELLO_SHA256: &str = "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824";

type Row = BTreeMap<String, String>;

fn lantern(folder: &Path, line: &str) -> Output {
    command(folder, line).output().unwrap()
}

#[track_caller]
fn succeed(folder: &Path, line: &str) {
    let output = lantern(folder, line);
    let printed = [output.stdout, output.stderr].concat();
    let printed = String::from_utf8_lossy(&printed);
    assert!(output.status.success(), "{printed}");
}

/// Writes a small workload, and a stage for four relays on these ports.
fn prepare(root: &Path) -> [ReservedPort; 8] {
    succeed(
        root,
        "workload citywide --members 1000 --organizers 3 --out .",
    );
    let ports = [(); 8].map(|()| ReservedPort::new().unwrap());
    let hosts = ports
        .chunks(2)
        .map(|pair| format!("{}:{}", pair[0].address, pair[1].address.port()));
    let hosts = hosts.collect::<Vec<_>>().join(",");
    let settings = "--relays 4 --buckets 4 --round-ms 500 --peak 1000 --pace 32 --phones 20";
    succeed(
        root,
        &format!("replay prepare . --stage stage --hosts {hosts} {settings}"),
    );
    ports
}

fn write_lines(path: &Path, lines: &[Value]) {
    let lines: Vec<_> = lines.iter().map(Value::to_string).collect();
    fs::write(path, lines.join("\n")).unwrap();
}

fn table(path: &Path) -> Vec<Row> {
    let rows = csv::Reader::from_path(path).unwrap().into_deserialize();
    rows.collect::<Result<_, _>>().unwrap()
}

fn summary(result: &Path) -> Value {
    serde_json::from_slice(&fs::read(result.join("summary.json")).unwrap()).unwrap()
}

fn send(at_ms: u64, organizer: i64, to: Value, text: &str) -> Value {
    json!({"at_ms": at_ms, "organizer": organizer, "to": to, "kind": "vote", "text": text})
}

#[test]
fn odd_sends_get_exactly_the_rows_that_they_should() {
    let folder = crate::support::folder();
    let root = folder.path();
    let roster = "organizer,member\n-3,1\n-3,18446744073709551615\n-3,5\n8,1\n8,6\n";
    fs::write(root.join("roster.csv"), roster).unwrap();
    let sends = [
        send(500, -3, json!("all"), "hello"),
        send(500, 8, json!([1, 1, 5]), "hello"),
        send(510, 8, json!([6]), &"x".repeat(4097)),
        send(520, 99, json!([1]), "hello"),
        send(530, 8, json!([]), "hello"),
    ];
    write_lines(&root.join("sends.jsonl"), &sends);
    let away = |at_ms, state| json!({"at_ms": at_ms, "members": [1, 5], "state": state});
    write_lines(
        &root.join("phones.jsonl"),
        &[away(0, "offline"), away(4000, "online")],
    );
    fs::write(root.join("live.jsonl"), "1\n").unwrap();
    succeed(
        root,
        &format!("replay . --out result --phones 1 {WHOLE} {SMALL}"),
    );

    let rows = table(&root.join("result/deliveries.csv"));
    let brief = |row: &Row| {
        ["send", "member", "outcome", "live"]
            .map(|name| &*row[name])
            .join(" ")
    };
    let expected = [
        "0 1 saved 1",
        "0 5 saved 0",
        "0 18446744073709551615 saved 0",
        "1 1 saved 1",
        "1 5 refused 0",
        "2 6 refused 0",
        "3 1 refused 1",
    ];
    assert_eq!(rows.iter().map(brief).collect::<Vec<_>>(), expected);
    for row in rows.iter().filter(|row| row["outcome"] == "saved") {
        assert_eq!(row["text_sha256"], HELLO_SHA256);
        let was_away = ["1", "5"].contains(&row["member"].as_str());
        assert!(!was_away || row["shown_ms"].parse::<u64>().unwrap() >= 4000);
    }
    assert_eq!(summary(&root.join("result"))["live_phones"], 1);
    assert_eq!(fs::read_dir(root.join("result")).unwrap().count(), 4);
}

#[test]
fn audience_keys_show_an_alert_before_it_is_saved_through_churn_and_a_restart() {
    let folder = crate::support::folder();
    let root = folder.path();
    let recipe = "--members 3000 --organizers 2 --groups --churn-percent 0.2 --away-percent 30";
    succeed(root, &format!("workload citywide {recipe} --out ."));
    let shown_a_round_early = |options: &str| {
        succeed(
            root,
            &format!("replay . --out result --phones 20 {options} {WHOLE} {SMALL}"),
        );
        let summary = summary(&root.join("result"));
        assert_eq!(
            (&summary["saved"], &summary["broken"]),
            (&json!(900), &json!([]))
        );
        let ms = |row: &Row, name: &str| row[name].parse::<u64>().unwrap();
        let rows = table(&root.join("result/deliveries.csv"));
        let early = (rows.iter()).filter(|row| ms(row, "shown_ms") + 400 < ms(row, "saved_ms"));
        (early.count(), summary["warm_up_ms"].as_u64().unwrap())
    };
    let (early, warm_up_ms) = shown_a_round_early("--restart-agents");
    assert!(early > 0 && warm_up_ms > 0);
    assert_eq!(shown_a_round_early("--cold").1, 0);
}

#[test]
fn each_member_is_shown_her_own_merged_text() {
    let folder = crate::support::folder();
    let root = folder.path();
    fs::write(root.join("roster.csv"), "1,1\n1,2\n").unwrap();
    let fields = |member, name| json!({"organizer": 1, "member": member, "fields": {"name": name}});
    write_lines(
        &root.join("fields.jsonl"),
        &[fields(1, "ell"), fields(2, "{{name}}")],
    );
    let mut merged = send(0, 1, json!("all"), "h{{name}}o");
    merged["merge"] = true.into();
    write_lines(&root.join("sends.jsonl"), &[merged]);
    succeed(
        root,
        &format!("replay . --out result --cold {WHOLE} {SMALL}"),
    );
    let rows = table(&root.join("result/deliveries.csv"));
    assert_eq!(rows[0]["text_sha256"], HELLO_SHA256);
    assert!(![HELLO_SHA256, ""].contains(&rows[1]["text_sha256"].as_str()));
}

#[test]
fn every_kind_of_fault_costs_time_and_nothing_else() {
    suffer_every_kind_of_fault(WHOLE);
}

#[test]
fn so_it_does_at_the_light_pace() {
    suffer_every_kind_of_fault(LIGHT_PACE);
}

fn suffer_every_kind_of_fault(pace: &str) {
    let folder = crate::support::folder();
    let root = folder.path();
    succeed(
        root,
        "workload trickle --members 2000 --organizers 4 --over 8 --out .",
    );
    let faults = [
        (500, "kill", 0),
        (1500, "restart", 0),
        (2500, "wipe", 1),
        (3000, "restart", 1),
        (4000, "pause", 2),
        (5000, "resume", 2),
        (5500, "partition", 3),
        (7000, "heal", 3),
        (7500, "rollback", 4),
        (8000, "restart", 4),
    ];
    let fault = |(at_ms, fault, relay)| json!({"at_ms": at_ms, "fault": fault, "relays": [relay]});
    write_lines(&root.join("faults.jsonl"), &faults.map(fault));
    succeed(
        root,
        &format!("replay . --out result --phones 30 {pace} {SMALL}"),
    );

    let rows = table(&root.join("result/deliveries.csv"));
    assert_eq!(rows.len(), 600);
    assert!(
        rows.iter()
            .all(|row| row["outcome"] == "saved" && !row["shown_ms"].is_empty())
    );
    let mut copies: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for row in table(&root.join("result/pages.csv")) {
        let page = (row["bucket"].clone(), row["page"].clone());
        copies.entry(page).or_default().push(row["sha256"].clone());
    }
    assert!(!copies.is_empty());
    for hashes in copies.values() {
        assert_eq!((hashes.len(), BTreeSet::from_iter(hashes).len()), (6, 1));
    }
}

#[test]
fn nothing_is_lost_with_the_power_a_disk_or_an_agent_while_phones_read_the_past() {
    let folder = crate::support::folder();
    let root = folder.path();
    let recipe = "--members 600 --organizers 2 --over 8 --away-percent 50";
    succeed(root, &format!("workload trickle {recipe} --out ."));
    let faults = [
        json!({"at_ms": 1000, "fault": "power-loss", "relays": [0]}),
        json!({"at_ms": 1000, "fault": "kill", "organizers": [0]}),
        json!({"at_ms": 1500, "fault": "wipe", "relays": [1]}),
        json!({"at_ms": 3000, "fault": "restart", "relays": [0, 1], "organizers": [0]}),
    ];
    // Silence needs a network of its own, which not every machine allows.
    let has_network = Command::new(env!("CARGO_BIN_EXE_lantern-testbed"))
        .args(["lossy", "--", "true"])
        .output()
        .is_ok_and(|it| it.status.success());
    write_lines(
        &root.join("faults.jsonl"),
        &faults[usize::from(!has_network)..],
    );
    succeed(
        root,
        &format!("replay . --out result --cold --phones 30 --past 200 {LIGHT_PACE} {SMALL}"),
    );
    let summary = summary(&root.join("result"));
    assert_eq!(
        (&summary["saved"], &summary["past_pages"]),
        (&json!(180), &json!(200))
    );
    assert_eq!(summary["saved_to_shown"]["count"], 180);
    for kind in ["backlog", "relay_whole", "agent_sends"] {
        assert!(
            summary["recovery"][kind]["max_ms"].is_u64(),
            "{kind}: {summary}"
        );
    }
}

#[test]
fn subscribers_get_their_own_language_from_a_small_part_of_each_page() {
    let folder = crate::support::folder();
    let root = folder.path();
    let recipe =
        "--members 600 --organizers 5 --overlap 1.5 --busy-members 5 --groups --languages 8";
    succeed(
        root,
        &format!("workload citywide {recipe} --probes 4 --probes-over 1 --probe-bytes 60 --out ."),
    );
    succeed(
        root,
        &format!("replay . --out result {LIGHT_PACE} --channel-members 4 --phones 40 {SMALL}"),
    );
    let summary = summary(&root.join("result"));
    assert_eq!(
        (&summary["reads"], &summary["pace"]),
        (&json!("light"), &json!(41))
    );
    assert_eq!(
        (&summary["saved_to_shown"]["count"], &summary["broken"]),
        (&json!(184), &json!([]))
    );
    assert!(summary["warm_up_ms"].as_u64().unwrap() > 0);
    assert_eq!(summary["wait_lone_live_by_columns"]["1"]["count"], 4);
    let rate = |name: &str| summary[name].as_f64().unwrap();
    let whole = 41.0 * summary["settings"]["column_bytes"].as_f64().unwrap();
    assert!(
        rate("usual_phone_wire_bytes_per_s") < whole / 4.0,
        "{summary}"
    );
    assert!(rate("partner_bytes_per_s") > 0.0);
}

#[test]
fn a_desks_alert_reaches_each_enrolment_once_in_her_language_though_an_agent_is_killed() {
    let folder = crate::support::folder();
    let root = folder.path();
    let recipe = "--members 200 --organizers 4 --overlap 1.5 --languages 3 --text-bytes 60";
    let fault = "--kill-agents-percent 25 --faults-at 1 --restart-after 1";
    succeed(
        root,
        &format!("workload passed-on {recipe} {fault} --out ."),
    );
    succeed(
        root,
        &format!("replay . --out result {LIGHT_PACE} --phones 20 {SMALL}"),
    );
    let pair = |row: &Row| (row["organizer"].clone(), row["member"].clone());
    let rows = table(&root.join("result/deliveries.csv"));
    let enrolments = table(&root.join("roster.csv"));
    assert!(rows.iter().map(pair).eq(enrolments.iter().map(pair)));
    let is_shown = |row: &Row| {
        (&*row["send"], &*row["outcome"]) == ("0", "saved") && !row["shown_ms"].is_empty()
    };
    assert!(rows.iter().all(is_shown));
    let texts = BTreeSet::from_iter(rows.iter().map(|row| &row["text_sha256"]));
    assert_eq!((rows.len(), texts.len()), (300, 3));
}

#[test]
fn sends_stay_pending_when_no_majority_returns() {
    let folder = crate::support::folder();
    let root = folder.path();
    fs::write(root.join("roster.csv"), "1,1\n1,2\n").unwrap();
    write_lines(
        &root.join("sends.jsonl"),
        &[send(1000, 1, json!("all"), "hello")],
    );
    let kill = json!({"at_ms": 0, "fault": "kill", "relays": [0, 1, 2, 3]});
    write_lines(&root.join("faults.jsonl"), &[kill]);
    succeed(
        root,
        &format!("replay . --out result --idle-timeout 1 {WHOLE} {SMALL}"),
    );
    let summary = summary(&root.join("result"));
    assert_eq!(
        (&summary["pending"], &summary["saved"]),
        (&json!(2), &json!(0))
    );
    assert_eq!(summary["unread_relays"], json!([0, 1, 2, 3]));
}

#[test]
fn a_malformed_workload_is_refused_before_anything_starts() {
    let folder = crate::support::folder();
    let root = folder.path();
    let complaint = || {
        let output = lantern(root, &format!("replay . --out result {SMALL}"));
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(complaint().contains("roster.csv"));
    fs::write(root.join("roster.csv"), "1,1\n").unwrap();
    fs::write(root.join("sends.jsonl"), "{\"at_ms\": 0}\n").unwrap();
    assert!(complaint().contains("sends.jsonl, line 1: missing field `organizer`"));
    fs::write(root.join("sends.jsonl"), "").unwrap();
    let kill = json!({"at_ms": 0, "fault": "kill", "relays": [6]});
    write_lines(&root.join("faults.jsonl"), &[kill]);
    assert!(complaint().contains("relay 6"));
    fs::remove_file(root.join("faults.jsonl")).unwrap();
    for option in ["--page-seconds 0.7", "--epsilon 1"] {
        let output = lantern(
            root,
            &format!("replay . --out result --pace-for light {option} {SMALL}"),
        );
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && complaint.contains(&option[..9]));
    }
}

#[test]
fn parts_that_are_started_by_hand_merge_into_the_usual_result() {
    let folder = crate::support::folder();
    let root = folder.path();
    let _ports = prepare(root);
    let family = Family::new().unwrap();
    let spawn = |line: String| {
        family
            .spawn(command(root, &line).stdout(Stdio::null()))
            .unwrap()
    };
    for relay in 0..4 {
        succeed(root, &format!("relay found --dir stage/relay-{relay}"));
    }
    let _relays = [0, 1, 2, 3].map(|relay| spawn(format!("relay run --dir stage/relay-{relay}")));
    // Enrolling can take 10 s on a crowded machine, and must not use up the 8 s of the workload.
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 30;
    let parts = [
        ("organizers", 0),
        ("organizers", 1),
        ("phones", 0),
        ("phones", 1),
    ];
    let players = parts.map(|(role, index)| {
        let part = format!("--part {index}/2 --out {role}{index}");
        spawn(format!(
            "replay {role} . --stage stage --start {start} --duration 8 {part}"
        ))
    });
    for mut player in players {
        assert!(player.wait().unwrap().success());
    }
    let merge = "replay merge . --stage stage --out result organizers0 organizers1 phones0";
    assert!(!lantern(root, merge).status.success());
    succeed(root, &format!("{merge} phones1"));
    let summary = summary(&root.join("result"));
    assert_eq!(
        (&summary["saved"], &summary["live_phones"]),
        (&json!(300), &json!(20))
    );
}

#[test]
fn phones_that_are_stopped_while_they_wait_leave_a_record_that_says_so() {
    let folder = crate::support::folder();
    let root = folder.path();
    let _ports_where_no_relay_runs = prepare(root);
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    let part =
        |role| format!("replay {role} . --stage stage --start {start} --duration 1 --out {role}");
    let family = Family::new().unwrap();
    let mut phones = command(root, &part("phones"));
    let mut phones = family
        .spawn(phones.stdout(Stdio::null()).stderr(Stdio::piped()))
        .unwrap();
    let mut log = BufReader::new(phones.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("waiting for 24 phones")));
    kill_process(Pid::from_child(&phones), Signal::TERM).unwrap();
    assert!(log.any(|line| line.unwrap().contains("wrote phones")));
    assert!(phones.wait().unwrap().success());

    succeed(root, &part("organizers"));
    let merge = "replay merge . --stage stage --out result organizers phones";
    assert!(!lantern(root, merge).status.success());
    let alarms = &summary(&root.join("result"))["alarms"];
    assert_eq!(alarms, &json!(["stopped with 24 phones still reading"]));
}
