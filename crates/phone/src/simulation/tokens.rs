//! The notices of release 0.5.0, which old pages still hold. They have a token and a stamp, and no serial.

use lantern_notification::Notice::{Removed, Replaced};
use lantern_notification::{Content, Notice};

use super::enrolments::enrolled_as;
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at};
use crate::keeper::State;
use crate::{AlertId, Event, Kind, OrganizerState, OrganizerStatus};

fn ended(notice: Notice, sent_ms: u64) -> Content {
    Content::notice(AlertId(sent_ms), notice, sent_ms, "")
}

/// A phone that has read each content under the enrolment with that number.
fn read(history: &[(usize, Content)]) -> Trial {
    let mut world = World::new(1, |_| {});
    let mut pairs = vec![world.pair.clone()];
    let count = history.iter().map(|(number, _)| *number).max().unwrap();
    pairs.resize_with(count, || world.enrol_again());
    for (number, content) in history {
        world.pair = pairs[number - 1].clone();
        world.send_content(content.clone());
        world.publish(1);
    }
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    trial
}

fn after(history: &[(usize, Content)]) -> State {
    read(history).state
}

fn organizer(state: &State) -> OrganizerStatus {
    state.status(at(BEGINS_MS)).organizers.remove(0)
}

#[test]
fn an_enrolment_that_a_restore_forgot_ends_with_her_next() {
    for end in [Removed, Replaced] {
        let mut history = [
            (1, enrolled_as(7, 1, "Ana")),
            (2, enrolled_as(7, 2, "Obi")),
            (2, ended(end, 3)),
        ];
        for _ in 0..history.len() {
            let mut state = after(&history);
            assert_eq!(organizer(&state).state, OrganizerState::Unenrolled);
            assert!(organizer(&state).superseded.is_empty());
            state.member.end(ORGANIZER, &[2]);
            assert_eq!(organizer(&state).state, OrganizerState::Unenrolled);
            history.rotate_left(1);
        }
    }
}

/// Her second enrolment has replaced the first, which then gets `content`.
fn back_at_the_first(content: Content) -> OrganizerStatus {
    organizer(&after(&[
        (1, enrolled_as(7, 1, "Ana")),
        (2, enrolled_as(7, 2, "Ana")),
        (1, ended(Replaced, 3)),
        (1, content),
    ]))
}

#[test]
fn the_removal_of_an_enrolment_that_a_restore_brought_back_ends_her_next() {
    assert_eq!(
        back_at_the_first(ended(Removed, 4)).state,
        OrganizerState::Unenrolled
    );
}

#[test]
fn a_new_name_for_an_enrolment_that_a_restore_brought_back_is_shown() {
    let status = back_at_the_first(enrolled_as(7, 4, "Obi"));
    assert_eq!(status.state, OrganizerState::Active);
    assert_eq!(status.enrolments[1].person.as_deref(), Some("Obi"));
}

#[test]
fn a_move_from_an_enrolment_that_a_restore_brought_back_ends_her_next() {
    let state = back_at_the_first(ended(Replaced, 4)).state;
    assert_eq!(state, OrganizerState::Unenrolled);
}

/// That release told former phones first, so an end was stamped no later than her next enrolment.
#[test]
fn an_end_that_is_read_late_leaves_her_next_enrolment_alone() {
    for (end, sent_ms) in [(Removed, 2), (Replaced, 2), (Removed, 3), (Replaced, 3)] {
        let status = organizer(&after(&[
            (1, enrolled_as(7, 1, "Ana")),
            (2, enrolled_as(7, 3, "Ana")),
            (1, ended(end, sent_ms)),
        ]));
        assert_eq!(
            (status.state, status.superseded),
            (OrganizerState::Active, vec![1])
        );
    }
}

#[test]
fn a_namesake_who_was_enrolled_beside_her_hides_no_warning() {
    for number in [1, 2] {
        let state = after(&[
            (1, enrolled_as(7, 1, "Ada")),
            (2, enrolled_as(8, 2, "Ada")),
            (number, ended(Removed, 3)),
        ]);
        assert!(organizer(&state).superseded.is_empty(), "{number}");
    }
}

/// That is what ends the standing `unreadable`.
#[test]
fn someone_who_is_still_enrolled_is_not_reached_through_a_namesake() {
    let member = after(&[(1, enrolled_as(7, 1, "Ada")), (2, enrolled_as(8, 2, "Ada"))]).member;
    assert!(
        member
            .reaching(&member.enrolments[0])
            .map(|it| it.number)
            .eq([1])
    );
}

