//! `lantern check` on real processes: its quickest scenarios, and its judgement of a replay.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::Command;

/// Runs `lantern` in `folder`, and returns whether it succeeded and what it printed.
fn lantern(folder: &Path, arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    let output = command
        .args(arguments.split_whitespace())
        .current_dir(folder)
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn a_cluster_survives_power_loss_and_a_phone_forgery_while_stolen_keys_are_caught() {
    survives_and_catches("--pace-for whole");
}

#[test]
fn so_does_one_at_the_light_pace() {
    survives_and_catches("--reads light");
}

#[test]
fn so_does_one_whose_phones_read_encrypted() {
    survives_and_catches("");
}

#[test]
fn three_replicas_learn_nothing_of_a_light_reader_nor_six_of_an_encrypted_one_and_controls_are_caught()
 {
    let arguments = "check replicas control-replicas --reads light --seed 1";
    let (passed, report) = lantern(crate::support::folder().path(), arguments);
    assert!(passed, "{report}");
    assert_eq!(
        report.matches("caught control-replicas").count(),
        4,
        "{report}"
    );
}

fn survives_and_catches(setting: &str) {
    let folder = crate::support::folder();
    let arguments =
        format!("check all-lose-power forgery control-keys --relays 6 --seed 1 {setting}");
    let (passed, report) = lantern(folder.path(), &arguments);
    assert!(passed, "{report}");
    assert_eq!(report.matches(": HELD").count(), 6, "{report}");
    for rule in [
        "a page is the same on every relay",
        "what is shown was sent",
    ] {
        assert!(
            report.contains(&format!("caught control-keys: {rule}")),
            "{report}"
        );
    }
    assert!(
        folder
            .path()
            .join("check-1/all-lose-power/record.json")
            .exists()
    );
}

#[test]
fn a_replay_is_judged_against_its_workload_and_its_faults() {
    let folder = crate::support::folder();
    let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    let judge = || lantern(folder.path(), "check --replay . .");
    write("roster.csv", "organizer,member\n0,1\n0,2\n");
    write(
        "sends.jsonl",
        r#"{"at_ms":0,"organizer":0,"to":"all","kind":"vote","urgent":false,"text":"abc"}"#,
    );
    write("summary.json", "{}");
    write("pages.csv", "");
    write("deliveries.csv", "");
    assert!(
        !judge().0 && judge().1.contains("NO CASES"),
        "{}",
        judge().1
    );
    let hash = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    let pages: String = (0..3)
        .map(|relay| format!("{relay},0,0,9,100,{hash}\n"))
        .collect();
    write(
        "pages.csv",
        &format!("relay,bucket,page,round,bytes,sha256\n{pages}"),
    );
    let deliver = |rows: &[(u32, u32)]| {
        let row = |(member, shown_ms): &(u32, u32)| {
            format!("0,{member},saved,1000,{shown_ms},{hash},1\n")
        };
        let rows: String = rows.iter().map(row).collect();
        write(
            "deliveries.csv",
            &format!("send,member,outcome,saved_ms,shown_ms,text_sha256,live\n{rows}"),
        );
    };

    deliver(&[(1, 2_000), (2, 2_000)]);
    assert!(judge().0, "{}", judge().1);
    deliver(&[(1, 2_000)]);
    assert!(judge().1.contains("send 0 to member 2: Unanswered"));
    deliver(&[(1, 2_000), (2, 20_000)]);
    assert!(judge().1.contains("9000 ms late"));
    let pause = r#"{"at_ms":1500,"fault":"pause","relays":[0,1]}"#;
    write(
        "faults.jsonl",
        &format!(
            "{pause}\n{}",
            pause.replace("1500", "15000").replace("pause", "resume")
        ),
    );
    assert!(judge().0, "{}", judge().1);
}
