//! The documented steps finish, and say what is true.

use lantern_protocol::RelayId;

use super::said;
use crate::federation_world::World;

#[test]
fn a_change_of_keys_is_never_said_to_be_withdrawn() {
    let world = World::founded_with(2, "--buckets 1");
    let signed = world.ok("fed recovery-key new.key --in 86400");
    assert!(signed.contains("keys change as soon as this is published"));
    world.refused("fed withdraw 2", "cannot be withdrawn");
    world.ok("fed set --retention-days 9 --in 3600");
    let withdrawn = world.ok("fed withdraw 3");
    assert!(!withdrawn.contains("recovery key"), "{withdrawn}");
}

#[test]
fn rebalance_does_not_wait_for_next_weeks_relay() {
    let mut world = World::founded_with(4, "--buckets 1");
    world.init_relay(4);
    world.ok("fed add-relay r4/request.json --in 604800");
    world.ok("fed publish");
    let dead = world.newest().shards[0][1];
    world.kill(&format!("r{dead}"));
    world.ok(&format!("fed retire-relay {dead} --in 2"));
    world.start("rebalance", "fed rebalance --in 1");
    let log = world.path("rebalance.log");
    world.wait_for("the last step", || {
        std::fs::read_to_string(&log)
            .unwrap()
            .contains("Run this again then")
    });
    let directories = world.store().load().unwrap();
    let in_force = directories.at_time(lantern_protocol::clock::now_ms());
    assert!(in_force.relay(dead).is_none() && in_force.relays.len() == 3);
    assert_eq!(directories.latest().relays.len(), 4);
}

#[test]
fn a_change_before_the_launch_does_not_keep_the_federation_from_starting() {
    let mut world = World::new();
    (0..3).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 500");
    world.ok("fed init");
    let requests = "r0/request.json r1/request.json r2/request.json ana/request.json";
    world.ok(&format!(
        "fed found --name Mutual --round-ms 500 {requests}"
    ));
    world.ok("fed recovery-key recovery.key --in 1");
    for relay in 0..3 {
        world.hand_directories_to(relay);
        world.ok(&format!("relay --dir r{relay} found"));
        world.start_relay(relay);
    }
    world.wait_until_clean();

    world.wait_for("pages", || !world.pages(RelayId(0)).is_empty());
    world.kill("r2");
    std::fs::remove_dir_all(world.path("r2/data")).unwrap();
    world.refused("relay --dir r2 found", "past its founding");
}

#[test]
fn a_relay_listens_on_the_ports_that_are_in_force() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.init_relay(1);
    world.ok("fed replace-relay 1 r1/request.json --in 3600");
    world.ok("fed publish");
    world.kill("r1");
    world.start_relay(1);
    world.wait_until_clean();
    assert!(said(&world.run("relay --dir r1 status")).contains("directory version 2"));

    world.change("replace-relay 1 r1/request.json");
    world.wait_until_clean();
}

#[test]
fn after_growth_one_relays_key_certifies_nothing() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.init_relay(2);
    world.change("add-relay r2/request.json");
    world.hand_directories_to(2);
    world.start_relay(2);
    world.rebalance();
    let directories = world.store().load().unwrap();
    assert!(
        directories
            .named(1, directories.latest().activation)
            .is_err()
    );
}
