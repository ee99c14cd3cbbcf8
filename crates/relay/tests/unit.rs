//! The packaged systemd unit, against the program that the package installs.

use std::process::Command;

use tempfile::TempDir;

#[test]
fn the_systemd_unit_runs_a_command_that_exists() {
    let unit = include_str!("../../../packaging/lantern-relay.service");
    let start = "ExecStart=/usr/bin/lantern-relay ";
    let line = unit.lines().find_map(|line| line.strip_prefix(start));
    let dir = TempDir::new().unwrap();
    let line = line
        .unwrap()
        .replace("/var/lib/lantern", dir.path().to_str().unwrap());
    let args = line.split(' ').filter(|arg| !arg.starts_with('$'));
    let mut program = Command::new(env!("CARGO_BIN_EXE_lantern-relay"));
    let output = program.args(args).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("lantern relay init"), "{message}");
}

#[test]
fn the_receive_buffer_is_raised_and_never_lowered() {
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../packaging/raise-receive-buffer"
    );
    let dir = TempDir::new().unwrap();
    let setting = dir.path().join("rmem_max");
    for (before, after) in [("212992\n", "4194304\n"), ("7500000\n", "7500000\n")] {
        std::fs::write(&setting, before).unwrap();
        assert!(
            Command::new(script)
                .arg(&setting)
                .status()
                .unwrap()
                .success()
        );
        assert_eq!(std::fs::read_to_string(&setting).unwrap(), after);
    }
}
