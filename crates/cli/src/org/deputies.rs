//! Those who work the list, those who can unlock the agent, and what follows when one goes.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use lantern_agent::http::Client;
use lantern_agent::{Deputies, DeputyState, KeyRequest};
use lantern_protocol::files;
use serde_json::{Value, json};

use super::passphrase;
use crate::terminal::{answer, plain, remark, time};

const SHOWN_UNLOCKS: usize = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List, add or remove the logins of others who work this list in the console.
    Logins {
        /// Add one, or change its passphrase. Scripts set LANTERN_NEW_PASSPHRASE.
        #[arg(long, value_name = "NAME")]
        add: Option<String>,
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
    },
    /// Show who can unlock the agent and who did, or name or remove a deputy.
    Deputies {
        /// Make this login a deputy, or end her suspension. It takes your passphrase.
        #[arg(long, value_name = "NAME")]
        add: Option<String>,
        /// Remove her and her login, and give the store a new key.
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        /// Keep the device's key, and end the warning about deputies who were removed.
        #[arg(long)]
        trust_former: bool,
    },
    /// Make a new key for this device, and a request for the administrator. Members stay enrolled.
    NewKey,
}

pub fn run(command: Command, dir: &Path, json: bool) -> Result<ExitCode> {
    // The token changes when a deputy goes.
    let client = || Client::open(dir);
    let deputies = || anyhow::Ok(client()?.get::<Deputies>("deputies", &())?);
    let is_removal = matches!(&command, Command::Logins { remove, .. } | Command::Deputies { remove, .. } if !remove.is_empty());
    match command {
        Command::Logins { add, remove } => {
            let before = deputies()?.deputies;
            if !remove.is_empty() {
                client()?.delete::<Value>("logins", &remove)?;
            }
            if let Some(name) = add {
                let chosen = passphrase::choose(passphrase::NEW)?;
                client()?.post::<Value>("logins", &json!({"name": name, "passphrase": *chosen}))?;
            }
            let names: Vec<String> = client()?.get("logins", &())?;
            (names.iter()).try_for_each(|name| answer(name, json, |name| plain(name)))?;
            let after = deputies()?;
            if after.deputies != before {
                remark(&format!("That removed a deputy.\n{}", describe(&after)));
            }
        }
        Command::Deputies {
            add,
            remove,
            trust_former,
        } => {
            if !remove.is_empty() {
                client()?.delete::<Value>("deputies", &remove)?;
            }
            if let Some(name) = add {
                let given = json!({"name": name, "owner_passphrase": *passphrase::current()?});
                client()?.post::<Value>("deputies", &given)?;
            }
            if trust_former {
                client()?.delete::<Value>("deputies/former", &())?;
            }
            answer(&deputies()?, json, describe)?;
        }
        Command::NewKey => {
            let made: KeyRequest = client()?.post("device-key", &())?;
            let path = dir.join("request.json");
            files::replace(&path, made.request.as_bytes())?;
            answer(&made, json, |KeyRequest { organizer, key, .. }| {
                format!(
                    "The new key is {key}\n\
                     Send {} to the administrator, confirm the key by voice, and ask for `lantern fed replace-organizer {organizer}`.\n\
                     Alerts go out as usual until then. Then restart the agent, which sends nothing in between.",
                    path.display()
                )
            })?;
        }
    }
    if is_removal {
        remark(
            "Any alert that she left scheduled or unsent waits for you to cancel or renew it. See `lantern org sent`.",
        );
    }
    Ok(ExitCode::SUCCESS)
}

pub fn change_passphrase(dir: &Path, name: &str) -> Result<()> {
    let (client, old) = (Client::open(dir)?, passphrase::current()?);
    let new = passphrase::choose(passphrase::NEW)?;
    let given = json!({"name": name, "passphrase": *old, "new_passphrase": *new});
    client.post::<Value>("passphrase", &given)?;
    println!("Changed.");
    Ok(())
}

fn describe(all: &Deputies) -> String {
    let mut lines = Vec::from_iter(all.deputies.iter().map(|it| {
        let state = match it.state {
            DeputyState::Ready => "can unlock",
            DeputyState::Named => "can unlock once she has chosen a passphrase, in the console's Settings or with `lantern org passphrase --as NAME`",
            DeputyState::Suspended => "suspended until you name her again with --add",
        };
        format!("{}: {state}", plain(&it.name))
    }));
    if lines.is_empty() {
        lines.push("Only you can unlock the agent.".into());
    }
    lines.extend(all.unlocks.iter().take(SHOWN_UNLOCKS).map(|it| {
        let who = (it.name.as_ref()).map_or("you".into(), |it| format!("deputy {}", plain(it)));
        format!("Unlocked on {} by {who}", time(it.at_ms))
    }));
    lines.extend(all.former.iter().map(|it| {
        let (name, at) = (plain(&it.name), time(it.at_ms));
        format!("{name} was removed on {at}, and may have kept this device's key.")
    }));
    lines.extend((1..).zip(&all.steps).map(|(n, it)| format!("{n}. {it}")));
    if !all.steps.is_empty() {
        lines.push("If she never had Lantern's files, --trust-former ends the warning.".into());
    }
    lines.join("\n")
}
