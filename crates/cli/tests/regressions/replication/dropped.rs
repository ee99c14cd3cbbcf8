//! Links to relays that the directory has dropped.

use lantern_protocol::RelayId;

use crate::federation_world::World;

#[test]
fn late_successors_link_although_no_replica_that_stays_is_up() {
    let mut world = World::founded_with(3, "--buckets 1");
    (3..5).for_each(|relay| world.init_relay(relay));
    world.ok("fed replace-relay 0 r3/request.json --in 5 --yes");
    world.ok("fed replace-relay 1 r4/request.json --in 5 --yes");
    world.ok("fed publish --yes");
    let is_dropped = |relay| {
        let status = world.run(&format!("relay --dir r{relay} status")).stdout;
        String::from_utf8_lossy(&status).contains("no longer lists this relay")
    };
    world.wait_for("both to be dropped", || (0..2).all(is_dropped));
    let pages = |world: &World, relay| {
        Vec::from_iter(world.pages(RelayId(relay)).into_iter().map(|it| it.page))
    };
    let before = pages(&world, 2);
    assert!(!before.is_empty());
    world.kill("r2");
    for relay in 3..5 {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    world.wait_for_page_after(2);
    world.wait_for("the earlier pages", || {
        pages(&world, 3).starts_with(&before)
    });
}
