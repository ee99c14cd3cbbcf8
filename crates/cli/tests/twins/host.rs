//! Limits on an agent's whole process, which need no rights. Relays have one core, and each twin another.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use lantern_cluster::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::PAGE;
use crate::support::{LANTERN, PASSPHRASE};

/// The longest that a control group may have.
const QUOTA_PERIOD: Duration = Duration::from_secs(1);
/// In a mount namespace of its own, the agent finds the quota where a container would.
const STATE_QUOTA: &str =
    r#"mount -t tmpfs none /sys/fs/cgroup && echo "$0" > /sys/fs/cgroup/cpu.max && exec "$@""#;

#[derive(Clone, Copy)]
pub enum Limit {
    /// So many busy processes share each twin's core. Each has a session, which the kernel's autogroups treat as a service.
    Neighbours(usize),
    /// Signals hold each twin to it, as a control group would.
    Quota { cores: f64, memory_mib: Option<u64> },
}

/// Dropping it ends the agents and their neighbours.
pub struct Host {
    limit: Limit,
    cores: Vec<usize>,
    agents: Vec<Child>,
    neighbours: Vec<Child>,
    is_up: Arc<()>,
}

impl Host {
    pub fn new(limit: Limit) -> Self {
        let allowed = sched_getaffinity(None).unwrap();
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|it| allowed.is_set(*it)));
        assert!(cores.len() >= 3, "it needs three cores");
        Self {
            limit,
            cores,
            agents: Vec::new(),
            neighbours: Vec::new(),
            is_up: Arc::default(),
        }
    }

    /// The calling thread moves to their core too.
    pub fn start_relays(&self, cluster: &mut Cluster) {
        let mut core = CpuSet::new();
        core.set(self.cores[0]);
        sched_setaffinity(None, &core).unwrap();
        cluster.start_all().unwrap();
    }

    pub fn start_agent(&mut self, dir: &Path) {
        let mut command = self.on_core_of(self.agents.len());
        if let Limit::Quota { cores, memory_mib } = self.limit {
            let period_us = QUOTA_PERIOD.as_micros() as f64;
            let quota = format!("{:.0} {period_us}", cores * period_us);
            command.args(["unshare", "-Urm", "sh", "-c", STATE_QUOTA, &quota]);
            if let Some(mib) = memory_mib {
                command.args(["prlimit", &format!("--data={}", mib << 20)]);
            }
        }
        let line = "org run --listen 127.0.0.1:0 --key-delay never --dir";
        command.arg(LANTERN).args(line.split(' ')).arg(dir);
        command.env("LANTERN_PASSPHRASE", PASSPHRASE);
        command.env("XDG_STATE_HOME", dir.with_extension("state"));
        self.agents.push(command.spawn().unwrap());
    }

    /// Until now the agents have had all that they wanted.
    pub fn impose(&mut self) {
        self.agents.iter().for_each(wait_until_idle);
        for nth in 0..self.agents.len() {
            match self.limit {
                Limit::Neighbours(count) => {
                    let has_groups = fs::read("/proc/sys/kernel/sched_autogroup_enabled");
                    assert_eq!(has_groups.unwrap(), b"1\n", "it needs autogroups");
                    for _ in 0..count {
                        let mut command = self.on_core_of(nth);
                        command.args(["sh", "-c", "while :; do :; done"]);
                        self.neighbours.push(command.spawn().unwrap());
                    }
                }
                Limit::Quota { cores, .. } => {
                    let (pid, is_up) = (
                        Pid::from_child(&self.agents[nth]),
                        Arc::downgrade(&self.is_up),
                    );
                    spawn(move || hold_to(pid, cores, || is_up.strong_count() > 0));
                }
            }
        }
    }

    /// What follows runs in a session of its own, and dies with this thread.
    fn on_core_of(&self, twin: usize) -> Command {
        let mut command = Command::new("setsid");
        command.args(["setpriv", "--pdeathsig", "KILL", "taskset", "-c"]);
        command.arg(self.cores[1 + twin].to_string());
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.is_up = Arc::default();
        for child in self.agents.iter_mut().chain(&mut self.neighbours) {
            let _gone = child.kill().and_then(|()| child.wait());
        }
    }
}

/// After a start an agent goes through its whole roster.
fn wait_until_idle(agent: &Child) {
    let used = || time_used(Pid::from_child(agent));
    loop {
        let before = used();
        sleep(PAGE);
        if used() - before < PAGE / 20 {
            return;
        }
    }
}

/// Stops the process for the rest of any period in which it has used its quota.
fn hold_to(pid: Pid, cores: f64, goes_on: impl Fn() -> bool) {
    let (mut ends, mut before, mut used) = (Instant::now(), Duration::ZERO, Duration::ZERO);
    while goes_on() {
        used = used.max(time_used(pid));
        if Instant::now() >= ends {
            (ends, before) = (ends + QUOTA_PERIOD, used);
        } else if used - before >= QUOTA_PERIOD.mul_f64(cores) {
            let _gone = kill_process(pid, Signal::STOP);
            sleep(ends.saturating_duration_since(Instant::now()));
            let _gone = kill_process(pid, Signal::CONT);
            continue;
        }
        sleep(Duration::from_millis(2));
    }
}

/// To a hundredth of a second.
fn time_used(pid: Pid) -> Duration {
    Duration::from_millis(lantern_cluster::Usage::of(pid.as_raw_pid() as u32).cpu_ms)
}
