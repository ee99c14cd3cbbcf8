//! A replacement that takes effect before its relay has been started.

use lantern_protocol::clock::now_ms;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::federation_world::World;

fn with_a_late_newcomer(relays: usize) -> World {
    let mut world = World::founded_with(relays, "--buckets 1 --recovery-key recovery.key");
    world.init_relay_of(relays, "c0");
    world.ok(&format!(
        "fed replace-relay 0 r{relays}/request.json --in 5"
    ));
    world.publish("");
    let plan = world.newest();
    world.wait_for("a page after the change", || {
        plan.settings.round_at(now_ms()) > plan.activation
            && (world.newest_page()).is_some_and(|it| it.round > plan.activation)
    });
    world
}

#[test]
fn alerts_are_saved_and_shown_while_the_old_replicas_wait_for_a_newcomer() {
    let world = with_a_late_newcomer(2);
    let plan = world.newest();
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

#[test]
fn organizers_come_and_go_while_a_shard_needs_the_dropped_relay() {
    let mut world = with_a_late_newcomer(3);
    world.kill("r1");
    world.deliver("ana", "before");
    world.wait_for("a status that calls no shard stopped", || {
        world.run("fed status").status.code() == Some(1)
    });
    for line in ["fed recover recovery.key", "fed rotate-key"] {
        world.refused(line, "shards 0 would stop");
    }

    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");
    world.start_agent("bo");
    world.enrol("bo");
    world.change("revoke 0");
    world.run("org --dir ana send --to m1 thief");
    world.deliver("bo", "meanwhile");

    world.start_relay(1);
    world.hand_directories_to(3);
    world.start_relay(3);
    world.rebalance();
    world.kill("r0");
    world.deliver("bo", "after");
    assert_eq!(world.inbox(), ["before", "meanwhile", "after"]);
}

#[test]
fn pages_tell_phones_of_a_planned_organizer_meanwhile() {
    let world = with_a_late_newcomer(2);
    let version = world.newest().version;
    world.ok("org --dir bo init --name Bo --roster 50");
    world.ok("fed add-organizer bo/request.json --in 86400");
    world.publish("");
    world.wait_for_page_after(version);
    world.ok(&format!("fed withdraw {}", world.newest().version));
    assert_eq!(world.newest().organizers.len(), 1);
}
