//! `lantern relay`: the volunteer's commands.

mod inspect;
mod probe;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use lantern_protocol::RelayId;
use lantern_protocol::founding::{Role, address};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

use crate::{Error, Home, Options, ownership};

/// `EX_IOERR`. The packaged unit does not restart a relay that ends with it.
const EXIT_DISK_FAILED: u8 = 74;

#[derive(clap::Args)]
pub struct Args {
    /// The relay's folder: its key, the directories and its logs.
    #[arg(
        long,
        global = true,
        env = "LANTERN_RELAY_DIR",
        default_value = "/var/lib/lantern"
    )]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the relay's key, and a signed request for the federation's administrator.
    Init {
        /// The cooperative that runs this relay.
        #[arg(long)]
        cooperative: String,
        /// Where agents and other relays reach it.
        #[arg(long, value_name = "HOST:PORT", value_parser = address::check)]
        mesh_address: String,
        /// Where phones reach it.
        #[arg(long, value_name = "HOST:PORT", value_parser = address::check)]
        public_address: String,
    },
    /// Create empty logs. Do this once, and only when the federation itself is new.
    Found,
    /// Check the clock, open files, disk and peers. Fails if any check does.
    Preflight {
        #[arg(long)]
        json: bool,
    },
    /// Run the relay until it is stopped.
    Run(Run),
    /// Ask the running relay how it is. Fails if it has a problem or does not answer.
    Status {
        /// Its listener for phones, if the directory's address does not work from here.
        #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
        address: Option<String>,
        #[arg(long)]
        json: bool,
    },
    /// Copy the key and the directories to a folder. Keep it as safe as the relay.
    Backup { to: PathBuf },
    /// Take the key and the directories from a backup. The logs come from the other relays.
    Restore { from: PathBuf },
}

