//! Faults of disks, restarts and links that only whole relays have.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use lantern_cluster::{Cluster, Plan};
use lantern_phone::Client;
use lantern_protocol::{RelayId, Settings};
use lantern_testbed::shim::{Control, Shim};
use serde_json::Value;
use tempfile::TempDir;

use crate::federation_world::World;
use crate::support::{LANTERN, command, within};

const LIMIT: Duration = Duration::from_secs(40);

/// Three relays with one shard on a rota, each under a shim.
struct Trio {
    cluster: Cluster,
    shims: Vec<Shim>,
    root: TempDir,
}

impl Trio {
    fn new() -> Self {
        let root = crate::support::folder();
        let mut settings = Settings::sized_for(3, 1000);
        (settings.buckets, settings.shards, settings.pace) = (1, 1, 1);
        settings.round_ms = 500;
        let plan = Plan {
            settings,
            relays: 3,
            lanes: vec![1],
        };
        let shim = |n: u8| Shim::new(&root.path().join(format!("shim{n}")), n, 0).unwrap();
        let mut trio = Self {
            cluster: Cluster::found(LANTERN, root.path(), plan).unwrap(),
            shims: (0..3).map(shim).collect(),
            root,
        };
        (0..3).for_each(|relay| trio.start(relay));
        let is_well = |relay| trio.status(relay).0;
        within(3 * LIMIT, || (0..3).all(is_well).then_some(())).expect("healthy relays");
        assert!(trio.publishes(0, 2));
        trio
    }

    fn start(&mut self, relay: usize) {
        let shim = &self.shims[relay];
        (self.cluster.start_with(relay, |it| shim.preload(it))).unwrap();
    }

    /// Whether `relay status` passes, and what it says of the shard.
    fn status(&self, relay: usize) -> (bool, Value) {
        let mut status = command(&self.root, "relay status --json --dir");
        let output = status.arg(self.cluster.relay_dir(relay)).output().unwrap();
        let said: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        (output.status.success(), said["shards"][0].clone())
    }

    /// The leader first.
    fn relays(&self) -> [usize; 3] {
        let leader = || (0..3).find(|it| self.status(*it).1["role"] == "leader");
        let leader = within(LIMIT, leader).expect("a leader");
        [0, 1, 2].map(|after| (leader + after) % 3)
    }

    fn client(&self, relay: usize) -> Client {
        Client::new(&self.cluster.federation().directory.relays[relay], LIMIT)
    }

    fn publishes(&self, relay: usize, pages: u64) -> bool {
        let next = || self.status(relay).1["next_page"].as_u64();
        let goal = within(LIMIT, next).expect("a status") + pages;
        within(LIMIT, || next().filter(|it| *it >= goal)).is_some()
    }

    fn log(&self, relay: usize) -> PathBuf {
        let shards = fs::read_dir(self.cluster.relay_dir(relay).join("data")).unwrap();
        let mut logs = shards.map(|it| it.unwrap().path().join("log"));
        logs.find(|it| it.exists()).expect("a log")
    }
}

/// A relay runs a shard's rounds, and so takes offers, for as long as its replica names no refusal.
#[test]
fn a_leader_whose_disk_hangs_is_neither_current_nor_healthy_and_runs_no_rounds() {
    let trio = Trio::new();
    let [hung, other, _] = trio.relays();
    trio.shims[hung].set(Control::SyncDelayMs, 300_000).unwrap();
    assert!(trio.publishes(other, 20));
    let (is_well, shard) = trio.status(hung);
    let head = trio.client(hung).get("/v1/buckets/0/head").unwrap();
    let head: Value = serde_json::from_slice(&head).unwrap();
    assert!(
        !is_well
            && head["current"] == false
            && shard["role"] != "leader"
            && shard["refusal"].is_string(),
        "{shard}"
    );
}

