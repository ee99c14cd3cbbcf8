//! `lantern org`: the organizer's commands. Most are clients of the agent that `run` starts.

mod alerts;
mod answers;
mod audience;
mod deputies;
mod export;
mod following;
mod import;
mod monitor;
mod passphrase;
mod people;
mod replies;
mod service;
mod setup;
mod show;
mod status;
mod text;
mod time;
mod tokens;
mod upkeep;
mod word;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use lantern_agent::http::ClientError;

use crate::terminal::{plain, remark};

/// The exit code when the agent refuses an alert, which may be sent again later.
const REFUSED: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "The passphrase is asked for, or read from LANTERN_PASSPHRASE.")]
pub struct Args {
    /// The agent's folder.
    #[arg(
        long,
        global = true,
        env = "LANTERN_ORG_DIR",
        default_value = "lantern-org"
    )]
    dir: PathBuf,
    /// Print answers as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Setup(setup::Command),
    #[command(flatten)]
    Service(service::Command),
    /// Show how the agent is. Fails unless alerts to everyone are going out.
    Status,
    /// Add or update people from a spreadsheet.
    Import(Box<import::Args>),
    #[command(flatten)]
    People(people::Command),
    #[command(flatten)]
    Alerts(alerts::Command),
    #[command(flatten)]
    Following(following::Command),
    #[command(flatten)]
    Upkeep(upkeep::Command),
    #[command(flatten)]
    Deputies(deputies::Command),
    /// List, make, renew or revoke lasting tokens for scripts.
    Tokens(tokens::Args),
}

pub fn run(Args { dir, json, command }: Args) -> Result<ExitCode> {
    let outcome = match command {
        Command::Setup(command) => setup::run(command, &dir),
        Command::Service(command) => service::run(command, &dir),
        Command::Status => status::run(&dir, json),
        Command::Import(args) => import::run(&args, &tokens::client(&dir)?, json),
        Command::People(command) => people::run(command, &tokens::client(&dir)?, json),
        Command::Alerts(command) => alerts::run(command, &tokens::client(&dir)?, json),
        Command::Upkeep(command) => upkeep::run(command, &tokens::client(&dir)?, json),
        Command::Following(command) => following::run(command, &tokens::client(&dir)?, json),
        Command::Deputies(command) => deputies::run(command, &dir, json),
        Command::Tokens(args) => tokens::run(args, &tokens::client(&dir)?, json),
    };
    outcome.or_else(|error| match error.downcast_ref() {
        Some(ClientError::Problem(problem)) => {
            remark(&format!("lantern: {}", plain(&problem.error)));
            if problem.error == lantern_agent::Error::Forbidden.to_string() {
                remark("A deputy unlocked the agent. As its owner, run `lantern org unlock`.");
            }
            for line in answers::describe(&problem.departures) {
                remark(&line);
            }
            Ok(problem
                .refusal
                .as_ref()
                .map_or(ExitCode::FAILURE, |_| REFUSED.into()))
        }
        _ => Err(error),
    })
}
