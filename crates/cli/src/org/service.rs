//! Running the agent, by hand or as a systemd service of its user's.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command as Process, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_agent::http::{Client, ClientError, Server};
use lantern_agent::{Agent, Options, Route};
use lantern_process::announce;
use lantern_protocol::files;
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::{monitor, passphrase};

const UNIT: &str = "lantern-agent.service";

/// `None` for never.
#[derive(Clone, Copy)]
pub struct KeyDelay(Option<Duration>);

impl std::str::FromStr for KeyDelay {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let seconds: Option<u16> = (text != "never").then(|| text.parse()).transpose()?;
        Ok(Self(seconds.map(|it| Duration::from_secs(it.into()))))
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the agent. Leave it on: relays see when it is off, and so when you cannot be sending.
    Run {
        #[command(flatten)]
        args: Args,
        /// Start without the passphrase, and wait for `lantern org unlock`.
        #[arg(long)]
        locked: bool,
        /// For trials: the mean of the secret time that audience keys wait [default: 180]. With less, a
        /// member can tell from a late key that you were sending alerts. With "never" she makes none.
        #[arg(long, value_name = "SECONDS")]
        key_delay: Option<KeyDelay>,
    },
    /// Make the agent a service that starts with this computer, and then waits for its passphrase.
    Install(Args),
    /// Stop that service, and remove it. The agent's folder stays.
    Uninstall,
    /// Give a waiting agent its passphrase. After a deputy has, this gives the owner her rights back.
    Unlock {
        /// Unlock as this deputy, with her own passphrase.
        #[arg(long = "as", value_name = "NAME")]
        deputy: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Args {
    /// Where to serve the local interface, in plain HTTP.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7411")]
    listen: SocketAddr,
    /// Where to serve /healthz and /metrics, in plain HTTP and with no token [default: nowhere].
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// Refuse alerts while this many notifications are unsaved.
    #[arg(long, value_name = "N", default_value_t = Options::default().outbox_bound)]
    outbox_bound: u64,
    /// Reach relays only through this SOCKS5 proxy, such as Tor's at 127.0.0.1:9050. It is
    /// remembered until you give "none".
    #[arg(
        long,
        env = "LANTERN_PROXY",
        hide_env_values = true,
        value_name = "[USER:PASS@]HOST:PORT"
    )]
    proxy: Option<Route>,
}

