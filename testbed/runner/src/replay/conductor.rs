//! A whole replay on one machine: founds the federation, starts the relays and the parts, plays the
//! faults, decides when it is over and has the records judged.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Result, ensure};
use lantern_protocol::{RelayEntry, RelayId, Round};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::cues::{Clock, Milestone, POLL, page_ms, unix_ms};
use super::meter::{Load, Meter, SentCount};
use super::partitions::Partitions;
use super::restarts::{self, Restart};
use super::{Ending, Part, Record, Setup, Stage, Summary, merge, past};
use crate::network::{CONTROL, Host, router};
use crate::shim::{Control, Loss, Shim};
use lantern_cluster::{Cluster, ClusterError, ReservedPort};
use lantern_workload::{Fault, FaultKind, Workload};

/// Open files beyond an agent's links, for four phones of which one is changing relay, and beyond both in a process.
const FILES_FOR_AGENT: usize = 8;
const FILES_FOR_FOUR_PHONES: usize = 5;
const FILES_SPARE: usize = 700;
/// A process with more agents or phones than this many files allow is split even if it may have
/// more, so that a run is the same on any machine.
const MAX_FILES: u64 = 20_000;
/// Agents in one process queue for its signers, as real ones never do: see journal/light-pace-targets.md.
const AGENTS_IN_A_PROCESS: usize = 50;
/// A disk in memory syncs at once, so that the power could never fail during a sync.
const SYNC_MS: i64 = 20;

struct Conductor<'a> {
    cluster: Cluster,
    /// Only for a workload that has some, since the proxy costs processor time.
    partitions: Option<Partitions>,
    /// Empty on plain loopback.
    hosts: Vec<Host>,
    admin_ports: Vec<ReservedPort>,
    /// For the relays that are to lose power.
    shims: BTreeMap<usize, Shim>,
    restarts: BTreeMap<usize, Arc<Mutex<Restart>>>,
    players: Vec<Player>,
    milestones: Receiver<(usize, Milestone)>,
    last_progress_unix_ms: u64,
    interrupted: &'a AtomicBool,
}

struct Player {
    role: &'static str,
    process: Child,
    record: PathBuf,
    reached: Vec<Milestone>,
}

/// Plays the workload in `folder` and writes the result into `out`. The relays' and agents' disks
/// are in `scratch`, which must be empty. `is_routed` says that the network is the router's. Gives up when
/// `interrupted` is set.
pub fn conduct(
    lantern: &Path,
    folder: &Path,
    (setup, ending, is_routed): (&Setup, Ending, bool),
    (scratch, out): (&Path, &Path),
    interrupted: &AtomicBool,
) -> Result<Summary> {
    let workload = Workload::read(folder)?;
    let plan = setup.plan(&workload)?;
    let mut amended = Ok(());
    let amend = |first: &mut _| amended = setup.amend(&workload, first);
    let cluster = Cluster::found_with(lantern, scratch, plan, amend)?;
    amended?;
    Stage::write(scratch, cluster.federation(), setup.shared())?;
    let stage = Stage::open(workload, scratch)?;
    past::make(&cluster, scratch, stage.past_pages())?;
    let host = |relay: &RelayEntry| Host::of(relay, relay.uplink_kbit.map(u64::from));
    let routed = stage.directory().relays.iter().filter(|_| is_routed);
    let hosts: Vec<Host> = routed.map(host).collect::<Result<_>>()?;
    let cuts = |fault: &Fault| fault.fault == FaultKind::Partition;
    let partitions = (stage.workload.faults.iter().any(cuts))
        .then(|| Partitions::new(stage.directory(), &hosts))
        .transpose()?;
    let (sender, milestones) = mpsc::channel();
    let mut players = Vec::new();
    for (role, part) in parts(&stage) {
        let record = scratch.join(format!("{role}-{}.record", part.index));
        let mut command = Command::new(lantern);
        command.args(["replay", role]).arg(folder);
        command
            .arg("--stage")
            .arg(scratch)
            .arg("--out")
            .arg(&record);
        command.args(["--part", &part.to_string()]);
        let mut process = cluster.spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        listen(&mut process, players.len(), sender.clone());
        players.push(Player {
            role,
            process,
            record,
            reached: Vec::new(),
        });
    }
    let mut conductor = Conductor {
        cluster,
        partitions,
        hosts,
        admin_ports: ((0..setup.relays).map(|_| ReservedPort::new())).collect::<Result<_, _>>()?,
        shims: shims(&stage.workload, scratch)?,
        restarts: BTreeMap::new(),
        players,
        milestones,
        last_progress_unix_ms: 0,
        interrupted,
    };
    let clock = conductor.start(&stage)?;
    let relays = conductor.play(&stage, &clock, ending)?;
    let records = conductor.finish(&stage)?;
    merge(&stage, records, &relays, out)
}

