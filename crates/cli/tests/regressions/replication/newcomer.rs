//! A replacement that takes effect before its relay has been started.

use lantern_protocol::clock::now_ms;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::federation_world::World;

#[test]
fn alerts_are_saved_and_shown_while_the_old_replicas_wait_for_a_newcomer() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.init_relay_of(2, "c0");
    world.ok("fed replace-relay 0 r2/request.json --in 5");
    world.publish("");
    let plan = world.newest();
    world.wait_for("a page after the change", || {
        plan.settings.round_at(now_ms()) > plan.activation
            && (world.newest_page()).is_some_and(|it| it.round > plan.activation)
    });

    let rng = &mut StdRng::seed_from_u64(1);
    let long = String::from_iter((0..3000).map(|_| rng.random_range('a'..='z')));
    for text in ["short", &long] {
        world.deliver("ana", text);
    }
    world.wait_for("both to count as saved", || {
        let listed = world.ok("org --dir ana --json sent");
        listed.matches(r#""state":"saved""#).count() == 2
    });
    assert!(world.newest_page().unwrap().directory < plan.version);
}
