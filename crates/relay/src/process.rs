//! Starting and stopping a relay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Acceptor, Credentials, Dialler, Meter, bind};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Identity, RelayEntry, RelayId};
use lantern_serve::{Limits, Server};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::budget::SavedSums;
use crate::contacts::Contacts;
use crate::following::{self, Following};
use crate::mesh::{self, Mesh};
use crate::operate::{self, Counters, Monitor, Visits};
use crate::peers::Peers;
use crate::public::Public;
use crate::shards::{Keeper, Shards};
use crate::versions::Versions;
use crate::witness::Witness;
use crate::{Error, Home, home, naps, rounds};

/// Links wait for room, so a flood slows its sender and nothing else.
const INPUT_QUEUE: usize = 256;
/// Leaves a thread that serves phones half of what one of the mesh's gets. With less, starved relays make
/// pages faster than they can serve them: see journal/slow-leaders.md.
const PHONES_NICENESS: i32 = 3;
const MOVE_REVIEW: Duration = Duration::from_secs(1);

/// A volunteer's choices. Addresses are needed only where they differ from the directory.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub mesh_listen: Option<SocketAddr>,
    pub public_listen: Option<SocketAddr>,
    pub admin_listen: Option<SocketAddr>,
    /// Phones past this many are told to come back later.
    pub max_phones: Option<usize>,
    /// The same for subscriptions as a front, and for the memory that their shares take.
    pub max_subscriptions: Option<usize>,
    pub max_share_mib: Option<usize>,
    /// What encrypted reads' questions may take of memory, and of the disk.
    pub max_question_mib: Option<usize>,
    /// What the link to the internet carries, if phones could fill it.
    pub uplink_bits_per_s: Option<u64>,
    /// A folder in memory, for notes that outlive the process but not a reboot.
    pub runtime_dir: Option<PathBuf>,
    pub peer_addresses: BTreeMap<RelayId, String>,
    pub web_certificate: Option<Arc<lantern_link::WebCertificate>>,
    /// Where the relay connects when it checks its own web address.
    pub web_via: Option<String>,
}

impl Options {
    /// Where to listen for the mesh, and for phones.
    fn addresses(&self, entry: &RelayEntry) -> Result<(SocketAddr, SocketAddr), Error> {
        Ok((
            (self.mesh_listen).map_or_else(|| local(&entry.mesh_address), Ok)?,
            (self.public_listen).map_or_else(|| local(&entry.public_address), Ok)?,
        ))
    }
}

/// The handles that tasks are given their pick of.
struct Relay {
    entry: RelayEntry,
    identity: Arc<Identity>,
    home: Home,
    versions: Versions,
    peers: Peers,
    contacts: Contacts,
    shards: Shards,
    sums: SavedSums,
    following: Following,
    counters: Arc<Counters>,
}

/// Runs until SIGINT or SIGTERM, or until a replica's disk fails or the relay's ports change.
pub fn run(home: Home, options: Options) -> Result<(), Error> {
    let _lock = home.lock()?;
    let (following, followed) = Following::new();
    let relay = Relay::load(home, following)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(naps::before_parking())
        .build()?;
    let outcome = runtime.block_on(relay.run_tasks(options, followed));
    drop(runtime);
    relay.contacts.save();
    drop(relay.shards.clear());
    outcome
}

impl Relay {
    fn load(home: Home, following: Following) -> Result<Self, Error> {
        let (identity, versions, peers) =
            (home.identity()?, Versions::load(&home)?, Peers::default());
        let entry = home::listed(&versions.get(), &identity)?.clone();
        let witness = Witness::load(&home, versions.clone());
        Ok(Self {
            shards: Shards::new(versions.clone(), peers.clone(), witness),
            sums: SavedSums::load(&home),
            contacts: Contacts::load(&home, versions.clone()),
            counters: Arc::default(),
            identity: Arc::new(identity),
            following,
            entry,
            home,
            versions,
            peers,
        })
    }

