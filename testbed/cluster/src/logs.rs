//! The last lines that processes have written.

use std::fs;
use std::path::Path;

const LINES_AFTER_A_PANIC: usize = 40;

pub(crate) fn end(log: &Path, count: usize) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines = Vec::from_iter(log.lines());
    lines[lines.len().saturating_sub(count)..].join("\n")
}

/// A test's folder is deleted with its logs, so a test that fails prints their ends first.
pub fn print_after_a_panic(folder: &Path) {
    if !std::thread::panicking() {
        return;
    }
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let mut logs = Vec::from_iter(entries.map(|it| it.path()));
    logs.retain(|it| it.is_file() && it.extension().is_some_and(|it| it == "log"));
    logs.sort();
    for log in logs {
        eprintln!("--- {}\n{}", log.display(), end(&log, LINES_AFTER_A_PANIC));
    }
}
