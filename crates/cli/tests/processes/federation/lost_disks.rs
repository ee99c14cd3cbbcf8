//! Most of a shard's disks are lost at once.

use std::fs;
use std::process::Command;

use super::world::World;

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
    world.wait_for("the advice", || {
        String::from_utf8_lossy(&world.run("fed status").stdout).contains("empty or copied disks")
    });
    world.ok("fed repair 0 --yes --in 2");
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
fn an_agents_receipt_keeps_old_copies_of_all_disks_from_passing_for_a_move() {
    let mut world = World::founded_with(2, "--buckets 1");
    let copy_all = |world: &mut World, from: &str, to: &str| {
        let relays = ["r0", "r1"];
        relays.iter().for_each(|it| world.kill(it));
        for home in relays.map(|it| world.path(it)) {
            fs::remove_dir_all(home.join(to)).ok();
            let mut copy = Command::new("cp");
            assert!(
                copy.current_dir(home)
                    .args(["-r", from, to])
                    .status()
                    .unwrap()
                    .success()
            );
        }
    };
    world.deliver("ana", "before");
    world.kill("phone");
    copy_all(&mut world, "data", "backup");
    (0..2).for_each(|relay| world.start_relay(relay));
    world.ok("org --dir ana send --to m1 saved --wait");
    copy_all(&mut world, "backup", "data");
    world.start_relay(0);
    world.wait_for("the agent to miss the pages", || {
        let status = world.run("org --dir ana status");
        !status.status.success() && String::from_utf8_lossy(&status.stdout).contains("Linked to 1")
    });
    world.start_relay(1);
    world.wait_for("the advice", || {
        String::from_utf8_lossy(&world.run("fed status").stdout).contains("empty or copied disks")
    });
    let said = world.ok("fed repair 0 --yes --in 2");
    assert!(said.contains("Any later pages"), "{said}");
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert", || world.inbox() == ["before", "saved"]);
}