fn shims(workload: &Workload, scratch: &Path) -> Result<BTreeMap<usize, Shim>> {
    let losses = (workload.faults.iter()).filter(|it| it.fault == FaultKind::PowerLoss);
    let shim = |&relay: &usize| {
        let shim = Shim::new(&scratch.join(format!("shim-{relay}")), 0, 0)?;
        shim.set(Control::SyncDelayMs, SYNC_MS)?;
        Ok((relay, shim))
    };
    losses.flat_map(|it| &it.relays).map(shim).collect()
}

/// As few processes as [`AGENTS_IN_A_PROCESS`] and the limit on open files allow.
fn parts(stage: &Stage) -> impl Iterator<Item = (&'static str, Part)> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(MAX_FILES);
    let room = (limit.min(MAX_FILES) as usize)
        .saturating_sub(FILES_SPARE)
        .max(FILES_SPARE / 4);
    let directory = stage.directory();
    let connections = directory.relays.len() * (1 + usize::from(stage.shared.drops));
    let agent_files = directory.organizers.len() * (connections + FILES_FOR_AGENT)
        + stage.workload.follows.len() * FILES_FOR_AGENT;
    let members = stage.workload.rosters.values().map(Vec::len).sum();
    // A subscriber with many organizers has several fronts, and so has one whose check failed.
    let fronts = 1 + usize::from(directory.layout.is_some());
    let phone_files = stage.shared.phones.min(members) * fronts * FILES_FOR_FOUR_PHONES / 4;
    let agents =
        (agent_files / room + 1).max(directory.organizers.len().div_ceil(AGENTS_IN_A_PROCESS));
    [("organizers", agents), ("phones", phone_files / room + 1)]
        .into_iter()
        .flat_map(|(role, count)| Part::all(count).map(move |part| (role, part)))
}

fn listen(process: &mut Child, player: usize, milestones: Sender<(usize, Milestone)>) {
    let output = BufReader::new(process.stdout.take().expect("the output is piped"));
    thread::spawn(move || {
        let reached = output.lines().map_while(Result::ok);
        (reached.filter_map(|line| Milestone::parse(&line)))
            .try_for_each(|milestone| milestones.send((player, milestone)))
    });
}

