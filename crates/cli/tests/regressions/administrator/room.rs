//! A relay that lacks room says so.

use std::net::TcpStream;

use super::said;
use crate::federation_world::World;

#[test]
fn a_newcomers_disk_is_judged_by_the_shards_that_it_is_to_have() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.init_relay_of(2, "c0");
    world.ok("fed replace-relay 0 r2/request.json --in 3600");
    world.hand_directories_to(2);
    let found = said(&world.run("relay --dir r2 preflight"));
    assert!(found.contains("the disk is full in"), "{found}");
}

#[test]
fn both_statuses_say_that_a_relay_has_run_out_of_connections() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.kill("r0");
    world.start("r0", "relay --dir r0 run --max-phones 20");
    world.wait_until_clean();
    let address = world.newest().relays[0].public_address.clone();
    for command in ["relay --dir r0 status", "fed status"] {
        world.wait_for(command, || {
            let crowd = Vec::from_iter((0..40).map(|_| TcpStream::connect(&address).unwrap()));
            // This is accepted after all of those.
            world.run("relay --dir r0 status");
            drop(crowd);
            let status = world.run(command);
            !status.status.success() && said(&status).contains("turns phones away")
        });
    }
}
