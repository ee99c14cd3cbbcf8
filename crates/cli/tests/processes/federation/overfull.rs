//! No command signs pages that the uplinks cannot carry, unless the administrator means it.

use super::world::World;

const FOUND: &str = "fed found --name City --pace-for whole --retention-days 0 r0/request.json r1/request.json r2/request.json ana/request.json";

#[test]
fn every_command_asks_before_it_overfills_the_uplinks() {
    let mut world = World::new();
    (0..4).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 125000");
    world.ok("org --dir bo init --name Bo --roster 125000");
    world.ok("fed init");
    world.refused(
        &format!("{FOUND} --fit-mbit 100 --recovery-key safe.key"),
        "would fill",
    );
    assert!(!world.path("safe.key").exists() && world.store().load().is_err());
    world.ok(&format!("{FOUND} --fit-mbit 250 --recovery-key safe.key"));
    for change in [
        "set --fit-mbit 100",
        "set --members 2000000",
        "set --pace 40",
        "set --uplink 0=10 --uplink 1=10",
        "add-organizer bo/request.json",
        "retire-relay 2",
        "replace-relay 2 r3/request.json --uplink 1",
    ] {
        world.refused(&format!("fed --offline {change}"), "would fill");
        assert_eq!(world.newest().version, 1);
    }

    // What is overfull already stops nothing that leaves it so.
    world.ok("fed --offline set --fit-mbit 100 --yes --in 0");
    world.ok("fed --offline set --retention-days 9 --in 60");
    world.ok("fed --offline set --fit-mbit 1000 --in 600");
    world.ok("fed --offline revoke 0");
}