pub fn run(command: Command, dir: &Path) -> Result<ExitCode> {
    match command {
        Command::Run {
            args,
            locked,
            key_delay,
        } => serve(dir, args, locked, key_delay)?,
        Command::Install(args) => install(dir, &args)?,
        Command::Uninstall => {
            systemctl(&["disable", "--now", UNIT])?;
            std::fs::remove_file(unit_path()?)?;
            println!("Removed. Nothing is sent until you run `lantern org run`.");
        }
        Command::Unlock { deputy } => unlock(dir, deputy)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn unlock(dir: &Path, deputy: Option<String>) -> Result<()> {
    let client = Client::open(dir)?;
    // Only the owner may ask this.
    let needs_passphrase = match client.get::<Value>("logins", &()) {
        Err(ClientError::Problem(it)) if it.status == 423 => true,
        Err(ClientError::Problem(it)) if matches!(it.status, 401 | 403) => deputy.is_none(),
        running => running.map(|_| false)?,
    };
    if needs_passphrase {
        let given = json!({ "name": deputy, "passphrase": *passphrase::current()? });
        client.post::<Value>("unlock", &given)?;
    }
    println!("The agent is running.");
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn serve(dir: &Path, args: Args, locked: bool, key_delay: Option<KeyDelay>) -> Result<()> {
    let usual = usual_options(dir);
    // The units that earlier releases installed say this at every start.
    let is_stale = locked
        && args.proxy == Some(Route::default())
        && std::env::var_os("LANTERN_PROXY").is_some_and(|it| it == "none");
    let mut options = Options {
        outbox_bound: args.outbox_bound,
        route: args.proxy.filter(|_| !is_stale),
        key_delay: key_delay.map_or(usual.key_delay, |it| it.0),
        ..usual
    };
    check_stopped(dir)?;
    let lock = (!locked).then(passphrase::lock).transpose()?;
    lantern_process::run_as_service();
    if let Some(address) = args.admin_listen {
        options.monitor = Some(monitor::start(address).await?);
    }
    let mut agent = None;
    let serving = async {
        if let Some(lock) = lock {
            agent = Some(Agent::start(dir, &lock, options.clone()).await?);
        }
        let server = Server::bind(dir, args.listen).await;
        let server =
            server.with_context(|| format!("cannot listen on {}; try --listen", args.listen))?;
        if !args.listen.ip().is_loopback() {
            tracing::warn!("the interface is plain HTTP: reach it only through a tunnel");
        }
        let agent = match &mut agent {
            Some(agent) => agent,
            waiting => {
                announce("The agent is waiting for its passphrase. Run `lantern org unlock`.");
                let console = lantern_console::locked_router;
                waiting.insert(server.wait_for_passphrase(dir, options, console).await?)
            }
        };
        let url = &server.endpoint().url;
        announce(&format!("The agent is running. Its console is at {url}"));
        let console = lantern_console::router(agent, &server);
        tokio::select! {
            outcome = server.serve(agent.clone(), console) => Ok(outcome?),
            () = agent.stopped() => anyhow::bail!("the agent stopped by itself"),
        }
    };
    let mut terminate = signal(SignalKind::terminate())?;
    let outcome = tokio::select! {
        outcome = serving => outcome,
        _ = tokio::signal::ctrl_c() => Ok(()),
        _ = terminate.recv() => Ok(()),
    };
    if let Some(agent) = agent {
        agent.stop().await;
    }
    outcome
}

/// With no home folder the witness lies in the agent's, where it is copied along and so vouches for no copy.
fn usual_options(dir: &Path) -> Options {
    let state = user_folder("XDG_STATE_HOME", ".local/state").unwrap_or(dir.into());
    Options {
        witness_folder: Some(state.join("lantern-witness")),
        ..Options::default()
    }
}

fn user_folder(variable: &str, usual: &str) -> Option<PathBuf> {
    let given = std::env::var_os(variable).map(PathBuf::from);
    (given.filter(|it| it.is_absolute())).or_else(|| Some(std::env::home_dir()?.join(usual)))
}

/// One that waits for its passphrase has not opened its store.
fn check_stopped(dir: &Path) -> Result<()> {
    ensure!(
        Client::open(dir).is_err(),
        lantern_agent::Error::AlreadyRunning
    );
    Ok(Agent::check_stopped(dir)?)
}

fn install(dir: &Path, args: &Args) -> Result<()> {
    check_stopped(dir).context("the service needs an agent that is set up, and stopped")?;
    let (path, dir) = (unit_path()?, dir.canonicalize()?);
    let unit = unit(&std::env::current_exe()?, &dir, args)?;
    let earlier = std::fs::read_to_string(&path).unwrap_or(unit.clone());
    ensure!(
        earlier.contains(&quoted(&dir)?),
        "{} runs another agent; remove it with `lantern org uninstall`",
        path.display()
    );
    // In the unit it would undo, at each start, whatever she had set since.
    if args.proxy.is_some() {
        let options = Options {
            route: args.proxy.clone(),
            ..usual_options(&dir)
        };
        Agent::set_route(&dir, &passphrase::lock()?, options)?;
    }
    files::replace(&path, unit.as_bytes())?;
    systemctl(&["daemon-reload"])?;
    systemctl(&["enable", "--now", UNIT])?;
    call("loginctl", &["enable-linger"])
        .context("the service is installed, but will run only while you are logged in")?;
    println!("Installed {}.", path.display());
    println!("Run `lantern org unlock` now, and each time that this computer starts.");
    Ok(())
}

fn unit(program: &Path, dir: &Path, args: &Args) -> Result<String> {
    let (program, dir) = (quoted(program)?, quoted(dir)?);
    let (listen, bound) = (args.listen, args.outbox_bound);
    let admin = (args.admin_listen).map_or(String::new(), |it| format!(" --admin-listen {it}"));
    Ok(format!(
        "[Unit]
Description=Lantern organizer's agent
StartLimitIntervalSec=0

[Service]
# The colon keeps dollar signs in the paths as they are.
ExecStart=:{program} org run --locked --dir {dir} --listen {listen} --outbox-bound {bound}{admin}
Restart=always
RestartSec=5
# The roster and the keys must reach neither a core dump nor swap.
LimitCORE=0
MemorySwapMax=0
NoNewPrivileges=yes
UMask=0077

[Install]
WantedBy=default.target
"
    ))
}

/// As one word of a unit file: systemd.syntax(7), and the specifiers of systemd.unit(5).
fn quoted(text: impl AsRef<std::ffi::OsStr>) -> Result<String> {
    let text = text
        .as_ref()
        .to_str()
        .filter(|it| !it.contains(char::is_control));
    let text = text.context("a unit file cannot hold that path")?;
    let escaped = text
        .replace('\\', "\\\\")
        .replace('"', "\\\"")
        .replace('%', "%%");
    Ok(format!("\"{escaped}\""))
}

fn unit_path() -> Result<PathBuf> {
    Ok(user_folder("XDG_CONFIG_HOME", ".config")
        .context("you have no home folder")?
        .join("systemd/user")
        .join(UNIT))
}

fn systemctl(args: &[&str]) -> Result<()> {
    call("systemctl", &[&["--user"], args].concat())
}

fn call(program: &str, args: &[&str]) -> Result<()> {
    let status = Process::new(program).args(args).status();
    let status =
        status.with_context(|| format!("cannot run {program}; the service needs systemd"))?;
    ensure!(status.success(), "`{program} {}` failed", args.join(" "));
    Ok(())
}
