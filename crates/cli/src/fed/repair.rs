//! `lantern fed repair`: prints the evidence, signs the repair and publishes it.

use anyhow::{Result, bail, ensure};
use lantern_federation::repair::{self, Mending, Scope};
use lantern_federation::{Change, Folder, ids};

use super::http::Http;
use super::signing::{self, How};
use super::sync;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    how: How,
}

pub fn run(folder: &Folder, offline: bool, args: Args) -> Result<()> {
    ensure!(
        !offline,
        "a repair needs the replicas' pages, so it cannot be made offline"
    );
    let mut session = signing::begin(folder, false)?;
    let mendings = repair::examine(&session.survey, &Http, &args.scope)?;
    if mendings.is_empty() {
        let more = match args.scope.shard {
            Some(_) => "That shard has not stopped.",
            None => "For a shard that only makes no pages, give its number.",
        };
        println!("No replicas differ, so nothing was signed. {more}");
        return Ok(());
    }
    mendings.iter().for_each(print_finding);
    let names_a_liar = mendings.iter().any(|it| !it.finding.liars.is_empty());
    let change = Change::Repair(args.scope, mendings);
    let signed = signing::make(folder, &mut session, change, &args.how)?;
    // It goes at once, while the logs still end where they did.
    let before = std::mem::replace(&mut session.survey.directories, signed);
    if let Err(error) = sync::publish(folder, &session.survey) {
        folder.set_aside_after(&before)?;
        bail!(
            "{error}, so it has been set aside; run `lantern fed status`, and repair again if that says so"
        );
    }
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
        (None, true) if mending.is_ahead => {
            println!("Shard {shard} made pages while its relays' clocks were ahead.")
        }
        (None, true) if mending.is_lost => {
            println!("Shard {shard}'s replicas have lost pages that they had published.")
        }
        (None, true) if mending.may_void_more => {
            println!("Shard {shard}'s replicas have lost or old disks.")
        }
        (None, true) => println!(
            "Shard {shard} has no second certified history, and nothing shows who lied, if anyone did."
        ),
    }
    let (first, void) = (finding.first_void, finding.end - finding.first_void);
    match mending.may_void_more {
        true => println!(
            "It will go on from page {first}. Any later pages that those disks held become void, and agents send their alerts again."
        ),
        false => {
            println!("It will go on from page {first}, which makes {void} published pages void.")
        }
    }
}
