//! Making an agent, backing it up and bringing it back.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lantern_agent::http::Client;
use lantern_agent::{Agent, Lock};
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{DirectoryStore, Identity, files};
use zeroize::Zeroizing;

use crate::terminal::plain;

const PASSPHRASE: &str = "LANTERN_PASSPHRASE";
const NEW_PASSPHRASE: &str = "LANTERN_NEW_PASSPHRASE";
const MIN_PASSPHRASE_CHARS: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make this device's key, and a signed request for the federation's administrator.
    Init(Wanted),
    /// Write a new request, to change your name or the size of your roster. Stop the agent first.
    Request(Wanted),
    /// Take the `directories` folder that the administrator sends back.
    Join { directories: PathBuf },
    /// Copy the running agent's keys, roster and outbox to a new file, sealed by the passphrase.
    Backup { to: PathBuf },
    /// Make an agent from a backup. The one that was backed up must never run again.
    Restore {
        from: PathBuf,
        /// The old device was lost or stolen: make a new key, and a request to replace the old one.
        #[arg(long)]
        new_device: bool,
    },
    /// Change the passphrase while the agent is stopped. Scripts set LANTERN_NEW_PASSPHRASE.
    Passphrase,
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
            let identity = Identity::generate(&mut rand::rng());
            Agent::init(dir, &identity, &new_lock(PASSPHRASE)?)?;
            request(dir, &identity, Role::Organizer { name, roster })?;
            println!("When a `directories` folder comes back, give it to `lantern org join`.");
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
        Command::Backup { to } => {
            let mut backup = Client::open(dir)?.download("backup")?;
            let folder = std::path::absolute(&to)?.with_file_name("");
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            std::io::copy(&mut backup, &mut file)?;
            file.as_file().sync_all()?;
            file.persist_noclobber(&to)
                .with_context(|| format!("cannot create {}", to.display()))?;
            println!("Saved {}. It opens with today's passphrase.", to.display());
        }
        Command::Restore { from, new_device } => {
            ensure!(from.is_file(), "there is no backup at {}", from.display());
            let identity = new_device.then(|| Identity::generate(&mut rand::rng()));
            let restored = Agent::restore(&from, dir, &lock()?, identity.as_ref())?;
            if let Some(identity) = identity {
                let roster = restored.people;
                match restored.name {
                    Some(name) => request(dir, &identity, Role::Organizer { name, roster })?,
                    None => println!("Run `lantern org request --name NAME --roster {roster}`."),
                }
                println!("Ask for it to replace your old device. Nobody needs to enrol again.");
            }
            println!("Restored. Start the agent with `lantern org run`.");
        }
        Command::Passphrase => {
            ensure!(Client::open(dir).is_err(), "stop the agent first");
            Agent::change_lock(dir, &lock()?, &new_lock(NEW_PASSPHRASE)?)?;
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

pub fn lock() -> Result<Lock> {
    Ok(Lock::passphrase(&passphrase(PASSPHRASE, "Passphrase: ")?))
}

fn new_lock(variable: &str) -> Result<Lock> {
    let chosen = passphrase(variable, "New passphrase: ")?;
    let long_enough = chosen.chars().count() >= MIN_PASSPHRASE_CHARS;
    ensure!(
        long_enough,
        "a passphrase needs at least {MIN_PASSPHRASE_CHARS} characters"
    );
    ensure!(
        chosen == passphrase(variable, "Again: ")?,
        "the two passphrases differ"
    );
    Ok(Lock::passphrase(&chosen))
}

fn passphrase(variable: &str, prompt: &str) -> Result<Zeroizing<String>> {
    let given = std::env::var(variable).or_else(|_| rpassword::prompt_password(prompt));
    let given = given.with_context(|| format!("cannot ask for the passphrase; set {variable}"))?;
    Ok(given.into())
}
