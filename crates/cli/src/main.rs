//! The `lantern` command: one subcommand for each kind of user.

// The standard macros panic when the reader has gone, as in `lantern fed show | head`.
#[macro_use(eprintln, println)]
extern crate anstream;

mod demo;
mod fed;
mod host;
mod member;
mod org;
mod panics;
mod terminal;
mod testbed;

use std::process::ExitCode;

use clap::Parser;

/// Private notifications for a federation of cooperatives.
#[derive(Parser)]
#[command(name = "lantern", version)]
enum Command {
    /// Start a small cluster on this machine and send an alert through it.
    Demo(demo::Args),
    /// Found and administer a federation.
    Fed(fed::Args),
    /// Run a relay.
    Relay(lantern_relay::command::Args),
    /// Serve the member's app, and send its wake-ups.
    Host(host::Args),
    /// Run an organizer's agent, keep a roster and send alerts.
    Org(org::Args),
    /// Join an organizer and read alerts, as a phone would.
    Member(member::Args),
    /// Run a cluster under load and faults, and judge it against each promise.
    Check(testbed::Args),
    /// Play a workload on a real federation and record every delivery.
    Replay(testbed::Args),
    /// Write a seeded workload for `replay`.
    Workload(testbed::Args),
}

fn main() -> ExitCode {
    panics::abort_unless_contained();
    let command = Command::parse();
    lantern_process::run(|| {
        // A relay dumps no core either, but `lantern check` reads its memory, as one who seized it would.
        if !matches!(command, Command::Relay(_)) {
            lantern_process::hide_memory()?;
        }
        match command {
            Command::Demo(args) => demo::run(args),
            Command::Fed(args) => fed::run(args),
            Command::Relay(args) => lantern_relay::command::run(args),
            Command::Host(args) => host::run(args),
            Command::Org(args) => org::run(args),
            Command::Member(args) => member::run(args),
            Command::Check(_) | Command::Replay(_) | Command::Workload(_) => testbed::hand_over(),
        }
    })
}
