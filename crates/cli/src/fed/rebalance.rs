//! `lantern fed rebalance`: signs and publishes each step when the one before is complete.

use std::time::Duration;

use anyhow::{Result, ensure};
use lantern_federation::rebalance::{self, Next};
use lantern_federation::{Change, Folder};
use lantern_protocol::Directory;

use super::signing::{self, How};
use super::{describe, sync};

const POLL: Duration = Duration::from_secs(1);

pub fn run(folder: &Folder, offline: bool, how: &How) -> Result<()> {
    let mut said = String::new();
    loop {
        let mut session = signing::begin(folder, offline)?;
        let survey = &session.survey;
        let delay_s = how.delay_s.unwrap_or(Change::Step.usual_delay_s(survey));
        ensure!(
            offline || survey.answered().count() > 0 || !said.is_empty(),
            "no relay answered; without a network, pass --offline to sign one step"
        );
        match rebalance::next(survey, delay_s) {
            Next::Publish => {
                sync::publish_unless_harmful(folder, &survey.directories, &how.confirm)?
            }
            Next::Wait(reason) if reason == said => {}
            Next::Wait(reason) => {
                println!("Waiting: {reason}.");
                said = reason;
            }
            Next::Step(steps) => {
                println!("Steps to go: {steps}.");
                signing::make(folder, &mut session, Change::Step, how)?;
                if !offline {
                    continue;
                }
                println!(
                    "Publish it. Once it is in force and `lantern fed status` finds no replica missing but on dead relays, run this again."
                );
                return Ok(());
            }
            Next::Done => {
                let result = survey.directories.at(survey.round_in(delay_s));
                print_result(result);
                let is_open = survey.leaves_open(result, result.version);
                if is_open && !offline {
                    println!(
                        "Former relays can still certify pages, until all shards are past theirs. Run this again later."
                    );
                } else if is_open {
                    println!(
                        "Careful: former relays can still certify pages. Run `lantern fed status` with the network, \
                         bring its folder's reached.json to this one, and run this again."
                    );
                }
                let mut plans = survey.directories.current_and_coming(survey.now_ms());
                let is_later = |it: &Directory| it.version > result.version;
                if let Some(plan) = plans.find(|it| is_later(it) && it.relays != result.relays) {
                    let (version, when) = (plan.version, describe::when(plan, survey));
                    println!("Version {version} changes the relays {when}. Run this again then.");
                }
                return Ok(());
            }
        }
        // Other commands, a revocation above all, must not wait for the folder.
        drop(session);
        std::thread::sleep(POLL);
    }
}

fn print_result(directory: &Directory) {
    let settings = &directory.settings;
    println!(
        "Done. {} relays hold {} shards, with {} replicas of each. Relays that have left can be switched off.",
        directory.relays.len(),
        settings.shards,
        settings.replicas
    );
}
