//! When the phone says that an organizer's computer is off.

use lantern_protocol::{OrganizerId, PaceFor};

use super::town::Town;
use crate::keeper::State;
use crate::rows::Rows;
use crate::simulation::at;
use crate::{Event, Reads, Status};

const WAYS: [(PaceFor, Option<&[u32]>); 3] = [
    (PaceFor::Whole, None),
    (PaceFor::Light, None),
    (PaceFor::Light, Some(&[0, 1])),
];

fn status(town: &Town, state: &State) -> Status {
    state.status(at(town.world.pages.last().unwrap().saved_ms))
}

fn told(events: Vec<Event>) -> Vec<(u32, Option<u64>, bool)> {
    Vec::from_iter(events.into_iter().map(|event| match event {
        Event::Computer {
            organizer,
            off_since_ms,
            watched,
            ..
        } => (organizer.0, off_since_ms, watched),
        other => panic!("{other:?}"),
    }))
}

#[test]
fn a_computer_that_is_off_is_told_once_a_run_and_changes_nothing_else() {
    for (pace_for, slots) in WAYS {
        let mut town = Town::new(1, pace_for, &[2, 2]);
        town.enrol(OrganizerId(1));
        let mut state = town.phone();
        town.publish(5);
        let since_ms = Some(town.world.now_ms());
        (0..200).for_each(|_| town.publish_without(|id, _| id.0 == 1));
        assert_eq!(told(town.read(&mut state, slots)), [(1, since_ms, false)]);
        let shown = status(&town, &state);
        assert!(
            shown
                .organizers
                .iter()
                .map(|it| it.off_since_ms)
                .eq([None, since_ms])
        );
        assert!(shown.is_healthy() && state.go_back(at(0)).is_none());

        // Without the other organizer, no alert can reach her.
        for blocked in [true, false] {
            (state.member.set_blocked(OrganizerId(0), None, blocked)).unwrap();
            assert_eq!(status(&town, &state).is_healthy(), !blocked);
        }

        state.set_watched(OrganizerId(1), true).unwrap();
        let shown = status(&town, &state);
        assert!(!shown.is_healthy() && !shown.cut_off);
        state.end_run();
        let mut state = Rows::of(&state, 0).state().unwrap();
        state.begin_run(Reads::Stream, at(town.world.now_ms()));
        town.publish_without(|id, _| id.0 == 1);
        town.publish(2);
        assert_eq!(
            told(town.read(&mut state, slots)),
            [(1, since_ms, true), (1, None, true)]
        );
        assert!(status(&town, &state).is_healthy());
    }
}

#[test]
fn lost_offers_a_stall_and_a_new_leader_raise_no_alarm() {
    for (pace_for, slots) in WAYS {
        let mut town = Town::new(1, pace_for, &[2, 2]);
        for _ in 0..6 {
            (0..20).for_each(|_| town.publish_without(|_, _| true));
            town.world.round.0 += 3600;
            (0..20).for_each(|_| town.publish_without(|_, _| true));
            town.publish(1);
        }
        assert!(town.read(&mut town.phone(), slots).is_empty());
    }
}

#[test]
fn nor_does_the_thinnest_link_of_a_large_organizer() {
    let mut town = Town::new(1, PaceFor::Light, &[60]);
    for page in 0..500 {
        town.publish_without(|_, channel| page % 240 != 4 * channel);
    }
    assert!(town.read(&mut town.phone(), Some(&[0])).is_empty());
}

#[test]
fn nor_do_two_lost_turns_in_a_long_cycle() {
    let mut town = Town::new(1, PaceFor::Whole, &[1, 200, 200, 200, 200]);
    (0..420).for_each(|_| town.publish_without(|id, _| id.0 == 0));
    assert!(town.read(&mut town.phone(), None).is_empty());
}
