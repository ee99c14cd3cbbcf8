//! Paths that are cut while both ends reach a third relay.

use std::net::{TcpListener, UdpSocket};
use std::thread;
use std::time::Duration;

use lantern_protocol::{RelayId, Shard};

use crate::federation_world::World;
use crate::support::{socks, within};

/// The last two replicas are down, and the second reaches only the first.
fn assert_a_star_publishes(mut world: World) {
    let replicas = world.newest().replicas(Shard(0)).to_vec();
    let (up, down) = replicas.split_at(replicas.len() - 2);
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let cut = |to: &RelayId| format!(" --peer-address {}={}", to.0, silent.local_addr().unwrap());
    for (nth, relay) in up.iter().enumerate().skip(1) {
        let others = if nth == 1 { &up[2..] } else { &up[1..2] };
        let (name, cuts) = (
            format!("r{}", relay.0),
            String::from_iter(others.iter().map(cut)),
        );
        world.kill(&name);
        world.start(&name, &format!("relay --dir {name} run{cuts}"));
        world.wait_until_clean();
    }
    down.iter().for_each(|it| world.kill(&format!("r{}", it.0)));
    let goal = world.pages(up[0]).len() + 8;
    let served = || Vec::from_iter(up.iter().map(|it| world.pages(*it).len()));
    let all_serve = || served().iter().all(|it| *it >= goal).then_some(());
    let is_in_time = within(Duration::from_secs(60), all_serve).is_some();
    assert!(is_in_time, "{:?} of {goal} pages", served());
    world.deliver("ana", "star");
    world.wait_for("the status to tell of it", || {
        String::from_utf8_lossy(&world.run("fed status").stdout).contains("only by a detour")
    });
}

#[test]
fn four_of_six_publish_while_one_of_them_reaches_only_the_leader() {
    assert_a_star_publishes(World::founded_with(6, "--buckets 1"));
}

#[test]
fn three_of_five_publish_while_two_followers_are_cut_apart() {
    assert_a_star_publishes(World::founded_earlier(5, 5, "--buckets 1"));
}

fn with_an_agent_that_reaches_only_one_follower() -> World {
    let mut world = World::founded_with(6, "--buckets 1");
    let (directory, proxy) = (world.newest(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (replicas, address) = (directory.replicas(Shard(0)), proxy.local_addr().unwrap());
    let reached = &directory.relay(replicas[5]).unwrap().mesh_address;
    let reached: u16 = reached.rsplit_once(':').unwrap().1.parse().unwrap();
    thread::spawn(move || {
        for client in proxy.incoming().flatten() {
            thread::spawn(move || socks::serve(client, |port| port == reached));
        }
    });
    world.kill("ana");
    world.start(
        "ana",
        &format!("org --dir ana run --listen 127.0.0.1:0 --proxy {address}"),
    );
    world.wait_for("offers", || {
        world.run("org --dir ana status").status.success()
    });
    world
}

#[test]
fn an_agent_that_reaches_only_one_follower_is_served_by_the_same_leader() {
    let world = with_an_agent_that_reaches_only_one_follower();
    let replicas = world.newest().replicas(Shard(0)).to_vec();
    world.wait_for("the first replica to lead", || {
        super::learner::role(&world, &format!("r{}", replicas[0].0)) == "leader"
    });
    world.deliver("ana", "detour");
}

#[test]
fn her_status_tells_a_detour_from_a_link() {
    let world = with_an_agent_that_reaches_only_one_follower();
    let status = within(Duration::from_secs(120), || {
        let status = String::from_utf8(world.run("org --dir ana status").stdout).unwrap();
        let has_more = (2..=6).any(|it| status.contains(&format!("Linked to {it} of 6")));
        has_more.then_some(status)
    });
    let status = status.expect("she has detours");
    assert!(status.contains("only by a detour"), "{status}");
}
