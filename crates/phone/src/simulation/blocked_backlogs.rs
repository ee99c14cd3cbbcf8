//! A block that begins and ends while the phone is off, and whose alert comes in the backlog.

use super::interrupted::pages;
use super::repaired_clocks::{repair, restarted, world};
use super::world::{ORDINARY, ORGANIZER, World};
use super::{Trial, at};
use crate::report::Report;

/// The phone reads five pages and goes off, and `mishap` befalls the relays. With all clocks right she then
/// blocks, an alert is saved, and she unblocks. Returns how many alerts she has once the phone has caught up.
fn shown_after(mishap: impl FnOnce(&mut World)) -> usize {
    let (mut world, events) = (world(), &mut Vec::new());
    let mut state = Trial::new(&world, 0).state;
    let time = |world: &World| Report::Time {
        federation_ms: world.now_ms(),
    };
    for report in [time(&world), pages(&world, 0..5)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    let mut state = restarted(state);
    mishap(&mut world);

    world.publish(5);
    (state.set_blocked(ORGANIZER, true, at(world.now_ms()))).unwrap();
    world.publish(5);
    world.send(ORDINARY);
    world.publish(5);
    (state.set_blocked(ORGANIZER, false, at(world.now_ms()))).unwrap();
    world.publish(5);

    let (mut state, end) = (restarted(state), world.pages.len());
    let directory = Report::Directory(world.directories.latest().clone());
    for report in [directory, time(&world), pages(&world, 5..end), time(&world)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    assert_eq!(state.next_page().map(|it| it.0), Some(end as u64));
    state.entries(at(world.now_ms())).len()
}

#[test]
fn an_alert_in_the_backlog_is_skipped_if_it_was_saved_during_a_block() {
    assert_eq!(shown_after(|_| {}), 0);
}

#[test]
#[should_panic(expected = "open bug: backlog-undoes-block")]
fn so_it_is_if_the_relays_clocks_were_ahead_before_the_block() {
    let shown = shown_after(|world| {
        world.round.0 += 60;
        world.publish(2);
        world.round.0 -= 60;
    });
    assert_eq!(shown, 0, "open bug: backlog-undoes-block");
}

#[test]
#[should_panic(expected = "open bug: backlog-undoes-block")]
fn so_it_is_if_the_shard_was_repaired_before_the_block() {
    let shown = shown_after(|world| repair(world, 0));
    assert_eq!(shown, 0, "open bug: backlog-undoes-block");
}