#[test]
fn a_replica_that_resumes_from_a_pause_is_not_current_until_it_has_caught_up() {
    let mut trio = Trio::new();
    let [leader, paused, _] = trio.relays();
    let mut client = trio.client(paused);
    for _ in 0..3 {
        trio.cluster.pause(paused).unwrap();
        // Longer than the 3 s and a round for which a replica that is cut off stays current.
        std::thread::sleep(Duration::from_secs(4));
        assert!(trio.publishes(leader, 1));
        let missed = within(LIMIT, || trio.status(leader).1["next_page"].as_u64()).unwrap();
        trio.cluster.resume(paused).unwrap();
        let current = || {
            let head: Value =
                serde_json::from_slice(&client.get("/v1/buckets/0/head").ok()?).ok()?;
            head["next"].as_u64().filter(|_| head["current"] == true)
        };
        assert!(within(LIMIT, current).expect("a current head") >= missed);
    }
}

#[test]
fn a_replica_that_has_every_page_stays_current_when_all_syncs_are_slow() {
    let trio = Trio::new();
    let [leader, slow, _] = trio.relays();
    let mut client = trio.client(slow);
    (trio.shims.iter()).for_each(|it| it.set(Control::SyncDelayMs, 1_700).unwrap());
    let refusal = || {
        let head: Value = serde_json::from_slice(&client.get("/v1/buckets/0/head").ok()?).ok()?;
        let is_level = head["next"].as_u64()? >= trio.status(leader).1["next_page"].as_u64()?;
        (is_level && head["current"] == false).then_some(())
    };
    let refusal = within(LIMIT, refusal);
    assert!(refusal.is_none());
}

#[test]
fn a_process_that_is_killed_just_after_its_log_was_replaced_counts_again_at_once() {
    let mut trio = Trio::new();
    let [leader, victim, dead] = trio.relays();
    trio.cluster.kill(dead).unwrap();
    trio.cluster.kill(victim).unwrap();
    let log = trio.log(victim);
    let inode = || fs::metadata(&log).unwrap().ino();
    let before = inode();
    // Every start rewrites the log.
    trio.shims[victim].set(Control::SyncDelayMs, 3_000).unwrap();
    trio.start(victim);
    within(LIMIT, || (inode() != before).then_some(())).expect("a new log");
    trio.cluster.kill(victim).unwrap();
    trio.shims[victim].set(Control::SyncDelayMs, 0).unwrap();
    trio.start(victim);
    assert!(trio.publishes(leader, 6));
}

/// Relays here have no runtime folder, so a restart is a reboot.
#[test]
fn a_reboot_before_a_newcomer_has_its_vote_does_not_stop_the_shard() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.init_relay(3);
    world.ok("fed replace-relay 2 r3/request.json --in 2");
    world.publish("");
    world.wait_until_in_force();
    world.hand_directories_to(3);
    // Links are reviewed every second.
    std::thread::sleep(Duration::from_secs(3));
    world.kill("r1");
    world.start_relay(1);
    world.start_relay(3);
    let pages = || world.pages(RelayId(0)).len();
    let goal = pages() + 6;
    let went_on = within(LIMIT, || (pages() >= goal).then_some(()));
    assert!(went_on.is_some());
    world.wait_until_clean();
    world.deliver("ana", "replaced");
    world.wait_for("the replaced relay to lose its links again", || {
        let status = world.run("relay --dir r2 status").stdout;
        String::from_utf8_lossy(&status).contains(" 0 of 3 other relays answer")
    });
}

#[test]
fn a_follower_whose_clock_is_behind_goes_on_after_its_process_was_down() {
    let mut trio = Trio::new();
    let [leader, behind, dead] = trio.relays();
    trio.cluster.kill(dead).unwrap();
    trio.shims[behind]
        .set(Control::ClockOffsetS, -3_600)
        .unwrap();
    assert!(trio.publishes(leader, 16));
    trio.cluster.kill(behind).unwrap();
    std::thread::sleep(Duration::from_secs(8));
    trio.start(behind);
    assert!(trio.publishes(leader, 8));
}

#[test]
fn with_six_cooperatives_a_shard_goes_on_when_one_reboots_while_two_are_down() {
    let mut world = World::founded_with(6, "--buckets 1");
    world.deliver("ana", "before");
    ["r0", "r1", "r2"].iter().for_each(|it| world.kill(it));
    world.start_relay(2);
    world.deliver("ana", "after");
}
