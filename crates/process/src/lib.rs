//! How every Lantern program starts and ends: panics, logging, limits and the exit code.

#[cfg(feature = "door")]
pub mod door;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::{panic, process};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

/// A panic on any thread ends the whole process, so that it never runs on with a part missing.
/// One that `is_contained` is not even reported, since its message may quote a roster.
pub fn abort_on_panic(is_contained: fn() -> bool) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_contained() {
            report(panic);
            process::abort();
        }
    }));
}

/// Runs `command` with logging on, and prints its error with the causes.
pub fn run(command: impl FnOnce() -> anyhow::Result<ExitCode>) -> ExitCode {
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_env("LANTERN_LOG")
                .unwrap_or_else(|_| "info,rusqlite_migration=warn".into()),
        )
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic, and a relay must go on when its disk is full.
        .log_internal_errors(false)
        .init();
    raise_open_file_limit();
    // Linux ignores this limit when it pipes cores to a crash reporter, unless it is exactly 1.
    limit_cores(1);
    command().unwrap_or_else(|error| {
        anstream::eprintln!("lantern: {error:#}");
        ExitCode::FAILURE
    })
}

/// For a program that holds a roster, alerts or a passphrase: no core is dumped, whatever the
/// system does with them, and the user's other programs cannot read its memory.
pub fn hide_memory() -> std::io::Result<()> {
    limit_cores(0);
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

fn limit_cores(bytes: u64) {
    let limit = Rlimit {
        current: Some(bytes),
        maximum: Some(bytes),
    };
    let _lower_already = setrlimit(Resource::Core, limit);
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
