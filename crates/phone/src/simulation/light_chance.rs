//! Matches by chance do not swamp a light reader who is on 25 rosters, as the city's busiest members are.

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
