//! `lantern fed`: the administrator's commands.
//!
//! `init`, `found` and the changes need the federation's key and no network. `publish` and `status`
//! need the network and no key, so the key can stay on a machine that is never online.

mod change;
mod cost;
mod folder;
mod found;
mod health;
mod tuning;

use std::path::PathBuf;
use std::process::ExitCode;

use folder::Folder;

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
    Change(change::Change),
    /// Send the signed directories to the relays, which pass them on.
    Publish,
    /// Show each shard's margin. Exits 0 if all is well, 1 if a relay or replica is missing or
    /// behind, and 3 if a shard has no majority.
    Status {
        #[arg(long)]
        json: bool,
    },
    /// List the relays and organizers, and what the settings cost and hide.
    Show {
        /// How many members there are, which gives a relay's uplink and the crowd in a bucket.
        #[arg(long)]
        members: Option<u64>,
        /// Print the newest directory as JSON instead.
        #[arg(long)]
        json: bool,
    },
    /// Group the relays into waves that can be upgraded together, one replica of a shard at a time.
    Waves,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    match args.command {
        Command::Init => folder.init()?,
        Command::Found(args) => found::run(&folder, args)?,
        Command::Change(change) => change::run(&folder, change)?,
        Command::Publish => health::publish(&folder.directories()?)?,
        Command::Status { json } => return health::status(&folder.directories()?, json),
        Command::Show { json: true, .. } => {
            println!(
                "{:#}",
                serde_json::to_value(&**folder.directories()?.latest())?
            );
        }
        Command::Show { members, .. } => {
            let directories = folder.directories()?;
            found::list(directories.latest());
            cost::print(directories.latest(), members);
        }
        Command::Waves => health::print_waves(folder.directories()?.latest()),
    }
    Ok(ExitCode::SUCCESS)
}
