//! Changing between the two paces.

use serde_json::Value;

use crate::federation_world::World;

/// Changes the pace while alerts are queued that take twenty rounds or more.
fn change_with_alerts_queued(
    world: &World,
    [name, options, way]: [&str; 3],
    sent: &mut Vec<String>,
) {
    for nth in 0..8 {
        // Digits that do not compress, so that each text takes many columns.
        let digits = String::from_iter((0..200).map(|_| rand::random::<u64>().to_string()));
        let text = format!("{name}-{nth}-{digits}");
        world.ok(&format!("org --dir ana send --to m1 {text}"));
        sent.push(text);
    }
    world.ok(&format!("fed set --pace-for {name} {options} --in 2 --yes"));
    world.ok("fed publish --yes");
    world.wait_for_page_after(world.newest().version - 1);
    world.agree(way);
    world.wait_for("every alert", || world.inbox().len() >= sent.len());
}

#[test]
fn alerts_that_are_queued_across_a_change_of_pace_are_each_shown_once() {
    let world = World::founded_with(6, "--buckets 1 --pace 4");
    let mut sent = Vec::new();
    for pace in [
        [
            "light",
            "--retention-days 7 --page-seconds 0.5",
            "light-reads",
        ],
        ["whole", "", "whole-pace"],
    ] {
        change_with_alerts_queued(&world, pace, &mut sent);
    }
    world.wait_for("every receipt", || {
        let status: Value =
            serde_json::from_slice(&world.run("org --dir ana --json status").stdout).unwrap();
        status["queued"] == 0
    });
    let mut shown = world.inbox();
    shown.sort();
    sent.sort();
    assert_eq!(shown, sent);
}
