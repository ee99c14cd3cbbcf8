//! A follower that is to become a replica.

use std::net::UdpSocket;
use std::time::Duration;

use lantern_phone::Client;
use lantern_protocol::{Bucket, RelayId, Shard};

use crate::federation_world::World;

/// The first replica leads, and dials the newcomer at a socket that never answers.
fn follower_cut_from_the_leader() -> (World, Client, UdpSocket) {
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
    world.wait_for("the first replica to lead", || {
        role(&world, &first) == "leader"
    });
    let newcomer = world.newest().relay(RelayId(3)).unwrap().clone();
    (
        world,
        Client::new(&newcomer, Duration::from_secs(10)),
        silent,
    )
}

pub fn role(world: &World, relay: &str) -> serde_json::Value {
    let status = world.run(&format!("relay --dir {relay} status --json"));
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
    status["shards"][0]["role"].clone()
}

fn give_it_the_shard(world: &World, in_s: u64) {
    world.ok(&format!("fed rebalance --offline --in {in_s} --yes"));
    world.publish("--yes");
    world.wait_for("the newcomer's copy", || role(world, "r3").is_string());
}

fn serves(client: &mut Client, page: u64) -> bool {
    client.head(Bucket(0)).is_ok_and(|it| it.next > page)
        && client.get(&format!("/v1/buckets/0/pages/{page}")).is_ok()
}

#[test]
fn it_serves_the_pages_that_it_follows_while_the_leader_cannot_fill_its_copy() {
    let (world, mut client, _silent) = follower_cut_from_the_leader();
    give_it_the_shard(&world, 3_600);
    let page = world.pages(RelayId(0)).len() as u64 + 4;
    world.wait_for("a new page", || serves(&mut client, page));
}

#[test]
fn it_still_serves_them_once_it_is_a_replica() {
    let (world, mut client, _silent) = follower_cut_from_the_leader();
    let (page, version) = (world.pages(RelayId(0)).len() as u64, world.newest().version);
    world.wait_for("a new page", || serves(&mut client, page));
    give_it_the_shard(&world, 2);
    world.wait_for_page_after(version);
    assert!(serves(&mut client, page));
}
