//! Relays and agents whose directory is so old that they and the others no longer list each other.

use std::fs;
use std::time::Duration;

use lantern_protocol::DirectoryStore;
use lantern_protocol::clock::now_ms;

use super::world::World;
use crate::support::within;

fn version_of(world: &World, relay: usize) -> u32 {
    let store = DirectoryStore::new(world.path(&format!("r{relay}/directories")));
    store.load().unwrap().latest().version
}

fn wait_until_in_force(world: &World) {
    let newest = world.newest();
    let start_ms = newest.settings.round_start_ms(newest.activation);
    world.wait_for("the version's time", || now_ms() > start_ms);
}

/// The old relay hands over, and is then switched off.
fn replace(world: &mut World, old: usize, new: usize) {
    world.init_relay(new);
    world.ok(&format!(
        "fed replace-relay {old} r{new}/request.json --in 2 --yes"
    ));
    world.publish("--yes");
    world.hand_directories_to(new);
    world.start_relay(new);
    wait_until_in_force(world);
    world.rebalance();
    world.kill(&format!("r{old}"));
}

fn restore(world: &mut World, relay: usize) {
    fs::remove_dir_all(world.path(&format!("r{relay}"))).unwrap();
    world.ok(&format!("relay --dir r{relay} restore backup{relay}"));
    world.start_relay(relay);
}

fn replace_a_dead_relay_by_one_that_is_off() -> World {
    let mut world = World::founded_with(4, "--buckets 1");
    world.kill("r0");
    world.init_relay(4);
    world.ok("fed replace-relay 0 r4/request.json --yes --in 2");
    world.publish("");
    world.wait_until_in_force();
    world
}

#[test]
#[should_panic(expected = "open bug: replacement-awaits-newcomer")]
fn a_page_names_a_replacement_while_its_newcomer_is_off() {
    let world = replace_a_dead_relay_by_one_that_is_off();
    let version = world.newest().version;
    let named = within(Duration::from_secs(20), || {
        world.newest_page().filter(|it| it.directory == version)
    });
    assert!(named.is_some(), "open bug: replacement-awaits-newcomer");
}

#[test]
fn a_relay_that_was_down_when_it_was_replaced_is_told_by_those_that_it_dials() {
    let mut world = replace_a_dead_relay_by_one_that_is_off();
    world.change("set --retention-days 30 --yes");
    // Where nobody can call on it.
    world.start("r0", "relay --dir r0 run --mesh-listen 127.0.0.1:0");
    world.wait_for("the news", || {
        version_of(&world, 0) == world.newest().version
    });
}

#[test]
fn a_former_relay_that_knows_none_of_the_present_ones_is_called_on() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.ok("relay --dir r0 backup backup0");
    replace(&mut world, 0, 2);
    replace(&mut world, 1, 3);
    restore(&mut world, 0);
    world.wait_for("the news", || {
        version_of(&world, 0) == world.newest().version
    });
}

#[test]
fn a_restored_relay_rejoins_though_it_knows_none_of_the_others() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.ok("relay --dir r0 backup backup0");
    replace(&mut world, 1, 2);
    world.kill("r0");
    restore(&mut world, 0);
    world.deliver("ana", "after");
}

#[test]
fn an_agent_takes_a_new_key_that_was_listed_between_two_revocations() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.ok("org --dir bo init --name Bo --roster 10");
    world.change("add-organizer bo/request.json --yes");
    world.ok("org --dir ana new-key");
    world.change("revoke 0 --yes");
    world.change("replace-organizer 0 ana/request.json --yes");
    world.ok("fed revoke 0 --in 864000 --yes");
    world.publish("");
    let run = "org --dir ana run --listen 127.0.0.1:0";
    world.wait_for("advice to restart", || {
        let status = world.run("org --dir ana status").stdout;
        String::from_utf8_lossy(&status).contains("restart Lantern")
    });
    world.kill("ana");
    world.start("ana", run);
    world.wait_for("offers", || {
        world.run("org --dir ana status").status.success()
    });
    world.deliver("ana", "after");
}

#[test]
fn two_newcomers_that_start_early_publish_nothing() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    for relay in [3, 4] {
        world.init_relay(relay);
    }
    world.ok("fed add-relay r3/request.json r4/request.json --in 2 --yes");
    for relay in [3, 4] {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    wait_until_in_force(&world);
    // Each dials the others several times in this.
    std::thread::sleep(std::time::Duration::from_secs(25));
    assert!((0..3).all(|relay| version_of(&world, relay) < world.newest().version));
}
