//! A relay whose disk is full is given new directories.

use lantern_phone::Client;
use lantern_protocol::DirectoryStore;
use lantern_protocol::clock::now_ms;
use lantern_testbed::shim::{Control, Shim};

use crate::org_world::{LIMIT, World, wait};

#[test]
fn a_relay_with_a_full_disk_stores_new_directories_and_acts_on_them() {
    let mut world = World::new();
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    world.cluster.kill(0).unwrap();
    (world.cluster.start_with(0, |relay| shim.preload(relay))).unwrap();
    let local = world.cluster.federation();
    let mut latest = local.directory.clone();
    let mut relay = Client::new(&latest.relays[0], LIMIT);
    wait("the relay", || relay.get("/v1/directory").ok());
    shim.set(Control::DiskFull, 1).unwrap();
    for _ in 0..2 {
        let mut next = latest.successor(latest.settings.round_at(now_ms() + 60_000));
        next.name.push('!');
        latest = next.sign(&local.federation).unwrap();
        relay.post("/v1/directory", latest.bytes()).unwrap();
        assert_eq!(relay.get("/v1/directory").unwrap(), latest.bytes()[..]);
    }
    let stored = DirectoryStore::new(world.cluster.relay_dir(0).join("directories"));
    assert_eq!(stored.load().unwrap().latest().version, 3);
}
