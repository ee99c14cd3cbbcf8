//! Most of a shard's disks are lost at once.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use super::world::World;

const RUN_AGENT: &str = "org --dir ana run --listen 127.0.0.1:0";

fn wait_for_the_advice(world: &World) {
    world.wait_for("the advice", || {
        String::from_utf8_lossy(&world.run("fed status").stdout).contains("empty or copied disks")
    });
}

#[test]
fn an_alert_that_only_two_lost_disks_of_three_had_is_sent_again_after_the_advised_repair() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    world.kill("phone");
    world.kill("r2");
    world.ok("org --dir ana send --to m1 saved --wait");
    for relay in ["r0", "r1"] {
        world.kill(relay);
        fs::remove_dir_all(world.path(relay).join("data")).unwrap();
    }
    (0..3).for_each(|relay| world.start_relay(relay));
    wait_for_the_advice(&world);
    world.ok("fed repair --yes --in 2");
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert", || world.inbox() == ["before", "saved"]);
    world.wait_until_clean();
}

#[test]
fn two_logs_of_three_that_end_in_unwritten_sectors_need_no_repair() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    for relay in ["r0", "r1", "r2"] {
        world.kill(relay);
    }
    for (relay, zeros) in [("r0", 512), ("r1", 512), ("r2", 0)] {
        let shards = fs::read_dir(world.path(relay).join("data")).unwrap();
        let mut shards = shards.map(|it| it.unwrap().path());
        let shard = shards.find(|it| it.join("log").exists()).unwrap();
        let log = fs::File::options()
            .append(true)
            .open(shard.join("log"))
            .unwrap();
        log.set_len(log.metadata().unwrap().len() + zeros).unwrap();
        if zeros == 0 {
            // So that no replica is known to be sound, as after a power cut.
            fs::remove_dir_all(shard).unwrap();
        }
    }
    (0..3).for_each(|relay| world.start_relay(relay));
    world.deliver("ana", "after");
}

#[test]
fn so_is_one_that_they_saved_while_the_third_stood_still_though_its_agent_is_off() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    world.kill("phone");
    kill_process(world.pid("r2"), Signal::STOP).unwrap();
    // Its links end meanwhile, so nothing that they carried reaches it later.
    std::thread::sleep(Duration::from_secs(5));
    world.ok("org --dir ana send --to m1 saved --wait");
    world.kill("ana");
    for relay in ["r0", "r1"] {
        world.kill(relay);
        fs::remove_dir_all(world.path(relay).join("data")).unwrap();
    }
    kill_process(world.pid("r2"), Signal::CONT).unwrap();
    (0..2).for_each(|relay| world.start_relay(relay));
    wait_for_the_advice(&world);
    world.ok("fed repair 0 --yes --in 2");
    world.start("ana", RUN_AGENT);
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert", || world.inbox() == ["before", "saved"]);
}

/// Stops the relays, and copies a folder of each over another.
fn copy_all(world: &mut World, count: usize, from: &str, to: &str) {
    let relays = Vec::from_iter((0..count).map(|it| format!("r{it}")));
    relays.iter().for_each(|it| world.kill(it));
    for home in relays.iter().map(|it| world.path(it)) {
        let mut copy = Command::new("cp");
        let copied = copy.current_dir(&home).args(["-r", from, "copy"]).status();
        assert!(copied.unwrap().success());
        fs::remove_dir_all(home.join(to)).ok();
        fs::rename(home.join("copy"), home.join(to)).unwrap();
    }
}

#[test]
fn relays_that_are_all_stopped_and_copied_go_on() {
    let mut world = World::founded_with(6, "--buckets 1");
    world.deliver("ana", "before");
    copy_all(&mut world, 6, "data", "data");
    std::thread::sleep(Duration::from_secs(3));
    for relay in 0..6 {
        world.start_relay(relay);
        std::thread::sleep(Duration::from_millis(130));
    }
    world.wait_until_clean();
    world.deliver("ana", "after");
}

/// Both relays are stopped, with disks from before an alert that the phone has not read.
fn with_old_copies(stops_agent: bool) -> World {
    let mut world = World::founded_with(2, "--buckets 1");
    world.deliver("ana", "before");
    world.kill("phone");
    copy_all(&mut world, 2, "data", "backup");
    (0..2).for_each(|relay| world.start_relay(relay));
    world.ok("org --dir ana send --to m1 saved --wait");
    if stops_agent {
        // Until her store says that it is saved, she would send it again anyway.
        std::thread::sleep(Duration::from_secs(3));
        world.kill("ana");
    }
    copy_all(&mut world, 2, "backup", "data");
    world
}

fn receipt_calls_for_a_repair(mut world: World) {
    world.start_relay(0);
    world.wait_for("the agent to miss the pages", || {
        let status = world.run("org --dir ana status");
        !status.status.success() && String::from_utf8_lossy(&status.stdout).contains("Linked to 1")
    });
    world.start_relay(1);
    wait_for_the_advice(&world);
    let said = world.ok("fed repair 0 --yes --in 2");
    assert!(said.contains("Any later pages"), "{said}");
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert", || world.inbox() == ["before", "saved"]);
}

#[test]
fn an_agents_receipt_keeps_old_copies_of_all_disks_from_passing_for_a_move() {
    receipt_calls_for_a_repair(with_old_copies(false));
}

#[test]
fn so_does_that_of_an_agent_that_has_crashed_since() {
    let mut world = with_old_copies(true);
    world.start("ana", RUN_AGENT);
    receipt_calls_for_a_repair(world);
}

#[test]
fn an_agent_that_starts_after_old_copies_have_gone_on_sends_again_what_they_lack() {
    let mut world = with_old_copies(true);
    (0..2).for_each(|relay| world.start_relay(relay));
    world.wait_for("a page", || world.newest_page().is_some());
    let last = world.newest_page().unwrap().number;
    world.wait_for("new pages", || {
        world.newest_page().is_some_and(|it| it.number > last)
    });
    world.start("ana", RUN_AGENT);
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert", || world.inbox() == ["before", "saved"]);
}

#[test]
fn and_a_repair_then_takes_back_a_phone_that_had_read_the_lost_pages() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.deliver("ana", "before");
    copy_all(&mut world, 2, "data", "backup");
    (0..2).for_each(|relay| world.start_relay(relay));
    world.deliver("ana", "lost");
    std::thread::sleep(Duration::from_secs(3));
    world.kill("ana");
    copy_all(&mut world, 2, "backup", "data");
    (0..2).for_each(|relay| world.start_relay(relay));
    world.wait_for("the phone to see the fork", || {
        String::from_utf8_lossy(&world.run("member --dir phone status").stdout).contains("FORK")
    });
    world.start("ana", RUN_AGENT);
    let has_advised = |world: &World| {
        let said = String::from_utf8(world.run("fed status").stdout).unwrap();
        said.matches("shard 0 has lost").count() == 2
    };
    world.wait_for("the advice", || has_advised(&world));
    // Replicas that have forgotten it are shown it again, and go on meanwhile.
    for relay in 0..2 {
        world.kill(&format!("r{relay}"));
        world.start_relay(relay);
    }
    world.wait_for("the advice again", || has_advised(&world));
    let said = world.ok("fed repair --yes --in 2");
    assert!(said.contains("have lost pages"), "{said}");
    world.deliver("ana", "after");
    assert_eq!(world.inbox(), ["before", "lost", "after"]);
    world.wait_until_clean();
}
