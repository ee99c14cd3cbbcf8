//! A follower that is to become a replica.

use std::net::UdpSocket;
use std::time::Duration;

use lantern_phone::Client;
use lantern_protocol::{Bucket, RelayId, Shard};

use crate::federation_world::World;

/// The first replica leads, and dials the newcomer at a socket that never answers.
#[test]
fn it_serves_the_pages_that_it_follows_while_the_leader_cannot_fill_its_copy() {
    let mut world = World::founded_with(3, "--buckets 1");
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let first = format!("r{}", world.newest().replicas(Shard(0))[0].0);
    let address = silent.local_addr().unwrap();
    world.kill(&first);
    world.start(
        &first,
        &format!("relay --dir {first} run --peer-address 3={address}"),
    );
    (3..5).for_each(|relay| world.init_relay(relay));
    world.change("add-relay r3/request.json r4/request.json");
    for relay in 3..5 {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    let role = |relay: &str| {
        let status = world
            .run(&format!("relay --dir {relay} status --json"))
            .stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        status["shards"][0]["role"].clone()
    };
    world.wait_for("the first replica to lead", || role(&first) == "leader");
    world.ok("fed rebalance --offline --in 3600 --yes");
    world.ok("fed publish --yes");
    world.wait_for("the newcomer's copy", || role("r3").is_string());
    let goal = world.pages(RelayId(0)).len() as u64 + 4;
    let newcomer = world.newest().relay(RelayId(3)).unwrap().clone();
    let mut client = Client::new(&newcomer, Duration::from_secs(10));
    world.wait_for("the newcomer to serve new pages", || {
        client.head(Bucket(0)).is_ok_and(|it| it.next > goal)
            && client.get(&format!("/v1/buckets/0/pages/{goal}")).is_ok()
    });
}