#[test]
fn a_namesake_who_enrols_after_her_removal_hides_no_warning() {
    let state = after(&[
        (1, enrolled_as(7, 1, "Ada")),
        (1, ended(Removed, 2)),
        (2, enrolled_as(8, 3, "Ada")),
    ]);
    assert!(organizer(&state).superseded.is_empty());
}

#[test]
fn a_correction_for_someone_else_neither_marks_nor_deletes_her_alert() {
    let first = Content::new(AlertId(100), Kind::Vote, BEGINS_MS, "First");
    let second = Content {
        corrects: Some(first.id),
        ..Content::new(AlertId(101), Kind::Vote, BEGINS_MS + 1, "Second")
    };
    for (name, enrolled_ms, end, third_token) in [
        ("Bo", 2, Replaced, 7),
        ("Bo", 5, Replaced, 9),
        ("Bo", 5, Removed, 9),
        ("Ana", 5, Replaced, 7),
        ("Ana", 2, Removed, 9),
    ] {
        let mut state = after(&[
            (1, enrolled_as(7, 1, "Ana")),
            (2, enrolled_as(8, enrolled_ms, name)),
            (1, first.clone()),
            (1, ended(end, 3)),
            (3, enrolled_as(third_token, 4, "Ana")),
            (2, second.clone()),
        ]);
        let entries = state.entries(at(BEGINS_MS));
        assert!(
            entries.iter().map(|it| it.corrected_by).eq([None; 2]),
            "{name} {end:?}"
        );
        assert_eq!(state.delete(&[second.id]).unwrap(), 1);
    }
}

#[test]
fn notices_that_a_repair_sends_again_hide_no_warning() {
    let mut history = vec![
        (1, enrolled_as(7, 1, "Ada")),
        (2, enrolled_as(8, 2, "Ada")),
        (1, ended(Removed, 3)),
    ];
    assert!(organizer(&after(&history)).superseded.is_empty());
    history.extend([(1, ended(Removed, 4)), (2, enrolled_as(8, 4, "Ada"))]);
    let superseded = organizer(&after(&history)).superseded;
    assert!(superseded.is_empty());
}

/// As [`back_at_the_first`], on a phone that catches up and so reads the newest page first.
fn back_at_the_first_read_ahead(content: Content) -> OrganizerStatus {
    organizer(&after(&[
        (1, content),
        (1, enrolled_as(7, 1, "Ana")),
        (2, enrolled_as(7, 2, "Ana")),
        (1, ended(Replaced, 3)),
    ]))
}

#[test]
fn a_removal_after_a_restore_ends_her_next_enrolment_if_it_is_read_first() {
    assert_eq!(
        back_at_the_first_read_ahead(ended(Removed, 4)).state,
        OrganizerState::Unenrolled
    );
}

#[test]
fn a_new_name_after_a_restore_is_shown_if_it_is_read_first() {
    let status = back_at_the_first_read_ahead(enrolled_as(7, 4, "Obi"));
    let name = status.enrolments[1].person.as_deref();
    assert_eq!(name, Some("Obi"));
}

/// A restore forgot that she was cut off, and she enrolled again.
#[test]
fn two_ends_of_one_enrolment_are_no_news_when_they_are_read_again() {
    let ends = [(1, ended(Removed, 2)), (1, ended(Replaced, 3))];
    let announced = |history: &[(usize, Content)]| {
        let events = read(history).events.into_iter();
        (events.filter(|(_, it)| matches!(it, Event::Enrolment { .. }))).count()
    };
    let mut history = vec![(1, enrolled_as(7, 1, "Ana"))];
    history.extend(ends.clone());
    history.push((2, enrolled_as(7, 3, "Ana")));
    assert_eq!(announced(&history), 4);
    history.extend(ends);
    assert_eq!(announced(&history), 4);
}

#[test]
fn an_alert_that_a_repair_sends_to_her_next_enrolment_is_shown_once() {
    let alert = Content::new(AlertId(100), Kind::Vote, BEGINS_MS, "First");
    let shown = |second_token: u64| {
        let trial = read(&[
            (1, enrolled_as(7, 1, "Ana")),
            (1, alert.clone()),
            (1, ended(Replaced, 2)),
            (2, enrolled_as(second_token, 3, "Ana")),
            (2, alert.clone()),
        ]);
        trial.shown_ids().len()
    };
    assert_eq!(shown(8), 2, "a namesake gets her own copy");
    assert_eq!(shown(7), 1);
}
