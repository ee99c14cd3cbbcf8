//! The administrator's view of the running relays.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, Directory, RelayId, Shard};
use serde::{Deserialize, Serialize};

use crate::survey;

/// 1 is for a mesh that needs attention, and 2 for a mistake in the arguments.
const EXIT_NO_MAJORITY: u8 = 3;

/// The part of a relay's `/v1/status` that matters here.
#[derive(Deserialize)]
struct Report {
    release: String,
    directory: u32,
    shards: Vec<ReplicaReport>,
}

#[derive(Deserialize)]
struct ReplicaReport {
    shard: Shard,
    current: bool,
    leader: Option<RelayId>,
    next_page: u64,
    voters: Vec<RelayId>,
    #[serde(default)]
    dissenters: Vec<RelayId>,
}

#[derive(Serialize)]
struct RelayHealth {
    relay: RelayId,
    release: Option<String>,
    problem: Option<String>,
}

#[derive(Serialize)]
struct ShardHealth {
    shard: Shard,
    leader: Option<RelayId>,
    pages: u64,
    /// Replicas that are down, catching up or not yet voting.
    missing: Vec<RelayId>,
    /// How many more replicas can fail before the shard stops. Negative if it has.
    margin: i32,
}

impl Report {
    fn problem(&self, newest: u32) -> Option<String> {
        if let Some(replica) = self.shards.iter().find(|it| !it.dissenters.is_empty()) {
            return Some(format!(
                "in shard {}, relay {} signs other pages than this one, so a replica has lied; \
                 see \"Repair after a lie\" in docs/replication.md",
                replica.shard, replica.dissenters[0]
            ));
        }
        (self.directory < newest)
            .then(|| format!("it lacks directory version {newest}; run `lantern fed publish`"))
    }
}

/// A relay's words may hold anything.
fn quoted(error: &anyhow::Error) -> String {
    crate::terminal::plain(&format!("{error:#}"))
}

pub fn publish(directories: &Directories) -> Result<()> {
    let latest = directories.latest();
    let outcomes = survey::each(&latest.relays, |client| {
        let held = survey::status::<Report>(client)?.directory;
        // The newest always goes, so that a rival with its number is reported.
        for directory in directories
            .iter()
            .skip(held.min(latest.version - 1) as usize)
        {
            client.post("/v1/directory", directory.bytes())?;
        }
        anyhow::Ok(())
    });
    for (relay, outcome) in latest.relays.iter().zip(&outcomes) {
        if let Err(error) = outcome {
            println!("relay {}: {}", relay.id, quoted(error));
        }
    }
    let took = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
    ensure!(took > 0, "no relay took version {}", latest.version);
    let (relays, version) = (outcomes.len(), latest.version);
    println!("{took} of {relays} relays have version {version}, and will pass it on.");
    Ok(())
}

pub fn status(directories: &Directories, json: bool) -> Result<ExitCode> {
    let (directory, newest) = (directories.at_time(now_ms()), directories.latest().version);
    let reports = survey::each(&directory.relays, survey::status::<Report>);
    let reports: Vec<_> = directory
        .relays
        .iter()
        .map(|relay| relay.id)
        .zip(reports)
        .collect();
    let relays = reports.iter().map(|(relay, report)| RelayHealth {
        relay: *relay,
        release: (report.as_ref().ok()).map(|report| report.release.escape_debug().to_string()),
        problem: match report {
            Err(error) => Some(quoted(error)),
            Ok(report) => report.problem(newest),
        },
    });
    let relays: Vec<_> = relays.collect();
    let shards = directory.settings.all_shards();
    let shards: Vec<_> = shards
        .map(|shard| shard_health(directory, shard, &reports))
        .collect();
    match json {
        true => println!(
            "{:#}",
            serde_json::json!({ "relays": relays, "shards": shards })
        ),
        false => print_status(&relays, &shards),
    }
    let degraded = relays.iter().any(|relay| relay.problem.is_some())
        || shards.iter().any(|shard| !shard.missing.is_empty());
    Ok(match shards.iter().any(|shard| shard.margin < 0) {
        true => EXIT_NO_MAJORITY.into(),
        false => u8::from(degraded).into(),
    })
}

fn shard_health(
    directory: &Directory,
    shard: Shard,
    reports: &[(RelayId, Result<Report>)],
) -> ShardHealth {
    let voting: Vec<(RelayId, &ReplicaReport)> = reports
        .iter()
        .filter_map(|(relay, report)| {
            let replicas = &report.as_ref().ok()?.shards;
            let replica = replicas.iter().find(|replica| replica.shard == shard)?;
            (replica.current && replica.voters.contains(relay)).then_some((*relay, replica))
        })
        .collect();
    let mut missing = directory.replicas(shard).to_vec();
    missing.retain(|replica| voting.iter().all(|(relay, _)| relay != replica));
    let spare = usize::from(directory.settings.replicas) - directory.settings.majority();
    ShardHealth {
        shard,
        leader: voting.iter().find_map(|(_, replica)| replica.leader),
        pages: voting
            .iter()
            .map(|(_, replica)| replica.next_page)
            .max()
            .unwrap_or(0),
        margin: spare as i32 - missing.len() as i32,
        missing,
    }
}

fn print_status(relays: &[RelayHealth], shards: &[ShardHealth]) {
    println!("shard  margin  leader  pages       missing");
    for shard in shards {
        let (leader, missing) = (ids(shard.leader), ids(shard.missing.iter().copied()));
        let (number, margin, pages) = (shard.shard, shard.margin, shard.pages);
        println!("{number:<6} {margin:<7} {leader:<7} {pages:<11} {missing}");
    }
    println!();
    for relay in relays {
        let release = relay.release.as_deref().unwrap_or("-");
        let problem = relay.problem.as_deref().unwrap_or("up");
        println!("relay {:<4} {release:<8} {problem}", relay.relay);
    }
}

pub fn print_waves(directory: &Directory) {
    let mut waves: Vec<Vec<RelayId>> = Vec::new();
    for relay in directory.relays.iter().map(|relay| relay.id) {
        let shares_a_shard = |other: &RelayId| {
            let mut shards = directory.shards_held_by(relay);
            shards.any(|shard| directory.replicas(shard).contains(other))
        };
        match waves
            .iter_mut()
            .find(|wave| !wave.iter().any(shares_a_shard))
        {
            Some(wave) => wave.push(relay),
            None => waves.push(vec![relay]),
        }
    }
    for (number, wave) in (1..).zip(waves) {
        println!("wave {number}: {}", ids(wave));
    }
    println!("Start each wave once `lantern fed status` exits 0.");
}

fn ids(relays: impl IntoIterator<Item = RelayId>) -> String {
    let ids: Vec<String> = relays.into_iter().map(|id| id.to_string()).collect();
    ids.join(" ")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_replica_that_names_a_dissenter_is_a_problem() {
        let problem = |dissenters: &[u16]| {
            let replica = json!({
                "shard": 4, "current": true, "next_page": 9, "voters": [], "dissenters": dissenters
            });
            let report = json!({"release": "", "directory": 1, "shards": [replica]});
            serde_json::from_value::<Report>(report).unwrap().problem(1)
        };
        assert_eq!(problem(&[]), None);
        assert!(problem(&[7]).unwrap().starts_with("in shard 4, relay 7 "));
    }
}
