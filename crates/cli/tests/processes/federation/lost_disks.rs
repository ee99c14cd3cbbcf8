//! Most of a shard's disks are lost at once.

use std::fs;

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
