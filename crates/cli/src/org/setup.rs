//! Making an agent, backing it up and bringing it back.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lantern_agent::http::Client;
use lantern_agent::{Agent, Lock, save_file};
use lantern_protocol::egress::AgentTraffic;
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{CHANNEL_MEMBERS, DirectoryStore, Identity, Settings, files, fresh, sizing};
use rand::RngExt;
use serde::de::IgnoredAny;

use super::passphrase::{self, lock};
use super::upkeep::backup_date;
use crate::terminal::plain;

const CITY_RELAYS: u16 = 48;
const CITY_PEAK: u32 = 600_000;
const CITY_ORGANIZERS: usize = 300;
/// About what those have, with 2,000,000 members.
const CITY_LANES: usize = 1700;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make this device's key, and a signed request for the federation's administrator.
    Init(Wanted),
    /// Write a new request, to change your name or the size of your roster. Stop the agent first.
    Request(Wanted),
    /// Take the `directories` folder that the administrator sends back.
    Join { directories: PathBuf },
    /// Copy the agent's keys, roster and outbox to a new file, sealed by the passphrase.
    Backup { to: PathBuf },
    /// Make an agent from a backup. The one that was backed up must never run again.
    Restore {
        from: PathBuf,
        /// The old device was lost or stolen, or you take over from its organizer: make a new key, and a request to replace the old one.
        #[arg(long)]
        new_device: bool,
    },
    /// Change the passphrase while the agent is stopped. Scripts set LANTERN_NEW_PASSPHRASE.
    Passphrase {
        /// Change this deputy's or login's own instead, while the agent runs.
        #[arg(long = "as", value_name = "NAME")]
        login: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Wanted {
    /// The name that members see on your alerts.
    #[arg(long)]
    name: String,
    /// About how many people you will enrol. It sets how fast you can send, and is public.
    #[arg(long, value_name = "N")]
    roster: u32,
}

pub fn run(command: Command, dir: &Path) -> Result<ExitCode> {
    match command {
        Command::Init(Wanted { name, roster }) => {
            let identity = Identity::generate(&mut fresh::rng());
            Agent::init(dir, &identity, &new_lock(passphrase::CURRENT)?)?;
            request(dir, &identity, Role::Organizer { name, roster })?;
            println!("When a `directories` folder comes back, give it to `lantern org join`.");
            print_needs(roster);
        }
        Command::Request(Wanted { name, roster }) => {
            request(
                dir,
                &Agent::identity(dir, &lock()?)?,
                Role::Organizer { name, roster },
            )?;
        }
        Command::Join { directories } => {
            let directories = DirectoryStore::new(directories).load()?;
            Agent::join(dir, &directories, &lock()?)?;
            let latest = directories.latest();
            println!(
                "Joined {}, whose key is {}",
                plain(&latest.name),
                latest.federation
            );
            println!("Confirm that key with the administrator, then start `lantern org run`.");
        }
        Command::Backup { to } => back_up(dir, &to)?,
        Command::Restore { from, new_device } => restore(dir, &from, new_device)?,
        Command::Passphrase { login: Some(name) } => {
            super::deputies::change_passphrase(dir, &name)?
        }
        Command::Passphrase { login: None } => {
            Agent::check_stopped(dir)
                .context("the passphrase can be changed only while the agent is stopped")?;
            Agent::change_lock(dir, &lock()?, &new_lock(passphrase::NEW)?)?;
            println!("Changed. Earlier backups still open with the old passphrase.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn request(dir: &Path, identity: &Identity, role: Role) -> Result<()> {
    let path = dir.join("request.json");
    files::replace(&path, Request::new(role, identity).to_file().as_bytes())?;
    println!("This device's key is {}", identity.public_key());
    println!(
        "Send {} to the administrator, and confirm the key by voice.",
        path.display()
    );
    Ok(())
}

/// She has no directory yet, so this is for the largest federation that the defaults make.
fn print_needs(roster: u32) {
    let city = Settings::sized_for(CITY_RELAYS, CITY_PEAK);
    let light = Settings {
        page_rounds: Some(2),
        ..city.clone()
    };
    let channels = roster
        .max(1)
        .div_ceil(CHANNEL_MEMBERS * u32::from(city.buckets));
    println!(
        "Lantern uses your connection day and night. In a whole city's federation, this roster takes {}. At the light pace it takes {}. A smaller federation takes less, and the console's Settings will say how much.",
        AgentTraffic::on_a_rota(
            &city,
            sizing::lanes(&city, roster),
            CITY_LANES,
            CITY_ORGANIZERS
        ),
        AgentTraffic::placing(&light, channels.into(), CITY_ORGANIZERS)
    );
}

fn back_up(dir: &Path, to: &Path) -> Result<()> {
    ensure!(!to.exists(), "{} exists already", to.display());
    let (client, ticket) = (Client::open(dir), fresh::rng().random::<u64>());
    let mut backup: Box<dyn Read> = match &client {
        Ok(client) => Box::new(client.download(&format!("backup?ticket={ticket}"))?),
        Err(_) => {
            let spare = std::path::absolute(to)?.with_file_name("");
            Box::new(Agent::backup_folder(dir, &lock()?, &spare)?)
        }
    };
    save_file(&mut backup, to, false).with_context(|| format!("cannot create {}", to.display()))?;
    if let Ok(client) = client
        && let Err(error) = client.post::<IgnoredAny>(&format!("backup/{ticket}/saved"), &())
    {
        eprintln!("The backup is whole, but the agent's status will not count it: {error}");
    }
    println!("Saved {}. It opens with today's passphrase.", to.display());
    Ok(())
}

fn restore(dir: &Path, from: &Path, new_device: bool) -> Result<()> {
    ensure!(from.is_file(), "there is no backup at {}", from.display());
    let identity = new_device.then(|| Identity::generate(&mut fresh::rng()));
    let restored = Agent::restore(from, dir, &lock()?, identity.as_ref())?;
    if let Some(identity) = identity {
        let roster = restored.people.max(1);
        match restored.name {
            Some(name) => request(dir, &identity, Role::Organizer { name, roster })?,
            None => println!("Run `lantern org request --name NAME --roster {roster}`."),
        }
        let id = restored.organizer.map_or("ID".into(), |id| id.to_string());
        println!(
            "Ask for `lantern fed replace-organizer {id}`, and not add-organizer. Then nobody needs to enrol again."
        );
    }
    println!("Restored. {}", backup_date(restored.backup_ms));
    println!(
        "Start the agent with `lantern org run`. It sends nothing until you have reviewed the restore, in the console or with `lantern org review`."
    );
    Ok(())
}

fn new_lock(variable: &str) -> Result<Lock> {
    Ok(Lock::passphrase(&passphrase::choose(variable)?))
}
