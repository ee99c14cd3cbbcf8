//! The `lantern` command: one subcommand for each kind of user.

// The standard macros panic when the reader has gone, as in `lantern fed show | head`.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod check;
mod demo;
mod fed;
mod member;
mod org;
mod panics;
mod relay;
mod replay;
mod survey;
mod terminal;
mod workload;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

/// Private notifications for a federation of cooperatives.
#[derive(Parser)]
#[command(name = "lantern", version)]
enum Command {
    /// Start a small mesh on this machine and send an alert through it.
    Demo(demo::Args),
    /// Found and administer a federation.
    Fed(fed::Args),
    /// Run a relay.
    Relay(relay::Args),
    /// Run an organizer's agent, keep a roster and send alerts.
    Org(org::Args),
    /// Join an organizer and read alerts, as a phone would.
    Member(member::Args),
    /// Run a mesh under load and faults, and judge it against each promise.
    Check(check::Args),
    /// Play a workload on a real federation and record every delivery.
    Replay(replay::Args),
    /// Write a seeded workload for `replay`.
    Workload(workload::Args),
}

fn main() -> ExitCode {
    panics::abort_unless_contained();
    let command = Command::parse();
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_env("LANTERN_LOG").unwrap_or_else(|_| "info".into()))
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic, and a relay must go on when its disk is full.
        .log_internal_errors(false)
        .init();
    raise_open_file_limit();
    let outcome = match command {
        Command::Demo(args) => demo::run(args),
        Command::Fed(args) => fed::run(args),
        Command::Relay(args) => relay::run(args),
        Command::Org(args) => org::run(args),
        Command::Member(args) => member::run(args),
        Command::Check(args) => check::run(args),
        Command::Replay(args) => replay::run(args),
        Command::Workload(args) => workload::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("lantern: {error:#}");
        ExitCode::FAILURE
    })
}

/// Every phone is a socket, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::debug!(%error, "the open-file limit stays as it is");
    }
}
