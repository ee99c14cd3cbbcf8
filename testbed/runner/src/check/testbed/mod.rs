//! A cluster of real relay, agent and phone processes, each under a shim and wired through one proxy.

mod administrator;
mod app;
mod cause;
mod fault;
mod history;
mod members;
mod observer;
mod opener;
mod organizer;
mod readback;
mod screens;
mod seizure;
mod shape;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lantern_cluster::{Cluster, ReservedPort};
use lantern_protocol::{Directories, Directory, RelayEntry};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

pub use administrator::Change;
pub use app::App;
pub use cause::Cut;
pub use fault::Action;
pub use history::History;
pub use members::{GROUPS, Members, group};
pub use observer::Observer;
use observer::Replica;
pub use opener::Opener;
pub use organizer::{AgentClient, MARKER, NAME, Organizer, POLL, Progress};
pub use screens::Screens;
pub use shape::Shape;

use crate::check::Options;
use crate::network::{BEHIND_PROXY, CONTROL, Host, Proxy};
use crate::shim::{Control, Shim};
use crate::time::wait_for;
use lantern_judge::record::{Node, Record};

/// A link in the cluster's folder, to the binary that a process runs when it starts.
const INSTALLED: &str = "lantern";
pub const DAY_S: u64 = 86_400;
/// How long a cluster has to come up, or to come back after a fault.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// The organizers whose agents may refuse an alert because the directory does not list them.
type Revoked = Arc<Mutex<BTreeSet<usize>>>;

pub struct Testbed {
    pub folder: PathBuf,
    pub cluster: Cluster,
    pub proxy: Proxy,
    pub members: Members,
    pub history: History,
    pub screens: Screens,
    pub shims: BTreeMap<Node, Shim>,
    pub record: Record,
    /// For every process of that kind, beside the usual ones.
    pub relay_argument: Option<String>,
    pub agent_argument: Option<String>,
    /// This organizer makes no audience keys, and so is idle unless she is told to send.
    pub keyless: Option<usize>,
    /// These members' phones print only alerts and warnings, and to no screen.
    pub apps: BTreeMap<usize, App>,
    /// How far ahead all the right clocks in the cluster are.
    ahead_s: u64,
    pub options: Options,
    revoked: Revoked,
    /// Agents and phones that run. The cluster holds the relays.
    clients: BTreeMap<Node, Child>,
    admin_ports: Vec<ReservedPort>,
    _hosts: Vec<Host>,
    /// The outages in `record` that have not ended.
    open: Vec<(cause::Cause, usize)>,
    /// The data files of the relay that was copied last.
    snapshots: BTreeMap<usize, BTreeMap<PathBuf, Vec<u8>>>,
    /// Parts of the shares of the checker's own subscriptions, sealed and open.
    shares: Vec<Vec<u8>>,
    fault_log: File,
    http: ureq::Agent,
}

