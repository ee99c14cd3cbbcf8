//! `lantern fed`: the administrator's commands. The `federation` crate decides, and these ask and print.
//!
//! Signing needs the federation's key and no network. `publish`, `fetch` and `status` need the network
//! and no key, so the key can stay on a machine that is never online.

mod change;
mod confirm;
mod cost;
mod describe;
mod found;
mod http;
mod metrics;
mod paces;
mod rebalance;
mod repair;
mod show;
mod signing;
mod status;
mod sync;

use std::path::PathBuf;
use std::process::ExitCode;

pub use http::Http;
use lantern_federation::Folder;
use lantern_protocol::clock::now_ms;

#[derive(clap::Args)]
pub struct Args {
    /// The federation's folder.
    #[arg(
        long,
        global = true,
        default_value = "federation",
        env = "LANTERN_FED_DIR"
    )]
    dir: PathBuf,
    /// Sign or show without first asking the relays whether they hold versions that the folder lacks.
    #[arg(long, global = true)]
    offline: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the federation's signing key.
    Init,
    /// Sign the first directory, from the relays' and organizers' requests.
    Found(found::Args),
    #[command(flatten)]
    Change(change::Command),
    /// Move shards, a step at a time, until they fit the relays. It signs and publishes each step,
    /// and can be stopped and run again.
    Rebalance(signing::How),
    /// Bring a shard whose replicas differ back to one log, and name the liar. It signs and publishes.
    Repair(repair::Args),
    /// Send the signed directories to the relays, which pass them on.
    Publish(confirm::Confirm),
    /// Get the versions that the relays hold and this folder lacks.
    Fetch(sync::Fetch),
    /// Show each shard's margin, and each relay's and organizer's last contact. Exits 0 if all is well,
    /// 1 if a relay or replica is missing or behind, 3 if a shard makes no pages, and 4 if the only
    /// fault is that an organizer can send nothing.
    Status(status::Args),
    /// List what is in force and what is planned, and what the settings cost and hide.
    Show {
        /// How many members there are, which gives a relay's uplink and the crowd in a bucket.
        #[arg(long)]
        members: Option<u64>,
        /// Print the folder's newest version as JSON instead, in force or not.
        #[arg(long)]
        json: bool,
    },
    /// Group the relays into waves that can be upgraded together, one replica of a shard at a time.
    Waves,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    match args.command {
        Command::Init => found::init(&folder)?,
        Command::Found(args) => found::run(&folder, args)?,
        Command::Change(change) => change::run(&folder, args.offline, change)?,
        Command::Rebalance(how) => rebalance::run(&folder, args.offline, &how)?,
        Command::Repair(repair) => repair::run(&folder, args.offline, repair)?,
        Command::Publish(confirm) => {
            sync::publish_unless_harmful(&folder, &folder.directories()?, &confirm)?
        }
        Command::Fetch(fetch) => sync::fetch(&folder, fetch)?,
        Command::Status(args) => return status::run(&folder, args),
        Command::Show { json: true, .. } => {
            println!(
                "{:#}",
                serde_json::to_value(&**folder.directories()?.latest())?
            );
        }
        Command::Show { members, .. } => show::run(&folder, args.offline, members)?,
        Command::Waves => show::print_waves(folder.directories()?.at_time(now_ms())),
    }
    Ok(ExitCode::SUCCESS)
}
