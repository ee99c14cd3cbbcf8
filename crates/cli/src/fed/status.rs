//! `lantern fed status`.

use std::process::ExitCode;

use anyhow::Result;
use lantern_federation::health::Health;
use lantern_federation::{Folder, Survey, ids};

use super::http::Http;

pub fn run(folder: &Folder, json: bool) -> Result<ExitCode> {
    let held = folder.directories()?;
    let survey = Survey::take(held.clone(), &Http);
    let health = Health::with_folder(&survey, &held);
    match json {
        true => println!("{:#}", serde_json::to_value(&health)?),
        false => {
            print(&health);
            super::show::print_upgrade_notice(survey.in_force());
        }
    }
    Ok(health.exit_code().into())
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
    println!();
    for relay in &health.relays {
        let release = relay.release.as_deref().unwrap_or("-");
        let problem = relay.problem.as_deref().unwrap_or("up");
        println!("relay {:<4} {release:<8} {problem}", relay.relay);
        for warning in &relay.warnings {
            println!("{:19} it says: {warning}", "");
        }
    }
    for problem in &health.problems {
        println!("\nCareful: {problem}.");
    }
}
