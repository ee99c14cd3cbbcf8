//! What could make a subscriber late.

use super::*;
use crate::keeper::{Event, Record, State};
use crate::simulation::at;
use crate::simulation::pieces::run_stored;
use crate::simulation::storage::stored_phone;
use crate::store::Store;

/// For the last to come of so many pages, whichever replica has the fault, beside those that `also` have it.
fn longest_backlog_wait_ms(fault: Fault, also: &[RelayId], pages: usize) -> u64 {
    let mut world = with_pages(1, pages);
    let back_ms = world.now_ms();
    world.publish(10);
    let waits = (0..6).map(RelayId).map(|liar| {
        let mut trial = Trial::new(&world, 0);
        for relay in also.iter().chain([&liar]) {
            trial.suffer(*relay, fault, BEGINS_MS..u64::MAX);
        }
        trial.run(&world, back_ms..world.now_ms() + PROMISED_MS, 0);
        trial.assert_has_all_once(&world);
        trial
            .read_ms
            .range(..pages as u64)
            .map(|it| it.1 - back_ms)
            .max()
            .unwrap()
    });
    waits.max().unwrap()
}

#[test]
pub fn a_front_that_withholds_old_pages_does_not_make_them_late() {
    for pages in [20, 200] {
        let wait_ms = longest_backlog_wait_ms(Fault::WithholdsOldBacklog, &[], pages);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms");
    }
}

#[test]
fn nor_does_one_that_answers_just_in_time() {
    let wait_ms = longest_backlog_wait_ms(Fault::DelaysOldBacklog, &[], 2000);
    assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms");
}

#[test]
#[should_panic(expected = "open bug: two-dawdlers")]
fn nor_do_two_in_turn() {
    let (front, _) = first_team(&with_pages(1, 10), 0);
    let wait_ms = longest_backlog_wait_ms(Fault::WithholdsOldBacklog, &[front], 200);
    assert!(
        wait_ms <= PROMISED_MS,
        "open bug: two-dawdlers, {wait_ms} ms"
    );
}

#[test]
pub fn runs_that_are_too_short_for_the_recent_pages_still_reach_an_old_alert() {
    let mut world = with_pages(1, 400);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.link.bytes_per_s = Some(6000);
    for _ in 0..4 {
        let from_ms = world.now_ms();
        world.publish(10);
        trial.run(&world, from_ms..from_ms + 8000, 0);
    }
    assert!(
        trial
            .shown_ids()
            .iter()
            .any(|id| world.sent[id].page == Some(0))
    );
}

#[test]
pub fn a_running_phone_reads_on_while_she_joins_one_organizer_after_another() {
    const JOINS: u32 = 12;
    let longest_wait_ms = |apart_ms: u64| {
        let mut world = World::light(1, &[3; JOINS as usize + 1], |_| {});
        let (folder, mut trial) = (stored_phone(&world), Trial::new(&world, 0));
        trial.go_back_step_ms = Some(2000);
        for id in 1..=JOINS {
            let pair = world.pair_with(OrganizerId(id));
            let join = move |it: &mut State| it.member.add_contact(OrganizerId(id), pair);
            let at_ms = BEGINS_MS + 20_000 + u64::from(id) * apart_ms;
            trial.acts.push((at_ms, Box::new(join)));
        }
        publish(&mut world, 70);
        run_stored(&mut trial, &world, folder.path(), BEGINS_MS..world.now_ms());
        assert_eq!(trial.shown().len(), world.sent.len());
        let pages = world.pages.iter().step_by(10);
        let waits = trial.shown().into_iter().zip(pages);
        waits
            .map(|(shown, page)| shown.0 - page.saved_ms)
            .max()
            .unwrap()
    };
    for apart_ms in [20_000, 3000, 1000] {
        let wait_ms = longest_wait_ms(apart_ms);
        assert!(wait_ms <= PROMISED_MS, "{apart_ms} ms apart: {wait_ms} ms");
    }
}

#[test]
pub fn the_longest_text_and_a_burst_are_shown_in_time() {
    for texts in [&[4096][..], &[ORDINARY; 12]] {
        let mut world = following(1);
        world.publish(20);
        texts.iter().for_each(|bytes| _ = world.send(*bytes));
        world.publish(100);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        assert!(trial.longest_alert_wait_ms(&world) <= PROMISED_MS);
    }
}