    async fn run_tasks(&self, options: Options, followed: following::Inputs) -> Result<(), Error> {
        let (mesh_at, public_at) = options.addresses(&self.entry)?;
        let (tcp, public) = (listen(mesh_at)?, listen(public_at)?.into_std()?);
        let udp =
            bind::udp(mesh_at).map_err(|error| Error::Listen(format!("{mesh_at} (UDP)"), error))?;
        tracing::info!(relay = %self.entry.id, mesh = %mesh_at, public = %public_at, "listening");

        let (credentials, monitor) = (Credentials::new(&self.identity), self.monitor(&options));
        let credentials = credentials.with_web_certificate(options.web_certificate.clone());
        let mut limits = Limits::default();
        limits.connections = options.max_phones.unwrap_or(limits.connections);
        limits.subscriptions = options.max_subscriptions.unwrap_or(limits.subscriptions);
        limits.share_mib = options.max_share_mib.unwrap_or(limits.share_mib);
        limits.uplink_bits_per_s = options.uplink_bits_per_s;
        let source = self.public(&monitor, &options);
        let server = Arc::new(below_the_mesh(|| {
            Server::start(public, &credentials, source, limits)
        })?);

        monitor.server.get_or_init(|| Arc::downgrade(&server));
        let visits = Visits::start(
            self.entry.id,
            self.versions.clone(),
            options.web_via.clone(),
        )?;
        monitor.visits.get_or_init(|| visits);
        self.follow(followed, &server)?;

        let meter = self.meter(&server);
        let acceptor = Acceptor::with_udp(&credentials, udp, Some(meter.clone()))?;
        let dialler = Dialler::new(&credentials, None, Some(meter));
        let (to_rounds, inputs) = mpsc::channel(INPUT_QUEUE);
        let mesh = self.mesh(&server, to_rounds);

        let mut tasks = JoinSet::new();
        let links = (acceptor.clone(), dialler.clone());
        tasks.spawn(rounds::run(self.rounds(&server, links), inputs));
        tasks.spawn(self.sums.clone().keep());
        tasks.spawn(self.contacts.clone().keep_saved());
        tasks.spawn(mesh::listen(
            mesh.clone(),
            tcp,
            acceptor,
            dialler.go_between(),
        ));
        tasks.spawn(mesh::call_on_former(
            mesh.clone(),
            dialler.clone(),
            options.peer_addresses.clone(),
        ));
        tasks.spawn(mesh::dial_all(
            mesh,
            dialler,
            options.peer_addresses.clone(),
        ));
        if let Some(address) = options.admin_listen {
            let (socket, counters) = (listen(address)?, self.counters.clone());
            tasks.spawn(operate::serve(socket, monitor, counters, server.clone()));
        }
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            failed = self.keeper(server, options.runtime_dir.clone()).keep() => failed,
            () = self.moved(&options, (mesh_at, public_at)) => Err(Error::Moved),
            Some(Err(panicked)) = tasks.join_next() => Err(Error::Io(panicked.into())),
            _ = terminate.recv() => Ok(()),
            _ = tokio::signal::ctrl_c() => Ok(()),
        }
    }

    /// Returns once the version in force would have it listen elsewhere.
    async fn moved(&self, options: &Options, listening: (SocketAddr, SocketAddr)) {
        let has_moved = || {
            let directories = self.versions.get();
            let entry = directories.at_time(now_ms()).relay(self.entry.id);
            entry.is_some_and(|it| {
                *it != self.entry && options.addresses(it).is_ok_and(|it| it != listening)
            })
        };
        while !has_moved() {
            tokio::time::sleep(MOVE_REVIEW).await;
        }
    }

    fn follow(&self, inputs: following::Inputs, server: &Arc<Server>) -> std::io::Result<()> {
        let handles = following::Handles {
            me: self.entry.id,
            identity: self.identity.clone(),
            versions: self.versions.clone(),
            peers: self.peers.clone(),
            witness: self.shards.witness.clone(),
            server: Arc::downgrade(server),
        };
        let shards = self.shards.clone();
        inputs.start(handles, move |shard| {
            let (pages, is_current) = shards.get(shard)?.extent()?;
            Some((pages.end, is_current))
        })
    }

    fn monitor(&self, options: &Options) -> Arc<Monitor> {
        Arc::new(Monitor {
            me: self.entry.id,
            home: self.home.clone(),
            versions: self.versions.clone(),
            peers: self.peers.clone(),
            shards: self.shards.clone(),
            sums: self.sums.clone(),
            following: self.following.clone(),
            server: Default::default(),
            visits: Default::default(),
            has_web_via: options.web_via.is_some(),
            contacts: self.contacts.clone(),
            agents: self.counters.agents.clone(),
            log_sizes: Default::default(),
            web_certificate: options.web_certificate.clone(),
        })
    }

    fn public(&self, monitor: &Arc<Monitor>, options: &Options) -> Arc<Public> {
        Arc::new(Public {
            drop_folder: self.home.path().join("drop"),
            question_folder: self.home.path().join("questions"),
            question_mib: options.max_question_mib,
            me: self.entry.id,
            versions: self.versions.clone(),
            shards: self.shards.clone(),
            monitor: monitor.clone(),
        })
    }

    fn mesh(&self, server: &Arc<Server>, rounds: mpsc::Sender<rounds::Arrival>) -> Arc<Mesh> {
        Arc::new(Mesh {
            me: self.entry.id,
            versions: self.versions.clone(),
            peers: self.peers.clone(),
            shards: self.shards.clone(),
            following: self.following.clone(),
            contacts: self.contacts.clone(),
            rounds,
            server: server.clone(),
        })
    }

    fn rounds(&self, server: &Arc<Server>, links: (Acceptor, Dialler)) -> rounds::Handles {
        rounds::Handles {
            me: self.entry.id,
            versions: self.versions.clone(),
            peers: self.peers.clone(),
            shards: self.shards.clone(),
            sums: self.sums.clone(),
            server: server.clone(),
            counters: self.counters.clone(),
            links,
        }
    }

    fn keeper(&self, server: Arc<Server>, runtime_dir: Option<PathBuf>) -> Arc<Keeper> {
        Arc::new(Keeper {
            me: self.entry.id,
            identity: self.identity.clone(),
            home: self.home.clone(),
            runtime_dir,
            shards: self.shards.clone(),
            following: self.following.clone(),
            server,
        })
    }

    /// Counts what the mesh sends, and has pages wait for it.
    fn meter(&self, server: &Arc<Server>) -> Meter {
        // Weak, because the server's status reads the links.
        let (counter, server) = (
            self.counters.mesh_sent_bytes.clone(),
            Arc::downgrade(server),
        );
        Arc::new(move |bytes| {
            counter.inc_by(bytes as u64);
            server.upgrade().inspect(|server| server.make_way(bytes));
        })
    }
}

/// On Linux a nice value belongs to one thread, which hands it on to those that it starts, and anyone may
/// raise it. So all that `start` sets going gives way to the log and the links when the processor is short.
fn below_the_mesh<T: Send>(start: impl FnOnce() -> T + Send) -> T {
    let lowered = || {
        if cfg!(target_os = "linux") {
            _ = rustix::process::nice(PHONES_NICENESS);
        }
        start()
    };
    let started = std::thread::scope(|scope| scope.spawn(lowered).join());
    started.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn local(listed: &str) -> Result<SocketAddr, Error> {
    bind::local_address(listed).map_err(|error| Error::Listen(listed.into(), error))
}

fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    let listener = bind::tcp(address).and_then(TcpListener::from_std);
    listener.map_err(|error| Error::Listen(address.to_string(), error))
}
