//! A block is a switch. What is read while it is on is kept apart, and no clock has a say.

use lantern_notification::{Content, Notice};

use super::faults::{Fault, FaultPeriod};
use super::people::{Household, alert, correction, said, same_as};
use super::world::{BEGINS_MS, ORGANIZER, SHARD, World};
use super::{Trial, at};
use crate::keeper::State;
use crate::rows::Rows;
use crate::rows::UNJUDGED;
use crate::{AlertId, Event, InboxEntry, Light, OrganizerState, Reads};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: u64 = 86_400_000;

fn enrolled() -> Household {
    let mut phone = Household::new();
    phone.join(Some(7), None).unwrap();
    phone.read(1, said(7, Notice::Enrolled, 1, "Ana"));
    phone
}

fn block(state: &mut State, blocked: bool) {
    state.member.set_blocked(ORGANIZER, None, blocked).unwrap();
}

fn restart(state: &mut State) {
    state.announcements.heard_all();
    *state = Rows::of(state, 0).state().unwrap();
}

/// The ids in the inbox and among the blocked alerts, oldest first.
fn folders(state: &State) -> [Vec<u64>; 2] {
    let ids = |all: Vec<InboxEntry>| Vec::from_iter(all.iter().rev().map(|it| it.alert.id.0));
    let [inbox, blocked] = [State::entries, State::blocked_entries].map(|it| ids(it(state, at(0))));
    let status = state.status(at(0));
    assert_eq!(
        [status.alerts, status.blocked_alerts],
        [inbox.len(), blocked.len()]
    );
    [inbox, blocked]
}

fn shown(events: Vec<Event>) -> Vec<u64> {
    let id = |event| match event {
        Event::Shown(entry) => entry.alert.id.0,
        other => panic!("{other:?}"),
    };
    events.into_iter().map(id).collect()
}

#[test]
fn what_is_read_during_a_block_is_kept_apart_whatever_the_clocks_say() {
    let light = Reads::Light(Light::default());
    for (reads, lag_ms) in [
        (Reads::Stream, None),
        (light, None),
        (Reads::Poll, Some(0)),
        (Reads::Poll, Some(40_000)),
    ] {
        let mut world = World::read_by(reads, |_| {});
        // The second is saved at the end of an outage over midnight.
        let stretches = [0, 900, 0].map(|lost_rounds| {
            world.round.0 += lost_rounds;
            let (from_ms, id) = (world.now_ms(), world.send(60));
            world.publish(60);
            (id.0, from_ms + 60_000..world.now_ms())
        });
        for ahead_ms in [0, 40_000, HOUR_MS, -HOUR_MS] {
            let mut trial = Trial::new(&world, 0);
            (trial.reads, trial.phone_ahead_ms) = (reads, ahead_ms);
            trial.link.cache = lag_ms.map(|_| world.local.directory.replicas(SHARD)[0]);
            let late = |(relay, ms)| FaultPeriod {
                relay,
                during: 0..u64::MAX,
                fault: Fault::Late { ms },
            };
            trial.periods.extend(trial.link.cache.zip(lag_ms).map(late));
            for ((_, online), blocked) in stretches.iter().zip([false, true, false]) {
                block(&mut trial.state, blocked);
                restart(&mut trial.state);
                trial.run(&world, online.clone(), 0);
                trial.state.end_run();
            }
            let [before, during, after] = stretches.each_ref().map(|it| it.0);
            let case = format!("{reads:?} {lag_ms:?} {ahead_ms}");
            let expected = [vec![before, after], vec![during]];
            assert_eq!(folders(&trial.state), expected, "{case}");
            assert_eq!(trial.shown_ids(), [before, after].map(AlertId), "{case}");
        }
    }
}

#[test]
fn a_blocked_alert_is_never_announced_and_stays_apart_when_it_is_read_again() {
    let mut phone = enrolled();
    let urgent = Content {
        urgent: true,
        ..alert(5, "Now")
    };
    for blocked in [true, false] {
        block(&mut phone.state, blocked);
        assert!(phone.read(1, urgent.clone()).is_empty());
        restart(&mut phone.state);
        assert_eq!(folders(&phone.state), [vec![], vec![5]]);
    }
}

