//! A relay must not be able to open a notification, so its program links no crate that can.

use std::collections::BTreeSet;
use std::process::Command;

use serde_json::Value;

/// The package of the program that a relay's machine runs.
const PROGRAM: &str = "lantern-relay";

/// Every workspace crate that `root` links, itself included.
fn linked_by(root: &str) -> BTreeSet<String> {
    let output = Command::new(env!("CARGO"))
        .args(["metadata", "--format-version=1", "--no-deps", "--offline"])
        .output()
        .unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = metadata["packages"].as_array().unwrap();
    let (mut linked, mut next) = (BTreeSet::new(), vec![root]);
    while let Some(name) = next.pop() {
        let package = packages.iter().find(|package| package["name"] == name);
        if let Some(package) = package.filter(|_| linked.insert(name.to_owned())) {
            let dependencies = package["dependencies"].as_array().unwrap().iter();
            let built_in = dependencies.filter(|dependency| dependency["kind"] != "dev");
            next.extend(built_in.filter_map(|dependency| dependency["name"].as_str()));
        }
    }
    linked
}

#[test]
fn the_relays_program_links_nothing_that_can_tell_real_from_cover() {
    let (relay, command) = (linked_by(PROGRAM), linked_by("lantern"));
    assert!(relay.contains("lantern-replica"));
    for forbidden in [
        "lantern-notification",
        "lantern-agent",
        "lantern-phone",
        "lantern-console",
        "lantern-cluster",
        "lantern-testbed",
    ] {
        assert!(command.contains(forbidden), "{forbidden} has been renamed");
        assert!(!relay.contains(forbidden), "the relay links {forbidden}");
    }
}

#[test]
fn neither_the_relay_nor_the_phone_library_links_the_test_federation() {
    let test_federation = "lantern-local-federation";
    assert!(linked_by("lantern").contains(test_federation));
    for program in [PROGRAM, "lantern-ffi"] {
        let linked = linked_by(program);
        assert!(linked.contains("lantern-protocol") && !linked.contains(test_federation));
    }
}

#[test]
fn the_program_has_the_relays_commands_and_no_others() {
    let runs = |words: &[&str]| {
        let mut program = Command::new(env!("CARGO_BIN_EXE_lantern-relay"));
        program.args(words).output().unwrap().status.success()
    };
    assert!(runs(&["run", "--help"]) && runs(&["relay", "run", "--help"]));
    assert!(!runs(&["org", "--help"]) && !runs(&["check", "--help"]));
}

#[test]
fn the_judge_shares_no_code_with_the_product() {
    let linked = Vec::from_iter(linked_by("lantern-judge"));
    assert_eq!(linked, ["lantern-judge", "lantern-workload"]);
}
