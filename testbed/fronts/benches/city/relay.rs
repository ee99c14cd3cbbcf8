//! One server, and what it has used.

use std::collections::BTreeMap;
use std::fs::{read_dir, read_to_string};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use lantern_protocol::{Bucket, PageNumber};
use lantern_serve::{Limits, Server, Source};
use serde_json::{Value, json};

use crate::Options;

struct Usage {
    at: Instant,
    /// By the threads' name.
    processor_ns: BTreeMap<String, u64>,
    wire_bytes: u64,
}

pub fn run(index: usize, options: &Options) -> Result<()> {
    // The lossy network carries only 127.0.0.0/16, and would be too slow for all six relays.
    let address = if index == 0 {
        "127.0.0.1:0"
    } else {
        "127.255.0.1:0"
    };
    let (listener, mut lines) = (TcpListener::bind(address)?, std::io::stdin().lines());
    println!("{}", json!(listener.local_addr()?));
    let mut archive = crate::archive(&lines.nth(1).context("no addresses")??, options)?;
    archive.question_folder = (options.folder.as_ref()).map(|it| it.join(index.to_string()));
    let archive = Arc::new(archive);
    // A real relay has its pages' certificates already.
    for bucket in (0..options.buckets).map(Bucket).filter(|_| archive.signs) {
        for page in 0..options.past_pages(bucket) {
            archive.read(bucket, PageNumber(page))?;
        }
    }
    let limits = Limits {
        uplink_bits_per_s: Some(options.uplink_mbit * 1_000_000),
        ..Limits::default()
    };
    let server = lantern_fronts::serve(&archive, index, listener, limits)?;
    let mut before = Usage::of(&server)?;
    println!("null");
    for line in lines {
        if line? == "page" {
            for bucket in (0..options.buckets).map(Bucket) {
                let number = archive.grow_bucket(bucket);
                server.publish(bucket, number, archive.read(bucket, number)?);
            }
            println!("null");
        } else {
            let since = std::mem::replace(&mut before, Usage::of(&server)?);
            println!("{}", report(&server, &since, &before)?);
        }
    }
    Ok(())
}

fn report(server: &Server, before: &Usage, after: &Usage) -> Result<Value> {
    let elapsed_us = (after.at - before.at).as_micros() as u64;
    let used = |(name, ns): (&String, &u64)| {
        (
            name.clone(),
            ns.saturating_sub(*before.processor_ns.get(name).unwrap_or(&0)) / elapsed_us,
        )
    };
    let threads = BTreeMap::from_iter(
        after
            .processor_ns
            .iter()
            .map(used)
            .filter(|(_, it)| *it > 0),
    );
    let status = read_to_string("/proc/self/status")?;
    let peak = status
        .lines()
        .find_map(|it| it.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(json!({
        "millicores": threads.values().sum::<u64>(),
        "by_thread": threads,
        "mbit_per_s": 8 * (after.wire_bytes - before.wire_bytes) / elapsed_us,
        "peak_mib": peak.context("no peak")?.trim().parse::<u64>()? >> 10,
        "counts": server.subscriptions(),
    }))
}

impl Usage {
    fn of(server: &Server) -> Result<Self> {
        let mut processor_ns = BTreeMap::new();
        for thread in read_dir("/proc/self/task")? {
            let path = thread?.path();
            // A thread may have ended meanwhile.
            if let [Ok(name), Ok(times)] =
                ["comm", "schedstat"].map(|it| read_to_string(path.join(it)))
            {
                let ns: u64 = times.split(' ').next().context("no time")?.parse()?;
                *processor_ns.entry(name.trim().to_string()).or_default() += ns;
            }
        }
        Ok(Self {
            at: Instant::now(),
            processor_ns,
            wire_bytes: server.stats().counts.wire_bytes,
        })
    }
}
