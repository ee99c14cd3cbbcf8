//! What an administrator is told that her choices cost.

use super::world::World;

/// The figure after `words`.
fn figure(text: &str, words: &str) -> f64 {
    let (_, rest) = text.split_once(words).expect(text);
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn light_reads_are_under_40_mb() {
    let mut world = World::new();
    (0..5).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 500");
    world.ok("fed init");
    let relays: String = (0..5).map(|n| format!("r{n}/request.json ")).collect();
    world.ok(&format!(
        "fed found --name Mutual --selection committee --yes --pace 21 {relays} ana/request.json"
    ));
    let shown = world.ok("fed show --offline");
    assert!(shown.contains("21 columns of 204 bytes"), "{shown}");
    assert!((38.0..40.0).contains(&figure(&shown, "A phone with light reads")));
}
