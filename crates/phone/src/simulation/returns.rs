//! Phones that begin a run when something has changed, and must be quick about it or say that they are not.

use lantern_protocol::{OrganizerId, RelayId};

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, SHARD, World, pace_for_light};
use super::{Trial, at};
use crate::{Choice, Event};

const PROMISED_MS: u64 = 10_000;

fn light_with_two_replicas(relays: u16) -> World {
    World::with_organizers(relays, &[3], 1, |settings| {
        pace_for_light(settings);
        settings.replicas = 2;
    })
}

#[test]
fn a_light_reader_whose_replicas_have_all_changed_has_her_alert_in_time() {
    return_after_all_replicas_have_changed(None);
}

/// A small federation's encrypted readers read whole pages too.
#[test]
fn a_whole_reader_whose_replicas_have_all_changed_has_her_alert_in_time() {
    return_after_all_replicas_have_changed(Some(Choice::WholeReads));
}

fn return_after_all_replicas_have_changed(choice: Option<Choice>) {
    let mut world = light_with_two_replicas(4);
    let old = world.local.directory.replicas(SHARD).to_vec();
    let new = (0..4).map(RelayId).filter(|it| !old.contains(it));
    for (place, relay) in new.enumerate() {
        world.publish(5);
        world.amend(|directory| directory.shards[0][place] = relay);
    }
    world.send(ORDINARY);
    world.publish(5);
    let back_ms = world.now_ms();
    world.publish(5);
    for (seed, fault) in (0..12).zip(
        [None, Some(Fault::Dead), Some(Fault::Paused)]
            .into_iter()
            .cycle(),
    ) {
        let mut trial = Trial::with_trusted_clock(&world, seed);
        if let Some(choice) = choice {
            trial.state.answer(choice, at(BEGINS_MS)).unwrap();
        }
        let period = |relay: &RelayId| {
            Some(FaultPeriod {
                relay: *relay,
                during: 0..u64::MAX,
                fault: fault?,
            })
        };
        trial.periods = old.iter().filter_map(period).collect();
        trial.run(&world, back_ms..back_ms + PROMISED_MS, 0);
        assert_eq!(trial.shown().len(), 1, "{seed} {fault:?}");
    }
}

#[test]
fn one_fast_relay_of_two_does_not_keep_a_light_reader_from_being_current() {
    let mut world = light_with_two_replicas(2);
    world.publish(10);
    for seed in 0..8 {
        let mut trial = Trial::new(&world, seed);
        trial.link.relays_ahead_ms.insert(RelayId(1), 60_000);
        trial.run(&world, BEGINS_MS + 10_000..world.now_ms(), 0);
        assert!(
            matches!(trial.verdicts[..], [(_, Event::Current)]),
            "{seed}"
        );
    }
}

#[test]
fn a_run_that_gets_every_page_late_still_says_how_it_stands() {
    let mut world = light_with_two_replicas(2);
    world.publish(30);
    (world.pages.iter_mut()).for_each(|page| page.saved_ms += 9000);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run(&world, BEGINS_MS + 30_000..BEGINS_MS + 80_000, 0);
    assert!(!trial.verdicts.is_empty());
}

#[test]
fn a_light_reader_that_is_paused_for_hours_again_and_again_is_soon_back_each_time() {
    let (mut world, mut pauses) = (World::light(1, &[3], |_| {}), Vec::new());
    for _ in 0..3 {
        world.publish(4);
        let from_ms = world.now_ms();
        world.round.0 += 9000;
        pauses.push(from_ms..world.now_ms());
        world.send(ORDINARY);
    }
    world.publish(5);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    // No connection outlasts a pause.
    for (pause, relay) in pauses
        .iter()
        .flat_map(|it| (0..6).map(move |id| (it, RelayId(id))))
    {
        let (during, fault) = (pause.start..pause.end + 1, Fault::Dead);
        trial.periods.push(FaultPeriod {
            relay,
            during,
            fault,
        });
    }
    trial.pauses_ms = pauses;
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(trial.longest_alert_wait_ms(&world) <= PROMISED_MS);
}

#[test]
fn a_phone_does_not_wait_for_large_pages_that_have_left_its_feeds_memory() {
    let mut world = World::new(1, |settings| settings.pace = 150);
    world.send(ORDINARY);
    world.publish(80);
    let (back_ms, mut trial) = (world.now_ms(), Trial::with_trusted_clock(&world, 0));
    world.publish(10);
    let period = |relay| FaultPeriod {
        relay: RelayId(relay),
        during: 0..u64::MAX,
        fault: Fault::Evicts,
    };
    trial.periods = (0..6).map(period).collect();
    trial.run(&world, back_ms..back_ms + PROMISED_MS, 0);
    assert_eq!(trial.shown().len(), 1);
}

#[test]
fn on_a_thin_link_a_light_readers_new_alerts_pass_her_backlog() {
    let mut world = World::light(1, &[3; 5], |_| {});
    (1..5).for_each(|id| world.follow(OrganizerId(id)));
    world.publish(700);
    let (back_ms, mut trial) = (world.now_ms(), Trial::with_trusted_clock(&world, 0));
    for _ in 0..12 {
        world.send(ORDINARY);
        world.publish(2);
    }
    world.publish(100);
    trial.link.bytes_per_s = Some(8000);
    trial.run(&world, back_ms..world.now_ms(), 0);
    let wait_ms = trial.longest_alert_wait_ms(&world);
    assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms");
}