#[test]
fn a_new_phone_whose_reader_is_replaced_at_once_misses_no_page() {
    let mut world = World::light(1, &[3; 2], |_| {});
    world.publish(10);
    let (born_ms, pair) = (world.now_ms(), world.pair_with(OrganizerId(1)));
    let (folder, mut trial) = (tempfile::tempdir().unwrap(), Trial::new(&world, 0));
    let record = Record::new(None, at(born_ms));
    let state = State::light_reader(world.directories.clone(), world.member.clone(), record);
    Store::create(folder.path(), &state).unwrap();
    let join = move |it: &mut State| it.member.add_contact(OrganizerId(1), pair);
    trial.acts.push((born_ms + 1, Box::new(join)));
    // As in a browser that is put aside just after she has joined.
    trial.go_back_step_ms = Some(born_ms + 60_000);
    publish(&mut world, 40);
    run_stored(&mut trial, &world, folder.path(), born_ms..world.now_ms());
    assert_eq!(trial.shown().len(), world.sent.len());
    // The first reader has no slot for the second organizer, so only pages in order count.
    let first = trial.events.iter().find_map(|(_, event)| match event {
        Event::Page(page) => Some(page.header().number.0),
        _ => None,
    });
    assert!(first.unwrap() <= 10, "{first:?}");
}

/// A majority is in reach, but one of it lacks the pages and is cut off from the rest.
pub const NO_TEAM: [Fault; 6] = {
    let cut = Fault::IsCutFrom(1 << 2);
    [Fault::Dead, Fault::Dead, Fault::OutOfTouch, cut, cut, cut]
};

/// Whether a phone that returns to twenty pages has their alerts in time, with these faults in relay 0 and on.
pub fn catches_up_in_time(replicas: u8, faults: &[Fault]) -> bool {
    let mut world = World::with_organizers(replicas.into(), &[3], 1, |settings| {
        crate::simulation::world::pace_for_light(settings);
        settings.replicas = replicas;
    });
    publish(&mut world, 20);
    let (mut trial, back_ms) = (Trial::new(&world, 0), world.now_ms());
    for (id, fault) in (0..).zip(faults) {
        trial.suffer(RelayId(id), *fault, BEGINS_MS..u64::MAX);
    }
    trial.run(&world, back_ms..back_ms + PROMISED_MS, 0);
    trial.shown().len() == world.sent.len()
}

#[test]
pub fn a_majority_in_reach_is_enough_though_one_of_them_lacks_the_page() {
    assert!(catches_up_in_time(6, &[Fault::Dead; 2]));
    let faults = [Fault::Dead, Fault::Dead, Fault::OutOfTouch];
    assert!(catches_up_in_time(6, &faults));
}

#[test]
pub fn a_backlog_does_not_wait_until_both_of_two_replicas_have_it() {
    assert!(catches_up_in_time(2, &[]));
    assert!(catches_up_in_time(2, &[Fault::ClaimsPruning]));
}

#[test]
pub fn a_majority_in_reach_is_enough_though_one_of_them_can_borrow_from_nobody() {
    assert!(catches_up_in_time(6, &NO_TEAM));
}

#[test]
pub fn any_survivor_is_enough_for_the_pages_that_it_has() {
    for (replicas, dead) in [(2, 1), (6, 3), (6, 5)] {
        for fault in [Fault::Dead, Fault::Paused] {
            assert!(
                catches_up_in_time(replicas, &vec![fault; dead]),
                "{dead} of {replicas}: {fault:?}"
            );
        }
    }
}

#[test]
pub fn a_new_phone_is_in_time_while_no_front_has_a_partner() {
    let mut world = following(1);
    world.publish(100);
    let created_ms = world.now_ms();
    publish(&mut world, 10);
    let from_ms = world.now_ms();
    for fault in [Fault::HasNoPartners, Fault::Dead] {
        let mut trial = Trial::new(&world, 0);
        let record = Record::new(None, at(created_ms));
        trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
        (0..6).for_each(|it| {
            trial.suffer(
                RelayId(it),
                if it < 3 { fault } else { Fault::HasNoPartners },
                0..u64::MAX,
            )
        });
        trial.run(&world, from_ms..from_ms + PROMISED_MS, 0);
        assert_eq!(trial.shown().len(), 1, "{fault:?}");
        assert!(trial.link.page_count < 30, "{}", trial.link.page_count);
    }
}

