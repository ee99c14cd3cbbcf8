//! The way of every change at the terminal: ask about its doubts, sign it, and say what it does.

use anyhow::Result;
use lantern_federation::bridge::{is_bridge, is_needed};
use lantern_federation::{Change, Folder, Remark, Session, Survey, ids};
use lantern_protocol::{Directories, sizing};

use super::confirm::Confirm;
use super::http::Http;
use super::{cost, describe, sync};
use crate::terminal;

#[derive(clap::Args)]
pub struct How {
    /// Seconds from now until the change takes effect. Leave time to publish it [default: 120; 10
    /// to revoke, withdraw, recover, rebalance or repair; an hour for a new layout, or longer if
    /// another is near; a week to change --pace-for]. A change of device does not wait.
    #[arg(long = "in", value_name = "SECONDS")]
    pub delay_s: Option<u32>,
    #[command(flatten)]
    pub confirm: Confirm,
}

pub fn begin(folder: &Folder, offline: bool) -> Result<Session<'_>> {
    let session = Session::begin(folder, &Http, offline)?;
    sync::print_fetched(&session.held, &session.survey.directories);
    Ok(session)
}

pub fn make(
    folder: &Folder,
    session: &mut Session,
    change: Change,
    how: &How,
) -> Result<Directories> {
    let known = session.survey.directories.clone();
    let amendment = session.agree(change, how.delay_s, |doubts| how.confirm.despite(doubts))?;
    sync::print_fetched(&known, &session.survey.directories);
    let directories = session.sign(&amendment)?;
    print_signed(
        folder,
        &session.survey,
        &directories,
        amendment.heralds.len(),
    );
    (amendment.remarks.iter()).for_each(|remark| print_remark(remark, &session.survey));
    Ok(directories)
}

fn print_signed(folder: &Folder, survey: &Survey, directories: &Directories, heralds: usize) {
    let signed = directories.iter().skip(survey.directories.iter().len());
    let (bridges, signed): (Vec<_>, Vec<_>) =
        signed.partition(|it| is_bridge(directories, it.version));
    for path in bridges.iter().map(|it| folder.path(it.version)) {
        println!(
            "Signed {}, by which shards go on until their new relay has started.",
            path.display()
        );
    }
    let (heralds, changes) = signed.split_at(heralds);
    for path in heralds.iter().map(|it| folder.path(it.version)) {
        println!(
            "Signed {}, which changes nothing, so that phones hear of what follows.",
            path.display()
        );
    }
    for signed in changes.iter().copied() {
        let (path, when) = (folder.path(signed.version), describe::when(signed, survey));
        match signed.version == changes[0].version {
            true => println!("Signed {}. It takes effect {when}:", path.display()),
            false => println!(
                "Signed {}, for what is still planned {when}:",
                path.display()
            ),
        }
        describe::print_version(directories, signed.version);
        let before = survey.directories.at(signed.activation);
        let [was, is] = [before, signed].map(|it| sizing::fitted(&it.settings, &it.relays));
        if was != is {
            cost::print_fit(signed);
        }
    }
    if bridges.is_empty() && is_needed(changes[0], survey) {
        println!(
            "Careful: shards that wait for a new relay lose their old one's help with this, and may stop until it runs."
        );
    }
    describe::print_clock(survey);
}

fn print_remark(remark: &Remark, survey: &Survey) {
    match remark {
        Remark::RestartRelay(relay) => println!(
            "Relay {relay} takes its new ports by itself when the change takes effect. If it moves to another machine, or is told where to listen, its volunteer must restart it then."
        ),
        Remark::NoWebAddress(relay) => println!(
            "Careful: relay {relay} has no web address, so the member's app cannot reach it. Give it one with \
             `lantern fed set --web-address {relay}=URL`."
        ),
        Remark::KeepRunning(relay) => {
            println!("Keep relay {relay} running until `lantern fed rebalance` has finished.")
        }
        Remark::RepairWithout(relay) => println!(
            "Relay {relay} does not answer, and its shards have no majority without it. If it is gone for good, \
             start its successor, wait until this version is in force, and run `lantern fed repair --without {relay}`. \
             Then run `lantern fed rebalance`."
        ),
        Remark::PlanDropped(version) => {
            println!(
                "Version {version} is dropped. If it was yours, make again what is not signed above:"
            );
            describe::print_plan(survey, *version);
        }
        Remark::KeptOut { id, name, back_to } => println!(
            "The revocation of organizer {id}, {}, stands. If it was the thief's, recover again with \
             --back-to {back_to} --list-again {id}.",
            terminal::plain(name)
        ),
        Remark::EstimatedRosters(organizers) => println!(
            "Organizers {} were listed with no roster size, so their channels were estimated from their lanes. \
             To give one hers exactly, pass a new request of hers to `lantern fed resize-organizer ID`.",
            ids(organizers)
        ),
        Remark::MembersAreAsked => println!(
            "Phones may ask their members about this. Once it is in force, a phone that asks gets no alert until its member has agreed."
        ),
        Remark::PaceKept => println!(
            "The pace and the layout stay as they are now, since phones need notice of either. \
             `lantern fed set --pace-for` changes the pace, or draws a new layout."
        ),
        Remark::AssumedMembers(count) => println!(
            "The uplink is taken to carry {count} phones, as many as the peak. If there are more, pass --members."
        ),
    }
}
