//! Matches by chance do not swamp a light reader who is on 25 rosters, as the city's busiest members are.

use lantern_protocol::light::{Ask, MAX_BATCHED_FETCHES};

use super::light::{bundled_world, dozing_trial, light_trial};
use super::world::World;

const ALERTS: usize = 20;

/// Over an hour of pages.
fn many_enrolments() -> World {
    let mut world = bundled_world();
    (1..25).for_each(|_| _ = world.enrol_again());
    for _ in 0..ALERTS {
        world.send_in_bundle();
        world.publish(100);
    }
    world.publish(100);
    world
}

#[test]
fn she_gets_all_of_a_backlog() {
    let mut world = many_enrolments();
    let back_ms = world.now_ms();
    world.publish(30);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, back_ms..world.now_ms(), 0);
    assert_eq!(
        (trial.shown().len(), trial.state.record.overflow),
        (ALERTS, None)
    );
}

#[test]
fn she_gets_everything_while_dozing_at_the_default_pace() {
    let trial = dozing_trial(&many_enrolments());
    assert_eq!(
        (trial.shown().len(), trial.state.record.overflow),
        (ALERTS, None)
    );
}

#[test]
fn the_fetches_for_the_newest_pages_go_in_queries_that_pass_backlogs() {
    let mut world = bundled_world();
    world.publish(2000);
    let back_ms = world.now_ms();
    world.publish(10);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, back_ms..world.now_ms(), 0);
    let sizes = trial.requests.iter().filter_map(|it| match &it.ask {
        Some(Ask::Fetch(_, fetch)) if fetch.first >= 1800 => Some(usize::from(fetch.fetches)),
        _ => None,
    });
    let sizes = Vec::from_iter(sizes);
    assert_eq!(sizes[0] + sizes[1], 160 * 22 / 88);
    assert!(sizes[..2].iter().all(|it| *it <= MAX_BATCHED_FETCHES));
}
