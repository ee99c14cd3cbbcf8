//! `lantern host`: serves the member's app, keeps its copy of the directories fresh, and sends wake-ups.
//!
//! It reads no page and hears from no organizer, so nothing that it sends can depend on an alert.

pub mod files;
mod push;
mod schedule;
mod store;
#[cfg(test)]
mod tests;
mod wake;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use lantern_federation::{Folder, sync};
use tokio::net::TcpListener;

use crate::fed::Http;

#[derive(clap::Args)]
pub struct Args {
    /// The host's own folder. Put a copy of the federation's `directories` folder in it first.
    #[arg(long, value_name = "FOLDER", default_value = "host")]
    dir: PathBuf,
    /// The member's app, as `cargo run -p build-app` leaves it.
    #[arg(long, value_name = "FOLDER", default_value = "dist/app")]
    app: PathBuf,
    /// Where to serve plain HTTP, for a proxy that has the certificate.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// How often to ask the relays for new versions of the directory.
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = value_parser!(u64).range(1..=86_400))]
    fetch_every: u64,
    #[command(flatten)]
    wake: wake::Args,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (app, dir) = (args.app.display(), args.dir.display());
    ensure!(
        args.app.join("index.html").is_file(),
        "{app} has no index.html; give --app the folder that `cargo run -p build-app` writes"
    );
    let folder = Folder::new(args.dir.clone());
    ensure!(
        folder.path(1).is_file(),
        "copy the federation's `directories` folder into {dir} first"
    );
    folder.directories()?;
    ensure!(
        !(args.dir.canonicalize()?).starts_with(args.app.canonicalize()?),
        "{dir} must be outside {app}, since anyone can read what is in there"
    );

    lantern_process::run_as_service();
    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();
    let listener = runtime.block_on(TcpListener::bind(args.listen));
    let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
    let address = listener.local_addr()?;
    let wake = wake::start(args.wake, &args.dir)?;
    let routes = files::site(wake, &args.app, &args.dir.join("directories"));
    runtime.spawn(async move { lantern_process::door::serve(&listener, routes).await });
    lantern_process::announce(&format!("Serving http://{address}/"));
    loop {
        match sync::fetch(&folder, &Http, None) {
            Ok(sync::Fetched { held, holds }) => {
                if held.is_none_or(|held| sync::parting(&held, &holds).is_some()) {
                    tracing::info!("fetched version {}", holds.latest().version);
                }
            }
            Err(error) => tracing::warn!(
                "the directories may be stale, since `lantern fed --dir {dir} fetch` failed: {error}"
            ),
        }
        std::thread::sleep(Duration::from_secs(args.fetch_every));
    }
}
