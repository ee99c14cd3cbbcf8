//! `lantern fed repair`: prints the evidence, signs the repair and publishes it.

use anyhow::{Result, ensure};
use lantern_federation::repair::{self, Mending};
use lantern_federation::{Change, Folder, Survey, ids};
use lantern_protocol::Shard;

use super::http::Http;
use super::signing::{self, How};
use super::sync;

#[derive(clap::Args)]
pub struct Args {
    /// The shard to repair even if it only makes no pages [default: every shard whose replicas differ].
    shard: Option<Shard>,
    #[command(flatten)]
    how: How,
}

pub fn run(folder: &Folder, offline: bool, args: Args) -> Result<()> {
    ensure!(
        !offline,
        "a repair needs the replicas' pages, so it cannot be made offline"
    );
    let session = signing::begin(folder, false)?;
    let mendings = repair::examine(&session.survey, &Http, args.shard)?;
    if mendings.is_empty() {
        println!(
            "No replicas differ, so nothing was signed. For a shard that only makes no pages, give its number."
        );
        return Ok(());
    }
    mendings.iter().for_each(print_finding);
    let names_a_liar = mendings.iter().any(|it| !it.finding.liars.is_empty());
    let signed = signing::make(folder, &session, Change::Repair(mendings), &args.how)?;
    sync::publish(&Survey::take(signed, &Http))?;
    println!("Whoever runs an HTTP cache in front of these shards must empty it.");
    if names_a_liar {
        println!(
            "A liar may hold other shards. Run `lantern fed rebalance`, or `lantern fed replace-relay`."
        );
    }
    Ok(())
}

fn print_finding(mending: &Mending) {
    let (shard, finding) = (mending.repair.shard, &mending.finding);
    let liars = ids(&finding.liars);
    match (finding.fork, finding.liars.is_empty()) {
        (Some(page), false) => {
            println!("Shard {shard} forked at page {page}. Relay {liars} signed both histories.")
        }
        (Some(page), true) => println!(
            "Shard {shard} forked at page {page}. The certificates share no signer, so more than one replica lied."
        ),
        (None, false) => println!(
            "In shard {shard}, relay {liars} told the other replicas different things, by their word."
        ),
        (None, true) => println!(
            "Shard {shard} has no second certified history, and nothing shows who lied, if anyone did."
        ),
    }
    let (first, void) = (finding.first_void, finding.end - finding.first_void);
    println!("It will go on from page {first}, which makes {void} published pages void.");
}
