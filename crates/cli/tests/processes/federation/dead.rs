//! Commands that are given while relays are dead.

use super::world::World;

fn five_with_two_dead(options: &str) -> World {
    let mut world = World::founded_earlier(5, 5, options);
    world.deliver("ana", "first");
    world.kill("r3");
    world.kill("r4");
    world
}

#[test]
fn two_of_five_relays_that_are_gone_are_retired_and_alerts_go_out_again() {
    let mut world = five_with_two_dead("--buckets 2");
    world.ok("fed retire-relay 3 4 --in 2");
    world.ok("fed publish");
    world.wait_for_page_after(1);
    world.deliver("ana", "retired");
    world.rebalance();
    assert_eq!(world.newest().relays.len(), 3);
    world.deliver("ana", "rebalanced");
}

#[test]
fn a_relay_that_is_retired_alive_keeps_its_shards_until_the_dead_have_lost_theirs() {
    let mut world = World::founded_earlier(5, 5, "--buckets 1");
    world.kill("r0");
    world.kill("r1");
    world.change("retire-relay 0 1 4");
    world.rebalance();
    assert_eq!(world.newest().settings.replicas, 2);
    world.deliver("ana", "two-left");
}

#[test]
fn what_would_stop_a_shard_is_neither_signed_nor_published_unasked() {
    let mut world = five_with_two_dead("--buckets 1");
    world.init_relay(5);
    world.refused("fed replace-relay 0 r5/request.json", "shards 0 would stop");
    world.ok("fed --offline replace-relay 0 r5/request.json --in 600");
    world.refused("fed publish", "shards 0 would stop");
    world.change("withdraw 2");
    world.deliver("ana", "unharmed");
}
