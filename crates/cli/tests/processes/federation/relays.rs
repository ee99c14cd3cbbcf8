//! Relays come, go and move, and no page is lost.

use lantern_protocol::RelayId;
use serde_json::Value;

use super::world::World;

#[test]
fn relays_are_replaced_and_restarted_and_the_pace_changes_with_no_page_lost() {
    let mut world = World::founded(6);
    world.deliver("ana", "first");

    world.change("set --pace 7");
    let before = world.pages(RelayId(1));
    assert_eq!(before.last().unwrap().page.columns().len(), 7);
    assert_ne!(before[0].page.columns().len(), 7);

    world.kill("r0");
    assert_eq!(world.run("fed status").status.code(), Some(1));
    world.init_relay(6);
    world.ok("fed replace-relay 0 r6/request.json --in 2");
    world.publish("");
    world.wait_until_in_force();
    world.hand_directories_to(6);
    world.start_relay(6);
    world.wait_until_clean();
    world.deliver("ana", "replaced");
    world.wait_for("old pages", || world.pages(RelayId(6)).len() > before.len());
    let copies = world.pages(RelayId(6));
    assert!(before.iter().zip(&copies).all(|(a, b)| a.page == b.page));

    for wave in world.ok("fed waves").lines() {
        let Some((_, relays)) = wave.split_once(": ") else {
            continue;
        };
        for relay in relays.split(' ') {
            world.kill(&format!("r{relay}"));
            world.start_relay(relay.parse().unwrap());
        }
        world.wait_until_clean();
    }
    world.deliver("ana", "upgraded");
    assert_eq!(world.inbox(), ["first", "replaced", "upgraded"]);

    (1..5).for_each(|relay| world.kill(&format!("r{relay}")));
    let status = world.run("fed status --json");
    assert_eq!(status.status.code(), Some(3));
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    assert!(status["shards"][0]["margin"].as_i64().unwrap() < 0);
}

#[test]
fn a_replacement_that_was_never_started_is_no_clean_status() {
    let mut world = World::founded(4);
    world.init_relay(4);
    world.ok("fed replace-relay 0 r4/request.json --in 86400");
    world.ok("fed publish");
    let status = world.run("fed status");
    assert_eq!(status.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&status.stdout).contains("must be started"));
    world.change("withdraw 2");
    world.wait_until_clean();
}

#[test]
fn a_relay_changes_its_addresses_and_keeps_its_key() {
    let mut world = World::founded_with(4, "--buckets 1");
    world.init_relay(0);
    let before = world.newest().relays[0].clone();
    world.change("replace-relay 0 r0/request.json");
    world.kill("r0");
    world.start_relay(0);
    world.wait_until_clean();
    let after = world.newest().relays[0].clone();
    assert!(after.card == before.card && after.public_address != before.public_address);
    // Now the shard has no majority without it.
    let other = world.newest().shards[0][1];
    world.kill(&format!("r{other}"));
    world.deliver("ana", "moved");
}

#[test]
fn the_only_replica_of_a_shard_is_replaced_with_the_key_offline() {
    let mut world = World::founded_earlier(2, 1, "--buckets 1");
    world.deliver("ana", "first");
    let before = world.pages(RelayId(0));
    world.init_relay(2);
    world.ok("fed --offline replace-relay 0 r2/request.json --in 3");
    world.hand_directories_to(2);
    world.start_relay(2);
    world.ok("fed publish");
    loop {
        let version = world.newest().version;
        world.wait_for_page_after(version - 1);
        world.wait_until_clean();
        if world
            .ok("fed --offline rebalance --in 1 --yes")
            .contains("Done.")
        {
            break;
        }
        world.ok("fed publish");
    }
    world.kill("r0");
    assert_eq!(world.newest().relays.len(), 2);
    world.deliver("ana", "second");
    let copies = world.pages(world.newest().shards[0][0]);
    assert!(copies.len() > before.len());
    assert!(before.iter().zip(&copies).all(|(a, b)| a.page == b.page));
}
