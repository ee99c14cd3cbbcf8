//! Changing between a rota and a committee.

use lantern_protocol::Selection;
use serde_json::Value;

use crate::federation_world::World;

const HOW_TO_CHANGE: &str = "lantern fed set --selection rota";

/// Changes the selection while alerts are queued that take twenty rounds or more.
fn change_with_alerts_queued(world: &World, name: &str, sent: &mut Vec<String>) {
    for nth in 0..8 {
        // Digits that do not compress, so that each text takes many columns.
        let digits = String::from_iter((0..200).map(|_| rand::random::<u64>().to_string()));
        let text = format!("{name}-{nth}-{digits}");
        world.ok(&format!("org --dir ana send --to m1 {text}"));
        sent.push(text);
    }
    world.change(&format!("set --selection {name}"));
    world.wait_for("every alert", || world.inbox().len() >= sent.len());
}

#[test]
fn alerts_that_are_queued_across_a_change_of_selection_are_each_shown_once() {
    let world = World::founded_with(6, "--buckets 1 --pace 4");
    assert_eq!(world.newest().selection(), Selection::Rota);
    let mut sent = Vec::new();
    for (name, selection) in [
        ("committee", Selection::Committee),
        ("rota", Selection::Rota),
    ] {
        change_with_alerts_queued(&world, name, &mut sent);
        assert_eq!(world.newest().selection(), selection);
        let is_told = world.ok("fed show").contains(HOW_TO_CHANGE);
        assert_eq!(is_told, selection == Selection::Committee);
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
