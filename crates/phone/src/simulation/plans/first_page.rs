//! Where a new phone begins.

use lantern_protocol::PageNumber;

use super::*;
use crate::chain::Cursor;
use crate::rows::OWED;

/// She joins after pages were to become slower, and before relays have heard of that.
fn joined_meanwhile(
    mut world: World,
    change: impl FnOnce(&mut Directory),
) -> (World, Trial, AlertId) {
    world.publish(200);
    world.plan(1, change);
    world.publish(20);
    let trial = Trial::joining(&world, 0, at(world.now_ms()));
    let alert = world.alert_in(300);
    world.publish_plans();
    world.publish(5);
    (world, trial, alert)
}

#[test]
fn a_new_phone_has_its_first_alert_though_slower_pages_were_published_late() {
    let (mut world, mut trial, alert) = joined_meanwhile(light(), every(4));
    trial.read_on(&mut world, 5);
    trial.assert_is_well(&world, &[alert]);
    // Earlier pages would show how old her slip is.
    assert!(trial.read_ms.keys().all(|page| *page >= 214));
}

#[test]
fn so_it_has_if_the_light_pace_was() {
    let (mut world, trial, alert) = joined_meanwhile(whole(), lay_out(5));
    let mut trial = trial.frugal();
    trial.read_on(&mut world, 5);
    trial.answer(&world, Choice::LightReads);
    trial.read_on(&mut world, 10);
    trial.assert_is_well(&world, &[alert]);
}

#[test]
fn so_it_has_wherever_its_first_run_crashes() {
    for lasts_ms in (100..2000).step_by(150) {
        let (mut world, mut trial, alert) = joined_meanwhile(light(), every(4));
        trial.run(
            &world,
            world.now_ms() - 3000..world.now_ms() - 3000 + lasts_ms,
            0,
        );
        trial.crash();
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[alert]);
    }
}

#[test]
fn a_phone_that_an_earlier_release_began_too_late_goes_back_after_the_upgrade() {
    for has_read in [true, false] {
        let (mut world, mut trial, alert) = joined_meanwhile(light(), every(4));
        trial.state.progress.cursor = Some(Cursor::starting_at(PageNumber(370)));
        trial.state.directories = world.directories.clone();
        trial.read_on(&mut world, 5 * usize::from(has_read));
        assert!(!trial.has_shown(alert));
        let mut rows = Rows::of(&trial.state, 0);
        rows.0.remove(&OWED).unwrap();
        trial.state = rows.state().unwrap();
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[alert]);
        assert!(trial.read_ms.keys().all(|page| *page >= 210));
    }
}

#[test]
fn pages_that_it_had_read_before_the_upgrade_are_not_called_missed() {
    let mut world = World::light(1, &[3], |it| it.retention_rounds = Some(800));
    world.publish(1);
    world.amend(every(4));
    world.publish(5);
    let mut trial = Trial::joining(&world, 0, at(world.now_ms()));
    trial.read_on(&mut world, 300);
    let mut rows = Rows::of(&trial.state, 0);
    rows.0.remove(&OWED).unwrap();
    trial.state = rows.state().unwrap();
    trial.first_held = world.first_kept_at(world.now_ms());
    trial.read_on(&mut world, 5);
    trial.assert_is_well(&world, &[]);
    assert_eq!(trial.status(&world).pruned_pages, 0);
}
