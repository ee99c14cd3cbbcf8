//! A repair that voids pages from a time that had not come.

use std::time::Duration;

use lantern_notification::{Content, RATCHET_MS};
use lantern_protocol::{PageNumber, Repair, Round};

use super::interrupted::pages;
use super::world::{BEGINS_MS, ORDINARY, ORGANIZER, SHARD, World};
use super::{Trial, at};
use crate::keeper::{OrganizerState, State, Status};
use crate::report::Report;
use crate::store::Store;
use crate::{AlertId, Event, Kind, Light, Reads};

/// In pages, which are a minute apart.
pub(super) const DAY: u64 = 24 * 60;

pub(super) fn world() -> World {
    let mut world = World::new(1, |settings| settings.round_ms = 60_000);
    world.publish(5);
    world
}

/// Goes on from page 5, so many rounds later.
pub(super) fn repair(world: &mut World, rounds: u64) {
    let repair = Repair {
        shard: SHARD,
        page: PageNumber(5),
        last_round: Some(Round(world.round.0 - 1)),
        heads: vec![world.pages[4].head],
    };
    world.round.0 += rounds;
    world.amend(|directory| directory.repairs.push(repair));
}

fn restarted(mut state: State) -> State {
    state.end_run();
    let folder = tempfile::tempdir().unwrap();
    Store::create(folder.path(), &state).unwrap();
    Store::open(folder.path()).unwrap().1
}

/// The relays' clocks and the phone's are three days ahead for so many pages. Returns
/// the status once the shard is repaired and an alert is sent.
fn status_after(false_pages: u64) -> Status {
    status_and_events_after(3 * DAY, false_pages, &mut Vec::new())
}

fn status_and_events_after(ahead: u64, false_pages: u64, events: &mut Vec<Event>) -> Status {
    let (mut void, mut repaired) = (world(), world());
    let mut state = Trial::new(&void, 0).state;
    (state.apply(pages(&void, 0..5), at(void.now_ms()), events)).unwrap();
    void.round.0 += ahead;
    void.publish(false_pages as _);
    let (mut state, report) = (restarted(state), pages(&void, 5..5 + false_pages as usize));
    state.apply(report, at(void.now_ms()), events).unwrap();

    repair(&mut repaired, 0);
    repaired.send(ORDINARY);
    repaired.publish(2);
    let directory = Report::Directory(repaired.directories.latest().clone());
    for report in [directory, pages(&repaired, 5..7)] {
        state.apply(report, at(repaired.now_ms()), events).unwrap();
    }
    assert_eq!(state.next_page(), Some(PageNumber(7)));
    restarted(state).status(at(repaired.now_ms()))
}

#[test]
fn a_phone_whose_clock_passed_midnight_early_with_the_relays_gets_alerts_after_the_repair() {
    for ahead in [10, DAY, 3 * DAY] {
        let status = status_and_events_after(ahead, 1, &mut Vec::new());
        assert_eq!(status.alerts, 1, "{ahead}");
        assert!(status.is_healthy(), "{ahead}: {status:?}");
    }
}

#[test]
fn a_phone_that_erased_todays_key_says_so() {
    let mut events = Vec::new();
    let status = status_and_events_after(3 * DAY, DAY + 1, &mut events);
    events.retain(|it| matches!(it, Event::Unreadable { .. }));
    assert_eq!(events.len(), 1);
    assert_eq!(status.organizers[0].state, OrganizerState::Unreadable);
    assert!(!status.is_healthy());
}

#[test]
#[should_panic(expected = "open bug: clocks-ahead-erase-keys")]
fn a_phone_gets_alerts_after_clocks_were_ahead_for_over_a_day() {
    let alerts = status_after(DAY + 1).alerts;
    assert_eq!(alerts, 1, "open bug: clocks-ahead-erase-keys");
}

#[test]
fn keys_are_erased_on_time_but_for_the_length_of_an_outage_in_the_last_day() {
    let mut world = world();
    let (mut state, events) = (Trial::new(&world, 0).state, &mut Vec::new());
    let mut days_kept = |world: &World, first: usize| {
        let report = pages(world, first..world.pages.len());
        state.apply(report, at(world.now_ms()), events).unwrap();
        (world.now_ms() - state.member.first_day_ms().unwrap()) / RATCHET_MS
    };
    world.publish(10);
    assert_eq!(days_kept(&world, 0), 0);
    world.round.0 += 3 * DAY;
    world.publish(1);
    assert_eq!(days_kept(&world, 15), 3);
    world.publish(DAY as _);
    assert_eq!(days_kept(&world, 16), 0);
}