#[test]
fn notices_and_corrections_of_what_she_was_shown_pass_a_block() {
    let mut phone = enrolled();
    phone.read(1, alert(5, "At six"));
    block(&mut phone.state, true);
    assert_eq!(shown(phone.read(1, correction(6, 5))), [6]);
    for unwanted in [alert(7, "Other"), correction(8, 7), correction(9, 1)] {
        assert!(phone.read(1, unwanted).is_empty());
    }
    assert_eq!(folders(&phone.state), [vec![5, 6], vec![7, 8, 9]]);
    assert_eq!(phone.read(1, said(7, Notice::Removed, 2, "")).len(), 1);
    block(&mut phone.state, false);
    assert_eq!(phone.status().state, OrganizerState::Unenrolled);
}

#[test]
fn a_blocked_correction_follows_its_original_into_the_inbox() {
    let mut phone = enrolled();
    block(&mut phone.state, true);
    phone.read(1, correction(6, 5));
    block(&mut phone.state, false);
    assert_eq!(shown(phone.read(1, alert(5, "At six"))), [5, 6]);
    assert_eq!(folders(&phone.state), [vec![5, 6], vec![]]);
}

#[test]
fn blocked_alerts_are_deleted_like_the_others() {
    let mut phone = enrolled();
    block(&mut phone.state, true);
    for id in [5, 6] {
        phone.read(1, alert(id, "Unwanted"));
    }
    assert_eq!(phone.state.delete(&[AlertId(5)]).unwrap(), 1);
    phone.read(1, alert(5, "Unwanted"));
    assert_eq!(folders(&phone.state), [vec![], vec![6]]);
    phone.state.preferences.keep_ms = Some(DAY_MS);
    phone.state.record.time = Some((BEGINS_MS, at(BEGINS_MS)));
    phone.state.delete_old_alerts(at(BEGINS_MS + 2 * DAY_MS));
    assert!(phone.state.inbox.iter().len() == 0 && phone.state.inbox.blocked.is_empty());
}

#[test]
fn her_block_does_not_hide_the_copy_of_one_who_joined_under_her_name() {
    let mut phone = enrolled();
    phone.join(Some(8), same_as(1)).unwrap();
    (phone.state.member.set_blocked(ORGANIZER, Some(1), true)).unwrap();
    assert!(phone.read(1, alert(5, "To all")).is_empty());
    assert_eq!(shown(phone.read(2, alert(5, "To all"))), [5]);
}

#[test]
fn alerts_that_release_0_7_had_yet_to_judge_count_as_just_read() {
    for (blocked, expected) in [(true, [vec![], vec![5]]), (false, [vec![5], vec![]])] {
        let mut phone = enrolled();
        block(&mut phone.state, blocked);
        let mut rows = Rows::of(&phone.state, 0);
        phone.read(1, alert(5, "Held"));
        // It could hold one alert twice, from two pages.
        for number in 0..2 {
            let held = &phone.state.inbox.iter().next().unwrap().0;
            rows.put((UNJUDGED, number), held);
        }
        let (mut state, mut events) = (rows.state().unwrap(), Vec::new());
        state.announce(at(BEGINS_MS), &mut events);
        assert_eq!(shown(events), expected[0]);
        restart(&mut state);
        assert_eq!(folders(&state), expected);
    }
}

#[test]
fn nor_does_his_copy_let_her_correction_pass() {
    let (first, second) = (alert(5, "At six"), correction(6, 5));
    let version = |it: &Content, nth| Content {
        id: AlertId(5).version(nth),
        corrects: it.corrects.map(|_| AlertId(5).version(0)),
        revision: Some(it.sent_ms),
        ..it.clone()
    };
    let (first, second) = (version(&first, 0), version(&second, 1));
    for order in [[&first, &second], [&second, &first]] {
        let mut phone = enrolled();
        phone.join(Some(8), same_as(1)).unwrap();
        (phone.state.member.set_blocked(ORGANIZER, Some(1), true)).unwrap();
        for content in order {
            (1..=2).for_each(|to| _ = phone.read(to, content.clone()));
        }
        let hers = phone.state.blocked_entries(at(0));
        let hers = Vec::from_iter(hers.iter().map(|it| it.alert.entry_id()));
        assert_eq!(phone.state.delete(&hers).unwrap(), 2);
        let his = phone.state.entries(at(0));
        assert!(his.iter().map(|it| it.alert.enrolment).eq([2, 2]));
    }
}
