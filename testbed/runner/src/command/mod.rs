//! The `lantern-testbed` program, to which `lantern` hands `check`, `replay` and `workload`.

mod check;
mod replay;
mod workload;

use std::ffi::OsString;
use std::process::{self, ExitCode};

use anyhow::Context;
use clap::Parser;

use crate::network::router::{self, Paths};

/// Puts a federation under load and faults, and judges it.
#[derive(Parser)]
#[command(name = "lantern", bin_name = "lantern", version)]
enum Command {
    /// Run a cluster under load and faults, and judge it against each promise.
    Check(check::Args),
    /// Play a workload on a real federation and record every delivery.
    Replay(Box<replay::Args>),
    /// Write a seeded workload for `replay`.
    Workload(workload::Args),
    /// Run any command on the network of `--lossy`.
    Lossy {
        #[arg(required = true, last = true)]
        command: Vec<OsString>,
    },
}

pub fn main() -> ExitCode {
    lantern_process::abort_on_panic(|| false);
    let command = Command::parse();
    lantern_process::run(|| match command {
        Command::Check(args) => check::run(args),
        Command::Replay(args) => replay::run(*args),
        Command::Workload(args) => workload::run(args),
        Command::Lossy { command } => run_lossy(&command),
    })
}

fn run_lossy(command: &[OsString]) -> anyhow::Result<ExitCode> {
    router::enter(Paths::Lossy)?;
    let status = process::Command::new(&command[0])
        .args(&command[1..])
        .status();
    let status = status.with_context(|| format!("cannot run {}", command[0].display()))?;
    Ok(ExitCode::from(status.code().unwrap_or(1) as u8))
}
