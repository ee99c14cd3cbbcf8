//! How every Lantern program starts and ends: panics, logging, limits and the exit code.

#[cfg(feature = "door")]
pub mod door;
mod output;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{panic, process, thread};

use anstream::adapter::strip_str;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

pub use output::{announce, flush_log};

static IS_SERVICE: AtomicBool = AtomicBool::new(false);

/// A panic on any thread ends the whole process, so that it never runs on with a part missing.
/// One that `is_contained` is not even reported, since its message may quote a roster.
pub fn abort_on_panic(is_contained: fn() -> bool) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_contained() {
            // The report never returns if nothing reads it.
            _ = thread::Builder::new().spawn(|| {
                thread::sleep(2 * output::PATIENCE);
                process::abort();
            });
            flush_log();
            report(panic);
            process::abort();
        }
    }));
}

/// For a program that runs unattended: it ends even if nothing reads its last words.
pub fn run_as_service() {
    IS_SERVICE.store(true, Relaxed);
}

/// Runs `command` with logging on, and prints its error with the causes.
pub fn run(command: impl FnOnce() -> anyhow::Result<ExitCode>) -> ExitCode {
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_env("LANTERN_LOG")
                .unwrap_or_else(|_| "info,rusqlite_migration=warn".into()),
        )
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(|| &*output::STDERR)
        .init();
    raise_open_file_limit();
    // Linux ignores this limit when it pipes cores to a crash reporter, unless it is exactly 1.
    limit_cores(1);
    let outcome = command();
    flush_log();
    outcome.unwrap_or_else(|error| {
        report(&error);
        ExitCode::FAILURE
    })
}

/// Prints the error that ends the program, with its causes.
pub fn report(error: &anyhow::Error) {
    let line = format!("lantern: {error:#}\n");
    if IS_SERVICE.load(Relaxed) {
        _ = (&*output::STDERR).write_all(strip_str(&line).to_string().as_bytes());
        flush_log();
    } else {
        _ = anstream::stderr().write_all(line.as_bytes());
    }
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
