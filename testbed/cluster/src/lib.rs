//! A federation on this machine: a process for each relay, with real sockets and disks.
//!
//! Every fault is made from outside, with signals and files, and needs no root. A
//! fault that makes no sense, such as pausing a dead relay, does nothing. Relays are named by
//! index, which is also their id, and an index that is out of range panics.

mod error;
mod family;
pub mod folder;
pub mod logs;
mod port;
mod usage;
mod wait;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use lantern_local_federation::founding::{self, Local};
use lantern_phone::Client;
use lantern_protocol::{Directory, DirectoryError, PaceFor, Settings, sizing};
use rustix::process::{Pid, Signal, kill_process};

pub use error::ClusterError;
use error::file_error;
pub use family::{Family, catch_interrupts};
pub use port::ReservedPort;
pub use usage::Usage;
pub use wait::within;

/// How much of a relay's log an error quotes.
const QUOTED_LOG_LINES: usize = 8;

/// What to found.
#[derive(Clone, Debug)]
pub struct Plan {
    pub settings: Settings,
    pub relays: usize,
    /// Each organizer's lanes, and at the light pace her channels.
    pub lanes: Vec<u16>,
}

/// Dropping it kills every process that it started, and leaves the files.
pub struct Cluster {
    lantern: PathBuf,
    root: PathBuf,
    federation: Local,
    relays: Vec<Relay>,
    family: Family,
}

struct Relay {
    mesh_port: ReservedPort,
    public_port: ReservedPort,
    process: Option<Child>,
    /// Used by this relay's earlier processes.
    past_cpu_ms: u64,
}

impl Plan {
    /// The fewest relays that keep six replicas, with 8 buckets and a round of a second.
    pub fn small(organizers: usize) -> Self {
        let mut settings = Settings::sized_for(6, 2000);
        (settings.buckets, settings.shards, settings.round_ms) = (8, 4, 1000);
        settings.pace = sizing::pace(&settings);
        Self {
            lanes: vec![settings.pace.min(4); organizers],
            settings,
            relays: 6,
        }
    }

    /// The same at the light pace, with a page in every round.
    pub fn light(mut self) -> Self {
        (self.settings.pace_for, self.settings.page_rounds) = (PaceFor::Light, Some(1));
        self
    }

    /// Makes every key, and signs the first directory as `amend` leaves it.
    pub fn found(
        self,
        addresses: &[(String, String)],
        amend: impl FnOnce(&mut Directory),
    ) -> Result<Local, DirectoryError> {
        let mut local = founding::local(self.settings, addresses, &self.lanes, &mut rand::rng())?;
        let mut first = Directory::clone(&local.directory);
        amend(&mut first);
        local.directory = first.sign(&local.federation)?;
        Ok(local)
    }
}

impl Cluster {
    /// Makes every key and writes every relay's folder under `root`. Starts nothing.
    pub fn found(lantern: impl AsRef<Path>, root: &Path, plan: Plan) -> Result<Self, ClusterError> {
        Self::found_with(lantern, root, plan, |_| ())
    }

    /// Like [`Cluster::found`], with a chance to change the first directory.
    pub fn found_with(
        lantern: impl AsRef<Path>,
        root: &Path,
        plan: Plan,
        amend: impl FnOnce(&mut Directory),
    ) -> Result<Self, ClusterError> {
        let reserve = |_| {
            Ok(Relay {
                mesh_port: ReservedPort::new()?,
                public_port: ReservedPort::new()?,
                process: None,
                past_cpu_ms: 0,
            })
        };
        let relays: Vec<Relay> = (0..plan.relays).map(reserve).collect::<io::Result<_>>()?;
        let mesh_ports: Vec<_> = relays.iter().map(|relay| relay.mesh_port.address).collect();
        let addresses: Vec<_> = (relays.iter().zip(&mesh_ports))
            .map(|(relay, cluster)| (cluster.to_string(), relay.public_port.address.to_string()))
            .collect();
        let federation = plan.found(&addresses, amend)?;
        folder::write(root, &federation)?;
        folder::found_logs(lantern.as_ref(), root, relays.len())?;
        Ok(Self {
            lantern: lantern.as_ref().into(),
            root: root.into(),
            federation,
            relays,
            family: Family::new()?,
        })
    }

    /// Every key, and the first directory.
    pub fn federation(&self) -> &Local {
        &self.federation
    }

    /// A [`lantern_protocol::DirectoryStore`] that holds the first directory.
    pub fn directories_dir(&self) -> PathBuf {
        folder::directories(&self.root)
    }

    pub fn relay_dir(&self, relay: usize) -> PathBuf {
        folder::relay(&self.root, relay)
    }

    /// Stands for the memory filesystem that outlasts a crash. Delete it to imitate a reboot.
    pub fn runtime_dir(&self, relay: usize) -> PathBuf {
        self.root.join(format!("relay-{relay}-run"))
    }

    /// The file with everything that the relay's processes have printed.
    pub fn log(&self, relay: usize) -> PathBuf {
        self.root.join(format!("relay-{relay}.log"))
    }

