//! A rota on which the first organizer's turns are far apart.

use std::process::{Child, Stdio};
use std::time::Duration;

use lantern_agent::Status;
use lantern_agent::http::Client;
use lantern_cluster::{Cluster, Plan};
use lantern_testbed::shim::Shim;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{LANTERN, command, create_agent, printed, within};

pub const ROUND_MS: u64 = 500;
const LIMIT: Duration = Duration::from_secs(90);
const LINKING_MS: u64 = 60_000;

/// One bucket with a page of one column. She has one lane, and the member `m`.
pub struct Rota {
    pub cluster: Cluster,
    pub client: Client,
    /// Her agent's.
    pub shim: Shim,
    agents: Vec<Child>,
    root: TempDir,
}

impl Rota {
    /// So many `others` have a lane each, and take their turns if they `run`.
    pub fn new(others: u16, run: bool) -> Self {
        let mut plan = Plan::small(0);
        let settings = &mut plan.settings;
        (settings.buckets, settings.shards, settings.pace) = (1, 1, 1);
        settings.round_ms = ROUND_MS as u32;
        plan.lanes = vec![1; 1 + usize::from(others)];
        Self::start(plan, if run { others.into() } else { 0 })
    }

    /// At the light pace, where she has three channels and a page comes in every second round.
    pub fn light() -> Self {
        let mut plan = Plan::small(0).light();
        let settings = &mut plan.settings;
        (settings.buckets, settings.shards) = (1, 1);
        (settings.round_ms, settings.page_rounds) = (ROUND_MS as u32, Some(2));
        plan.lanes = vec![3];
        Self::start(plan, 0)
    }

    fn start(plan: Plan, running: usize) -> Self {
        let root = crate::support::folder();
        let mut cluster = Cluster::found(LANTERN, root.path(), plan).unwrap();
        cluster.start_all().unwrap();
        let shim = Shim::new(&root.path().join("shim"), 1, 0).unwrap();
        let agents = Vec::from_iter((0..=running).map(|n| {
            create_agent(&cluster, n, &root.path().join(format!("o{n}")));
            let mut run = command(&root, &format!("org run --listen 127.0.0.1:0 --dir o{n}"));
            if n == 0 {
                shim.preload(&mut run);
            }
            cluster.spawn(run.stdout(Stdio::null())).unwrap()
        }));
        let open = |n| {
            within(LIMIT, || {
                Client::open(&root.path().join(format!("o{n}"))).ok()
            })
        };
        let mut clients = Vec::from_iter((0..=running).map(|n| open(n).unwrap()));
        let rota = Self {
            cluster,
            client: clients.swap_remove(0),
            shim,
            agents,
            root,
        };
        let invitation = rota.run("org --dir o0 invite m");
        let is_light = rota.cluster.federation().directory.layout.is_some();
        let way = if is_light { "--light-reads" } else { "" };
        let join =
            format!("member join --by-hand {way} --dir m --federation directories {invitation}");
        rota.run(&format!("org --dir o0 accept {}", rota.run(&join)));
        // Those who are off keep their turns, and hers may pass while she links.
        let cycle_ms = rota.cluster.federation().directory.cycle_pages() * ROUND_MS;
        let limit = LIMIT.max(Duration::from_millis(cycle_ms + LINKING_MS));
        within(limit, || rota.status().problems.is_empty().then_some(())).expect("her first turn");
        rota
    }

    /// Kills her agent, and starts it again.
    pub fn crash_agent(&mut self) {
        self.agents[0].kill().unwrap();
        self.agents[0].wait().unwrap();
        let dir = self.root.path().join("o0");
        let mut run = command(&self.root, "org run --listen 127.0.0.1:0 --dir o0");
        self.agents[0] = self.cluster.spawn(run.stdout(Stdio::null())).unwrap();
        let answers = |it: &Client| it.get::<Status>("status", &()).is_ok();
        self.client = within(LIMIT, || Client::open(&dir).ok().filter(answers)).unwrap();
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        printed(command(&self.root, line).output().unwrap())
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("org --dir o0 --json {line}"))).unwrap()
    }

    pub fn status(&self) -> Status {
        within(LIMIT, || self.client.get("status", &()).ok()).expect("a status")
    }

    #[track_caller]
    pub fn wait(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        within(LIMIT, || holds(&self.status()).then_some(())).expect(what);
    }
}
