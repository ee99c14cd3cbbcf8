//! A backlog at a budget's floor.

use lantern_protocol::Budget;

use super::*;

/// The longest time in which nothing of eight long letters to 120 people is saved. Their agent accepts them so
/// long after the next version is published, and claims nothing for them.
fn longest_stall_ms(budget: Option<Budget>, after_ms: u64) -> u64 {
    let plan = Plan {
        pace: 24,
        lanes: vec![8; 3],
        members: 120,
        ..Plan::default()
    };
    let mut world = running(&plan, 1);
    let mut next = world.successor(2);
    next.settings.budget = budget;
    world.amend(next);
    world.run(after_ms);
    let (rng, sent_ms) = (&mut StdRng::seed_from_u64(1), world.now_ms);
    for _ in 0..8 {
        world.agents[0].send(&noise(4_000, rng), Priority::Bulk, 0..120, sent_ms);
    }
    assert!(world.drains_within(3_600_000));
    let saved = world.agents[0].fates.values().map(|it| it.1.unwrap());
    let mut times = Vec::from_iter(saved.chain([sent_ms]));
    times.sort_unstable();
    times.windows(2).map(|it| it[1] - it[0]).max().unwrap()
}

#[test]
fn an_agent_with_a_backlog_saves_something_every_45_s_after_a_budget_begins() {
    assert!(longest_stall_ms(None, 0) <= 45_000);
    // A large ε has too little noise to lift the pace.
    let stall_ms = longest_stall_ms(Some(Budget::new(100_000)), 0);
    assert!(stall_ms <= 45_000, "{stall_ms} ms");
}

#[test]
#[should_panic(expected = "open bug: stall-at-the-floor")]
fn so_does_one_whose_letters_do_not_lift_a_standing_budget() {
    let stall_ms = longest_stall_ms(Some(Budget::new(100_000)), 180_000);
    assert!(
        stall_ms <= 45_000,
        "open bug: stall-at-the-floor: {stall_ms} ms"
    );
}
