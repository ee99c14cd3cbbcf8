//! `lantern fed status`.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use lantern_federation::health::Health;
use lantern_federation::{Folder, ids};

use super::http::Http;
use super::metrics;
use crate::terminal::{plain, time};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    json: bool,
    /// Leave the organizers out of the exit code.
    #[arg(long)]
    relays: bool,
    /// Stay up, and serve Prometheus's /metrics at this address, such as 127.0.0.1:9466. Anyone who can
    /// reach it sees which organizers are online.
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["json", "relays"])]
    serve: Option<SocketAddr>,
    /// The pause between two surveys.
    #[arg(long, value_name = "SECONDS", requires = "serve", default_value_t = 15,
        value_parser = clap::value_parser!(u64).range(1..=60))]
    every: u64,
}

pub fn run(folder: &Folder, args: Args) -> Result<ExitCode> {
    if let Some(address) = args.serve {
        match metrics::serve(folder, address, Duration::from_secs(args.every))? {}
    }
    let health = Health::take(folder, &Http)?;
    match args.json {
        true => println!("{:#}", serde_json::to_value(&health)?),
        false => print(&health),
    }
    Ok(ExitCode::from(match args.relays {
        true => health.relays_exit_code(),
        false => health.exit_code(),
    }))
}

fn print(health: &Health) {
    println!("shard  margin  leader  pages       missing");
    for shard in &health.shards {
        let (leader, missing) = (ids(shard.leader), ids(&shard.missing));
        let (number, margin, pages) = (shard.shard, shard.margin, shard.pages);
        let stopped = shard
            .stopped
            .map_or(String::new(), |why| format!("  STOPPED: {why}"));
        println!("{number:<6} {margin:<7} {leader:<7} {pages:<11} {missing}{stopped}");
    }
    println!("\n{:14} {:<8} {:<24} state", "", "release", "last contact");
    for relay in &health.relays {
        let fill =
            (relay.fill).map_or(String::new(), |fill| format!(", {:.0}% full", fill * 100.0));
        let state = &match (&relay.problem, relay.turns_phones_away) {
            (Some(problem), _) => problem.clone(),
            (None, true) => format!("up{fill}, and turns phones away"),
            (None, false) => format!("up{fill}"),
        };
        let who = format!("relay {}", relay.relay);
        print_row(&who, relay.release.as_deref(), relay.last_contact_ms, state);
        if let count @ 1.. = relay.detours {
            println!(
                "{:48} it reaches {count} of the relays only by a detour",
                ""
            );
        }
        for warning in &relay.warnings {
            println!("{:48} it says: {warning}", "");
        }
    }
    for organizer in health.organizers.iter().flatten() {
        let state = format!(
            "{}: {}",
            plain(&organizer.name),
            organizer.problem.unwrap_or("up")
        );
        let who = format!("organizer {}", organizer.organizer);
        print_row(
            &who,
            organizer.release.as_deref(),
            organizer.last_contact_ms,
            &state,
        );
    }
    if let Some(count) = health.spare_relays {
        println!("\nThe uplinks could lose {count} more relays before the pace falls.");
    }
    if health.organizers.is_none() {
        println!(
            "\nNo relay told of each organizer. That takes the signing key \
             or its status.pass in this folder."
        );
    }
    if let count @ 1.. = health.cannot_send {
        println!("\nCareful: {count} of the organizers can send nothing.");
    }
    for problem in &health.problems {
        println!("\nCareful: {problem}.");
    }
    if let Some(replicas) = health.safer_replicas {
        println!(
            "\nCareful: one relay that lies or comes back with an old disk could fork a shard. With \
             {replicas} replicas it could not, and `lantern fed rebalance` moves to that."
        );
    }
    if health.has_old_records {
        println!("\nCareful: {}.", lantern_protocol::old::UPGRADE_STEP);
    }
}

fn print_row(who: &str, release: Option<&str>, contact_ms: Option<u64>, state: &str) {
    let (release, contact) = (
        release.unwrap_or("-"),
        contact_ms.map_or("never".into(), time),
    );
    println!("{who:<14} {release:<8} {contact:<24} {state}");
}
