//! Every relay that a phone knows is replaced, and none of their pages names the version that does it.

use std::time::Duration;

use lantern_protocol::{Identity, RelayId, Settings};

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, World, pace_for_light};
use crate::{AlertId, Light, Reads};

const RELAYS: u16 = 6;

fn with_old_relays(world: &World, seed: u64, fault: Fault, from_ms: u64) -> Trial {
    let mut trial = Trial::new(world, seed);
    trial.periods.extend((0..RELAYS).map(|id| FaultPeriod {
        relay: RelayId(id),
        during: from_ms..u64::MAX,
        fault,
    }));
    trial
}

/// With the time of the change, and an alert from after it.
fn replaced(adjust: impl FnOnce(&mut Settings)) -> (World, u64, AlertId) {
    let mut world = World::with_relays(RELAYS, 1, adjust);
    world.publish(10);
    let replaced_ms = world.pages[9].saved_ms + 1;
    for id in 0..RELAYS {
        let successor = Identity::generate(&mut world.rng);
        world.amend(|directory| {
            let mut relay = directory.relays.remove(0);
            (relay.id, relay.card) = (RelayId(id + RELAYS), successor.card());
            let place = directory.shards[0].iter_mut().filter(|it| it.0 == id);
            place.for_each(|it| *it = relay.id);
            directory.relays.push(relay);
        });
        world.local.relays.push(successor);
    }
    let alert = world.send(ORDINARY);
    world.publish(100);
    (world, replaced_ms, alert)
}

/// The seeds with which the one old relay that is left does not lead a phone to the alert in a minute.
fn dead_ends(reads: Reads, detour_ms: u64, proxy_ms: Option<u64>) -> Vec<u16> {
    let (world, replaced_ms, alert) = replaced(|settings| {
        settings.replicas = 3;
        if matches!(reads, Reads::Light(_)) {
            pace_for_light(settings);
        }
    });
    let is_dead_end = |seed: &u16| {
        let mut trial = with_old_relays(&world, (*seed).into(), Fault::Dead, replaced_ms);
        trial.periods[usize::from(seed % RELAYS)].fault = Fault::CatchesUp;
        trial.run(&world, BEGINS_MS..replaced_ms, 0);
        (trial.reads, trial.link.detour_ms, trial.link.proxy_ms) = (reads, detour_ms, proxy_ms);
        trial.run(&world, replaced_ms + 30_000..replaced_ms + 90_000, 0);
        trial.shown_ids() != [alert]
    };
    (0..4 * RELAYS).filter(is_dead_end).collect()
}

#[test]
fn so_slow_a_path_that_a_poll_never_seems_late_does_not_hide_the_successors() {
    for detour_ms in [0, 400, 600, 800, 1000] {
        let missed = dead_ends(Reads::Poll, detour_ms, Some(1500));
        assert!(missed.is_empty(), "{detour_ms} ms: {missed:?}");
    }
}

#[test]
fn a_subscriber_learns_of_the_successors_from_any_relay_in_a_minute() {
    let missed = dead_ends(Reads::Light(Light::default()), 0, None);
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn a_phone_learns_of_their_successors_from_relays_that_have_no_more_pages() {
    learns_of_successors(|_| {});
}

#[test]
fn so_does_a_subscriber() {
    learns_of_successors(pace_for_light);
}

fn learns_of_successors(adjust: fn(&mut Settings)) {
    let (world, replaced_ms, alert) = replaced(adjust);
    let every = Duration::from_secs(10);
    let ways = [Reads::Stream, Reads::Poll, Reads::Doze { every }];
    for (fault, within_ms) in [
        (Fault::OutOfTouch, 30_000),
        (Fault::CatchesUp, 30_000),
        (Fault::Stale, 90_000),
    ] {
        for (seed, reads) in (0..18).zip(ways.into_iter().cycle()) {
            let mut trial = with_old_relays(&world, seed, fault, replaced_ms);
            trial.reads = reads;
            let from_ms = [BEGINS_MS, replaced_ms + 60_000][seed as usize % 2];
            let until_ms = from_ms.max(replaced_ms) + within_ms;
            trial.run(&world, from_ms..until_ms, 0);
            assert_eq!(trial.shown_ids(), [alert], "{fault:?} {seed}");
            assert!(trial.seemed_current(until_ms), "{fault:?} {seed}");
        }
    }
}

#[test]
fn a_relay_that_answers_heads_and_refuses_pages_keeps_no_poll_from_the_others() {
    let mut world = World::with_relays(RELAYS, 1, |_| {});
    world.publish(10);
    let down_ms = world.now_ms();
    let alert = world.send(ORDINARY);
    world.publish(100);
    let back_ms = down_ms + 30_000;
    let is_kept = |seed: &u64| {
        let mut trial = with_old_relays(&world, *seed, Fault::Dead, down_ms);
        trial.periods[0].fault = Fault::CatchesUp;
        (trial.periods[1..].iter_mut()).for_each(|it| it.during.end = back_ms);
        trial.reads = Reads::Poll;
        trial.run(&world, BEGINS_MS..back_ms + 10_000, 0);
        trial.shown_ids() != [alert]
    };
    let kept = Vec::from_iter((0..20).filter(is_kept));
    assert!(kept.is_empty(), "{kept:?}");
}

#[test]
fn an_outage_costs_a_question_a_minute_and_none_if_all_relays_are_down() {
    let mut world = World::with_relays(RELAYS, 1, |_| {});
    world.publish(10);
    for (fault, expected) in [
        (Fault::OutOfTouch, 5..=14),
        (Fault::CatchesUp, 5..=14),
        (Fault::Busy, 5..=14),
        (Fault::Dead, 0..=0),
        (Fault::Frozen, 0..=14),
    ] {
        let mut trial = with_old_relays(&world, 0, fault, world.now_ms());
        trial.run(&world, BEGINS_MS..world.now_ms() + 600_000, 0);
        let requests = trial.requests.iter();
        let asked = requests.filter(|it| it.path.contains("directory")).count();
        assert!(expected.contains(&asked), "{fault:?}: {asked}");
    }
}
