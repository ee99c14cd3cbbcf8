//! Changes to a running federation. Each signs the next version of the directory.

use std::path::PathBuf;

use anyhow::Result;
use lantern_federation::change::{Address, Kbit, Recovery, Tuning};
use lantern_federation::request::read;
use lantern_federation::{Change, Folder};
use lantern_protocol::{OrganizerId, RelayId};

use super::signing::{self, How};
use super::{describe, paces};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List new organizers.
    AddOrganizer {
        #[arg(required = true)]
        requests: Vec<PathBuf>,
        #[command(flatten)]
        how: How,
    },
    /// Shut out an organizer's device, such as a stolen laptop. It waits for no planned change.
    Revoke {
        organizer: OrganizerId,
        #[command(flatten)]
        how: How,
    },
    /// Give an organizer, revoked or not, a new device. It takes effect at once and cannot be withdrawn.
    /// Her members stay enrolled.
    ReplaceOrganizer {
        organizer: OrganizerId,
        request: PathBuf,
        #[command(flatten)]
        how: How,
    },
    /// Give an organizer the name and the roster size of a new request from the same device.
    ResizeOrganizer {
        organizer: OrganizerId,
        request: PathBuf,
        #[command(flatten)]
        how: How,
    },
    /// List new relays. Once they run, `rebalance` gives them shards.
    AddRelay {
        #[arg(required = true)]
        requests: Vec<PathBuf>,
        /// Its uplink, if that differs from the federation's --fit-mbit.
        #[arg(long, value_name = "MBIT_PER_S")]
        uplink: Option<Kbit>,
        #[command(flatten)]
        how: How,
    },
    /// Mark relays as leaving. `rebalance` then moves their shards, and takes them off the list.
    RetireRelay {
        #[arg(required = true)]
        relays: Vec<RelayId>,
        #[command(flatten)]
        how: How,
    },
    /// Move a relay's shards to a new relay, or with a request under its own key, change its addresses.
    ReplaceRelay {
        relay: RelayId,
        request: PathBuf,
        /// Its uplink, if that differs from the federation's --fit-mbit.
        #[arg(long, value_name = "MBIT_PER_S")]
        uplink: Option<Kbit>,
        /// Where browsers reach it. A new relay does not inherit the old one's.
        #[arg(long, value_name = "URL")]
        web_address: Option<Address>,
        #[command(flatten)]
        how: How,
    },
    /// Change the pace or whom it is for, the budget, retention, a relay's uplink or the addresses for browsers.
    Set {
        #[command(flatten)]
        tuning: Tuning,
        #[command(flatten)]
        how: How,
    },
    /// Take back a planned version. Other plans stay.
    Withdraw {
        version: u32,
        #[command(flatten)]
        how: How,
    },
    /// Replace the signing key with a new one.
    RotateKey {
        #[command(flatten)]
        how: How,
    },
    /// Make a key in FILE that can replace the signing key if that is lost or stolen.
    RecoveryKey {
        file: PathBuf,
        /// The present recovery key, if there is one.
        #[arg(long = "replace", value_name = "FILE")]
        present: Option<PathBuf>,
        #[command(flatten)]
        how: How,
    },
    /// Replace a lost or stolen signing key, with the recovery key in FILE. Plans are dropped, but for
    /// revocations.
    Recover {
        #[command(flatten)]
        recovery: Recovery,
        #[command(flatten)]
        how: How,
    },
}

impl Command {
    fn read(self) -> Result<(Change, How)> {
        Ok(match self {
            Self::AddOrganizer { requests, how } => {
                let requests = requests.iter().map(|path| read(path));
                (
                    Change::AddOrganizers(requests.collect::<Result<_, _>>()?),
                    how,
                )
            }
            Self::Revoke { organizer, how } => (Change::Revoke(organizer), how),
            Self::ReplaceOrganizer {
                organizer,
                request,
                how,
            } => (Change::ReplaceOrganizer(organizer, read(&request)?), how),
            Self::ResizeOrganizer {
                organizer,
                request,
                how,
            } => (Change::ResizeOrganizer(organizer, read(&request)?), how),
            Self::AddRelay {
                requests,
                uplink,
                how,
            } => {
                let requests = requests.iter().map(|path| read(path));
                (
                    Change::AddRelays(requests.collect::<Result<_, _>>()?, uplink),
                    how,
                )
            }
            Self::RetireRelay { relays, how } => (Change::RetireRelays(relays), how),
            Self::ReplaceRelay {
                relay,
                request,
                uplink,
                web_address,
                how,
            } => (
                Change::ReplaceRelay(relay, read(&request)?, uplink, web_address),
                how,
            ),
            Self::Set { tuning, how } => (Change::Set(tuning), how),
            Self::Withdraw { version, how } => (Change::Withdraw(version), how),
            Self::RotateKey { how } => (Change::RotateKey, how),
            Self::RecoveryKey { file, present, how } => {
                (Change::NameRecoveryKey { file, present }, how)
            }
            Self::Recover { recovery, how } => (Change::Recover(recovery), how),
        })
    }
}

pub fn run(folder: &Folder, offline: bool, command: Command) -> Result<()> {
    let (mut change, how) = command.read()?;
    let mut session = signing::begin(folder, offline)?;
    if let Change::Set(tuning) = &mut change
        && tuning.pacing.is_given()
    {
        let next = Change::Set(tuning.clone()).preview(&session.survey, how.delay_s)?;
        paces::compare(&next);
        let displaced = session.survey.directories.at(next.activation);
        if let Err(unanswered) = tuning.check_retention(displaced) {
            // She may think for long, and a revocation must not wait for the folder.
            drop(session);
            tuning.retention_days = Some(paces::ask_retention(&next)?.ok_or(unanswered)?);
            session = signing::begin(folder, offline)?;
        }
    }
    let signed = signing::make(folder, &mut session, change.clone(), &how)?;
    match change {
        Change::AddRelays(..) => println!(
            "Give each volunteer the directories folder, for `lantern relay run` without `found`.\n\
             Then run `lantern fed rebalance`."
        ),
        Change::RetireRelays(_) => println!(
            "Run `lantern fed rebalance`, and keep the relays running until it has finished."
        ),
        Change::ReplaceOrganizer(..) => println!(
            "Once this is published, the old device is shut out for good. What it has not sent by then stays unsent."
        ),
        Change::Withdraw(version) => describe::print_withdrawal(&session.survey, &signed, version),
        Change::RotateKey | Change::Recover(_) => println!(
            "{} is the new key: back it up. The old one can sign nothing once this is published.",
            folder.key_path().display()
        ),
        Change::NameRecoveryKey { file, .. } => println!(
            "Keep {} offline, and apart from the signing key.",
            file.display()
        ),
        _ => {}
    }
    println!("Nothing changes until you run `lantern fed publish`.");
    Ok(())
}