#[test]
fn an_alert_after_an_unblocking_is_shown_although_pages_were_from_the_future() {
    for is_her_clock_ahead in [false, true] {
        let (mut void, mut repaired) = (world(), world());
        let (mut state, events) = (Trial::new(&void, 0).state, &mut Vec::new());
        state.set_blocked(ORGANIZER, true, at(BEGINS_MS)).unwrap();
        void.round.0 += 60;
        void.publish(1);
        let now = at([&repaired, &void][usize::from(is_her_clock_ahead)].now_ms());
        state.apply(pages(&void, 0..6), now, events).unwrap();
        state.set_blocked(ORGANIZER, false, now).unwrap();

        repair(&mut repaired, 0);
        repaired.send(ORDINARY);
        repaired.publish(2);
        let directory = Report::Directory(repaired.directories.latest().clone());
        for report in [directory, pages(&repaired, 5..7)] {
            state = restarted(state);
            state.apply(report, at(repaired.now_ms()), events).unwrap();
        }
        assert_eq!(state.inbox.iter().len(), 1);
    }
}

#[test]
fn the_relays_clocks_alone_delete_no_alert() {
    let mut world = world();
    let (mut state, events) = (Trial::new(&world, 0).state, &mut Vec::new());
    state.preferences.keep_ms = Some(2 * RATCHET_MS);
    world.send(ORDINARY);
    world.publish(2);
    let now = at(world.now_ms());
    world.round.0 += 3 * DAY;
    world.publish(1);
    state.apply(pages(&world, 0..8), now, events).unwrap();
    for (now, kept) in [(now, 1), (at(world.now_ms()), 0)] {
        state.delete_old_alerts(now);
        assert_eq!(state.inbox.iter().len(), kept);
    }
}

#[test]
fn an_alert_that_came_in_a_void_page_is_deleted_on_time() {
    let (mut void, mut repaired) = (world(), world());
    let (mut state, events) = (Trial::new(&void, 0).state, &mut Vec::new());
    state.preferences.keep_ms = Some(60_000);
    void.round.0 += 60;
    void.send(ORDINARY);
    void.publish(2);
    repair(&mut repaired, 0);
    let directory = Report::Directory(repaired.directories.latest().clone());
    for report in [pages(&void, 0..7), directory] {
        state.apply(report, at(repaired.now_ms()), events).unwrap();
    }
    assert_eq!(state.inbox.iter().len(), 1);
    repaired.publish(5);
    let now = at(repaired.now_ms());
    state.apply(pages(&repaired, 5..10), now, events).unwrap();
    state.delete_old_alerts(now);
    assert_eq!(state.inbox.iter().len(), 0);
}

#[test]
fn a_dozing_phone_drops_the_time_that_void_pages_told_it() {
    const HOUR_MS: u64 = 3_600_000;
    let every = Duration::from_secs(15);
    let light = Light {
        doze: true,
        ..Light::default()
    };
    for reads in [Reads::Doze { every }, Reads::Light(light)] {
        let [mut void, mut repaired] = [(); 2].map(|()| {
            let mut world = World::new(1, |settings| settings.round_ms = 2000);
            world.publish(5);
            world
        });
        void.round.0 += HOUR_MS / 2000;
        void.publish(20);
        (void.pages[5..].iter_mut()).for_each(|it| it.saved_ms -= HOUR_MS);
        repair(&mut repaired, 20);
        let sent_ms = repaired.now_ms();
        repaired.send_content(Content {
            expires_ms: Some(sent_ms + HOUR_MS / 2),
            ..Content::new(AlertId(1), Kind::Safety, sent_ms, "Leave now")
        });
        repaired.publish(60);

        let (mut trial, end_ms) = (Trial::new(&void, 0), repaired.now_ms());
        (trial.reads, trial.repaired) = (reads, Some((sent_ms, repaired)));
        trial.run(&void, BEGINS_MS..end_ms, 0);
        let expired = trial.events.iter().filter_map(|(_, event)| match event {
            Event::Shown(entry) => Some(entry.expired),
            _ => None,
        });
        assert_eq!(Vec::from_iter(expired), [false], "{reads:?}");
        let status = trial.state.status(at(end_ms));
        assert!(
            !status.cut_off && status.clock_ahead_ms.is_none(),
            "{status:?}"
        );
    }
}