impl Testbed {
    /// Makes every key and folder under `folder`, and starts nothing.
    pub fn found(options: &Options, folder: &Path, shape: Shape) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let first = options.upgrade_from.as_ref().unwrap_or(&options.lantern);
        symlink(first, folder.join(INSTALLED))?;
        let cluster = Cluster::found(folder.join(INSTALLED), folder, shape.plan(options))?;
        let proxy = Proxy::start()?;
        let relays = (0..shape.relays.into()).map(Node::Relay);
        let clients = (0..shape.organizers)
            .map(Node::Agent)
            .chain((0..shape.phones).map(Node::Phone));
        let mut shims = BTreeMap::new();
        for node in relays.chain(clients) {
            let number = proxy.add_caller(node)?;
            shims.insert(node, Shim::new(&folder.join("shim"), number, proxy.port())?);
        }
        let directory = &cluster.federation().directory;
        let (mut admin_ports, mut hosts) = (Vec::new(), Vec::new());
        for (relay, entry) in directory.relays.iter().enumerate() {
            proxy.add_callee(Node::Relay(relay), mesh_listener(entry)?);
            proxy.add_callee(Node::Relay(relay), entry.public_address.parse()?);
            admin_ports.push(ReservedPort::new()?);
            if let Some(mbit) = options.uplink_mbit {
                let host = Host::of(entry, Some((mbit * 1000.0) as u64))?;
                proxy.change(|rules| _ = rules.sources.insert(Node::Relay(relay), host.source()));
                hosts.push(host);
            }
        }
        let history = History::new(Directories::new(directory.clone())?);
        let record = Record {
            replicas: history.published(1).context("no directory")?.replicas,
            budgeted: (options.epsilon > 0.0).then_some(1).into_iter().collect(),
            ..Record::default()
        };
        Ok(Self {
            members: Members::enrol(&cluster, folder, options, shape)?,
            screens: Screens::default(),
            fault_log: File::create(folder.join("faults.jsonl"))?,
            http: crate::http::plain_client(),
            folder: folder.into(),
            options: options.clone(),
            clients: BTreeMap::new(),
            open: Vec::new(),
            revoked: Default::default(),
            relay_argument: None,
            agent_argument: None,
            keyless: None,
            ahead_s: 0,
            apps: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            shares: Vec::new(),
            cluster,
            history,
            proxy,
            shims,
            record,
            admin_ports,
            _hosts: hosts,
        })
    }

    /// Before the start: sets all clocks forward by whole rounds, so that a day ends this soon.
    pub fn bring_midnight(&mut self, in_s: u64) -> Result<()> {
        let ahead_s = DAY_S - (crate::time::now_ms() / 1000 + in_s) % DAY_S;
        self.ahead_s =
            ahead_s.next_multiple_of(self.directory().settings.round_ms.div_ceil(1000).into());
        self.shims
            .values()
            .try_for_each(|shim| shim.set(Control::ClockOffsetS, self.ahead_s as i64))
    }

    pub fn ahead_ms(&self) -> u64 {
        self.ahead_s * 1000
    }

    /// The first version.
    pub fn directory(&self) -> &Directory {
        &self.cluster.federation().directory
    }

    pub fn nodes(&self, kind: fn(usize) -> Node) -> Vec<Node> {
        (0..)
            .map(kind)
            .take_while(|node| self.shims.contains_key(node))
            .collect()
    }

    /// Starts the relays, and then the clients once every replica has a page. Later starts run the
    /// binary under check, whichever these ran.
    pub fn start_all(&mut self) -> Result<()> {
        self.nodes(Node::Relay)
            .into_iter()
            .try_for_each(|node| self.start(node))?;
        self.wait_until_current()?;
        self.nodes(Node::Agent)
            .into_iter()
            .try_for_each(|node| self.start(node))?;
        self.nodes(Node::Phone)
            .into_iter()
            .try_for_each(|node| self.start(node))?;
        fs::remove_file(self.folder.join(INSTALLED))?;
        Ok(symlink(&self.options.lantern, self.folder.join(INSTALLED))?)
    }

    /// Waits until every replica says that it is current and has a page that it did not have.
    pub fn wait_until_current(&mut self) -> Result<()> {
        let replicas = (0..self.history.machines()).map(|relay| Replica::new(&self.history, relay));
        let replicas: Vec<Replica> = replicas.collect::<Result<_>>()?;
        let mut first_heads = BTreeMap::new();
        wait_for(TIMEOUT, || {
            self.revive()?;
            self.agree_to_paces()?;
            self.complete_changes()?;
            let mut behind = Vec::new();
            for replica in &replicas {
                for &bucket in &replica.buckets {
                    let head = replica.head(bucket).ok();
                    let first = head.map(|head| *first_heads.entry(bucket).or_insert(head));
                    if head <= first {
                        behind.push((replica.relay, bucket));
                    }
                }
            }
            if behind.is_empty() {
                Ok(())
            } else {
                bail!("(relay, bucket) not current: {behind:?}")
            }
        })
    }

    /// Restarts what has stopped by itself, as a service manager would, and records it.
    pub fn revive(&mut self) -> Result<()> {
        let mut stopped = Vec::new();
        while let Err(lantern_cluster::ClusterError::Exited { relay, .. }) =
            self.cluster.check_running()
        {
            stopped.push(Node::Relay(relay));
        }
        let ended = |_: &Node, child: &mut Child| !matches!(child.try_wait(), Ok(None));
        stopped.extend(self.clients.extract_if(.., ended).map(|(node, _)| node));
        for node in stopped {
            let log = fs::read_to_string(self.log(node))?;
            let last = log.lines().last().unwrap_or_default();
            self.record.failures.push(format!(
                "{node} stopped by {}: {last}",
                crate::time::now_ms()
            ));
            self.start(node)?;
        }
        Ok(())
    }

    pub fn start(&mut self, node: Node) -> Result<()> {
        let shim = &self.shims[&node];
        if let Node::Relay(relay) = node {
            let admin = self.admin_address(relay).to_string();
            let listener = mesh_listener(&self.directory().relays[relay])?.to_string();
            let runtime = self.runtime_folder(node);
            fs::create_dir_all(&runtime)?;
            let adjust = |command: &mut Command| {
                command
                    .args(["--admin-listen", &admin, "--mesh-listen", &listener])
                    .args(
                        self.options
                            .uplink_mbit
                            .map(|mbit| format!("--uplink-mbit={mbit}")),
                    )
                    .args(&self.relay_argument);
                shim.preload(command.env("RUNTIME_DIRECTORY", runtime));
            };
            return Ok(self.cluster.start_with(relay, adjust)?);
        }
        if self.clients.contains_key(&node) {
            return Ok(());
        }
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log(node))?;
        let mut command = Command::new(self.folder.join(INSTALLED));
        match node {
            Node::Phone(member) => {
                let app = self.apps.get(&member);
                command
                    .args(["member", "run"])
                    .args(app.is_none().then_some("--json"))
                    .stdout(app.map_or(Ok(Stdio::piped()), App::output)?)
            }
            _ => command
                .args([
                    "org",
                    "run",
                    match self.keyless.map(Node::Agent) == Some(node) {
                        true => "--key-delay=never",
                        false => "--key-delay=0",
                    },
                    "--listen",
                    &format!("{CONTROL}:0"),
                ])
                .args(&self.agent_argument)
                .env("LANTERN_PASSPHRASE", members::PASSPHRASE)
                .stdout(Stdio::null()),
        };
        command
            .arg("--dir")
            .arg(self.disk(node))
            .stdin(Stdio::null())
            .stderr(log);
        shim.preload(&mut command);
        let mut child = self.cluster.spawn(&mut command)?;
        if let (Node::Phone(member), Some(output)) = (node, child.stdout.take()) {
            self.screens.watch(member, output);
        }
        self.clients.insert(node, child);
        Ok(())
    }

    pub fn pid(&self, node: Node) -> Option<u32> {
        match node {
            Node::Relay(relay) => self.cluster.pid(relay),
            _ => self.clients.get(&node).map(Child::id),
        }
    }

    fn pause(&self, node: Node, pause: bool) -> Result<()> {
        let Some(pid) = self.pid(node).and_then(|pid| Pid::from_raw(pid as i32)) else {
            return Ok(());
        };
        Ok(kill_process(
            pid,
            if pause { Signal::STOP } else { Signal::CONT },
        )?)
    }

    fn kill(&mut self, node: Node) -> Result<()> {
        if let Node::Relay(relay) = node {
            self.cluster.kill(relay)?;
        } else if let Some(mut child) = self.clients.remove(&node) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    pub fn disk(&self, node: Node) -> PathBuf {
        self.folder.join(node.to_string())
    }

    /// Stands in for a memory filesystem: it outlives the process, but not the power.
    fn runtime_folder(&self, node: Node) -> PathBuf {
        self.folder.join("run").join(node.to_string())
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.folder.join(format!("{node}.log"))
    }

    fn admin_address(&self, relay: usize) -> SocketAddr {
        (CONTROL, self.admin_ports[relay].address.port()).into()
    }

    /// What a relay's admin listener says at `path`.
    pub fn admin(&self, relay: usize, path: &str) -> Result<String> {
        let address = self.admin_address(relay);
        Ok(self
            .http
            .get(format!("http://{address}{path}"))
            .call()?
            .into_body()
            .read_to_string()?)
    }

    /// Adds a line to the evidence of what was done when.
    pub fn note(&mut self, what: &impl Serialize) -> Result<()> {
        Ok(writeln!(
            self.fault_log,
            "[{},{}]",
            crate::time::now_ms(),
            serde_json::to_string(what)?
        )?)
    }

    /// Stops everything, and hands over the record.
    pub fn stop(mut self) -> Result<Record> {
        self.revive()?;
        for node in self.shims.keys().copied().collect::<Vec<_>>() {
            self.kill(node)?;
        }
        fs::remove_dir_all(self.folder.join("shim"))?;
        Ok(self.record)
    }
}

/// Not the address in the directory, so that a link which passed the proxy by would fail.
pub fn mesh_listener(relay: &RelayEntry) -> Result<SocketAddr> {
    Ok((
        BEHIND_PROXY,
        relay.mesh_address.parse::<SocketAddr>()?.port(),
    )
        .into())
}