#[test]
fn so_it_is_if_the_other_two_are_silent_and_refuse_no_dial() {
    let faults = NO_TEAM.map(|it| if it == Fault::Dead { Fault::Frozen } else { it });
    assert!(catches_up_in_time(6, &faults));
}

#[test]
#[should_panic(expected = "open bug: old-disks-hide-holders")]
fn a_team_that_lacks_the_pages_does_not_hide_the_replica_that_has_them() {
    let (behind, holder) = (Fault::OutOfTouch, Fault::IsCutFrom(0b11));
    assert!(catches_up_in_time(3, &[behind, Fault::Dead, holder]));
    assert!(
        catches_up_in_time(3, &[behind, behind, holder]),
        "open bug: old-disks-hide-holders"
    );
}

/// Two runs with no team, of a phone whose spare data for the day is down to so many whole pages.
fn with_spare_pages(world: &World, pages: u64) -> Trial {
    let (mut trial, back_ms) = (Trial::new(world, 0), world.now_ms());
    for (id, fault) in (0..).zip(NO_TEAM) {
        trial.suffer(RelayId(id), fault, BEGINS_MS..u64::MAX);
    }
    let (in_force, consent) = (trial.state.directories.latest(), &mut trial.state.consent);
    let settings = &in_force.settings;
    let left = pages * lantern_protocol::CertifiedPage::wire_bytes(settings, settings.pace) as u64;
    let spent = consent.spare_bytes(&world.directories, in_force, back_ms) - left;
    consent.spent = consent.spent.and(spent, back_ms);
    for from_ms in [back_ms, back_ms + 2 * PROMISED_MS] {
        trial.run(world, from_ms..from_ms + PROMISED_MS, 0);
    }
    trial
}

#[test]
fn whole_pages_stop_at_the_data_that_she_agreed_to_however_many_runs_there_are() {
    let trial = with_spare_pages(&with_pages(1, 20), 5);
    let counts = trial
        .requests
        .iter()
        .filter_map(|it| it.path.split_once("&count="));
    assert_eq!(
        counts.map(|it| it.1.parse::<u64>().unwrap()).sum::<u64>(),
        5
    );
}

#[test]
fn pages_that_a_source_leaves_out_of_its_answer_take_none_of_that() {
    let world = with_pages(1, 60);
    for seed in seeds(4) {
        let (mut trial, back_ms) = (Trial::new(&world, seed), world.now_ms());
        for (id, fault) in (0..).zip(NO_TEAM) {
            trial.suffer(RelayId(id), fault, BEGINS_MS..u64::MAX);
        }
        let in_force = world.directories.latest();
        let before = trial
            .state
            .consent
            .spare_bytes(&world.directories, in_force, back_ms);
        trial.run(&world, back_ms..back_ms + PROMISED_MS, 0);
        trial.assert_has_all_once(&world);
        let spent = before
            - trial
                .state
                .consent
                .spare_bytes(&world.directories, in_force, back_ms);
        let settings = &in_force.settings;
        let each = lantern_protocol::CertifiedPage::wire_bytes(settings, settings.pace);
        assert_eq!(spent as usize, world.pages.len() * each, "{seed}");
    }
}

#[test]
#[should_panic(expected = "open bug: light-spare-data-runs-out")]
fn a_phone_whose_spare_data_is_used_is_in_time_with_no_team() {
    let world = with_pages(1, 20);
    let [plenty, none] = [100, 0].map(|pages| with_spare_pages(&world, pages).shown().len());
    assert_eq!(plenty, world.sent.len());
    assert_eq!(none, plenty, "open bug: light-spare-data-runs-out");
}

#[test]
#[should_panic(expected = "open bug: slow-shard-says-cut-off")]
fn a_phone_that_has_every_page_of_a_slow_shard_in_time_is_not_cut_off() {
    let mut world = with_pages(1, 10);
    // Each page waits for three syncs of 3 s.
    for _ in 0..5 {
        world.publish(1);
        world.pages.last_mut().unwrap().saved_ms += 9000;
        world.round.0 += 3;
    }
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run(
        &world,
        BEGINS_MS..world.pages.last().unwrap().saved_ms + 1000,
        0,
    );
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 1000);
    assert!(
        matches!(trial.verdicts[..], [(_, Event::Current)]),
        "open bug: slow-shard-says-cut-off"
    );
}
