//! Replicas that are out of connections.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;
use crate::report::Report;
use crate::simulation::at;
use crate::simulation::fronts::callers::Showing;
use crate::simulation::fronts::doors::Doors;

const PHONES: usize = 240;
/// A relay needs 4 s to shake hands once with each of its phones, as in a city.
const HANDSHAKE_MS: u64 = 100;
/// A city's relay has so many times the room that its own phones need, in percent.
const CONNECTIONS: usize = PHONES / 6 * 240 / 100;
const SUBSCRIPTIONS: usize = PHONES / 6 * 180 / 100;
const CURRENT_MS: u64 = 15_000;
const DOWN_MS: Range<u64> = BEGINS_MS + 30_000..BEGINS_MS + 40_000;

const FULL_MS: Range<u64> = BEGINS_MS + 20_000..BEGINS_MS + 200_000;

fn with_full_replicas(world: &World, seed: u64, count: usize) -> Trial {
    let (front, _) = first_team(world, seed);
    let others = (0..6).map(RelayId).filter(|it| *it != front);
    let mut trial = Trial::new(world, seed);
    for relay in [front].into_iter().chain(others).take(count) {
        trial.suffer(relay, Fault::Full, FULL_MS);
    }
    trial.run_through(world);
    trial.assert_has_all_once(world);
    trial
}

fn play_crowd(new: fn(&World, u64) -> Trial, down: u16, fault: Fault) -> [usize; 3] {
    play_crowd_at(HANDSHAKE_MS, CURRENT_MS, new, (down, fault)).unwrap()
}

/// All phones start together, and the first `down` relays have the fault. From `current_ms` after that
/// has ended, every phone must have every page in time. Returns the handshakes, the dials and the
/// connections since it began.
fn play_crowd_at(
    handshake_ms: u64,
    current_ms: u64,
    new: fn(&World, u64) -> Trial,
    (down, fault): (u16, Fault),
) -> Result<[usize; 3], String> {
    let world = with_pages(1, 20);
    let mut trial = new(&world, 0);
    (0..down).for_each(|id| trial.suffer(RelayId(id), fault, DOWN_MS));
    trial.link.doors = Some(Doors::new(CONNECTIONS, handshake_ms));
    let wires = Rc::new(RefCell::new(trial.wires(&world, world.now_ms())));
    wires.borrow_mut().fronts.most_subscriptions = Some(SUBSCRIPTIONS);
    let mut phones = Vec::from_iter((0..PHONES as u64).map(|seed| {
        let mut trial = new(&world, seed);
        let start = trial.state.begin_run(trial.reads, at(BEGINS_MS));
        (trial.reader(start, &wires, BEGINS_MS), 0)
    }));
    let back_ms = if down > 0 { DOWN_MS.end } else { BEGINS_MS };
    for now_ms in (BEGINS_MS..world.now_ms()).step_by(HANDSHAKE_MS as usize) {
        wires.borrow_mut().now_ms = now_ms;
        if down > 0 && now_ms == DOWN_MS.start {
            let link = &mut wires.borrow_mut().link;
            let doors = link.doors.as_mut().unwrap();
            (doors.handshakes, doors.dials) = Default::default();
        }
        for (reader, next) in &mut phones {
            for report in reader.step(now_ms).0 {
                if let Report::Pages(pages) = report {
                    *next += pages.len();
                }
            }
        }
        let due = world
            .pages
            .partition_point(|it| it.saved_ms + 1000 <= now_ms);
        let behind = phones.iter().filter(|it| it.1 < due).count();
        if behind > 0 && now_ms >= back_ms + current_ms {
            return Err(format!(
                "{behind} phones are behind after {} ms",
                now_ms - back_ms
            ));
        }
    }
    let link = &wires.borrow().link;
    let dials = link.dials.iter().filter(|it| it.0 >= DOWN_MS.start);
    let doors = link.doors.as_ref().unwrap();
    Ok([doors.handshakes, dials.count(), doors.dials.len()])
}