impl Conductor<'_> {
    fn start(&mut self, stage: &Stage) -> Result<Clock> {
        (0..stage.directory().relays.len()).try_for_each(|relay| self.start_relay(relay))?;
        tracing::info!("enrolling the roster and connecting");
        while !self.all_reached(None, Milestone::Ready) {
            self.cluster.check_running()?;
            self.attend(POLL)?;
        }
        for fault in &stage.workload.faults {
            if fault.fault == FaultKind::Rollback {
                (fault.relays.iter()).try_for_each(|relay| self.cluster.snapshot(*relay))?;
            }
        }
        let settings = &stage.directory().settings;
        // Under a budget the pace comes to rest only once the first noisy sum is open.
        let lead_rounds = settings
            .budget
            .map_or(2, |budget| 2 * u64::from(budget.sum_rounds));
        let round = Round(settings.round_at(unix_ms()).0 + lead_rounds);
        // Rates are counted from a page before the start, and so over whole pages.
        let counting_ms = settings.round_start_ms(Round(round.0 - 1));
        let gap_ms = page_ms(settings);
        let clock = Clock::new(counting_ms.next_multiple_of(gap_ms) + gap_ms);
        self.cue(clock.start_unix_ms)?;
        Ok(clock)
    }

    /// Returns what each relay used.
    fn play(&mut self, stage: &Stage, clock: &Clock, ending: Ending) -> Result<Vec<Load>> {
        let gap_ms = page_ms(&stage.directory().settings);
        clock.sleep_until_before_start(gap_ms);
        let counts_before = self.sent_counts();
        thread::sleep(clock.until(0));
        tracing::info!(
            pace = stage.directory().settings.pace,
            "playing the workload"
        );
        let relays = 0..stage.directory().relays.len();
        let mut meters: Vec<_> = relays
            .map(|relay| Meter::start(self.cluster.usage(relay)))
            .collect();
        let mut faults = stage.workload.faults.iter().peekable();
        let last_event_ms = stage.workload.last_event_ms();
        let at_least_ms = last_event_ms.max(u64::from(ending.duration) * 1000);
        let mut stop_ms = None;
        let mut sampled_ms = 0;
        while stop_ms.is_none_or(|stop_ms| sampled_ms < stop_ms) {
            let next_fault = faults.peek().map_or(POLL, |fault| clock.until(fault.at_ms));
            self.attend(next_fault.min(POLL))?;
            let now_ms = clock.now_ms();
            while let Some(fault) = faults.next_if(|fault| fault.at_ms <= now_ms) {
                self.apply(fault, stage)?;
            }
            if now_ms >= sampled_ms + 1000 {
                sampled_ms = now_ms;
                for (relay, meter) in meters.iter_mut().enumerate() {
                    meter.sample(self.cluster.usage(relay));
                }
                // The federation must get by without it, so the replay goes on.
                (self.cluster.check_running()).unwrap_or_else(|error| tracing::warn!("{error}"));
            }
            let progress_ms = clock
                .since_start_ms(self.last_progress_unix_ms)
                .max(last_event_ms);
            let stuck = now_ms > progress_ms + ending.stuck_after_ms(&stage.workload);
            let is_recovering = self.restarts.iter().any(|(relay, restart)| {
                self.cluster.pid(*relay).is_some() && restart.lock().whole_ms.is_none()
            });
            let drained =
                self.all_reached(Some("organizers"), Milestone::Drained) && !is_recovering;
            if stop_ms.is_none() && now_ms >= at_least_ms && (drained || stuck) {
                // A whole number of pages, so that every phone has read equally many.
                let at_ms = (now_ms + 100).next_multiple_of(gap_ms);
                self.cue(clock.start_unix_ms + at_ms)?;
                stop_ms = Some(at_ms);
            }
        }
        for (meter, counts) in
            (meters.iter_mut()).zip(counts_before.into_iter().zip(self.sent_counts()))
        {
            if let (Some((pid, before)), Some((last_pid, after))) = counts {
                meter.load.bytes_per_s = (pid == last_pid).then(|| after.per_s_since(before));
            }
        }
        for (&relay, restart) in &self.restarts {
            meters[relay].load.restart = Some(*restart.lock());
        }
        Ok(meters.iter().map(|meter| meter.load).collect())
    }

    fn start_relay(&mut self, relay: usize) -> Result<(), ClusterError> {
        let peers = self.hosts.iter().enumerate();
        let peers: Vec<_> = match &self.partitions {
            Some(all) => all.addresses(relay).collect(),
            None => (peers.map(|(id, peer)| (id, self.hosts[relay].address_of(peer)))).collect(),
        };
        let peers = (peers.into_iter().filter(|(peer, _)| *peer != relay))
            .map(|(peer, address)| format!("--peer-address={peer}={address}"));
        self.hosts.get(relay).inspect(|host| host.set_silent(false));
        let admin = format!("--admin-listen={}", self.admin(relay));
        self.cluster.start_with(relay, |command| {
            command.arg(admin).args(peers);
            self.shims.get(&relay).inspect(|shim| shim.preload(command));
        })
    }

    fn admin(&self, relay: usize) -> SocketAddr {
        (CONTROL, self.admin_ports[relay].address.port()).into()
    }

    /// Each relay's count, with the process that it is from.
    fn sent_counts(&self) -> Vec<Option<(u32, SentCount)>> {
        let count = |relay| {
            self.cluster
                .pid(relay)
                .zip(SentCount::read(self.admin(relay)))
        };
        (0..self.admin_ports.len()).map(count).collect()
    }

    fn apply(&mut self, fault: &Fault, stage: &Stage) -> Result<()> {
        tracing::info!(relays = ?fault.relays, agents = ?fault.organizers, "{:?}", fault.fault);
        let cluster = &mut self.cluster;
        let mut relays = fault.relays.iter().copied();
        match fault.fault {
            FaultKind::Kill => relays.try_for_each(|relay| cluster.kill(relay))?,
            FaultKind::Silence | FaultKind::PowerLoss => {
                (relays.clone()).for_each(|relay| self.hosts[relay].set_silent(true));
                relays.clone().try_for_each(|relay| cluster.kill(relay))?;
                let mut unplugged = relays.filter(|_| fault.fault == FaultKind::PowerLoss);
                unplugged.try_for_each(|relay| self.lose_power(relay))?;
            }
            FaultKind::Wipe => relays.try_for_each(|relay| cluster.wipe(relay))?,
            FaultKind::Rollback => relays.try_for_each(|relay| cluster.rollback(relay))?,
            FaultKind::Restart => {
                for relay in relays {
                    self.start_relay(relay)?;
                    let shards = stage.directory().shards_held_by(RelayId(relay as u16));
                    let restart = restarts::watch(self.admin(relay), shards.count());
                    self.restarts.insert(relay, restart);
                }
            }
            FaultKind::Pause => relays.try_for_each(|relay| cluster.pause(relay))?,
            FaultKind::Resume => relays.try_for_each(|relay| cluster.resume(relay))?,
            FaultKind::Partition => self
                .partitions
                .iter()
                .for_each(|all| all.cut(&fault.relays)),
            FaultKind::Heal => self.partitions.iter().for_each(Partitions::heal),
        }
        Ok(())
    }

    /// For a relay that has been killed. The first of each file's unsynced writes is left half done.
    fn lose_power(&mut self, relay: usize) -> Result<()> {
        let memory = self.cluster.runtime_dir(relay);
        if memory.exists() {
            std::fs::remove_dir_all(memory)?;
        }
        let shim = self.shims.get_mut(&relay).context("it has no shim")?;
        let writes = (shim.journal).lose_power(&self.cluster.relay_dir(relay), Loss::Torn)?;
        tracing::info!(relay, writes, "lost what was not synced");
        Ok(())
    }

    fn finish(mut self, stage: &Stage) -> Result<Vec<Record>> {
        while !self.all_reached(Some("phones"), Milestone::Read) {
            if self.all_reached(Some("phones"), Milestone::Settled) {
                router::mend();
            }
            self.attend(POLL)?;
        }
        (0..stage.directory().relays.len()).try_for_each(|relay| self.cluster.kill(relay))?;
        for (&relay, restart) in &self.restarts {
            if restart.lock().whole_ms.is_some() {
                past::verify(&self.cluster, RelayId(relay as u16), stage.past_pages())?;
            }
        }
        while self.attend(POLL)? > 0 {}
        (self
            .players
            .iter()
            .map(|player| Record::read(&player.record)))
        .collect()
    }

    /// Listens for a moment, and returns how many parts are still running.
    fn attend(&mut self, moment: std::time::Duration) -> Result<usize> {
        thread::sleep(moment);
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        for (player, milestone) in self.milestones.try_iter() {
            let reached = &mut self.players[player].reached;
            if milestone == Milestone::Progress {
                self.last_progress_unix_ms = unix_ms();
            } else if !reached.contains(&milestone) {
                reached.push(milestone);
            }
        }
        let mut running = 0;
        for Player { role, process, .. } in &mut self.players {
            match process.try_wait()? {
                Some(status) => ensure!(status.success(), "a process of {role} failed: {status}"),
                None => running += 1,
            }
        }
        Ok(running)
    }

    fn all_reached(&self, role: Option<&str>, milestone: Milestone) -> bool {
        let mut players = (self.players.iter()).filter(|p| role.is_none_or(|role| p.role == role));
        players.all(|player| player.reached.contains(&milestone))
    }

    fn cue(&mut self, unix_ms: u64) -> Result<()> {
        self.players.iter_mut().try_for_each(|player| {
            let input = player.process.stdin.as_mut().expect("the input is piped");
            writeln!(input, "{unix_ms}")
                .with_context(|| format!("a process of {} ended", player.role))
        })
    }
}
