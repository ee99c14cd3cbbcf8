//! Every relay that a phone knows is replaced, and none of their pages names the version that does it.

use std::time::Duration;

use lantern_protocol::{Identity, RelayId};

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, World};
use crate::Reads;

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

#[test]
fn a_phone_learns_of_their_successors_from_relays_that_have_no_more_pages() {
    let mut world = World::with_relays(RELAYS, 1, |_| {});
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
