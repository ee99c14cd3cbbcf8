//! The documented steps finish, and say what is true.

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