#[test]
pub fn a_crowd_is_current_within_15_s_of_all_relays_restarting() {
    let [handshakes, ..] = play_crowd(Trial::with_trusted_clock, 6, Fault::Dead);
    assert!(handshakes <= 2 * PHONES, "{handshakes}");
}

#[test]
fn so_it_is_when_a_majority_returns() {
    play_crowd(Trial::with_trusted_clock, 3, Fault::Dead);
}

#[test]
fn so_it_is_after_all_relays_were_paused() {
    play_crowd(Trial::with_trusted_clock, 6, Fault::Paused);
}

#[test]
fn so_is_a_crowd_that_starts_together_and_must_ask_the_time() {
    play_crowd(Trial::new, 0, Fault::Dead);
}

/// Each relay needs 24 s to take its phones back, as six do that share a core with 18,000.
fn restart_starved_relays(current_ms: u64) -> Result<[usize; 3], String> {
    play_crowd_at(
        6 * HANDSHAKE_MS,
        current_ms,
        Trial::with_trusted_clock,
        (6, Fault::Dead),
    )
}

#[test]
fn a_crowd_adds_little_to_the_work_of_relays_that_are_short_of_processor_time() {
    let [handshakes, _, connections] = restart_starved_relays(30_000).unwrap();
    assert!(connections <= PHONES * 3 / 2, "{connections}");
    assert!(handshakes <= PHONES * 5 / 4, "{handshakes}");
}

#[test]
#[should_panic(expected = "open bug: restart-storm")]
pub fn it_is_current_within_15_s_of_their_restart_too() {
    restart_starved_relays(CURRENT_MS).expect("open bug: restart-storm");
}

#[test]
fn relays_that_fall_behind_together_are_not_dialled_past_their_room() {
    let [_, dials, _] = play_crowd(Trial::with_trusted_clock, 6, Fault::OutOfTouch);
    assert!(PHONES + dials <= 6 * CONNECTIONS, "{dials} dials");
}

