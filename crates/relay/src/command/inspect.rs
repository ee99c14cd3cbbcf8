//! `lantern relay preflight` and `lantern relay status`.

use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use futures_util::future::join_all;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{RelayEntry, Shard};
use tokio::runtime::Runtime;

use super::probe;
use crate::operate::{Vitals, visit_now};
use crate::{Error, Home};

pub fn preflight(home: &Home, json: bool) -> anyhow::Result<ExitCode> {
    let (directories, me) = home.listing()?;
    home.check_directories_writable()?;
    home.check_logs(&directories)?;
    let directory = directories.at_time(now_ms());
    let others = directory.relays.iter().filter(|relay| relay.id != me.id);
    let answers = Runtime::new()?.block_on(join_all(others.map(clock_offset_ms)));
    let offsets_ms = answers.into_iter().flatten().collect();
    let findings = Vitals::measure(home, &directories, me.id, offsets_ms, &Default::default())
        .findings(directory);
    if json {
        println!("{}", serde_json::to_string_pretty(&findings)?);
    } else {
        for finding in &findings {
            let verdict = if finding.ok { "ok" } else { "FAILED" };
            println!("{:<10}  {verdict:<6}  {}", finding.check, finding.detail);
        }
    }
    Ok(exit_code(findings.iter().all(|finding| finding.ok)))
}

/// The relay's first shards that have begun without it. A later version may have been signed before
/// the launch or long after, and only the relays can tell.
pub fn begun_shards(home: &Home) -> anyhow::Result<Vec<Shard>> {
    let (directories, me) = home.listing()?;
    let first = directories.version(1).expect("there is always version 1");
    let own = Vec::from_iter(first.shards_held_by(me.id));
    if directories.latest().version == 1 || own.is_empty() {
        return Ok(Vec::new());
    }
    let relays = &directories.at_time(now_ms()).relays;
    let has_begun = async |shard: &Shard| {
        let bucket = first.settings.buckets_of(*shard).next()?;
        let answers = join_all(relays.iter().map(|it| probe::has_pages(it, bucket))).await;
        answers.contains(&true).then_some(*shard)
    };
    let begun = Runtime::new()?.block_on(join_all(own.iter().map(has_begun)));
    let begun = Vec::from_iter(begun.into_iter().flatten());
    anyhow::ensure!(begun != own, Error::PastFounding);
    Ok(begun)
}

pub fn status(home: &Home, address: Option<String>, json: bool) -> anyhow::Result<ExitCode> {
    let (directories, mut me) = home.listing()?;
    let web_address = me.web_address.clone().filter(|_| address.is_none());
    me.public_address = address.unwrap_or_else(|| me.public_address.clone());
    let answer = Runtime::new()?.block_on(probe::status(&me));
    let (mut status, _) = answer.with_context(|| {
        format!(
            "no answer at {:?}; is the relay running?",
            me.public_address
        )
    })?;
    // The relay's own last visit may be some seconds old.
    let web_address = web_address.filter(|_| !status.has_web_via);
    let found = web_address.and_then(|url| visit_now(me.id, &url, None));
    let found = found.filter(|it| !status.problems.contains(it));
    status.problems.extend(found);
    if json {
        println!("{}", serde_json::to_string_pretty(&status)?);
        return Ok(exit_code(status.problems.is_empty()));
    }
    println!(
        "Relay {}, release {}, directory version {}, {} agents linked",
        status.relay, status.release, status.directory, status.agents
    );
    let findings = status.vitals.findings(directories.at_time(now_ms()));
    for finding in findings.iter().filter(|finding| finding.ok) {
        println!("  {}", finding.detail);
    }
    for shard in &status.shards {
        let (role, next) = (shard.replica.role, shard.replica.next_page);
        println!("  shard {}: {role:?}, next page {next}", shard.shard);
        if let repaired @ 1.. = shard.replica.repaired_pages {
            println!("    damaged pages repaired since the start: {repaired}; check the disk");
        }
    }
    for problem in &status.problems {
        println!("PROBLEM: {problem}");
    }
    Ok(exit_code(status.problems.is_empty()))
}

/// How far the relay's clock is ahead of this one, taking its answer to be half a round trip old.
async fn clock_offset_ms(relay: &RelayEntry) -> anyhow::Result<i64> {
    let (status, round_trip) = probe::status(relay).await?;
    let ours_ms = now_ms().saturating_sub(round_trip.as_millis() as u64 / 2);
    Ok(status.clock_ms.wrapping_sub(ours_ms) as i64)
}

fn exit_code(healthy: bool) -> ExitCode {
    ExitCode::from(u8::from(!healthy))
}
