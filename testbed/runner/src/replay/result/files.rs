//! The files of a result.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};

use super::deliveries::{Deliveries, Outcome};
use crate::replay::record::{PageRow, Received};
use lantern_workload::Workload;

/// Writes an unknown value as an empty field.
struct Field<T>(Option<T>);

impl<T: std::fmt::Display> std::fmt::Display for Field<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(f))
    }
}

pub fn write(
    folder: &Path,
    name: &str,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<()> {
    let path = folder.join(name);
    let written = fs::create_dir_all(folder).and_then(|()| {
        let mut out = BufWriter::new(File::create(&path)?);
        fill(&mut out)?;
        out.flush()
    });
    written.with_context(|| format!("cannot write {}", path.display()))
}

pub fn deliveries(out: &mut impl Write, workload: &Workload, all: &Deliveries) -> io::Result<()> {
    writeln!(
        out,
        "send,member,outcome,saved_ms,shown_ms,text_sha256,live,bucket,kind,organizer"
    )?;
    for row in all.offered.iter().chain(&all.doubled).chain(&all.unasked) {
        let outcome = row.outcome.map(|outcome| match outcome {
            Outcome::Saved => "saved",
            Outcome::Refused => "refused",
            Outcome::Pending => "pending",
        });
        writeln!(
            out,
            "{},{},{},{},{},{},{},{},{},{}",
            Field(row.send.map(|send| workload.sends[send].line)),
            row.member,
            Field(outcome),
            Field(row.saved_ms),
            Field(row.shown.map(|(at_ms, _)| at_ms)),
            Field(row.shown.map(|(_, alert)| hex::encode(alert.text_sha256))),
            u8::from(row.live),
            Field(row.bucket),
            Field(
                row.shown
                    .map(|(_, alert)| format!("{:?}", alert.kind).to_lowercase())
            ),
            Field(row.send.map(|send| workload.sends[send].organizer)),
        )?;
    }
    Ok(())
}

pub fn pages(out: &mut impl Write, rows: &[&PageRow]) -> io::Result<()> {
    writeln!(out, "relay,bucket,page,round,bytes,sha256,directory")?;
    rows.iter().try_for_each(|row| {
        let (relay, bucket, sha256) = (row.relay, row.bucket, hex::encode(row.sha256));
        let (page, round, bytes) = (row.page, row.round, row.bytes);
        writeln!(
            out,
            "{relay},{bucket},{page},{round},{bytes},{sha256},{}",
            row.directory
        )
    })
}

pub fn timeline(
    out: &mut impl Write,
    workload: &Workload,
    deliveries: &Deliveries,
    received: &[Received],
) -> io::Result<()> {
    let mut seconds: BTreeMap<u64, [u64; 6]> = BTreeMap::new();
    let mut add = |column: usize, at_ms: Option<u64>, count| {
        if let Some(at_ms) = at_ms {
            seconds.entry(at_ms / 1000).or_default()[column] += count;
        }
    };
    for row in &deliveries.offered {
        let shown_ms = row.shown.map(|(at_ms, _)| at_ms);
        add(0, row.send.map(|send| workload.sends[send].at_ms), 1);
        add(1, row.saved_ms, 1);
        add(2, shown_ms, 1);
        add(3, shown_ms, row.live.into());
    }
    for part in received {
        for (column, counts) in [(4, &part.wire_bytes), (5, &part.dials)] {
            for (second, count) in (0..).zip(counts) {
                add(column, Some(second * 1000), *count);
            }
        }
    }
    writeln!(
        out,
        "second,sent,saved,shown,shown_live,live_wire_bytes,live_dials"
    )?;
    for (second, [sent, saved, shown, live, bytes, dials]) in seconds {
        writeln!(
            out,
            "{second},{sent},{saved},{shown},{live},{bytes},{dials}"
        )?;
    }
    Ok(())
}