    /// `None` while the relay is down.
    pub fn pid(&self, relay: usize) -> Option<u32> {
        self.relays[relay].process.as_ref().map(Child::id)
    }

    /// The CPU time of all of the relay's processes so far, and the memory of the current one.
    pub fn usage(&self, relay: usize) -> Usage {
        let mut usage = self.pid(relay).map(Usage::of).unwrap_or_default();
        usage.cpu_ms += self.relays[relay].past_cpu_ms;
        usage
    }

    /// Starts any other process, which then dies with the cluster.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        self.family.spawn(command)
    }

    pub fn start_all(&mut self) -> Result<(), ClusterError> {
        (0..self.relays.len()).try_for_each(|relay| self.start(relay))
    }

    /// Starts a relay that is down, on whatever its disk holds.
    pub fn start(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.start_with(relay, |_| ())
    }

    /// Like [`Cluster::start`], with a chance to add arguments and variables.
    pub fn start_with(
        &mut self,
        relay: usize,
        adjust: impl FnOnce(&mut Command),
    ) -> Result<(), ClusterError> {
        if self.pid(relay).is_some() {
            return Ok(());
        }
        fs::create_dir_all(self.runtime_dir(relay))?;
        let log = self.log(relay);
        let log =
            (File::options().create(true).append(true).open(&log)).map_err(file_error(&log))?;
        let mut command = Command::new(&self.lantern);
        (command.args(["relay", "run", "--dir"])).arg(self.relay_dir(relay));
        command.env("RUNTIME_DIRECTORY", self.runtime_dir(relay));
        command.stdin(Stdio::null());
        command.stdout(log.try_clone()?).stderr(log);
        adjust(&mut command);
        self.relays[relay].process = Some(self.family.spawn(&mut command)?);
        Ok(())
    }

    /// Waits until every running relay is current and has a page for each of its shards.
    pub fn wait_for_pages(&mut self, timeout: Duration) -> Result<(), ClusterError> {
        let deadline = Instant::now() + timeout;
        let directory = self.federation.directory.clone();
        for (relay, entry) in directory.relays.iter().enumerate() {
            let mut client = Client::new(entry, timeout);
            let shards = directory.shards_held_by(entry.id);
            for bucket in shards.filter_map(|shard| directory.settings.buckets_of(shard).next()) {
                while self.pid(relay).is_some()
                    && !client.head(bucket).is_ok_and(|head| head.next > 0)
                {
                    self.check_running()?;
                    if Instant::now() > deadline {
                        return Err(ClusterError::NoPages(relay));
                    }
                    thread::sleep(Duration::from_millis(50));
                }
            }
        }
        Ok(())
    }

    /// Fails if a relay has stopped without being killed, and counts it as down from then on.
    pub fn check_running(&mut self) -> Result<(), ClusterError> {
        for relay in 0..self.relays.len() {
            let ended = |process: &mut Child| !matches!(process.try_wait(), Ok(None));
            if self.relays[relay].process.take_if(ended).is_some() {
                let log = logs::end(&self.log(relay), QUOTED_LOG_LINES);
                return Err(ClusterError::Exited { relay, log });
            }
        }
        Ok(())
    }

    /// Crashes the relay with SIGKILL, and returns when it is gone.
    pub fn kill(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.relays[relay].past_cpu_ms = self.usage(relay).cpu_ms;
        if let Some(mut process) = self.relays[relay].process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Crashes the relay and erases its logs. It keeps its key and the directory.
    pub fn wipe(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.kill(relay)?;
        remove(&self.relay_dir(relay).join("data"))
    }

    /// Copies the relay's logs for [`Cluster::rollback`]. It is paused meanwhile, and then resumed.
    pub fn snapshot(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.pause(relay)?;
        let copied = replace(&self.relay_dir(relay).join("data"), &self.copy(relay));
        self.resume(relay)?;
        copied
    }

    /// Crashes the relay and restores the logs of its last [`Cluster::snapshot`].
    pub fn rollback(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.kill(relay)?;
        replace(&self.copy(relay), &self.relay_dir(relay).join("data"))
    }

    pub fn pause(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.signal(relay, Signal::STOP)
    }

    pub fn resume(&mut self, relay: usize) -> Result<(), ClusterError> {
        self.signal(relay, Signal::CONT)
    }

    fn signal(&self, relay: usize, signal: Signal) -> Result<(), ClusterError> {
        if let Some(process) = &self.relays[relay].process {
            kill_process(Pid::from_child(process), signal).map_err(io::Error::from)?;
        }
        Ok(())
    }

    fn copy(&self, relay: usize) -> PathBuf {
        self.root.join(format!("relay-{relay}-snapshot"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.family.end();
        for mut process in (self.relays.iter_mut()).filter_map(|relay| relay.process.take()) {
            let _ = process.wait();
        }
        logs::print_after_a_panic(&self.root);
    }
}

fn remove(folder: &Path) -> Result<(), ClusterError> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(file_error(folder)),
    }
}

fn replace(from: &Path, to: &Path) -> Result<(), ClusterError> {
    remove(to)?;
    dircpy::copy_dir(from, to).map_err(file_error(from))
}