#[derive(clap::Args)]
struct Run {
    /// Where to listen for agents and relays [default: the directory's port].
    #[arg(long, value_name = "IP:PORT")]
    mesh_listen: Option<SocketAddr>,
    /// Where to listen for phones [default: the directory's port].
    #[arg(long, value_name = "IP:PORT")]
    public_listen: Option<SocketAddr>,
    /// Where to serve /healthz, /metrics and /status, in plain HTTP [default: nowhere].
    #[arg(long, value_name = "IP:PORT", overrides_with = "admin_listen")]
    admin_listen: Option<SocketAddr>,
    /// Tell phones past this many to come back later [default: what the open-file limit allows].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    max_phones: Option<u32>,
    /// At the light pace, be the front of no more subscriptions than this [default: 80000].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    max_subscriptions: Option<u32>,
    /// Nor of more than this much memory holds the shares of [default: 2048].
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    max_share_mib: Option<u32>,
    /// What encrypted reads' questions may take of memory, and of the disk [default: all memory but 3 GiB, and
    /// at least a quarter].
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    max_question_mib: Option<u32>,
    /// The speed of this relay's link to the internet [default: the directory's figure].
    #[arg(long = "uplink-mbit", value_name = "MBIT_PER_S", env = "LANTERN_UPLINK_MBIT", value_parser = megabits)]
    uplink_bits_per_s: Option<u64>,
    /// A folder on a memory filesystem. With it, a relay whose process alone restarted rejoins at
    /// once, even while two of a shard's other replicas are down.
    #[arg(long, value_name = "FOLDER", env = "RUNTIME_DIRECTORY")]
    runtime_dir: Option<PathBuf>,
    /// Reach another relay somewhere other than the directory says. Its key is still checked.
    #[arg(long, value_name = "ID=HOST:PORT", value_parser = peer_address)]
    peer_address: Vec<(RelayId, String)>,
    /// A chain from a public authority, in PEM, which the public listener shows to browsers.
    #[arg(
        long,
        value_name = "FILE",
        env = "LANTERN_WEB_CERTIFICATE",
        requires = "web_key"
    )]
    web_certificate: Option<PathBuf>,
    /// Its private key. Both files are read again each minute.
    #[arg(
        long,
        value_name = "FILE",
        env = "LANTERN_WEB_KEY",
        requires = "web_certificate"
    )]
    web_key: Option<PathBuf>,
    /// Where to connect when the relay checks its own web address, if that name does not lead here from this machine.
    #[arg(long, value_name = "HOST:PORT", env = "LANTERN_WEB_VIA", value_parser = host_and_port)]
    web_via: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let home = Home::new(args.dir);
    match args.command {
        Command::Init { .. } | Command::Found | Command::Run(_) | Command::Restore { .. } => {
            ownership::check_not_root_for_another(&home)?;
            ownership::check_logs_usable(&home)?;
        }
        Command::Preflight { .. } => ownership::check_logs_usable(&home)?,
        Command::Status { .. } | Command::Backup { .. } => {}
    }
    match args.command {
        Command::Init {
            cooperative,
            mesh_address,
            public_address,
        } => {
            let made = home.init(Role::Relay {
                cooperative,
                mesh_address,
                public_address,
            });
            let (key, request) = made.context("cannot set up the folder that --dir names")?;
            println!("This relay's key is {key}");
            println!(
                "Send {} to the administrator, and confirm the key by voice.",
                request.display()
            );
            println!(
                "Put the `directories` folder that comes back in {}.",
                home.path().display()
            );
        }
        Command::Found => {
            home.found(&inspect::begun_shards(&home)?)?;
            println!("The logs are ready. Start the relay with `lantern relay run`.");
        }
        Command::Preflight { json } => return inspect::preflight(&home, json),
        Command::Run(run) => {
            let web = run.web_certificate.zip(run.web_key);
            let web = web.map(|(chain, key)| lantern_link::WebCertificate::new(chain, key));
            let options = Options {
                web_certificate: web.map(Into::into),
                web_via: run.web_via,
                mesh_listen: run.mesh_listen,
                public_listen: run.public_listen,
                admin_listen: run.admin_listen,
                max_phones: run.max_phones.map(|count| count as usize),
                max_subscriptions: run.max_subscriptions.map(|count| count as usize),
                max_question_mib: run.max_question_mib.map(|mib| mib as usize),
                max_share_mib: run.max_share_mib.map(|mib| mib as usize),
                uplink_bits_per_s: run.uplink_bits_per_s,
                runtime_dir: run.runtime_dir,
                peer_addresses: run.peer_address.into_iter().collect(),
            };
            return serve(home, options);
        }
        Command::Status { address, json } => return inspect::status(&home, address, json),
        Command::Backup { to } => {
            home.copy_identity_to(&Home::new(&to))?;
            println!("{} now holds this relay's secret key.", to.display());
        }
        Command::Restore { from } => {
            Home::new(from).copy_identity_to(&home)?;
            println!("Restored. Make sure that the old machine is off, then `lantern relay run`.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn serve(home: Home, options: Options) -> anyhow::Result<ExitCode> {
    // The limit on a core dump's size does not stop one that the system pipes to a program.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    lantern_process::run_as_service();
    if let Some(Err(error)) = options.web_certificate.as_ref().map(|it| it.check()) {
        tracing::warn!(%error, "browsers cannot connect until their certificate is mended");
    }
    match crate::run(home, options) {
        Err(Error::Replica(_, lantern_replica::Error::Disk(path, error)))
            if error.kind() == ErrorKind::PermissionDenied =>
        {
            Err(Error::Forbidden(path).into())
        }
        Err(error @ Error::Replica(_, lantern_replica::Error::Disk(..))) => {
            lantern_process::report(&error.into());
            Ok(EXIT_DISK_FAILED.into())
        }
        Err(Error::Moved) => {
            tracing::info!("the directory has given this relay other ports; starting again");
            lantern_process::flush_log();
            let mut line = std::env::args_os();
            let program = line.next().context("the program has no name")?;
            Err(std::process::Command::new(program).args(line).exec().into())
        }
        outcome => Ok(outcome.map(|()| ExitCode::SUCCESS)?),
    }
}

fn host_and_port(text: &str) -> anyhow::Result<String> {
    let (host, port) = text.rsplit_once(':').context("expected HOST:PORT")?;
    let sound = !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0);
    anyhow::ensure!(sound, "expected HOST:PORT, with a port from 1 to 65535");
    Ok(text.into())
}

fn megabits(text: &str) -> anyhow::Result<u64> {
    let megabits: f64 = text.parse()?;
    anyhow::ensure!((0.1..=1e6).contains(&megabits), "expected 0.1 to 1000000");
    Ok((megabits * 1e6) as u64)
}

fn peer_address(text: &str) -> anyhow::Result<(RelayId, String)> {
    let (id, address) = text.split_once('=').context("expected ID=HOST:PORT")?;
    Ok((id.parse()?, host_and_port(address)?))
}
