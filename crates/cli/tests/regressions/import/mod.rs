//! Importing a roster. The quick cases are in `processes/console` and in the console's own tests.

mod decisions;
mod shared_groups;
mod slips;
mod statuses;
mod tenants;

use std::io::{Cursor, Write};
use std::process::Command;

use serde_json::Value;
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::support::organizer::Organizer;
use crate::support::printed;

#[test]
fn a_workbook_that_outgrows_the_memory_costs_the_file_and_not_the_agent() {
    let her = Organizer::start();
    her.import("id\n1\n", "").unwrap();
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default();
    zip.start_file("content.xml", options).unwrap();
    let cell = format!("<table-cell><p>{}</p></table-cell>", "x".repeat(100_000));
    let rows = format!("<table-row number-rows-repeated='1300'>{cell}</table-row>");
    write!(zip, "<table name='A'>{rows}</table>").unwrap();
    let file = zip.finish().unwrap().into_inner();

    let status = std::fs::read_to_string(format!("/proc/{}/status", her.pid)).unwrap();
    let used = status.lines().find_map(|it| it.strip_prefix("VmData:"));
    let used_kib: u64 = used.unwrap().trim_end_matches("kB").trim().parse().unwrap();
    let limit = format!("--data={}", (used_kib + (88 << 10)) << 10);
    let options = [format!("--pid={}", her.pid), limit];
    printed(Command::new("prlimit").args(options).output().unwrap());

    let refusal = her.client.upload::<Value>("imports", file).unwrap_err();
    assert!(refusal.to_string().contains("memory"), "{refusal}");
    assert_eq!(her.count(), 1);
}
