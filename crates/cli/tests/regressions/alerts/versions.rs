//! What an edit or a correction takes over when it does not say.

use serde_json::{Value, json};

use super::{alert, send};
use crate::org_world::World;
use crate::support::kill;

#[test]
fn an_edit_keeps_the_flags_that_it_leaves_out() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let mut id = send(&world, "--all --at 1h --urgent --merge", "Leve, {{id}}");
    for (draft, flags) in [
        (json!({"text": "Leave, {{id}}"}), (true, true)),
        (
            json!({"text": "Go, {{id}}", "urgent": false}),
            (false, true),
        ),
        (json!({"text": "Go", "merge": false}), (false, false)),
    ] {
        let accepted: Value = client.put(&format!("alerts/{id}"), &draft).unwrap();
        id = accepted["alert"].as_str().unwrap().into();
        let edited = alert(&client, &id);
        assert_eq!((edited.urgent, edited.merge), flags, "{draft}");
    }
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn a_keyed_correction_can_be_repeated_after_another_has_changed_the_kind() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let first = send(&world, "--all --wait --kind vote", "Vote");
    let keyed = format!("--corrects {first} --wait --key one");
    let correction = send(&world, &keyed, "One");
    send(
        &world,
        &format!("--corrects {first} --wait --kind eviction"),
        "Two",
    );
    assert_eq!(send(&world, &keyed, "One"), correction);
    [agent, phone].into_iter().for_each(kill);
}