#[test]
fn dials_that_hung_machines_took_do_not_keep_a_phone_from_them_once_they_are_back() {
    let world = with_pages(1, 20);
    for seed in 0..16 {
        let (mut trial, dead_ms) = (Trial::with_trusted_clock(&world, seed), BEGINS_MS + 10_000);
        let back_ms = dead_ms + 10_000 + 2500 * seed;
        for relay in (0..6).map(RelayId) {
            trial.suffer(relay, Fault::Dead, dead_ms..dead_ms + 100);
            trial.suffer(relay, Fault::Frozen, dead_ms + 100..back_ms);
        }
        trial.run_to_the_last_page(&world);
        let wait_ms = trial.longest_wait_ms(&world, back_ms..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

#[test]
fn a_phone_that_all_replicas_turn_away_dials_seldom() {
    let world = with_pages(1, 80);
    for seed in 0..20 {
        let trial = with_full_replicas(&world, seed, 6);
        let dials = trial.link.dials.iter().filter(|it| FULL_MS.contains(&it.0));
        let dials = dials.count();
        assert!(dials <= 45, "{dials} dials");
    }
}

#[test]
pub fn two_replicas_that_say_they_are_full_cannot_make_a_phone_wait() {
    let world = with_pages(1, 60);
    for seed in 0..20 {
        let wait_ms = with_full_replicas(&world, seed, 2).longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

/// The first two that she tries stay full to the end, and the others until `others_ms`.
fn longest_wait_beside_two_liars(seed: u64, others_ms: u64, forges_notices: bool) -> u64 {
    let world = with_pages(1, 30);
    let (mut trial, (front, _)) = (Trial::new(&world, seed), first_team(&world, seed));
    let others = (0..6).map(RelayId).filter(|it| *it != front);
    for (nth, relay) in [front].into_iter().chain(others).enumerate() {
        let end_ms = if nth < 2 { u64::MAX } else { others_ms };
        trial.suffer(relay, Fault::Full, FULL_MS.start..end_ms);
    }
    trial.link.forges_notices = forges_notices;
    trial.run_through(&world);
    trial.assert_has_all_once(&world);
    let waits = world.pages.iter().zip(trial.read_ms.values());
    (waits.map(|(page, read_ms)| read_ms.saturating_sub(page.saved_ms.max(others_ms))))
        .fold(0, u64::max)
}

#[test]
fn nor_can_they_by_saying_that_the_others_are_crowded_too() {
    for seed in 0..12 {
        let wait_ms = longest_wait_beside_two_liars(seed, FULL_MS.start, true);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

#[test]
fn nor_by_staying_full_after_a_crowd_has_left_the_others() {
    for seed in 0..12 {
        let wait_ms =
            longest_wait_beside_two_liars(seed, FULL_MS.start + 30_000 + 700 * seed, false);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

/// From that time on, the liar takes her dials and only shows her the word of a crowd. The others would let her in at once.
fn beside_a_crowds_word(world: &World, seed: u64, liar: RelayId, from_ms: u64) -> Trial {
    let mut trial = Trial::new(world, seed);
    trial.suffer(liar, Fault::Frozen, from_ms..u64::MAX);
    let mut showing = Showing::default();
    showing.least_waits_ms[usize::from(liar.0)] = u32::MAX;
    trial.link.shows_crowd.insert(liar, showing);
    trial
}

#[test]
pub fn one_liars_word_of_a_crowd_does_not_let_another_withhold_pages_for_ever() {
    // A minute for which her front is excused, and one between two dials.
    const MOST_MS: u64 = 2 * 60_000 + PROMISED_MS;
    let world = with_pages(1, 50);
    for seed in 0..2 {
        let (front, _) = first_team(&world, seed);
        let liars = (0..6).map(RelayId).filter(|it| *it != front);
        for (liar, both_show) in liars.flat_map(|it| [(it, false), (it, true)]) {
            let mut trial = beside_a_crowds_word(&world, seed, liar, FULL_MS.start);
            (trial.link.shows_crowd).extend(both_show.then_some((front, Showing::default())));
            trial.suffer(front, Fault::WithholdsNewPages, FULL_MS.start..u64::MAX);
            trial.run_through(&world);
            let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
            assert!(wait_ms <= MOST_MS, "{wait_ms} ms: seed {seed}, {liar:?}");
            trial.assert_has_all_once(&world);
        }
    }
}

#[test]
pub fn a_liar_that_shows_the_true_word_of_a_crowd_cannot_make_a_phone_wait() {
    let world = with_pages(1, 30);
    for seed in 0..6 {
        let mut trial = beside_a_crowds_word(&world, seed, first_team(&world, seed).0, BEGINS_MS);
        trial.run_through(&world);
        trial.assert_has_all_once(&world);
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

#[test]
pub fn nor_can_one_that_then_hangs_up_or_withholds_her_pages() {
    let world = with_pages(1, 30);
    for seed in 0..3 {
        for fault in [Fault::Full, Fault::WithholdsNewPages] {
            let (mut trial, (liar, _)) = (Trial::new(&world, seed), first_team(&world, seed));
            trial.suffer(liar, fault, BEGINS_MS..u64::MAX);
            trial.link.shows_crowd.insert(liar, Showing::default());
            trial.run_through(&world);
            trial.assert_has_all_once(&world);
            let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
            assert!(
                wait_ms <= PROMISED_MS,
                "{wait_ms} ms: seed {seed}, {fault:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "open bug: liar-beside-a-long-queue")]
fn nor_can_one_add_to_a_long_wait_at_the_others() {
    const QUEUE_MS: u64 = 10_000;
    let world = with_pages(1, 30);
    let liar = first_team(&world, 0).0;
    let mut trial = beside_a_crowds_word(&world, 0, liar, BEGINS_MS);
    for relay in (0..6).map(RelayId).filter(|it| *it != liar) {
        trial.suffer(relay, Fault::Frozen, BEGINS_MS..BEGINS_MS + QUEUE_MS);
        trial.link.shows_crowd.insert(relay, Showing::default());
    }
    trial.run_through(&world);
    trial.assert_has_all_once(&world);
    let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
    assert!(
        wait_ms <= QUEUE_MS + PROMISED_MS,
        "open bug: liar-beside-a-long-queue: {wait_ms} ms"
    );
}

/// Every replica keeps her waiting for 55 s. Returns when she dialled, and how many places she had in the end.
fn wait_in_a_crowd(showing: Showing) -> (Vec<u64>, usize) {
    let world = with_pages(1, 20);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    for relay in (0..6).map(RelayId) {
        trial.suffer(relay, Fault::Frozen, BEGINS_MS..u64::MAX);
        trial.link.shows_crowd.insert(relay, showing);
    }
    let wires = Rc::new(RefCell::new(trial.wires(&world, world.now_ms())));
    let start = trial.state.begin_run(trial.reads, at(BEGINS_MS));
    let mut reader = trial.reader(start, &wires, BEGINS_MS);
    for now_ms in (BEGINS_MS..BEGINS_MS + 55_000).step_by(100) {
        wires.borrow_mut().now_ms = now_ms;
        reader.step(now_ms);
    }
    let link = &wires.borrow().link;
    let dials = Vec::from_iter(link.dials.iter().map(|it| it.0 - BEGINS_MS));
    let places = dials.len() - link.hang_ups;
    (dials, places)
}

#[test]
fn in_a_crowd_she_asks_one_other_replica_and_keeps_that_place_only_if_it_is_near() {
    for (is_near, places) in [(false, 1), (true, 2)] {
        let showing = Showing {
            is_near,
            ..Showing::default()
        };
        assert_eq!(wait_in_a_crowd(showing), (vec![0, 3200], places));
    }
}

#[test]
fn she_asks_no_other_for_as_long_as_a_majority_would_keep_anybody_waiting() {
    let showing = Showing {
        least_waits_ms: [30_000; 6],
        is_near: false,
    };
    assert_eq!(wait_in_a_crowd(showing), (vec![0, 30_000], 1));
}

#[test]
fn a_phone_that_all_replicas_turned_away_is_in_time_once_they_have_room() {
    let world = with_pages(1, 60);
    for seed in 0..20 {
        let trial = with_full_replicas(&world, seed, 6);
        for (page, read_ms) in world.pages.iter().zip(trial.read_ms.values()) {
            assert!(
                *read_ms <= page.saved_ms.max(FULL_MS.end) + PROMISED_MS,
                "{seed}"
            );
        }
    }
}

#[test]
pub fn she_says_that_she_is_cut_off_until_they_have_room() {
    let world = with_pages(1, 60);
    let trial = with_full_replicas(&world, 0, 6);
    let [
        (_, Event::Current),
        (cut_ms, Event::CutOff),
        (back_ms, Event::Current),
        ..,
    ] = trial.verdicts[..]
    else {
        panic!("{:?}", trial.verdicts);
    };
    assert!((FULL_MS.start..FULL_MS.start + 2 * PROMISED_MS).contains(&cut_ms));
    assert!((FULL_MS.end..FULL_MS.end + PROMISED_MS).contains(&back_ms));
}

#[test]
fn a_phone_that_comes_online_waits_3_s_in_one_queue() {
    let world = with_pages(1, 10);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    (0..6).for_each(|id| trial.suffer(RelayId(id), Fault::Frozen, BEGINS_MS..u64::MAX));
    trial.run(&world, BEGINS_MS..BEGINS_MS + 3000, 0);
    assert_eq!(trial.link.dials.len(), 1);
}

#[test]
fn a_phone_that_has_a_place_in_a_queue_seldom_dials_the_replicas_that_are_full() {
    let world = with_pages(1, 10);
    for seed in 0..8 {
        let (mut trial, (front, _)) = (
            Trial::with_trusted_clock(&world, seed),
            first_team(&world, seed),
        );
        for relay in (0..6).map(RelayId) {
            let fault = if relay == front {
                Fault::Frozen
            } else {
                Fault::Full
            };
            trial.suffer(relay, fault, BEGINS_MS..u64::MAX);
        }
        trial.run(&world, BEGINS_MS..BEGINS_MS + 25_000, 0);
        let later = trial
            .link
            .dials
            .iter()
            .filter(|it| it.0 >= BEGINS_MS + 5000);
        assert!(later.count() <= 4, "{:?}", trial.link.dials);
    }
}
