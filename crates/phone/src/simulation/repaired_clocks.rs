//! A repair that voids pages from a time that had not come.

use std::time::Duration;

use lantern_notification::{Content, Era, RATCHET_MS};
use lantern_protocol::{PageNumber, RecordFormat, Repair, Round};

use super::interrupted::pages;
use super::world::{BEGINS_MS, ORDINARY, SHARD, World};
use super::{Trial, at};
use crate::keeper::{EnrolmentState, OrganizerState, State, Status};
use crate::report::Report;
use crate::store::Store;
use crate::{AlertId, Event, Kind, Light, Reads};

/// In pages, which are a minute apart.
pub(super) const DAY: u64 = 24 * 60;

pub(super) fn world() -> World {
    world_in(RecordFormat::Revised)
}

pub(super) fn world_in(format: RecordFormat) -> World {
    let mut world = World::new(1, |settings| {
        settings.round_ms = 60_000;
        settings.set_columns(format, 204);
    });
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

pub(super) fn restarted(mut state: State) -> State {
    state.end_run();
    let folder = tempfile::tempdir().unwrap();
    Store::create(folder.path(), &state).unwrap();
    Store::open(folder.path()).unwrap().1
}

/// The relays' clocks and the phone's are so many rounds ahead for so many pages, and the repair comes so
/// many rounds after the last true one. Returns the repaired log and the phone, once an alert has been sent there.
fn after_false_pages(
    format: RecordFormat,
    (ahead, count, repaired_after): (u64, u64, u64),
) -> (World, State) {
    let events = &mut Vec::new();
    let (mut void, mut repaired) = (world_in(format), world_in(format));
    let mut state = Trial::new(&void, 0).state;
    (state.apply(pages(&void, 0..5), at(void.now_ms()), events)).unwrap();
    void.round.0 += ahead;
    void.publish(count as _);
    let (mut state, report) = (restarted(state), pages(&void, 5..5 + count as usize));
    state.apply(report, at(void.now_ms()), events).unwrap();

    repair(&mut repaired, repaired_after);
    send_under_latest(&mut repaired, &mut state, events);
    assert_eq!(state.next_page(), Some(PageNumber(7)));
    (repaired, restarted(state))
}

fn send_under_latest(world: &mut World, state: &mut State, events: &mut Vec<Event>) {
    let first = world.pages.len();
    world.send(ORDINARY);
    world.publish(2);
    let directory = Report::Directory(world.directories.latest().clone());
    for report in [directory, pages(world, first..first + 2)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
}

#[test]
fn a_phone_gets_alerts_after_clocks_were_ahead_by_however_much_and_for_however_long() {
    for ahead in [10, DAY, 3 * DAY, 20_000 * DAY] {
        for count in [1, DAY + 1] {
            let (world, state) = after_false_pages(RecordFormat::Revised, (ahead, count, 0));
            let status = state.status(at(world.now_ms()));
            assert_eq!(status.alerts, 1, "{ahead}");
            assert!(status.is_healthy(), "{ahead}: {status:?}");
        }
    }
}

/// There a repair begins no era, and an agent of release 0.5.0 goes on with the same keys.
#[test]
fn so_does_one_whose_federation_still_has_an_old_format() {
    for ahead in [10, DAY, 3 * DAY, 20_000 * DAY] {
        for count in [1, 2 * DAY] {
            let (world, state) = after_false_pages(RecordFormat::Bundled, (ahead, count, count));
            let status = state.status(at(world.now_ms()));
            assert_eq!(status.alerts, 1, "{ahead} {count}");
            assert!(status.is_healthy(), "{ahead}: {status:?}");
        }
    }
}

#[test]
fn in_an_old_format_a_first_page_from_the_future_erases_nothing() {
    let [mut void, mut repaired] = [(); 2].map(|()| world_in(RecordFormat::Bundled));
    let (mut state, events) = (Trial::new(&void, 0).state, &mut Vec::new());
    void.round.0 += 3 * DAY;
    void.publish(2);
    for report in [Report::Placed(PageNumber(5), u64::MAX), pages(&void, 5..7)] {
        state.apply(report, at(void.now_ms()), events).unwrap();
    }
    repair(&mut repaired, 2);
    send_under_latest(&mut repaired, &mut state, events);
    assert_eq!(state.inbox.iter().len(), 1);
}

#[test]
fn in_an_old_format_an_invitation_from_the_future_erases_no_other_ones_keys() {
    let [mut void, mut repaired] = [(); 2].map(|()| world_in(RecordFormat::Bundled));
    let (mut state, events) = (Trial::new(&void, 0).state, &mut Vec::new());
    let true_member = state.member.clone();
    void.round.0 += 3 * DAY;
    void.publish(4);
    (state.member).forget_before(Era::EARLY, void.now_ms());
    for report in [Report::Placed(PageNumber(5), u64::MAX), pages(&void, 5..7)] {
        state.apply(report, at(void.now_ms()), events).unwrap();
    }
    state.member = true_member;
    (state.apply(pages(&void, 7..9), at(void.now_ms()), events)).unwrap();
    repair(&mut repaired, 4);
    send_under_latest(&mut repaired, &mut state, events);
    assert_eq!(state.inbox.iter().len(), 1);
}

#[test]
fn in_an_old_format_keys_are_erased_late_by_an_outage_and_on_time_again_after_the_upgrade() {
    let mut world = world_in(RecordFormat::Bundled);
    let mut state = Trial::new(&world, 0).state;
    let mut days_kept_after = |world: &mut World, count: u64| {
        world.publish(count as _);
        let next = state.next_page().map_or(0, |it| it.0 as usize);
        let directory = Report::Directory(world.directories.latest().clone());
        for report in [directory, pages(world, next..world.pages.len())] {
            (state.apply(report, at(world.now_ms()), &mut Vec::new())).unwrap();
        }
        (world.now_ms() - state.member.first_day_ms().unwrap()) / RATCHET_MS
    };
    // This phone's first page was not of its keys' first day, which counts as an outage.
    let late = days_kept_after(&mut world, 3 * DAY);
    assert!(late <= 2);
    assert_eq!(days_kept_after(&mut world, DAY), late);
    world.round.0 += 2 * DAY;
    assert_eq!(days_kept_after(&mut world, DAY), late + 2);
    world.amend(|it| it.settings.record_format = RecordFormat::Revised);
    assert_eq!(days_kept_after(&mut world, 1), 0);
}

/// As release 0.5.0 left it, once clocks had been so many days ahead for over a day.
pub(super) fn having_erased_too_soon(world: &World, days: u64) -> State {
    let mut state = Trial::new(world, 0).state;
    let report = pages(world, 0..5);
    (state.apply(report, at(world.now_ms()), &mut Vec::new())).unwrap();
    state.erase_keys_before(Era::EARLY, world.now_ms() + days * RATCHET_MS);
    restarted(state)
}

#[test]
fn a_phone_that_erased_todays_key_in_an_old_format_says_so_unless_the_upgrade_has_mended_it() {
    for (days, is_mended) in [(3, true), (400, false)] {
        let events = &mut Vec::new();
        let mut world = world_in(RecordFormat::Bundled);
        let mut state = having_erased_too_soon(&world, days);
        repair(&mut world, 0);
        state.begin_run(Reads::Stream, at(world.now_ms()));
        send_under_latest(&mut world, &mut state, events);
        events.retain(|it| matches!(it, Event::Unreadable { .. }));
        assert_eq!(events.len(), 1);
        let status = state.status(at(world.now_ms()));
        assert!(status.organizers[0].state == OrganizerState::Unreadable && !status.is_healthy());

        world.amend(|it| it.settings.record_format = RecordFormat::Revised);
        send_under_latest(&mut world, &mut state, events);
        let status = restarted(state).status(at(world.now_ms()));
        assert_eq!(
            (status.alerts == 1, status.is_healthy()),
            (is_mended, is_mended)
        );
    }
}

/// A limit that the threat model states: after a week, nobody can tell her again that she was removed.
#[test]
fn after_saved_pages_are_made_void_an_enrolment_is_unconfirmed_until_something_new_comes() {
    let (mut world, events) = (world(), &mut Vec::new());
    let mut state = Trial::new(&world, 0).state;
    world.send(ORDINARY);
    world.publish(2);
    let repair = Repair {
        shard: SHARD,
        page: PageNumber(7),
        last_round: Some(Round(world.round.0 - 1)),
        heads: vec![world.pages[6].head],
    };
    world.round.0 += 8 * DAY;
    world.amend(|it| (it.repairs, it.voids_pages) = (vec![repair], vec![SHARD]));
    world.publish(2);
    // An alert from before the repair confirms nothing, whenever it is read.
    for report in [
        Report::Directory(world.directories.latest().clone()),
        pages(&world, 0..9),
    ] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    let mut state = restarted(state);
    let status = state.status(at(world.now_ms()));
    let standing = |it: &Status| (it.organizers[0].state, it.organizers[0].enrolments[0].state);
    assert_eq!(
        standing(&status),
        (OrganizerState::Unconfirmed, EnrolmentState::Unconfirmed)
    );
    assert!(status.alerts == 1 && !status.cut_off && !status.is_healthy());

    send_under_latest(&mut world, &mut state, events);
    let status = restarted(state).status(at(world.now_ms()));
    assert_eq!(
        standing(&status),
        (OrganizerState::Active, EnrolmentState::Enrolled)
    );
}

/// The void pages are seconds old, so her agent would tell her again of any removal on them.
#[test]
#[should_panic(expected = "open bug: unconfirmed-after-repair")]
fn a_repair_of_the_last_few_pages_leaves_an_enrolment_confirmed() {
    let (mut world, events) = (world(), &mut Vec::new());
    let mut state = Trial::new(&world, 0).state;
    world.send(ORDINARY);
    world.publish(2);
    let repair = Repair {
        shard: SHARD,
        page: PageNumber(7),
        last_round: Some(Round(world.round.0 - 1)),
        heads: vec![world.pages[6].head],
    };
    world.amend(|it| (it.repairs, it.voids_pages) = (vec![repair], vec![SHARD]));
    world.publish(2);
    let directory = Report::Directory(world.directories.latest().clone());
    for report in [directory, pages(&world, 0..9)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    let status = state.status(at(world.now_ms()));
    assert_eq!(status.alerts, 1);
    assert_ne!(
        status.organizers[0].enrolments[0].state,
        EnrolmentState::Unconfirmed,
        "open bug: unconfirmed-after-repair"
    );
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
    let light = Light::dozing(Duration::from_millis(2400));
    for reads in [Reads::Doze { every }, Reads::Light(light)] {
        let [mut void, mut repaired] = [(); 2].map(|()| {
            let mut world = World::read_by(reads, |settings| settings.round_ms = 2000);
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

#[test]
fn an_alert_that_false_clocks_dated_ahead_is_listed_below_those_sent_after_the_repair() {
    for was_away in [true, false] {
        let (mut void, mut repaired, events) = (world(), world(), &mut Vec::new());
        let mut state = Trial::new(&void, 0).state;
        let alert = |id, sent_ms| Content::new(AlertId(id), Kind::Safety, sent_ms, "Leave now");
        (state.apply(pages(&void, 0..5), at(void.now_ms()), events)).unwrap();
        void.round.0 += 3 * DAY;
        let during = alert(1, void.now_ms());
        void.send_content(during.clone());
        void.publish(2);
        if !was_away {
            (state.apply(pages(&void, 5..7), at(void.now_ms()), events)).unwrap();
        }

        repair(&mut repaired, 20);
        repaired.publish(1);
        repaired.send_content(alert(2, repaired.now_ms()));
        repaired.publish(2);
        repaired.send_content(during);
        repaired.publish(2);
        let directory = Report::Directory(repaired.directories.latest().clone());
        for report in [directory, pages(&repaired, 5..10)] {
            state.apply(report, at(repaired.now_ms()), events).unwrap();
        }
        let entries = restarted(state).entries(at(repaired.now_ms()));
        let listed = Vec::from_iter(entries.iter().map(|it| it.alert.id.0));
        assert_eq!(listed, [2, 1], "was away: {was_away}");
    }
}

#[test]
fn a_backlog_that_false_clocks_dated_ahead_does_not_make_a_new_alert_seem_expired() {
    let (mut world, events) = (world(), &mut Vec::new());
    let mut state = Trial::new(&world, 0).state;
    world.round.0 += 60;
    world.publish(2);
    world.round.0 -= 60;
    world.publish(1);
    world.send_content(Content {
        expires_ms: Some(world.now_ms() + 600_000),
        ..Content::new(AlertId(1), Kind::Safety, world.now_ms(), "Leave now")
    });
    world.publish(2);
    let preview = |numbers| match pages(&world, numbers) {
        Report::Pages(pages) => Report::Preview(pages),
        _ => unreachable!(),
    };
    for report in [preview(7..8), pages(&world, 0..7), preview(8..10)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    assert!(
        events
            .iter()
            .any(|it| matches!(it, Event::Shown(it) if !it.expired)),
        "{events:?}"
    );
}

#[test]
fn a_phone_hears_soon_of_a_repair_for_which_a_shortened_log_has_waited_long() {
    let [mut lost, mut repaired] = [(); 2].map(|()| World::read_by(Reads::Stream, |_| {}));
    lost.publish(200);
    repaired.publish(5);
    repair(&mut repaired, 400);
    repaired.send_content(Content::new(
        AlertId(1),
        Kind::Vote,
        repaired.now_ms(),
        "At six",
    ));
    repaired.publish(6);
    for seed in 0..4 {
        let mut trial = Trial::new(&lost, seed);
        trial.run(&lost, BEGINS_MS..lost.now_ms(), 0);
        trial.run(&repaired, lost.now_ms() + 2500..repaired.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [AlertId(1)], "{seed}");
    }
}
