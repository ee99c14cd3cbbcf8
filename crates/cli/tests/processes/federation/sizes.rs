//! Shards of two and of four, and the way to them from the sizes of earlier releases.

use std::fs;

use lantern_protocol::{CertifiedPage, RelayId};

use super::world::World;

fn said(world: &World, line: &str) -> String {
    let output = world.run(line);
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

#[track_caller]
fn assert_keeps(world: &World, relay: RelayId, before: &[CertifiedPage]) {
    world.wait_for("more pages", || world.pages(relay).len() > before.len());
    let now = world.pages(relay);
    assert!(before.iter().zip(&now).all(|(a, b)| a.page == b.page));
}

#[test]
fn one_of_two_with_an_old_or_empty_disk_waits_for_the_other_and_loses_nothing() {
    let mut world = World::founded_with(2, "--buckets 1");
    assert_eq!(world.newest().settings.replicas, 2);
    world.kill("r0");
    world.copy("r0/data", "old");
    world.start_relay(0);
    for disk in ["old", "empty"] {
        world.deliver("ana", disk);
        let pages = world.pages(RelayId(0));
        ["r0", "r1"].iter().for_each(|it| world.kill(it));
        fs::remove_dir_all(world.path("r0/data")).unwrap();
        if disk == "old" {
            world.copy("old", "r0/data");
        }
        world.start_relay(0);
        world.wait_for("the gate", || {
            said(&world, "relay --dir r0 status").contains("catching up")
        });
        world.start_relay(1);
        assert_keeps(&world, RelayId(0), &pages);
        world.wait_until_clean();
    }
    world.deliver("ana", "after");
    assert_eq!(world.inbox(), ["old", "empty", "after"]);
}

#[test]
fn one_of_two_is_replaced_alive_and_the_other_dead() {
    let mut world = World::founded_with(2, "--buckets 2");
    world.deliver("ana", "first");
    let replace = |world: &mut World, old: usize, remark: &str| {
        let new = old + 2;
        world.init_relay_of(new, &format!("c{old}"));
        let signed = world.ok(&format!(
            "fed replace-relay {old} r{new}/request.json --in 2"
        ));
        assert!(signed.contains(remark), "{signed}");
        world.ok("fed publish");
        world.hand_directories_to(new);
        world.start_relay(new);
    };
    replace(&mut world, 0, "Keep relay 0 running");
    world.rebalance();
    world.kill("r0");
    world.deliver("ana", "second");

    world.kill("r1");
    let pages = world.pages(RelayId(2));
    world.ok("org --dir ana send --to m1 meanwhile");
    replace(&mut world, 1, "repair --without 1");
    world.wait_for("the advice", || {
        said(&world, "fed status").contains("--without")
    });
    world.wait_for("the repair", || {
        said(&world, "fed repair --without 1 --yes --in 2").contains("Signed")
    });
    assert_eq!(world.newest().repairs.len(), 2);
    world.rebalance();
    assert_eq!(world.newest().relays.len(), 2);
    assert_keeps(&world, RelayId(3), &pages);
    world.deliver("ana", "third");
    world.wait_for("all four", || world.inbox().len() == 4);
}

#[test]
fn a_dead_one_of_two_is_retired_where_its_cooperative_has_another_relay() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.init_relay_of(2, "c1");
    world.change("add-relay r2/request.json");
    world.hand_directories_to(2);
    world.start_relay(2);
    world.deliver("ana", "before");
    world.kill("r1");
    let pages = world.pages(RelayId(0));
    world.ok("fed retire-relay 1 --in 1");
    world.start("waiting", "fed rebalance --in 1");
    world.wait_for("the step", || {
        world.newest().shards[0].contains(&RelayId(2))
    });
    world.kill("waiting");
    world.wait_for("the repair", || {
        world.run("fed publish");
        said(&world, "fed repair --without 1 --yes --in 2").contains("Signed")
    });
    world.rebalance();
    assert_keeps(&world, RelayId(2), &pages);
    world.deliver("ana", "after");
}

#[test]
fn three_of_four_go_on_when_one_of_them_reboots_or_loses_its_disk() {
    let mut world = World::founded_with(4, "--buckets 1");
    assert_eq!(world.newest().settings.replicas, 4);
    world.kill("r0");
    world.deliver("ana", "three");
    world.kill("r1");
    world.start_relay(1);
    world.deliver("ana", "rebooted");
    let pages = world.pages(RelayId(2));
    world.kill("r2");
    fs::remove_dir_all(world.path("r2/data")).unwrap();
    world.start_relay(2);
    world.deliver("ana", "wiped");
    assert_keeps(&world, RelayId(2), &pages);
    world.start_relay(0);
    world.wait_until_clean();
    assert_eq!(world.inbox(), ["three", "rebooted", "wiped"]);
}

#[test]
fn rebalance_asks_before_a_shard_survives_less() {
    for (relays, old, question, new) in [(5, 5, "from 2 to 1", 4), (2, 1, "either", 2)] {
        let mut world = World::founded_earlier(relays, old, "--buckets 1");
        world.deliver("ana", "before");
        let pages = world.pages(world.newest().shards[0][0]);
        assert!(said(&world, "fed status").contains("lantern fed rebalance"));
        world.refused("fed rebalance --in 1", question);
        assert_eq!(world.newest().settings.replicas, old);
        world.rebalance_with("--yes");
        assert_eq!(world.newest().settings.replicas, new);
        assert!(!said(&world, "fed status").contains("lantern fed rebalance"));
        world.deliver("ana", "after");
        for relay in &world.newest().shards[0] {
            assert_keeps(&world, *relay, &pages);
        }
    }
}

#[test]
fn three_replicas_among_four_cooperatives_become_four_unasked() {
    let mut world = World::founded_earlier(4, 3, "--buckets 2");
    world.deliver("ana", "three");
    world.rebalance();
    assert_eq!(world.newest().settings.replicas, 4);
    world.deliver("ana", "four");
}
