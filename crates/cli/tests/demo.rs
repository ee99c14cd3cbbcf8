//! `lantern demo`, used as its own output says to.
//!
//! This is a program of its own so that a plain `cargo test` sends an alert through real processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Killed if the test fails.
struct Demo(Child);

impl Drop for Demo {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start(scratch: &Path, options: &[&str]) -> Demo {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    command.arg("demo").args(options).env("TMPDIR", scratch);
    Demo(command.stdout(Stdio::piped()).spawn().unwrap())
}

/// The lines up to and including the first that holds `text`.
fn read_until(demo: &mut Demo, text: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for line in BufReader::new(demo.0.stdout.as_mut().unwrap()).lines() {
        lines.push(line.unwrap());
        if lines.last().unwrap().contains(text) {
            return lines;
        }
    }
    panic!("the demo ended early: {lines:#?}");
}

fn shell(line: &str) -> String {
    let output = Command::new("sh").args(["-c", line]).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn processes_in(scratch: &Path) -> usize {
    let scratch = scratch.to_str().unwrap();
    std::fs::read_dir("/proc")
        .unwrap()
        .filter_map(|process| std::fs::read(process.ok()?.path().join("cmdline")).ok())
        .filter(|line| String::from_utf8_lossy(line).contains(scratch))
        .count()
}

fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    lantern_cluster::within(TIMEOUT, || condition().then_some(())).expect(what);
}

#[test]
fn the_demo_shows_an_alert_takes_another_and_leaves_nothing_after_ctrl_c() {
    let lines = play(&[]);
    let questions = lines.iter().filter(|line| line.contains("  ..."));
    assert!(questions.count() >= 3, "{lines:#?}");
}

#[test]
fn so_does_it_at_the_whole_pace() {
    play(&["--pace-for", "whole"]);
}

fn play(options: &[&str]) -> Vec<String> {
    let scratch = tempfile::tempdir().unwrap();
    let mut demo = start(scratch.path(), options);
    let lines = read_until(&mut demo, "member inbox");
    let count = |text| lines.iter().filter(|line| line.contains(text)).count();
    assert_eq!(count("14 Alder Street"), 2);
    assert_eq!(count("only the phone knows"), 1);
    assert_eq!(count("http://127.0.0.1:"), 1);
    assert_eq!(processes_in(scratch.path()), 6 + 1 + 3);

    let [.., send, inbox] = lines.as_slice() else {
        panic!("{lines:?}")
    };
    shell(send);
    eventually("the alert arrives", || shell(inbox).contains("Friday"));

    kill_process(Pid::from_child(&demo.0), Signal::INT).unwrap();
    assert!(demo.0.wait().unwrap().success());
    eventually("all processes end", || processes_in(scratch.path()) == 0);
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    lines
}

#[test]
fn killing_the_demo_kills_its_relays() {
    let scratch = tempfile::tempdir().unwrap();
    let mut demo = start(scratch.path(), &[]);
    read_until(&mut demo, "Enrolling");
    assert!(processes_in(scratch.path()) >= 7);
    drop(demo);
    eventually("all processes end", || processes_in(scratch.path()) == 0);
}
